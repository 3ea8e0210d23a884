"""A delegate forwards a thin voter's large vote while it arrives, and another one resumes it."""

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    PartialVoteReply,
    PartialVoteRequest,
    StoreFragments,
    Upload,
    UploadPart,
)
from tallynet.protocol.placement.delegation import iterate_delegates
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.roles.voter.part_sender import split_upload
from tallynet.protocol.versions import VERSION_8
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    begin_checkpoint,
    deliver_message,
    record_messages,
    run_round,
    start_peers,
    submit_votes,
)

VOTER, PEER_COUNT, HEIGHT = 0, 25, 2
LINKS = (LinkClass(1, 256, 1_000, 20), *[LinkClass(1, 5_000, 20_000, 10)] * (PEER_COUNT - 1))
UPLOAD_SECONDS = 3.1  # of 50,000 incompressible probes


def start_cell(cluster_version=VERSION_8):
    """Return the simulation, its only cell, and the first delegate of `VOTER`."""
    members = [build_member(index, link.uplink_kbps) for index, link in enumerate(LINKS)]
    settings = Settings(probe_count=50_000, class_count=32_000, straggler_timeout_seconds=400)
    genesis = build_genesis(settings, members, cluster_version=cluster_version)
    simulation = Simulation(
        Scenario(seed=0, genesis=genesis, timing=FIXED_RATES, links=LINKS, max_latency_seconds=0)
    )
    start_peers(simulation, list(simulation.nodes))
    simulation.scheduler.advance_time(3)
    layout = simulation.chain.epoch.layout
    (cell,) = layout.cells
    return simulation, cell, next(iterate_delegates(layout, cell, HEIGHT, VOTER))


def count_marks(simulation, mark):
    return sum(process.peer.marks[mark] for process in simulation.list_processes())


def list_sent_indices(messages):
    return [item.fragment_index for _, _, message in messages for item in message.fragments]


def interrupt_upload(simulation, delegate):
    """Kill `delegate` just before the upload ends."""
    submit_votes(simulation, [VOTER])
    simulation.scheduler.advance_time(UPLOAD_SECONDS - 0.2)
    simulation.stop_peers([delegate])


def measure_admission_seconds(simulation):
    start_time = simulation.scheduler.now
    admit_votes(simulation, [VOTER])
    return simulation.scheduler.now - start_time


def check_round(simulation):
    voters = [process.index for process in simulation.list_processes()]
    assert VOTER in run_round(simulation, voters).counted


def test_slices_are_forwarded_during_the_upload_and_each_fragment_is_sent_once():
    simulation, cell, delegate = start_cell()
    messages = record_messages(simulation, StoreFragments)
    submit_votes(simulation, [VOTER])

    simulation.scheduler.advance_time(UPLOAD_SECONDS - 0.2)
    assert cell.slice_count - 3 <= len(messages) < cell.slice_count
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    expected = [index for index, holder in enumerate(cell.holders) if holder != delegate]
    assert sorted(list_sent_indices(messages)) == expected
    check_round(simulation)


def test_cluster_version_7_uploads_a_vote_in_one_message():
    simulation, _, _ = start_cell(VERSION_8 - 1)
    uploads, parts = record_messages(simulation, Upload), record_messages(simulation, UploadPart)

    admit_votes(simulation, [VOTER])

    assert (len(uploads), len(parts)) == (1, 0)


def test_next_delegate_fetches_what_a_lost_one_has_forwarded():
    simulation, _, delegate = start_cell()
    interrupt_upload(simulation, delegate)

    assert measure_admission_seconds(simulation) < UPLOAD_SECONDS - 0.5
    assert count_marks(simulation, Mark.UPLOAD_RESUMED) == 1
    check_round(simulation)


def test_resumed_upload_ends_once_its_delegate_has_the_vote():
    simulation, cell, delegate = start_cell()
    interrupt_upload(simulation, delegate)
    parts = record_messages(simulation, UploadPart)

    simulation.scheduler.advance_time(2 * UPLOAD_SECONDS)

    assert 0 < sum(len(part.fragments) for _, _, part in parts) <= cell.slice_count // 2


