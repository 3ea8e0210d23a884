"""The registered indices for which a second key has shown a valid certificate to this peer.

Two copies of a ledger can issue one index to two devices. An operator who then revokes the index
of the refused device would remove the registered one, and only the refusing peer knows of both.
"""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value, encode_value

_KEY = Key(Table.DUPLICATE_INDICES, 0)


def read_duplicate_indices(disk: Disk) -> PeerSet:
    return NO_PEERS if (row := disk.read_row(_KEY)) is None else decode_value(row, PeerSet)


def record_duplicate_index(disk: Disk, index: int) -> None:
    if index not in (indices := read_duplicate_indices(disk)):
        disk.write_row(_KEY, encode_value(indices | PeerSet.from_indices([index])))
        disk.request_sync()
