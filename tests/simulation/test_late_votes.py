"""The last votes of a long voting go to two delegates, as revisions of the previous vote."""

from collections import Counter

import numpy as np
import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    DispersalSplit,
    LateVoteNotice,
    StoreFragments,
    Upload,
    UploadBase,
)
from tallynet.protocol.placement.delegation import list_late_delegates
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    deliver_message,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

PEER_COUNT, SERVER_COUNT, PROBE_COUNT = 30, 24, 2_000
VOTER = PEER_COUNT - 1
VOTING_SECONDS = 6


def set_votes(simulation, round_number, is_similar=True):
    for peer, client in simulation.clients.items():
        random = np.random.default_rng([peer, 0 if is_similar else round_number])
        vector = random.integers(300, size=PROBE_COUNT, dtype=np.int32)
        vector[round_number] = -1
        client.set_vector(round_number, vector)


def start_second_round(is_similar=True):
    members = [
        build_member(index, 5_000, accepts_inbound=index < SERVER_COUNT)
        for index in range(PEER_COUNT)
    ]
    simulation = start_network(
        members,
        FIXED_RATES,
        probe_count=PROBE_COUNT,
        class_count=300,
        straggler_timeout_seconds=2 * DEFAULT_TIMING.submission_lifetime_seconds,
    )
    set_votes(simulation, 1, is_similar)
    run_round(simulation, range(PEER_COUNT))
    set_votes(simulation, 2, is_similar)
    simulation.scheduler.advance_time(25)  # heartbeats measure the round trips
    return simulation


def await_last_vote(simulation):
    """Return the two delegates of `VOTER`."""
    admit_votes(simulation, range(VOTER))
    simulation.scheduler.advance_time(VOTING_SECONDS)
    epoch = simulation.chain.epoch
    return list_late_delegates(epoch.layout, epoch.layout.cells[0], epoch.height, VOTER)[:2]


def submit_last_vote(simulation):
    """Return each (sender, receiver, message) until the vote is acknowledged."""
    sent = []
    simulation.hooks.on_send.append(
        lambda process, peer, frame: sent.extend((process.index, peer, item) for item in frame)
    )
    admit_votes(simulation, [VOTER])
    return list(sent)


def list_uploads(sent):
    return [(peer, message) for _, peer, message in sent if type(message) is Upload]


@pytest.mark.parametrize("restarted", ["nobody", "voter", "delegate"])
def test_two_delegates_get_a_revision_and_send_each_fragment_once(restarted):
    simulation = start_second_round()
    epoch = simulation.chain.epoch
    cell = epoch.layout.cells[0]
    first_delegate = list_late_delegates(epoch.layout, cell, epoch.height, VOTER)[0]
    if peers := {"nobody": [], "voter": [VOTER], "delegate": [first_delegate]}[restarted]:
        simulation.stop_peers(peers)
        start_peers(simulation, peers)
    delegates = await_last_vote(simulation)
    sent = submit_last_vote(simulation)

    uploads = list_uploads(sent)
    receivers = [peer for peer, _ in uploads]
    assert receivers == delegates or (restarted == "delegate" and len(receivers) == 2)
    assert all(upload.base_id and upload.byte_count < 50 for _, upload in uploads)
    senders = [
        (sender, peer)
        for sender, peer, message in sent
        if type(message) is StoreFragments
        for fragment in message.fragments
        if cell.holders[fragment.fragment_index] == peer
    ]
    assert sorted(peer for _, peer in senders) == sorted(cell.holders)
    assert min(Counter(sender for sender, _ in senders)[peer] for peer in receivers) >= 8


@pytest.mark.parametrize("rank", [0, 1])
def test_delegate_sends_the_share_of_a_silent_partner(rank):
    simulation = start_second_round()
    simulation.cut_off_peers([await_last_vote(simulation)[rank]])
    sent = submit_last_vote(simulation)

    assert len(list_uploads(sent)) == 2
    assert not any(type(message) is DispersalRequest for _, _, message in sent)
    assert simulation.count_marks()[Mark.SHARE_TAKEN_OVER] == 1
    assert len(simulation.wait_for_round(2, TIMEOUT_SECONDS).counted) == PEER_COUNT


@pytest.mark.parametrize(("probe_count", "is_delayed"), [(2_000, False), (16_000, True)])
def test_second_copy_follows_an_upload_that_exceeds_the_initial_window(probe_count, is_delayed):
    members = [build_member(index, 5_000) for index in range(VOTER)]
    members.append(build_member(VOTER, 1_000, accepts_inbound=False))
    simulation = start_network(members, FIXED_RATES, probe_count=probe_count, class_count=300)
    for peer, client in simulation.clients.items():
        client.set_vector(1, np.random.default_rng(peer).integers(300, size=probe_count))
    await_last_vote(simulation)
    times = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: times.extend(
            simulation.scheduler.now for item in frame if type(item) is Upload
        )
    )

    (_, upload), _ = list_uploads(submit_last_vote(simulation))

    upload_seconds = 8 * upload.byte_count / 1_000_000
    assert times[1] - times[0] == pytest.approx(upload_seconds * is_delayed, rel=0.2)


