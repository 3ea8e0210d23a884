"""A round finishes if a quorum is fully connected, whichever links the other peers have."""

import itertools
from random import Random

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.messages.history import FreshnessReply, FreshnessRequest
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.roles.proposer import blocked_leaders
from tallynet.simulation.scenario import build_member
from tests.simulation.mixed_fleets import cut_links, start_mixed_fleet
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_abort_reasons,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    submit_votes,
)


def test_voter_that_reaches_too_few_holders_is_admitted():
    simulation = start_mixed_fleet(5, 8, straggler_timeout_seconds=5)
    kept_links = {(0, 4), (1, 4), (1, 5), (2, 6)}
    for link in itertools.combinations(range(8), 2):
        if link[0] < 3 and link not in kept_links:
            cut_links(simulation, link[:1], link[1:])
    submit_votes(simulation, range(8))
    simulation.wait_for_round(1, 160)


def test_abort_replaces_the_holders_that_are_cut_off_from_their_cell():
    simulation = start_network(10, FIXED_RATES, holders_per_cell=5, straggler_timeout_seconds=2)
    proposer = get_status(simulation, 0).proposer
    (cell,) = (cell for cell in simulation.chain.epoch.layout.cells if proposer not in cell.voters)
    cut_links(simulation, list(cell.voters)[:3], cell.voters)
    submit_votes(simulation, range(10))
    simulation.wait_for_round(1, 160)
    assert len(list_abort_reasons(simulation)) <= 2


def test_large_proposal_reaches_the_outbound_only_children_of_lost_relays():
    simulation = start_mixed_fleet(
        18, 60, probe_count=400, class_count=32_000, relay_chunk_bytes=16
    )
    random = Random(2)
    lost = {*random.sample(range(18), 6), *random.sample(range(18, 60), 17)}
    survivors = sorted(set(range(60)) - lost)
    admit_votes(simulation, survivors[::2])
    simulation.stop_peers(lost)
    submit_votes(simulation, survivors[1::2])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)


def start_fleet_with_unreachable_relays():
    simulation = start_mixed_fleet(24, 60, relay_fanout=3)
    layout, status = simulation.chain.epoch.layout, get_status(simulation, 0)
    phones = set(range(24, 60))
    relays = {layout.ranked[layout.tree.get_parent_node(layout.get_node(peer))] for peer in phones}
    cut_links(simulation, relays - {status.proposer, status.cell_leader}, phones)
    return simulation


def test_proposal_reaches_the_outbound_only_children_of_relays_that_they_cannot_reach():
    simulation = start_fleet_with_unreachable_relays()
    submit_votes(simulation, range(60))
    simulation.wait_for_round(1, TIMEOUT_SECONDS)


def test_heartbeats_count_the_children_that_reach_only_a_substitute():
    simulation = start_fleet_with_unreachable_relays()
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert not any(process.peer.lacks_quorum for process in simulation.list_processes())


@pytest.mark.parametrize("server_count", [8, 20])
def test_quorum_includes_a_single_child_that_its_relay_misses(server_count):
    simulation = start_mixed_fleet(server_count, 20, relay_fanout=3, quorum_percent=100)
    layout = simulation.chain.epoch.layout
    child, relay = layout.ranked[15], layout.ranked[layout.tree.get_parent_node(15)]
    admit_votes(simulation, [child])
    cut_links(simulation, [relay], [child])
    submit_votes(simulation, set(range(20)) - {child})
    simulation.wait_for_round(1, TIMEOUT_SECONDS)


@pytest.mark.parametrize(("server_count", "leader_count"), [(5, 1), (7, 2)])
def test_phones_start_although_their_first_leaders_reach_no_other_server(
    server_count, leader_count
):
    phones = range(server_count, 3 * server_count)
    members = [build_member(index, is_intermittent=index in phones) for index in range(phones.stop)]
    simulation = start_network(members, FIXED_RATES)
    epoch = simulation.chain.epoch
    leaders = list(epoch.layout.cells[0].iterate_leaders(epoch.height))[:leader_count]
    simulation.stop_peers(phones)
    cut_links(simulation, leaders, range(server_count))
    simulation.start_peers(phones)

    simulation.wait_for_catch_up(phones, 15 * (leader_count + 1))
    submit_votes(simulation, phones)
    simulation.wait_for_round(1, 160)
    simulation.wait_until(
        lambda: all(get_status(simulation, peer).last_final_round for peer in phones),
        TIMEOUT_SECONDS,
        "the confirmation of round 1",
    )


