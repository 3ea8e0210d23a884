"""Carries the messages for certificates between listed servers that have no link to each other.

Outbound-only peers can connect the parts of a network, which then decides rounds although no part
has the list's quorum. Any acceptor can be the intermediary: the source signs each message with its
listed key, and every such message states a fact or asks for one, so a replay is harmless.
See journal/bugs/hang-600-phone-of-split-gateways.md.
"""

import itertools
import math
from collections.abc import Callable
from random import Random
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import (
    PhoneAdmissions,
    SignatureReply,
    SignatureRequest,
    TunneledMessage,
)
from tallynet.protocol.records.serialization import RemoteProtocolError, encode_value
from tallynet.voter_protocol.keys import SigningKey, verify_signature

Content = PhoneAdmissions | SignatureRequest | SignatureReply

_CONTEXT = b"TLY1TUNL"  # no statement has it
_DECODER = msgspec.msgpack.Decoder(Content)


def forward_message(
    environment: Environment, history: History, sender: int, message: TunneledMessage
) -> None:
    """Act as the intermediary, for one hop between two listed servers."""
    listed, destination = history.keyring.listed_servers, message.destination
    if sender == message.source and sender in listed and destination in listed:
        environment.outbox.send_message(destination, replace(message, height=history.height))


class _Route(NamedTuple):
    intermediary: int | None = None
    expiry: float = -math.inf
    has_delivered: bool = False


class Tunnel:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        history: History,
        key: SigningKey,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._detector = detector
        self._history = history
        self._key = key
        self._random = random
        self._routes: dict[int, _Route] = {}  # by listed server

    def find_destinations(self) -> PeerSet:
        """Return the suspected signers, if the others are fewer than the list's quorum."""
        keyring = self._history.keyring
        listed, quorum = keyring.listed_servers, keyring.server_lists[-1].content.quorum
        suspected = PeerSet.from_indices(itertools.filterfalse(self._detector.watch_peer, listed))
        is_needed = self._index in listed and len(listed) - len(suspected) < quorum
        return suspected if is_needed else NO_PEERS

    def send_message(self, destination: int, content: Content) -> None:
        if (intermediary := self._select_intermediary(destination)) is not None:
            content = replace(content, chain_tag=self._history.get_chain_tag(content.height))
            fields = (self._index, destination, encode_value(content))
            signature = self._key.create_signature(self._build_signed_bytes(*fields))
            message = TunneledMessage(self._history.height, *fields, signature)
            self._outbox.send_message(intermediary, message)

    def send_reply(self, destination: int, reply: SignatureReply) -> None:
        """Send it directly, and also through the tunnel if `destination` is using that."""
        self._outbox.send_message(destination, reply)
        route = self._routes.get(destination, _Route())
        if route.has_delivered and self._clock.now < route.expiry:
            self.send_message(destination, reply)

    def handle_message(
        self, deliver: Callable[[int, Content], None], sender: int, message: TunneledMessage
    ) -> None:
        source, keyring = message.source, self._history.keyring
        if message.destination != self._index:
            forward_message(self._environment, self._history, sender, message)
            return
        if source not in keyring.listed_servers or not self._history.epoch.is_server(source):
            return
        server = keyring.server_lists[-1].content.find_server(source)
        data = self._build_signed_bytes(source, self._index, message.content)
        # The source can hold another list, so an invalid signature is no error.
        if server is None or not verify_signature(server.public_key, message.signature, data):
            return
        try:
            content = _DECODER.decode(message.content)
        except msgspec.DecodeError as error:
            raise RemoteProtocolError(f"the content from server {source}: {error}") from error
        if self._is_from_other_chain(content):
            return
        self._routes[source] = _Route(
            sender, self._clock.now + self._timing.ping_timeout_seconds, True
        )
        deliver(source, content)

    def _is_from_other_chain(self, content: Content) -> bool:
        """An intermediary from before a fork agrees with both chains, so it cannot compare them."""
        history, height = self._history, content.height
        return 0 < height <= history.height and content.chain_tag != history.get_chain_tag(height)

    def _select_intermediary(self, destination: int) -> int | None:
        """Choose at random, which also spreads the load over the thin links of the acceptors."""
        if self._clock.now >= self._routes.get(destination, _Route()).expiry:
            acceptors = self._history.epoch.registry.acceptors
            peers = [peer for peer in self._detector.list_heard_peers() if peer in acceptors]
            intermediary = self._random.choice(peers) if peers else None
            self._routes[destination] = _Route(
                intermediary, self._clock.now + self._timing.initial_hedge_timeout_seconds
            )
        return self._routes[destination].intermediary

    def _build_signed_bytes(self, source: int, destination: int, content: bytes) -> bytes:
        """The list's sequence voids the messages from before a recovery."""
        server_list = self._history.keyring.server_lists[-1].content
        fields = (server_list.network_id, server_list.sequence, source, destination, content)
        return _CONTEXT + encode_value(fields)
