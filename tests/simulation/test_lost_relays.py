"""A relay that falls silent as the proposal starts costs its children round trips at most."""

from collections import Counter

import pytest

from tallynet.consensus.messages import Accept
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.round_trips import RETRANSMISSION_SECONDS
from tallynet.protocol.messages.history import Decided, HistoryPage
from tallynet.protocol.messages.monitoring import Heartbeat
from tallynet.protocol.messages.relay import ChunkRequest, RelayChunk, RelayRequest
from tallynet.protocol.placement.delegation import iterate_delegates
from tallynet.protocol.services.routing.relay import Relay
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    record_messages,
    run_round,
    start_network,
    submit_votes,
)

PEERS = range(60)


def start_second_round(**options):
    members = [build_member(index, accepts_inbound=index < 40) for index in PEERS]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=24, **options)
    run_round(simulation, PEERS)
    simulation.scheduler.advance_time(25)  # heartbeats measure the round trips
    return simulation


def list_informants(simulation, peer):
    """Return the peer's parent, standby parent and delegate."""
    epoch = simulation.chain.epoch
    layout = epoch.layout
    parent = layout.ranked[layout.tree.get_parent_node(layout.get_node(peer))]
    delegate = next(iterate_delegates(layout, layout.get_cell(peer), epoch.height, peer))
    return [parent, *layout.list_standby_parents(peer), delegate]


def select_voter(simulation):
    """Return an outbound-only leaf whose three informants differ, and neither propose nor lead."""
    epoch = simulation.chain.epoch
    leaders = {cell.get_first_leader(epoch.height) for cell in epoch.layout.cells}
    leaders.add(next(epoch.layout.iterate_proposers(epoch.height)))
    return next(p for p in PEERS[40:] if len(set(list_informants(simulation, p)) - leaders) == 3)


def cut_off_at(simulation, peers, is_trigger):
    cuts = []

    def check_frame(process, _, frame):
        if not cuts and any(is_trigger(process.index, message) for message in frame):
            cuts.append(simulation.cut_off_peers(peers))

    simulation.hooks.on_send.append(check_frame)


def test_delegate_sends_the_proposal_with_the_decision_to_the_child_of_a_silent_relay():
    simulation = start_second_round()
    parent, _, delegate = list_informants(simulation, voter := select_voter(simulation))
    cut_off_at(
        simulation,
        [parent],
        lambda _, message: type(message) is RelayRequest and type(message.request) is Accept,
    )
    simulation.network.lost_types.add(HistoryPage)  # a fetch would take another round trip
    submit_votes(simulation, PEERS)
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([voter], FIXED_RATES.initial_hedge_timeout_seconds)
    assert simulation.nodes[delegate].process.peer.marks[Mark.PROPOSAL_PUSHED]


def test_peer_whose_informants_are_all_lost_asks_for_the_decision_before_its_heartbeat():
    simulation = start_second_round()
    informants = list_informants(simulation, voter := select_voter(simulation))
    cut_off_at(simulation, informants, lambda _, message: type(message) is Decided)
    submit_votes(simulation, PEERS)
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([voter], FIXED_RATES.ping_timeout_seconds)
    assert simulation.nodes[voter].process.peer.marks[Mark.DECISION_OVERDUE] == 1


def test_peer_whose_informants_are_lost_before_the_proposal_hears_from_its_leader():
    simulation = start_second_round()
    informants = list_informants(simulation, voter := select_voter(simulation))
    counts = Counter()
    simulation.hooks.on_send.append(
        lambda process, _, frame: counts.update(map(type, frame) if process.index == voter else ())
    )
    simulation.wait_until(lambda: counts[Heartbeat], TIMEOUT_SECONDS, "a heartbeat")
    last_voter = next(peer for peer in PEERS[:40] if peer not in informants)
    for peer in dict.fromkeys([voter, *informants, *PEERS]):  # no leader then watches `voter`
        submit_votes(simulation, {peer} - {last_voter})
        simulation.scheduler.advance_time(0.05)
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    simulation.cut_off_peers(informants)
    submit_votes(simulation, [last_voter])
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([voter], FIXED_RATES.ping_timeout_seconds)


def start_large_proposal():
    """Return the simulation, a relay of the last level, and its children."""
    simulation = start_second_round(relay_chunk_bytes=16, chunk_seconds=0.05)
    layout = simulation.chain.epoch.layout
    parent = list_informants(simulation, select_voter(simulation))[0]
    children = [
        layout.ranked[node] for node in layout.tree.get_child_nodes(layout.get_node(parent))
    ]
    simulation.network.lost_types.add(HistoryPage)
    return simulation, parent, children


def record_chunk_senders(simulation, receivers):
    """Return a set that gets each (sender, receiver) of a chunk."""
    routes = set()

    def check_frame(process, destination, frame):
        if destination in receivers and any(type(m) is RelayChunk and m.data for m in frame):
            routes.add((process.index, destination))

    simulation.hooks.on_send.append(check_frame)
    return routes


