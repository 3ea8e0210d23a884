"""The cell leader's knowledge of which voters are present, and of the votes that it expects.

It shares that with those whom it concerns: holders, which choose standbys by it, and each voter
whose delegate or connected leader is absent.
"""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.health import Disconnection
from tallynet.protocol.messages.dispersal import AdmitRequest, CellView
from tallynet.protocol.placement.delegation import get_delegates
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.roles.leader.paced_sender import PacedSender, Topic
from tallynet.protocol.services.voter_leases import VoterLeases
from tallynet.protocol.versions import VERSION_8

RETURNING_GROUP_PERCENT = 1
# Leases are requested once a cell has this share of the quorum: at 50% of its votes, by default.
LEASE_QUORUM_FRACTION = 5 / 6


class VoterPresence:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        sender: PacedSender,
        epoch: Epoch,
        cell: Cell,
        leases: VoterLeases,
        is_restarted: bool,
    ) -> None:
        """`is_restarted`: the voters may have connections to an earlier process of this peer."""
        self._is_restarted = is_restarted
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._sender = sender
        self._settings = epoch.settings
        self._timing = timing = environment.identity.timing
        # A voter dials once its failure detector has found that its connection is broken. An idle
        # one starts to look at its next heartbeat.
        self._dial_seconds = timing.ping_interval_seconds + timing.ping_timeout_seconds
        self._redial_seconds = timing.heartbeat_interval_seconds + self._dial_seconds
        self._incumbents = environment.incumbents
        self._detector = detector
        self._epoch = epoch
        self._cell = cell
        self._leases = leases
        self._start_time = self._clock.now
        self._lead_time = math.inf  # when this peer last took the role
        self._watch_time = -math.inf
        self._index = environment.identity.index
        self._dial_deadline = math.inf  # by which every running outbound-only voter has dialled
        self._set_connected_leaders(NO_PEERS)
        self._absence_times: dict[int, float] = {}  # when a voter was last reported unreachable
        # A phone is not watched. Its gateway tells the proposer whether it is running.
        self.acceptors = cell.voters & epoch.registry.acceptors
        self._unlisted = cell.voters & epoch.layout.absent  # by the last decision
        self._new_absences = cell.voters & leases.find_new_absences()
        self._is_connected_leader = self._index in self._connected_leaders  # from the start
        self._unconfirmed = (-math.inf, NO_PEERS)  # an outage's time, and those not heard since
        self._shared = self._unlisted
        self._view_time = -math.inf  # when `_shared` was last sent
        self._views: dict[int, tuple[PeerSet, int]] = {}  # by peer: as sent, and the session

    @property
    def has_view_changed(self) -> bool:
        return self._find_absent_voters() != self._shared

    @property
    def _is_informed(self) -> bool:
        """Whether each running outbound-only voter addresses this process at this height."""
        return self._is_connected_leader and not self._leases.has_restarted_at_height

    @property
    def is_takeover_recent(self) -> bool:
        """Whether a voter that has addressed an earlier leader may not have found this one yet."""
        seconds = min(self._settings.straggler_timeout_seconds, self._timing.outage_timeout_seconds)
        return self._clock.now < self._lead_time + seconds

    def handle_view(self, sender: int, absent: PeerSet) -> None:
        """Only a connected leader can have told every voter whom to dial next."""
        if sender in self._connected_leaders:
            self._set_connected_leaders(absent)

    def watch_voters(self, missing: PeerSet, is_stalled: bool, voting_time: float) -> None:
        """Ping the voters without a vote only when the round may be waiting for them."""
        cell, detector = self._cell, self._detector
        if self._clock.now > self._watch_time + self._timing.ping_interval_seconds:
            self._lead_time = self._clock.now
        self._watch_time = self._clock.now
        self._update_dial_deadline()
        detector.ping_peers(missing & self._unlisted)
        watched = cell.rule.members | (self.acceptors & detector.suspected)
        if is_stalled:  # the next layout must not give them roles
            watched = self.acceptors
        elif detector.has_outage:
            watched |= self._find_unconfirmed_voters()
        spare_percent = 100 - self._settings.quorum_percent
        if is_stalled or 100 * len(missing) <= spare_percent * len(self.acceptors):
            watched |= missing - detector.suspected
        for voter in watched:
            detector.watch_peer(voter, voting_time)

    def handle_announcement(self, voter: int, request: AdmitRequest) -> None:
        leader = self._detector.find_unsuspected(
            self._incumbents.iterate_leaders(self._cell, self._epoch.height)
        )
        self._leases.handle_announcement(voter, request, leader)

    def request_leases(
        self, missing: PeerSet, list_pending: Callable[[], list[int]], voting_time: float
    ) -> None:
        """In a long round, the seconds that they save are not worth the phones' traffic."""
        voted_percent = 100 - 100 * len(missing) / max(1, len(self.acceptors))
        is_young = not self._timing.is_long_wait(self._clock.now - voting_time)
        if is_young and voted_percent >= LEASE_QUORUM_FRACTION * self._settings.quorum_percent:
            pending = PeerSet.from_indices(list_pending()) & self.acceptors
            self._leases.request_leases(missing | pending)

    def check_outage_view(self) -> bool:
        """Return whether to share the view now. Voters and substitutes wait for it."""
        due_time = self._view_time + self._timing.tick_interval_seconds / 2
        is_changed = self._detector.has_outage and self.has_view_changed
        return is_changed and self._clock.check_deadline(due_time)

    def share_view(self, admitted: PeerSet) -> None:
        cell, epoch, detector = self._cell, self._epoch, self._detector
        self._view_time = self._clock.now
        self._shared = absent = self._find_absent_voters()
        for holder in cell.rule.members - detector.suspected:
            self._send_view(holder, absent, self._unlisted)
        if (lost := absent & cell.rule.members) or self._views:
            delegates = get_delegates(epoch.layout, cell, epoch.height)
            leaders = cell.list_connected_leaders(epoch.height, absent)
            for voter in (
                self.acceptors - cell.rule.members - admitted - absent - detector.suspected
            ):
                peers = [peer for peer in (*leaders, delegates.get(voter, voter)) if peer in lost]
                # In an outage, a voter's substitute may be lost too.
                view = lost if detector.has_outage else PeerSet.from_indices(peers)
                self._send_view(voter, view, NO_PEERS)

    def expire_views(self) -> None:
        """Send each view again with the next batch: another leader may have replaced it."""
        self._views = dict.fromkeys([*self._views, *self._cell.holders], (NO_PEERS, -1))

    def report_unreachable_voters(self) -> PeerSet:
        unreachable = self.acceptors & self._detector.suspected
        self._absence_times |= dict.fromkeys(filter(self._is_absent, unreachable), self._clock.now)
        return unreachable

    def find_returned_voters(self, seconds: float) -> PeerSet:
        """Return the reachable voters that a report of the last `seconds` listed as unreachable."""
        start_time = self._clock.now - seconds
        absent = (voter for voter, time in self._absence_times.items() if time > start_time)
        return PeerSet.from_indices(absent) - self._detector.suspected

    def is_vote_expected(self, missing: PeerSet, voting_time: float) -> bool:
        """Return whether one of the voters `missing` may be running and reachable."""
        detector, members = self._detector, self._epoch.registry.members
        missing = (missing & self.acceptors) - self._epoch.registry.non_voting
        if missing - detector.suspected or (missing - self._unlisted) & detector.missing:
            return True
        # After a partition, more peers follow the first ones. Single peers return all the time.
        returned = self.find_returned_voters(self._timing.close_delay_seconds)
        if 100 * len(returned) >= RETURNING_GROUP_PERCENT * len(self.acceptors):
            return True
        if any(map(self._may_reconnect, missing)) or any(map(detector.is_impaired, missing)):
            return True
        if self._clock.now < self._start_time + self._redial_seconds and not all(
            members[voter].is_dialable or self._leases.was_connected(voter)
            for voter in missing & self._new_absences
        ):
            return True
        # A voter that the last decision lists as unreachable pings the leaders when it returns.
        listed, is_informed = missing - self._unlisted, self._is_informed
        was_heard = detector.was_heard if is_informed else self._leases.was_connected
        # Failing to reach an outbound-only voter proves nothing before it has dialled this process.
        dial_deadline = self._dial_deadline
        if self._is_restarted:  # a voter checks its old connection only once it hears of a vote
            start_time = min(voting_time, self._leases.get_start_time())
            dial_deadline = max(dial_deadline, start_time + self._redial_seconds)
        if self._clock.now < dial_deadline and not all(
            members[voter].is_dialable or was_heard(voter)
            for voter in (listed if is_informed else missing)
        ):
            return True
        # A suspicion from before the voting may be stale, unless a failed dial confirms it.
        return self._clock.now < voting_time + self._timing.close_delay_seconds and not all(
            members[voter].is_dialable and detector.has_failed_since(voter, voting_time)
            for voter in listed
        )

    def _find_unconfirmed_voters(self) -> PeerSet:
        """Return those that the outage may have taken: at first all, so that each is told."""
        detector, time = self._detector, self._detector.outage_time
        previous_time, voters = self._unconfirmed
        if previous_time == time:
            voters = PeerSet.from_indices(
                v for v in voters if not detector.was_heard_since(v, time)
            )
        else:
            voters = self.acceptors
        self._unconfirmed = (time, voters)
        return voters

    def _is_absent(self, voter: int) -> bool:
        """A suspicion may rest on a stale report, which the first ping refutes."""
        loss = self._detector.get_disconnection(voter)
        start_time = self._clock.now - self._detector.hedge_timeout_seconds
        return loss is None or not loss.is_timeout or loss.time <= start_time

    def _may_reconnect(self, voter: int) -> bool:
        """Return whether the suspected `voter` may have lost nothing but its connection."""
        detector, timing = self._detector, self._timing
        loss, expiry = detector.get_disconnection(voter), self._leases.find_expiry(voter)
        if self._epoch.registry.members[voter].is_dialable:
            if loss is None or loss.is_timeout or detector.has_failed_since(voter, loss.time):
                return False
            return self._clock.now < loss.time + timing.ping_timeout_seconds
        if loss is not None and loss.has_exited:
            return self._clock.now < loss.time + timing.ping_timeout_seconds
        if expiry is None:
            if loss is None:
                return False
            expiry = self._compute_expiry_without_lease(voter, loss)
            expiry = min(expiry, self._compute_contact_deadline(voter))
        return not self._clock.check_deadline(expiry + detector.delays.get_overload_delay(voter))

    def _compute_expiry_without_lease(self, voter: int, loss: Disconnection) -> float:
        """Allow for its check at the next heartbeat, and for an outage that delays the check."""
        timing, request_time = self._timing, self._leases.get_start_time()
        heard_time = self._detector.get_heard_time(voter)
        check_time = min(loss.time, max(min(self._lead_time, request_time), heard_time))
        # The latest start of the outage. Without one, the request for a lease would have arrived.
        outage_time = min(loss.time - loss.is_timeout * timing.ping_timeout_seconds, request_time)
        return max(check_time + self._redial_seconds, outage_time + timing.outage_timeout_seconds)

    def _compute_contact_deadline(self, voter: int) -> float:
        """Return by when a running `voter` has sent its first message of this height, if it is due.

        One that has missed the decision finds it at its next heartbeat, and then fetches it.
        """
        detector, is_old = self._detector, self._settings.cluster_version < VERSION_8
        if is_old or not self._is_informed or detector.was_heard_since(voter, self._start_time):
            return math.inf
        start_time = max(self._start_time, detector.isolation_end_time)
        return start_time + self._redial_seconds + self._timing.ping_timeout_seconds

    def _set_connected_leaders(self, absent: PeerSet) -> None:
        self.absent = absent  # according to the cell's leader
        self._connected_leaders = self._cell.list_connected_leaders(self._epoch.height, absent)
        self._update_dial_deadline()

    def _update_dial_deadline(self) -> None:
        """The voters pass over a leader that refuses connections, once they have pinged it."""
        absent = self.absent | self._detector.refusing
        is_dialled = self._index in self._cell.list_connected_leaders(self._epoch.height, absent)
        seconds = self._dial_seconds
        if self._index not in self._connected_leaders:
            seconds = self._redial_seconds  # a power loss resets no connection
        elif self._is_restarted:  # `is_vote_expected` allows for the voters without a lease
            seconds = self._timing.outage_timeout_seconds
        deadline = min(self._dial_deadline, self._clock.now + seconds)
        self._dial_deadline = deadline if is_dialled else math.inf

    def _find_absent_voters(self) -> PeerSet:
        detector = self._detector
        silent = (v for v in self._unlisted if not detector.was_heard_since(v, self._start_time))
        return (self.acceptors & detector.suspected) | PeerSet.from_indices(silent)

    def _send_view(self, peer: int, absent: PeerSet, initial: PeerSet) -> None:
        """A peer that has restarted has the `initial` view again."""
        session = self._detector.get_session(peer)
        if self._views.get(peer, (initial, session)) != (absent, session):
            self._views[peer] = (absent, session)
            view = CellView(self._epoch.height, absent)
            if peer in self._cell.rule.members:  # it shares the frame of a batch
                self._outbox.send_message(peer, view)
            else:
                self._sender.send_message(Topic.ABSENCES, peer, peer, view)