def test_phones_of_a_single_server_do_not_ping_each_other():
    simulation, destinations = start_mixed_fleet(1, 6), set()

    def record_destination(process, destination, _messages):
        if process.index:
            destinations.add(destination)

    simulation.hooks.on_send.append(record_destination)
    simulation.scheduler.advance_time(60)
    assert destinations == {0}


def test_starting_phone_asks_no_backup_of_a_leader_that_is_only_slow():
    simulation, destinations = start_mixed_fleet(3, 4), set()
    leader = get_status(simulation, 0).cell_leader

    def record_destination(process, destination, messages):
        if process.index == 3 and FreshnessRequest in map(type, messages):
            destinations.add(destination)

    simulation.stop_peers([3])
    simulation.network.lost_types.add(FreshnessReply)
    simulation.hooks.on_send.append(record_destination)
    simulation.start_peers([3])
    simulation.scheduler.advance_time(40)
    assert destinations == {leader}


GUESSED_LAYOUTS = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="hang-613: a large fleet, or one of version 7, surveys no links",
)


@pytest.mark.parametrize(
    ("is_large_fleet", "version"),
    [
        (False, 8),
        pytest.param(True, 8, marks=GUESSED_LAYOUTS),
        pytest.param(False, 7, marks=GUESSED_LAYOUTS),
    ],
)
def test_layout_excludes_the_partly_linked_servers_within_two_aborts(
    is_large_fleet, version, monkeypatch
):
    """Four servers each reach only the other half. The other six are a connected quorum."""
    if is_large_fleet:
        monkeypatch.setattr(blocked_leaders, "MAX_DIALLING_PEER_COUNT", 9)
    simulation = start_network(10, FIXED_RATES, holders_per_cell=4, cluster_version=version)
    absent = [8, 2, 9]
    simulation.stop_peers(absent)
    run_round(simulation, [peer for peer in range(10) if peer not in absent])
    start_peers(simulation, absent)
    submit_votes(simulation, range(1, 7))
    simulation.scheduler.advance_time(0.1)

    for half in ([7, 0, 4, 3, 5], [9, 8, 6, 2, 1]):
        cut_links(simulation, half[:2], half)
    simulation.wait_for_round(2, 600)

    assert len(list_abort_reasons(simulation)) <= 2


def test_abort_keeps_the_voter_that_waits_for_its_admission():
    """hang-613: the servers alone are a quorum without missing links too, but lack that vote."""
    simulation, servers, _ = start_fleet(14, 0, 8)
    epoch, voter, missed = simulation.chain.epoch, 14, PeerSet.from_indices(servers[:2])
    leaders = simulation.nodes[
        2
    ].process.peer._sequence.attempt._proposer.supervisor.blocked_leaders
    cells, voters = (
        PeerSet.from_index(epoch.layout.get_cell(voter).index),
        PeerSet.from_index(voter),
    )
    leaders.add_report(CellReport(epoch.height, blocked_cells=cells, blocked_voters=voters))

    peers = leaders.select_linked_peers(epoch.registry.acceptors, NO_PEERS, ((voter, missed),))

    assert peers == epoch.registry.acceptors - missed


def test_idle_network_records_a_sum_although_its_proposer_reaches_no_quorum():
    """hang-1001: the electors reach that proposer, and no cell addresses its successor."""
    simulation = start_network(7, FIXED_RATES)
    run_round(simulation, range(7))
    epoch = simulation.chain.epoch
    proposer, *others = dict.fromkeys(epoch.layout.iterate_proposers(epoch.height))
    cut_links(simulation, [proposer], [*others[:2], others[-1]])

    simulation.wait_until(
        lambda: any(decision.stored for decision in simulation.chain.decisions),
        FIXED_RATES.repair_delay_seconds + TIMEOUT_SECONDS,
        "the record of the sum",
    )
