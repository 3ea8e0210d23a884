"""A voter whose downlink takes many seconds for the labels gets only one copy of them.

Its connections advance independently, as after packet loss. So a `Decided` of another server can
overtake the proposal.
"""

from tallynet.consensus.messages import NO_BALLOT
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.history import HistoryRequest
from tallynet.protocol.messages.relay import ChunkRequest, RelayChunk, RelayRequest
from tallynet.simulation.link import UNLIMITED_LINK, LinkClass
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    deliver_message,
    record_messages,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

VOTER = 8
SERVERS, PEERS = range(VOTER), range(VOTER + 1)
CHUNK_SECONDS = 0.7  # 4,000 bytes at 48 kbit/s
RETRANSMISSION_SECONDS = 2.5


def start_thin_voter(monkeypatch):
    """Return the simulation after a round whose chunks have reached the voter slowly."""
    members = [build_member(i, accepts_inbound=i != VOTER) for i in PEERS]
    simulation = start_network(members, FIXED_RATES, relay_chunk_bytes=16)
    network = simulation.network
    compute_arrival_time = network.compute_arrival_time

    def delay_chunks(frame, link_time, previous_time):
        chunks = [m for m in frame.messages if type(m) is RelayChunk and m.node == get_node()]
        return compute_arrival_time(frame, link_time, previous_time) + CHUNK_SECONDS * len(chunks)

    def get_node():
        return simulation.chain.epoch.layout.get_node(VOTER)

    monkeypatch.setattr(network, "compute_arrival_time", delay_chunks)
    run_round(simulation, PEERS)
    return simulation


def get_parent(simulation):
    layout = simulation.chain.epoch.layout
    return layout.ranked[layout.tree.get_parent_node(layout.get_node(VOTER))]


def stall_parent(simulation, hooks, is_trigger, seconds=RETRANSMISSION_SECONDS):
    """Hold the parent's frames to the voter once, from the first message that `is_trigger`."""
    parent, network = get_parent(simulation), simulation.network
    sides = PeerSet.from_index(parent), PeerSet.from_index(VOTER)
    cut, triggers = Cut(*sides, is_one_way=True, is_buffering=True), []

    def check_frame(process, other, frame):
        if not triggers and {process.index, other} == {parent, VOTER}:
            triggers.extend(filter(is_trigger, frame))
            if triggers:
                network.cuts.append(cut)
                simulation.scheduler.call_later(seconds, network.remove_cut, cut)

    hooks.append(check_frame)
    return triggers


def record_requests(simulation):
    return record_messages(simulation, HistoryRequest), record_messages(simulation, ChunkRequest)


def list_own_requests(records):
    return [message for items in records for sender, _, message in items if sender == VOTER]


def is_proposal(message):
    return type(message) is RelayRequest and message.tail_count > 0


def test_decision_that_overtakes_the_proposal_causes_no_second_copy(monkeypatch):
    simulation = start_thin_voter(monkeypatch)
    triggers = stall_parent(simulation, simulation.hooks.on_send, is_proposal)
    records = record_requests(simulation)

    run_round(simulation, PEERS)

    assert triggers
    assert list_own_requests(records) == []


def test_late_chunk_causes_no_second_copy(monkeypatch):
    simulation = start_thin_voter(monkeypatch)
    triggers = stall_parent(
        simulation, simulation.hooks.on_receive, lambda m: type(m) is RelayChunk and m.index == 2
    )
    records = record_requests(simulation)

    run_round(simulation, PEERS)

    assert triggers
    assert list_own_requests(records) == []


def test_proposal_behind_the_chunks_of_a_past_height_causes_no_second_copy(monkeypatch):
    simulation, chunk_count = start_thin_voter(monkeypatch), 12
    parent, epoch = get_parent(simulation), simulation.chain.epoch
    chunk = RelayChunk(epoch.height - 1, epoch.layout.get_node(VOTER), NO_BALLOT, 0, b"labels")
    seconds = chunk_count * CHUNK_SECONDS
    triggers = stall_parent(simulation, simulation.hooks.on_send, is_proposal, seconds)
    records = record_requests(simulation)

    submit_votes(simulation, PEERS)
    simulation.wait_until(lambda: triggers, TIMEOUT_SECONDS, "the proposal")
    for _ in range(chunk_count):
        deliver_message(simulation, parent, VOTER, chunk)
        simulation.scheduler.advance_time(CHUNK_SECONDS)
    simulation.wait_for_catch_up([VOTER], TIMEOUT_SECONDS)

    assert list_own_requests(records) == []


def test_request_for_decisions_is_not_repeated_while_its_page_arrives():
    members = [build_member(i, accepts_inbound=i != VOTER) for i in PEERS]
    links = (UNLIMITED_LINK,) * VOTER + (LinkClass(1, 256, 48, 1),)
    genesis = build_genesis(Settings(straggler_timeout_seconds=1), members)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links, timing=FIXED_RATES))
    start_peers(simulation, PEERS)
    simulation.stop_peers([VOTER])
    run_round(simulation, SERVERS)
    records = record_requests(simulation)

    start_peers(simulation, [VOTER])

    assert len(list_own_requests(records)) == 1


def test_thin_voter_still_fetches_the_labels_if_its_parent_is_lost(monkeypatch):
    simulation = start_thin_voter(monkeypatch)
    parent = get_parent(simulation)

    def cut_at_proposal(process, destination, frame):
        if (process.index, destination) == (parent, VOTER) and any(map(is_proposal, frame)):
            simulation.scheduler.call_later(0, process.pause)
            simulation.cut_off_peers([parent])

    simulation.hooks.on_send.append(cut_at_proposal)
    submit_votes(simulation, PEERS)
    simulation.wait_for_round(2, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up([VOTER], TIMEOUT_SECONDS)

    assert simulation.nodes[VOTER].process.peer.last_final_round == 2
