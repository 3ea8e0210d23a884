"""The sizing simulation: its link, transport and CPU models, its checks, and whole fleets."""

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
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation import reference
from tallynet.simulation.scheduler import Scheduler
from tallynet.simulation.sizing import cpu
from tallynet.simulation.sizing.checks import check_round, compute_plurality
from tallynet.simulation.sizing.device import ClientRound
from tallynet.simulation.sizing.fleet import simulate_fleet
from tallynet.simulation.sizing.link import Link
from tallynet.simulation.sizing.model import MOBILE_LINKS, FleetModel, LinkClass, MassFault
from tallynet.simulation.sizing.schedule import assign_links, draw_faults, draw_submit_times
from tallynet.simulation.sizing.scheduler import BucketScheduler
from tallynet.simulation.sizing.trace import Tracer
from tallynet.simulation.sizing.traffic import Frame
from tallynet.simulation.sizing.transport import LIMITS, Transport, Wire
from tallynet.simulation.violation import ViolationError
from tallynet.tally.histogram import Tally

# 5 cells and 3 merge levels.
MODEL = FleetModel(
    peer_count=60,
    settings=Settings(probe_count=240, class_count=50, holders_per_cell=10, merge_radix=2),
    vote_pool_size=7,
    cpu_scale=0,
)
MEGABYTE_LINK = LinkClass(1, 8_000, 8_000, 10)  # 1 byte per microsecond


def generate_vote(round_number, index):
    return np.random.default_rng([round_number, index]).integers(-1, 4, 240, np.int32)


def run_fleet(tracer=None, **changes):
    reports = []
    simulate_fleet(replace(MODEL, **changes), generate_vote, reports.append, tracer)
    return reports


def build_frame(height, byte_count, time):
    return Frame([Pong(height)], bytes(byte_count), time)


class Recorder:
    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.frames = []
        self.failure_times = []
        self.activity_times = []

    def receive_frame(self, sender, frame):
        self.frames.append((self.scheduler.now, frame.messages[0].height))

    def report_activity(self, remote):
        self.activity_times.append(self.scheduler.now)

    def report_failure(self, remote):
        self.failure_times.append(self.scheduler.now)

    def charge_handshake(self):
        pass


def build_network(links, outbound_only=()):
    """Connect peer 0 to every other peer. The time is then 1 s."""
    scheduler = Scheduler()
    wire = Wire(scheduler, Random(0))
    recorders = [Recorder(scheduler) for _ in links]
    wire.transports = [
        Transport(wire, index, Link(link), recorders[index], index not in outbound_only)
        for index, link in enumerate(links)
    ]
    for peer in range(1, len(links)):
        wire.transports[0].connect_peer(peer, 0)
    scheduler.advance_time(1)
    for transport in wire.transports:
        transport.reset_counters()
    return scheduler, wire.transports, recorders


def test_frame_pays_for_headers_both_links_and_both_delays():
    scheduler, (sender, receiver), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.send_frame(1, build_frame(0, 930, 1.0))
    scheduler.advance_time(1)
    assert (sender.link.sent_bytes, receiver.link.sent_bytes) == (930 + 18 + 52, 52)
    assert recorders[1].frames == [(pytest.approx(1 + 0.001 + 0.02 + 0.001), 0)]


def test_first_frame_waits_for_the_handshake():
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 3)
    transports[1].send_frame(2, build_frame(0, 10, 1.0))
    scheduler.advance_time(1)
    assert recorders[2].frames == [(pytest.approx(1 + 2.5 * 0.04, abs=0.001), 0)]


def test_no_frame_is_delivered_after_the_reset_of_its_connection():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.send_frame(1, build_frame(0, 930, 1.0))
    sender.stop()
    scheduler.advance_time(1)
    assert (recorders[1].frames, recorders[1].failure_times) == ([], [pytest.approx(1.02)])


