"""The increments of one count that a MERGE executor has received; see count_stream.py.

Each is named by the checksums of the votes before it and up to its end. So the increments of
different senders fit together, and no vote can be added twice or left out.
"""

from typing import NamedTuple

from tallynet.protocol.messages.tallying import CountIncrement, IncrementRequest
from tallynet.protocol.placement.task_graph import Edge
from tallynet.protocol.records.cell_log import compute_closed_set_checksum
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.tally.codec import VectorCodec
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.tally_codec import decode_tally
from tallynet.tally.vector import DecodeError


class Prefix(NamedTuple):
    """The first votes of a cell's log."""

    vote_count: int
    checksum: int
    tallies: tuple[PagedTally, ...]  # their sum is the count


class IncrementBuffer:
    def __init__(self, codec: VectorCodec, max_vote_count: int) -> None:
        self._codec = codec
        self._max_vote_count = max_vote_count
        checksum = compute_closed_set_checksum({})
        self._prefixes = {checksum: Prefix(0, checksum, ())}

    def build_request(self, height: int, edge: Edge) -> IncrementRequest:
        """Ask for the votes after the longest prefix."""
        prefix = max(self._prefixes.values(), key=lambda prefix: prefix.vote_count)
        return IncrementRequest(height, height, edge, prefix.vote_count, prefix.checksum)

    def add_increment(self, increment: CountIncrement) -> Prefix | None:
        """Return the prefix that ends with `increment`, or None if its base is missing."""
        if (prefix := self._prefixes.get(increment.checksum)) is not None:
            return prefix
        if (base := self._prefixes.get(increment.base_checksum)) is None:
            return None
        if not 0 < increment.vote_count <= self._max_vote_count - base.vote_count:
            limit = self._max_vote_count - base.vote_count
            raise RemoteProtocolError(
                f"vote_count is {increment.vote_count}; expected 1 to {limit}"
            )
        _, start, stop = increment.edge
        try:
            tally = decode_tally(increment.payload, start, stop, increment.vote_count, self._codec)
        except DecodeError as error:
            raise RemoteProtocolError(f"invalid increment of {increment.edge}: {error}") from error
        tallies = (*base.tallies, PagedTally.from_tally(tally))
        prefix = Prefix(base.vote_count + increment.vote_count, increment.checksum, tallies)
        self._prefixes[prefix.checksum] = prefix
        return prefix
