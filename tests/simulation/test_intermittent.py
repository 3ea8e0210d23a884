"""Intermittent peers vote and read. The others decide, and do all of the work."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import VoteState
from tallynet.protocol.messages.gateway import PhoneAdmissions
from tallynet.protocol.messages.relay import RelayChunk, RelayRequest
from tallynet.protocol.roles.gateway.routes import Routes
from tallynet.protocol.roles.gateway.vote_id_index import VoteIdIndex
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.scenario import build_member
from tallynet.voter_protocol.statements import NO_VOTE_ID
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    cut_links,
    get_status,
    join_peers,
    list_abort_reasons,
    list_checkpoints,
    poll_vote,
    read_tally,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    wait_for_answer,
)

ALWAYS_ON = range(6)
PHONES = range(6, 30)
QUORUM = 18


def start_sleeping_fleet():
    members = [build_member(i, is_intermittent=i in PHONES) for i in range(PHONES.stop)]
    simulation = start_network(members, FIXED_RATES)
    simulation.stop_peers(PHONES)
    return simulation


def visit_in_turn(simulation, phones):
    for phone in phones:
        start_peers(simulation, [phone])
        admit_votes(simulation, [phone])
        simulation.stop_peers([phone])


def test_round_is_final_at_the_quorum_of_all_peers_with_one_phone_awake_at_a_time():
    simulation = start_sleeping_fleet()
    admit_votes(simulation, ALWAYS_ON)
    visit_in_turn(simulation, range(PHONES.start, QUORUM - 1))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert simulation.last_final_round == 0
    visit_in_turn(simulation, [QUORUM - 1])

    assert set(simulation.wait_for_round(1, 10).counted) == set(range(QUORUM))
    assert count_interruptions(simulation) == 0
    for phone in PHONES[:11]:  # with the last phone, 18 of 30 peers confirm
        start_peers(simulation, [phone])
        simulation.stop_peers([phone])
    start_peers(simulation, [PHONES[-1]])
    read_tally(simulation, PHONES[-1], 1)


def test_votes_of_sleeping_phones_outlast_a_join():
    simulation = start_sleeping_fleet()
    visit_in_turn(simulation, PHONES[:13])
    join_peers(simulation, 1)
    assert list_checkpoints(simulation) and not list_abort_reasons(simulation)
    admit_votes(simulation, ALWAYS_ON)

    assert set(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == {*ALWAYS_ON, *PHONES[:13]}


@pytest.mark.parametrize("lost_count", [2, 3])
def test_decision_needs_a_quorum_of_the_always_on_peers_however_many_phones_are_awake(lost_count):
    simulation = start_sleeping_fleet()
    start_peers(simulation, PHONES)
    simulation.stop_peers(ALWAYS_ON[:lost_count])
    for phone in PHONES:
        simulation.clients[phone].submit_vote(1)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert simulation.last_final_round == (lost_count == 2)


def test_phones_get_no_poll_and_are_no_cause_to_bypass_a_relay():
    simulation, recipients = start_sleeping_fleet(), set()
    start_peers(simulation, PHONES[:12])
    simulation.hooks.on_send.append(
        lambda _, peer, frame: recipients.update(
            peer for message in frame if type(message) in (RelayRequest, RelayChunk)
        )
    )
    visit_in_turn(simulation, PHONES[-1:])
    admit_votes(simulation, range(QUORUM))
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up(PHONES[:12], 1)

    assert recipients and recipients <= set(ALWAYS_ON)
    assert not simulation.count_marks()[Mark.RELAY_BYPASSED]


def test_replayed_proof_of_freshness_does_not_make_a_phone_ready(monkeypatch):
    simulation = start_network([build_member(i, is_intermittent=i == 3) for i in range(4)])
    prove_freshness = Routes._prove_freshness

    def prove_old_nonce(routes, request, presence):
        prove_freshness(routes, request, replace(presence, nonce=b"n" * 32))

    monkeypatch.setattr(Routes, "_prove_freshness", prove_old_nonce)
    simulation.stop_peers([3])
    simulation.start_peers([3])
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, 3).state == "catching_up"

    monkeypatch.undo()
    simulation.wait_for_catch_up([3], 60)


def check_only_first_vector_counts(simulation, first, second, round_number):
    """Phone 3 refuses a vector that it has not sent at once, and `second` after the decision."""
    third = [3] * PROBE_COUNT
    assert wait_for_answer(simulation, 3, third, round_number) is VoteState.ALREADY_VOTED
    run_round(simulation, range(3))
    assert wait_for_answer(simulation, 3, second, round_number) is VoteState.ALREADY_VOTED
    assert wait_for_answer(simulation, 3, first, round_number) is VoteState.ACKNOWLEDGED


def test_wiped_phone_does_not_refuse_its_counted_vector_while_another_is_pending():
    simulation = start_network([build_member(i, is_intermittent=i == 3) for i in range(4)])
    first, second = [1] * PROBE_COUNT, [2] * PROBE_COUNT
    assert wait_for_answer(simulation, 3, first) is VoteState.ACKNOWLEDGED
    simulation.wipe_peer(3)
    start_peers(simulation, [3])

    assert poll_vote(simulation, 3, second) is VoteState.PENDING

    assert wait_for_answer(simulation, 3, first) is VoteState.ACKNOWLEDGED
    assert poll_vote(simulation, 3, second) is VoteState.PENDING  # vote-571
    check_only_first_vector_counts(simulation, first, second, round_number=1)


def test_restored_phone_does_not_refuse_its_counted_vector_while_another_is_pending():
    simulation = start_network([build_member(i, is_intermittent=i == 3) for i in range(4)])
    admit_votes(simulation, range(4))
    simulation.wait_until(
        lambda: get_status(simulation, 3).last_final_round == 1, TIMEOUT_SECONDS, "round 1"
    )
    node, first, second = simulation.nodes[3], [1] * PROBE_COUNT, [2] * PROBE_COUNT
    backup = node.storage.copy_contents()
    assert wait_for_answer(simulation, 3, first, round_number=2) is VoteState.ACKNOWLEDGED
    node.replace_storage(backup)
    start_peers(simulation, [3])

    assert poll_vote(simulation, 3, second, round_number=2) is VoteState.PENDING

    assert wait_for_answer(simulation, 3, first, round_number=2) is VoteState.ACKNOWLEDGED
    assert poll_vote(simulation, 3, second, round_number=2) is VoteState.PENDING  # vote-571
    check_only_first_vector_counts(simulation, first, second, round_number=2)


@pytest.mark.parametrize("has_gateway_signed", [True, False])
def test_wiped_phone_reports_a_vote_that_no_decision_lists_yet(has_gateway_signed):
    """api-600"""
    simulation, servers, (phone, other_phone, *_) = start_fleet(7, 14)
    gateway = max(set(servers) - {get_status(simulation, 0).cell_leader})

    def lose_admissions(_, destination, frame):
        if destination == gateway and not has_gateway_signed:
            frame[:] = [message for message in frame if type(message) is not PhoneAdmissions]

    simulation.hooks.on_send.insert(0, lose_admissions)
    admit_votes(simulation, [phone])
    simulation.wipe_peer(phone)
    cut_links(simulation, [phone], set(servers) - {gateway})
    start_peers(simulation, [phone])

    assert not simulation.chain.epoch.ledger.voters
    assert get_status(simulation, phone).vote == "admitted"
    assert get_status(simulation, other_phone).vote == "none"


def test_wiped_phone_reports_an_unlisted_vote_after_all_signers_have_restarted():
    """api-600"""
    simulation, servers, (phone, other_phone, *_) = start_fleet(7, 14)
    admit_votes(simulation, [phone])
    simulation.wipe_peer(phone)
    simulation.stop_peers(servers)
    start_peers(simulation, [*servers, phone])

    assert not simulation.chain.epoch.ledger.voters
    assert get_status(simulation, phone).vote == "admitted"
    assert get_status(simulation, other_phone).vote == "none"


def test_wiped_phone_recognizes_its_vectors_of_old_and_expired_rounds():
    simulation, servers, (phone,) = start_fleet(5, 1, retained_round_count=5)
    for number in range(1, 8):
        vector = [number % 5] * PROBE_COUNT
        assert wait_for_answer(simulation, phone, vector, number) is VoteState.ACKNOWLEDGED
        run_round(simulation, servers)
        simulation.scheduler.advance_time(5)
    simulation.scheduler.advance_time(120)
    simulation.wipe_peer(phone)
    start_peers(simulation, [phone])

    for number in (1, 3):
        counted, other = [number] * PROBE_COUNT, [0] * PROBE_COUNT
        assert wait_for_answer(simulation, phone, other, number) is VoteState.ALREADY_VOTED
        assert wait_for_answer(simulation, phone, counted, number) is VoteState.ACKNOWLEDGED


def test_phone_asks_again_for_a_vote_id_that_no_server_could_find(monkeypatch):
    simulation, servers, (phone,) = start_fleet(5, 1)
    vector = [1] * PROBE_COUNT
    assert wait_for_answer(simulation, phone, vector) is VoteState.ACKNOWLEDGED
    run_round(simulation, servers)
    simulation.wipe_peer(phone)
    monkeypatch.setattr(VoteIdIndex, "fetch_vote_id", lambda *_: NO_VOTE_ID)
    start_peers(simulation, [phone])
    assert wait_for_answer(simulation, phone, vector) is VoteState.UNKNOWN

    monkeypatch.undo()

    simulation.wait_until(
        lambda: poll_vote(simulation, phone, vector) is VoteState.ACKNOWLEDGED, 10, "the vote id"
    )


def test_acknowledged_vote_stays_admitted_while_the_phone_learns_the_decision():
    simulation = start_sleeping_fleet()
    phone, states = PHONES[0], set()
    start_peers(simulation, [phone])
    admit_votes(simulation, [*ALWAYS_ON, phone])
    running_phone = simulation.nodes[phone].process.peer.phone
    simulation.hooks.on_send.append(lambda *_: states.add(running_phone.vote_state))

    visit_in_turn(simulation, range(phone + 1, QUORUM))
    simulation.wait_until(
        lambda: running_phone.state.is_confirmed, TIMEOUT_SECONDS, "the confirmation"
    )

    assert states == {"admitted"}