def test_senders_share_the_downlink():
    links = [LinkClass(1, 8_000, 80, 10), MEGABYTE_LINK, MEGABYTE_LINK]
    scheduler, transports, recorders = build_network(links)
    for sender in transports[1:]:
        sender.send_frame(0, build_frame(0, 930, 1.0))
    scheduler.advance_time(1)
    assert [time for time, _ in recorders[0].frames] == pytest.approx([1.121, 1.221])


def test_slow_start_delays_a_large_frame_and_keeps_the_order():
    scheduler, transports, recorders = build_network([LinkClass(1, 10**6, 10**6, 50)] * 2)
    for height, frame_bytes in enumerate([50_000, 10, 10]):
        transports[0].send_frame(1, build_frame(height, frame_bytes, 1.0))
    scheduler.advance_time(1)
    expected_time = pytest.approx(1 + 2 * 0.2 + 0.1, abs=0.001)  # 10, 20 and 5 segments
    assert recorders[1].frames == [(expected_time, height) for height in range(3)]


@pytest.mark.parametrize(
    ("is_silent", "expected_delay"), [(False, 0), (True, LIMITS.unacknowledged_timeout_seconds)]
)
def test_lost_peer_is_reported_after_a_reset_or_a_timeout(is_silent, expected_delay):
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 2)
    transports[1].stop(is_silent)
    transports[0].send_frame(1, build_frame(0, 10, 1.0))
    scheduler.advance_time(60)
    assert recorders[0].failure_times == [pytest.approx(1.02 + expected_delay, abs=0.001)]
    assert recorders[1].frames == []


def test_outbound_only_peer_is_reached_only_over_its_own_connection():
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 3, outbound_only=[0, 2])
    for peer in (0, 2):
        transports[1].send_frame(peer, build_frame(0, 10, 1.0))
    scheduler.advance_time(1)
    assert [len(recorder.frames) for recorder in recorders] == [1, 0, 0]
    assert recorders[1].failure_times == [1.0]


def test_frames_arrive_in_order_at_the_first_retransmission_after_a_heal():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.partitions = 1
    for height in range(2):
        sender.send_frame(1, build_frame(height, 10, scheduler.now))
        scheduler.advance_time(0.5)
    sender.partitions = 0
    scheduler.advance_time(20)
    expected_time = pytest.approx(1.02 + 0.24 * (1 + 2 + 4) + 0.02, abs=0.001)
    assert recorders[1].frames == [(expected_time, 0), (expected_time, 1)]
    assert recorders[0].failure_times == []


def test_half_open_connection_is_replaced_by_a_new_dial():
    scheduler, (first, second), recorders = build_network([MEGABYTE_LINK] * 2)
    first.stop(is_silent=True)
    first.start()
    first.connect_peer(1, 1.0)
    scheduler.advance_time(1)
    assert len(recorders[1].failure_times) == len(recorders[1].activity_times) == 1
    second.send_frame(0, build_frame(7, 10, 2.0))
    scheduler.advance_time(1)
    assert [height for _, height in recorders[0].frames] == [7]


def test_large_frame_is_not_sent_while_its_copy_is_in_transit():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    for delay in (0, 1, 1):
        sender.send_frame(1, build_frame(0, 5_000, scheduler.now))
        scheduler.advance_time(delay)
    assert len(recorders[1].frames) == 2


def test_frame_is_divided_among_its_message_types():
    shares = Frame([Pong(0), Ping(0), Pong(0)], b"", 0).compute_type_shares()
    assert shares == [("Pong", pytest.approx(10 / 16)), ("Ping", pytest.approx(6 / 16))]


def test_idle_connections_above_the_limit_are_closed():
    scheduler, transports, _ = build_network([MEGABYTE_LINK] * (LIMITS.link_count + 11))
    assert transports[0].peak_connection_count == LIMITS.link_count + 10
    scheduler.advance_time(10)
    transports[0].reset_counters()
    assert transports[0].peak_connection_count == LIMITS.link_count


