"""A network without further votes erases those of its last round."""

import pytest

from tallynet.protocol.interface import Table
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    get_status,
    run_round,
    start_network,
    start_peers,
)


@pytest.mark.parametrize(("server_count", "paused_count"), [(4, 1), (10, 3), (12, 4)])
def test_elected_proposer_folds_without_the_delay_of_its_rank(server_count, paused_count):
    """The earlier candidates follow it after their return, and so do not fold either."""
    voter = server_count
    members = [build_member(i, accepts_inbound=i != voter) for i in range(server_count + 1)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(len(members)))
    epoch = simulation.chain.epoch
    candidates = list(dict.fromkeys(epoch.layout.iterate_proposers(epoch.height)))
    paused = [simulation.nodes[peer].process for peer in candidates[:paused_count]]
    for process in paused:
        process.pause()
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])  # its request for a proof of freshness causes an election
    simulation.scheduler.advance_time(FIXED_RATES.retry_delay_seconds)
    for process in paused:
        process.resume()
    simulation.scheduler.advance_time(FIXED_RATES.max_retry_delay_seconds)
    assert get_status(simulation, candidates[0]).proposer == candidates[paused_count]

    def is_erased():
        return not any(node.storage.tables[Table.FRAGMENT] for node in simulation.nodes.values())

    assert not is_erased()
    simulation.wait_until(is_erased, FIXED_RATES.job_timeout_seconds, "the erasure")
