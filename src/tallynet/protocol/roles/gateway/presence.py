"""Holds the requests of running phones until the status changes, and tells the proposer of them."""

import math
from collections.abc import Callable
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import RunningPhones
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.proposer_reports import ProposerReporter
from tallynet.voter_protocol.bodies import Status
from tallynet.voter_protocol.statements import Presence

REPORT_INTERVAL_SECONDS = 0.2  # the least between two changes


class _Phone(NamedTuple):
    voted_round: int
    deadline: float  # of the held request or, without one, of the lease
    send_status: Callable[[], None] | None = None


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
        self._view = view
        self._is_ready = is_ready
        self._reporter = ProposerReporter(environment, detector, history, RunningPhones)
        self._phones: dict[int, _Phone] = {}
        self._seen: tuple[Status, int] | None = None  # by the held requests, with the list
        self._scan_time = math.inf  # the earliest for a change of `_awaited`, but for the status
        self._awaited = NO_PEERS
        # After a restart, any phone may be running, and may be looking for a gateway.
        self._restart_deadline = math.inf if history.height > BOOTSTRAP_HEIGHT else -math.inf

    def add_phone(self, presence: Presence, send_status: Callable[[], None] | None) -> None:
        """Call `send_status` once the status or the list changes, or the time is up."""
        self.check_timeouts()
        now, voter, status = self._clock.now, presence.voter, self._view.get_status()
        if (old := self._phones.get(voter)) is not None and old.send_status is not None:
            old.send_status()
        is_awaited = presence.voted_round <= status.last_decided_round == status.last_final_round
        seconds = self._timing.compute_hold_duration(is_awaited)
        deadline = now + (self._timing.ping_timeout_seconds if send_status is None else seconds)
        self._phones[voter] = _Phone(presence.voted_round, deadline, send_status)
        self._seen = (status, self._view.server_list.sequence)
        if not self._awaited:
            self._scan_phones(has_changed=False)
        self._scan_time = min(self._scan_time, now + REPORT_INTERVAL_SECONDS)
        self.check_timeouts()

    def check_timeouts(self) -> None:
        if self._phones:
            seen, self._seen = (
                self._seen,
                (self._view.get_status(), self._view.server_list.sequence),
            )
            if self._clock.check_deadline(self._scan_time) or seen != self._seen:
                self._scan_phones(has_changed=seen != self._seen)
        phones = self._awaited
        if self._is_ready():
            deadline = self._clock.now + self._timing.outage_timeout_seconds
            self._restart_deadline = min(self._restart_deadline, deadline)
            if (registered := self._history.epoch.registry.phones) and (
                not self._clock.check_deadline(self._restart_deadline)
            ):
                phones = registered
        self._reporter.report_phones(
            phones, REPORT_INTERVAL_SECONDS, self._timing.outage_timeout_seconds / 2.5
        )

    def _scan_phones(self, has_changed: bool) -> None:
        now, open_round = self._clock.now, self._history.epoch.round_number
        for voter, phone in list(self._phones.items()):
            if phone.send_status is not None and (has_changed or now >= phone.deadline):
                phone.send_status()
                self._phones[voter] = _Phone(
                    phone.voted_round, now + self._timing.ping_timeout_seconds
                )
            elif now >= phone.deadline:
                del self._phones[voter]
        is_open = self._view.get_status().last_final_round + 1 == open_round
        self._awaited = PeerSet.from_indices(
            voter
            for voter, phone in self._phones.items()
            if is_open and phone.voted_round < open_round
        )
        deadline = min((phone.deadline for phone in self._phones.values()), default=math.inf)
        self._scan_time = max(deadline, now + REPORT_INTERVAL_SECONDS)
        self._clock.schedule_check(self._scan_time)
