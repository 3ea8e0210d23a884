import contextlib
import math

import numpy as np
import pandas as pd
import pytest
import scipy.sparse
from sklearn.linear_model import LogisticRegression
from sklearn.naive_bayes import GaussianNB

from tallynet.learning import FeatureLearner, Task
from tallynet.learning.sklearn_adapter import SklearnLearner
from tallynet.tally.histogram import count_votes


def sample_clusters(classes, seed):
    """Return 40 rows per class, in well separated clusters."""
    targets = np.repeat(classes, 40)
    return 3 * np.eye(4)[targets] + np.random.default_rng(seed).normal(0, 0.3, (80, 4)), targets


def create_sklearn_learner(features, targets, **options):
    return SklearnLearner(LogisticRegression(), features, targets, **options)


def create_torch_learner(features, targets, **options):
    torch = pytest.importorskip("torch")
    from tallynet.learning.torch_adapter import TorchLearner

    torch.manual_seed(0)
    module = torch.nn.Sequential(torch.nn.Linear(4, 128), torch.nn.ReLU(), torch.nn.Linear(128, 4))
    return TorchLearner(module, features, targets, **options)


PROBES, PROBE_CLASSES = map(
    np.concatenate, zip(sample_clusters([0, 1], 1), sample_clusters([2, 3], 2), strict=True)
)
TASK = Task(PROBES, class_names=["ant", "bee", "cat", "dog"])


@pytest.fixture(params=[create_sklearn_learner, create_torch_learner])
def create_learner(request):
    return request.param


def test_learner_gains_the_classes_of_another_peer_and_restores_them(create_learner):
    learner, restored = (create_learner(*sample_clusters([0, 1], 3)) for _ in range(2))
    other_learner = create_sklearn_learner(*sample_clusters([2, 3], 4))
    votes = np.stack([learner.predict_vote(PROBES), other_learner.predict_vote(PROBES)])
    assert (votes[0, PROBE_CLASSES >= 2] == -1).all()
    assert np.mean(learner.predict_classes(PROBES) == PROBE_CLASSES) == 0.5
    learner.distill_labels(PROBES, count_votes(votes, 0).compute_labels())
    restored.set_state(learner.get_state())
    np.testing.assert_array_equal(learner.predict_classes(PROBES), PROBE_CLASSES)
    np.testing.assert_array_equal(restored.predict_classes(PROBES), PROBE_CLASSES)


def test_infinite_radius_votes_on_every_probe(create_learner):
    learner = create_learner(*sample_clusters([0, 1], 3), evidence_radius=math.inf)
    assert (learner.predict_vote(PROBES) >= 0).all()


def test_peers_with_different_classes_number_them_equally(create_learner):
    features, classes = sample_clusters([2, 3], 3)
    learner = create_learner(features, np.array(TASK.class_names)[classes], task=TASK)
    learner.check_task(TASK)
    assert learner.predict_vote(features).tolist() == classes.tolist()
    assert learner.predict_names(features[[0, -1]]).tolist() == ["cat", "dog"]
    with pytest.raises(ValueError, match=r"targets\[0\] is '0'; expected one of the task's 4"):
        create_learner(features, classes - 2, task=TASK)
    with pytest.raises(ValueError, match="does not have the task's class_names"):
        create_learner(features, classes - 2).check_task(TASK)
    with pytest.raises(ValueError, match="does not have the task's class_names"):
        learner.check_task(Task(PROBES, class_names=TASK.class_names[::-1]))


@pytest.mark.parametrize(("classes", "class_count"), [([0, 2], 4), ([0, 1], 2)])
def test_task_without_class_names_is_refused_unless_the_learner_resumes(
    caplog, classes, class_count
):
    learner = create_sklearn_learner(*sample_clusters(classes, 3))
    with pytest.raises(ValueError, match="needs a task with class_names"):
        learner.check_task(Task(PROBES, class_count))
    learner.check_task(Task(PROBES, class_count), has_checkpoint=True)
    assert "no class_names" in caplog.text


def test_indices_of_a_local_encoder_are_refused_unless_the_learner_resumes():
    features, classes = sample_clusters([1, 3], 3)
    learner = create_sklearn_learner(features, np.unique(classes, return_inverse=True)[1])
    with pytest.raises(ValueError, match=r"needs a task with class_names.*class_names=range\(4\)"):
        learner.check_task(Task(PROBES, 4))
    learner.check_task(Task(PROBES, 4), has_checkpoint=True)


@pytest.mark.parametrize(
    ("usual_labels", "message"),
    [
        ([0, 2, 1, 3], "class 1 is their 2, 2 is their 1;"),
        ([1, 2, 3, 0], "class 0 is their 1, 1 is their 2, 2 is their 3, 3 is their 0;"),
        ([0, 1, 2, 3], None),
        ([1, 2, 2, -1], None),  # rare classes are outvoted
    ],
)
def test_labels_that_permute_unnamed_classes_are_refused(usual_labels, message):
    learner = create_sklearn_learner(PROBES, PROBE_CLASSES)
    labels = np.where(np.arange(len(PROBES)) % 10, np.array(usual_labels)[PROBE_CLASSES], 3)
    with pytest.raises(ValueError, match=message) if message else contextlib.nullcontext():
        learner.check_labels(PROBES, labels)


