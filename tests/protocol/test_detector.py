"""The failure detector alone. Times follow from `Timing`, so that they can be tuned."""

import math
from random import Random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.health import (
    EXITED,
    MISSING,
    OVERDUE,
    SUSPECTED,
    HealthEvent,
    HealthTable,
)
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.links import Ping, Pong
from tests.protocol.support import PeerParts

TICK_SECONDS = Timing().tick_interval_seconds
SUSPICION_SECONDS = Timing().ping_interval_seconds + Timing().ping_timeout_seconds


@pytest.fixture
def parts():
    return PeerParts()


def run_ticks(parts, seconds, watched=(), responsive=()):
    """Watch the peers on each tick. Return the pinged peers, of which `responsive` ones answer."""
    pinged, end_time = [], parts.clock.now + seconds
    while parts.clock.now < end_time:
        for peer in watched:
            parts.detector.watch_peer(peer)
        parts.begin_check(parts.clock.now + TICK_SECONDS)
        parts.detector.check_timeouts()
        for peer, message in parts.take_messages():
            assert type(message) is Ping
            pinged.append(peer)
            if peer in responsive:
                parts.detector.record_message(peer)
    return pinged


def test_only_a_watched_and_silent_peer_is_suspected_and_not_before_the_timeout(parts):
    pinged = run_ticks(parts, SUSPICION_SECONDS - TICK_SECONDS, watched=[0, 1, 2], responsive=[2])
    assert (set(pinged), list(parts.detector.suspected)) == ({1, 2}, [])
    run_ticks(parts, 2 * TICK_SECONDS, watched=[0, 1, 2], responsive=[2])
    assert list(parts.detector.suspected) == [1]


def test_peer_that_sends_other_messages_is_never_pinged(parts):
    for _ in range(50):
        parts.detector.record_message(1)
        assert run_ticks(parts, TICK_SECONDS, watched=[1]) == []


def test_watch_that_is_not_renewed_ends(parts):
    parts.detector.watch_peer(1)
    run_ticks(parts, parts.timing.ping_interval_seconds + TICK_SECONDS)
    assert run_ticks(parts, 10 * SUSPICION_SECONDS) == []
    assert not parts.detector.suspected


def test_pause_of_this_process_makes_no_peer_suspected(parts):
    assert run_ticks(parts, SUSPICION_SECONDS - TICK_SECONDS, watched=[1])
    parts.begin_check(parts.clock.now + 100)
    parts.detector.check_timeouts()
    assert parts.detector.watch_peer(1)


def test_failure_and_return_each_start_a_session(parts):
    detector = parts.detector
    sessions = {detector.get_session(1)}
    detector.handle_connection_failure(1)
    sessions.add(detector.get_session(1))
    assert detector.select_peer([1, 2]) == 2
    assert [peer for peer, _ in parts.take_messages()] == [1, 2]  # each is pinged at once
    detector.record_message(1)
    sessions.add(detector.get_session(1))
    assert (detector.select_peer([1, 2]), len(sessions)) == (1, 3)


@pytest.mark.parametrize("is_suspected", [False, True])
def test_ping_shows_its_sender_as_reachable_unless_it_cannot_receive(parts, is_suspected):
    parts.detector.handle_connection_failure(1)
    parts.detector.handle_ping(1, Ping(1, is_suspected))
    assert [(peer, type(message)) for peer, message in parts.take_messages()] == [(1, Pong)]
    assert (1 in parts.detector.suspected) == is_suspected


def test_timeouts_of_consecutive_silent_candidates_overlap(parts):
    while parts.detector.select_peer(range(1, 10)) != 4:
        run_ticks(parts, TICK_SECONDS, responsive=[4])
        assert parts.clock.now < 2 * SUSPICION_SECONDS


def test_substitute_keeps_its_work_until_the_first_candidate_returns(parts):
    detector = parts.detector
    detector.handle_connection_failure(1)
    assert detector.select_substitute([1, 2, 3], current=3) == 3
    detector.record_message(1)
    assert detector.select_substitute([1, 2, 3], current=3) == 1


def test_shared_suspicion_yields_to_a_recent_message_and_expires(parts):
    detector = parts.detector
    detector.record_message(2)
    detector.adopt_suspicions(PeerSet.from_indices([0, 1, 2, 3]))
    assert [detector.watch_peer(peer) for peer in (0, 1, 2)] == [True, False, True]
    run_ticks(parts, parts.timing.demand_lease_seconds + TICK_SECONDS)
    assert detector.watch_peer(3)


