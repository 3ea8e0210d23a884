"""Uplinks on which one vote takes longer than the failure detector's timeout."""

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import start_peers, submit_votes

PEER_COUNT = 8
VOTE_BYTES = 94_000


@pytest.mark.xfail(strict=True, reason="hang-6: pings wait behind data, which is then sent again")
def test_round_on_thin_uplinks_repeats_no_transfer():
    genesis = build_genesis(Settings(), map(build_member, range(PEER_COUNT)))
    links = (LinkClass(1, 128, 100_000, 1),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links))
    start_peers(simulation, range(PEER_COUNT))
    submit_votes(simulation, range(PEER_COUNT))
    transports = simulation.network.transports.values()

    def is_final():
        sent_bytes = sum(transport.link.sent_bytes for transport in transports)
        assert sent_bytes < 15 * VOTE_BYTES * PEER_COUNT
        return all(process.peer.last_final_round for process in simulation.list_processes())

    simulation.wait_until(is_final, 600, "round 1")
