"""Links on which the labels take longer than the failure detector's timeout."""

from collections import Counter
from dataclasses import replace
from functools import partial

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.cell_log import CellRequest
from tallynet.protocol.messages.dispersal import Upload
from tallynet.protocol.messages.history import HistoryPage, HistoryRequest
from tallynet.protocol.messages.relay import RelayChunk, RelayReply
from tallynet.protocol.roles.maintenance import catch_up
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    count_sent_messages,
    join_peers,
    list_running_peers,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

CHUNK_BYTES = 16  # a proposal has about 8 chunks


def start_slow_network(peer_count, seed, chunk_seconds, **settings):
    timing = Timing(measurement_interval_seconds=0)
    return start_network(
        peer_count, timing, seed, chunk_seconds, relay_chunk_bytes=CHUNK_BYTES, **settings
    )


def count_marks(simulation, mark):
    return sum(process.peer.marks[mark] for process in simulation.list_processes())


@pytest.mark.parametrize("seed", range(4))
def test_slow_proposal_is_sent_once_and_suspects_no_peer(seed):
    chunk_counts = []
    for chunk_seconds in (0, 3):
        simulation = start_slow_network(5, seed, chunk_seconds)
        message_counts = count_sent_messages(simulation)
        run_round(simulation, range(5))
        chunk_counts.append(message_counts[RelayChunk])

    assert chunk_counts[0] == chunk_counts[1] > 0
    assert count_marks(simulation, Mark.PEER_SUSPECTED) == 0


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("peer_count", [14, 21])
def test_one_of_two_duelling_proposers_finishes(peer_count, seed):
    """A cut makes the backup lead while the proposer is sending. Both reach a quorum."""
    simulation = start_slow_network(peer_count, seed, chunk_seconds=3, holders_per_cell=7)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    proposer, backup, *_ = dict.fromkeys(layout.iterate_proposers(height))
    leaders = {next(cell.iterate_leaders(height)) for cell in layout.cells}
    sent_types = set()
    simulation.hooks.on_send.append(
        lambda sender, _, frame: sent_types.update((sender.index, type(m)) for m in frame)
    )
    submit_votes(simulation, range(peer_count))
    simulation.wait_until(lambda: (proposer, RelayChunk) in sent_types, 10, "the proposal")
    simulation.network.cuts.append(
        Cut(PeerSet.from_indices([proposer]), PeerSet.from_indices({backup, *leaders} - {proposer}))
    )
    simulation.wait_for_round(1, 120)  # about four transfers

    marks = (Mark.PROPOSER_PREEMPTED, Mark.PRE_VOTE_REFUSED)
    assert any(count_marks(simulation, mark) for mark in marks)


def test_history_page_ends_at_its_limit_of_membership_changes(monkeypatch):
    monkeypatch.setattr(catch_up, "CHANGES_PER_PAGE", 1)
    simulation = start_network(5)
    simulation.stop_peers([0])
    for _ in range(3):
        join_peers(simulation, 1)
    message_counts = count_sent_messages(simulation)
    start_peers(simulation, [0])

    assert message_counts[HistoryPage] == 3


def test_history_page_in_transit_is_not_repeated_after_another_decision():
    simulation = start_network(5)
    source, message_counts = simulation.nodes[0].process.peer, count_sent_messages(simulation)
    for _ in range(2):
        source.handle_message(1, HistoryRequest(1, 1, 0), simulation.scheduler.now)
        run_round(simulation, range(5))

    assert message_counts[HistoryPage] == 1


@pytest.mark.parametrize("stopped_count", [2, 4])
def test_slow_proposal_is_sent_once_to_a_substitute_of_several_relays(stopped_count):
    simulation, chunks = start_slow_network(10, 0, 1.5, relay_fanout=2), []
    simulation.stop_peers(simulation.chain.epoch.layout.ranked[:stopped_count])
    simulation.scheduler.advance_time(1)
    simulation.hooks.on_send.append(
        lambda _, __, frame: chunks.extend(m for m in frame if isinstance(m, RelayChunk))
    )
    run_round(simulation, list_running_peers(simulation))

    assert set(Counter((chunk.node, chunk.index) for chunk in chunks).values()) == {1}


