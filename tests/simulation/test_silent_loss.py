"""From a silent mass loss until every cell has closed, the waits of all roles overlap."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.dispersal import (
    CellView,
    DispersalRequest,
    StoreFragments,
    Upload,
)
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.messages.tallying import TaskRequest, TaskResult
from tallynet.protocol.placement import delegation
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    get_status,
    list_checkpoints,
    record_messages,
    run_round,
    start_network,
    submit_votes,
)

PEER_COUNT = 48
LOST_COUNT = 14
HEIGHT = 2
THIN_VOTER = 0


@pytest.fixture
def large_votes(monkeypatch):
    """Treat every vote like one that is too large for standbys and hedges."""
    monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)


def start_cell(**settings):
    """Return the simulation, its only cell, and its holders in the order in which they lead."""
    members = [build_member(i, 256 if i == THIN_VOTER else 1_000) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, **settings)
    (cell,) = simulation.chain.epoch.layout.cells
    proposer = get_status(simulation, 0).proposer
    leaders = [p for p in cell.iterate_leaders(HEIGHT) if p in cell.holders and p != proposer]
    return simulation, cell, leaders


def get_peer(simulation, index):
    return simulation.nodes[index].process.peer


def get_delegate(simulation, cell):
    layout = simulation.chain.epoch.layout
    return next(delegation.iterate_delegates(layout, cell, HEIGHT, THIN_VOTER))


def test_servers_that_return_to_an_idle_round_get_their_roles_without_the_wait_after_a_heal():
    simulation = start_network(PEER_COUNT, FIXED_RATES, holders_per_cell=16)
    cut = simulation.cut_off_peers(range(LOST_COUNT))
    run_round(simulation, range(LOST_COUNT, PEER_COUNT))
    simulation.scheduler.advance_time(10)
    simulation.network.remove_cut(cut)
    heal_time = simulation.scheduler.now
    simulation.wait_until(lambda: list_checkpoints(simulation), TIMEOUT_SECONDS, "the checkpoint")

    assert not simulation.chain.epoch.layout.absent
    assert simulation.scheduler.now - heal_time < FIXED_RATES.heartbeat_interval_seconds


@pytest.mark.usefixtures("large_votes")
@pytest.mark.parametrize("lost_leader_count", [0, 1])
def test_holders_of_a_closed_cell_learn_of_a_loss_within_a_ping_interval(lost_leader_count):
    simulation, cell, leaders = start_cell()
    simulation.network.lost_types |= {TaskRequest, TaskResult}
    submit_votes(simulation, cell.voters)
    store = get_peer(simulation, leaders[0])._attempt.store
    while store.get_closed_set(cell.index) is None:
        simulation.scheduler.advance_time(0.1)
    simulation.scheduler.advance_time(0.1)
    lost = [*leaders[:lost_leader_count], *leaders[lost_leader_count - LOST_COUNT :]]
    views = record_messages(simulation, CellView)
    simulation.cut_off_peers(lost)
    simulation.scheduler.advance_time(FIXED_RATES.ping_interval_seconds)

    informed = {peer for _, peer, view in views if view.absent == PeerSet.from_indices(lost)}
    assert informed >= set(leaders[lost_leader_count + 1 :]) - set(lost)


@pytest.mark.parametrize("lost_leader_count", [0, 1, 2])
def test_lost_leaders_add_little_to_the_ping_timeout_of_the_lost_voters(lost_leader_count):
    simulation, cell, leaders = start_cell()
    lost = [*leaders[:lost_leader_count], *leaders[lost_leader_count - LOST_COUNT :]]
    present = sorted(set(cell.voters) - set(lost))
    admit_votes(simulation, present[1:])
    simulation.cut_off_peers(lost)
    cut_time = simulation.scheduler.now
    submit_votes(simulation, present[:1])
    store = get_peer(simulation, leaders[lost_leader_count])._attempt.store
    while store.get_closed_set(cell.index) is None:
        simulation.scheduler.advance_time(0.1)

    seconds = simulation.scheduler.now - cut_time - FIXED_RATES.ping_timeout_seconds
    # A successor pings at once, and the first leader only after its next batch.
    assert 0 < seconds < FIXED_RATES.ping_interval_seconds / (2 if lost_leader_count else 1)
    assert sorted(store.get_closed_set(cell.index)) == present


@pytest.mark.usefixtures("large_votes")
def test_voter_leaves_a_delegate_whose_connection_has_stalled():
    simulation, cell, _ = start_cell()
    simulation.cut_off_peers([delegate := get_delegate(simulation, cell)])
    uploads = record_messages(simulation, Upload)
    submit_votes(simulation, [THIN_VOTER])
    simulation.scheduler.advance_time(FIXED_RATES.ping_interval_seconds)

    assert [destination == delegate for _, destination, _ in uploads] == [True, False]


@pytest.mark.usefixtures("large_votes")
def test_voter_keeps_its_delegate_through_a_short_outage_of_its_own_link():
    simulation, _, _ = start_cell()
    cut = simulation.cut_off_peers([THIN_VOTER])
    uploads = record_messages(simulation, Upload)
    submit_votes(simulation, [THIN_VOTER])
    simulation.scheduler.advance_time(3)
    simulation.network.remove_cut(cut)
    admit_votes(simulation, [THIN_VOTER])

    assert len(uploads) == 1


@pytest.mark.parametrize(("upload_seconds", "has_allowance"), [(3.0, False), (6.0, True)])
def test_only_an_upload_below_its_registered_rate_delays_the_suspicion_of_its_voter(
    upload_seconds, has_allowance
):
    simulation, cell, _ = start_cell(probe_count=50_000, class_count=32_000)
    process = simulation.nodes[get_delegate(simulation, cell)].process
    process.call_peer(process.peer.handle_transfer_delay, THIN_VOTER, upload_seconds, True, False)

    assert bool(process.peer._detector.delays.get_delay(THIN_VOTER)) == has_allowance


def test_leader_pings_each_admitted_voter_that_has_survived_an_outage_once():
    members = [build_member(i, accepts_inbound=i < PEER_COUNT) for i in range(PEER_COUNT + 12)]
    simulation = start_network(members, FIXED_RATES)
    (cell,) = simulation.chain.epoch.layout.cells
    leader, proposer = cell.get_first_leader(HEIGHT), get_status(simulation, 0).proposer
    lost = [peer for peer in cell.holders if peer not in (leader, proposer)][-LOST_COUNT:]
    outbound_only = range(PEER_COUNT, len(members))
    admit_votes(simulation, outbound_only)
    simulation.cut_off_peers(lost)
    pings = record_messages(simulation, Ping)
    for peer in sorted(set(range(PEER_COUNT)) - set(lost)):  # the voting never stalls
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(0.2)

    routes = [(sender, peer) for sender, peer, ping in pings if ping.outage_seconds]
    pinged = [peer for sender, peer in routes if sender == leader and peer in outbound_only]
    assert sorted(pinged) == list(outbound_only)
    assert not any((peer, leader) in routes for peer in outbound_only)


@pytest.mark.usefixtures("large_votes")
def test_second_delegate_gets_the_redirection_that_has_preceded_its_upload():
    simulation, cell, leaders = start_cell()
    delegate = get_delegate(simulation, cell)
    lost = PeerSet.from_indices([delegate, *leaders[-LOST_COUNT:]])
    simulation.network.lost_types |= {StoreFragments, CellView}
    uploads = record_messages(simulation, Upload)
    submit_votes(simulation, [THIN_VOTER])
    simulation.scheduler.advance_time(0.3)
    simulation.cut_off_peers([delegate])
    requests = record_messages(simulation, DispersalRequest)
    request = DispersalRequest(HEIGHT, THIN_VOTER, uploads[0][2].vote_id, {}, lost)
    get_peer(simulation, THIN_VOTER)._detector.handle_message(1, Pong(HEIGHT, outage_seconds=15))
    deliver_message(simulation, leaders[0], THIN_VOTER, request)
    simulation.scheduler.advance_time(1)

    recipients = [peer for _, peer, item in requests if item.unreachable == lost]
    assert [peer for _, peer, _ in uploads] == [delegate, recipients[-1]]
