"""The bridge's arithmetic, with the tally computed in this process."""

import numpy as np
import pytest
from msgspec import structs

from tallynet.learning import Bridge, Task
from tallynet.learning.bridge import Architecture
from tallynet.learning.neural_model import NeuralModel, create_neural_bridge
from tallynet.learning.next_word import Examples
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import count_votes
from tests.learning.matrix_model import Matrix


def create_bridge(learner, **options):
    """Values are multiples of 0.25, and class 7 is 0."""
    return Bridge(learner.describe_architecture(), value_bits=4, value_limit=1.75, **options)


def merge_rows(bridge, learners, round_number=1):
    votes = np.stack([bridge.create_vote(learner, round_number) for learner in learners])
    labels = count_votes(votes, 0).compute_labels(0)
    return [bridge.apply_labels(learner, round_number, labels) for learner in learners]


def test_each_row_is_averaged_over_the_peers_that_changed_it():
    first = Matrix([[1, -9], [0.26, 0.5], [0.3, 0.3]], changes=[1, 1, 0])
    second = Matrix([[0.5, -1.25], [-1, -1], [0.7, 0.7]], changes=[1, 0, 0])
    bridge = create_bridge(first, stripe_count=1)
    assert merge_rows(bridge, [first, second]) == [2, 2]
    assert first.rows[:2].tolist() == second.rows[:2].tolist() == [[0.75, -1.5], [0.25, 0.5]]
    assert (first.rows[2, 0], second.rows[2, 0]) == (np.float32(0.3), np.float32(0.7))


def test_stripes_of_consecutive_merges_cover_each_row_once():
    learner = Matrix(np.full((7, 2), 0.3), changes=np.ones(7))
    bridge = create_bridge(learner, period=2, stripe_count=3)
    stripes = [bridge.select_stripe(round_number).tolist() for round_number in range(1, 9)]
    assert stripes == [[], [0, 3, 6], [], [1, 4], [], [2, 5], [], [0, 3, 6]]
    row_counts = [merge_rows(bridge, [learner], number)[0] for number in range(1, 7)]
    assert row_counts == [0, 3, 0, 2, 0, 2]
    assert (learner.rows == 0.25).all()


@pytest.mark.parametrize("budget_bytes", [500, 4000])
@pytest.mark.parametrize("has_previous_labels", [False, True])
def test_vote_has_the_most_changed_rows_that_fit_the_budget(budget_bytes, has_previous_labels):
    random = np.random.default_rng(0)
    previous = random.integers(-1, 15, 16_000, np.int32) if has_previous_labels else None
    learner = Matrix(random.normal(size=(1000, 16)), changes=1 + random.permutation(1000))
    bridge = create_bridge(learner, stripe_count=1, budget_bytes=budget_bytes)
    vote = bridge.create_vote(learner, 2, previous)
    (payload,) = VectorCodec(len(vote), bridge.class_count, previous).encode_slices(vote, 1)
    assert 0.9 * budget_bytes < len(payload) <= budget_bytes
    is_voted = (vote.reshape(1000, 16) != -1).all(axis=1)
    assert learner.changes[is_voted].min() > learner.changes[~is_voted].max()


def test_row_without_a_label_for_each_value_is_kept():
    learner = Matrix(np.ones((2, 2)), changes=[0, 0])
    bridge = create_bridge(learner, stripe_count=1)
    assert bridge.apply_labels(learner, 1, np.array([7, -1, 7, 7])) == 1
    assert learner.rows.tolist() == [[1, 1], [0, 0]]


@pytest.mark.parametrize(
    ("learner", "message"),
    [
        (Matrix([[0, np.nan]], [1]), "get_rows returned NaN"),
        (Matrix([[0, 0, 0]], [1]), r"get_rows returned shape \(1, 3\); expected \(1, 2\)"),
        (Matrix([[0, 0]], [1, 1]), r"measure_row_changes returned shape \(2,\); expected \(1,\)"),
    ],
)
def test_invalid_rows_are_not_voted(learner, message):
    with pytest.raises(ValueError, match=message):
        Bridge(Architecture("matrix", 1, 2, ""), stripe_count=1).create_vote(learner, 1)


