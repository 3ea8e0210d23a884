"""The status names the cause whenever the network cannot progress, also while it is idle."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.messages.dispersal import CellView
from tallynet.protocol.messages.monitoring import Heartbeat, HeartbeatReply
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    cut_links,
    get_status,
    list_running_peers,
    run_round,
    start_network,
    start_peers,
    submit_votes,
    synchronize_unix_clocks,
)

SETTLING_SECONDS = 90  # virtual; a count needs one heartbeat for each level to reach the leaves


def start_fleet(server_count, phone_count):
    members = [
        replace(build_member(index), accepts_inbound=index < server_count)
        for index in range(server_count + phone_count)
    ]
    return start_network(members)


def collect_views(simulation, peers):
    statuses = [get_status(simulation, peer) for peer in peers]
    return {(status.cause, status.progress.reachable_count) for status in statuses}


@pytest.mark.parametrize("is_silent", [False, True], ids=["stopped", "cut_off"])
@pytest.mark.parametrize("seed", range(3))
def test_idle_peers_report_a_lost_quorum_and_its_return(seed, is_silent):
    simulation = start_fleet(24, 36)
    lost = Random(seed).sample(range(60), 30)
    others = sorted(set(range(60)) - set(lost))
    assert collect_views(simulation, others) == {("waiting_for_votes", 60)}

    cut = simulation.cut_off_peers(lost) if is_silent else simulation.stop_peers(lost)
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert collect_views(simulation, others) == {("no_quorum", 30)}
    reason = get_status(simulation, others[0]).progress.reason
    assert reason == "30 peers are reachable; a decision needs 36"

    simulation.network.cuts.remove(cut) if is_silent else start_peers(simulation, lost)
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert collect_views(simulation, range(60)) == {("waiting_for_votes", 60)}


def test_loss_of_the_inner_nodes_raises_no_false_alarm():
    simulation = start_fleet(60, 0)
    simulation.cut_off_peers(lost := list(simulation.chain.epoch.layout.ranked[:18]))
    others = sorted(set(range(60)) - set(lost))
    for _ in range(SETTLING_SECONDS):
        simulation.scheduler.advance_time(1)
        assert {cause for cause, _ in collect_views(simulation, others)} == {"waiting_for_votes"}
    assert collect_views(simulation, others) == {("waiting_for_votes", 42)}


def test_phones_without_a_server_report_their_isolation_and_their_votes():
    simulation = start_fleet(2, 30)
    simulation.stop_peers([0, 1])
    submit_votes(simulation, range(2, 32))
    simulation.scheduler.advance_time(20)
    statuses = [get_status(simulation, peer) for peer in list_running_peers(simulation)]
    assert {(status.cause, status.vote) for status in statuses} == {("isolated", "pending")}


def test_idle_phone_sends_and_receives_one_message_per_interval():
    simulation = start_fleet(4, 26)
    simulation.scheduler.advance_time(60)
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(100)
    assert counts.keys() == {Heartbeat, HeartbeatReply}
    assert counts[Heartbeat] == counts[HeartbeatReply] <= 10 * 30


def test_any_peer_learns_who_has_not_voted_and_who_is_unreachable():
    simulation = start_fleet(10, 10)
    admit_votes(simulation, [0, 1, 12])
    simulation.stop_peers([3, 15])
    simulation.scheduler.advance_time(20)
    process, replies = simulation.nodes[19].process, []

    def fetch_attendance():
        replies.append(process.peer.requests.fetch_attendance(process.clock.read_time()))
        process.request_flush()
        return replies[-1] is not None

    simulation.wait_until(fetch_attendance, TIMEOUT_SECONDS, "the attendance")
    assert (list(replies[-1].admitted), list(replies[-1].unreachable)) == ([0, 1, 12], [3, 15])


def start_intermittent_fleet(always_on_count, peer_count):
    """Return a simulation in which the intermittent peers have stopped."""
    members = [build_member(i, is_intermittent=i >= always_on_count) for i in range(peer_count)]
    simulation = start_network(members)
    simulation.stop_peers(range(always_on_count, peer_count))
    return simulation


@pytest.mark.parametrize("is_voting", [False, True], ids=["idle", "voting"])
def test_offline_intermittent_peers_differ_from_an_outage_of_the_always_on_peers(is_voting):
    simulation = start_intermittent_fleet(10, 30)
    admit_votes(simulation, range(10) if is_voting else [])
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert collect_views(simulation, range(10)) == {("waiting_for_intermittent_peers", 10)}
    status = get_status(simulation, 0)
    assert (status.always_on_count, status.decision_quorum, status.progress.quorum) == (10, 6, 18)

    simulation.stop_peers(range(5, 10))
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert collect_views(simulation, range(5)) == {("no_quorum", 5)}
    reason = get_status(simulation, 0).progress.reason
    assert reason == "5 of 10 always-on peers are reachable; a decision needs 6"


def test_always_on_peers_that_can_supply_the_quorum_wait_for_their_own_votes():
    simulation = start_intermittent_fleet(6, 10)
    assert {cause for cause, _ in collect_views(simulation, range(6))} == {"waiting_for_votes"}


def test_quorum_time_is_estimated_from_the_arrivals_and_causes_no_message(monkeypatch):
    simulation = start_intermittent_fleet(5, 40)
    synchronize_unix_clocks(simulation, monkeypatch)
    progresses, start_time = set(), simulation.scheduler.now

    def record_frame(process, destination, frame):
        progresses.update(m.status.progress for m in frame if isinstance(m, CellView) and m.status)

    simulation.hooks.on_send.append(record_frame)
    admit_votes(simulation, range(5))
    # The expected times of 35 votes, each of which arrives at a rate of 1 in 500 s.
    vote_times = [start_time + 500 * math.log(35.5 / (34.5 - index)) for index in range(19)]
    for peer, vote_time in enumerate(vote_times[:12], start=5):
        simulation.scheduler.advance_time(vote_time - simulation.scheduler.now)
        start_peers(simulation, [peer])
        admit_votes(simulation, [peer])
        simulation.stop_peers([peer])
    remaining_seconds = vote_times[-1] - simulation.scheduler.now
    simulation.scheduler.advance_time(2 * remaining_seconds)  # no further vote arrives

    estimate = get_status(simulation, 0).progress.estimated_quorum_time
    assert estimate == pytest.approx(vote_times[-1], abs=remaining_seconds / 4)
    estimates = {(item.vote_count, item.estimated_quorum_time) for item in progresses}
    assert len(estimates) == len({item.vote_count for item in progresses})


@pytest.mark.parametrize(("server_count", "is_silent"), [(5, False), (7, True), (40, False)])
def test_untrusted_quorum_is_reported_before_the_first_vote(server_count, is_silent):
    simulation = start_intermittent_fleet(server_count, 3 * server_count)
    quorum = get_status(simulation, 0).decision_quorum
    ready, wiped = range(server_count // 2), range(server_count // 2, quorum)
    lost = range(quorum, server_count)
    cut = simulation.cut_off_peers(lost) if is_silent else simulation.stop_peers(lost)
    simulation.stop_peers(wiped)
    for peer in wiped:
        simulation.wipe_peer(peer)
    simulation.start_peers(wiped)
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert collect_views(simulation, ready) == {("no_quorum", quorum)}
    assert "can vouch for their disks" in get_status(simulation, 0).progress.reason

    # Without the requests of `wiped`, a cut that heals causes no poll.
    simulation.stop_peers(wiped)
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    simulation.network.cuts.remove(cut) if is_silent else start_peers(simulation, [*wiped, *lost])
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert {cause for cause, _ in collect_views(simulation, ready)} == {
        "waiting_for_intermittent_peers"
    }


@pytest.mark.parametrize(
    ("server_count", "outbound_only_count", "gap_seconds"),
    [(3, 0, 4), (5, 0, 5), (4, 3, 0.2), (12, 0, 2)],
)
@pytest.mark.parametrize("seed", range(6))
def test_no_ready_peer_denies_the_quorum_after_a_restart_of_all(
    seed, server_count, outbound_only_count, gap_seconds
):
    simulation = start_fleet(server_count, outbound_only_count)
    peers = list(simulation.nodes)
    simulation.stop_peers(peers)
    Random(seed).shuffle(peers)

    def check_statuses(seconds):
        for _ in range(round(seconds / 0.05)):
            simulation.scheduler.advance_time(0.05)
            statuses = [get_status(simulation, peer) for peer in list_running_peers(simulation)]
            assert not {s.cause for s in statuses if s.state == "ready"} - {"waiting_for_votes"}

    for peer in peers:
        simulation.nodes[peer].storage.origin = DiskOrigin.UNVERIFIED
        simulation.start_peers([peer])
        check_statuses(gap_seconds)
    check_statuses(15)
    assert all(map(simulation.is_caught_up, peers))


def test_proposer_shows_the_votes_before_it_announces_them():
    simulation = start_fleet(7, 9)
    admit_votes(simulation, range(7, 12))
    simulation.scheduler.advance_time(1)
    assert get_status(simulation, get_status(simulation, 0).proposer).progress.vote_count == 5


def test_record_names_a_cohort_without_a_participant():
    members = [replace(build_member(i), cohort="ja" if i == 6 else "es") for i in range(7)]
    simulation = start_network(members)
    simulation.stop_peers([6])
    run_round(simulation, range(6))
    assert simulation.nodes[0].process.peer.requests.get_record(1).absent_cohorts == ["ja"]


@pytest.mark.parametrize(
    ("seed", "server_count", "core", "cuts"),
    [
        (170, 7, [0, 2, 4, 5, 6], {2: [1, 3], 3: [5, 6]}),
        (169, 7, [0, 1, 2, 4, 6], {3: [1, 2, 4, 5, 6], 5: [1, 2, 4]}),
    ],
)
def test_server_borrows_the_count_of_a_root_that_it_misses_until_the_quorum_is_lost(
    seed, server_count, core, cuts
):
    simulation = start_network(server_count, FIXED_RATES, seed)
    for peer, others in cuts.items():
        cut_links(simulation, [peer], others)
        cut_links(simulation, others, [peer])
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert {cause for cause, _ in collect_views(simulation, core)} == {"waiting_for_votes"}

    simulation.cut_off_peers([*set(range(server_count)) - set(core), core[0]])
    simulation.scheduler.advance_time(SETTLING_SECONDS)
    assert {cause for cause, _ in collect_views(simulation, core[1:])} == {"no_quorum"}
