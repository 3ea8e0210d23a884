"""Joins and removals on their way to the proposer."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.change_verifier import ChangeVerifier
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.interface import CancelledRemovals, PendingRemovals
from tallynet.protocol.messages.membership import ChangeRequest, JoinRequest, RemovalReply
from tallynet.protocol.records.key_order import MAX_ORDER_COUNT, KeyOrder
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.server_lists import iterate_lists
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.services.membership.pending_phones import PendingPhones
from tallynet.protocol.services.membership.removal_batches import RemovalBatches
from tallynet.protocol.services.membership.requested_batches import attach_batches


@dataclass
class _JoiningProcess:
    member: Member
    nonce: int
    start_time: float  # of its join, perhaps through another contact
    first_request_time: float
    last_request_time: float


class MembershipAgent:
    """Repeats changes to the cell's leader, which forwards them, until they take effect.

    A joining peer uses any registered one as its *contact*. A device that is registered after it
    has exited raises the quorum, so the contact watches it, and withdraws its join if it fails.
    A phone that has enrolled through this gateway is expected to sleep, and is not watched.
    """

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        verifier: ChangeVerifier,
        history: History,
        freshness: Freshness,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._identity = environment.identity
        self._timing = environment.identity.timing
        self._detector = detector
        self._verifier = verifier
        self._history = history
        self._freshness = freshness
        self._first_answer_time = math.inf  # of any contact, while this peer joins
        self._joining: dict[int, _JoiningProcess] = {}
        self.phones = PendingPhones(environment.clock, history)
        self._removals = RemovalBatches(environment.clock, environment.identity.timing, history)
        self._round_number = history.epoch.round_number
        self._round_time = -math.inf  # when this peer entered that round, unless it started in it
        self._key_orders: tuple[KeyOrder, ...] = ()
        self._key_order_time = math.inf  # since when `_key_orders` has been non-empty
        self._keyring = history.keyring  # it authorizes every pending change
        self._requested_nonces: dict[int, int] = {}  # of the joins in the last request
        self._requested_height = 0
        self._withdrawal_expiry = -math.inf  # until when the proposer may have older changes
        self._pending_request = PendingRequest(detector)
        self._leader: int | None = None  # the recipient of the last request
        self._backup: int | None = None  # a second recipient of removals and key orders
        self._wait_height = 0
        self._wait_start = math.inf  # since when those have had no decision and no leader's reply

    def submit_removals(self, removals: list[Removal]) -> None:
        self._removals.add_batch(removals)
        self._restart_requests()

    def cancel_removals(self) -> CancelledRemovals:
        """The leader may still forward a batch of an earlier process, which is unknown here."""
        self._restart_requests()
        cancelled, height = self._removals.cancel_batches(), self._history.height
        if self._freshness.get_acceptor_status(height) is AcceptorStatus.FRESH:
            return cancelled
        self._requested_height = height
        self._withdrawal_expiry = self._clock.now + self._timing.demand_lease_seconds
        return CancelledRemovals(cancelled.peers, is_final=False)

    def describe_removals(self) -> PendingRemovals | None:
        return self._removals.describe_removals()

    def handle_removal_reply(self, sender: int, reply: RemovalReply) -> None:
        if sender in self._history.epoch.registry.members:
            if self._removals.handle_reply(reply):
                self._restart_requests()
            if sender == self._leader:
                self._wait_start = math.inf

    def submit_key_orders(self, orders: Iterable[KeyOrder]) -> None:
        """They do not expire, since the proposer has no reason to refuse them."""
        if not self._key_orders:
            self._key_order_time = self._clock.now
        merged = sorted({*self._key_orders, *orders}, key=lambda order: order.sequence)
        self._key_orders = self._history.keyring.select_orders(merged)[:MAX_ORDER_COUNT]
        self._restart_requests()

    def handle_join_request(self, sender: int, request: JoinRequest) -> None:
        if request.member.index != sender:
            raise RemoteProtocolError(f"peer {sender} asks to join as {request.member.index}")
        if not self._history.epoch.registry.is_unused_index(sender):
            return  # it has yet to fetch its own join, and a key order may have followed that
        self._verifier.require_signatures([(self._history.keyring, request.member)])
        now, process = self._clock.now, self._joining.get(sender)
        if process is None or process.nonce != request.nonce:
            self._joining[sender] = _JoiningProcess(
                request.member, request.nonce, now - request.age_seconds, now, now
            )
        else:
            process.last_request_time = now
        self._clock.schedule_tick()

    def check_timeouts(self) -> None:
        epoch = self._history.epoch
        if epoch.registry.is_unused_index(self._identity.index):
            self._request_join()
            return
        if epoch.round_number != self._round_number:
            self._round_number, self._round_time = epoch.round_number, self._clock.now
        self._discard_unauthorized_changes()
        self._removals.discard_removals()
        nonces = self._watch_joining_processes()
        if self.phones.check_changes() or nonces != self._requested_nonces:
            self._requested_nonces, self._pending_request = nonces, PendingRequest(self._detector)
        is_withdrawing = (
            self._clock.now < self._withdrawal_expiry and self._requested_height == epoch.height
        )
        if not (self._removals or self._key_orders) or epoch.height != self._wait_height:
            self._wait_height, self._wait_start = epoch.height, math.inf
        if not (nonces or self.phones or self._removals or self._key_orders or is_withdrawing):
            return
        self._clock.schedule_tick()
        cell = epoch.layout.get_cell(self._identity.index)
        leader = self._detector.select_peer(cell.iterate_leaders(epoch.height) if cell else ())
        if leader is not None and self._pending_request.is_due(leader, epoch.height):
            joins = [self._joining[index].member for index in nonces]
            if joins or self._removals:
                self._requested_height = epoch.height
                self._withdrawal_expiry = self._clock.now + self._timing.demand_lease_seconds
            age_seconds = self._compute_age_seconds(nonces)
            joins += self.phones.list_joins()
            request = ChangeRequest(epoch.height, joins, [], nonces, age_seconds, self._key_orders)
            request.registrations = self.phones.select_registrations()
            request.phone_batch = self.phones.first_batch
            request = attach_batches(request, self._removals.prepare_request())
            self._outbox.send_message(leader, request)
        self._leader = leader
        if leader is not None and (self._removals or self._key_orders or self._backup is not None):
            self._send_backup_request()

    def _restart_requests(self) -> None:
        self._pending_request = PendingRequest(self._detector)
        self._clock.schedule_tick()

    def _send_backup_request(self) -> None:
        """The leader may reach no quorum. A backup gets no join, since that may be withdrawn."""
        epoch, delay = self._history.epoch, self._timing.takeover_delay_seconds
        cell = epoch.layout.get_cell(self._identity.index)
        self._wait_start = min(self._wait_start, self._clock.now)
        backup = self._detector.select_backup(
            cell.iterate_leaders(epoch.height) if cell else (),
            self._wait_start - delay,
            period_seconds=2 * delay,
        )
        is_needed = backup != self._leader and bool(self._removals or self._key_orders)
        if backup is not None and not (is_needed and epoch.is_server(backup)):
            backup = None
        if self._backup is not None and self._backup not in (backup, self._leader):
            # It must not keep forwarding a batch that is withdrawn.
            self._outbox.send_message(self._backup, ChangeRequest(epoch.height, [], []))
        self._backup = backup
        if backup is not None and self._pending_request.is_due(backup, (epoch.height, "backup")):
            age_seconds = self._compute_age_seconds(())
            request = ChangeRequest(epoch.height, [], [], {}, age_seconds, self._key_orders)
            request = attach_batches(request, self._removals.prepare_request())
            self._outbox.send_message(backup, request)

    def _compute_age_seconds(self, joining: Iterable[int]) -> int:
        """A change can take several decisions, and waits for a slow round only once.

        A list that replaces rounds is due at once, since gateways sign nothing without it.
        """
        if any(item.first_replaced_round for item in iterate_lists(self._key_orders)):
            return math.ceil(self._timing.membership_delay_seconds)
        start_times = [self._joining[index].start_time for index in joining]
        start_times += (self.phones.start_time, self._removals.start_time)
        if self._key_orders:
            start_times.append(self._key_order_time)
        return int(max(0, self._clock.now - max(min(start_times), self._round_time)))

    def _discard_unauthorized_changes(self) -> None:
        """After a key order, the proposer would refuse a whole request for one such change."""
        if (keyring := self._history.keyring) is self._keyring:
            return
        self._joining = {i: p for i, p in self._joining.items() if keyring.is_authorized(p.member)}
        self._key_orders, self._keyring = keyring.select_orders(self._key_orders), keyring

    def _request_join(self) -> None:
        identity, layout, now = self._identity, self._history.epoch.layout, self._clock.now
        contact = self._detector.select_peer(layout.iterate_sources(identity.index, now))
        if contact is None:
            return
        if self._detector.was_heard_since(contact, now - self._timing.demand_lease_seconds):
            self._first_answer_time = min(self._first_answer_time, now)
        if self._pending_request.is_due(contact):
            age = int(max(0, now - self._first_answer_time))
            request = JoinRequest(self._history.height, identity.certificate, identity.nonce, age)
            self._outbox.send_message(contact, request)

    def _watch_joining_processes(self) -> dict[int, int]:
        """Return the nonces of those that have run for a ping interval, and are still reachable."""
        registry, timing, detector = self._history.epoch.registry, self._timing, self._detector
        self._joining = {
            index: process
            for index, process in self._joining.items()
            if registry.is_unused_index(index)
            and self._clock.now < process.last_request_time + timing.demand_lease_seconds
        }
        return {
            index: process.nonce
            for index, process in self._joining.items()
            if detector.watch_peer(index)
            and detector.was_heard_since(
                index, process.first_request_time + timing.ping_interval_seconds
            )
        }
