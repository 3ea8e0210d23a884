"""A peer that falls silent in a critical role delays the round by less than a ping timeout."""

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import Receipts, StoreFragments
from tallynet.protocol.messages.history import Decided
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.messages.monitoring import Heartbeat
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.delegation import iterate_delegates
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    SUSPICION_SECONDS,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    list_running_peers,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

PEER_COUNT = 60
LAST_VOTER = PEER_COUNT - 1


def start_second_round():
    members = [build_member(index, accepts_inbound=index < 40) for index in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=24)
    run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(25)  # heartbeats measure the round trips
    return simulation


def find_role_owner(epoch, role, voter):
    layout, cell = epoch.layout, epoch.layout.get_cell(voter)
    return {
        "delegate": next(iterate_delegates(layout, cell, epoch.height, voter)),
        "leader": next(cell.iterate_leaders(epoch.height)),
        "slice holder": cell.holders[cell.slice_count - 1],
        "relay": layout.ranked[0],
        "proposer": next(layout.iterate_proposers(epoch.height)),
    }[role]


def finish_round(simulation, lost_peers, last_voters):
    """Return the seconds from the loss until every other peer has the round."""
    simulation.cut_off_peers(lost_peers)
    start_time = simulation.scheduler.now
    submit_votes(simulation, last_voters)
    assert len(simulation.wait_for_round(2, TIMEOUT_SECONDS).counted) == PEER_COUNT
    simulation.wait_for_catch_up(set(range(PEER_COUNT)) - set(lost_peers), TIMEOUT_SECONDS)
    return simulation.scheduler.now - start_time


@pytest.mark.parametrize("role", ["delegate", "leader", "slice holder", "relay", "proposer"])
def test_standby_replaces_a_silent_peer_before_it_times_out(role):
    simulation = start_second_round()
    lost_peer = find_role_owner(simulation.chain.epoch, role, LAST_VOTER)
    admit_votes(simulation, range(LAST_VOTER))

    assert finish_round(simulation, [lost_peer], [LAST_VOTER]) < FIXED_RATES.ping_timeout_seconds


def test_holder_that_has_just_heard_the_lost_leader_turns_to_the_standby():
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    cell = epoch.layout.cells[0]
    leader, standby, _ = cell.list_connected_leaders(epoch.height)
    voter = [holder for holder in cell.holders if holder not in (leader, standby)][-1]
    admit_votes(simulation, set(range(PEER_COUNT)) - {voter})

    assert finish_round(simulation, [leader], [voter]) < FIXED_RATES.ping_timeout_seconds


def test_voter_skips_a_silent_delegate_and_its_silent_standby():
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    cell = epoch.layout.get_cell(LAST_VOTER)
    delegates = list(iterate_delegates(epoch.layout, cell, epoch.height, LAST_VOTER))[:2]
    admit_votes(simulation, range(LAST_VOTER))

    assert finish_round(simulation, delegates, [LAST_VOTER]) < FIXED_RATES.ping_timeout_seconds


@pytest.mark.parametrize("is_holder", [False, True])
def test_peer_with_two_silent_relay_parents_gets_the_decision_from_its_cell(is_holder):
    simulation = start_second_round()
    layout = simulation.chain.epoch.layout
    peer = layout.cells[0].holders[-1] if is_holder else LAST_VOTER
    parent = layout.ranked[layout.tree.get_parent_node(layout.get_node(peer))]
    parents = [parent, *layout.list_standby_parents(peer)]
    admit_votes(simulation, range(LAST_VOTER))
    simulation.cut_off_peers(parents)
    submit_votes(simulation, [LAST_VOTER])
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([peer], FIXED_RATES.initial_hedge_timeout_seconds)


@pytest.mark.parametrize("first_lost_rank", [0, 1])
def test_fourth_leader_waits_only_for_outbound_only_voters_that_run(first_lost_rank):
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    cell = epoch.layout.get_cell(LAST_VOTER)
    leaders = cell.list_connected_leaders(epoch.height)
    lost_voter = max(voter for voter in cell.voters if voter != LAST_VOTER)
    admit_votes(simulation, set(range(LAST_VOTER)) - {lost_voter})
    simulation.cut_off_peers([lost_voter])
    for ranks in ([first_lost_rank], [1 - first_lost_rank, 2]):
        simulation.cut_off_peers([leaders[rank] for rank in ranks])
        simulation.scheduler.advance_time(2 * SUSPICION_SECONDS + 1)
    submit_votes(simulation, [LAST_VOTER])
    final_round = simulation.wait_for_round(2, FIXED_RATES.ping_timeout_seconds)

    assert set(final_round.counted) == set(range(PEER_COUNT)) - {lost_voter}
    assert not simulation.count_marks()[Mark.STRAGGLER_TIMEOUT_EXPIRED]


def test_idle_voter_and_next_leader_pass_over_the_leaders_that_refuse_connections():
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    cell = epoch.layout.get_cell(LAST_VOTER)
    stopped_voter = max(voter for voter in cell.voters if voter != LAST_VOTER)
    stopped_peers = {stopped_voter, *cell.list_connected_leaders(epoch.height)}
    admit_votes(simulation, set(range(LAST_VOTER)) - {stopped_voter})
    simulation.stop_peers(list(stopped_peers))
    simulation.scheduler.advance_time(2 * SUSPICION_SECONDS + 1)
    submit_votes(simulation, [LAST_VOTER])
    final_round = simulation.wait_for_round(2, FIXED_RATES.ping_timeout_seconds)

    assert set(final_round.counted) == set(range(PEER_COUNT)) - {stopped_voter}
    assert not simulation.count_marks()[Mark.STRAGGLER_TIMEOUT_EXPIRED]


