"""The disk of an unreachable server may have been replaced, so it permits no other replacement."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.simulation.network import Cut
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.maintenance import start_servers_and_phones
from tests.simulation.missing_rounds import check_round_stays_missing, is_round_missing
from tests.simulation.removals import submit_removals, wait_for_removal
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

pytestmark = pytest.mark.usefixtures("unrecorded_sums", "unreported_small_cells")
PEER_COUNT = 16
DETECTION_SECONDS = 60  # a new heartbeat root, and its timeout


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("server_count", "holders_per_cell", "permitted_count"),
    [(2, 96, 1), (3, 96, 1), (5, 96, 2), (16, 3, 1)],
)
def test_disks_of_stopped_servers_are_replaced_while_the_status_permits(
    server_count, holders_per_cell, permitted_count, is_reversed, unrecorded_sums
):
    members = [build_member(i, accepts_inbound=i < server_count) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=holders_per_cell)
    holders = sorted(simulation.chain.epoch.layout.cells[0].holders, reverse=is_reversed)
    run_round(simulation, range(PEER_COUNT))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    wiped = []
    for holder in holders:
        if not is_round_missing(simulation, list_running_peers(simulation)):
            simulation.wipe_peer(holder)
            wiped.append(holder)
            simulation.scheduler.advance_time(DETECTION_SECONDS)
    assert wiped == holders[:permitted_count]
    for holder in holders[permitted_count:-1]:  # the last holder alone must suffice for repair
        simulation.wipe_peer(holder)
        simulation.scheduler.advance_time(DETECTION_SECONDS)
    assert is_round_missing(simulation, list_running_peers(simulation))

    start_peers(simulation, holders[:-1])
    unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    read_tally(simulation, 0, 1)


@pytest.mark.parametrize("cell_index", range(5))
def test_cell_without_a_running_holder_is_reported_by_another(cell_index):
    simulation = start_network(15, FIXED_RATES, holders_per_cell=3)
    holders = simulation.chain.epoch.layout.cells[cell_index].holders
    run_round(simulation, range(15))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.cut_off_peers(holders)  # a power loss resets no connection
    simulation.stop_peers(holders)
    simulation.scheduler.advance_time(DETECTION_SECONDS)
    check_round_stays_missing(simulation, list_running_peers(simulation), 60)


@pytest.mark.parametrize("server", range(2))
def test_open_round_is_missing_until_the_only_other_holder_is_removed(server):
    simulation = start_servers_and_phones(2, 10)
    admit_votes(simulation, [11])
    simulation.stop_peers([11])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.wipe_peer(server)
    simulation.scheduler.advance_time(DETECTION_SECONDS)
    check_round_stays_missing(simulation, [1 - server], 60)
    submit_removals(simulation, 1 - server, [server], is_loss_confirmed=True)
    wait_for_removal(simulation, [server])
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_null_status_means_the_full_redundancy_without_the_disks_of_stopped_servers():
    simulation = start_network(10, FIXED_RATES)
    run_round(simulation, range(10))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    for holder in simulation.chain.epoch.layout.cells[0].holders[-3:]:
        simulation.wipe_peer(holder)
    simulation.scheduler.advance_time(DETECTION_SECONDS)
    if not is_round_missing(simulation, list_running_peers(simulation)):
        check_redundancy(simulation)


def wipe_until_round_is_missing(simulation):
    """Return the wiped servers, which stay down. Each null status must mean full redundancy."""
    wiped = []
    for holder in simulation.chain.epoch.layout.cells[0].holders:
        if is_round_missing(simulation, list_running_peers(simulation)):
            break
        check_redundancy(simulation)
        simulation.wipe_peer(holder)
        wiped.append(holder)
        simulation.scheduler.advance_time(DETECTION_SECONDS)
    return wiped


@pytest.mark.parametrize("remedy", ["start", "removal", "round"])
@pytest.mark.parametrize(("server_count", "phone_count"), [(10, 0), (13, 0), (10, 6)])
def test_round_is_missing_until_the_running_servers_have_the_redundancy(
    server_count, phone_count, remedy, monkeypatch, unrecorded_sums
):
    simulation = start_servers_and_phones(server_count, phone_count)
    synchronize_unix_clocks(simulation, monkeypatch)
    run_round(simulation, list_running_peers(simulation))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    wiped = wipe_until_round_is_missing(simulation)
    simulation.scheduler.advance_time(FIXED_RATES.repair_delay_seconds)  # the pings have paused
    running = list_running_peers(simulation)
    assert is_round_missing(simulation, running)

    unrecorded_sums()
    if remedy == "start":
        start_peers(simulation, wiped)
    elif remedy == "removal":
        submit_removals(simulation, running[0], wiped)
        wait_for_removal(simulation, wiped)
    else:
        run_round(simulation, running)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)


def test_status_request_ends_an_old_suspicion():
    simulation = start_network(7, FIXED_RATES)
    run_round(simulation, range(7))
    root = get_status(simulation, 0).proposer
    observer, *others = (peer for peer in range(7) if peer != root)
    cut = Cut(*map(PeerSet.from_indices, ([observer], others)))
    simulation.network.cuts.append(cut)
    simulation.scheduler.advance_time(DETECTION_SECONDS)
    for peer in others:
        simulation.nodes[observer].process.report_failure(peer)
    simulation.scheduler.advance_time(5 * DETECTION_SECONDS)
    simulation.network.remove_cut(cut)

    assert is_round_missing(simulation, [observer])
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_closed_connections_to_running_servers_leave_no_round_missing():
    simulation = start_servers_and_phones(7, 3)
    run_round(simulation, range(10))
    for server in range(7):  # as in a rolling restart
        simulation.scheduler.advance_time(DETECTION_SECONDS)
        for peer in set(range(10)) - {server}:
            simulation.nodes[peer].process.report_failure(server)
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_stale_suspicions_of_many_small_cells_end_together():
    simulation = start_network(60, FIXED_RATES, holders_per_cell=3)
    run_round(simulation, range(60))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    detector = simulation.nodes[0].process.peer._detector
    for peer in range(1, 60):  # as after a partition that has healed
        detector.handle_connection_failure(peer)
    assert get_status(simulation, 0).first_missing_round == 1
    wait_for_shares(simulation, TIMEOUT_SECONDS)
