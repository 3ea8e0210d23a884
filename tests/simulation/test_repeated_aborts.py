"""What the earlier attempts of a round cost each later one."""

from tallynet.protocol.chain.history import History
from tests.simulation.support import FIXED_RATES, join_peers, start_network


def test_join_does_not_rebuild_the_layouts_of_old_attempts_without_votes(monkeypatch):
    simulation = start_network(3, FIXED_RATES)
    for _ in range(6):
        join_peers(simulation, 1)
        simulation.scheduler.advance_time(30)
    old_heights, rebuilt_heights = simulation.chain.epoch.aborted_heights, set()
    history = simulation.nodes[0].process.peer._history

    def record_height(height):
        rebuilt_heights.add(height)
        return History.build_epoch(history, height)

    monkeypatch.setattr(history, "build_epoch", record_height)
    join_peers(simulation, 1)
    simulation.scheduler.advance_time(30)

    assert len(rebuilt_heights.intersection(old_heights)) <= 1
