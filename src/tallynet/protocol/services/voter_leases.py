"""How long a cell's leader waits for an outbound-only voter that has fallen silent.

The leader cannot dial it, and an idle voter does not notice a broken connection before its next
heartbeat. So near the quorum, the leader asks the missing voters for a *lease*. Each renews it
every second with all its connected leaders, which also exposes a broken connection. A voter is
awaited for `outage_timeout_seconds` after its last renewal.

A short voting ends soon after that request. So at the start of an attempt, each voter also
holds an *early* lease, which it renews unasked and less often.

The state belongs to an attempt, and outlives a checkpoint. See journal/decisions/voter-leases.md.
"""

import math
from collections.abc import Sequence

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.absences import find_new_absences
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.dispersal import (
    AdmitRequest,
    EarlyLeaseRenewal,
    LeaseRenewal,
    LeaseRequest,
)
from tallynet.protocol.placement.placement import estimate_upload_seconds
from tallynet.protocol.versions import VERSION_8

# They last 44 s from the warm-up, and quadruple the messages that an idle voter sends.
EARLY_RENEWAL_COUNT = 11
# A leader that misses the end of an early lease would take the idle voter for a vanished one.
END_NOTICE_COUNT = 2


class VoterLeases:
    def __init__(
        self, environment: Environment, detector: FailureDetector, history: History
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._is_dialable = environment.identity.certificate.is_dialable
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._first_height = history.height
        self._start_attempt()

    def _start_attempt(self) -> None:
        self._attempt = (self._history.epoch.round_number, self._history.epoch.attempt)
        self._attempt_time = self._clock.now
        self._start_time = math.inf  # when a leader of the cell first requested leases
        self._due_times: dict[int, float] = {}  # by voter: of its next renewal
        self._early_due_times: dict[int, float] = {}  # the same for the early leases
        self._backup_times: dict[int, float] = {}  # by voter: of a backup's last renewal for it
        self._renewing_voters: set[int] = set()
        self._request = PendingRequest(self._detector)
        self._informed_sessions: dict[int, int] = {}  # by leader that has been sent `_start_time`
        self._renewal_time = -math.inf  # of this peer's next renewal
        self._early_renewal_time, self._early_renewal_count = -math.inf, 0
        self._notice_counts: dict[int, int] = {}  # by leader with this peer's early lease: to send

    def handle_new_height(self) -> None:
        if self._attempt != (self._history.epoch.round_number, self._history.epoch.attempt):
            self._start_attempt()

    @property
    def has_restarted_at_height(self) -> bool:
        """Whether a voter may have announced its return to an earlier process of this peer."""
        return self._history.height == self._first_height

    def was_connected(self, voter: int) -> bool:
        """Return whether `voter` has had a connection to this process during the attempt."""
        return self._detector.was_heard_since(voter, self._attempt_time)

    def find_new_absences(self) -> PeerSet:
        return find_new_absences(self._history)

    def get_start_time(self) -> float:
        """Return since when every running voter has a lease, or is about to check its leader."""
        is_old = self._timing.is_long_wait(self._clock.now - self._start_time)
        return math.inf if is_old else self._start_time

    def find_expiry(self, voter: int) -> float | None:
        """Return None without a lease. A restart, which ends it, shows as a later message."""
        detector, interval = self._detector, self._timing.compute_renewal_interval(0)
        early_time = self._early_due_times.get(voter, -math.inf)
        if early_time <= detector.isolation_end_time:  # this peer may have missed the renewals
            early_time = -math.inf
        for due_time in (self._due_times.get(voter, -math.inf), early_time):
            if not detector.was_heard_since(voter, due_time + interval):
                seconds = self._timing.outage_timeout_seconds + self._get_backup_delay(voter)
                return due_time - interval + seconds
        return None

    def request_leases(self, voters: PeerSet) -> None:
        """Call it on every tick of a leader that awaits `voters`, once the quorum is near."""
        now, detector = self._clock.now, self._detector
        if not (voters := voters - self._history.epoch.registry.servers):
            return
        self._start_time = min(self._start_time, now)
        if self.get_start_time() == math.inf:
            return
        overdue_time = now - self._timing.compute_renewal_interval(0)
        for voter in voters - detector.suspected:
            is_missing = self._due_times.get(voter, -math.inf) < overdue_time
            if is_missing and self._request.is_due(voter, voter):
                self._send_request(voter)

    def check_timeouts(self, leaders: Sequence[int], is_vote_admitted: bool) -> None:
        """`leaders` are those to which the cell's outbound-only voters stay connected."""
        if self._is_dialable and self.get_start_time() < math.inf:
            self._inform_leaders(leaders)
        elif self._is_dialable or is_vote_admitted:
            return
        elif self._start_time < math.inf:
            self._renew_lease(leaders)
        elif self._history.epoch.settings.cluster_version >= VERSION_8:
            self._renew_early_lease(leaders)

    def handle_request(self, sender: int, request: LeaseRequest) -> None:
        self._start_time = min(self._start_time, self._clock.now - request.age_seconds)
        self._clock.schedule_check(self._clock.now)

    def handle_renewal(self, sender: int, renewal: LeaseRenewal) -> None:
        seconds: float = renewal.interval_seconds
        if sender == renewal.voter:
            self._renewing_voters.add(sender)
        else:  # `_get_backup_delay` adds the rest
            self._backup_times[renewal.voter] = self._clock.now
            seconds -= self._timing.max_retry_delay_seconds
            seconds = max(seconds, self._timing.compute_renewal_interval(0))
        self._extend_lease(renewal.voter, seconds)

    def handle_early_renewal(self, voter: int, renewal: EarlyLeaseRenewal) -> None:
        if renewal.interval_seconds:
            self._early_due_times[voter] = self._clock.now + renewal.interval_seconds
        else:
            self._early_due_times.pop(voter, None)

    def handle_announcement(self, voter: int, request: AdmitRequest, leader: int | None) -> None:
        """A voter with a pending vote pings its leader or renews, but its upload can delay that.

        `leader` is the first candidate that this peer reaches. The voter may not reach that one.
        """
        if (member := self._history.epoch.registry.members[voter]).is_dialable:
            return
        seconds = estimate_upload_seconds(member, request.vote_bytes)
        interval = self._timing.ping_interval_seconds
        if voter in self._renewing_voters:
            interval = self._timing.compute_renewal_interval(0)
        self._extend_lease(voter, seconds + interval)
        if leader is not None and leader != self._index:
            seconds += self._timing.max_retry_delay_seconds  # until the voter repeats `request`
            renewal = LeaseRenewal(self._history.height, voter, math.ceil(seconds))
            self._outbox.send_message(leader, renewal)

    def _get_backup_delay(self, voter: int) -> float:
        """A voter that reaches only a backup is heard of as rarely as it repeats its request."""
        start_time = self._backup_times.get(voter, -math.inf) - self._timing.ping_interval_seconds
        is_direct = self._detector.was_heard_since(voter, start_time)
        return 0.0 if is_direct else self._timing.max_retry_delay_seconds

    def _extend_lease(self, voter: int, interval_seconds: float) -> None:
        due_time = self._clock.now + interval_seconds
        self._due_times[voter] = max(self._due_times.get(voter, -math.inf), due_time)

    def _inform_leaders(self, leaders: Sequence[int]) -> None:
        """A successor, or a leader that has restarted, then does not begin its own wait."""
        for peer in leaders:
            session = self._detector.get_session(peer)
            is_reachable = peer != self._index and peer not in self._detector.suspected
            if is_reachable and self._informed_sessions.get(peer) != session:
                self._informed_sessions[peer] = session
                self._send_request(peer)

    def _renew_lease(self, leaders: Sequence[int]) -> None:
        """In a long round the interval grows, until the check after each heartbeat replaces it."""
        now, timing = self._clock.now, self._timing
        if not self._clock.check_deadline(self._renewal_time):
            return
        interval = timing.compute_renewal_interval(now - self._start_time)
        is_last = interval >= timing.heartbeat_interval_seconds
        # The acknowledgements of the renewals can fill an uplink.
        delay = max(map(self._detector.delays.get_overload_delay, leaders), default=0.0)
        interval += min(delay, timing.ping_timeout_seconds)
        self._renewal_time = math.inf if is_last else now + interval
        self._clock.schedule_check(self._renewal_time)
        renewal = LeaseRenewal(self._history.height, self._index, math.ceil(interval))
        for peer in leaders:
            self._outbox.send_message(peer, renewal)

    def _renew_early_lease(self, leaders: Sequence[int]) -> None:
        """End it with each peer that is no longer among `leaders`, and at last with all."""
        now, interval = self._clock.now, self._timing.ping_timeout_seconds
        if self._early_renewal_count >= EARLY_RENEWAL_COUNT:
            leaders = ()
        counts = self._notice_counts
        if not (leaders or counts) or not self._clock.check_deadline(self._early_renewal_time):
            return
        self._early_renewal_time = now + interval
        self._early_renewal_count += 1
        self._clock.schedule_check(self._early_renewal_time)
        self._notice_counts = {peer: count - 1 for peer, count in counts.items() if count > 1}
        self._notice_counts |= dict.fromkeys(leaders, END_NOTICE_COUNT)
        for peer in dict.fromkeys([*leaders, *counts]):
            seconds = math.ceil(interval) if peer in leaders else 0
            self._outbox.send_message(peer, EarlyLeaseRenewal(self._history.height, seconds))

    def _send_request(self, peer: int) -> None:
        age_seconds = max(0, int(self._clock.now - self._start_time))  # a clock can jump back
        self._outbox.send_message(peer, LeaseRequest(self._history.height, age_seconds))
