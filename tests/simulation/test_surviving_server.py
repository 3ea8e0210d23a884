"""ops-102: a recovery does not give up a round that a running phone has."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    cut_links,
    get_status,
    run_round,
    start_network,
    submit_recovery,
)

SERVERS, PHONE = range(32), 32


def lose_servers(survivor):
    """Return the process of `survivor`, which lacks the round that only the phone has."""
    members = [build_member(i, accepts_inbound=i != PHONE) for i in range(PHONE + 1)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=4)
    simulation.stop_peers([survivor])
    run_round(simulation, {*SERVERS, PHONE} - {survivor})
    simulation.scheduler.advance_time(10)
    simulation.stop_peers(set(SERVERS) - {survivor})
    simulation.scheduler.advance_time(40)
    simulation.start_peers([survivor])
    return simulation, simulation.nodes[survivor].process


@pytest.mark.parametrize("survivor", [3, 14, 25])
def test_isolated_phone_finds_the_surviving_server_within_a_minute(survivor):
    simulation, process = lose_servers(survivor)
    simulation.wait_until(lambda: process.peer.last_decided_round == 1, 60, "round 1")


def test_recovery_waits_for_the_decisions_that_a_phone_has_announced():
    simulation, process = lose_servers(0)
    phone = simulation.nodes[PHONE].process.peer
    ping = phone.tag_message(Ping(simulation.chain.epoch.height))
    process.call_peer(process.peer.handle_message, PHONE, ping)
    removals = tuple(simulation.sign_change(Removal(server)) for server in SERVERS[1:])
    plan = RecoveryPlan(PeerSet.from_indices(SERVERS[1:]), removals, ())

    assert f"peer {PHONE} has later" in process.call_peer(process.peer.submit_recovery, plan)

    simulation.wait_until(lambda: process.peer.last_decided_round == 1, 60, "round 1")
    assert process.call_peer(process.peer.submit_recovery, plan) == ""


def test_recovery_waits_for_the_decisions_that_another_survivor_is_fetching():
    phone, lost_servers = 7, range(2, 7)
    simulation = start_network([build_member(i, accepts_inbound=i != phone) for i in range(8)])
    simulation.stop_peers([0, 1])
    run_round(simulation, [*lost_servers, phone])
    simulation.stop_peers(lost_servers)
    cut_links(simulation, [phone], [0])

    def delay_pages(_process, _destination, frame):
        for index, message in enumerate(frame):
            if type(message) is HistoryPage:
                frame[index] = Pong(message.height, chain_tag=message.chain_tag)

    simulation.hooks.on_send.insert(0, delay_pages)
    simulation.start_peers([0, 1])
    simulation.scheduler.advance_time(60)
    removals = tuple(simulation.sign_change(Removal(server)) for server in lost_servers)
    plan = RecoveryPlan(PeerSet.from_indices(lost_servers), removals, ())
    process = simulation.nodes[0].process
    height = get_status(simulation, 0).height
    for _ in range(40):
        process.call_peer(process.peer.submit_recovery, plan)
        process.request_flush()
        simulation.scheduler.advance_time(1)

    assert get_status(simulation, 0).height == get_status(simulation, 1).height == height

    simulation.hooks.on_send.remove(delay_pages)
    for _ in range(20):
        submit_recovery(simulation, 0, lost_servers)
        simulation.scheduler.advance_time(1)
        if process.peer.last_decided_round:
            break
    assert process.peer.last_decided_round == 1
