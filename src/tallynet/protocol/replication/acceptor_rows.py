"""An acceptor's state on the disk. A long log is cut into *segments*, each written once.

So the cost of an entry does not grow with the log. Formats 1 to 6 have only the head row.
"""

from msgspec import Struct

from tallynet.consensus.acceptor import AcceptorState
from tallynet.consensus.messages import NO_BALLOT, Ballot, Log
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value, encode_value

MIN_SEGMENT_BYTES = 8_000  # about 350 votes

_Entries = tuple[bytes, ...]


class _Head(Struct, frozen=True, array_like=True):
    promised: Ballot = NO_BALLOT
    log: Log = Log()  # with the entries that follow the segments
    segment_count: int = 0


class AcceptorRows:
    def __init__(self, disk: Disk, height: int, log_name: bytes) -> None:
        self._disk = disk
        self._key = Key(Table.ACCEPTOR, height, log_name)
        self._segment_count = 0
        self._segmented: _Entries = ()  # the entries of all segments

    def read_state(self) -> AcceptorState:
        if (row := self._disk.read_row(self._key)) is None:
            return AcceptorState()
        head, entries = decode_value(row, _Head), list[bytes]()
        for index in range(head.segment_count):
            if (row := self._disk.read_row(self._build_key(index))) is None:
                return AcceptorState(head.promised)  # after that damage, the peer counts as wiped
            entries += decode_value(row, _Entries)
        self._segment_count, self._segmented = head.segment_count, tuple(entries)
        log = Log(head.log.ballot, self._segmented + head.log.entries)
        return AcceptorState(head.promised, log)

    def write_state(self, state: AcceptorState) -> None:
        """Call `read_state` once before. The rows join the next commit."""
        entries = state.log.entries
        if entries[: len(self._segmented)] != self._segmented:  # another ballot has replaced them
            self._segment_count, self._segmented = 0, ()
        tail = entries[len(self._segmented) :]
        if len(entries) > 1 and sum(map(len, tail)) >= MIN_SEGMENT_BYTES:
            self._disk.write_row(self._build_key(self._segment_count), encode_value(tail))
            self._segment_count, self._segmented, tail = self._segment_count + 1, entries, ()
        head = _Head(state.promised, Log(state.log.ballot, tail), self._segment_count)
        self._disk.write_row(self._key, encode_value(head))

    def _build_key(self, segment_index: int) -> Key:
        return self._key._replace(name=self._key.name + segment_index.to_bytes(4))