def test_peer_passes_a_decision_on_before_it_applies_it():
    simulation, final_rounds = start_second_round(), []
    simulation.hooks.on_send.append(
        lambda process, _, frame: final_rounds.extend(
            process.peer.last_final_round for message in frame if isinstance(message, Decided)
        )
    )
    run_round(simulation, range(PEER_COUNT))
    assert set(final_rounds) == {1}


def test_restarted_peer_is_ready_before_a_silent_peer_times_out():
    simulation = start_second_round()
    *_, silent_peer, first_peer, second_peer = simulation.chain.epoch.layout.ranked[:40]
    simulation.cut_off_peers([silent_peer])
    for peer in (first_peer, second_peer):  # the first one's poll still waits for the silent peer
        simulation.stop_peers([peer])
        start_time = simulation.scheduler.now
        start_peers(simulation, [peer])

        assert simulation.scheduler.now - start_time < FIXED_RATES.ping_interval_seconds


@pytest.mark.parametrize("outage_seconds", [11, 13])
def test_waiting_voter_keeps_its_leader_if_an_earlier_one_returns(outage_seconds):
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    leader = epoch.layout.get_cell(LAST_VOTER).get_first_leader(epoch.height)
    simulation.stop_peers([leader])
    admit_votes(simulation, set(range(40)) - {leader})
    simulation.network.lost_types = {Receipts}  # the vote stays pending, and its pings back off
    submit_votes(simulation, [LAST_VOTER])
    simulation.scheduler.advance_time(outage_seconds)
    successor = get_status(simulation, LAST_VOTER).cell_leader
    simulation.start_peers([leader])

    simulation.wait_until(
        lambda: get_status(simulation, leader).cell_leader == successor, 1.5, "the redirection"
    )
    assert get_status(simulation, LAST_VOTER).cell_leader == successor != leader
    assert simulation.nodes[successor].process.peer._attempt.cell_leader.is_leading
    simulation.network.lost_types = set()
    assert LAST_VOTER in simulation.wait_for_round(2, TIMEOUT_SECONDS).counted


def test_fragments_are_sent_again_on_connections_that_fail_at_their_first_use():
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    cell = epoch.layout.get_cell(LAST_VOTER)
    delegate = next(iterate_delegates(epoch.layout, cell, epoch.height, LAST_VOTER))
    stale_peers = set(cell.holders[-4:]) - {delegate}

    def reset_connection(process, destination, frame):
        if destination in stale_peers and StoreFragments in map(type, frame):
            stale_peers.remove(destination)
            frame.clear()
            transport = simulation.network.transports[process.index]
            simulation.scheduler.call_later(0.01, transport.reset_connection, destination)

    simulation.hooks.on_send.insert(0, reset_connection)
    start_time = simulation.scheduler.now
    admit_votes(simulation, [LAST_VOTER])

    assert not stale_peers
    assert simulation.scheduler.now - start_time < FIXED_RATES.ping_interval_seconds


def test_fast_standby_counts_beside_a_slow_executor():
    members = [
        build_member(i, uplink_kbps=5_000 if i < 9 else 1_000, accepts_inbound=i < 24)
        for i in range(PEER_COUNT)
    ]
    simulation = start_network(members, FIXED_RATES)
    simulation.stop_peers(simulation.chain.epoch.layout.cells[0].holders[:1])
    voters = list_running_peers(simulation)
    run_round(simulation, voters)
    executor = simulation.chain.epoch.layout.cells[0].holders[0]
    assert members[executor].uplink_kbps == 1_000
    admit_votes(simulation, voters[:-4])
    simulation.scheduler.advance_time(5)
    senders = []
    simulation.hooks.on_send.append(
        lambda process, _, frame: senders.extend(
            process.index for m in frame if type(m) is TaskResult and m.edge.start == 0
        )
    )
    run_round(simulation, voters[-4:])

    assert {members[peer].uplink_kbps for peer in senders} == {1_000, 5_000}


def test_round_without_faults_has_no_hedge():
    simulation = start_second_round()
    run_round(simulation, range(PEER_COUNT))

    assert not simulation.count_marks()[Mark.PEER_OVERDUE]


@pytest.mark.usefixtures("unrecorded_sums")  # the peers are not idle during a fold
def test_idle_peers_ping_few_lost_relays():
    simulation = start_network(100, holders_per_cell=10)
    run_round(simulation, range(100))
    simulation.stop_peers(simulation.chain.epoch.layout.ranked[:30])
    simulation.scheduler.advance_time(120)
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(10 * FIXED_RATES.heartbeat_interval_seconds)

    assert counts[Ping] <= 10 * 70 * 4  # for each heartbeat: two candidates, gossip, other nodes


@pytest.mark.usefixtures("unrecorded_sums")
def test_outbound_only_peer_calls_each_relay_candidate_that_returns():
    simulation = start_second_round()
    layout, interval = simulation.chain.epoch.layout, FIXED_RATES.heartbeat_interval_seconds
    parent = layout.tree.get_parent_node(layout.get_node(LAST_VOTER))
    candidates = list(dict.fromkeys(layout.iterate_node_candidates(parent)))[:6]
    simulation.stop_peers(candidates)
    simulation.scheduler.advance_time(6 * interval)
    servers = []

    def record_server(process, destination, frame):
        if process.index == LAST_VOTER and Heartbeat in map(type, frame):
            servers.append(destination)

    simulation.hooks.on_send.append(record_server)
    for candidate in reversed(candidates):
        simulation.nodes[candidate].storage.origin = DiskOrigin.CURRENT  # so no checkpoint follows
        simulation.start_peers([candidate])
        simulation.scheduler.advance_time(1.5 * interval)
        assert servers[-1] == candidate
