"""What a process knows of the age of its disk, and the row in which it keeps that."""

import enum

from msgspec import Struct
from msgspec.structs import replace

from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value, encode_value

DISK_RECORD_KEY = Key(Table.IDENTITY, 1)
UNBOUNDED_HEIGHT = 2**62
INITIAL_INCARNATION = 0  # of the disk that `cluster init` wrote
# A restarted acceptor can cost only so small a network its quorum, and only such a network can be
# forked by two processes with one key. Its decisions therefore name each acceptor's incarnation.
MAX_NAMED_ACCEPTOR_COUNT = 10


class DiskOrigin(enum.Enum):
    """What the driver has found out about the disk. It finds the same until the first commit."""

    CURRENT = enum.auto()  # it is proven to be as the previous process left it
    UNVERIFIED = enum.auto()  # it has the same files, but their volume may have been rolled back
    RESTORED = enum.auto()  # it is a copy, or lacks commits that the peer has made


class DiskRecord(Struct, frozen=True, array_like=True):
    # The nonce of the first of the processes that have since followed each other on a current disk.
    incarnation: int = INITIAL_INCARNATION
    # Only formats 4 to 6 set these two. The first is the last height of which a copy of the peer
    # directory may lack an answer; the second is no longer read.
    copied_height: int = 0
    confirmed_height: int = 0
    is_restored: bool = False  # whether a copy or a restore is why the peer last counted as wiped
    is_unconfirmed: bool = False  # it was empty, and no quorum has confirmed its chain since
    # Up to this height, the disk may lack votes or log entries that it should have, or has logged
    # a vote that too few holders store. Those votes have full redundancy only in a recorded sum.
    degraded_height: int = UNBOUNDED_HEIGHT


def reset_degraded_height(row: bytes) -> bytes:
    """Return the `row` of `DISK_RECORD_KEY` for a disk on which damage may have destroyed votes."""
    return encode_value(replace(decode_value(row, DiskRecord), degraded_height=UNBOUNDED_HEIGHT))
