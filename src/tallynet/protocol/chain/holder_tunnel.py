"""Carries a server's requests for released votes, and their sum, past a missing link.

It also carries the vote of a server that reaches only a few outbound-only peers.

Any acceptor can be the intermediary, since outbound-only peers can connect servers into a quorum.
The two servers encrypt with a key that only they can derive, so it reads and forges no vote. The
failure detector learns nothing of this, and so no role comes to depend on an intermediary's link.
See journal/decisions/holder-tunnel.md.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Member
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.blobs import BlobReceipt, BlobReply, BlobRequest, StoreBlob
from tallynet.protocol.messages.dispersal import (
    Admission,
    AdmitRequest,
    SlotFree,
    Upload,
)
from tallynet.protocol.messages.history import FreshnessReply, FreshnessRequest
from tallynet.protocol.messages.inventory import InventoryReply, InventoryRequest, SealedMessage
from tallynet.protocol.messages.links import Ping, PingPayload, Pong
from tallynet.protocol.messages.tallying import FragmentsReply, FragmentsRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.records.serialization import BoundedDecoder, encode_value
from tallynet.protocol.versions import VERSION_8

TUNNEL_KEY_BYTES = 64
RANDOM_INTERMEDIARY_COUNT = 8  # for each probe of a holder, beside its parents in the relay tree
# So many outbound-only acceptors can all dial one server: a cell's leader has as many connections.
MAX_DIALLING_PEER_COUNT = 128

_VoterRequest = FreshnessRequest | AdmitRequest | Upload
_LeaderReply = FreshnessReply | SlotFree | Admission
_Request = InventoryRequest | FragmentsRequest | StoreBlob | BlobRequest | _VoterRequest
_Reply = InventoryReply | FragmentsReply | BlobReceipt | BlobReply | _LeaderReply
_DECODER = BoundedDecoder(Ping | Pong | _Request | _Reply)


@dataclass
class _Route:
    start_time: float
    search_time: float  # of the first probe, or of the first one after `expiry`
    probe_time: float = -math.inf
    intermediary: int | None = None
    answer_time: float = -math.inf
    answered_probe_time: float = -math.inf  # when the last answered probe was sent
    poll_deadline: float = -math.inf  # an earlier answer is from a holder that polls reach
    expiry: float = -math.inf


class HolderTunnel:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        history: History,
        derive_key: Callable[[Member], bytes],
    ) -> None:
        """`derive_key` returns the same `TUNNEL_KEY_BYTES` on both servers."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._index = environment.identity.index
        self._detector = detector
        self._random = random
        self._history = history
        self._derive_key = derive_key
        self._round_number = 0
        self._routes: dict[int, _Route] = {}  # by holder, for that round
        # By the source of a request: its intermediary, and when it arrived.
        self._return_paths: dict[int, tuple[int, float]] = {}

    @property
    def is_available(self) -> bool:
        epoch = self._history.epoch
        return epoch.settings.cluster_version >= VERSION_8 and epoch.is_server(self._index)

    def find_route(self, holder: int) -> bool:
        """Return whether `holder` answers through another peer. Repeat the call to keep trying."""
        epoch, now = self._history.epoch, self._clock.now
        if not (self.is_available and epoch.is_server(holder)):
            return False
        if self._round_number != epoch.round_number:
            self._round_number, self._routes = epoch.round_number, {}
        route = self._routes.setdefault(holder, _Route(now, now))
        is_open = now < route.expiry
        if route.search_time < route.expiry <= now:  # only its intermediary may have failed
            route.search_time, route.probe_time = now, -math.inf
        interval = self._timing.compute_ping_interval(now - route.start_time)
        if now >= route.probe_time + interval * (1 if is_open else 0.5):
            route.probe_time, known = now, route.intermediary
            payload = PingPayload(max(0, int(1000 * (now - route.start_time))), b"")
            for peer in [known] if is_open and known is not None else self._list_candidates(holder):
                self._send_sealed(peer, holder, Ping(epoch.height, payload=payload))
        return is_open

    def restart_search(self, holder: int) -> None:
        """End the backoff of a long search for `holder`, if that has never had an answer."""
        route = self._routes.get(holder)
        if route is None or route.intermediary is not None or holder in self._detector.refusing:
            return
        if self._timing.is_long_wait(self._clock.now - route.start_time):
            del self._routes[holder]

    def find_leader(self, cell: Cell) -> int | None:
        """Return a leader that answers through another peer, if this server's side needs one."""
        return next(filter(self.find_route, self.list_distant_leaders(cell)), None)

    def list_distant_leaders(self, cell: Cell) -> list[int]:
        """Return the first leaders, if this server misses more holders than it reaches servers.

        A larger side aborts the attempt and takes the roles, unless too few peers dial it.
        """
        epoch, detector = self._history.epoch, self._detector
        registry, missed = epoch.registry, cell.rule.members & detector.suspected
        if 2 * len(missed) <= len(cell.rule.members) or not self.is_available:
            return []
        start_time = self._clock.now - self._timing.demand_lease_seconds
        heard = (
            p
            for p in registry.servers - detector.suspected
            if detector.was_heard_since(p, start_time)
        )
        is_outnumbered = len({*heard, self._index}) < len(missed)
        is_large = len(registry.acceptors - registry.servers) > MAX_DIALLING_PEER_COUNT
        if not (is_outnumbered or (is_large and missed == cell.rule.members)):
            return []
        silent = missed - detector.refusing  # no route reaches a process that has ended
        return [peer for peer in cell.list_connected_leaders(epoch.height) if peer in silent]

    def is_searching(self, holder: int) -> bool:
        """Return whether the first probes for a new or an expired route may still be answered."""
        route = self._routes.get(holder)
        timeout = self._timing.ping_timeout_seconds
        return route is not None and self._clock.now < route.search_time + timeout

    def has_answered(self, holder: int) -> bool:
        """Return whether `holder` was last heard through another peer, and is probably running.

        Its answers to later probes can wait behind whole votes on the intermediary's link.
        """
        if (route := self._routes.get(holder)) is None:
            return False
        start_time = max(route.poll_deadline, self._clock.now - self._timing.tally_timeout_seconds)
        # An answer can follow a direct message, as it can that of a poll.
        direct_deadline = self._detector.get_heard_time(holder) + self._timing.ping_timeout_seconds
        is_recent = route.answer_time > max(start_time, direct_deadline)
        return is_recent and self._history.epoch.is_server(holder)

    def has_drained(self, holder: int, request_time: float) -> bool:
        """Return whether a request of `request_time` has been answered or lost.

        A route keeps the order of its messages, so the answer to a later probe proves that.
        """
        return self._routes[holder].answered_probe_time > request_time

    def record_poll(self, responders: PeerSet) -> None:
        """They have answered through relays. A probe's answer can follow that of the poll."""
        for holder, route in self._routes.items():
            if holder in responders:
                route.poll_deadline = self._clock.now + self._timing.ping_timeout_seconds

    def send_request(self, holder: int, request: _Request) -> None:
        """`holder` has had a route in this round."""
        intermediary = self._routes[holder].intermediary
        assert intermediary is not None
        self._outbox.count_mark(Mark.REQUEST_TUNNELED)
        self._send_sealed(intermediary, holder, request)

    def handle_message(
        self, deliver: Callable[[int, Message], None], sender: int, sealed: SealedMessage
    ) -> None:
        epoch, source = self._history.epoch, sealed.source
        if not (epoch.is_server(source) and epoch.is_server(sealed.destination)):
            return
        if sealed.destination != self._index:
            if sender == source:
                self._outbox.send_message(sealed.destination, replace(sealed, height=epoch.height))
            return
        if (message := self._open_message(sealed)) is None:
            return
        if type(message) is Ping:
            request_id = None if message.payload is None else message.payload.request_id
            self._send_sealed(sender, source, Pong(epoch.height, request_id))
            if self._detector.get_ping_time(source) == -math.inf:  # its next dial may be far off
                self._detector.ping_peers([source])
            return
        if (route := self._routes.get(source)) is not None:
            if self._clock.now >= route.expiry:
                route.intermediary = sender
                self._clock.schedule_check(self._clock.now)
            interval = self._timing.compute_ping_interval(self._clock.now - route.start_time)
            route.answer_time = self._clock.now
            if type(message) is Pong and sender == route.intermediary:
                seconds = (message.request_id or 0) / 1000
                route.answered_probe_time = min(route.start_time + seconds, route.probe_time)
            route.expiry = self._clock.now + interval + self._timing.demand_lease_seconds
        if type(message) is not Pong:
            if isinstance(message, _Request):
                self._return_paths[source] = (sender, self._clock.now)
            deliver(source, message)

    def route_replies(self, messages: list[tuple[int, Message]]) -> list[tuple[int, Message]]:
        """A reply takes the path of its request, unless its requester was heard directly since."""
        if not self._return_paths:
            return messages
        start_time = self._clock.now - self._timing.write_timeout_seconds
        paths = self._return_paths = {
            source: (intermediary, time)
            for source, (intermediary, time) in self._return_paths.items()
            if start_time < time
            and self._detector.get_heard_time(source) <= time
            and self._history.epoch.is_server(source)
        }
        return [
            (paths[peer][0], self._seal_message(peer, message))
            if peer in paths and isinstance(message, _Reply)
            else (peer, message)
            for peer, message in messages
        ]

    def _list_candidates(self, holder: int) -> list[int]:
        """A poll reaches `holder` through a parent. Otherwise any peer may have a link to it."""
        layout, parents = self._history.epoch.layout, []
        if (node := layout.get_node(holder)) is not None:
            parents = layout.list_standby_parents(holder)
            if (parent_node := layout.tree.get_parent_node(node)) != ROOT_NODE:
                parents.append(layout.ranked[parent_node])
        acceptors = self._history.epoch.registry.acceptors
        peers = [peer for peer in self._detector.list_heard_peers() if peer in acceptors]
        sample = self._random.sample(peers, min(len(peers), RANDOM_INTERMEDIARY_COUNT))
        return sorted({*parents, *sample} - {self._index, holder})

    def _send_sealed(self, intermediary: int, destination: int, message: Message) -> None:
        self._outbox.send_message(intermediary, self._seal_message(destination, message))

    def _seal_message(self, destination: int, message: Message) -> SealedMessage:
        history, header = self._history, encode_value((self._index, destination))
        content = encode_value(replace(message, chain_tag=history.get_chain_tag(message.height)))
        ciphertext = self._build_cipher(destination).encrypt(content, [header])
        return SealedMessage(history.height, self._index, destination, ciphertext)

    def _open_message(self, sealed: SealedMessage) -> Message | None:
        """Return None for a forgery, which need not be the intermediary's, or another chain."""
        history, header = self._history, encode_value((sealed.source, self._index))
        try:
            content = self._build_cipher(sealed.source).decrypt(sealed.ciphertext, [header])
            message: Message = _DECODER.decode(content)
        except (InvalidTag, msgspec.DecodeError, ValueError):
            self._outbox.count_mark(Mark.MESSAGE_REFUSED)
            return None
        is_comparable = 0 < message.height <= history.height
        if is_comparable and message.chain_tag != history.get_chain_tag(message.height):
            return None
        return message

    def _build_cipher(self, peer: int) -> AESSIV:
        """It needs no nonce, and a replay is only a duplicate."""
        return AESSIV(self._derive_key(self._history.epoch.registry.members[peer]))
