"""A vote is what the user's estimator predicts for the task's columns."""

import math
import runpy
from pathlib import Path
from unittest import mock

import numpy as np
import pandas as pd
import pytest
from sklearn.compose import make_column_selector, make_column_transformer
from sklearn.datasets import load_iris
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import GridSearchCV
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder, StandardScaler

from tallynet.learning import Task
from tallynet.learning.sklearn_adapter import SklearnLearner


def test_pipeline_that_transforms_in_place_votes_its_predictions():
    features, targets = load_iris(return_X_y=True)
    task = Task(features.copy(), class_names=range(3))
    pipeline = make_pipeline(StandardScaler(copy=False), LogisticRegression())
    learner = SklearnLearner(pipeline, features, targets, task=task, evidence_radius=math.inf)
    expected = pipeline.fit(features.copy(), targets).predict(features.copy())
    np.testing.assert_array_equal(learner.predict_vote(task.probe_pool), expected)
    np.testing.assert_array_equal(learner.predict_names(task.probe_pool), expected.astype(str))
    np.testing.assert_array_equal(task.probe_pool, features)


def test_estimator_does_not_see_probes_without_evidence():
    pipeline = make_pipeline(OneHotEncoder(), LogisticRegression())
    learner = SklearnLearner(pipeline, [[0], [1]], [0, 1])
    assert learner.predict_vote(np.array([[1], [100], [0]])).tolist() == [1, -1, 0]


FRAME = pd.DataFrame({"code": [0, 0, 1, 1], "size": [0.5, 9.5, 0.5, 9.5]})


@pytest.mark.parametrize("columns", [["code", "size"], ["code", 7], [2020, 2021]])
@pytest.mark.parametrize("has_rows", [False, True])
def test_reordered_columns_are_refused_however_the_private_rows_are_given(columns, has_rows):
    frame = FRAME.set_axis(columns, axis=1)
    task = Task(frame, class_names=range(2))
    private_data = (frame.to_numpy(), [0, 0, 1, 1]) if has_rows else ([], [])
    learner = SklearnLearner(LogisticRegression(), *private_data, task=task)
    learner.distill_labels(task.probe_pool, np.array([0, 0, 1, 1]))
    assert learner.predict_names(frame).tolist() == list("0011")
    for predict in (learner.predict_names, learner.predict_classes, learner.predict_vote):
        with pytest.raises(ValueError, match="has the columns"):
            predict(frame[columns[::-1]])


@pytest.mark.parametrize(
    "transformer",
    [
        make_column_transformer((OneHotEncoder(), ["code"])),
        make_column_transformer((OneHotEncoder(), make_column_selector(dtype_include=int))),
        FunctionTransformer(lambda rows: rows[:, :1]),
    ],
)
def test_pipeline_selects_columns_by_name_dtype_or_position(transformer):
    task = Task(FRAME, class_names=range(2))
    pipeline = make_pipeline(transformer, LogisticRegression())
    learner = SklearnLearner(pipeline, FRAME, FRAME["code"], task=task)
    learner.distill_labels(task.probe_pool, learner.predict_vote(task.probe_pool))
    assert learner.predict_names(FRAME).tolist() == list("0011")


def test_learner_without_rows_keeps_its_labels_through_a_round_without_any():
    task = Task(FRAME, class_names=range(2))
    learner, restarted = (SklearnLearner(LogisticRegression(), [], [], task=task) for _ in "ab")
    learner.distill_labels(task.probe_pool, np.array([0, 1, 0, 1]))
    learner.distill_labels(task.probe_pool, np.full(4, -1))
    restarted.set_state(learner.get_state())
    assert restarted.predict_names(FRAME).tolist() == list("0101")


def test_learner_with_rows_keeps_its_labels_through_a_round_without_any():
    task = Task(np.array([[0.0], [1], [9], [10]]), class_names=range(2))
    learner, restarted = (SklearnLearner(LogisticRegression(), [[0]], [0], task=task) for _ in "ab")
    initial_state = learner.get_state()
    learner.distill_labels(task.probe_pool, np.array([0, 0, 1, 1]))
    learner.distill_labels(task.probe_pool, np.full(4, -1))
    restarted.set_state(learner.get_state())
    for model in (learner, restarted):
        assert model.predict_names(task.probe_pool).tolist() == list("0011")
    learner.set_state(initial_state)
    assert learner.predict_names(task.probe_pool).tolist() == list("0000")


def test_example_measures_distances_between_unsigned_features(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    np.save("probes.npy", probes := np.array([[9], [99]], np.uint8))
    np.save("class_names.npy", ["low", "high"])
    np.savez("private.npz", features=probes + 1, targets=["low", "high"])
    with mock.patch("tallynet.learning.TrainingLoop"), mock.patch("tallynet.client.Client"):
        model = runpy.run_path(Path(__file__).parents[2] / "examples/own_model.py")["model"]
    assert model.predict_names(probes).tolist() == ["low", "high"]


@pytest.mark.parametrize("names", [[1, 2, 3], ["cat", "bee", "ant"]])
@pytest.mark.parametrize("is_search", [False, True])
def test_class_weight_applies_to_the_class_that_it_names(names, is_search):
    features = np.random.default_rng(0).normal(size=(90, 2)) + np.arange(90)[:, None] % 3
    targets, weights = np.resize(names, 90), {names[0]: 50, names[1]: 1}
    estimator = make_pipeline(LogisticRegression(class_weight=None if is_search else weights))
    if is_search:
        estimator = GridSearchCV(estimator, {"logisticregression__class_weight": [weights]})
    learner = SklearnLearner(estimator, features, targets, task=Task(features, class_names=names))
    expected = estimator.fit(features, targets).predict(features)
    np.testing.assert_array_equal(learner.predict_names(features), expected.astype(str))
