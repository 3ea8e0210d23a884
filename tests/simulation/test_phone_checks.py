"""A phone is held to the simulator's checks of fsync, readiness and divergence, as a peer is."""

import pytest

from tallynet.protocol.interface import VoteState
from tallynet.protocol.messages.gateway import PhoneAdmitRequest
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.simulation.divergence import start_diverged_process
from tallynet.simulation.phone_peer import PhonePeer
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.violation import ViolationError
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    abort_attempt,
    cut_links,
    get_status,
    poll_vote,
    record_order,
    run_round,
    start_fleet,
    start_peers,
    wait_for_answer,
)


def test_quorum_of_stale_gateways_does_not_make_a_phone_ready():
    """The outbound-only peers give one server a quorum of the acceptors."""
    simulation, (server, *stale), (phone,) = start_fleet(4, 1, outbound_only_count=10)
    others = [server, *range(4, 14)]
    simulation.stop_peers([phone])
    for peer in stale:
        simulation.nodes[peer].process.pause()
    cuts = [cut_links(simulation, stale, others), cut_links(simulation, others, stale)]
    run_round(simulation, others)
    simulation.scheduler.advance_time(5)
    assert get_status(simulation, server).last_final_round == 1
    cut_links(simulation, [phone], [server])
    for peer in stale:
        simulation.nodes[peer].process.resume()

    simulation.start_peers([phone])
    simulation.scheduler.advance_time(30)
    assert get_status(simulation, phone).state == "catching_up"

    for cut in cuts:
        simulation.network.cuts.remove(cut)
    simulation.wait_for_catch_up([phone], TIMEOUT_SECONDS)


@pytest.mark.parametrize("later_round_count", [0, 1, 3])
def test_phone_with_a_result_of_another_chain_never_becomes_ready(later_round_count):
    simulation, servers, (phone,) = start_fleet(5, 1)
    run_round(simulation, [*servers, phone])
    simulation.scheduler.advance_time(5)
    simulation.stop_peers([phone])
    for _ in range(later_round_count):
        run_round(simulation, servers)
        simulation.scheduler.advance_time(5)

    process = start_diverged_process(simulation, phone)
    simulation.scheduler.advance_time(30)

    assert process.peer.requests.get_status().cause == "diverged"


def test_wiped_phone_stores_its_acknowledged_vector_and_sends_it_after_an_abort():
    simulation, servers, (phone,) = start_fleet(5, 1)
    first, second = [1] * PROBE_COUNT, [2] * PROBE_COUNT
    assert wait_for_answer(simulation, phone, first) is VoteState.ACKNOWLEDGED
    simulation.wipe_peer(phone)
    start_peers(simulation, [phone])
    assert poll_vote(simulation, phone, second) is VoteState.PENDING
    assert wait_for_answer(simulation, phone, first) is VoteState.ACKNOWLEDGED
    assert poll_vote(simulation, phone, second) is VoteState.PENDING  # vote-571
    sent_ids = set()

    def record_votes(_, __, frame):
        sent_ids.update(item.vote_id for item in frame if type(item) is PhoneAdmitRequest)

    simulation.hooks.on_send.append(record_votes)
    abort_attempt(simulation)
    final_round = run_round(simulation, servers)

    assert sent_ids <= {final_round.counted[phone]} == {get_vote_id(hash_integers(first))}


def test_phone_is_not_ready_with_the_settings_of_a_round_that_a_recovery_has_replaced():
    simulation, servers, (phone,) = start_fleet(5, 1)
    for _ in range(2):
        record_order(simulation, retained_round_count=7 + simulation.last_final_round)
        run_round(simulation, [*servers, phone])
        simulation.scheduler.advance_time(5)
    running = simulation.nodes[phone].process.peer.phone
    assert running.state.open_settings.retained_round_count == 8

    running.state.discard_rounds(2)

    assert not running.is_ready
    assert running.state.open_settings is None
    simulation.wait_for_catch_up([phone], TIMEOUT_SECONDS)
    assert running.state.open_settings.retained_round_count == 8


@pytest.mark.parametrize("route", ["vote", "confirmation"])
def test_request_before_the_fsync_is_a_violation(route, monkeypatch):
    simulation, servers, (phone,) = start_fleet(5, 1)
    monkeypatch.setattr(PhonePeer, "write_state", lambda *_: None)

    with pytest.raises(ViolationError, match=f"durability.*/v1/{route}"):
        run_round(simulation, [phone] if route == "vote" else servers)
        simulation.scheduler.advance_time(10)
