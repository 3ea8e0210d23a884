"""After a loss of holders, the slices and counts of large votes are replaced in batches."""

from collections import Counter, defaultdict

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.dispersal import CellView, StoreFragments
from tallynet.protocol.messages.relay import RelayReply
from tallynet.protocol.messages.tallying import (
    FragmentsRequest,
    RestoreRequest,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.placement import delegation
from tallynet.protocol.placement.task_graph import Task
from tallynet.protocol.services.tallying import reconstruction
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    record_messages,
    start_network,
    submit_votes,
)

HEIGHT = 2


@pytest.fixture(autouse=True)
def treat_votes_as_large(monkeypatch):
    monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)
    monkeypatch.setattr(reconstruction, "MAX_BATCHED_SLICE_BYTES", 0)


def start_fleet(peer_count=40, **settings):
    """30% of the peers are fast, 50% medium and 20% thin. The round waits for every vote."""
    rates = [256] * 2 + [1_000] * 5 + [5_000] * 3
    members = [build_member(index, rates[index % 10]) for index in range(peer_count)]
    simulation = start_network(
        members, FIXED_RATES, probe_count=48, straggler_timeout_seconds=400, **settings
    )
    return simulation, simulation.chain.epoch.layout.cells


def report_absence(simulation, cell, receiver, absent):
    """Return the `RestoreRequest`s that `receiver` sends within a hedge timeout of that view."""
    requests = record_messages(simulation, RestoreRequest)
    view = CellView(HEIGHT, PeerSet.from_indices(absent))
    deliver_message(simulation, cell.get_first_leader(HEIGHT), receiver, view)
    simulation.scheduler.advance_time(FIXED_RATES.initial_hedge_timeout_seconds + 0.01)
    return [(peer, request) for sender, peer, request in requests if sender == receiver]


def get_substitute(cell, slice_index):
    return list(cell.iterate_fragment_holders(slice_index))[1]


def test_substitute_restores_nothing_for_a_holder_that_has_returned():
    simulation, (cell,) = start_fleet()
    simulation.network.lost_types |= {TaskRequest, TaskResult}
    admit_votes(simulation, cell.holders[:1])
    for absent in ([cell.holders[0]], []):
        report_absence(simulation, cell, get_substitute(cell, 0), absent)
        simulation.scheduler.advance_time(2)
    admit_votes(simulation, cell.voters)
    requests = record_messages(simulation, RestoreRequest)
    simulation.scheduler.advance_time(FIXED_RATES.ping_timeout_seconds)

    assert not [sender for sender, _, _ in requests if sender == get_substitute(cell, 0)]


def test_substitute_asks_the_peer_that_has_dispersed_the_vote():
    simulation, (cell,) = start_fleet()
    voter, substitute = cell.other_voters[0], get_substitute(cell, 0)
    planned = delegation.get_delegates(simulation.chain.epoch.layout, cell, HEIGHT)[voter]
    simulation.stop_peers([planned])
    fragments = record_messages(simulation, StoreFragments)
    admit_votes(simulation, [voter])
    (disperser,) = {sender for sender, _, _ in fragments}
    assert disperser != substitute not in (planned, cell.holders[0])
    requests = report_absence(simulation, cell, substitute, [planned, cell.holders[0]])

    assert [peer for peer, request in requests if request.fragment_index == 0] == [disperser]


def test_fast_rebuilder_fetches_the_fragments_of_several_votes_in_one_frame():
    simulation, (cell,) = start_fleet()
    last_voter, lost = cell.other_voters[-1], cell.holders[1:7]
    admit_votes(simulation, set(cell.voters) - {last_voter})
    frames = []
    simulation.hooks.on_send.append(
        lambda process, _, frame: frames.append(
            (process.index, [item.voter for item in frame if type(item) is FragmentsRequest])
        )
    )
    simulation.stop_peers(lost)
    submit_votes(simulation, [last_voter])
    final_round = simulation.wait_for_round(1, TIMEOUT_SECONDS)
    frame_counts, votes = Counter(), defaultdict(set)
    for sender, voters in filter(lambda frame: frame[1], frames):
        frame_counts[sender] += 1
        votes[sender].update(voters)

    assert set(final_round.counted) == set(cell.voters)
    (rebuilder,) = votes
    assert cell.holders.index(rebuilder) < cell.high_bandwidth_count
    assert votes[rebuilder] >= set(lost)
    assert frame_counts[rebuilder] <= len(cell.holders) - len(lost)


