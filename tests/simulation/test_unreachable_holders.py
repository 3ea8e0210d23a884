"""Outbound-only voters reach a leader that cannot get their votes counted."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.mixed_fleets import cut_links, start_mixed_fleet
from tests.simulation.support import (
    FIXED_RATES,
    list_abort_reasons,
    run_round,
    start_network,
    submit_votes,
)

SERVER_COUNT, PEER_COUNT, QUORUM = 10, 20, 12


def test_abort_gives_other_holders_to_the_voters_that_the_quorum_needs():
    simulation = start_mixed_fleet(
        SERVER_COUNT, PEER_COUNT, holders_per_cell=3, straggler_timeout_seconds=2
    )
    phones = set(range(SERVER_COUNT, PEER_COUNT))
    cell = next(c for c in simulation.chain.epoch.layout.cells if set(c.other_voters) - phones)
    cut_links(simulation, cell.holders, phones)
    others = [peer for peer in range(PEER_COUNT) if peer not in cell.voters]
    submit_votes(simulation, [*cell.other_voters, *others][:QUORUM])

    simulation.wait_for_round(1, 300)
    assert len(list_abort_reasons(simulation)) <= 2


@pytest.mark.parametrize("seed", [0, 3, 5])
def test_voters_leave_a_server_that_receives_only_small_packets_and_has_no_quorum(seed):
    servers, core = (0, 1, 2, 3, 4, 8), [1, 3, 5, 6, 7, 10, 11, 12]
    rates = [0, 20_000, 0, 0, 20_000, 256, 20_000, 20_000, 1_000, 20_000, 1_000, 256, 0]
    members = [
        build_member(index, accepts_inbound=index in servers, uplink_kbps=rate)
        for index, rate in enumerate(rates)
    ]
    simulation = start_network(
        members,
        FIXED_RATES,
        seed,
        holders_per_cell=2,
        relay_fanout=3,
        straggler_timeout_seconds=3.0,
    )
    peers = range(len(members))
    for _ in range(3):
        run_round(simulation, peers)
    for source, destinations in [(0, set(core) - {7}), (8, peers)]:
        sides = map(PeerSet.from_indices, ([source], destinations))
        simulation.network.cuts.append(Cut(*sides, is_one_way=True))
    cut_links(simulation, [9], set(peers) - {8, 9, 10})
    simulation.network.path_mtus |= {2: 1_400, 4: 1_400}
    submit_votes(simulation, [5])
    simulation.scheduler.advance_time(60)  # the servers check their paths
    submit_votes(simulation, [peer for peer in core if peer != 5])

    simulation.wait_for_round(4, 600)


def test_voter_leaves_a_blocked_leader_that_reports_a_reachable_quorum():
    simulation = start_mixed_fleet(6, 12, holders_per_cell=6, straggler_timeout_seconds=3.0)
    epoch, phone = simulation.chain.epoch, 6
    leaders = list(epoch.layout.cells[0].iterate_leaders(epoch.height))
    first, blocked, third, distant, *others = leaders[:6]
    cut_links(simulation, [blocked], [third, distant, *others, *range(8, 12)])
    cut_links(simulation, [phone], [first, distant])
    cut_links(simulation, [first], [distant])
    simulation.cut_off_peers([11])
    submit_votes(simulation, [third, *others, *range(6, 11)])

    assert phone in simulation.wait_for_round(1, 300).counted


@pytest.mark.parametrize("merge_radix", [2, 32], ids=["forwarder", "proposer"])
def test_cell_is_aborted_if_only_its_outbound_only_voter_reaches_its_servers(merge_radix):
    simulation = start_mixed_fleet(
        11, 12, holders_per_cell=3, merge_radix=merge_radix, straggler_timeout_seconds=3.0
    )
    phone = 11
    cell = simulation.chain.epoch.layout.get_cell(phone)
    others = set(simulation.nodes) - set(cell.voters)
    for server in others:  # as in earlier rounds, this opens a connection
        process = simulation.nodes[phone].process
        process.peer._detector.send_ping(server)
        process.request_flush()
    cut_links(simulation, set(cell.voters) - {phone}, others)
    submit_votes(simulation, [phone, *others])

    assert phone in simulation.wait_for_round(1, 150).counted
