"""Servers whose uplinks cannot carry the pings of their phones."""

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.links import Pong
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    get_status,
    start_network,
    start_peers,
    submit_votes,
)

SERVER_COUNT, PEER_COUNT = 3, 280


def test_servers_with_thin_uplinks_admit_the_small_votes_of_many_phones():
    peers = range(PEER_COUNT)
    members = [
        build_member(i, accepts_inbound=i < SERVER_COUNT, is_intermittent=i >= SERVER_COUNT)
        for i in peers
    ]
    genesis = build_genesis(Settings(probe_count=2, class_count=3), members)
    links = (LinkClass(1, 128, 512, 150),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=FIXED_RATES, links=links))
    start_peers(simulation, peers)
    submit_votes(simulation, peers)

    simulation.wait_for_round(1, TIMEOUT_SECONDS)


def report_delays(simulation, list_peers, duration_seconds, has_loss=False):
    """Have each transport report a long transfer for `list_peers(process)` in every second."""
    for _ in range(duration_seconds):
        for process in simulation.list_processes():
            for peer in list_peers(process):
                process.add_event(
                    "delay", process.peer.handle_transfer_delay, peer, 60, False, has_loss
                )
        simulation.scheduler.advance_time(1)


@pytest.mark.parametrize("has_loss", [False, True])
def test_late_acknowledgements_with_few_pings_are_an_overload_only_with_loss(has_loss):
    simulation, messages = start_network(5, FIXED_RATES), []
    simulation.hooks.on_send.append(lambda _, __, frame: messages.extend(frame))
    submit_votes(simulation, [0])
    report_delays(simulation, lambda process: [process.index], 60, has_loss)

    assert any(item.overload_seconds for item in messages if type(item) is Pong) == has_loss


def test_lasting_delay_hides_no_lost_quorum():
    simulation = start_network(5, FIXED_RATES)
    root = get_status(simulation, 0).proposer
    simulation.scheduler.advance_time(30)
    simulation.cut_off_peers([root])
    report_delays(simulation, lambda _: range(5), 90)

    assert get_status(simulation, root).cause == "no_quorum"


def test_connections_that_an_overload_breaks_cause_no_report_of_a_lost_quorum():
    """The simulated queues drop no packets, so the test drops the root's for 10 s."""
    simulation = start_network(SERVER_COUNT, FIXED_RATES)
    root = get_status(simulation, 0).proposer
    report_delays(simulation, lambda process: [process.index], 30, has_loss=True)
    cut = simulation.cut_off_peers([root])
    simulation.scheduler.call_later(10, simulation.network.remove_cut, cut)
    for server in set(range(SERVER_COUNT)) - {root}:
        simulation.network.fail_connection(root, server)

    for _ in range(300):
        assert get_status(simulation, root).cause == "waiting_for_votes"
        simulation.scheduler.advance_time(0.1)


def test_overload_extends_the_straggler_timeout():
    simulation = start_network(5, FIXED_RATES, straggler_timeout_seconds=30)
    submit_votes(simulation, range(4))
    report_delays(simulation, lambda process: [process.index], 50, has_loss=True)
    assert simulation.last_final_round == 0

    submit_votes(simulation, [4])
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 5
