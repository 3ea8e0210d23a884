"""Reaching the holders of a released cell that the poll or an executor misses. From version 8."""

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.inventory import InventoryWindow


class SealedMessage(Message, tag=220):
    """From one server to another, through any acceptor. See chain/holder_tunnel.py."""

    source: PeerIndex
    destination: PeerIndex
    ciphertext: bytes  # of one message


class InventoryRequest(AttemptMessage, tag=221):
    start_voter: Natural


class InventoryReply(AttemptMessage, tag=222):
    start_voter: Natural
    window: InventoryWindow