@pytest.mark.parametrize(
    "options",
    [
        {"period": 0},
        {"stripe_count": 21},
        {"budget_bytes": 0},
        {"value_bits": 1},
        {"value_limit": float("nan")},
    ],
)
def test_invalid_option_is_refused(options):
    with pytest.raises(ValueError, match=f"{next(iter(options))} is .*; expected"):
        Bridge(Architecture("matrix", 20, 2, ""), **options)


def test_neural_models_exchange_words_without_any_label():
    last_words = [np.tile(np.arange(start, start + 20), 100) for start in (1, 30)]
    texts = [Examples(np.stack([0 * last, last], axis=1), last + 1) for last in last_words]
    models = [NeuralModel(60, text) for text in texts]
    assert not (models[0].predict_words(texts[1].contexts) == texts[1].targets).any()
    merge_rows(create_neural_bridge(60, stripe_count=1), models)
    assert np.mean(models[0].predict_words(texts[1].contexts) == texts[1].targets) > 0.9


def create_torch_learner(first_token, seed=0):
    """The class of a token is its parity. The module's parameters need padding."""
    torch = pytest.importorskip("torch")
    from tallynet.learning.torch_adapter import TorchLearner, describe_module

    torch.manual_seed(seed)
    module = torch.nn.Sequential(torch.nn.Embedding(8, 5), torch.nn.Linear(5, 2))
    architecture = describe_module(module, row_width=5)
    tokens = np.arange(first_token, first_token + 4)
    learner = TorchLearner(module, tokens, tokens % 2, row_width=5, evidence_radius=np.inf)
    assert learner.describe_architecture() == architecture
    return learner


def test_torch_modules_exchange_the_embeddings_that_they_trained():
    learners = [create_torch_learner(first_token) for first_token in (0, 4)]
    architecture = learners[0].describe_architecture()
    assert (architecture.row_count, architecture.row_width) == (11, 5)
    assert np.flatnonzero(learners[1].measure_row_changes()).tolist() == [4, 5, 6, 7, 8, 9, 10]
    before = [learner.get_state() for learner in learners]
    merge_rows(Bridge(architecture, stripe_count=1, value_bits=16, value_limit=4), learners)

    expected = {name: (before[0][name] + before[1][name]) / 2 for name in before[0]}
    expected["0.weight"] = np.concatenate([before[0]["0.weight"][:4], before[1]["0.weight"][4:]])
    for name, value in learners[0].get_state().items():
        np.testing.assert_allclose(value, expected[name], atol=2e-4)
        np.testing.assert_array_equal(value, learners[1].get_state()[name])


def test_torch_modules_with_other_initial_values_have_another_architecture():
    first, second = (create_torch_learner(0, seed).describe_architecture() for seed in (0, 1))
    assert first != second


@pytest.mark.parametrize("difference", ["frozen parameter", "buffer", "activation"])
def test_values_and_layers_that_are_not_merged_are_part_of_the_architecture(difference):
    torch = pytest.importorskip("torch")
    from tallynet.learning.torch_adapter import describe_module

    encoder = torch.nn.BatchNorm1d(2).requires_grad_(False)
    module = torch.nn.Sequential(encoder, torch.nn.ReLU(), torch.nn.Linear(2, 2))
    architecture = describe_module(module)
    if difference == "activation":
        module[1] = torch.nn.Tanh()
    else:
        (encoder.running_mean if difference == "buffer" else encoder.bias).add_(1)
    assert describe_module(module) != architecture


def test_task_matches_the_network_that_has_its_bridge_without_a_structure_digest():
    architecture = Architecture("module", 1, 1, "initial")
    old, new, other = (
        Task([0], 2, bridge=Bridge(structs.replace(architecture, structure_digest=digest), 1, 1))
        for digest in ("", "new", "other")
    )
    assert (
        old.compute_digest() == "8f7b44b723c227e55400aa8bb974f04c0e22fc9b18c064d19a3cc93dab61b4f8"
    )
    assert new.has_digest(old.compute_digest())
    assert not new.has_digest(other.compute_digest())
