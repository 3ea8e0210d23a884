"""The phones for whose votes the round waits, because gateways report that they are running.

A gateway that has not reported at this height may have such phones. So the round waits for its
report, or until its phones have had time to turn to another gateway.
"""

import math
from functools import reduce

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.absences import find_new_absences
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.gateway import RunningPhones, RunningPhonesRequest, UploadingPhones
from tallynet.protocol.versions import VERSION_8


class RunningPhoneReports:
    def __init__(self, environment: Environment, detector: FailureDetector, history: History):
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._index = environment.identity.index
        self._detector = detector
        self._epoch = epoch = history.epoch
        self._phones = epoch.registry.phones
        self._gateways = NO_PEERS  # those that answer a request
        if self._phones and epoch.settings.cluster_version >= VERSION_8:
            self._gateways = history.keyring.listed_servers & epoch.registry.servers
        self._absent = epoch.layout.absent - find_new_absences(history)
        self._running: dict[int, tuple[PeerSet, float]] = {}  # by gateway, with its time
        self._uploading: dict[int, tuple[PeerSet, float]] = {}
        self._delayed_phones = NO_PEERS  # their gateway was silent at the straggler timeout
        # By interval of `ping_timeout_seconds`: phones that reports have dropped, and when last.
        self._departed: dict[float, tuple[PeerSet, float]] = {}
        self._silence_times: dict[int, float] = {}  # by gateway: when it was last found silent
        self._ping_targets = NO_PEERS  # gateways that the next check pings without a backoff
        self._request = PendingRequest(detector)
        self._start_time = self._check_time = -math.inf
        self._report_deadline = math.inf
        # Three failovers follow the cut of several peers: of their heartbeats' root, of the silent
        # children that the new root counts, and of each phone.
        self._silence_seconds = 3 * self._timing.failover_timeout_seconds

    def handle_report(self, sender: int, report: RunningPhones | UploadingPhones) -> None:
        reports = self._running if isinstance(report, RunningPhones) else self._uploading
        previous, _ = reports.get(sender, (NO_PEERS, 0))
        if reports is self._running and (departed := previous - report.phones):
            key = self._clock.now // self._timing.ping_timeout_seconds
            self._departed = self._select_searching_departures()
            earlier, _ = self._departed.get(key, (NO_PEERS, 0))
            self._departed[key] = (earlier | departed, self._clock.now)
        reports[sender] = (report.phones, self._clock.now)
        self._clock.schedule_check(self._clock.now)

    def request_reports(self) -> None:
        """Call it on every check while this peer proposes, and the round has a vote."""
        now, timing = self._clock.now, self._timing
        if now > self._check_time + timing.ping_timeout_seconds:  # after a takeover or a pause
            self._start_time, self._report_deadline = now, now + timing.outage_timeout_seconds
        self._check_time = now
        self._silence_times |= dict.fromkeys(self._find_silent_gateways(), now)
        self._detector.ping_peers(self._ping_targets)
        self._ping_targets = NO_PEERS
        for gateway in self._gateways:
            # After its first report, a gateway sends each change unasked while it has the request.
            wait_seconds = now - self._start_time if gateway in self._running else 0
            delay = timing.compute_ping_interval(wait_seconds)
            if self._detector.watch_peer(gateway) and self._request.is_due(gateway, gateway, delay):
                self._outbox.send_message(gateway, RunningPhonesRequest(self._epoch.height))

    def find_unreported_gateways(self, admitted: PeerSet) -> PeerSet:
        """Return those whose reports are still awaited."""
        gateways = PeerSet.from_indices(filter(self._is_report_awaited, self._gateways))
        return NO_PEERS if not gateways or self._phones <= admitted else gateways

    def find_missing_phones(self, admitted: PeerSet) -> PeerSet:
        searching = self._find_searching_phones()
        return self._collect_phones(self._running, admitted) | (searching & self._phones) - admitted

    def find_uploading_phones(self, admitted: PeerSet, deadline: float) -> PeerSet:
        """Return those whose votes may have been in transit at `deadline`, which has passed.

        A phone notices only after its request's timeout that its gateway has failed.
        """
        now, timing, detector = self._clock.now, self._timing, self._detector
        if self.find_unreported_gateways(admitted) & self._find_silent_gateways():
            return self._phones - admitted
        missing, unconfirmed = self.find_missing_phones(admitted), NO_PEERS
        for gateway, (phones, time) in self._running.items():
            is_silent = gateway != self._index and not detector.was_heard_since(gateway, deadline)
            if is_silent and phones & missing and now < time + self._silence_seconds:
                unconfirmed |= phones
                if detector.get_ping_time(gateway) < deadline:
                    detector.ping_peers([gateway])
        if now >= deadline + timing.ping_interval_seconds:  # its return does not admit their votes
            self._delayed_phones |= unconfirmed
        delayed = (unconfirmed | self._delayed_phones | self._find_searching_phones()) & missing
        return self._collect_phones(self._uploading, admitted) | delayed

    def _find_silent_gateways(self) -> PeerSet:
        return (self._detector.suspected & self._gateways) - self._detector.refusing

    def _find_searching_phones(self) -> PeerSet:
        """Return those whose leases may have ended while they tried silent gateways."""
        departures = self._select_searching_departures().values()
        return reduce(PeerSet.__or__, (phones for phones, _ in departures), NO_PEERS)

    def _select_searching_departures(self) -> dict[float, tuple[PeerSet, float]]:
        return {
            key: (phones, time)
            for key, (phones, time) in self._departed.items()
            if not self._clock.check_deadline(self._compute_search_deadline(time))
        }

    def _compute_search_deadline(self, departure_time: float) -> float:
        """A handshake with a silent gateway delays a phone, also if that one has just returned.

        One that is cut off during the search can grant it leases until it notices that.
        """
        start_time = self._clock.now - self._timing.outage_timeout_seconds
        silent_count = sum(time > start_time for time in self._silence_times.values())
        deadline = departure_time + silent_count * self._timing.takeover_delay_seconds
        unheard = self._find_unheard_gateways(deadline)
        if unsuspected := unheard - self._detector.suspected:
            self._ping_targets |= unsuspected
            return deadline + self._silence_seconds  # until each has answered or is suspected
        times = [
            time + self._silence_seconds
            for gateway in self._find_silent_gateways()
            if (time := self._find_silence_start(gateway)) <= deadline or gateway in unheard
        ]
        return max([deadline, *times])

    def _find_unheard_gateways(self, deadline: float) -> PeerSet:
        """Return those that may have been cut off at `deadline`, if this peer has proposed since.

        In a long wait the ping interval exceeds a phone's lease, so they may not be suspected yet.
        """
        seconds = self._timing.ping_timeout_seconds
        if not self._start_time <= deadline <= self._clock.now <= self._check_time + seconds:
            return NO_PEERS
        return PeerSet.from_indices(
            gateway
            for gateway in self._gateways
            if gateway != self._index
            and not self._detector.was_heard_since(gateway, deadline - seconds)
        )

    def _is_report_awaited(self, gateway: int) -> bool:
        detector, deadline = self._detector, self._report_deadline
        if (report := self._running.get(gateway)) is None:
            if gateway in self._absent:
                deadline = -math.inf
            if gateway in detector.suspected - detector.refusing:  # it may hold phones' requests
                deadline = max(deadline, self._find_silence_start(gateway) + self._silence_seconds)
        else:
            phones, time = report  # an empty report is not repeated
            is_expired = phones and self._clock.now >= self._compute_expiry(gateway, time)
            if not is_expired or gateway in detector.suspected:
                return False
        return not self._clock.check_deadline(deadline)

    def _find_silence_start(self, gateway: int) -> float:
        """A new proposer may not have tried to reach `gateway` since it last heard it, if ever."""
        if (loss := self._detector.get_disconnection(gateway)) is not None:
            return loss.time
        suspicion_time = min(self._start_time, self._detector.get_first_suspicion_time(gateway))
        return -math.inf if gateway in self._absent else suspicion_time

    def _compute_expiry(self, gateway: int, report_time: float) -> float:
        """A gateway can grant a lease, and exit just before it would repeat its report.

        A silent one may be cut off and grant more, and its phones' next one may be silent too.
        """
        timing = self._timing
        if gateway in self._detector.refusing:
            seconds = timing.ping_timeout_seconds + timing.outage_timeout_seconds
            return self._compute_search_deadline(report_time + seconds)
        return report_time + self._silence_seconds

    def _collect_phones(
        self, reports: dict[int, tuple[PeerSet, float]], admitted: PeerSet
    ) -> PeerSet:
        reported = NO_PEERS
        for gateway, (phones, time) in reports.items():
            if phones and not self._clock.check_deadline(self._compute_expiry(gateway, time)):
                reported |= phones
        return reported and (reported & self._phones) - admitted
