"""A round becomes final exactly when a quorum has voted and is reachable."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.messages.tallying import FragmentsRequest, TaskRequest, TaskResult
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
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


@pytest.mark.parametrize("peer_count", [10, 15, 50])
def test_side_of_exactly_60_percent_makes_rounds_final(peer_count):
    simulation = start_network(peer_count, holders_per_cell=8)
    majority, minority = range(peer_count * 6 // 10), range(peer_count * 6 // 10, peer_count)
    simulation.cut_off_peers(minority)
    submit_votes(simulation, minority)

    for _ in range(2):
        assert sorted(run_round(simulation, majority).counted) == list(majority)
    assert {get_status(simulation, peer).last_final_round for peer in minority} == {0}


@pytest.mark.parametrize("peer_count", [10, 50])
def test_side_one_peer_short_of_60_percent_decides_nothing(peer_count):
    simulation = start_network(peer_count, holders_per_cell=8)
    cut = simulation.cut_off_peers(range(peer_count * 6 // 10 - 1))
    submit_votes(simulation, range(peer_count))
    simulation.scheduler.advance_time(120)
    assert len(simulation.chain.decisions) == 1

    simulation.network.remove_cut(cut)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)


def test_round_waits_for_the_minimum_of_each_cohort():
    members = [build_member(index, cohort="en" if index < 8 else "es") for index in range(10)]
    simulation = start_network(members, cohort_minimum_percent=50)
    admit_votes(simulation, range(8))
    simulation.scheduler.advance_time(120)
    assert get_status(simulation, 0).progress.reason == "cohort 'es' has 0 votes; its minimum is 1"

    assert sorted(run_round(simulation, [8]).counted) == list(range(9))


def test_outbound_only_peers_count_for_the_quorum_after_their_relays_are_lost():
    members = [build_member(index, accepts_inbound=index < 20) for index in range(30)]
    simulation = start_network(members, relay_fanout=2)
    inner_peers = simulation.chain.epoch.layout.ranked[2:14]  # the parents of all 10 among them
    simulation.stop_peers(inner_peers)

    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 18


def test_tally_is_recomputed_if_a_poll_refutes_the_reports_of_a_minority(monkeypatch):
    simulation = start_network(10)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    proposer = next(layout.iterate_proposers(height))
    stopped_peer = next(
        peer for peer in layout.cells[0].holders if peer != proposer
    )  # counts a slice
    simulation.network.lost_types.add(TaskResult)
    admit_votes(simulation, range(10))
    simulation.stop_peers([stopped_peer])
    suspected = PeerSet.from_indices(layout.ranked[-5:])
    unreachable = property(
        lambda _: suspected | PeerSet.from_indices([stopped_peer]), lambda *_: None
    )
    monkeypatch.setattr(Supervisor, "unreachable", unreachable, raising=False)
    simulation.scheduler.advance_time(30)
    simulation.network.lost_types.clear()

    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 10
    assert count_interruptions(simulation) == 0


@pytest.mark.parametrize("peer_count", [2, 5, 20])
@pytest.mark.parametrize("voter_count", [0, 1])
def test_every_disk_can_be_replaced_in_turn_without_a_round(peer_count, voter_count):
    simulation = start_network(peer_count)
    run_round(simulation, range(peer_count))
    admit_votes(simulation, range(voter_count))
    for peer in range(peer_count):
        simulation.wipe_peer(peer)
        start_peers(simulation, [peer])
        simulation.scheduler.advance_time(2)  # for the fsync of what it has fetched

    assert len(run_round(simulation, range(peer_count)).counted) == peer_count


def test_round_with_its_votes_but_too_few_acceptors_says_so():
    simulation = start_network(10)
    admit_votes(simulation, range(6))
    simulation.stop_peers(range(5))
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, 9).progress.reason == "5 peers are reachable; a decision needs 6"


@pytest.mark.parametrize("seed", range(3))
def test_sides_without_a_quorum_ask_for_no_substitute(seed):
    simulation = start_network(96, FIXED_RATES, seed, holders_per_cell=24)
    simulation.network.lost_types.add(TaskResult)
    admit_votes(simulation, range(96))
    cut = Cut(PeerSet.from_indices(range(0, 96, 2)), PeerSet.from_indices(range(1, 96, 2)))
    simulation.network.cuts.append(cut)
    simulation.network.lost_types.clear()
    simulation.scheduler.advance_time(20)  # the proposers have learned of the cut
    requests = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: requests.extend(m for m in frame if isinstance(m, TaskRequest))
    )
    simulation.scheduler.advance_time(40)
    assert {request.is_substitute_allowed for request in requests} == {False}

    message_counts = count_sent_messages(simulation)
    simulation.network.remove_cut(cut)
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 96
    assert message_counts[FragmentsRequest] <= 48 * 24  # one rebuild of each vote of one side


# With it, a round that waits for an absent voter exceeds `TIMEOUT_SECONDS`.
LONG_CLOSE_DELAY = Timing(close_delay_seconds=200, measurement_interval_seconds=0)


def start_network_with_last_voter():
    simulation = start_network(20, LONG_CLOSE_DELAY, straggler_timeout_seconds=400)
    return simulation, simulation.chain.epoch.layout.ranked[-1]


def test_round_does_not_wait_for_a_voter_that_refuses_connections():
    simulation, voter = start_network_with_last_voter()
    simulation.stop_peers([voter])
    simulation.scheduler.advance_time(5)
    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 19


def test_round_waits_for_a_silent_voter_only_once_and_again_after_its_return():
    simulation, voter = start_network_with_last_voter()
    others = set(simulation.nodes) - {voter}
    cut = simulation.cut_off_peers([voter])
    cut.is_buffering = True  # no connection fails
    submit_votes(simulation, others)
    simulation.wait_for_round(1, 300)
    assert run_round(simulation, others).counted.keys() == others

    simulation.scheduler.advance_time(10)
    cut.frames.clear()
    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)
    simulation.scheduler.advance_time(3)
    simulation.network.lost_types.add(Pong)  # the leader's own ping tells it nothing
    submit_votes(simulation, others)
    simulation.scheduler.advance_time(3)
    simulation.network.lost_types.clear()
    assert simulation.last_final_round == 2
    assert len(run_round(simulation, [voter]).counted) == 20


def test_round_waits_for_a_voter_whose_suspicion_is_older_than_the_voting():
    simulation, voter = start_network_with_last_voter()
    process = simulation.nodes[get_status(simulation, voter).cell_leader].process
    simulation.network.lost_types |= {Ping, Pong}
    process.report_failure(voter)
    simulation.scheduler.advance_time(1)
    submit_votes(simulation, set(simulation.nodes) - {voter})
    simulation.scheduler.advance_time(3)
    simulation.network.lost_types.clear()
    assert simulation.last_final_round == 0
    assert len(run_round(simulation, [voter]).counted) == 20


def test_round_waits_for_a_voter_whose_connection_is_reset_once():
    simulation, voter = start_network_with_last_voter()
    admit_votes(simulation, set(simulation.nodes) - {voter})
    simulation.network.fail_connection(get_status(simulation, voter).cell_leader, voter)
    simulation.scheduler.advance_time(3)
    assert simulation.last_final_round == 0
    assert len(run_round(simulation, [voter]).counted) == 20
