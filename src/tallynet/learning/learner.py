"""The interface between a model and the training loop."""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple, Protocol, runtime_checkable

from numpy.typing import NDArray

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
    """Stands for a round whose labels are lost, although other learners may have read them."""


def batch_rounds(rounds: Iterable[RoundLabels]) -> Iterator[list[RoundLabels]]:
    iterator = iter(rounds)
    while batch := list(itertools.islice(iterator, ROUND_BATCH_SIZE)):
        yield batch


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
