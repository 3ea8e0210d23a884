"""A learner for any scikit-learn classifier. It needs the `sklearn` extra."""

import contextlib
import logging
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from sklearn.base import clone
from sklearn.dummy import DummyClassifier

from tallynet.learning.arrays import get_column_names
from tallynet.learning.evidence import DEFAULT_EVIDENCE_RADIUS
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import Array
from tallynet.learning.sklearn_parameters import (
    ClassNumbering,
    encode_class_parameters,
    sort_classes,
)
from tallynet.learning.task import Task
from tallynet.tally.vector import ABSTAIN

# A stratified split needs a row of each class per fold, and a covariance more rows than columns.
# A class is rare if its row count is at most this number, or the column count.
RARE_CLASS_ROW_COUNT = 20

_logger = logging.getLogger(__name__)


class SklearnLearner(FeatureLearner):
    """Fits a clone of `estimator` after each round. `self.estimator` is the latest fit.

    It is fitted to each class's position among the sorted `class_names`.
    Many estimators refuse a single class, so a `DummyClassifier` is fitted while there is only one.
    The estimator gets arrays. If it refuses them and the columns have names, it gets DataFrames.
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
        self._task = task
        self._class_order: Array | None = None
        if task and task.class_names:  # an unknown class is refused before any fit needs it
            self._class_order = np.array(order := sort_classes(task, targets))
            encode_class_parameters(estimator, ClassNumbering(task, order, order))
        self._needs_frames = False
        dtypes = getattr(features, "dtypes", ())
        self._column_dtypes = dict(zip(get_column_names(features), dtypes, strict=False))
        super().__init__(features, targets, task=task, evidence_radius=evidence_radius)

    def fit_model(self, features: Array, targets: Array) -> None:
        """If the estimator refuses the rows, omit the rarest classes, since labels are final."""
        try:
            self._fit_estimator(features, targets)
        except ValueError as error:
            is_omitted = self._fit_without_rare_classes(features, targets)
            if is_omitted is None:
                is_omitted = _mask_rare_classes(targets, features[0].size)
                has_labels = len(targets) > len(self._targets)
                is_private = np.isin(targets[is_omitted], self._targets).any()
                if not (has_labels and is_private and np.isfinite(features).all()):
                    raise
            omitted_rows = f"{is_omitted.sum()} rows of rare classes"
            # Such a fit would vote other classes on the probes near the omitted private rows.
            if np.isin(targets[is_omitted], self._targets).any():
                self._fit_estimator(self._features, self._targets)
                omitted_rows = "all labels, since a private class has too few rows"
            _logger.warning("the fit omits %s; the estimator raised: %s", omitted_rows, error)

    def _fit_without_rare_classes(self, features: Array, targets: Array) -> Array | None:
        """Return the mask of the omitted rows, or None if every fit raises `ValueError`."""
        for is_omitted in self._iterate_rare_masks(targets, features[0].size):
            with contextlib.suppress(ValueError):
                self._fit_estimator(features[~is_omitted], targets[~is_omitted])
                return is_omitted
        return None

    def _iterate_rare_masks(self, targets: Array, column_count: int) -> Iterator[Array]:
        """Yield masks of rare classes, each a minority of `targets`; private classes come last."""
        row_counts = np.bincount(targets)[targets]
        is_rare = _mask_rare_classes(targets, column_count)
        is_optional = is_rare & ~np.isin(targets, self._targets)
        has_private_class = (is_rare != is_optional).any()
        for is_eligible in (is_optional, is_rare) if has_private_class else (is_optional,):
            maximum_count = 0
            while len(remaining_counts := row_counts[is_eligible & (row_counts > maximum_count)]):
                maximum_count = 2 * remaining_counts.min() - 1
                if (mask := is_eligible & (row_counts <= maximum_count)).mean() < 0.5:
                    yield mask

    def _fit_estimator(self, features: Array, targets: Array) -> None:
        template = DummyClassifier() if len(np.unique(targets)) == 1 else self._template
        if self._task and self._class_order is not None:
            targets = np.argsort(self._class_order)[targets]
            present = self._class_order[np.unique(targets)].tolist()
            numbering = ClassNumbering(self._task, self._class_order.tolist(), present)
            template = encode_class_parameters(template, numbering)
        try:
            self.estimator = clone(template).fit(self._create_input(features), targets)
        except (AttributeError, LookupError, TypeError, ValueError):
            if self._needs_frames or not self._column_names:
                raise
            self.estimator = clone(template).fit(self._create_frame(features), targets)
            self._needs_frames = True

    def predict_classes(self, features: Array) -> Array:
        features = self._convert_rows("features", features)
        self._check_scores(self._create_input(features))
        numbers = np.asarray(self.estimator.predict(self._create_input(features)))
        if self._class_order is None or numbers.dtype.kind not in "iu":
            return numbers  # `predict_vote` refuses any other type
        return np.where(numbers == ABSTAIN, ABSTAIN, self._class_order[numbers])

    def _create_input(self, features: Array) -> Any:
        """Return a copy, because a transformer may change its input in place."""
        return self._create_frame(features) if self._needs_frames else features.copy()

    def _create_frame(self, features: Array) -> Any:
        """A column gets the dtype of the private rows, unless that would change a value."""
        import pandas as pd  # type: ignore[import-untyped, unused-ignore]

        frame = pd.DataFrame(features, columns=list(self._column_names), copy=True)
        for name, dtype in self._column_dtypes.items():
            with contextlib.suppress(KeyError, TypeError, ValueError):
                column = frame[name].astype(str(dtype))
                if column.astype(features.dtype).equals(frame[name]):
                    frame[name] = column
        return frame

    def _check_scores(self, features: Array) -> None:
        """`predict` takes an argmax, which turns NaN scores into the lowest class that has one."""
        for name in ("decision_function", "predict_proba"):
            if hasattr(self.estimator, name):
                if np.isnan(getattr(self.estimator, name)(features)).any():
                    raise ValueError(f"{type(self.estimator).__name__}.{name} returned NaN")
                return


def _mask_rare_classes(targets: Array, column_count: int) -> Array:
    return np.asarray(np.bincount(targets)[targets] <= max(RARE_CLASS_ROW_COUNT, column_count))