@pytest.mark.parametrize("stopped_count", [2, 4, 6])
def test_connection_carries_each_chunk_once_for_all_nodes_that_its_peer_serves(stopped_count):
    """hang-610"""
    simulation, counts = start_slow_network(20, 0, 1.5, relay_fanout=2), Counter()
    simulation.stop_peers(simulation.chain.epoch.layout.ranked[:stopped_count])
    simulation.scheduler.advance_time(1)

    def count_chunks(process, destination, frame):
        chunks = (message for message in frame if isinstance(message, RelayChunk))
        counts.update((process.index, destination, m.height, m.ballot, m.index) for m in chunks)

    simulation.hooks.on_send.append(count_chunks)
    run_round(simulation, list_running_peers(simulation))

    assert set(counts.values()) == {1}


@pytest.mark.parametrize("uninformed_count", [0, 4])
def test_adopted_proposal_is_sent_only_to_peers_that_lack_it(uninformed_count):
    simulation = start_slow_network(21, 0, chunk_seconds=0, quorum_percent=90)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    proposer = next(layout.iterate_proposers(height))
    uninformed_peers = set(layout.cells[0].holders[::-1][:uninformed_count])

    def drop_messages(_, destination, frame):
        frame[:] = [
            message
            for message in frame
            if not (isinstance(message, RelayReply) and message.is_accept)
            and not (isinstance(message, RelayChunk) and destination in uninformed_peers)
        ]

    simulation.hooks.on_send.insert(0, drop_messages)
    submit_votes(simulation, range(21))
    simulation.scheduler.advance_time(5)
    simulation.stop_peers([proposer])
    simulation.hooks.on_send.remove(drop_messages)
    receivers = set()
    simulation.hooks.on_send.append(
        lambda _, destination, frame: receivers.update(
            destination for message in frame if isinstance(message, RelayChunk)
        )
    )
    simulation.wait_for_round(1, 60)

    assert count_marks(simulation, Mark.DECISION_ADOPTED) > 0
    assert receivers == uninformed_peers


def test_warm_up_waits_longer_after_a_slow_proposal():
    delays = []
    for chunk_seconds in (0, 3):
        simulation = start_slow_network(5, 0, chunk_seconds)
        run_round(simulation, range(5))
        counts, start_time = count_sent_messages(simulation), simulation.scheduler.now
        simulation.wait_until(partial(counts.get, CellRequest), 60, "the cell's phase 1")
        delays.append(simulation.scheduler.now - start_time)

    timing = simulation.scenario.timing
    assert delays[0] <= timing.warm_up_delay_seconds < timing.ping_timeout_seconds < delays[1]


def test_low_bandwidth_holder_uploads_a_vote_that_is_too_large_to_batch(monkeypatch):
    monkeypatch.setattr("tallynet.protocol.placement.delegation.MAX_BATCHED_SLICE_BYTES", 0)
    members = [build_member(index, kbps) for index, kbps in enumerate([5_000] * 5 + [256])]
    simulation = start_network(members, FIXED_RATES)
    counts = count_sent_messages(simulation)

    assert len(run_round(simulation, range(6)).counted) == 6

    assert counts[Upload] == 1


def test_batch_does_not_wait_for_a_voter_that_disperses_its_own_vote(monkeypatch):
    monkeypatch.setattr("tallynet.protocol.roles.voter.uploader.is_worth_batching", lambda _: False)
    members = [build_member(index, kbps) for index, kbps in enumerate([8_000] * 4 + [1_000] * 6)]
    simulation = start_network(members, replace(FIXED_RATES, burst_window_seconds=100))

    assert len(run_round(simulation, range(10)).counted) == 10
