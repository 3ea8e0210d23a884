"""A server that fails before a sum has replaced the votes that it lacks leaves a round missing."""

import pytest

from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.messages.history import FreshnessRequest
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.maintenance import start_servers_and_phones
from tests.simulation.missing_rounds import list_unrepaired_rounds
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_running_peers,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

PEER_COUNT = 12


def stop_after_assignment(simulation, servers, observer=0):
    """Stop `servers` once `observer` has a new decision that lists them as reachable."""
    height = get_status(simulation, observer).height

    def is_assigned():
        epoch = simulation.chain.epoch
        is_listed = all(server in epoch.layout.repairers for server in servers)
        return is_listed and height < epoch.height == get_status(simulation, observer).height

    simulation.start_peers(servers)
    simulation.wait_until(is_assigned, TIMEOUT_SECONDS, "the assignment of the shares")
    assert all(get_status(simulation, server).first_missing_round for server in servers)
    simulation.stop_peers(servers)


def check_missing_until_return(simulation, servers, start_folds):
    for _ in range(120):
        simulation.scheduler.advance_time(0.5)
        assert get_status(simulation, 0).first_missing_round == 1
    start_peers(simulation, servers)
    start_folds()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)


def start_with_final_rounds(server_count, stopped_servers=()):
    simulation = start_servers_and_phones(server_count, PEER_COUNT - server_count)
    simulation.stop_peers(stopped_servers)
    for _ in range(3):
        run_round(simulation, [p for p in range(PEER_COUNT) if p not in stopped_servers])
    return simulation


@pytest.mark.parametrize("is_restarted", [False, True])
def test_returned_servers_fail_during_their_repair(is_restarted, unrecorded_sums):
    simulation = start_with_final_rounds(3, stopped_servers=[1, 2])
    stop_after_assignment(simulation, [1, 2])
    if is_restarted:
        simulation.stop_peers([0])
        simulation.start_peers([0])
    check_missing_until_return(simulation, [1, 2], unrecorded_sums)


def test_joined_server_fails_during_its_repair(unrecorded_sums):
    simulation = start_with_final_rounds(1)
    simulation.add_node(build_member(PEER_COUNT))
    stop_after_assignment(simulation, [PEER_COUNT])
    check_missing_until_return(simulation, [PEER_COUNT], unrecorded_sums)


def test_server_with_a_new_disk_fails_during_its_repair(unrecorded_sums):
    simulation = start_with_final_rounds(2)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.wipe_peer(1)
    simulation.start_peers([1])
    freshness = simulation.nodes[1].process.peer._freshness
    simulation.wait_until(lambda: freshness.has_newest_decision, TIMEOUT_SECONDS, "the repair")
    simulation.scheduler.advance_time(0.1)
    assert get_status(simulation, 1).first_missing_round == 1
    simulation.stop_peers([1])
    check_missing_until_return(simulation, [1], unrecorded_sums)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_new_disk_stays_unconfirmed_after_a_decision_omits_its_server(
    is_restarted, monkeypatch, unrecorded_sums
):
    simulation = start_servers_and_phones(4, 3)
    synchronize_unix_clocks(simulation, monkeypatch)
    run_round(simulation, range(7))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.wipe_peer(3)
    simulation.network.lost_types.add(FragmentsReply)
    simulation.start_peers([3])
    freshness = simulation.nodes[3].process.peer._freshness
    simulation.wait_until(lambda: freshness.has_newest_decision, TIMEOUT_SECONDS, "the new disk")
    assert get_status(simulation, 3).first_missing_round == 1
    simulation.stop_peers([3])
    simulation.network.lost_types.clear()
    run_round(simulation, list_running_peers(simulation))
    if is_restarted:
        simulation.stop_peers(range(3))
        start_peers(simulation, range(3))
    check_missing_until_return(simulation, [3], unrecorded_sums)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_decision_lists_a_holder_that_has_missed_votes(is_restarted, unrecorded_sums):
    simulation = start_servers_and_phones(4, 3)
    admit_votes(simulation, [3])
    cut = simulation.cut_off_peers([3])
    simulation.stop_peers([3])
    simulation.scheduler.advance_time(5)
    assert 3 in run_round(simulation, list_running_peers(simulation)).decision.reachable
    simulation.network.remove_cut(cut)
    if is_restarted:
        simulation.stop_peers(range(3))
        start_peers(simulation, range(3))
    check_missing_until_return(simulation, [3], unrecorded_sums)


def test_restart_after_the_folds_leaves_no_final_round_unrepaired(unrecorded_sums):
    simulation = start_with_final_rounds(3, stopped_servers=[1, 2])
    start_peers(simulation, [1, 2])
    unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([0, 2])
    simulation.start_peers([0])
    simulation.scheduler.advance_time(60)
    assert list_unrepaired_rounds(simulation) in ([], [simulation.last_final_round + 1])


def test_server_that_fails_after_its_repair_leaves_no_round_unrepaired(unrecorded_sums):
    simulation = start_with_final_rounds(3, stopped_servers=[1, 2])
    start_peers(simulation, [1, 2])
    unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([2])
    simulation.scheduler.advance_time(60)
    assert not list_unrepaired_rounds(simulation)
    assert get_status(simulation, 0).first_missing_round == 1  # the loss can take servers 0 and 1

    simulation.stop_peers([0])
    simulation.start_peers([0])
    simulation.scheduler.advance_time(60)
    # A restarted holder needs server 2 for the log of the open round, but for no final one.
    assert list_unrepaired_rounds(simulation) in ([], [simulation.last_final_round + 1])


