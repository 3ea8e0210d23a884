"""A base class that turns a classifier of feature vectors into a `Learner`."""

import abc
import logging

import numpy as np
from numpy.typing import ArrayLike

from tallynet.learning.arrays import convert_column, convert_features, get_column_names
from tallynet.learning.evidence import DEFAULT_EVIDENCE_RADIUS, EvidenceRule
from tallynet.learning.learner import Array, State
from tallynet.learning.task import Task
from tallynet.tally.vector import ABSTAIN

# A class counts as outvoted by another if this share of at least this many votes got that label.
MIN_OUTVOTED_FRACTION = 0.75
MIN_OUTVOTED_COUNT = 15

_logger = logging.getLogger(__name__)


class FeatureLearner(abc.ABC):
    """Abstains far from the private rows, and fits those rows plus the latest labels.

    `targets` are among the `class_names` of `task`, which numbers them equally on every peer. Only
    a learner that resumes from a checkpoint may have class indices. The constructor fits the
    private rows; a learner without any always abstains. `evidence_radius=math.inf` votes on every
    probe.
    """

    _is_incremental = False  # whether `fit_model` continues from the current model

    def __init__(
        self,
        features: ArrayLike,
        targets: ArrayLike,
        *,
        task: Task | None = None,
        evidence_radius: float = DEFAULT_EVIDENCE_RADIUS,
    ) -> None:
        self._class_names = task.class_names if task else ()
        self._column_names = get_column_names(features)
        self._features = convert_features("features", features)
        encode_targets = task.encode_targets if task and task.class_names else _convert_indices
        self._targets = encode_targets(targets)
        if len(self._targets) != len(self._features):
            raise ValueError(
                f"targets has {len(self._targets)} values; "
                f"expected {len(self._features)}, one per row of features"
            )
        if task:
            self._check_private_data(task)
        self._evidence = EvidenceRule(self._features, evidence_radius)
        self._state: State = {"probes": self._features[:0], "labels": self._targets[:0]}
        self.distill_labels(self._features[:0], self._targets[:0])

    @abc.abstractmethod
    def fit_model(self, features: Array, targets: Array) -> None:
        """Fit from scratch. A model that trains incrementally must override the state methods.

        `targets` are class indices, and there is at least one row.
        """

    @abc.abstractmethod
    def predict_classes(self, features: Array) -> Array:
        """Return the current model's class index for each row, without abstaining."""

    def predict_names(self, features: ArrayLike) -> Array:
        """Return the current model's class name for each row, or None where it predicts -1."""
        if not self._class_names:
            raise ValueError("the learner has no task with class_names; use predict_classes")
        classes = self.predict_classes(self._convert_rows("features", features))
        names = np.asarray(np.array(self._class_names)[classes])
        if (is_abstention := np.equal(classes, ABSTAIN)).any():
            names = names.astype(object)
            names[is_abstention] = None
        return names

    def check_task(self, task: Task, has_checkpoint: bool = False) -> None:
        """Raise `ValueError` unless the learner's columns and classes are those of `task`.

        A learner that resumes from a checkpoint keeps the class indices that it has voted with.
        """
        if self._class_names != task.class_names:
            raise ValueError(
                f"{type(self).__name__} does not have the task's class_names; "
                "construct it with task=task, and with class names as targets"
            )
        self._check_private_data(task)
        if not task.class_names:
            if not has_checkpoint:
                raise ValueError(
                    f"a new {type(self).__name__} needs a task with class_names, so that all peers "
                    "number their classes equally: use Task(probes, class_names=...), and give the "
                    "learner task=task. If all peers share their numbers, "
                    f"class_names=range({task.class_count}) fits the same network"
                )
            _logger.warning(
                "the task has no class_names, so nothing verifies that all peers number their "
                "classes equally; use Task(probes, class_names=...) for a new network"
            )

    def check_labels(self, probes: Array, labels: Array) -> None:
        """Raise `ValueError` if `labels` permute the classes of a task that has no names."""
        if not self._class_names and (cycle := _find_cycle(self.predict_vote(probes), labels)):
            pairs = ", ".join(f"{own} is their {other}" for own, other in cycle.items())
            raise ValueError(
                f"the other peers number the classes differently: this peer's class {pairs}; "
                "use Task(probes, class_names=...) and task=task, in a new network"
            )

    def predict_vote(self, probes: Array) -> Array:
        probes = self._convert_rows("probes", probes)
        has_evidence = self._evidence.has_evidence(probes)
        vote = np.full(len(probes), ABSTAIN, np.int64)
        if not has_evidence.any():
            return vote
        # The model never sees the other probes, on which an encoder may raise.
        classes = np.asarray(self.predict_classes(probes[has_evidence]))
        if classes.dtype.kind not in "iu" or classes.shape != (has_evidence.sum(),):
            raise ValueError(
                f"predict_classes returned dtype {classes.dtype} and shape {classes.shape}; "
                f"expected {has_evidence.sum()} integer class indices"
            )
        vote[has_evidence] = classes
        return vote

    def distill_labels(self, probes: Array, labels: Array) -> None:
        has_label = labels != ABSTAIN
        if len(labels) > 0 and not has_label.any() and not self._is_incremental:
            return  # a fit from scratch would discard the latest labels
        probes, labels = self._convert_rows("probes", probes)[has_label], labels[has_label]
        if parts := [part for part in (self._features, probes) if len(part)]:
            self.fit_model(np.concatenate(parts), np.concatenate([self._targets, labels]))
            self._state = {"probes": probes, "labels": labels}

    def get_state(self) -> State:
        """Return the latest labels, from which `set_state` fits the model again."""
        return self._state

    def set_state(self, state: State) -> None:
        self.distill_labels(state["probes"], state["labels"])
        self._state = state

    def _convert_rows(self, name: str, rows: ArrayLike) -> Array:
        _check_column_names(get_column_names(rows), self._column_names)
        return convert_features(name, rows)

    def _check_private_data(self, task: Task) -> None:
        if len(self._features) > 0:
            _check_column_names(self._column_names, task.column_names)
        self._column_names = task.column_names or self._column_names
        if len(self._features) == 0:
            return
        shape, expected_shape = self._features.shape[1:], task.probe_pool.shape[1:]
        if shape != expected_shape:
            raise ValueError(f"a row of features has shape {shape}; a probe has {expected_shape}")
        if self._targets.max() >= task.class_count:
            raise ValueError(
                f"targets contains {self._targets.max()}; expected 0 to {task.class_count - 1}"
            )


