"""The interface between a model and the training loop."""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.vector import ABSTAIN

if TYPE_CHECKING:
    from tallynet.learning.task import BaseTask

Array = NDArray[Any]
State = Mapping[str, Array]

ROUND_BATCH_SIZE = 200  # bounds the labels in memory


class Stateful(Protocol):
    def get_state(self) -> State:
        """Return everything that the labels change, for the checkpoint."""

    def set_state(self, state: State) -> None:
        """Restore a result of `get_state`."""


class Learner(Stateful, Protocol):
    """A classifier that holds its own private data. `probes` has one row per probe."""

    def predict_vote(self, probes: Array) -> Array:
        """Return an integer class index per probe, or `ABSTAIN` without private evidence."""

    def distill_labels(self, probes: Array, labels: Array) -> None:
        """Train on final labels. A label is `ABSTAIN` if it had too few votes."""


class RoundLabels(NamedTuple):
    """The result of a round, without the probes of a bridge."""

    round: int
    labels: Array
    # floor(log2(votes / minimum_label_votes)), or -1 without a label. 0 if the minimum is 1.
    count_exponents: Array


class LostRound(RoundLabels):
    """Stands for a round whose labels are lost, although other learners may have read them.

    It also stands for a round of another task.
    """

    @classmethod
    def create_empty(cls, round_number: int, probe_count: int) -> "LostRound":
        labels = np.full(probe_count, ABSTAIN, np.int32)
        return cls(round_number, labels, labels.astype(np.int8))


def batch_rounds(rounds: Iterable[RoundLabels]) -> Iterator[list[RoundLabels]]:
    iterator = iter(rounds)
    while batch := list(itertools.islice(iterator, ROUND_BATCH_SIZE)):
        yield batch


@runtime_checkable
class MigratingLearner(Protocol):
    """A learner that follows `tallynet task publish`. Without these methods, it is never ready."""

    def decode_task(self, content: bytes) -> "BaseTask":
        """Return the task of a published file. Raise `ValueError` if this learner cannot use it."""

    def change_task(self, task: Any, first_round: int | None) -> None:
        """Continue with `task`, and keep what still applies to it.

        `task` is the first one or a result of `decode_task`, and may be the present one.
        `first_round` is the round with which it begins, if that is known to be the next one.
        """


@runtime_checkable
class ScheduledLearner(Stateful, Protocol):
    """A learner that derives each round's probes from its task and the previous round's labels."""

    def create_vote(self, previous: RoundLabels | None) -> Array:
        """Return the vote for the round after `previous`, or for round 1.

        The state is saved before the vote is submitted.
        """

    def learn_rounds(self, previous: RoundLabels | None, rounds: Iterable[RoundLabels]) -> None:
        """Learn from the consecutive `rounds` that follow `previous`.

        Each is fetched, and its bridge rows merged, when the iteration reaches it.
        """
