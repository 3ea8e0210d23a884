"""A vote is what the user's estimator predicts for the task's columns."""

import math

import numpy as np
from sklearn.datasets import load_iris
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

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
