"""A vote is what the estimator predicts by itself, in any order of the task's class names."""

import numpy as np
import pytest
from sklearn.base import clone
from sklearn.calibration import CalibratedClassifierCV
from sklearn.ensemble import HistGradientBoostingClassifier, VotingClassifier
from sklearn.linear_model import LogisticRegression, LogisticRegressionCV
from sklearn.metrics import make_scorer, recall_score
from sklearn.model_selection import (
    FixedThresholdClassifier,
    GridSearchCV,
    TunedThresholdClassifierCV,
)
from sklearn.multiclass import OneVsOneClassifier, OneVsRestClassifier
from sklearn.naive_bayes import GaussianNB
from sklearn.neighbors import KNeighborsClassifier, RadiusNeighborsClassifier

from tallynet.learning.sklearn_adapter import SklearnLearner
from tallynet.learning.task import Task

ROWS, PROBES = np.random.default_rng(0).normal(size=(2, 300, 2))
SCORES = ROWS[:, 0] + np.random.default_rng(1).normal(size=len(ROWS))
WEIGHTED = LogisticRegression(class_weight={0: 1, 1: 9})


def compute_recall(expected, predicted, pos_label=1):
    """It has no `labels`, so `LogisticRegressionCV` leaves its `pos_label`."""
    return recall_score(expected, predicted, pos_label=pos_label)


POSITIVE_ONE_SCORER = make_scorer(compute_recall)


def check_predictions(estimator, targets, class_names):
    learner = SklearnLearner(estimator, ROWS, targets, task=Task(PROBES, class_names=class_names))
    expected = clone(estimator).fit(ROWS, targets).predict(PROBES)
    assert learner.predict_names(PROBES).tolist() == expected.astype(str).tolist()


@pytest.mark.parametrize("class_names", [["spam", "ham"], [10, 9], ["9", "10"]], ids=str)
@pytest.mark.parametrize(
    "estimator",
    [
        FixedThresholdClassifier(LogisticRegression(), threshold=0.9),
        HistGradientBoostingClassifier(monotonic_cst=[1, 0], max_iter=10),
        VotingClassifier([("only", WEIGHTED)]),
        KNeighborsClassifier(2),
        HistGradientBoostingClassifier(class_weight={0: 1, 1: 9}, max_iter=10),
    ],
    ids=lambda estimator: type(estimator).__name__,
)
def test_positive_class_and_ties_follow_the_sorted_names(estimator, class_names):
    check_predictions(estimator, np.where(SCORES > 0, *class_names), class_names)


@pytest.mark.parametrize(
    "estimator",
    [
        OneVsRestClassifier(WEIGHTED),
        OneVsOneClassifier(WEIGHTED),
        GridSearchCV(OneVsOneClassifier(LogisticRegression()), {"estimator": [WEIGHTED]}, cv=2),
    ],
    ids=lambda estimator: type(estimator).__name__,
)
def test_binary_members_keep_their_weights_on_a_peer_that_lacks_the_first_classes(estimator):
    targets = np.array(list("cde"))[np.digitize(SCORES, [-1, 1])]
    check_predictions(estimator, targets, list("abcde"))


@pytest.mark.parametrize(
    "estimator",
    [LogisticRegression(class_weight={0: 1e6}), GaussianNB(priors=[1 - 1e-9, 1e-9])],
    ids=lambda estimator: type(estimator).__name__,
)
def test_indices_and_priors_follow_the_order_of_the_task(estimator):
    task = Task(PROBES, class_names=["spam", "ham"])
    learner = SklearnLearner(estimator, ROWS, ["spam", "ham"] * 150, task=task)
    assert set(learner.predict_names(PROBES)) == {"spam"}


@pytest.mark.parametrize(
    ("class_names", "scoring"),
    [
        ([1, 2], "recall"),
        ([1, 2], ["recall"]),
        (["a", "b"], make_scorer(recall_score, pos_label="a")),
        (["a", "b"], make_scorer(recall_score, labels=["a"], average="macro", pos_label=None)),
    ],
)
def test_scorer_applies_to_the_class_that_it_names(class_names, scoring):
    targets = np.where(SCORES > 0.8, *class_names)
    grid = {"class_weight": [{name: 9} for name in reversed(class_names)]}
    refit = scoring[0] if isinstance(scoring, list) else True
    search = GridSearchCV(LogisticRegression(), grid, scoring=scoring, refit=refit)
    check_predictions(search, targets, class_names)


