"""What the earlier attempts of a round cost each later one."""

import pytest

from tallynet.protocol.chain.history import History
from tests.simulation.support import FIXED_RATES, abort_attempt, join_peers, start_network


@pytest.mark.parametrize("is_aborted", [False, True])
def test_join_does_not_rebuild_the_layouts_of_old_heights_without_votes(monkeypatch, is_aborted):
    simulation = start_network(3, FIXED_RATES)
    for _ in range(6):
        join_peers(simulation, 1)
        if is_aborted:
            abort_attempt(simulation)
        simulation.scheduler.advance_time(30)
    epoch = simulation.chain.epoch
    old_heights, rebuilt_heights = range(epoch.round_height, epoch.height), set()
    assert len(old_heights) >= 6
    history = simulation.nodes[0].process.peer._history

    def record_height(height):
        rebuilt_heights.add(height)
        return History.build_epoch(history, height)

    monkeypatch.setattr(history, "build_epoch", record_height)
    join_peers(simulation, 1)
    simulation.scheduler.advance_time(30)

    assert len(rebuilt_heights.intersection(old_heights)) <= 1