def test_over_a_twelfth_of_a_large_cell_fails_during_the_repair_of_new_disks(unrecorded_sums):
    simulation = start_servers_and_phones(12, 5)
    run_round(simulation, range(17))
    for server in (10, 11):
        wait_for_shares(simulation, TIMEOUT_SECONDS)
        simulation.network.lost_types.add(FragmentsReply)
        simulation.wipe_peer(server)
        start_peers(simulation, [server])
        simulation.scheduler.advance_time(1)
        assert get_status(simulation, server).first_missing_round == 1
        simulation.stop_peers([server])
        simulation.network.lost_types.clear()
    check_missing_until_return(simulation, [10, 11], unrecorded_sums)


def test_sum_that_a_decision_omits_because_of_restarts_waits_for_no_second_delay():
    simulation = start_servers_and_phones(3, PEER_COUNT - 3)
    for node in simulation.nodes.values():  # a renewal would have the sum recorded at once
        node.has_boot_record = True
    run_round(simulation, range(PEER_COUNT))
    height, chain = simulation.chain.epoch.height, simulation.chain
    simulation.scheduler.advance_time(5)
    proposer = get_status(simulation, 0).proposer
    keepers = [server for server in range(3) if server != proposer]
    simulation.stop_peers(keepers)
    start_peers(simulation, keepers)
    simulation.wait_until(lambda: chain.epoch.height > height, TIMEOUT_SECONDS, "the checkpoint")
    assert not chain.decisions[-1].stored
    simulation.wait_until(lambda: chain.decisions[-1].stored, 15, "the recorded sum")


def test_omitted_sum_waits_for_no_second_delay_under_a_proposer_with_a_slower_clock():
    """hang-611. The proposer stands in for its successor, which knows of no omission."""
    simulation = start_servers_and_phones(3, PEER_COUNT - 3)
    for node in simulation.nodes.values():
        node.has_boot_record = True
    run_round(simulation, range(PEER_COUNT))
    height, chain = simulation.chain.epoch.height, simulation.chain
    simulation.scheduler.advance_time(5)
    proposer = simulation.nodes[get_status(simulation, 0).proposer].process
    keepers = [server for server in range(3) if server != proposer.index]
    simulation.stop_peers(keepers)
    start_peers(simulation, keepers)
    folds = proposer.peer._folds
    handle_new_height = folds.handle_new_height

    def forget_omission():
        handle_new_height()
        folds._omission_height = None
        folds._height_time -= 10

    folds.handle_new_height = forget_omission
    simulation.wait_until(lambda: chain.epoch.height > height, TIMEOUT_SECONDS, "the checkpoint")
    assert not chain.decisions[-1].stored
    simulation.wait_until(lambda: chain.decisions[-1].stored, 15, "the recorded sum")


def test_restarts_in_earlier_rounds_do_not_delay_a_renewal():
    """hang-612. Each round ends without another server, so no `Final` lists all renewed ones."""
    simulation = start_servers_and_phones(7, PEER_COUNT - 7)
    for absent in range(1, 6):
        simulation.stop_peers([absent])
        running = [peer for peer in range(PEER_COUNT) if peer != absent]
        admit_votes(simulation, [PEER_COUNT - 1])
        simulation.wipe_peer(0)
        start_peers(simulation, [0])
        simulation.wait_until(
            lambda: get_status(simulation, 0).first_missing_round is None, 60, "the renewal"
        )
        run_round(simulation, running)
        simulation.wipe_peer(absent)
        start_peers(simulation, [absent])
        simulation.scheduler.advance_time(60)


@pytest.mark.parametrize(("vote_count", "is_closing"), [(6, False), (PEER_COUNT - 1, True)])
def test_restarted_holder_requests_no_renewal_while_the_round_is_closing(vote_count, is_closing):
    members = [build_member(index, 5_000) for index in range(PEER_COUNT)]
    simulation = start_network(members, straggler_timeout_seconds=600)
    run_round(simulation, range(PEER_COUNT))
    admit_votes(simulation, range(vote_count))
    simulation.stop_peers([1])
    start_peers(simulation, [1])
    simulation.scheduler.advance_time(5)
    requests = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: requests.extend(m for m in frame if type(m) is FreshnessRequest)
    )

    simulation.scheduler.advance_time(DEFAULT_TIMING.takeover_delay_seconds)

    assert bool(requests) != is_closing
    assert not is_closing or get_status(simulation, 1).first_missing_round is not None
    simulation.wait_until(lambda: requests, DEFAULT_TIMING.checkpoint_delay_seconds, "the request")


def test_idle_network_with_several_cells_stores_its_tallies_once_half_of_the_servers_return():
    simulation, servers, _ = start_fleet(14, 0, outbound_only_count=16, holders_per_cell=3)
    simulation.stop_peers(servers[7:])
    for _ in range(3):
        run_round(simulation, list_running_peers(simulation))

    start_peers(simulation, servers[7:])
    simulation.scheduler.advance_time(300)

    assert get_status(simulation, 0).first_missing_round is None
