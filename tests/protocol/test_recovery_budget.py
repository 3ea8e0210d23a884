"""What a peer spends on suspected servers, and when an allowance for a slow link has ended."""

from types import SimpleNamespace

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.environment.suspect_pings import BURST_COUNT
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.roles.maintenance.silent_servers import MAX_PINGED_COUNT, SilentServers
from tests.protocol.support import PeerParts

TIMING = Timing()
SUSPICION_SECONDS = TIMING.ping_interval_seconds + TIMING.ping_timeout_seconds
SERVERS = range(1, 61)


@pytest.fixture
def parts():
    return PeerParts()


def run_ticks(parts, seconds, watched, responsive=(), is_optional=False):
    """Return the pinged peers, of which `responsive` ones answer."""
    pinged, end_time = [], parts.clock.now + seconds
    while parts.clock.now < end_time:
        for peer in watched:
            parts.detector.watch_peer(peer, is_optional=is_optional)
        parts.begin_check(parts.clock.now + TIMING.tick_interval_seconds)
        parts.detector.check_timeouts()
        for peer, _ in parts.take_messages():
            pinged.append(peer)
            if peer in responsive:
                parts.detector.record_message(peer)
    return pinged


def suspect_servers(parts):
    for peer in SERVERS:
        parts.detector.handle_connection_failure(peer, is_refused=True)


def test_many_suspected_servers_are_pinged_in_turn_at_a_fixed_rate(parts):
    suspect_servers(parts)
    pinged = run_ticks(parts, 8 * TIMING.ping_timeout_seconds, SERVERS, is_optional=True)

    assert set(pinged) == set(SERVERS)
    assert len(pinged) <= 9 * BURST_COUNT


def test_first_return_lets_all_other_suspected_servers_be_found_within_two_seconds(parts):
    suspect_servers(parts)
    run_ticks(parts, 10, SERVERS)
    run_ticks(parts, 2, SERVERS, responsive=SERVERS)

    assert not parts.detector.suspected


@pytest.mark.parametrize("returned_count", [MIN_SILENT_COUNT - 1, MIN_SILENT_COUNT])
def test_many_returns_that_the_leader_reports_need_no_pings(parts, returned_count):
    returned = PeerSet.from_indices(SERVERS[:returned_count])
    run_ticks(parts, 10, returned)
    parts.detector.adopt_suspicions(returned)
    parts.detector.adopt_returns(returned)
    pinged = run_ticks(parts, TIMING.ping_interval_seconds / 2, returned)

    is_adopted = returned_count == MIN_SILENT_COUNT
    assert (not parts.detector.suspected and not pinged) == is_adopted


def test_status_check_pings_rarely_during_a_voting(parts):
    votes = SimpleNamespace(find_essential_holders=lambda silent: (1, silent))
    servers = SilentServers(parts.environment, parts.detector, parts.history, votes, PeerSet)
    suspect_servers(parts)
    ping_count = 0
    for now in range(round(2 * TIMING.max_retry_delay_seconds)):
        parts.begin_check(now)
        servers.find_missing_round()
        servers.check_timeouts(is_voting=True)
        for peer, _ in parts.take_messages():
            parts.detector.record_message(peer)
            ping_count += 1

    assert ping_count == 2 * MAX_PINGED_COUNT


def test_ping_of_a_peer_that_suspects_this_one_is_returned_once(parts):
    parts.detector.handle_connection_failure(1)
    run_ticks(parts, 2.5, [1])
    for _ in range(2):
        parts.detector.handle_ping(1, Ping(1, is_suspected=True))

    assert [type(message) for _, message in parts.take_messages()] == [Pong, Ping, Pong]


@pytest.mark.parametrize("has_healed", [False, True])
def test_unanswered_requests_show_an_outage_unless_a_partition_has_just_healed(parts, has_healed):
    if has_healed:
        suspect_servers(parts)
    for peer in SERVERS:
        parts.detector.record_message(peer)
        parts.detector.watch_peer(peer)
        parts.detector.expect_reply(peer)
    parts.begin_check(0.1)
    for peer in SERVERS[20:]:
        parts.detector.record_message(peer)
    run_ticks(parts, TIMING.initial_hedge_timeout_seconds, SERVERS, responsive=SERVERS[20:])

    assert parts.outbox.marks[Mark.OUTAGE_FOUND] == (not has_healed)


@pytest.mark.parametrize("slow_peer", [0, 1], ids=["own overload", "slow transfer"])
@pytest.mark.parametrize("is_heard_since", [False, True])
def test_allowance_explains_no_silence_that_begins_well_after_it(parts, slow_peer, is_heard_since):
    parts.detector.record_message(1)
    parts.detector.delays.add_sample(slow_peer, 15, has_loss=True)
    parts.begin_check(TIMING.demand_lease_seconds + 1)
    if is_heard_since:
        parts.detector.record_message(1)
    run_ticks(parts, SUSPICION_SECONDS + 1, [1])

    assert (1 in parts.detector.suspected) == is_heard_since
