"""Data that exceeds the frame limit. The limit is scaled down with the task."""

import pytest

from tallynet.simulation.scenario import build_member
from tests.simulation.support import FIXED_RATES, TIMEOUT_SECONDS, run_round, start_network

PROBE_COUNT, CLASS_COUNT = 2_000, 32_000
MAX_FRAME_BYTES = 40_000  # 10 votes
PEER_COUNT = 50


def start_fleet(server_count, **settings):
    members = [build_member(i, is_intermittent=i >= server_count) for i in range(PEER_COUNT)]
    simulation = start_network(
        members, FIXED_RATES, probe_count=PROBE_COUNT, class_count=CLASS_COUNT, **settings
    )
    simulation.network.max_frame_bytes = MAX_FRAME_BYTES
    return simulation


def run_staggered_round(simulation):
    for peer in range(PEER_COUNT - 1):
        simulation.clients[peer].submit_vote(1)
        simulation.scheduler.advance_time(0.25)
    return run_round(simulation, [PEER_COUNT - 1])


@pytest.mark.xfail(strict=True, reason="hang-5: a TaskResult is one frame")
def test_tally_above_the_frame_limit_is_readable():
    simulation = start_fleet(5)
    run_staggered_round(simulation)
    simulation.clients[PEER_COUNT - 1].read_tally(1, range(PROBE_COUNT))
    simulation.wait_for_answers(TIMEOUT_SECONDS)


@pytest.mark.xfail(strict=True, reason="hang-5: a TaskResult is one frame")
def test_partial_tallies_above_the_frame_limit_are_merged():
    simulation = start_fleet(6, holders_per_cell=3)
    assert len(simulation.chain.epoch.layout.cells) == 2
    assert len(run_staggered_round(simulation).counted) == PEER_COUNT
