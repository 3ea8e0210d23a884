"""Peers that answer pings, but are behind or receive no full-sized packet."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import Receipts, Upload
from tallynet.protocol.messages.history import HistoryPage, LabelsReply
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    get_status,
    join_peers,
    run_round,
    start_network,
    submit_votes,
)

PATH_MTU = 1_400
LARGE_TASK = {"probe_count": 8_000, "class_count": 32_000, "straggler_timeout_seconds": 3}


def start_lagging_peer(simulation, peer, others):
    """Leave `peer` running one height behind `others`: no `HistoryPage` reaches it."""

    def discard_pages(_, destination, messages):
        if destination == peer:
            messages[:] = [message for message in messages if type(message) is not HistoryPage]

    simulation.stop_peers([peer])
    run_round(simulation, others)
    simulation.hooks.on_send.insert(0, discard_pages)
    simulation.start_peers([peer])
    simulation.scheduler.advance_time(15)


def test_proposer_that_cannot_receive_the_labels_loses_its_role():
    simulation = start_network(5, FIXED_RATES, **LARGE_TASK)
    run_round(simulation, range(5))
    proposer = get_status(simulation, 0).proposer
    simulation.network.path_mtus[proposer] = PATH_MTU
    for round_number in range(2, 5):
        submit_votes(simulation, range(5))
        simulation.wait_for_round(round_number, 120)
        simulation.wait_for_catch_up(set(range(5)) - {proposer}, 30)
    assert count_interruptions(simulation) == 0


def test_counting_holder_that_receives_no_fragment_loses_its_task():
    simulation = start_network(10, FIXED_RATES, **LARGE_TASK)
    status = get_status(simulation, 0)
    cell = simulation.chain.epoch.layout.cells[0]
    counters = set(cell.holders[: cell.slice_count]) - {status.proposer, status.cell_leader}
    simulation.network.path_mtus[holder := min(counters)] = PATH_MTU
    submit_votes(simulation, range(10))

    assert set(range(10)) - {holder} <= simulation.wait_for_round(1, 110).counted.keys()
    assert count_interruptions(simulation) == 0


def test_server_that_is_behind_blocks_no_join():
    simulation = start_network(10, FIXED_RATES)
    start_lagging_peer(simulation, 9, range(9))
    join_peers(simulation, 1)
    assert not simulation.is_caught_up(9)


def test_server_without_the_last_labels_blocks_no_join():
    simulation = start_network(10, FIXED_RATES)
    run_round(simulation, range(10))
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([9])
    storage = simulation.nodes[9].storage.copy_contents()
    storage.destroy_rows([Key(Table.LABELS, 1)])
    simulation.nodes[9].replace_storage(storage)
    simulation.network.lost_types.add(LabelsReply)
    simulation.start_peers([9])

    join_peers(simulation, 1)
    assert not simulation.is_caught_up(9)


def test_voter_that_is_behind_keeps_its_straggler_timeout():
    simulation = start_network(10, FIXED_RATES, straggler_timeout_seconds=60)
    start_lagging_peer(simulation, 9, range(9))
    submit_votes(simulation, range(9))
    simulation.scheduler.advance_time(30)
    assert simulation.last_final_round == 1

    del simulation.hooks.on_send[0]
    simulation.wait_for_catch_up([9], 20)
    assert 9 in run_round(simulation, [9]).counted


@pytest.mark.parametrize("peer", range(12))
def test_peer_with_any_role_that_receives_no_full_sized_packet_causes_no_abort(peer):
    """With several cells, some of the peers that wait for it send it only small frames."""
    simulation = start_network(12, FIXED_RATES, holders_per_cell=6, **LARGE_TASK)
    simulation.network.path_mtus[peer] = PATH_MTU
    others = set(range(12)) - {peer}
    submit_votes(simulation, others)

    simulation.wait_for_round(1, 110)
    assert count_interruptions(simulation) == 0


def test_phones_that_wait_for_a_server_exchange_no_padding():
    members = [build_member(index, accepts_inbound=index < 3) for index in range(10)]
    simulation, peers = start_network(members, FIXED_RATES), set()

    def record_padding(process, destination, messages):
        if any(type(message) in (Ping, Pong) and message.padding for message in messages):
            peers.update((process.index, destination))

    simulation.hooks.on_send.append(record_padding)
    simulation.network.lost_types.add(Receipts)
    submit_votes(simulation, range(10))
    simulation.scheduler.advance_time(60)
    assert peers == {0, 1, 2}


@pytest.mark.parametrize("server", range(3))
def test_phones_leave_a_server_that_receives_no_full_sized_packet(server):
    """The phones alone are a quorum, with which that server can make itself the only holder."""
    members = [build_member(index, accepts_inbound=index < 3) for index in range(10)]
    simulation = start_network(members, FIXED_RATES, **LARGE_TASK)
    simulation.network.path_mtus[server] = PATH_MTU
    others = set(range(10)) - {server}
    for round_number in (1, 2):
        submit_votes(simulation, range(10))
        simulation.wait_for_round(round_number, 200)
        simulation.wait_for_catch_up(others, 60)


def start_phone_fleet(**member_options):
    """Return a simulation of 3 servers and 7 phones, whose votes are too large to be hedged."""
    members = [build_member(i) if i < 3 else build_member(i, **member_options) for i in range(10)]
    return start_network(members, FIXED_RATES, **LARGE_TASK | {"probe_count": 50_000})


@pytest.mark.parametrize(
    ("servers", "is_one_way", "member_options"),
    [
        ([1], True, {"accepts_inbound": False}),
        ([1], False, {"is_intermittent": True}),
        ([1, 2], False, {"accepts_inbound": False}),
    ],
)
def test_phones_leave_a_delegate_that_receives_no_full_sized_packet_from_them(
    servers, is_one_way, member_options
):
    """Peer 1 is the delegate, and peer 2 the leader."""
    simulation, phones = start_phone_fleet(**member_options), range(3, 10)
    sides = map(PeerSet.from_indices, (phones, servers))
    simulation.network.cuts.append(Cut(*sides, is_one_way, path_mtu=PATH_MTU))
    submit_votes(simulation, phones[1:])

    assert simulation.wait_for_round(1, 55).counted.keys() == set(phones[1:])
    simulation.wait_for_catch_up(phones, 60)


def test_repeated_uploads_do_not_postpone_the_timeout_of_a_delegate():
    simulation = start_phone_fleet(accepts_inbound=False)

    def discard_uploads(_, destination, messages):
        if destination == 1:
            messages[:] = [message for message in messages if type(message) is not Upload]

    simulation.hooks.on_send.insert(0, discard_uploads)
    submit_votes(simulation, range(4, 10))
    assert simulation.wait_for_round(1, 110).counted.keys() == set(range(4, 10))


@pytest.mark.parametrize("server_count", [1, 3])
@pytest.mark.parametrize("member_options", [{"accepts_inbound": False}, {"is_intermittent": True}])
def test_servers_fetch_lost_labels_from_phones_that_suspect_them(server_count, member_options):
    servers, peers = range(server_count), range(server_count + 4)
    members = [build_member(i, **({} if i in servers else member_options)) for i in peers]
    simulation = start_network(members, FIXED_RATES)
    for _ in range(5):
        run_round(simulation, peers)
    simulation.scheduler.advance_time(3)  # until the last decision is fsynced
    simulation.stop_peers(servers)
    for server in servers:
        simulation.nodes[server].storage.destroy_rows([Key(Table.LABELS, 3)])
    simulation.scheduler.advance_time(30)  # until each phone suspects each server
    simulation.start_peers(servers)

    simulation.wait_for_catch_up(peers, 100)
    assert run_round(simulation, peers).counted.keys() == set(peers)
