"""Servers whose uplinks cannot carry the pings of their phones."""

from tallynet.protocol.genesis import Settings
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import FIXED_RATES, TIMEOUT_SECONDS, start_peers, submit_votes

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
