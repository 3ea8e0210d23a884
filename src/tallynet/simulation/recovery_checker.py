"""Checks that no `Final` omits a released vote that its reachable holders could supply."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.decision import Abort, AbortCause, Decision, Final
from tallynet.simulation.redundancy import read_fragment_indices
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError


class RecoveryChecker:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._chain = simulation.chain
        simulation.chain.on_decision.append(self._check_decision)

    def _check_decision(self, decision: Decision) -> None:
        if not isinstance(decision.outcome, Final):
            return
        omitted = self._chain.get_epoch(decision.height).registry.indices
        omitted -= decision.outcome.participants
        nodes = self._simulation.nodes
        holders = [p for p in decision.reachable if p in nodes and not nodes[p].disk_loss_count]
        for height in self._list_recoverable_heights(decision):
            slice_count = self._chain.get_epoch(height).layout.slice_count
            voters = omitted - self._find_unstored_voters(decision, height)
            for vote, indices in read_fragment_indices(self._simulation, height, holders).items():
                is_complete = len(set().union(*indices.values())) >= slice_count
                if vote[0] in voters and is_complete and self._is_intact_admission(height, vote):
                    detail = (
                        f"round {decision.round_number} omits the vote of peer {vote[0]} at "
                        f"height {height}, which the reachable peers {sorted(indices)} have"
                    )
                    raise ViolationError("recovery", detail)

    def _find_unstored_voters(self, final: Decision, height: int) -> PeerSet:
        """Return the votes of `height` that the round gave up without a majority of the servers."""
        voters, timeout = NO_PEERS, self._simulation.scenario.timing.tally_timeout_seconds
        for decision in self._chain.decisions[height - 1 : final.height - 1]:
            servers = self._chain.get_epoch(decision.height).registry.servers
            if (
                isinstance(outcome := decision.outcome, Abort)
                and outcome.cause is AbortCause.UNSTORED_RECOVERY
                and decision.quorum_age_ms >= 1000 * timeout
                and 2 * len(servers & decision.reachable) <= len(servers)
            ):
                for release in outcome.released:
                    voters |= release.abandoned if release.height == height else NO_PEERS
        return voters

    def _list_recoverable_heights(self, final: Decision) -> list[int]:
        """The votes from before a dropped sum or a reset of the codec must be submitted again."""
        heights: list[int] = []
        for decision in self._chain.decisions[: final.height - 1]:
            if decision.round_number == final.round_number:
                heights.append(decision.height)
                outcome = decision.outcome
                if decision.resets_codec or (isinstance(outcome, Abort) and outcome.drops_sum):
                    heights.clear()
        return heights

    def _is_intact_admission(self, height: int, vote: tuple[int, VoteId]) -> bool:
        corrupt = self._simulation.ledger.heights[height].corrupt_fragments
        is_admitted = self._simulation.invariants.get_admitted_id(height, vote[0]) == vote[1]
        return is_admitted and all(item != vote for item, _ in corrupt)
