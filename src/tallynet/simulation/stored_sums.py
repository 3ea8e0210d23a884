"""What the fsynced disks have of the sums that decisions have recorded."""

from collections.abc import Iterable

from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.cell_log import Admissions
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.stored_blobs import read_sum_indices


def find_recorded_sum(simulation: Simulation, round_number: int) -> Sum | None:
    return simulation.chain.get_ledger(round_number).sum


def list_unsummed_batches(simulation: Simulation, round_number: int) -> dict[int, Admissions]:
    """Return the votes of a final round that the disks must still have, by height."""
    heights = {batch.height for batch in simulation.chain.get_ledger(round_number).batches}
    batches = simulation.promises.rounds[round_number].batches
    return {height: votes for height, votes in batches.items() if height in heights}


def read_blob_indices(
    simulation: Simulation, stored: Sum, peers: Iterable[int]
) -> list[dict[int, set[int]]] | None:
    return read_sum_indices((simulation.nodes[peer] for peer in peers), stored)