def _find_cycle(vote: Array, labels: Array) -> dict[int, int]:
    """Return classes of `vote` that outvote each other in a cycle, each with its usual label.

    A weak model or a rare class is outvoted too, but only a permutation closes a cycle.
    """
    pairs = np.stack([vote, labels])[:, (vote != ABSTAIN) & (labels != ABSTAIN)]
    (own, other), counts = np.unique(pairs, axis=1, return_counts=True)
    minimums = np.maximum(MIN_OUTVOTED_COUNT, MIN_OUTVOTED_FRACTION * np.bincount(pairs[0])[own])
    is_outvoted = (own != other) & (counts >= minimums)
    successors = dict(zip(own[is_outvoted].tolist(), other[is_outvoted].tolist(), strict=True))
    while dead_ends := [key for key, label in successors.items() if label not in successors]:
        for key in dead_ends:
            del successors[key]
    return successors


def _check_column_names(names: tuple[str, ...], expected_names: tuple[str, ...]) -> None:
    if names and expected_names and names != expected_names:
        raise ValueError(f"features has the columns {names}; expected {expected_names}, in order")


def _convert_indices(targets: ArrayLike) -> Array:
    column = convert_column("targets", targets)
    if len(column) == 0:
        return np.zeros(0, np.int64)
    if column.dtype.kind not in "biuf":
        raise ValueError(
            f"targets has dtype {column.dtype}; expected class indices, or a task with class_names"
        )
    is_index = (column >= 0) & (column.astype(float) < 2**31) & (column == np.floor(column))
    if not is_index.all():
        raise ValueError(f"targets contains {column[~is_index][0]}; expected class indices from 0")
    return column.astype(np.int64)
