"""learn-172: a few final labels of a class do not stop a `SklearnLearner`."""

import numpy as np
import pytest
from sklearn.calibration import CalibratedClassifierCV
from sklearn.discriminant_analysis import QuadraticDiscriminantAnalysis
from sklearn.naive_bayes import GaussianNB

from tallynet.learning import Task
from tallynet.learning.sklearn_adapter import SklearnLearner

CLASSES = np.arange(120) % 3
PROBES = np.random.default_rng(0).normal(size=(120, 2)) + 20 * CLASSES[:, None]
TASK = Task(PROBES, class_names=range(5))


@pytest.mark.parametrize("private_rows", [CLASSES < 2, [0]])
@pytest.mark.parametrize(
    "estimator", [QuadraticDiscriminantAnalysis(), CalibratedClassifierCV(GaussianNB(), cv=5)]
)
def test_rare_classes_that_the_estimator_refuses_are_omitted(estimator, private_rows, caplog):
    learner = SklearnLearner(estimator, PROBES[private_rows], CLASSES[private_rows], task=TASK)
    rare_labels = [3] if isinstance(estimator, QuadraticDiscriminantAnalysis) else [3, 4, 4]
    learner.distill_labels(PROBES, np.r_[rare_labels, CLASSES[len(rare_labels) :]])
    learner.set_state(learner.get_state())
    np.testing.assert_array_equal(learner.predict_classes(PROBES), CLASSES)
    assert f"omits {len(rare_labels)} rows of rare classes" in caplog.text


def test_other_errors_are_raised_despite_a_rare_class():
    learner = SklearnLearner(GaussianNB(), PROBES, CLASSES, task=TASK)
    with pytest.raises(ValueError, match="NaN"):
        learner.distill_labels(np.array([[0, 0], [np.nan, 0]]), np.array([3, 0]))


def test_rare_private_class_is_never_omitted():
    """learn-211"""
    private_rows = np.array([[-50.0, -50.0], [-51.0, -50.0]])
    estimator = CalibratedClassifierCV(GaussianNB(), cv=5)
    learner = SklearnLearner(estimator, private_rows, [3, 3], task=TASK)
    learner.distill_labels(PROBES, CLASSES)
    assert learner.predict_vote(private_rows).tolist() == [3, 3]
    learner.distill_labels(np.r_[PROBES, PROBES[::3] - 50], np.r_[CLASSES, [3] * 40])
    assert learner.predict_vote(private_rows).tolist() == [3, 3]
    np.testing.assert_array_equal(learner.predict_classes(PROBES), CLASSES)


def test_constructor_raises_if_the_estimator_refuses_a_private_class():
    with pytest.raises(ValueError, match="only 1 sample"):
        SklearnLearner(QuadraticDiscriminantAnalysis(), PROBES, np.r_[3, CLASSES[1:]], task=TASK)


def test_private_rows_are_fitted_if_every_class_has_fewer_rows_than_columns(caplog):
    """learn-252"""
    probes, private_rows = np.tile(PROBES, 32), np.eye(2, 64) - 50
    estimator = CalibratedClassifierCV(GaussianNB(), cv=5)
    task = Task(probes, class_names=range(4))
    learner = SklearnLearner(estimator, private_rows, [3, 3], task=task)
    learner.distill_labels(probes, CLASSES)
    assert learner.predict_vote(private_rows).tolist() == [3, 3]
    assert "omits all labels" in caplog.text


def test_learner_continues_if_the_estimator_refuses_the_classes_of_most_rows():
    """learn-253"""
    estimator = CalibratedClassifierCV(GaussianNB(), cv=5)
    learner = SklearnLearner(estimator, private_rows := np.eye(2) - 50, [3, 3], task=TASK)
    learner.distill_labels(PROBES[:6], CLASSES[:6])
    assert learner.predict_vote(private_rows).tolist() == [3, 3]