def test_vote_counts_if_both_delegates_are_silent():
    simulation = start_second_round()
    simulation.cut_off_peers(await_last_vote(simulation))
    submit_votes(simulation, [VOTER])
    assert len(simulation.wait_for_round(2, TIMEOUT_SECONDS).counted) == PEER_COUNT


def test_vote_counts_if_its_bases_were_lost():
    simulation = start_second_round()
    simulation.stop_peers([VOTER])
    start_peers(simulation, [VOTER])
    for process in simulation.list_processes():
        process.peer._bases._bases.clear()
    simulation.network.lost_types = {UploadBase}
    await_last_vote(simulation)
    uploads = list_uploads(submit_last_vote(simulation))
    assert [upload.base_id is None for _, upload in uploads] == [False, False, True]


def test_burst_has_no_late_voters():
    simulation = start_second_round()
    counts = count_sent_messages(simulation)
    run_round(simulation, range(PEER_COUNT))
    assert (counts[Upload], counts[LateVoteNotice]) == (PEER_COUNT - SERVER_COUNT, 0)


def test_vote_is_not_sent_ahead_once_it_has_failed_to_predict_the_next():
    simulation = start_second_round(is_similar=False)
    run_round(simulation, range(PEER_COUNT))
    counts = count_sent_messages(simulation)
    await_last_vote(simulation)
    assert (counts[LateVoteNotice], counts[UploadBase]) == (1, 0)


def test_base_that_was_sent_ahead_expires():
    simulation = start_second_round()
    simulation.scheduler.advance_time(DEFAULT_TIMING.submission_lifetime_seconds)
    delegates = await_last_vote(simulation)

    def count_bases():
        peers = (simulation.nodes[peer].process.peer for peer in delegates)
        return sum(
            peer._bases.has_base((VOTER, index))
            for peer, index in zip(peers, delegates, strict=True)
        )

    assert count_bases() == 2
    simulation.scheduler.advance_time(DEFAULT_TIMING.submission_lifetime_seconds)
    assert count_bases() == 0


def test_partner_that_is_no_holder_is_refused():
    simulation = start_second_round()
    upload = Upload(
        simulation.chain.epoch.height, bytes(20), [b""], split=DispersalSplit(VOTER, True, 0)
    )
    with pytest.raises(RemoteProtocolError, match="does not fit cell 0"):
        deliver_message(simulation, VOTER, 1, upload)


def measure_admission(simulation):
    start_time = simulation.scheduler.now
    admit_votes(simulation, [VOTER])
    return simulation.scheduler.now - start_time


def test_last_vote_waits_for_no_suspicion_of_silent_holders():
    simulation = start_second_round()
    delegates, epoch = await_last_vote(simulation), simulation.chain.epoch
    cell = epoch.layout.cells[0]
    busy_peers = (*delegates, cell.get_first_leader(epoch.height))
    simulation.cut_off_peers([peer for peer in cell.holders if peer not in busy_peers][-4:])

    assert measure_admission(simulation) < FIXED_RATES.ping_interval_seconds
    assert simulation.count_marks()[Mark.LAST_VOTE_HEDGED] == 1


def test_last_vote_waits_for_no_suspicion_of_a_partner_that_has_started():
    simulation = start_second_round()
    first_delegate, partner = await_last_vote(simulation)

    def drop_fragments(process, peer, frame):
        if process.index == partner and peer != first_delegate:
            frame[:] = [message for message in frame if type(message) is not StoreFragments]

    simulation.hooks.on_send.insert(0, drop_fragments)
    assert measure_admission(simulation) < FIXED_RATES.ping_interval_seconds
    assert not simulation.count_marks()[Mark.SHARE_TAKEN_OVER]


def test_late_holder_shares_its_own_dispersal():
    simulation = start_second_round()
    voter = simulation.chain.epoch.layout.cells[0].holders[-1]
    admit_votes(simulation, set(range(PEER_COUNT)) - {voter})
    simulation.scheduler.advance_time(VOTING_SECONDS)
    counts = count_sent_messages(simulation)
    admit_votes(simulation, [voter])
    assert (counts[Upload], simulation.count_marks()[Mark.SHARE_TAKEN_OVER]) == (1, 0)


def test_voter_that_has_reached_no_holder_uploads_again_when_it_returns():
    simulation = start_second_round()
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)  # past the checkpoint that records the sum
    simulation.cut_off_peers([VOTER])
    submit_votes(simulation, [VOTER])
    uploader = simulation.nodes[VOTER].process.peer._attempt.voter._uploader
    simulation.wait_until(lambda: uploader._delegate == VOTER, TIMEOUT_SECONDS, "the last resort")
    counts = count_sent_messages(simulation)
    simulation.network.cuts.clear()
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    assert (counts[Upload], counts[DispersalRequest]) == (1, 0)
