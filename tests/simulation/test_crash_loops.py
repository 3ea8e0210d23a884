"""One server keeps restarting, with its disk or with an empty one."""

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    start_network,
    start_peers,
    submit_votes,
)


def start_slow_network(members, uplink_kbps):
    genesis = build_genesis(Settings(probe_count=10_000, class_count=32_000), members)
    links = (LinkClass(1, uplink_kbps, 20_000, 10),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=FIXED_RATES, links=links))
    start_peers(simulation, range(len(members)))
    return simulation


def restart_server(simulation, server, uptime_seconds):
    simulation.stop_peers([server])
    simulation.scheduler.advance_time(1)
    simulation.start_peers([server])
    simulation.scheduler.advance_time(uptime_seconds)


def check_round_is_decided(simulation, phones, server, uptime_seconds, timeout_seconds):
    """`phones` vote and stop. The round then waits for the servers, which do not vote."""
    for phone in phones:
        admit_votes(simulation, [phone])
    simulation.stop_peers(phones)
    deadline = simulation.scheduler.now + timeout_seconds
    while simulation.chain.epoch.round_number == 1:
        assert simulation.scheduler.now < deadline
        simulation.wipe_peer(server)
        simulation.start_peers([server])
        simulation.scheduler.advance_time(uptime_seconds)
    simulation.start_peers(phones)
    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() == set(phones)
    simulation.wait_for_catch_up([server], TIMEOUT_SECONDS)


@pytest.mark.parametrize("uptime_seconds", [12, 20, 28])
@pytest.mark.parametrize(("server_count", "server"), [(3, 0), (3, 2), (5, 0), (5, 3)])
def test_round_outlasts_its_straggler_timeout(server_count, server, uptime_seconds):
    indices = range(server_count + 8)
    members = [build_member(index, is_intermittent=index >= server_count) for index in indices]
    simulation = start_network(members, FIXED_RATES)
    check_round_is_decided(simulation, indices[server_count:], server, uptime_seconds, 150)


@pytest.mark.parametrize(
    ("server_count", "server", "uptime_seconds"),
    [(5, 3, 20), (5, 3, 21), (5, 1, 40), (7, 3, 20), (7, 1, 40), (3, 2, 15)],
)
def test_round_outlasts_a_long_recovery(server_count, server, uptime_seconds):
    peer_count, phones = (22, range(7, 21)) if server_count == 7 else (20, range(5, 17))
    members = [build_member(i, 64, is_intermittent=i >= server_count) for i in range(peer_count)]
    simulation = start_slow_network(members, uplink_kbps=64)
    check_round_is_decided(simulation, phones, server, uptime_seconds, 600)


def test_proposer_in_a_crash_loop_loses_its_role():
    simulation = start_slow_network([build_member(i, 32) for i in range(7)], uplink_kbps=32)
    proposer = get_status(simulation, 0).proposer
    submit_votes(simulation, voters := set(range(7)) - {proposer})
    deadline = simulation.scheduler.now + FIXED_RATES.tally_timeout_seconds
    while not simulation.last_final_round:
        assert simulation.scheduler.now < deadline
        restart_server(simulation, proposer, uptime_seconds=5)
    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() == voters
