"""Collects which releases the acceptors run: for an operator, and before an upgrade applies."""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.monitoring import VersionsReply
from tallynet.protocol.records.handover import NO_VERSIONS, VersionEvidence
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.roles.proposer.task_switch import TaskSwitch


class VersionPolls:
    """An answer counts only from a complete poll that began after the question.

    A server can be rolled back at any time, so a `Final` asks again when its cells close. So it
    does while a task is delayed, since the last voters report their readiness with their votes.
    """

    def __init__(
        self, environment: Environment, history: History, supervisor: Supervisor, task: TaskSwitch
    ) -> None:
        self.outdated_peers = NO_PEERS  # they have answered, and do not speak the next version
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._height = history.height
        self._supervisor = supervisor
        self._task_switch = task
        self._has_pending_upgrade = history.keyring.settings.has_pending_upgrade
        self._request_times: dict[int, float] = {}  # by peer that waits for a reply
        self._poll_time = -math.inf  # when the last poll began
        self._complete_poll_time = -math.inf  # likewise, of the last complete one

    @property
    def has_requests(self) -> bool:
        return bool(self._request_times)

    @property
    def needs_poll(self) -> bool:
        return self._poll_time < self._question_time

    @property
    def needs_complete_poll(self) -> bool:
        return self._complete_poll_time < self._question_time

    @property
    def delays_final(self) -> bool:
        return self._needs_closing_poll and self._complete_poll_time < self._closing_time

    def add_request(self, sender: int) -> None:
        self._request_times.setdefault(sender, self._clock.now)

    def handle_poll_start(self) -> None:
        self._poll_time = self._clock.now

    def handle_complete_poll(self, responders: PeerSet, evidence: VersionEvidence | None) -> None:
        versions, self._complete_poll_time = evidence or NO_VERSIONS, self._poll_time
        self.outdated_peers = responders - versions.upgraded
        for peer in [p for p, time in self._request_times.items() if time <= self._poll_time]:
            del self._request_times[peer]
            self._outbox.send_message(peer, VersionsReply(self._height, responders, versions))

    @property
    def _needs_closing_poll(self) -> bool:
        return self._has_pending_upgrade or bool(self._task_switch.explain_delay())

    @property
    def _closing_time(self) -> float:
        return self._supervisor.closing_time

    @property
    def _question_time(self) -> float:
        is_closing = self._needs_closing_poll and self._closing_time <= self._clock.now
        closing_time = self._closing_time if is_closing else -math.inf
        return max(closing_time, min(self._request_times.values(), default=-math.inf))
