"""Checks the fsynced disks against the documented redundancy of the retained rounds."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from tallynet.protocol.interface import Table
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.placement.keepers import MAX_SMALL_GROUP_SIZE
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.stored_sums import (
    find_recorded_sum,
    list_unsummed_batches,
    read_blob_indices,
)
from tallynet.simulation.violation import ViolationError


def wait_for_shares(simulation: Simulation, timeout: float) -> None:
    """Wait until each running, registered peer is caught up and has no `first_missing_round`."""

    def is_complete() -> bool:
        return all(
            simulation.is_caught_up(process.index)
            and process.peer.requests.get_status().first_missing_round is None
            for process in simulation.list_processes()
            if process.index in simulation.registered
        )

    simulation.wait_until(is_complete, timeout, "the repair of all running peers")


def list_retained_rounds(simulation: Simulation) -> range:
    return range(simulation.chain.last_expired_round + 1, simulation.last_final_round + 1)


def read_fragment_indices(
    simulation: Simulation, height: int, peers: Iterable[int]
) -> dict[tuple[int, VoteId], dict[int, set[int]]]:
    """Return the fragment indices on the disks of `peers`: by vote, then by peer."""
    indices: dict[tuple[int, VoteId], dict[int, set[int]]] = defaultdict(lambda: defaultdict(set))
    for peer in peers:
        for row in simulation.nodes[peer].storage.read_rows(Table.FRAGMENT, height).values():
            for voter, vote_id, index, _ in decode_value(row, list[Fragment]):
                indices[voter, vote_id][peer].add(index)
    return indices


def check_redundancy(simulation: Simulation) -> None:
    """Raise `ViolationError` if the tolerated loss can take a vote of a retained round."""
    for round_number in list_retained_rounds(simulation):
        check_round_redundancy(simulation, round_number)


def check_round_redundancy(simulation: Simulation, round_number: int) -> None:
    for height, votes in list_unsummed_batches(simulation, round_number).items():
        _check_batch_redundancy(simulation, height, votes)
    if (stored := find_recorded_sum(simulation, round_number)) is not None:
        _check_sum_redundancy(simulation, stored)


def _check_sum_redundancy(simulation: Simulation, stored: Sum) -> None:
    if (blobs := read_blob_indices(simulation, stored, simulation.registered)) is None:
        raise ViolationError("redundancy", f"the disks lack a blob of {stored}")
    server_count = len(simulation.chain.epoch.registry.servers)
    loss_count = _count_group_losses(simulation, server_count)
    for indices in blobs:
        if (lost := _find_fatal_loss(indices, loss_count, DATA_FRAGMENT_COUNT)) is not None:
            raise ViolationError("redundancy", f"{stored} loses a blob with the peers {lost}")


def _count_group_losses(simulation: Simulation, server_count: int) -> int:
    """Return how many keepers of the peers' choice a blob must survive.

    A large fleet survives the tolerated loss only with some probability.
    """
    is_small = len(simulation.chain.epoch.registry.servers) <= MAX_SMALL_GROUP_SIZE
    keeper_count = len(simulation.chain.get_keeper_shares())
    group_size = server_count if is_small else min(server_count, keeper_count)
    limit = group_size * (75 if is_small else 60) // 100 - group_size // 12
    loss_count = len(simulation.chain.epoch.registry.acceptors) * 3 // 10
    return min(max(1, loss_count), limit, server_count - 1)


def _check_batch_redundancy(simulation: Simulation, height: int, votes: Admissions) -> None:
    layout = simulation.chain.get_epoch(height).layout
    slice_count, loss_count = layout.slice_count, _count_losses(simulation, len(layout.cells))
    indices = read_fragment_indices(simulation, height, simulation.registered)
    for vote in votes.items():
        if (lost := _find_fatal_loss(indices[vote], loss_count, slice_count)) is not None:
            detail = f"height {height} loses the vote of peer {vote[0]} with the peers {lost}"
            raise ViolationError("redundancy", detail)


def needs_offline_server(simulation: Simulation, round_number: int) -> bool:
    """Return whether a retained or open round lacks full redundancy without a stopped server."""
    chain = simulation.chain
    running = {process.index for process in simulation.list_processes()}
    if find_recorded_sum(simulation, round_number) and _needs_offline_keeper(simulation, running):
        return True
    if round_number in list_retained_rounds(simulation):
        attempt = chain.finals[round_number].attempt
    elif round_number == chain.epoch.round_number:
        attempt = chain.epoch.attempt
    else:
        return False
    epochs = map(chain.get_epoch, chain.list_attempt_heights(round_number, attempt))
    loss_count = _count_registered_losses(simulation)
    is_loss_raised = loss_count > _count_reachable_losses(simulation)  # by the absent servers
    for cell in (cell for epoch in epochs for cell in epoch.layout.cells):
        peers = cell.holders
        loads = sorted(Counter(peer for peer in peers if peer in running).values(), reverse=True)
        # A vote can be admitted without a twelfth of its fragments.
        surviving_count = sum(loads[loss_count + len(cell.holders) // 12 :])
        if (is_loss_raised or not running.issuperset(peers)) and surviving_count < cell.slice_count:
            return True
    return False


def _needs_offline_keeper(simulation: Simulation, running: set[int]) -> bool:
    shares = simulation.chain.get_keeper_shares()
    loads = sorted(len(shares[peer]) for peer in running.intersection(shares))
    loss_count = max(1, _count_group_losses(simulation, len(loads)))
    if len(servers := simulation.chain.epoch.registry.servers) <= MAX_SMALL_GROUP_SIZE:
        loss_count = _count_registered_losses(simulation)
    surviving = loads[: max(0, len(loads) - loss_count)]
    required_count = 1 if WHOLE in shares.values() else DATA_FRAGMENT_COUNT
    return not running.issuperset(servers) and sum(surviving) < required_count


def _count_registered_losses(simulation: Simulation) -> int:
    """Return how many servers the tolerated loss can take, however many others are stopped."""
    registry = simulation.chain.epoch.registry
    return max(1, min(len(registry.acceptors) * 3 // 10, len(registry.servers) * 3 // 4))


def _count_losses(simulation: Simulation, old_cell_count: int) -> int:
    """Return how many disks of the peers' choice a round must survive.

    Several cells survive one disk each, and larger losses only with some probability.
    """
    layout = simulation.chain.epoch.layout
    server_count = len(simulation.chain.epoch.registry.servers)
    if len(layout.cells) > 1 or (old_cell_count > 1 and layout.absent):
        return min(1, server_count - 1)
    return min(_count_registered_losses(simulation), server_count - 1)


def _count_reachable_losses(simulation: Simulation) -> int:
    """Return the tolerated loss among the layout's servers. It is too low for a safety check."""
    layout = simulation.chain.epoch.layout
    server_count = len((layout.placement.servers & layout.reachable) - layout.leaving)
    loss_count = min(
        len(simulation.chain.epoch.registry.acceptors) * 3 // 10, server_count * 3 // 4
    )
    return min(max(1, loss_count), server_count - 1)


def _find_fatal_loss(
    indices: dict[int, set[int]], loss_count: int, slice_count: int
) -> list[int] | None:
    """Lose, one by one, the peer with the most fragments that few others have."""
    remaining = dict(indices)
    for _ in range(min(loss_count, len(remaining))):
        copy_counts = Counter(index for items in remaining.values() for index in items)
        weights = {p: sum(1 / copy_counts[i] for i in items) for p, items in remaining.items()}
        del remaining[max(weights, key=weights.__getitem__)]
    is_lost = len(set().union(*remaining.values())) < slice_count
    return sorted(indices.keys() - remaining.keys()) if is_lost else None
