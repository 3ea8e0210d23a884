"""`TorchLearner` either runs a module, or names the cause in its constructor."""

import math

import numpy as np
import pytest

from tallynet.learning.task import Task
from tests.learning.torch_learners import ROWS, adapter, create_learner, torch


def test_extra_state_must_be_a_tensor():
    class ExtraState(torch.nn.Linear):
        def get_extra_state(self):
            return self.extra_state

        def set_extra_state(self, state):
            self.extra_state = state

    (module := ExtraState(3, 3)).set_extra_state(torch.tensor(7))
    state = (learner := create_learner(module)).get_state()
    module.set_extra_state({"version": 1})
    with pytest.raises(ValueError, match="_extra_state has type dict; expected a tensor"):
        create_learner(module)
    learner.set_state(state)
    assert module.extra_state == 7


def test_lazy_module_must_be_initialized():
    module = torch.nn.LazyLinear(3)
    for function in (create_learner, adapter.describe_module):
        with pytest.raises(ValueError, match="weight of a lazy layer is uninitialized"):
            function(module)
    module(torch.zeros(1, 3))
    assert create_learner(module).predict_vote(ROWS).min() >= 0


@pytest.mark.parametrize("probe_dtype", ["i8", "u1", "?"])
def test_integer_probes_are_converted_for_float_private_rows(probe_dtype):
    learner = create_learner(torch.nn.Linear(3, 3), "f4", probe_dtype)
    vote, expected = (learner.predict_vote(ROWS.astype(dtype)) for dtype in (probe_dtype, "f4"))
    np.testing.assert_array_equal(vote, expected)


def test_token_ids_stay_integers_without_private_rows():
    learner = create_learner(module := torch.nn.EmbeddingBag(3, 3), "f8", "i8", row_count=0)
    learner.distill_labels(ROWS, np.arange(3))
    assert learner.predict_classes(ROWS).tolist() == module(torch.tensor(ROWS)).argmax(1).tolist()


def test_probe_dtype_that_the_module_rejects_is_refused():
    with pytest.raises(ValueError, match="probes have dtype float32, and features int64"):
        create_learner(torch.nn.EmbeddingBag(3, 3), "i8", "f4")


def test_learner_without_rows_distills_integer_probes():
    learner = create_learner(module := torch.nn.Linear(3, 3), "f4", "i8", row_count=0)
    assert learner.predict_vote(ROWS).tolist() == [-1] * 3
    learner.distill_labels(ROWS, np.arange(3))
    assert learner.predict_classes(ROWS).tolist() == module(torch.eye(3)).argmax(1).tolist()


def test_narrow_token_ids_are_widened():
    learner = create_learner(torch.nn.EmbeddingBag(3, 3), "i8", "u2")
    assert learner.predict_vote(ROWS.astype("u2")).tolist() == learner.predict_vote(ROWS).tolist()


@pytest.mark.parametrize("dtypes", [("f4", "u1"), ("u1", "f4")])
def test_mixed_dtypes_are_refused_only_if_the_logits_depend_on_the_dtype(dtypes):
    module = torch.nn.Linear(3, 3)
    with module.register_forward_pre_hook(lambda _, inputs: inputs[0] / 255):
        create_learner(module, *dtypes).distill_labels(ROWS.astype(dtypes[1]), np.arange(3))
    module.register_forward_pre_hook(
        lambda _, inputs: inputs[0] / (255 if inputs[0].dtype == torch.uint8 else 1)
    )
    torch.nn.init.eye_(module.weight)
    with pytest.raises(ValueError, match="other logits for equal values of dtype uint8 and float"):
        create_learner(module, *dtypes)


def test_features_do_not_get_the_dtype_of_a_quantized_parameter():
    module, batches = torch.nn.Sequential(torch.nn.Linear(3, 3)), []
    module.weight = torch.nn.Parameter(torch.ones(1, dtype=torch.int8), requires_grad=False)
    module.register_forward_pre_hook(lambda _, inputs: batches.append(inputs[0]))
    create_learner(module).predict_classes(ROWS / 2)
    assert batches[-1].tolist() == (ROWS / 2).tolist()


def test_sparse_buffer_is_refused_by_name():
    (module := torch.nn.Linear(3, 3)).register_buffer("matrix", torch.eye(3).to_sparse())
    for function in (create_learner, adapter.describe_module):
        with pytest.raises(ValueError, match=r"matrix has layout torch\.sparse_coo"):
            function(module)


def test_dtype_check_covers_every_probe():
    """learn-210: `x - 128` wraps around only in the last probe."""
    probes = np.full((100, 3), 200, np.uint8)
    probes[-1] = 0
    module, features = torch.nn.Linear(3, 3), 255 * ROWS.astype("f4")
    torch.nn.init.eye_(module.weight)
    module.register_forward_pre_hook(lambda _, inputs: (inputs[0] - 128) / 128)
    options = {"task": Task(probes, class_names=range(3)), "evidence_radius": math.inf}
    with pytest.raises(ValueError, match=r"other logits .* call float\(\)"):
        adapter.TorchLearner(module, features, range(3), **options)
    module.register_forward_pre_hook(lambda _, inputs: inputs[0].float(), prepend=True)
    learner = adapter.TorchLearner(module, features, range(3), **options)
    assert learner.predict_vote(features.astype("u1")).tolist() == [0, 1, 2]


def test_non_persistent_sparse_buffer_is_accepted_and_hashed():
    """learn-214"""
    module, digests = torch.nn.Linear(3, 3), set()
    for matrix in (torch.eye(3), 2 * torch.eye(3), torch.eye(3).flip(0)):
        module.register_buffer("matrix", matrix.to_sparse(), persistent=False)
        learner = create_learner(module)
        learner.set_state(learner.get_state())
        digests.add(learner.describe_architecture().structure_digest)
    assert len(digests) == 3


@pytest.mark.parametrize(("probe_count", "last_token"), [(33, 0), (64, 1000)])
def test_dtype_check_accepts_a_remainder_of_one_row_and_a_distant_probe(probe_count, last_token):
    """learn-250"""
    probes = np.zeros((probe_count, 3), np.int32)
    probes[-1] = last_token
    normalization = torch.nn.BatchNorm1d(3, track_running_stats=False)
    module = torch.nn.Sequential(torch.nn.Embedding(2, 1), torch.nn.Flatten(), normalization)
    task = Task(probes, class_names=range(3))
    learner = adapter.TorchLearner(module, ROWS, range(3), task=task, evidence_radius=2)
    assert (learner.predict_vote(probes[-3:]) >= 0).tolist() == [True, True, last_token == 0]


def test_dtype_check_accepts_a_module_that_scales_its_input_in_place():
    """learn-255"""
    module = torch.nn.Linear(3, 3)
    module.register_forward_pre_hook(lambda _, inputs: inputs[0].float().div_(255))
    task = Task(probes := np.full((33, 3), 200, np.uint8), class_names=range(3))
    learner = adapter.TorchLearner(module, ROWS.astype(np.float32), range(3), task=task)
    assert len(learner.predict_vote(probes)) == 33


def test_dtype_is_selected_although_the_first_batch_has_a_distant_probe():
    """learn-255"""
    probes = np.zeros((64, 3), np.int16)
    probes[5] = 1000
    module = torch.nn.Sequential(torch.nn.Embedding(2, 1), torch.nn.Flatten())
    task = Task(probes, class_names=range(3))
    learner = adapter.TorchLearner(module, ROWS, range(3), task=task, evidence_radius=2)
    assert np.flatnonzero(learner.predict_vote(probes) < 0).tolist() == [5]