def test_bucket_scheduler_runs_events_in_the_order_of_the_plain_one():
    def record_order(scheduler):
        random, order = Random(0), []

        def handle_event(number):
            order.append((scheduler.now, number))
            if number < 5_000:
                delay = random.choice([0, 0.0001, 0.0005, random.random() / 100])
                scheduler.call_later(delay, handle_event, number + 50)

        for number in range(50):
            scheduler.call_later(0, handle_event, number)
        for _ in range(20):
            scheduler.advance_time(0.1)
        return order

    assert record_order(BucketScheduler()) == record_order(Scheduler())


@pytest.mark.parametrize(("is_cached_by_peer", "expected_seconds"), [(False, 12), (True, 6)])
def test_memoized_call_is_charged_as_on_a_real_peer(
    monkeypatch, is_cached_by_peer, expected_seconds
):
    calls = []
    monkeypatch.setattr(cpu.time, "thread_time", lambda: 3 * len(calls))
    meter = cpu.CpuMeter()
    function = meter.memoize(calls.append, lambda value: value, is_cached_by_peer)
    for peer in (0, 0, 1, 1):
        meter.peer = peer
        function("argument")
    assert (len(calls), meter.read_time()) == (1, expected_seconds)


def test_links_follow_the_weights():
    counts = Counter(assign_links(MODEL, Random(0)))
    assert [counts[link] for link in MOBILE_LINKS] == [12, 30, 18]


def test_plurality_equals_the_naive_tally():
    pool = [generate_vote(1, index) for index in range(3)]
    votes = [pool[index] for index in (2, 0, 2, 1)]
    rows = reference.count_rows([vote.tolist() for vote in votes], 240)
    assert compute_plurality(votes).tolist() == reference.compute_labels(rows)


def test_check_rejects_an_acknowledged_vote_that_is_not_counted():
    vote = Vote(generate_vote(1, 0), b"")
    clients = {peer: ClientRound(1, vote, 0.0, acknowledged_attempt=1) for peer in range(2)}
    check_round(clients, [0, 1], 1)
    check_round(clients, [0], 2)
    with pytest.raises(ViolationError, match="peer 1 is not counted"):
        check_round(clients, [0], 1)


def test_wrong_labels_end_the_run_and_the_patches_are_removed(monkeypatch):
    build_layout, compute_labels = history.build_layout, Tally.compute_labels
    monkeypatch.setattr(Tally, "compute_labels", lambda *args: compute_labels(*args) + 1)
    with pytest.raises(ViolationError, match="wrong labels"):
        run_fleet()
    assert history.build_layout is build_layout
    assert gc.isenabled()


def test_run_without_cpu_time_is_reproducible_and_counts_every_vote():
    reports = run_fleet()
    assert reports == run_fleet()
    assert [(report.participant_count, report.abort_reasons) for report in reports] == [
        (60, [])
    ] * 2
    assert reports[1].sent_bytes.mean == pytest.approx(reports[1].received_bytes.mean, rel=0.01)
    type_bytes = sum(item.sent_bytes for item in reports[1].traffic.values())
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
    faults = draw_faults(model, 1, times, range(100), random)
    peers = [peer for fault in faults for peer in fault.peers]
    assert (max(times.values()), len(set(peers)), len(peers)) == (25, 60, 60)
    assert min(peers) >= 100
    late = [(peer, f.offset_seconds) for f in faults if f.offset_seconds > 15 for peer in f.peers]
    assert len(late) == 20
    assert all(times[peer] < offset for peer, offset in late)


def test_live_fleet_counts_every_undisturbed_vote_and_traces_its_critical_path():
    lines = []
    changes = {"outbound_only_percent": 40, "packet_loss_percent": 0.5, "hints": "wrong"}
    reports = run_fleet(Tracer(lines.append), **LIVE_FLEET, **changes)
    assert [report.missed_undisturbed for report in reports] == [[], []]
    assert sum(line.endswith("\tstart\n") for line in lines) == 60 + 2 * 3
    times = [step.time for step in reports[1].critical_path]
    assert times == sorted(times)
    assert times[-1] == pytest.approx(reports[1].labels_seconds.maximum)


@pytest.mark.parametrize("vote_kind", ["new-probes", "close", "random"])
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
