"""ops-102: a recovery does not give up a round that a running phone has."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.simulation.scenario import build_member
from tests.simulation.support import FIXED_RATES, run_round, start_network

SERVERS, PHONE = range(32), 32


def lose_servers(survivor):
    """Return the process of `survivor`, which lacks the round that only the phone has."""
    members = [build_member(i, is_intermittent=i == PHONE) for i in range(PHONE + 1)]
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
