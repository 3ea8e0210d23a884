"""Collects which releases the acceptors run: for an operator, and before an upgrade applies."""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.monitoring import VersionsReply
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.handover import NO_VERSIONS, VersionEvidence
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.roles.proposer.task_switch import TaskSwitch
from tallynet.protocol.services.membership.removal_policy import collect_indices


class VersionPolls:
    """An answer counts only from a complete poll that began after the question.

    A server can be rolled back at any time, so the poll for an upgrade is the last step before
    the `Final` is proposed. While a task is delayed, a poll begins when the cells close, since the
    last voters report their readiness with their votes.
    """

    def __init__(
        self, environment: Environment, history: History, supervisor: Supervisor, task: TaskSwitch
    ) -> None:
        self.outdated_peers = NO_PEERS  # they have answered, and do not speak the next version
        self._silent_peers = self._acceptors = history.epoch.registry.acceptors
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._height = history.height
        self._supervisor = supervisor
        self._task_switch = task
        self._has_pending_upgrade = history.keyring.settings.has_pending_upgrade
        self._request_times: dict[int, float] = {}  # by peer that waits for a reply
        self._poll_time = -math.inf  # when the last poll began
        self._complete_poll_time = -math.inf  # likewise, of the last complete one
        self._tally_time = math.inf  # when the proposer first had the `Final`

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
        return self._complete_poll_time < self._find_final_question_time()

    def handle_tally(self) -> None:
        self._tally_time = min(self._tally_time, self._clock.now)

    def find_unpolled_peers(self, decision: Decision) -> PeerSet:
        """Return the acceptors after `decision` whose release the last poll has not shown."""
        joined = collect_indices(m for m in decision.joins if not m.is_intermittent)
        return (self._silent_peers | joined) - collect_indices(decision.removals)

    def add_request(self, sender: int) -> None:
        self._request_times.setdefault(sender, self._clock.now)

    def handle_poll_start(self) -> None:
        self._poll_time = self._clock.now

    def handle_complete_poll(self, responders: PeerSet, evidence: VersionEvidence | None) -> None:
        versions, self._complete_poll_time = evidence or NO_VERSIONS, self._poll_time
        self.outdated_peers = responders - versions.upgraded
        self._silent_peers = self._acceptors - responders
        for peer in [p for p, time in self._request_times.items() if time <= self._poll_time]:
            del self._request_times[peer]
            self._outbox.send_message(peer, VersionsReply(self._height, responders, versions))

    def _find_final_question_time(self) -> float:
        """Return from when on a complete poll must have begun before the `Final` is proposed."""
        if self._has_pending_upgrade:
            return max(self._tally_time, self._poll_time)
        return self._supervisor.closing_time if self._task_switch.explain_delay() else -math.inf

    @property
    def _question_time(self) -> float:
        time = self._find_final_question_time()
        final_time = time if time <= self._clock.now else -math.inf
        return max(final_time, min(self._request_times.values(), default=-math.inf))
