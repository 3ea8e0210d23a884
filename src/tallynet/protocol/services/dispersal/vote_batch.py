"""Holds a delegate's votes at the start of a voting, so that each holder gets them in one frame.

Small votes wait for the delegate's other voters until the burst ends. Large ones occupy the uplink
for long, so they wait only during the *slack*: the time by which the upload of the cell's slowest
voter outlasts their dispersal. See journal/decisions/batched-large-votes.md.
"""

import math
from collections.abc import Callable, Mapping, Sequence

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.delegation import (
    MAX_SHARED_SLICE_BYTES,
    compute_slice_bytes,
    is_worth_batching,
)
from tallynet.protocol.services.dispersal.burst import Burst
from tallynet.protocol.services.dispersal.fragment_sender import UPLINK_FRACTION, Dispersal


class VoteBatch:
    def __init__(
        self,
        environment: Environment,
        epoch: Epoch,
        burst: Burst,
        get_delegates: Callable[[int], Mapping[int, int]],
    ) -> None:
        """`get_delegates` takes the mean size of a vote's slices."""
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._epoch = epoch
        self._burst = burst
        self._get_delegates = get_delegates
        self._voters = epoch.layout.reachable - epoch.ledger.voters  # those that may vote
        self.dispersals: list[Dispersal] = []
        self._seen_voters: set[int] = set()
        self._awaited_voters: set[int] = set()
        self._deadline: float | None = None  # None: the end of the burst

    def record_votes(self, voters: list[int]) -> bool:
        """Wait no longer for `voters`. Return whether the batch is complete without them."""
        self._seen_voters.update(voters)
        self._awaited_voters.difference_update(voters)
        return bool(self.dispersals) and not self._awaited_voters

    def add_vote(self, dispersal: Dispersal, slices: Sequence[bytes]) -> None:
        self.dispersals.append(dispersal)
        self._awaited_voters, self._deadline = set(), None
        if not is_worth_batching(slices):
            self._plan_large_batch(slices, sum(map(len, dispersal.fragments)))
        elif self._clock.now < self._burst.end_time:
            self._awaited_voters.update(self._list_expected_voters(self._get_delegates(0)))

    def take_due_votes(self) -> list[Dispersal]:
        deadline = self._burst.end_time if self._deadline is None else self._deadline
        if self.dispersals and self._awaited_voters and not self._clock.check_deadline(deadline):
            return []
        dispersals, self.dispersals = self.dispersals, []
        return dispersals

    def _list_expected_voters(self, delegates: Mapping[int, int]) -> list[int]:
        index, seen = self._index, self._seen_voters
        voters = (voter for voter in (index, *delegates) if delegates.get(voter, voter) == index)
        return [voter for voter in voters if voter in self._voters and voter not in seen]

    def _plan_large_batch(self, slices: Sequence[bytes], fragment_bytes: int) -> None:
        """Await the voters whose votes, if they have that size, arrive within the slack."""
        # The leader asks for the fragments of a vote that waits much longer.
        start_time, max_seconds = self._burst.start_time, self._timing.ping_interval_seconds
        slice_bytes = compute_slice_bytes(slices)
        if self._clock.now >= start_time + max_seconds or slice_bytes > MAX_SHARED_SLICE_BYTES:
            return
        delegates = self._get_delegates(slice_bytes)
        get_rate, vote_kilobits = self._epoch.layout.placement.get_rate, sum(map(len, slices)) / 125
        expected = self._list_expected_voters(delegates)
        min_rate = min((get_rate(v) for v in delegates if v in self._voters), default=math.inf)
        # The slowest voter's own dispersal follows its upload in any case.
        vote_count = max(1, len(self.dispersals) + len(expected) - 1)
        dispersal_seconds = fragment_bytes / 125 / UPLINK_FRACTION / get_rate(self._index)
        slack = vote_kilobits / min_rate - vote_count * dispersal_seconds
        self._awaited_voters = {v for v in expected if vote_kilobits / get_rate(v) <= slack}
        self._deadline = start_time + min(slack, max_seconds)