def test_request_of_the_leader_does_not_overtake_a_resumed_upload():
    simulation, cell, delegate = start_cell()
    simulation.network.lost_types |= {PartialVoteRequest}
    interrupt_upload(simulation, delegate)
    parts = record_messages(simulation, UploadPart)
    requests = record_messages(simulation, DispersalRequest)
    simulation.wait_until(lambda: parts, TIMEOUT_SECONDS, "the next upload")
    request = DispersalRequest(HEIGHT, VOTER, parts[0][2].vote_id, {}, NO_PEERS)
    deliver_message(simulation, cell.get_first_leader(HEIGHT), VOTER, request)

    simulation.wait_for_answers(TIMEOUT_SECONDS)

    assert (VOTER, parts[0][1]) in [(sender, destination) for sender, destination, _ in requests]
    assert count_marks(simulation, Mark.VOTE_UPLOADED_AGAIN) == 0


def test_third_upload_starts_with_fragments_that_neither_earlier_one_has_sent():
    upload = Upload(HEIGHT, bytes(16), [bytes([index]) * 2_000 for index in range(20)])

    first, second, third = (
        [index for part in split_upload(upload, count) for index in part.fragments]
        for count in range(3)
    )

    assert sorted(first + second[:10] + third[:10]) == list(range(40))


def test_resumed_upload_suffices_if_no_holder_answers():
    simulation, _, delegate = start_cell()
    simulation.network.lost_types |= {PartialVoteRequest}
    interrupt_upload(simulation, delegate)

    assert measure_admission_seconds(simulation) > UPLOAD_SECONDS
    check_round(simulation)


def test_corrupt_fragments_from_holders_enter_no_dispersal():
    simulation, cell, delegate = start_cell()
    simulation.network.lost_types |= {PartialVoteRequest}
    parts = record_messages(simulation, UploadPart)
    interrupt_upload(simulation, delegate)
    simulation.wait_until(lambda: parts[-1][1] != delegate, TIMEOUT_SECONDS, "the next upload")
    simulation.scheduler.advance_time(1)
    (_, substitute, last_part), sent = parts[-1], record_messages(simulation, StoreFragments)
    for _, _, part in list(parts):
        for index, data in () if part.is_resumed else part.fragments.items():
            if cell.holders[index] not in (delegate, substitute):
                reply = PartialVoteReply(HEIGHT, VOTER, last_part.vote_id, {index: data[::-1]})
                deliver_message(simulation, cell.holders[index], substitute, reply)

    simulation.wait_for_answers(TIMEOUT_SECONDS)

    assert count_marks(simulation, Mark.UPLOAD_RESUMED) == 0
    assert cell.slice_count - 2 <= sum(i < cell.slice_count for i in list_sent_indices(sent))
    check_round(simulation)


def test_upload_that_is_not_its_vote_gets_no_parity():
    simulation, cell, delegate = start_cell()
    messages = record_messages(simulation, StoreFragments)
    fragments = dict.fromkeys(range(cell.slice_count), bytes(2_000))

    part = UploadPart(HEIGHT, bytes(16), cell.slice_count, fragments, is_resumed=False)
    deliver_message(simulation, VOTER, delegate, part)
    simulation.scheduler.advance_time(1)

    assert count_marks(simulation, Mark.UPLOAD_REFUSED) == 1
    assert max(list_sent_indices(messages)) < cell.slice_count
    for changes in ({"slice_count": 1}, {"fragments": {2 * cell.slice_count: b""}}):
        with pytest.raises(RemoteProtocolError):
            deliver_message(simulation, VOTER, delegate, replace(part, **changes))


def test_upload_in_parts_outlasts_a_checkpoint():
    simulation, cell, _ = start_cell()
    parts = record_messages(simulation, UploadPart)
    messages = record_messages(simulation, StoreFragments)
    simulation.scheduler.call_later(0.7, lambda: begin_checkpoint(simulation))

    admit_votes(simulation, [VOTER])

    assert {message.height for _, _, message in messages} == {HEIGHT, HEIGHT + 1}
    assert sum(len(part.fragments) for _, _, part in parts) == cell.slice_count
    check_round(simulation)