def test_shared_suspicion_of_a_peer_that_has_returned_is_ignored(parts):
    parts.detector.handle_connection_failure(1)
    parts.detector.record_message(1)
    run_ticks(parts, SUSPICION_SECONDS)
    parts.detector.adopt_suspicions(PeerSet.from_indices([1]))
    assert parts.detector.watch_peer(1)


def test_lag_of_this_process_lengthens_the_hedge_timeout_for_a_while(parts):
    detector = parts.detector
    detector.record_message(1)
    detector.start_round_trip(1)
    detector.end_round_trip(1)
    timeouts = [detector.hedge_timeout_seconds]
    for lag_seconds in (0.01, 0.1, 3_600):
        detector.record_lag(lag_seconds)
        timeouts.append(detector.hedge_timeout_seconds)
    parts.begin_check(parts.clock.now + 600)
    detector.record_lag(0)

    assert timeouts[0] == timeouts[1] == detector.hedge_timeout_seconds
    assert timeouts[1] < timeouts[2] < timeouts[3] == parts.timing.initial_hedge_timeout_seconds


def test_check_that_is_requested_for_a_past_time_is_not_late(parts):
    parts.begin_check(parts.clock.now + 100)
    parts.clock.schedule_check(parts.clock.now - 50)
    parts.clock.advance_time(parts.clock.now + 0.25)
    assert parts.clock.begin_check() == 0.25


def run_checks(parts, is_done, responsive=()):
    """Run each check when it is due until `is_done()`. `responsive` peers answer pings at once."""
    while not is_done():
        for peer, _ in parts.take_messages():
            if peer in responsive:
                parts.detector.record_message(peer)
        parts.begin_check(parts.clock.deadline)
        parts.detector.check_timeouts()


def test_hedge_timeouts_of_consecutive_silent_candidates_overlap(parts):
    run_checks(parts, lambda: parts.detector.select_peer(range(1, 10), 0) == 4, responsive=[4])

    assert list(parts.detector.overdue) == [1, 2, 3]
    assert parts.clock.now < 3 * parts.timing.initial_hedge_timeout_seconds


def test_substitute_of_a_failed_candidate_is_pinged_at_once(parts):
    parts.detector.handle_connection_failure(1)
    run_checks(parts, lambda: parts.detector.select_peer(range(1, 10)) == 6, responsive=[6])

    assert parts.clock.now < SUSPICION_SECONDS


def test_responsive_first_candidate_causes_no_ping_of_a_later_one(parts):
    for _ in range(20):
        assert parts.detector.select_peer(range(1, 10), 0) == 1
        for peer, _ in parts.take_messages():
            assert peer == 1
            parts.detector.record_message(peer)
        parts.begin_check(parts.clock.now + TICK_SECONDS)


def test_probes_of_several_peers_run_in_parallel(parts):
    run_checks(parts, lambda: parts.detector.probe_peers([1, 2, 3], 0), responsive=[2])

    assert list(parts.detector.overdue) == [1, 3]
    assert parts.clock.now == parts.timing.initial_hedge_timeout_seconds


def test_indices_of_the_health_table_agree_with_its_records():
    table, random = HealthTable(), Random(0)
    for now in range(2_000):
        table.apply_event(random.randrange(4), random.choice(list(HealthEvent)), now)
        states = {peer: table.get_record(peer).state for peer in range(4)}
        for peers, expected_states in (
            (table.overdue, {OVERDUE}),
            (table.missing, {MISSING}),
            (table.suspected, {MISSING, SUSPECTED, EXITED}),
            (table.exited, {EXITED}),
        ):
            assert set(peers) == {peer for peer in states if states[peer] in expected_states}


SERVERS = range(1, 41)


def run_pings(parts, seconds, answer_delays):
    """Watch `SERVERS`. Each answers after its delay in `answer_delays`, or never."""
    answer_times, end_time = {}, parts.clock.now + seconds
    while parts.clock.now < end_time:
        for peer in SERVERS:
            parts.detector.watch_peer(peer)
        parts.detector.check_timeouts()
        for peer, _ in parts.take_messages():
            answer_times.setdefault(peer, parts.clock.now + answer_delays.get(peer, math.inf))
        parts.begin_check(parts.clock.now + 0.125)
        for peer in [peer for peer, time in answer_times.items() if time <= parts.clock.now]:
            del answer_times[peer]
            parts.detector.record_message(peer)


