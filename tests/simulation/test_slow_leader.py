"""A cell with more voters than the uplink of its leader suffices for (hang-908)."""

from collections import Counter

import numpy as np

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    ReceiptRequest,
    Receipts,
    StoreFragments,
    Upload,
)
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.roles.leader import paced_sender
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import build_member
from tallynet.simulation.sizing.fleet import simulate_fleet
from tallynet.simulation.sizing.model import FleetModel
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    run_round,
    start_network,
    submit_votes,
)

PEERS = range(80)
SERVER_COUNT = 40


def start_thin_network():
    """The links have no limit, so only the registered rate of 128 kbit/s has an effect."""
    members = [build_member(i, 128, accepts_inbound=i < SERVER_COUNT) for i in PEERS]
    simulation = start_network(members, FIXED_RATES)
    epoch = simulation.chain.epoch
    return simulation, epoch.layout.cells[0], epoch.layout.cells[0].get_first_leader(epoch.height)


def record_messages(simulation, message_type):
    """Return a list that gets each (sender, destination, message) from now on."""
    records = []
    simulation.hooks.on_send.append(
        lambda process, peer, frame: records.extend(
            (process.index, peer, message) for message in frame if type(message) is message_type
        )
    )
    return records


def drop_receipts(simulation):
    """Return the hook. Without receipts, every vote stays pending."""

    def clear_receipts(_process, _destination, frame):
        for message in frame:
            if type(message) is Receipts:
                message.receipts.clear()

    simulation.hooks.on_send.insert(0, clear_receipts)
    return clear_receipts


def test_burst_of_votes_does_not_multiply_the_upload_of_a_thin_leader():
    """Without the pacing, the leader uploads 1.9 MB; with it, 0.6 MB."""
    model = FleetModel(
        peer_count=200,
        settings=Settings(probe_count=1_000, class_count=50),
        links=(LinkClass(1, 128, 5_000, 30),),
        round_count=1,
        vote_pool_size=7,
        cpu_scale=0,
        outbound_only_percent=85,
        voting_seconds=2,
        idle_seconds=1,
    )
    reports = []

    def generate_vote(round_number, index):
        return np.random.default_rng([round_number, index]).integers(-1, 4, 1_000, np.int32)

    simulate_fleet(model, generate_vote, reports.append)

    assert reports[0].participant_count == model.peer_count
    assert reports[0].sent_bytes.maximum < 1_200_000


def test_holders_that_fail_in_turn_cause_one_burst_of_requests():
    simulation, cell, leader = start_thin_network()
    hook = drop_receipts(simulation)
    submit_votes(simulation, PEERS)
    simulation.scheduler.advance_time(1.5)
    requests = record_messages(simulation, DispersalRequest)
    lost_holders = [holder for holder in cell.holders if holder != leader][-11:]
    for holder in lost_holders:
        simulation.nodes[leader].process.peer.handle_connection_failure(
            holder, simulation.scheduler.now
        )
        simulation.cut_off_peers([holder])
        simulation.nodes[leader].process.request_flush()
        simulation.scheduler.advance_time(0.1)

    # Without the pacing, there are 435: each further failure changes the request for each vote.
    assert 0 < sum(sender == leader for sender, _, _ in requests) < 300
    simulation.hooks.on_send.remove(hook)
    counted = simulation.wait_for_round(1, TIMEOUT_SECONDS).counted
    assert set(counted) >= set(PEERS) - set(lost_holders)


def test_receipt_requests_list_the_pending_voters_in_turn(monkeypatch):
    monkeypatch.setattr(paced_sender, "MIN_BURST_BYTES", 0)
    simulation, cell, _ = start_thin_network()
    hook, requests = drop_receipts(simulation), record_messages(simulation, ReceiptRequest)
    submit_votes(simulation, PEERS)
    simulation.scheduler.advance_time(12)

    assert max(len(message.voters) for _, _, message in requests) * 3 * len(cell.holders) <= 4_000
    assert {voter for _, _, message in requests for voter in message.voters} == set(PEERS)
    simulation.hooks.on_send.remove(hook)
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == len(PEERS)


def test_slow_leader_gives_its_vote_to_a_delegate():
    simulation, _, leader = start_thin_network()
    fragments = record_messages(simulation, StoreFragments)

    assert len(run_round(simulation, PEERS).counted) == len(PEERS)
    voters = {
        item.voter
        for sender, _, message in fragments
        if sender == leader
        for item in message.fragments
    }
    assert leader not in voters


def test_pause_of_a_delegate_that_has_dispersed_its_votes_causes_no_hedge():
    simulation, cell, leader = start_thin_network()
    uploads = record_messages(simulation, Upload)
    drop_receipts(simulation)
    submit_votes(simulation, cell.other_voters)
    simulation.scheduler.advance_time(8)
    upload_count = len(uploads)
    delegate, _ = Counter(peer for _, peer, _ in uploads if peer != leader).most_common(1)[0]

    simulation.nodes[delegate].process.pause()
    simulation.scheduler.advance_time(3.5)  # less than `ping_timeout`

    assert len(uploads) == upload_count


def test_fast_server_leads_a_cell_of_1000_voters():
    rates = [5_000] * 20 + [1_000] * 54 + [256] * 26 + [1_000] * 900
    members = [build_member(i, rate, accepts_inbound=i < 100) for i, rate in enumerate(rates)]
    registry, settings = Registry(members), Settings()

    def list_leaders(version, height):
        placement = Placement(settings, registry, registry.acceptors, version)
        (cell,) = Layout(settings, placement, registry.acceptors).cells
        return list(cell.iterate_leaders(height))

    for height in range(0, 640, 16):
        leaders = list_leaders(PLACEMENT_VERSION, height)
        assert [rates[peer] for peer in leaders[:2]] == [5_000, 5_000]
        assert len(leaders) == len(rates) and PeerSet.from_indices(leaders) == registry.acceptors
    assert rates[list_leaders(2, 0)[0]] == 1_000  # as with the servers of release 0.3.0
