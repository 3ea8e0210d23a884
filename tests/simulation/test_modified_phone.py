"""trust-1: no message of a phone has an effect, and those of a peer's own vote are bounded."""

import numpy as np
import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.dispersal import (
    AdmitRequest,
    Fragment,
    StoreFragments,
    Upload,
)
from tallynet.protocol.messages.history import (
    ConfirmationRequest,
    Decided,
    EncodedLabels,
    FreshnessRequest,
    HistoryPage,
    HistoryRequest,
)
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.messages.reports import CellReport, InputLost
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.protocol.records.confirmations import ConfirmationState
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.replication.freshness_requests import MAX_REQUESTS_PER_SENDER
from tallynet.protocol.services.dispersal.vote_quota import MAX_VECTORS_PER_VOTER
from tallynet.simulation.client import build_vote
from tallynet.simulation.scenario import build_member
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import compute_vector_digest
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    deliver_message,
    get_status,
    list_abort_reasons,
    run_round,
    start_network,
)

SERVERS, PHONES = range(5), range(5, 15)
PHONE, CLASS_COUNT = PHONES[-1], 5
OWN, SERVER_SET = PeerSet.from_indices([PHONE]), PeerSet.from_indices(SERVERS)
VOTE_ID = get_vote_id(bytes(32))


def start_fleet(is_intermittent=True):
    members = [
        build_member(
            i, accepts_inbound=i in SERVERS, is_intermittent=is_intermittent and i in PHONES
        )
        for i in range(PHONES.stop)
    ]
    simulation = start_network(members, FIXED_RATES, class_count=CLASS_COUNT)
    return simulation, simulation.nodes[0].process.peer


def build_false_history(peer):
    epoch, labels = peer._history.epoch, np.full(PROBE_COUNT, 3, np.int32)
    final = Final(epoch.registry.indices, compute_vector_digest(labels), bytes(32), (0,))
    decision = Decision(*epoch.position, final, epoch.layout.reachable)
    payload = VectorCodec(PROBE_COUNT, CLASS_COUNT, None).encode_labels(labels)
    return HistoryPage(epoch.height + 1, [decision.encoded], EncodedLabels(False, payload))


@pytest.mark.parametrize("sender", [PHONE, SERVERS[1], 99], ids=["phone", "server", "unregistered"])
def test_unrequested_history_is_not_adopted(sender):
    simulation, peer = start_fleet()
    deliver_message(simulation, sender, 0, build_false_history(peer))
    assert peer.last_decided_round == 0


@pytest.mark.parametrize("sender", [PHONE, 99], ids=["phone", "unregistered"])
def test_history_is_not_requested_from_a_phone_that_announces_it(sender):
    simulation, peer = start_fleet()
    counts, page = count_sent_messages(simulation), build_false_history(peer)
    for _ in range(20):
        deliver_message(simulation, sender, 0, Ping(page.height))
        simulation.scheduler.advance_time(1)
        deliver_message(simulation, sender, 0, page)
    assert peer.last_decided_round == 0
    assert not counts[HistoryRequest]


@pytest.mark.parametrize(
    "state",
    [ConfirmationState(OWN, is_final=True), ConfirmationState(OWN, acceptors=OWN)],
    ids=["final", "majority"],
)
def test_claim_of_a_later_phase_finalizes_no_round(state):
    simulation, peer = start_fleet()
    admit_votes(simulation, PHONES[:4])
    simulation.stop_peers(PHONES)
    run_round(simulation, SERVERS)
    request = peer.tag_message(ConfirmationRequest(peer._history.height, state))
    deliver_message(simulation, PHONE, 0, request)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert (peer.last_decided_round, peer.last_final_round) == (1, 0)


def test_false_cell_report_causes_no_abort():
    simulation, _ = start_fleet()
    admit_votes(simulation, PHONES[:4])
    simulation.stop_peers(PHONES)
    status, everyone = get_status(simulation, 0), PeerSet.from_range(0, PHONES.stop)
    report = CellReport(status.height, 1, PeerSet.from_indices([0]), True, everyone)
    deliver_message(simulation, PHONE, status.proposer, report)

    assert sorted(run_round(simulation, SERVERS).counted) == [*SERVERS, *PHONES[:4]]
    assert list_abort_reasons(simulation) == []


@pytest.mark.parametrize(
    ("sender", "fragment_bytes", "expected_count"),
    [(PHONE, 100_000, 0), (PHONE, 10, 0), (1, 100_000, 0), (1, 10, MAX_VECTORS_PER_VOTER)],
)
def test_fragments_of_one_voter_are_bounded(sender, fragment_bytes, expected_count):
    simulation, peer = start_fleet()
    fragments = [Fragment(sender, i.to_bytes(20), 0, bytes(fragment_bytes)) for i in range(100)]
    deliver_message(simulation, sender, 0, StoreFragments(peer._history.height, fragments))
    assert len(peer._attempt.store.fragments) == expected_count


def test_uploads_through_all_delegates_share_one_quota_at_each_holder():
    simulation, peer = start_fleet(is_intermittent=False)
    codec, epoch = VectorCodec(PROBE_COUNT, CLASS_COUNT, None), peer._history.epoch
    for number in range(60):
        vote = build_vote([number >> bit & 1 for bit in range(PROBE_COUNT)])
        slices = codec.encode_slices(vote.vector, epoch.layout.slice_count)
        upload = Upload(epoch.height, get_vote_id(vote.digest), slices)
        deliver_message(simulation, PHONE, number % len(SERVERS), upload)
        simulation.scheduler.advance_time(1)
    for server in SERVERS:
        store = simulation.nodes[server].process.peer._attempt.store
        assert len(store.fragments) == MAX_VECTORS_PER_VOTER


def test_requests_of_one_phone_take_bounded_memory():
    _, peer = start_fleet(is_intermittent=False)
    height, now = peer._history.height, peer._clock.now
    for number in range(1_000):
        for message in (
            AdmitRequest(height, number.to_bytes(20)),
            FreshnessRequest(height, number),
        ):
            peer.handle_message(PHONE, peer.tag_message(message), now)

    assert len(peer._attempt.cell_leader._tracker._receipts) == MAX_VECTORS_PER_VOTER
    assert len(peer._forwarder._levels[0].requests._requests) == MAX_REQUESTS_PER_SENDER


def test_overload_that_a_phone_announces_extends_no_timeout():
    simulation, peer = start_fleet()
    deliver_message(simulation, PHONE, 0, Pong(peer._history.height, overload_seconds=30))
    assert peer._detector.delays.compute_detection_delay() == 0


@pytest.mark.parametrize("height_offset", [0, 1])
def test_message_of_a_phone_is_neither_handled_nor_stored(height_offset):
    simulation, peer = start_fleet()
    height, counts = peer._history.height + height_offset, count_sent_messages(simulation)
    for message in (
        Ping(height),
        AdmitRequest(height, VOTE_ID),
        Upload(height, VOTE_ID, [bytes(100_000)]),
        FreshnessRequest(height, 1, peers=OWN),
        Decided(height + 1, bytes(32)),
        InputLost(height, 1, 0, PHONE),
    ):
        deliver_message(simulation, PHONE, 0, message)  # a reply to it would be a violation

    assert not peer._dispatcher._early and not peer._detector.was_heard(PHONE)
    assert not counts
