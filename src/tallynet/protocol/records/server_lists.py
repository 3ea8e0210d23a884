"""The server lists of the voter protocol, as the genesis and the key orders carry them."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.voter_protocol.certificates import Signed, VerificationError, verify_next_list
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import ServerList


class PublishedList(NamedTuple):
    signed: Signed
    content: ServerList

    @property
    def servers(self) -> PeerSet:
        return PeerSet.from_indices(server.index for server in self.content.servers)


def extend_lists(
    lists: tuple[PublishedList, ...], candidates: Iterable[bytes]
) -> tuple[PublishedList, ...]:
    """Append each candidate that phones would accept next. List n has the position n - 1."""
    for encoded in candidates:
        with contextlib.suppress(FormatError, VerificationError):
            signed = Signed.decode_record(encoded)
            if lists:
                lists += (PublishedList(signed, verify_next_list(signed, lists[-1].content)),)
            elif (content := ServerList.decode_record(signed.statement)).sequence == 1:
                lists = (PublishedList(signed, content),)
    return lists


def iterate_lists(orders: Iterable[KeyOrder]) -> Iterator[ServerList]:
    """Also yield those that a chain has ignored because it had another list of that sequence."""
    for order in orders:
        with contextlib.suppress(FormatError):
            if order.action == "publish":
                yield ServerList.decode_record(Signed.decode_record(order.server_list).statement)
