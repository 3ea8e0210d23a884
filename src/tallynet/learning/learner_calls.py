"""One way to call both kinds of learner, and to report their failures."""

import contextlib
from collections.abc import Iterable, Iterator

import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import (
    Array,
    Learner,
    RoundLabels,
    ScheduledLearner,
    Stateful,
    batch_rounds,
)
from tallynet.learning.task import BaseTask, Task
from tallynet.tally.vector import ABSTAIN


class LearnerError(OperatorError):
    """The learner raised an exception, which is `__cause__`, or returned an invalid vote."""


class _FixedProbeSteps:
    """Drives a `Learner` with the probes of a `Task`."""

    def __init__(self, learner: Learner, task: Task) -> None:
        self._learner = learner
        self._task = task

    def create_vote(self, previous: RoundLabels | None) -> Array:
        round_number = previous.round + 1 if previous else 1
        return self._learner.predict_vote(self._task.select_probes(round_number))

    def learn_rounds(self, previous: RoundLabels | None, rounds: Iterable[RoundLabels]) -> None:
        """Distill once, from the newest label that each probe received."""
        rows, labels = np.zeros(0, np.int64), np.zeros(0, np.int32)
        for batch in batch_rounds(rounds):
            results = batch[::-1]
            rows = np.concatenate([*(self._task.select_pool_rows(r.round) for r in results), rows])
            labels = np.concatenate([*(result.labels for result in results), labels])
            order = np.argsort(labels == ABSTAIN, kind="stable")
            indices = np.sort(order[np.unique(rows[order], return_index=True)[1]])
            rows, labels = rows[indices], labels[indices]
        probes = self._task.probe_pool[rows]
        if previous is None and isinstance(self._learner, FeatureLearner):
            self._learner.check_labels(probes, labels)  # it has fitted only its private rows
        self._learner.distill_labels(probes, labels)


def adapt_learner(
    learner: Learner | ScheduledLearner, task: BaseTask, has_checkpoint: bool
) -> ScheduledLearner | _FixedProbeSteps:
    if isinstance(learner, ScheduledLearner):
        return learner
    if not isinstance(task, Task):
        raise TypeError(f"{type(learner).__name__} needs a Task; got {type(task).__name__}")
    if isinstance(learner, FeatureLearner):
        learner.check_task(task, has_checkpoint)
    return _FixedProbeSteps(learner, task)


@contextlib.contextmanager
def wrap_learner_errors(
    learner: Stateful,
    method_name: str,
    round_number: int,
    unwrapped_types: tuple[type[Exception], ...] = (),
) -> Iterator[None]:
    try:
        yield
    except unwrapped_types:
        raise
    except Exception as error:
        raise LearnerError(
            f"{type(learner).__name__}.{method_name} failed in round {round_number}: "
            f"{type(error).__name__}: {error}"
        ) from error
