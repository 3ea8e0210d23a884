"""A learner for any scikit-learn classifier. It needs the `sklearn` extra."""

import copy
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from sklearn.base import clone
from sklearn.dummy import DummyClassifier

from tallynet.learning.evidence import DEFAULT_EVIDENCE_RADIUS
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import Array
from tallynet.learning.task import Task


class SklearnLearner(FeatureLearner):
    """Fits a clone of `estimator` after each round. `self.estimator` is the latest fit.

    Many estimators refuse a single class, so a `DummyClassifier` is fitted while there is only one.
    """

    def __init__(
        self,
        estimator: Any,
        features: ArrayLike,
        targets: ArrayLike,
        *,
        task: Task | None = None,
        evidence_radius: float = DEFAULT_EVIDENCE_RADIUS,
    ) -> None:
        self.estimator = self._template = estimator
        super().__init__(features, targets, task=task, evidence_radius=evidence_radius)

    def fit_model(self, features: Array, targets: Array) -> None:
        has_one_class = targets.min() == targets.max()
        estimator = DummyClassifier() if has_one_class else clone(self._template)
        self.estimator = estimator.fit(features, targets)

    def predict_classes(self, features: Array) -> Array:
        # Each call gets its own copy, because a transformer may change its input in place.
        self._check_scores(copy.deepcopy(features))
        return np.asarray(self.estimator.predict(copy.deepcopy(features)))

    def _check_scores(self, features: Array) -> None:
        """`predict` takes an argmax, which turns NaN scores into the lowest class that has one."""
        for name in ("decision_function", "predict_proba"):
            if hasattr(self.estimator, name):
                if np.isnan(getattr(self.estimator, name)(features)).any():
                    raise ValueError(f"{type(self.estimator).__name__}.{name} returned NaN")
                return
