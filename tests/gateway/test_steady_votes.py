"""What a steady stream of phones' votes costs the servers, and how long each vote waits."""

from collections import defaultdict

import pytest

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.dispersal import StoreFragments, UploadRequest
from tallynet.protocol.messages.tallying import RestoreRequest, TaskResult
from tallynet.protocol.roles.gateway.results import COLD_READ_BURST
from tallynet.protocol.roles.gateway.vote_id_index import INDEXED_ROUND_COUNT
from tallynet.protocol.roles.holder import slice_standby
from tallynet.protocol.services.tallying import batch_rebuilder
from tests.gateway.simulated import Fleet
from tests.simulation.support import count_sent_messages, request_checkpoint


def count_kept_votes(fleet, server):
    peer = fleet.get_peer(server)
    attempt, state = peer._attempt, peer._height_states.get_state(peer._attempt.epoch.height)
    return len(attempt._disperser.voters), len(state.reconstruction._dispersed)


def test_small_cell_admits_votes_of_phones_several_times_in_a_batch_interval():
    fleet = Fleet(phone_count=80)
    for phone in fleet.phones[:40]:
        fleet.start_request(phone.index % 7, fleet.build_vote(phone, 1))
        fleet.advance_time(Timing().batch_interval_seconds / 10)

    entries = fleet.get_peer(0)._attempt.holder._acceptor.state.log.entries
    assert 8 <= len(entries) <= 16


def test_delegate_keeps_only_the_recent_votes_of_phones():
    fleet = Fleet()
    fleet.submit_votes(fleet.phones[:8], 1, servers=[2])
    assert count_kept_votes(fleet, 2) == (8, 8)
    fleet.advance_time(Timing().max_retry_delay_seconds)

    fleet.submit_votes(fleet.phones[8:10], 1, servers=[2])

    assert count_kept_votes(fleet, 2) == (2, 2)
    assert len(fleet.run_round(1).counted) == len(fleet.phones)


def test_vote_that_is_evicted_before_its_admission_is_uploaded_again():
    fleet = Fleet()
    first, second = fleet.phones[:2]
    fleet.simulation.network.lost_types.add(StoreFragments)
    answers = fleet.start_request(2, fleet.build_vote(first, 1))
    fleet.advance_time(1)
    (dispersal,) = fleet.get_peer(2)._attempt._disperser._phone_dispersals
    dispersal.sent_time -= Timing().max_retry_delay_seconds
    fleet.simulation.network.lost_types.clear()

    fleet.start_request(2, fleet.build_vote(second, 1))
    fleet.advance_time(0.5)

    assert first.index not in fleet.get_peer(2)._attempt._disperser.voters
    fleet.wait_until(lambda: answers)
    assert fleet.read_answer(first, answers).code == "200"


def test_standby_of_the_only_slice_counts_its_own_fragments():
    fleet = Fleet()
    sent_counts = count_sent_messages(fleet.simulation)

    fleet.submit_votes(fleet.phones[:10], 1)
    fleet.advance_time(5)

    assert not sent_counts[RestoreRequest]


def test_lost_holder_withdraws_no_vote_that_its_delegate_still_awaits():
    fleet = Fleet(server_count=10, phone_count=80, holders_per_cell=5)
    cell, other_cell = fleet.simulation.chain.epoch.layout.cells
    phones = [phone for phone in fleet.phones if phone.index in cell.voters]
    fleet.submit_votes(phones[:1], 1)
    fleet.simulation.stop_peers(cell.holders[2:3])
    sent_counts = count_sent_messages(fleet.simulation)

    for phone in phones[1:]:
        fleet.start_request(other_cell.holders[0], fleet.build_vote(phone, 1))
        fleet.advance_time(0.1)

    assert not sent_counts[UploadRequest]


def test_standbys_get_the_first_votes_of_a_height_without_a_rebuild():
    fleet = Fleet(absent_count=1_000)
    assert fleet.simulation.chain.epoch.layout.slice_count > 1
    sent_counts = count_sent_messages(fleet.simulation)

    fleet.submit_votes(fleet.phones, 1)
    fleet.advance_time(5)

    assert sent_counts[StoreFragments] and not sent_counts[RestoreRequest]


def test_new_standby_pulls_the_slices_of_earlier_phones_a_few_at_a_time(monkeypatch):
    """It applies where batches do not, as on a thin link."""
    monkeypatch.setattr(batch_rebuilder, "MIN_BATCH_VOTE_COUNT", 1_000)
    monkeypatch.setattr(slice_standby, "MAX_PULLED_PHONE_COUNT", 4)
    fleet, requests = Fleet(absent_count=1_000), defaultdict(set)
    fleet.submit_votes(fleet.phones[1:], 1)

    def record_requests(process, _, frame):
        for item in frame:
            if type(item) is RestoreRequest:
                key = (process.index, item.fragment_index)
                requests[key, fleet.simulation.scheduler.now].add(item.voter)

    fleet.simulation.hooks.on_send.append(record_requests)
    fleet.simulation.stop_peers(fleet.simulation.chain.epoch.layout.cells[0].holders[:1])
    fleet.submit_votes(fleet.phones[:1], 1)
    fleet.advance_time(20)

    assert max(map(len, requests.values())) <= 4
    assert len(set().union(*requests.values())) > 10


def test_checkpoint_far_below_the_quorum_elects_no_labels():
    fleet, results = Fleet(absent_count=1_000), []
    fleet.simulation.hooks.on_send.append(
        lambda _, __, frame: results.extend(item for item in frame if type(item) is TaskResult)
    )
    for phones in (fleet.phones[:10], fleet.phones[10:]):
        fleet.submit_votes(phones, 1)
        request_checkpoint(fleet.simulation)
        fleet.advance_time(5)

    assert results
    assert all(result.subject_height < result.height for result in results)


@pytest.mark.parametrize("final_round_count", [INDEXED_ROUND_COUNT, INDEXED_ROUND_COUNT + 1])
def test_phones_that_return_together_can_confirm_the_round_of_their_votes(final_round_count):
    fleet = Fleet(server_count=3, phone_count=210)
    returning_count = 2 * COLD_READ_BURST + 10  # above the burst of all clients together
    returning, others = fleet.phones[:returning_count], fleet.phones[returning_count:]
    fleet.submit_votes(returning, 1)
    fleet.run_round(1, others)
    fleet.fetch_results(returning, 1)
    for round_number in range(2, final_round_count + 1):
        fleet.run_round(round_number, others)

    replies = fleet.send_requests([(phone, 0, phone.build_confirmation(1)) for phone in returning])

    assert {reply.code for reply in replies} == {"200"}
