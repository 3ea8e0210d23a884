"""Sends most of a slice's count during the voting, so that only the last votes follow the close.

An increment is the tally of the votes between two *cuts* of the cell's log. Every holder cuts at
the same multiples of `MIN_VOTE_COUNT` admissions, and holds back at least that many. So neither an
increment, nor the difference between any two counts that a consumer gets, shows a single vote.
A consumer uses the increments only once the last one has completed them to the closed set.
See journal/decisions/streamed-counts.md.
"""

import itertools
from dataclasses import replace
from typing import NamedTuple

from tallynet.protocol.placement.task_graph import Edge
from tallynet.protocol.records.cell_log import Admissions, compute_closed_set_checksum
from tallynet.protocol.services.tallying.fragment_store import FragmentStore
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.tally.accumulator import Accumulator
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import Tally, merge_tallies
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import run_steps
from tallynet.tally.vector import DecodeError

MIN_VOTE_COUNT = 4
# Fewer votes compress too badly to be worth a message of their own.
MIN_INCREMENT_VOTE_COUNT = 8
# Of the slices of one increment. A larger one would need several steps, and ends the stream.
MAX_INCREMENT_BYTES = 400_000


class Increment(NamedTuple):
    base_checksum: int | None  # of the votes that the consumer has; None if it has none
    output: Output  # the tally of the added votes, with the checksum of all


class CountStream:
    """The sender's side, for one COUNT task."""

    def __init__(
        self, fragments: FragmentStore, codec: VectorCodec, slice_index: int, start: int, stop: int
    ) -> None:
        self._fragments = fragments
        self._codec = codec
        self._slice_index = slice_index
        self._range = (start, stop)
        self._votes: Admissions = {}  # of `_tallies`
        self._tallies: list[Tally] = []
        self._checksums: list[int] = []  # of the votes up to each of `_tallies`
        self._is_abandoned = False
        # By consumer and edge: the session, and the number of `_tallies` that were sent in it.
        self._sent: dict[tuple[int, Edge], tuple[int, int]] = {}

    @property
    def is_started(self) -> bool:
        return bool(self._tallies) and not self._is_abandoned

    def add_admissions(self, admissions: Admissions) -> bool:
        """Cut the next increment from the votes of the log, if enough of their slices are here."""
        locations = self._fragments.locations
        present = itertools.takewhile(
            lambda vote: self._slice_index in locations.get(vote, ()), admissions.items()
        )
        count = min(sum(1 for _ in present), len(admissions) - MIN_VOTE_COUNT)
        count -= count % MIN_VOTE_COUNT
        is_due = count >= len(self._votes) + MIN_INCREMENT_VOTE_COUNT
        return is_due and self._add_votes(dict(itertools.islice(admissions.items(), count)))

    def take_increment(self, peer: int, edge: Edge, session: int) -> Increment | None:
        """Return what `peer` lacks, and count that as sent."""
        sent_session, count = self._sent.get((peer, edge), (session, 0))
        count = count if sent_session == session else 0
        if self._is_abandoned or count == len(self._tallies):
            return None
        self._sent[peer, edge] = (session, len(self._tallies))
        tally = merge_tallies([t.select_rows(edge.start, edge.stop) for t in self._tallies[count:]])
        output = Output(tally.voter_count, self._checksums[-1], PagedTally((tally,)))
        return Increment(self._checksums[count - 1] if count else None, output)

    def take_last_increment(
        self, peer: int, edge: Edge, session: int, closed_set: Admissions
    ) -> Increment | None:
        """Return None if `peer` needs the whole count, as it does from the second call on."""
        if self._sent.get((peer, edge), (None,))[0] != session:
            return None
        if closed_set != self._votes:
            self._add_votes(closed_set)
        increment = self.take_increment(peer, edge, session)
        del self._sent[peer, edge]
        return increment

    def _add_votes(self, votes: Admissions) -> bool:
        """Extend the stream to `votes`. It ends if a later ballot has dropped one of its votes."""
        added = [vote for vote in votes.items() if vote[0] not in self._votes]
        self._is_abandoned |= not self._votes.items() <= votes.items()
        self._is_abandoned |= len(added) < MIN_VOTE_COUNT
        slices, byte_count = [], 0
        for vote in added:
            data = self._fragments.read_fragment(vote, self._slice_index)
            byte_count += len(data or b"")
            self._is_abandoned |= byte_count > MAX_INCREMENT_BYTES
            if data is None or self._is_abandoned:
                self._is_abandoned = True
                return False
            slices.append(data)
        try:
            self._tallies.append(self._codec.count_slices(slices, *self._range))
        except DecodeError:  # the slice's counter has it restored
            self._is_abandoned = True
            return False
        self._votes = dict(votes)
        self._checksums.append(compute_closed_set_checksum(votes))
        return True


class StreamBuffer:
    """The consumer's side: the increments of one edge. Each executor has its own series."""

    def __init__(self, edge: Edge) -> None:
        self._edge = edge
        self._sums: dict[int, Accumulator] = {}  # by sender

    def add_increment(self, sender: int, increment: Increment) -> Output | None:
        """Return the total of the sender's increments, or None if an earlier one is missing."""
        base_checksum, output = increment
        if base_checksum is None:
            self._sums[sender] = Accumulator(self._edge.start, self._edge.stop)
        accumulator = self._sums.get(sender)
        if accumulator is None or accumulator.checksum != (base_checksum or 0):
            return None
        assert output.tally is not None
        difference = output.closed_set_checksum - accumulator.checksum
        run_steps(accumulator.add_tally(output.tally, difference))
        total = run_steps(accumulator.compute_total())
        return replace(output, voter_count=total.voter_count, tally=total)
