"""Explains to the cells, and so to their clients, what the round is waiting for."""

from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders, count_decision_quorum
from tallynet.formatting import format_peers
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.progress import (
    Obstacle,
    Progress,
    describe_missing_quorum,
    describe_untrusted_quorum,
)
from tallynet.protocol.roles.proposer.quorum_estimator import QuorumEstimator
from tallynet.protocol.roles.proposer.supervisor import Phase, Supervisor
from tallynet.protocol.services.routing.router import Router


class ProgressDescriber:
    def __init__(
        self, environment: Environment, epoch: Epoch, router: Router, supervisor: Supervisor
    ) -> None:
        self._clock = environment.clock
        self._settings = epoch.settings
        self._epoch = epoch
        self._router = router
        self._supervisor = supervisor
        self._quorum = epoch.registry.compute_decision_quorum(self._settings)
        self._vote_quorum = epoch.registry.compute_quorum(self._settings)
        self._estimator = QuorumEstimator(len(epoch.registry.members), self._vote_quorum)
        self._needs_intermittent_peers = len(epoch.registry.acceptors) < self._vote_quorum
        self._quorum_reason = ""  # why the last poll had no quorum, although enough peers answered
        self._untrusted_peers = NO_PEERS  # the responders of that poll

    def clear_quorum_reason(self) -> None:
        self._quorum_reason = ""

    def describe_responders(self, responders: Responders, has_conflict: bool) -> None:
        """Explain in the progress why `responders` are no quorum, if their number does not."""
        if len(responders.members) >= self._quorum and (
            has_conflict or responders.restarted or responders.wiped
        ):
            self._quorum_reason = describe_untrusted_quorum(responders, has_conflict)
            self._untrusted_peers = responders.members

    def describe_chosen_removal(self, responders: PeerSet, remaining: PeerSet) -> None:
        """Explain that too few of the `remaining` acceptors are among the `responders`."""
        quorum = count_decision_quorum(len(remaining), self._settings.quorum_percent)
        self._quorum_reason = (
            f"a removal is decided, and takes effect once {quorum} of the {len(remaining)} "
            f"remaining always-on peers have it. Start {format_peers(remaining - responders)}"
        )
        self._untrusted_peers = responders

    def explain_quorum(self, find_unreachable_peers: Callable[[], PeerSet]) -> str:
        """Return why the last poll had no quorum, or "" if another acceptor is reachable now.

        An idle proposer does not poll again when a peer returns without a restart.
        """
        if not self._quorum_reason:
            return ""
        reachable = self._epoch.registry.acceptors - find_unreachable_peers()
        return "" if reachable - self._untrusted_peers else self._quorum_reason

    def describe_progress(self) -> Progress:
        if self._needs_intermittent_peers:
            vote_count = self._supervisor.vote_count
            self._estimator.record_vote_count(vote_count, self._clock.read_unix_time())
        supervisor = self._supervisor
        reachable_count, open_count = (
            self._count_reachable_peers(),
            len(supervisor.find_open_cells()),
        )
        obstacle: Obstacle | None = None
        if reachable_count < self._quorum:
            reason = describe_missing_quorum(reachable_count, self._epoch.registry, self._settings)
        elif self._quorum_reason:
            obstacle, reason = "no_quorum", self._quorum_reason
        elif abort := supervisor.find_abort_cause():
            reason = abort.reason
        elif supervisor.awaits_storage:
            obstacle = "no_storage_quorum"
            reason = (
                "the round's votes are waiting for a majority of the servers, which must store "
                "their sum or supply it"
            )
        elif supervisor.phase is Phase.TALLYING:
            reason = "the votes are being tallied and the result decided"
        elif supervisor.is_checkpointing:
            reason = f"cells that are closing for a checkpoint: {open_count}"
        elif supervisor.is_closing:
            reason = f"cells that are still closing: {open_count}"
        elif supervisor.phase is Phase.AWAITING_TARGET:
            reason = supervisor.target.describe_shortfall(supervisor.vote_count)
        elif shortfall := supervisor.find_shortfall():
            reason = shortfall
            obstacle = "cohort_minimum" if supervisor.vote_count >= self._vote_quorum else None
        elif (
            missing := supervisor.reachable - supervisor.admitted - self._epoch.registry.non_voting
        ):
            reason = f"reachable peers without a vote: {len(missing)}"
        elif missing := supervisor.running_phones.find_missing_phones(supervisor.admitted):
            reason = f"running phones without a vote: {len(missing)}"
        else:
            reason = f"cells that still expect a vote: {len(supervisor.report.waiting_cells)}"
        times = self._estimator.estimated_time, supervisor.target.quorum_time
        return Progress(
            supervisor.vote_count,
            self._vote_quorum,
            reachable_count,
            reason,
            *times,
            not supervisor.has_enough_votes and supervisor.counter.needs_always_on_votes,
            obstacle=obstacle,
        )

    def _count_reachable_peers(self) -> int:
        """A leader with partial links must not hide the peers that another one of its cell sees."""
        peers, reports = self._supervisor.reachable, self._router.list_top_reports()
        has_overlap = sum(len(report.cells) for report in reports) > len(self._epoch.layout.cells)
        for report in reports if has_overlap or not self._supervisor.is_quorum_reachable else ():
            voters = Subset.from_cells(self._epoch.layout, report.cells).build_set()
            peers |= (voters & self._epoch.registry.acceptors) - report.unreachable
        return len(peers)
