"""Which retained tallies the disks can yield. Checks that only a lost disk ever destroys one."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.decision import Decision
from tallynet.simulation.redundancy import list_retained_rounds, read_fragment_indices
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.stored_sums import (
    find_recorded_sum,
    list_unsummed_batches,
    read_blob_indices,
)
from tallynet.simulation.violation import ViolationError


class RetentionChecker:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._storages = {peer: node.storage for peer, node in simulation.nodes.items()}
        # The last height in which a disk was replaced, or the operator confirmed a loss.
        self._loss_height = 0
        simulation.chain.on_decision.append(self._check_removals)
        simulation.chain.on_decision.append(self._check_recorded_sums)

    def list_recoverable_rounds(self) -> list[int]:
        """Return the retained rounds that must be readable."""
        simulation, rounds = self._simulation, []
        self._record_losses(simulation.chain.epoch.height)
        for number in list_retained_rounds(simulation):
            is_intact = self._loss_height < min(simulation.promises.rounds[number].batches)
            if is_intact or self._is_stored(number, simulation.registered):
                rounds.append(number)
        return rounds

    def _check_removals(self, decision: Decision) -> None:
        simulation = self._simulation
        self._record_losses(decision.height)
        if any(removal.is_loss_confirmed for removal in decision.removals):
            self._loss_height = decision.height
        if not decision.removals or self._loss_height == decision.height:
            return
        before = simulation.chain.get_epoch(decision.height).registry.indices
        for number in list_retained_rounds(simulation):
            if (
                simulation.chain.finals[number].height < decision.height
                and self._is_stored(number, before)
                and not self._is_stored(number, simulation.registered)
            ):
                raise ViolationError("handover", f"round {number} loses its tally by {decision}")

    def _check_recorded_sums(self, decision: Decision) -> None:
        """The decision lets every peer erase the votes of its sums."""
        simulation = self._simulation
        for stored in decision.stored:
            first_height = simulation.chain.finals.get(stored.round_number - 1, decision).height
            is_intact = self._loss_height <= (first_height if stored.round_number > 1 else 0)
            is_retained = stored.round_number > simulation.chain.last_expired_round
            if (
                is_intact
                and is_retained
                and not read_blob_indices(simulation, stored, simulation.registered)
            ):
                raise ViolationError("stored_sum", f"the disks lack {stored} at its decision")

    def _record_losses(self, height: int) -> None:
        for peer, node in self._simulation.nodes.items():
            if self._storages.setdefault(peer, node.storage) is not node.storage:
                self._storages[peer] = node.storage
                if not node.member.is_intermittent:
                    self._loss_height = height

    def _is_stored(self, round_number: int, peers: PeerSet) -> bool:
        """Return whether `peers` have the sum, and each other closed set and vote."""
        simulation = self._simulation
        stored = find_recorded_sum(simulation, round_number)
        if stored is not None and read_blob_indices(simulation, stored, peers) is None:
            return False
        batches = list_unsummed_batches(simulation, round_number).items()
        return all(
            self._is_batch_stored(height, votes, peers) for height, votes in batches if votes
        )

    def _is_batch_stored(self, height: int, votes: Admissions, peers: PeerSet) -> bool:
        simulation = self._simulation
        layout = simulation.chain.get_epoch(height).layout
        storages = [simulation.nodes[peer].storage for peer in peers]
        for cell_index in range(len(layout.cells)):
            key = Key(Table.CLOSED_SET, height, cell_index.to_bytes(8))
            if all(storage.read_row(key) is None for storage in storages):
                return False
        indices = read_fragment_indices(simulation, height, peers)
        corrupt = simulation.ledger.heights[height].corrupt_fragments
        return all(
            sum((vote, index) not in corrupt for index in set().union(*indices[vote].values()))
            >= layout.slice_count
            for vote in votes.items()
        )
