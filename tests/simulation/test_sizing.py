"""The sizing simulation: its schedule, its CPU model, and whole fleets."""

import gc
from collections import Counter
from dataclasses import replace
from math import inf
from random import Random

import numpy as np
import pytest
from click.testing import CliRunner

from tallynet.cli.main import main
from tallynet.protocol.chain import history
from tallynet.protocol.genesis import Settings
from tallynet.simulation.link import MOBILE_LINKS, UNLIMITED_LINK
from tallynet.simulation.machine import Machine, MachineClass
from tallynet.simulation.scheduler import Scheduler
from tallynet.simulation.sizing import sharing
from tallynet.simulation.sizing.fleet import simulate_fleet
from tallynet.simulation.sizing.model import FleetModel, MassFault
from tallynet.simulation.sizing.schedule import assign_links, draw_outages, draw_submit_times
from tallynet.simulation.violation import ViolationError
from tallynet.tally.histogram import Tally

# 5 cells and 3 merge levels.
MODEL = FleetModel(
    peer_count=60,
    settings=Settings(probe_count=240, class_count=50, holders_per_cell=10, merge_radix=2),
    vote_pool_size=7,
    cpu_scale=0,
)


def generate_vote(round_number, index):
    return np.random.default_rng([round_number, index]).integers(-1, 4, 240, np.int32)


def run_fleet(write_trace_line=None, **changes):
    reports = []
    simulate_fleet(replace(MODEL, **changes), generate_vote, reports.append, write_trace_line)
    return reports


def test_jobs_share_the_cores_equally():
    scheduler, end_times = Scheduler(), []
    machine = Machine(scheduler, MachineClass(core_count=2))
    for start_time, cpu_seconds in [(0, 2), (0, 2), (0, 5), (1.5, 0.5)]:
        arguments = cpu_seconds, lambda: end_times.append(scheduler.now)
        scheduler.call_later(start_time, machine.run_job, *arguments)
    scheduler.advance_time(10)
    # A job has 2/3 of a core until 1.5 s, 1/2 until 2.5 s, 2/3 until 3.25 s, and then a whole one.
    assert end_times == pytest.approx([2.5, 3.25, 3.25, 6.25])


@pytest.mark.parametrize(("is_cached_by_peer", "expected_seconds"), [(False, 12), (True, 6)])
def test_memoized_call_is_charged_as_on_a_real_peer(
    monkeypatch, is_cached_by_peer, expected_seconds
):
    calls = []
    monkeypatch.setattr(sharing.time, "thread_time", lambda: 3 * len(calls))
    meter = sharing.CpuMeter()
    function = meter.memoize(calls.append, lambda value: value, is_cached_by_peer)
    for peer in (0, 0, 1, 1):
        meter.read_time(peer)
        function("argument")
    assert (len(calls), meter.read_time(0)) == (1, expected_seconds)


def test_links_follow_the_weights():
    counts = Counter(assign_links(MOBILE_LINKS, 60, Random(0)))
    assert [counts[link] for link in MOBILE_LINKS] == [12, 30, 18]


def test_wrong_labels_end_the_run_and_the_patches_are_removed(monkeypatch):
    build_layout, compute_labels = history.build_layout, Tally.compute_labels
    monkeypatch.setattr(Tally, "compute_labels", lambda *args: compute_labels(*args) + 1)
    with pytest.raises(ViolationError, match="wrong labels"):
        run_fleet()
    assert history.build_layout is build_layout
    assert gc.isenabled()


def test_run_without_cpu_time_is_reproducible_and_counts_every_vote():
    reports = run_fleet()
    assert list(map(vars, reports)) == list(map(vars, run_fleet()))
    assert [(report.participant_count, report.abort_reasons) for report in reports] == [
        (60, [])
    ] * 2
    assert reports[1].sent_bytes.mean == pytest.approx(reports[1].received_bytes.mean, rel=0.01)
    type_bytes = sum(1000 * kb for (_, key), kb in reports[1].traffic.items() if key == "KB out")
    assert type_bytes == pytest.approx(60 * reports[1].sent_bytes.mean, rel=0.01)
    assert list(reports[1].milestones)[1:] == ["last cell closed", "proposed", "chosen"]
    assert sorted(reports[1].milestones.values()) == list(reports[1].milestones.values())
    assert reports[1].acknowledgement_seconds.maximum < reports[1].labels_seconds.p50