@pytest.mark.parametrize("is_silent", [False, True])
def test_count_goes_to_the_substitute_of_a_lost_consumer_before_the_last_cell_closes(is_silent):
    simulation, (cell, _) = start_fleet(holders_per_cell=16)
    graph = simulation.chain.epoch.graph
    for slice_index, holder in enumerate(cell.holders[: cell.slice_count]):
        ((consumer, edge),) = graph.list_consumers(Task(0, cell.index, slice_index))
        owner, substitute, *_ = graph.iterate_executors(consumer, HEIGHT)
        if len({holder, owner, substitute}) == 3:
            break
    admit_votes(simulation, cell.voters)
    simulation.scheduler.advance_time(1)
    results = record_messages(simulation, TaskResult)
    if is_silent:
        simulation.cut_off_peers([owner])
        process = simulation.nodes[holder].process
        process.peer._detector._outage.start_outage(FIXED_RATES.demand_lease_seconds)
        process.peer.handle_timeout(process.clock.read_time())
    else:
        simulation.stop_peers([owner])
    simulation.scheduler.advance_time(FIXED_RATES.demand_lease_seconds)

    assert [peer for _, peer, result in results if result.edge == edge] == [substitute]


@pytest.mark.parametrize(
    ("lost_count", "has_proposal", "is_restored"),
    [(MIN_SILENT_COUNT, False, True), (MIN_SILENT_COUNT, True, False), (1, False, False)],
)
def test_substitute_of_a_closed_cell_first_waits_for_a_demand(
    lost_count, has_proposal, is_restored
):
    simulation, (cell,) = start_fleet()
    substitute = get_substitute(cell, 0)
    simulation.network.lost_types |= {RelayReply} if has_proposal else {TaskRequest, TaskResult}
    submit_votes(simulation, cell.voters)
    attempt = simulation.nodes[substitute].process.peer._attempt
    while not attempt.holder.has_closed_set or attempt.relay.has_proposal() != has_proposal:
        simulation.scheduler.advance_time(0.01)
    absent = [cell.holders[0], *cell.holders[::-1][: lost_count - 1]]
    assert not report_absence(simulation, cell, substitute, absent)
    requests = record_messages(simulation, RestoreRequest)
    simulation.scheduler.advance_time(FIXED_RATES.pull_delay_seconds)

    assert any(sender == substitute for sender, _, _ in requests) == is_restored


def test_proposer_passes_a_mass_loss_on_to_the_tasks_at_once():
    simulation, cells = start_fleet(holders_per_cell=16)
    simulation.network.lost_types.add(TaskResult)
    admit_votes(simulation, simulation.nodes)
    simulation.scheduler.advance_time(1)
    proposer = next(simulation.chain.epoch.layout.iterate_proposers(HEIGHT))
    roles = {proposer, *(cell.get_first_leader(HEIGHT) for cell in cells)}
    first, *others = [peer for peer in cells[0].holders if peer not in roles][:9]
    requests = record_messages(simulation, TaskRequest)
    demand = simulation.nodes[proposer].process.peer._attempt._proposer._tally_demand
    simulation.stop_peers([first])
    while first not in demand._shared:
        simulation.scheduler.advance_time(0.01)
    simulation.stop_peers(others)
    simulation.scheduler.advance_time(FIXED_RATES.poll_interval_seconds / 2)

    assert any(set(others) <= set(request.unreachable) for _, _, request in requests)
