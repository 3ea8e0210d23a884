"""The finish time that a status shows, against the time at which a simulated round is final."""

from random import Random

import msgspec
import pytest

from tallynet.runtime.api.bodies import PeerStatus
from tallynet.runtime.api.diagnosis import diagnose_status
from tallynet.runtime.pace import PaceMonitor
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    get_status,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

SERVERS, PHONES = range(3), range(3, 103)
MEAN_SLEEP_SECONDS = 600
TASK_FIELDS = {
    **dict.fromkeys(("probe_count", "class_count", "averaged_probe_count"), 0),
    **dict.fromkeys(("task_digest", "genesis_digest"), ""),
    "storage_error": None,
}


@pytest.mark.parametrize("seed", [1, 2])
def test_estimate_is_near_the_time_at_which_the_round_is_final(monkeypatch, seed):
    members = [build_member(index, is_intermittent=index in PHONES) for index in range(PHONES.stop)]
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=1)
    synchronize_unix_clocks(simulation, monkeypatch)
    scheduler, random, monitor = simulation.scheduler, Random(seed), PaceMonitor()
    simulation.stop_peers(PHONES)
    admit_votes(simulation, SERVERS)
    opened_time = visit_time = scheduler.now
    voters, estimates = (
        set(),
        {"waiting_for_intermittent_peers": [], "waiting_for_confirmations": []},
    )

    while not (status := get_status(simulation, 0)).last_final_round:
        monitor.record_status(status, scheduler.now)
        fields = msgspec.structs.asdict(status) | TASK_FIELDS
        diagnosis = diagnose_status(
            PeerStatus(**fields, pace=monitor.describe_pace(opened_time, [])), scheduler.now
        )
        assert diagnosis.health == "healthy"
        if diagnosis.estimated_final_time is not None:
            estimates[status.cause].append(diagnosis.estimated_final_time)
        visit_time += random.expovariate(len(PHONES) / MEAN_SLEEP_SECONDS)
        scheduler.advance_time(max(0.0, visit_time - scheduler.now))
        start_peers(simulation, [phone := random.choice(PHONES)])
        if phone not in voters and len(voters) + len(SERVERS) < status.progress.quorum:
            admit_votes(simulation, [phone])
            voters.add(phone)
        simulation.stop_peers([phone])

    # With 100 phones, chance alone varies the duration by about 10%.
    duration = scheduler.now - opened_time
    for times in estimates.values():
        later_times = sorted(times[len(times) // 2 :])
        assert later_times[len(later_times) // 2] == pytest.approx(scheduler.now, abs=duration / 4)
