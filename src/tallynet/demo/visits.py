"""Decides which phones of a sleeping fleet are awake."""

from collections import deque

from tallynet.demo.events import Event, VoteAcknowledged
from tallynet.demo.scenario import Scenario

AWAKE_PERCENT = 25  # of the intermittent phones, at most; as in a trace of real charging times


class VisitSchedule:
    """Phones wake in turn. A visit ends with the acknowledgement of a vote in the open round.

    The schedule follows the rounds instead of a clock, so it does not depend on the machine's
    speed. After the last round, each phone wakes once more to learn, and stays awake.
    """

    def __init__(self, scenario: Scenario) -> None:
        indices = scenario.select_intermittent_indices()
        self.visit_count = 0
        self.awake_limit = max(1, len(indices) * AWAKE_PERCENT // 100)
        self._round_count = scenario.round_count
        self._last_final_round = 0
        self._awake: set[int] = set()
        # Each sleeping phone with the round of its last vote, longest asleep first.
        self._sleeping = deque((index, 0) for index in indices)

    def start_visits(self) -> list[int]:
        """Return the phones that wake now. One that has voted in the open round keeps sleeping."""
        indices = []
        while self._sleeping and len(self._awake) < self.awake_limit:
            index, voted_round = self._sleeping[0]
            if voted_round > self._last_final_round:
                break
            self._sleeping.popleft()
            self._awake.add(index)
            indices.append(index)
        self.visit_count += len(indices)
        return indices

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
        self._awake.remove(index)
        self._sleeping.append((index, round_number))
        return index
