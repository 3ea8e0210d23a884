"""Whether enough holders store this holder's log of the open attempt, and their fragments for it.

A holder that has missed a vote cannot know that, so those that have its entry report the round. An
entry that is partial needs confirmations. Where the tolerated loss can take a commit's majority,
so does every entry: its leader gets them with the acceptors' replies, and the others need them only
if they suspect it. The first leader candidate polls the holders, and the others ask that one.
Only the status and the repair depend on this.
"""

import math
from collections.abc import Callable
from functools import cached_property

from tallynet.consensus.messages import Log, Reply
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.monitoring import LogVersion, LogVersionReply, LogVersionRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.margins import count_required_holders, count_tolerated_holders
from tallynet.protocol.records.cell_log import CellStateCache
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.services.tallying.vote_store import VoteStore

_EMPTY_VERSION = Log().version


class LogConfirmations:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        cell: Cell,
        store: VoteStore,
        acceptor: DurableAcceptor,
        has_fragments: Callable[[], bool],
        start_repair: Callable[[], None],
    ) -> None:
        """`has_fragments` and `start_repair` concern this holder's share of the open attempt."""
        self._index = environment.identity.index
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._epoch = store.epoch
        self._cell = cell
        self._store = store
        self._acceptor = acceptor
        self._has_fragments = has_fragments
        self._start_repair = start_repair
        self._states = CellStateCache()
        self._retries = detector.create_retries()
        self._stored_versions: dict[int, LogVersion] = {}  # by holder
        self._confirmed_version = _EMPTY_VERSION
        self._confirmed_entries: tuple[bytes, ...] = ()
        self._received_log = Log()  # the last one of another peer's ballot
        self._request_time = math.inf  # of the first request; finite while this peer waits
        self._delegations: dict[int, tuple[LogVersion, float]] = {}  # by requester, with the expiry
        self._lag = (_EMPTY_VERSION, math.inf)  # a newer version than the own, and when to fetch it

    @property
    def is_pending(self) -> bool:
        return self._find_required_version() > self._find_confirmed_version()

    def handle_acceptor_reply(self, sender: int, reply: Reply) -> None:
        if reply.length:
            self._record_entries(sender, (reply.ballot, reply.length))

    def handle_request(self, sender: int, request: LogVersionRequest) -> None:
        own_version = self._acceptor.state.log.version
        deadline = self._clock.now + self._timing.max_request_gap_seconds
        if request.is_delegated:
            self._delegations[sender] = (request.version, deadline)
            self._request_time = min(self._request_time, self._clock.now)
            self._clock.schedule_tick()
        if own_version >= self._lag[0]:  # until the deadline, the entries may be in transit
            self._lag = (request.version, deadline)
        elif self._clock.now >= self._lag[1]:
            self._lag = (request.version, deadline)
            self._start_repair()
            self._clock.schedule_tick()
        stored_version = own_version if self._has_fragments() else _EMPTY_VERSION
        reply = LogVersionReply(self._epoch.height, stored_version, self._find_confirmed_version())
        self._store.save_fragments()
        self._disk.call_after_sync(lambda: self._outbox.send_message(sender, reply))

    def handle_reply(self, sender: int, reply: LogVersionReply) -> None:
        self._confirm_version(reply.confirmed_version)
        self._record_version(sender, reply.stored_version)

    def check_timeouts(self) -> None:
        self._count_previous_leader()
        now = self._clock.now
        delegated = (version for version, expiry in self._delegations.values() if now < expiry)
        version = max([self._find_required_version(), *delegated])
        if version <= self._find_confirmed_version():
            self._request_time = math.inf
            return
        self._request_time = min(self._request_time, now + self._timing.retry_delay_seconds)
        if not self._clock.check_deadline(self._request_time):  # most rounds end before it
            return
        self._clock.schedule_tick()
        leader = self._detector.select_peer(self._cell.iterate_leaders(self._epoch.height))
        peers = [h for h in self._cell.holders if self._get_stored_version(h) < version]
        if leader is not None and leader != self._index:
            peers = [leader]
        request = LogVersionRequest(self._epoch.height, version, is_delegated=leader != self._index)
        for peer in peers:
            if self._retries.should_transmit((peer, self._confirmed_version), peer):
                self._outbox.send_message(peer, request)

    @cached_property
    def _can_lose_commit(self) -> bool:
        return 2 * count_tolerated_holders(self._epoch.layout, self._cell) > len(self._cell.holders)

    def _find_required_version(self) -> LogVersion:
        log = self._acceptor.state.log
        is_responsible = (
            log.ballot.peer == self._index or log.ballot.peer in self._detector.suspected
        )
        if log.entries and is_responsible and self._can_lose_commit:
            return log.version
        return self._find_partial_version()

    def _find_partial_version(self) -> LogVersion:
        log = self._acceptor.state.log
        length = self._states.compute_state(log.entries).partial_length
        return (log.ballot, length) if length else _EMPTY_VERSION

    def _get_stored_version(self, holder: int) -> LogVersion:
        return self._stored_versions.get(holder, _EMPTY_VERSION)

    def _count_previous_leader(self) -> None:
        """A suspected leader has the entries that it sent, also after this peer's takeover."""
        if (log := self._acceptor.state.log).ballot.peer != self._index:
            self._received_log = log
        leader = self._received_log.ballot.peer
        is_suspected = log.entries and leader in self._detector.suspected
        if is_suspected and log.entries == self._received_log.entries:
            self._record_entries(leader, log.version)

    def _record_entries(self, holder: int, version: LogVersion) -> None:
        """`holder` has that log, which implies its fragments unless an entry is partial."""
        is_known = self._can_lose_commit and version <= self._acceptor.state.log.version
        if is_known and self._find_partial_version() <= self._find_confirmed_version():
            self._record_version(holder, version)

    def _record_version(self, holder: int, version: LogVersion) -> None:
        if version > self._get_stored_version(holder):
            self._stored_versions[holder] = version
            versions = sorted(map(self._get_stored_version, self._cell.holders))
            self._confirm_version(versions[-count_required_holders(self._epoch.layout, self._cell)])

    def _confirm_version(self, version: LogVersion) -> None:
        self._confirmed_version = ballot, length = max(self._find_confirmed_version(), version)
        if (log := self._acceptor.state.log).ballot == ballot:
            self._confirmed_entries = log.entries[:length]

    def _find_confirmed_version(self) -> LogVersion:
        """Entries stay confirmed when a later ballot adopts them."""
        log, entries = self._acceptor.state.log, self._confirmed_entries
        if entries and log.entries[: len(entries)] == entries:
            return max(self._confirmed_version, (log.ballot, len(entries)))
        return self._confirmed_version