def test_children_of_a_lost_relay_get_a_large_proposal_from_different_peers():
    simulation, parent, children = start_large_proposal()
    simulation.stop_peers([parent])
    routes = record_chunk_senders(simulation, children)

    run_round(simulation, set(PEERS) - {parent})

    assert {receiver for _, receiver in routes} == set(children)
    assert 2 * max(Counter(sender for sender, _ in routes).values()) <= len(children)


@pytest.mark.parametrize("chunk_index", [1, 5])
def test_children_of_a_relay_that_falls_silent_fetch_only_their_missing_chunks(chunk_index):
    simulation, parent, children = start_large_proposal()
    cut_off_at(
        simulation,
        [parent],
        lambda sender, m: sender == parent and type(m) is RelayChunk and m.index == chunk_index + 2,
    )
    requests, notices = (record_messages(simulation, kind) for kind in (ChunkRequest, Decided))
    submit_votes(simulation, PEERS)
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up(children, FIXED_RATES.retry_delay_seconds)
    starts = {sender: request.start for sender, _, request in requests if sender in children}
    pushed = {destination for _, destination, notice in notices if notice.entry}
    assert 2 * len(starts) > len(children) and min(starts.values()) >= chunk_index
    assert set(children) <= starts.keys() | pushed  # a delegate's copy can come first


def test_child_whose_request_for_chunks_is_refused_asks_its_next_source_at_once(monkeypatch):
    monkeypatch.setattr(Relay, "_can_serve", lambda *_: False)
    simulation, parent, children = start_large_proposal()
    simulation.stop_peers([parent])
    request_times = {child: [] for child in children}

    def record_request(process, _, frame):
        if process.index in children and any(type(message) is ChunkRequest for message in frame):
            request_times[process.index].append(simulation.scheduler.now)

    simulation.hooks.on_send.append(record_request)
    run_round(simulation, set(PEERS) - {parent})

    gaps = [times[1] - times[0] for times in request_times.values() if len(times) > 1]
    assert gaps
    assert max(gaps) < RETRANSMISSION_SECONDS  # the least hedge timeout


def test_substitute_of_the_only_relay_announces_the_decision_to_a_child_that_it_has_skipped():
    """That relay has no standby, so the child would learn of it only at its next heartbeat."""
    members = [build_member(index, accepts_inbound=index < 6) for index in range(12)]
    simulation = start_network(members, FIXED_RATES)
    layout, senders = simulation.chain.epoch.layout, set()
    relay, child = layout.ranked[0], layout.ranked[layout.tree.get_child_nodes(0)[-1]]
    assert layout.tree.inner_count == 1
    simulation.stop_peers([relay, child])

    def record_sender(process, destination, frame):
        if destination == child and any(type(message) is Decided for message in frame):
            senders.add(process.index)

    simulation.hooks.on_send.append(record_sender)
    simulation.scheduler.advance_time(15)
    run_round(simulation, simulation.nodes.keys() - {relay, child})

    assert senders


def test_replies_bypass_a_relay_that_falls_silent_during_the_transfer_before_its_suspicion():
    simulation = start_network(
        60, FIXED_RATES, chunk_seconds=0.05, relay_chunk_bytes=16, quorum_percent=95
    )
    run_round(simulation, PEERS)
    simulation.scheduler.advance_time(25)  # heartbeats measure the round trips
    relay, cuts = simulation.chain.epoch.layout.ranked[0], []

    def cut_off_relay(process, _, frame):
        if process.index == relay and not cuts and getattr(frame[0], "index", None) == 8:
            cuts.append(simulation.cut_off_peers([relay]))

    simulation.hooks.on_send.append(cut_off_relay)
    submit_votes(simulation, PEERS)
    simulation.wait_until(lambda: cuts, TIMEOUT_SECONDS, "the cut")

    simulation.wait_for_round(2, FIXED_RATES.ping_timeout_seconds)


def test_outbound_only_peer_that_loses_both_parents_in_an_outage_gets_the_proposal():
    members = [build_member(index, accepts_inbound=index < 40) for index in PEERS]
    simulation = start_network(members, FIXED_RATES)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    parents = list_informants(simulation, voter := select_voter(simulation))[:2]
    roles = {layout.cells[0].get_first_leader(height), next(layout.iterate_proposers(height))}
    others = [peer for peer in layout.ranked[39::-1] if peer not in {*roles, *parents}]
    late_voter, last_voter, *lost = others[:12]
    counts = Counter()
    simulation.hooks.on_receive.append(
        lambda process, _, frame: counts.update(map(type, frame) if process.index == voter else ())
    )
    admit_votes(simulation, set(PEERS) - {late_voter, last_voter})
    simulation.cut_off_peers([*parents, *lost])
    admit_votes(simulation, [late_voter])  # its leader then notices the outage
    simulation.scheduler.advance_time(3)
    counts.clear()
    submit_votes(simulation, [last_voter])

    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)
    assert counts[RelayRequest] and not counts[HistoryPage]