def compute_recall_of_class_1(expected, predicted):
    return np.mean(predicted[expected == 1] == 1)


def score_recall_of_class_1(estimator, features, expected):
    return compute_recall_of_class_1(expected, estimator.predict(features))


@pytest.mark.parametrize(
    "scoring", [make_scorer(compute_recall_of_class_1), score_recall_of_class_1]
)
def test_own_scoring_function_is_refused_unless_the_names_are_the_numbers(scoring):
    """learn-59"""
    grid = {"class_weight": [None, "balanced"]}
    search = GridSearchCV(LogisticRegression(), grid, scoring=scoring)
    check_predictions(search, np.where(SCORES > 0.8, 1, 0), [1, 0])
    task = Task(PROBES, class_names=[1, 2])
    with pytest.raises(ValueError, match="recall_of_class_1 would get class numbers"):
        SklearnLearner(search, ROWS, np.where(SCORES > 0.8, 1, 2), task=task)


def test_tuned_threshold_applies_to_the_default_positive_class():
    estimator = TunedThresholdClassifierCV(LogisticRegression(), scoring="recall")
    check_predictions(estimator, np.where(SCORES > 0.8, 1, 2), [1, 2])


@pytest.mark.parametrize("class_names", [[1, 2, 3], [-1, 0, 1]], ids=str)
def test_multiclass_scorer_gets_no_positive_class(class_names):
    targets = np.array(class_names)[np.digitize(SCORES, [-1, 1])]
    grid = {"n_neighbors": [1, 25]}
    search = GridSearchCV(KNeighborsClassifier(), grid, scoring="average_precision")
    check_predictions(search, targets, class_names)


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize("class_names", [[0, 1], [1, 2]], ids=str)
@pytest.mark.parametrize(
    "parameters", [{}, {"scoring": "f1"}, {"scoring": POSITIVE_ONE_SCORER}], ids=str
)
def test_estimator_that_selects_its_own_positive_class_keeps_its_scoring(class_names, parameters):
    estimator = LogisticRegressionCV(Cs=3, **parameters)
    check_predictions(estimator, np.where(SCORES > 0.8, *class_names), class_names)


@pytest.mark.parametrize(
    ("estimator", "class_names"),
    [
        (WEIGHTED, [True, False]),
        (FixedThresholdClassifier(LogisticRegression(), threshold=0.9, pos_label=1.0), [1, 2]),
        (GridSearchCV(LogisticRegression(), {"class_weight": np.array([{1: 9}])}), [1, 2]),
        (RadiusNeighborsClassifier(0.1, outlier_label=[1]), [1, 2]),
    ],
    ids=["integer_for_boolean", "float_for_integer", "array_of_candidates", "list_of_one"],
)
def test_class_is_recognized_in_another_type(estimator, class_names):
    check_predictions(estimator, np.where(SCORES > 0, *class_names), class_names)


def test_frozen_candidate_of_a_search_is_refused():
    targets = np.where(SCORES > 0, 1, 2)
    frozen = pytest.importorskip("sklearn.frozen").FrozenEstimator(GaussianNB().fit(ROWS, targets))
    search = GridSearchCV(CalibratedClassifierCV(), {"estimator": [frozen]})
    with pytest.raises(ValueError, match="has a frozen classifier"):
        check_predictions(search, targets, [1, 2])


@pytest.mark.parametrize("is_nested", [False, True])
def test_frozen_classifier_is_refused_unless_its_classes_are_numbers(is_nested):
    def freeze_classifier(targets):
        frozen = pytest.importorskip("sklearn.frozen")
        estimator = frozen.FrozenEstimator(LogisticRegression().fit(ROWS, targets))
        return CalibratedClassifierCV(estimator) if is_nested else estimator

    targets = (SCORES > 0).astype(int)
    check_predictions(freeze_classifier(targets), targets, [1, 0])
    with pytest.raises(ValueError, match="has a frozen classifier"):
        check_predictions(freeze_classifier(targets + 1), targets + 1, [1, 2])