@pytest.mark.parametrize(
    "changes",
    [
        {"sync_seconds": 0.2},
        {"links": MOBILE_LINKS[:1]},
        {"cpu_scale": 100},
        {"packet_loss_percent": 10},
    ],
)
def test_slower_device_delays_the_labels(changes):
    (baseline,), (slower,) = run_fleet(round_count=1), run_fleet(round_count=1, **changes)
    assert slower.labels_seconds.p99 > baseline.labels_seconds.p99


def test_peers_that_share_a_core_get_their_labels_later():
    (own,), (shared,) = (
        run_fleet(round_count=1, cpu_scale=1, links=(UNLIMITED_LINK,), machines=machines)
        for machines in ((), (MachineClass(),))
    )
    assert shared.labels_seconds.p99 > 2 * own.labels_seconds.p99


@pytest.mark.parametrize("action", ["kill", "vanish"])
def test_survivors_get_verified_labels_after_a_loss(action):
    _, report = run_fleet(mass_faults=(MassFault(2, action, 30, 50, inf),))
    assert report.absent_count == 18
    assert report.participant_count >= 36


@pytest.mark.parametrize("is_silent", [False, True])
def test_peers_that_slept_through_a_round_vote_in_the_next(is_silent):
    reports = run_fleet(round_count=3, churn_percent=5, is_churn_silent=is_silent)
    assert [(report.participant_count, report.absent_count) for report in reports] == [(57, 3)] * 3


def test_halves_of_a_partition_get_their_labels_after_the_heal():
    (report,) = run_fleet(round_count=1, mass_faults=(MassFault(1, "partition", 50, 0, 30),))
    assert report.milestones["last recovery"] == pytest.approx(30)
    assert report.milestones["chosen"] > 30


LIVE_FLEET = {
    "voting_seconds": 25,
    "restart_percent": 5,
    "early_dropout_percent": 5,
    "late_dropout_percent": 5,
}


def test_dropouts_are_disjoint_and_late_ones_have_voted():
    model, random = replace(MODEL, peer_count=400, **LIVE_FLEET), Random(0)
    times = draw_submit_times(model, range(400), random)
    faults = draw_outages(model, 1, times, range(100), random)
    peers = [peer for fault in faults for peer in fault.peers]
    assert (max(times.values()), len(set(peers)), len(peers)) == (25, 60, 60)
    assert min(peers) >= 100
    late = [(peer, f.offset_seconds) for f in faults if f.offset_seconds > 15 for peer in f.peers]
    assert len(late) == 20
    assert all(times[peer] < offset for peer, offset in late)


def test_live_fleet_counts_every_undisturbed_vote_and_traces_its_critical_path():
    lines = []
    changes = {"outbound_only_percent": 40, "packet_loss_percent": 0.5, "hints": "wrong"}
    reports = run_fleet(lines.append, **LIVE_FLEET, **changes)
    assert [report.missed_undisturbed for report in reports] == [[], []]
    assert sum(line.endswith("\tstart\n") for line in lines) == 60 + 2 * 3
    times = [step.time for step in reports[1].critical_path]
    assert times == sorted(times)
    assert times[-1] == pytest.approx(reports[1].labels_seconds.maximum)


@pytest.mark.parametrize("vote_kind", ["new-probes", "close", "sparse", "random"])
def test_options_override_the_workload(vote_kind):
    arguments = f"--peers 5 --probes 500 --rounds 1 --workload keyboard --votes {vote_kind}"
    result = CliRunner().invoke(main, ["simulate-fleet", *arguments.split()])
    assert result.exit_code == 0, result.output
    assert result.output.count("(simulated): 5 participants") == 1


@pytest.mark.parametrize("peer_count", [1, 5])
def test_command_labels_every_round_as_simulated(peer_count):
    arguments = f"--peers {peer_count} --probes 500 --link 1 1000 5000 30 --lose 30 --traffic"
    result = CliRunner().invoke(main, ["simulate-fleet", *arguments.split()])
    assert result.exit_code == 0, result.output
    assert result.output.count(f"(simulated): {peer_count} participants") == 3


@pytest.mark.parametrize(
    "arguments",
    [
        "",
        "--peers 0",
        "--peers 5 --lose 41",
        "--peers 5 --rounds 0",
        "--peers 5 --cpu-scale nan",
        "--peers 5 --churn 20 --lose 30",
    ],
)
def test_command_refuses_invalid_options(arguments):
    assert CliRunner().invoke(main, ["simulate-fleet", *arguments.split()]).exit_code == 2
