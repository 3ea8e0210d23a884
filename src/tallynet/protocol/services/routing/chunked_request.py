"""A relayed request in chunks, so that each node of the tree can forward a part before it has all.

Incompressible labels take about a second for each level of the tree. In chunks, the levels work
at the same time. See journal/decisions/label-delivery.md.
"""

from dataclasses import dataclass, field

from tallynet.consensus.messages import Accept, Request
from tallynet.protocol.placement.relay_tree import RelayTree
from tallynet.protocol.records.cell_log import compute_entry_hash
from tallynet.protocol.records.serialization import RemoteProtocolError

MAX_CHUNK_COUNT = 4_096
# So many chunks are cheap to fetch twice, and so many more are worth waiting one hedge timeout for.
CHEAP_CHUNK_COUNT = 4
CHUNKS_PER_TIMEOUT = 8
PACKET_CHUNK_BYTES = (
    1_340  # with its message and record, it fits one TCP segment at an MTU of 1,500
)
# The transport measures no slow link on frames of one packet, so only short transfers use them.
MAX_PACKET_TRANSFER_SECONDS = 1.0


def select_chunk_bytes(request: Request, limit: int, tree: RelayTree) -> int:
    """Each level delays a request by one chunk for each child, which dominates for a small one."""
    byte_count = sum(map(len, request.entries)) if isinstance(request, Accept) else 0
    is_short = byte_count * tree.seconds_per_byte <= MAX_PACKET_TRANSFER_SECONDS
    is_cheap = byte_count <= (1 + CHEAP_CHUNK_COUNT) * limit
    return min(limit, PACKET_CHUNK_BYTES) if is_short and is_cheap else limit


def compute_chunk_wait(hedge_timeout_seconds: float, tail_count: int) -> float:
    """Return how long a chosen proposal is awaited from the parent before it is fetched whole."""
    chunk_count = min(tail_count, MAX_CHUNK_COUNT) - CHEAP_CHUNK_COUNT
    return hedge_timeout_seconds * max(0, chunk_count) / CHUNKS_PER_TIMEOUT


@dataclass
class ChunkedRequest:
    head: Request  # of an Accept: with the first chunk of its entry
    tail_count: int = 0  # the number of further chunks
    entry_hash: bytes = b""  # of the whole entry, if there are further chunks
    tail: list[bytes] = field(default_factory=list)  # those that have arrived
    # By (peer, session). A peer that serves several nodes needs each chunk only once.
    sent_counts: dict[tuple[int, int], int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        has_entry = isinstance(self.head, Accept) and len(self.head.entries) == 1
        if self.tail_count > (MAX_CHUNK_COUNT if has_entry else 0):
            raise RemoteProtocolError(f"a request cannot have {self.tail_count} further chunks")

    @classmethod
    def split_request(cls, request: Request, chunk_bytes: int) -> "ChunkedRequest":
        if not isinstance(request, Accept):
            return cls(request)
        (entry,) = request.entries
        size = max(chunk_bytes, -(-len(entry) // MAX_CHUNK_COUNT))
        first, *tail = (entry[start : start + size] for start in range(0, len(entry), size))
        entry_hash = compute_entry_hash(entry) if tail else b""
        return cls(Accept(request.ballot, request.start, (first,)), len(tail), entry_hash, tail)

    @property
    def is_complete(self) -> bool:
        return len(self.tail) == self.tail_count

    @property
    def head_bytes(self) -> int:
        return sum(map(len, self.head.entries)) if isinstance(self.head, Accept) else 0

    def count_full_chunks(self, chunk_bytes: int) -> int:
        """Return what `tail_count` would be, to within one, without chunks below `chunk_bytes`."""
        if not (self.tail_count and isinstance(self.head, Accept)):
            return 0
        return self.tail_count * min(len(self.head.entries[0]), chunk_bytes) // chunk_bytes

    def add_chunk(self, index: int, data: bytes) -> bool:
        """Return whether it is the next chunk. Any other is dropped, and sent again later."""
        if is_next := index == len(self.tail) < self.tail_count:
            self.tail.append(data)
        return is_next

    def assemble_request(self) -> Request:
        assert self.is_complete
        if not isinstance(self.head, Accept) or not self.tail:
            return self.head
        entry = b"".join([*self.head.entries, *self.tail])
        # The chunks of two proposals of one ballot can mix. Acceptors refuse an empty Accept.
        entries = (entry,) if compute_entry_hash(entry) == self.entry_hash else ()
        return Accept(self.head.ballot, self.head.start, entries)
