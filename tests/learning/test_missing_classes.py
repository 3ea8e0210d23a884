"""An estimator's class parameters keep their meaning on a peer that lacks a class."""

import numpy as np
import pytest
from sklearn.ensemble import BaggingClassifier, VotingClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import FixedThresholdClassifier, GridSearchCV
from sklearn.naive_bayes import GaussianNB
from sklearn.neighbors import RadiusNeighborsClassifier

from tallynet.learning.sklearn_adapter import SklearnLearner
from tallynet.learning.task import Task

ROWS = np.random.default_rng(0).normal(size=(200, 2))  # they say nothing about the class
TASK = Task(ROWS, class_names=["ant", "bee", "cat"])
TARGETS = ["bee", "cat"] * 100
WEIGHTS = {"ant": 2, "bee": 50}


@pytest.mark.parametrize(
    "estimator",
    [
        LogisticRegression(class_weight=WEIGHTS),
        VotingClassifier([("only", LogisticRegression(class_weight=WEIGHTS))]),
        BaggingClassifier(LogisticRegression(class_weight=WEIGHTS), random_state=0),
        GridSearchCV(
            BaggingClassifier(LogisticRegression(), 2, random_state=0),
            {"estimator__class_weight": [WEIGHTS]},
            cv=2,
        ),
        GaussianNB(priors=[0.5, 0.499, 0.001]),
    ],
    ids=lambda estimator: type(estimator).__name__,
)
def test_parameter_favors_the_class_that_it_names(estimator):
    learner = SklearnLearner(estimator, ROWS, TARGETS, task=TASK)
    assert set(learner.predict_names(ROWS)) == {"bee"}


def test_positive_label_is_a_class_name():
    estimator = FixedThresholdClassifier(LogisticRegression(), threshold=0.1, pos_label=1)
    learner = SklearnLearner(estimator, ROWS, [1, 2] * 100, task=Task(ROWS, class_names=[1, 2]))
    assert set(learner.predict_classes(ROWS)) == {0}


def test_abstention_has_no_class_name():
    learner = SklearnLearner(RadiusNeighborsClassifier(outlier_label=-1), ROWS, TARGETS, task=TASK)
    with pytest.warns(UserWarning, match="Outlier label"):
        assert learner.predict_names([[99.0, 99.0]]).tolist() == [None]
