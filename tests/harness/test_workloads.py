"""The parameters that move a workload's faults to the end of its voting window."""

import numpy as np
import pytest

from benchmarks.harness.workload import ALL_PROBES
from benchmarks.workloads import load_workload
from benchmarks.workloads.ties import TIED_PROBE_STRIDE

PEER_COUNT = 40
WINDOWS = {"voting_seconds": 36, "min_voting_seconds": 5}
PARAMETERS = {
    "vanishing_voters": WINDOWS | {"late_seconds": 5, "paused_server_share": 0.01},
    "slow_last_voter": WINDOWS | {"silent_share": 0.03, "has_wrong_hints": 1},
    "leaders_lost": {"voting_seconds": 5, "has_large_votes": 1, "server_kbps": 20_000},
}


@pytest.mark.parametrize("name", PARAMETERS)
def test_last_vote_flips_labels_and_faults_are_late(name):
    workload = load_workload(name, PEER_COUNT, 1, PARAMETERS[name])
    votes = workload.generate_votes(3, range(PEER_COUNT), ALL_PROBES)
    assert np.array_equal(workload.generate_votes(3, [7], slice(90, 210)), votes[[7], 90:210])
    submit_times = workload.get_submit_times(3)
    for column in votes[:, : 10 * TIED_PROBE_STRIDE : TIED_PROBE_STRIDE].T:
        last_voter = np.where(column >= 0, submit_times, -1).argmax()
        earlier_votes = np.delete(column, last_voter)
        assert np.bincount(column[column >= 0]).argmax() == column[last_voter]
        assert np.bincount(earlier_votes[earlier_votes >= 0]).argmax() != column[last_voter]
    offsets = [fault.offset_seconds for fault in workload.faults if fault.round_number == 3]
    assert submit_times.max() - 5 <= min(offsets) <= max(offsets) <= submit_times.max() + 1


def test_three_rounds_cover_the_range_of_windows():
    workload = load_workload("live_fleet_control", 10, 1, WINDOWS)
    windows = sorted(workload.get_submit_times(number).max() for number in (1, 2, 3))
    assert windows == pytest.approx([5, 13.4, 36], abs=0.1)
