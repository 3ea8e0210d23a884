"""Decides which phones of a sleeping fleet are awake."""

from collections import deque

from tallynet.demo.events import Event, VoteAcknowledged
from tallynet.demo.scenario import Scenario

AWAKE_PERCENT = 25  # of the intermittent phones, at most; as in a trace of real charging times


class VisitSchedule:
    """Phones wake in turn. A visit ends with the acknowledgement of a vote in the open round.

    Once that round is decided, its voters wake again, and sleep once they have confirmed it.

    The schedule follows the rounds instead of a clock, so it does not depend on the machine's
    speed. After the last round, each phone wakes once more to learn, and stays awake.
    """

    def __init__(self, scenario: Scenario) -> None:
        indices = scenario.select_intermittent_indices()
        self.visit_count = 0
        self.awake_limit = max(1, len(indices) * AWAKE_PERCENT // 100)
        self._round_count = scenario.round_count
        self._last_final_round = 0
        self._confirmed_rounds: dict[int, int] = {}  # by phone that went to sleep after confirming
        self.unconfirmed_round: int | None = None
        self._awake: set[int] = set()
        # Each sleeping phone with the round of its last vote, longest asleep first.
        self._sleeping = deque((index, 0) for index in indices)

    @property
    def awake_indices(self) -> list[int]:
        return sorted(self._awake)

    def start_visits(self) -> list[int]:
        """Return the phones that wake now. One that has voted in the open round keeps sleeping."""
        indices = []
        while self._sleeping and len(self._awake) < self.awake_limit:
            index, voted_round = self._sleeping[0]
            should_confirm = self.unconfirmed_round not in (None, self._confirmed_rounds.get(index))
            if voted_round > self._last_final_round and not should_confirm:
                break
            self._sleeping.popleft()
            self._awake.add(index)
            indices.append(index)
        self.visit_count += len(indices)
        return indices

    def handle_confirmation(self, index: int, round_number: int) -> None:
        """The phone goes to sleep until `round_number` is final."""
        self._confirmed_rounds[index] = round_number
        self._end_visit(index, round_number)

    def handle_event(self, event: Event) -> int | None:
        """Return the phone that goes to sleep, if any."""
        if not isinstance(event, VoteAcknowledged):
            self._last_final_round = max(self._last_final_round, event.round)
            if event.round == self._round_count:
                self._awake.discard(event.phone_index)
            return None
        index, round_number = event.acknowledgement.peer, event.acknowledgement.round
        # A learner that wakes first repeats its last vote.
        if index not in self._awake or round_number <= self._last_final_round:
            return None
        self._end_visit(index, round_number)
        return index

    def _end_visit(self, index: int, round_number: int) -> None:
        self._awake.remove(index)
        self._sleeping.append((index, round_number))