def test_learner_without_rows_abstains_and_learns_the_labels(create_learner):
    learner = create_learner([], [], task=TASK, evidence_radius=math.inf)
    learner.set_state(learner.get_state())
    learner.distill_labels(PROBES, PROBE_CLASSES)
    assert (learner.predict_vote(PROBES) == -1).all()
    np.testing.assert_array_equal(learner.predict_classes(PROBES), PROBE_CLASSES)


def test_learner_with_one_row_votes_only_on_that_row(create_learner):
    learner = create_learner(PROBES[-1:], ["dog"], task=TASK)
    assert learner.predict_vote(PROBES).tolist() == [-1] * (len(PROBES) - 1) + [3]


def test_tables_sparse_matrices_and_lists_vote_as_arrays_do(create_learner):
    features, targets = sample_clusters([0, 1], 3)
    expected_vote = create_learner(features, targets).predict_vote(PROBES)
    for other_features, other_targets in [
        (pd.DataFrame(features).astype({0: "Float64"}), pd.Series(targets, dtype=float)),
        (scipy.sparse.csr_matrix(features), targets[:, None].astype(bool)),
        (features.tolist(), targets.tolist()),
    ]:
        vote = create_learner(other_features, other_targets).predict_vote(PROBES)
        np.testing.assert_array_equal(vote, expected_vote)


def test_columns_in_another_order_are_refused():
    task = Task(pd.DataFrame(PROBES, columns=list("abcd")), 4)
    with pytest.raises(ValueError, match=r"columns \('b', 'a', 'c', 'd'\); expected \('a',"):
        create_sklearn_learner(pd.DataFrame(PROBES, columns=list("bacd")), PROBE_CLASSES, task=task)


def test_unsigned_predictions_keep_their_abstentions():
    class ConstantLearner(FeatureLearner):
        def fit_model(self, features, targets):
            pass

        def predict_classes(self, features):
            return np.ones(len(features), np.uint8)

    assert ConstantLearner([0, 1], [1, 1]).predict_vote(np.array([0, 9])).tolist() == [1, -1]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_estimator_with_nan_scores_does_not_vote():
    learner = SklearnLearner(GaussianNB(), np.zeros((4, 1)), [1, 1, 2, 2])
    with pytest.raises(ValueError, match="predict_proba returned NaN"):
        learner.predict_vote(np.zeros((1, 1)))


def test_diverged_module_does_not_vote():
    torch = pytest.importorskip("torch")
    features, targets = sample_clusters([0, 1], 3)
    with pytest.raises(ValueError, match="training diverged"):
        create_torch_learner(features, targets, create_optimizer=lambda p: torch.optim.SGD(p, 1e30))
    learner = create_torch_learner(features, targets)
    learner.set_state({name: value * np.nan for name, value in learner.get_state().items()})
    with pytest.raises(ValueError, match="NaN or infinite logits"):
        learner.predict_vote(features)


def test_bfloat16_module_restores_its_state():
    torch = pytest.importorskip("torch")
    from tallynet.learning.torch_adapter import TorchLearner

    first, second = (
        TorchLearner(torch.nn.Linear(4, 4).bfloat16(), *sample_clusters([0, 1], 3)) for _ in "ab"
    )
    second.set_state(first.get_state())
    assert torch.equal(first.module.weight, second.module.weight)


@pytest.mark.parametrize(
    ("features", "targets", "message"),
    [
        (np.eye(4), list("abab"), "expected class indices, or a task with class_names"),
        (np.eye(4), [0, 1], "targets has 2 values; expected 4"),
        (np.eye(4), np.eye(4), r"targets has shape \(4, 4\)"),
        (np.eye(4), [1, -1, 1, -1], "targets contains -1"),
        (np.eye(4), [1, 0.5, 1, 0], "targets contains 0.5"),
        (np.eye(4), [1, np.nan, 1, 0], "targets contains nan"),
        (np.eye(4), [1, 4, 1, 0], "targets contains 4; expected 0 to 3"),
        (np.eye(3), [1, 0, 1], r"features has shape \(3,\); a probe has \(4,\)"),
        (np.diag([1, 1, np.nan, 1]), [1, 0, 1, 0], r"features\[2\] contains NaN"),
        (pd.DataFrame({"a": [1], "b": ["x"]}), [1], r"features\[0, 1\] is 'x'"),
        (scipy.sparse.eye_array(10**5), [], "features is sparse"),
    ],
)
def test_invalid_private_data_is_refused(create_learner, features, targets, message):
    with pytest.raises(ValueError, match=message):
        create_learner(features, targets, task=Task(PROBES, 4))
