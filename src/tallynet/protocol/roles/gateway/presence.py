"""Holds the requests of running phones until the status changes, and tells the proposer of them."""

import contextlib
import math
from collections.abc import Callable
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import RunningPhones, RunningPhonesRequest, UploadingPhones
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.proposer_reports import ProposerReporter
from tallynet.protocol.versions import VERSION_8
from tallynet.voter_protocol.bodies import Body, Status, decode_body, require_section
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import Presence, Vote

REPORT_INTERVAL_SECONDS = 0.2  # the least between two changes
# From a worker, with the first bytes of an incomplete `PUT /v1/vote`. No HTTP request has it.
UPLOAD_NOTICE_ROUTE = "upload notice"


class _Phone(NamedTuple):
    voted_round: int
    expiry: float  # of the lease
    send_status: Callable[[], None] | None = None  # of the held request
    answer_time: float = math.inf  # of that request
    upload_expiry: float = -math.inf


class PhonePresence:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        view: ChainView,
        is_ready: Callable[[], bool],
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._detector = detector
        self._view = view
        self._heard_time = self._clock.now  # of any peer, as of the last search
        self._is_ready = is_ready
        self._reporter = ProposerReporter(environment, detector, history, RunningPhones)
        self._upload_reporter = ProposerReporter(environment, detector, history, UploadingPhones)
        self._phones: dict[int, _Phone] = {}
        self._seen: tuple[Status, int] | None = None  # by the held requests, with the list
        self._scan_time = math.inf  # the earliest for a change of `_awaited`, but for the status
        self._awaited = self._uploading = NO_PEERS
        # After a restart, any phone may be running, and may be looking for a gateway.
        self._restart_deadline = math.inf if history.height > BOOTSTRAP_HEIGHT else -math.inf

    def add_phone(self, presence: Presence, send_status: Callable[[], None] | None) -> None:
        """Call `send_status` once the status or the list changes, or the time is up."""
        self._check_isolation()
        self.check_timeouts()
        now, voter, status = self._clock.now, presence.voter, self._view.get_status()
        if (old := self._phones.get(voter)) is not None and old.send_status is not None:
            old.send_status()
        is_awaited = presence.voted_round <= status.last_decided_round == status.last_final_round
        version = self._history.epoch.settings.cluster_version
        seconds = self._timing.compute_hold_duration(is_awaited, version)
        self._phones[voter] = _Phone(
            presence.voted_round,
            now + self._timing.outage_timeout_seconds,
            send_status,
            math.inf if send_status is None else now + seconds,
            -math.inf if old is None else old.upload_expiry,
        )
        self._seen = (status, self._view.server_list.sequence)
        if is_awaited and not self._awaited:  # the round could close before the next scan
            self._awaited = PeerSet.from_indices([voter])
        self._scan_time = min(self._scan_time, now + REPORT_INTERVAL_SECONDS)
        self.check_timeouts()

    def handle_upload_notice(self, prefix: bytes) -> None:
        """An invalid vote is refused once its request is complete."""
        with contextlib.suppress(FormatError, RefusalError):
            body = decode_body(prefix, is_interrupted=True)
            signed = require_section(body.signed, "signed")
            if self._is_running(Vote.decode_record(signed.statement), body):
                self.record_upload(self._view.verify_request(signed, Vote), body)

    def record_upload(self, vote: Vote, body: Body) -> None:
        """`vote` is arriving. On a thin link, that delays the presence requests of its phone."""
        if not self._is_running(vote, body):
            return
        now = self._clock.now
        expiry = now + self._timing.outage_timeout_seconds
        phone = self._phones.get(vote.voter) or _Phone(vote.round_number - 1, expiry)
        self._phones[vote.voter] = phone._replace(expiry=expiry, upload_expiry=expiry)
        self._scan_time = min(self._scan_time, now + REPORT_INTERVAL_SECONDS)
        self._clock.schedule_check(self._scan_time)

    def handle_request(self, sender: int, _: RunningPhonesRequest) -> None:
        self._reporter.add_requester(sender)
        self._upload_reporter.add_requester(sender)
        self.check_timeouts()

    def check_timeouts(self) -> None:
        if self._phones:
            seen, self._seen = (
                self._seen,
                (self._view.get_status(), self._view.server_list.sequence),
            )
            if self._clock.check_deadline(self._scan_time) or seen != self._seen:
                self._scan_phones(has_changed=seen != self._seen)
        epoch, phones, is_required = self._history.epoch, self._awaited, False
        has_version_8 = epoch.settings.cluster_version >= VERSION_8
        if self._is_ready():
            deadline = self._clock.now + self._timing.outage_timeout_seconds
            self._restart_deadline = min(self._restart_deadline, deadline)
            if registered := epoch.registry.phones:
                is_required = has_version_8
                if not self._clock.check_deadline(self._restart_deadline):
                    phones = registered
        intervals = (REPORT_INTERVAL_SECONDS, self._timing.ping_timeout_seconds)
        self._reporter.report_phones(phones, *intervals, is_required)
        if has_version_8:
            self._upload_reporter.report_phones(self._uploading, *intervals)

    def _is_running(self, vote: Vote, body: Body) -> bool:
        """A failover or a load balancer can bring a phone's presence to another server."""
        is_open = vote.round_number == self._history.epoch.round_number
        return is_open and (body.running is not None or vote.voter in self._phones)

    def _check_isolation(self) -> None:
        """No proposer would hear of the lease. The heartbeats can take a minute to show that."""
        detector, seconds = self._detector, self._timing.takeover_delay_seconds
        start_time = self._clock.now - seconds
        if self._heard_time < start_time and len(self._history.epoch.registry.acceptors) > 1:
            times = map(detector.get_heard_time, detector.list_heard_peers())
            self._heard_time = max(times, default=-math.inf)
            if self._heard_time < start_time:
                raise RefusalError(
                    "unavailable", f"this server has heard no peer for {seconds:g} s"
                )

    def _scan_phones(self, has_changed: bool) -> None:
        now, open_round = self._clock.now, self._history.epoch.round_number
        for voter, phone in list(self._phones.items()):
            if phone.send_status is not None and (has_changed or now >= phone.answer_time):
                phone.send_status()
                expiry = max(phone.expiry, now + self._timing.ping_timeout_seconds)
                self._phones[voter] = _Phone(
                    phone.voted_round, expiry, upload_expiry=phone.upload_expiry
                )
            elif phone.send_status is None and now >= phone.expiry:
                del self._phones[voter]
        # The proposer needs them as soon as the round opens, which it may learn before this peer.
        awaited = {v: phone for v, phone in self._phones.items() if phone.voted_round < open_round}
        self._awaited = PeerSet.from_indices(awaited)
        self._uploading = PeerSet.from_indices(
            voter for voter, phone in awaited.items() if now < phone.upload_expiry
        )
        deadline = min(
            (p.expiry if p.send_status is None else p.answer_time for p in self._phones.values()),
            default=math.inf,
        )
        self._scan_time = max(deadline, now + REPORT_INTERVAL_SECONDS)
        self._clock.schedule_check(self._scan_time)