@pytest.mark.parametrize(
    ("answer_delays", "expected_peers"),
    [
        (dict.fromkeys(range(13, 41), 0.1), range(1, 13)),
        (dict.fromkeys(range(5, 41), 0.1), []),
        (dict.fromkeys(range(31, 41), 0.1), []),
        ({peer: peer / 16 for peer in SERVERS}, []),
    ],
    ids=["outage", "few silent servers", "own link", "overload"],
)
def test_only_an_outage_shortens_the_timeout(parts, answer_delays, expected_peers):
    run_pings(parts, SUSPICION_SECONDS - TICK_SECONDS, answer_delays)

    assert list(parts.detector.missing) == list(expected_peers)
    assert bool(parts.outbox.marks[Mark.OUTAGE_FOUND]) == bool(expected_peers)


def test_notice_of_an_outage_shortens_the_timeout_of_each_peer_once(parts):
    detector = parts.detector
    detector.handle_message(1, Pong(1, outage_seconds=15))
    run_pings(parts, 1.25, dict.fromkeys(range(3, 41), 0.1))
    assert list(detector.missing) == [2]

    run_pings(parts, parts.timing.ping_timeout_seconds + TICK_SECONDS, {})
    assert (list(detector.missing), list(detector.suspected)) == ([], [1, 2])


def test_notice_of_an_outage_dies_out_although_each_peer_passes_it_on_at_once():
    seconds = 1_000
    for _ in range(round(Timing().demand_lease_seconds)):
        parts = PeerParts()
        parts.detector.handle_message(1, Pong(1, outage_seconds=seconds))
        parts.detector.send_ping(1)
        ((_, ping),) = parts.take_messages()
        seconds = ping.outage_seconds
    assert seconds == 0


def test_peer_whose_own_link_has_just_failed_finds_no_outage(parts):
    """Its wait for one silent server began before the failure, while the others still answered."""
    run_pings(parts, 2.25, dict.fromkeys(range(2, 41), 0.1))
    for peer in range(2, 21):
        parts.begin_check(parts.clock.now + 0.05)
        parts.detector.record_message(peer)
    run_pings(parts, 2.5, {})

    assert not parts.outbox.marks[Mark.OUTAGE_FOUND]


def test_peer_whose_own_link_has_just_returned_finds_no_outage(parts):
    parts.detector.send_ping(1)
    parts.begin_check(parts.clock.now + 10)
    parts.detector.handle_message(1, Pong(1))
    run_pings(parts, SUSPICION_SECONDS - TICK_SECONDS, dict.fromkeys(range(13, 41), 0.1))

    assert not parts.outbox.marks[Mark.OUTAGE_FOUND]


def test_peer_that_is_too_recent_for_a_ping_gets_it_one_interval_after_its_last_message(parts):
    parts.detector.record_message(1)
    parts.begin_check(parts.timing.ping_interval_seconds - TICK_SECONDS)
    parts.detector.ping_peers([1])

    assert (parts.take_messages(), run_ticks(parts, TICK_SECONDS, watched=[1])) == ([], [1])


@pytest.mark.parametrize("is_own_link_lost", [False, True])
def test_stalled_connections_show_an_outage_before_any_timeout(parts, is_own_link_lost):
    stalled = SERVERS if is_own_link_lost else range(1, 13)
    parts.detector.is_stalled = stalled.__contains__
    parts.detector.survey_peers(SERVERS)
    run_pings(parts, 0.75, {peer: 0.1 for peer in SERVERS if peer not in stalled})

    assert list(parts.detector.missing) == ([] if is_own_link_lost else list(stalled))


def test_report_during_an_outage_leaves_out_no_voter_before_its_own_ping_timeout(parts):
    detector = parts.detector
    detector.handle_connection_failure(2)
    detector.record_message(2)  # outside an outage, its return would refute the report
    parts.begin_check(parts.clock.now + 0.5)
    detector.handle_message(1, Pong(1, outage_seconds=15))
    detector.adopt_suspicions(PeerSet.from_indices([2, 3]))
    run_ticks(parts, parts.timing.ping_timeout_seconds - TICK_SECONDS, watched=[2, 3])
    assert list(detector.missing) == [2, 3]

    run_ticks(parts, 2 * TICK_SECONDS, watched=[2, 3])
    assert (list(detector.missing), list(detector.suspected)) == ([], [2, 3])
