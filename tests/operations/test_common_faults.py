"""Faults that users of other federated systems report."""

import base64
import json
import signal
import socket
import sys
from pathlib import Path

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.cell_log import AppendReference, CellClosed, CellReply, CellRequest
from tallynet.protocol.messages.dispersal import (
    Admission,
    AdmitRequest,
    Receipts,
    StoreFragments,
    Upload,
)
from tallynet.protocol.messages.history import Decided
from tallynet.protocol.messages.relay import RelayReply, RelayRequest
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.records.decision import Bootstrap
from tallynet.protocol.roles.maintenance.catch_up import DECISIONS_PER_PAGE
from tallynet.simulation.frames import get_fault_type
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.runtime import processes
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    get_status,
    list_abort_reasons,
    run_round,
    start_network,
)

PEER_COUNT = 12
YEAR_SECONDS = 365 * 86_400
REPOSITORY_PATH = str(Path(__file__).parents[2])
ROUND_MESSAGE_TYPES = [
    *(AdmitRequest, Upload, StoreFragments, Receipts),
    *(CellRequest, CellReply, Admission, CellClosed),
    *(CellReport, TaskResult, RelayRequest, RelayReply),
    *(AppendReference, Decided),
]


def start_instrumented_peers(peers, get_call):
    """`get_call(peer)` is the source of a call of a function in `instrumentation`."""
    for peer in peers:
        peer.start(
            f"import sys; sys.path.append({REPOSITORY_PATH!r})\n"
            f"from tests.operations import instrumentation; instrumentation.{get_call(peer)}"
        )
    for peer in peers:
        peer.wait_for_state()


def trigger_instrumentation(peer, event):
    """Send SIGUSR1, and return the log entry that answers it."""
    start = len(peer.log_lines)

    def list_entries():
        return [e for e in map(json.loads, peer.log_lines[start:]) if e["event"] == event]

    peer.process.send_signal(signal.SIGUSR1)
    processes.wait_until(lambda: peer.get_status() and list_entries())
    return list_entries()[0]


def run_process_round(peers, round_number):
    """Vote without waiting for each acknowledgement, which would take one batch delay a peer."""
    for index, peer in enumerate(peers):
        assert (
            peer.put_vote(round_number, processes.generate_vote(index), "?timeout=0").status < 300
        )
    return processes.run_round(peers, round_number)


def start_mixed_network():
    """Two cells, in which every third peer is outbound-only."""
    members = [build_member(index, accepts_inbound=index % 3 > 0) for index in range(PEER_COUNT)]
    return start_network(members, holders_per_cell=4)


def filter_frames(simulation, filter_frame):
    """Call `filter_frame(source, destination, frame)`, which may edit `frame`, before each send."""
    simulation.hooks.on_send.insert(
        0, lambda process, destination, frame: filter_frame(process.index, destination, frame)
    )


def test_round_follows_ten_idle_minutes():
    simulation = start_mixed_network()
    run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(600)

    assert len(run_round(simulation, range(PEER_COUNT)).counted) == PEER_COUNT
    assert list_abort_reasons(simulation) == []


@pytest.mark.skipif(sys.platform != "linux", reason="needs socket filters and TCP_USER_TIMEOUT")
def test_silently_dropped_connections_are_logged_and_replaced(prepare_network):
    _, peers = prepare_network(3, quorum_percent=100)
    start_instrumented_peers(peers, lambda p: f"install_connection_drop({p.config.api_port})")
    expected_labels = run_process_round(peers, 1)
    for peer in peers:
        trigger_instrumentation(peer, "connections_dropped")

    assert run_process_round(peers, 2) == expected_labels
    assert any(peer.has_logged("timed out") for peer in peers)
    for peer in peers:
        assert not peer.has_logged(peer.config.api_token)
        key = (peer.path / "peer.key").read_bytes()
        assert not peer.has_logged(key.hex()) and not peer.has_logged(
            base64.b64encode(key).decode()
        )


@pytest.mark.skipif(sys.platform != "linux", reason="needs socket filters and TCP_INFO")
def test_outbound_only_peer_replaces_dropped_connections_without_a_timeout(prepare_network):
    _, peers = prepare_network(3, outbound_only=[2], quorum_percent=100)
    start_instrumented_peers(peers, lambda p: f"install_connection_drop({p.config.api_port}, 1000)")
    expected_labels = run_process_round(peers, 1)
    trigger_instrumentation(peers[2], "connections_dropped")

    assert run_process_round(peers, 2) == expected_labels
    assert peers[2].has_logged("connections_replaced")


def test_half_of_a_vote_request_has_no_effect(prepare_network):
    _, (peer,) = prepare_network(1)
    processes.start_peers([peer])
    vote = processes.generate_vote(99)
    header = (
        "PUT /v1/rounds/1/vote HTTP/1.1\r\nHost: localhost\r\n"
        f"Authorization: Bearer {peer.config.api_token}\r\nContent-Length: {len(vote)}\r\n\r\n"
    )
    with socket.create_connection(("127.0.0.1", peer.config.api_port)) as connection:
        connection.sendall(header.encode() + vote[: len(vote) // 2])
        assert peer.get_status()["last_final_round"] == 0

    assert processes.run_round([peer], 1) == processes.generate_vote(0)


def test_connections_that_break_during_a_dispersal_lose_no_vote():
    simulation = start_network(PEER_COUNT)
    voter = simulation.chain.epoch.layout.cells[0].holders[-1]
    holders = []

    def break_second_half(source, destination, frame):
        is_dispersal = source == voter and StoreFragments in map(type, frame)
        if is_dispersal and destination not in holders:
            holders.append(destination)
            if len(holders) > PEER_COUNT // 2:
                frame.clear()
                simulation.network.fail_connection(source, destination)

    filter_frames(simulation, break_second_half)

    assert voter in run_round(simulation, range(PEER_COUNT)).counted
    assert len(holders) == PEER_COUNT - 1


@pytest.mark.parametrize("message_type", ROUND_MESSAGE_TYPES, ids=lambda type_: type_.__name__)
def test_one_lost_message_loses_no_vote(message_type):
    simulation = start_mixed_network()
    lost_messages = []

    def lose_first_message(source, destination, frame):
        if not lost_messages and message_type in (types := list(map(get_fault_type, frame))):
            lost_messages.append(frame.pop(types.index(message_type)))

    filter_frames(simulation, lose_first_message)

    for _ in range(2):  # phase 1 of the first round ran before the filter
        assert len(run_round(simulation, range(PEER_COUNT)).counted) == PEER_COUNT
    assert lost_messages
    assert list_abort_reasons(simulation) == []


def test_joining_peer_catches_up_while_rounds_continue():
    simulation = start_network(3, straggler_timeout_seconds=0)
    for _ in range(DECISIONS_PER_PAGE + 10):
        run_round(simulation, range(3))
    simulation.add_node(build_member(3)).start_process()

    for _ in range(20):
        run_round(simulation, range(3))
        if simulation.is_caught_up(3):
            break

    assert simulation.is_caught_up(3)
    simulation.clients[3].read_round(1)
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    assert 3 in run_round(simulation, [3, 0, 1]).counted


@pytest.mark.parametrize("first_side_count", [4, 5, 6])
def test_peers_that_start_in_two_partitions_form_one_network(first_side_count):
    peers = range(10)
    settings = Settings(probe_count=PROBE_COUNT, class_count=5)
    genesis = build_genesis(settings, map(build_member, peers))
    simulation = Simulation(Scenario(seed=0, genesis=genesis))
    cut = simulation.cut_off_peers(range(first_side_count))
    simulation.start_peers(peers)
    simulation.scheduler.advance_time(60)
    ready_peers = {peer for peer in peers if get_status(simulation, peer).state == "ready"}
    assert ready_peers <= set(peers[:first_side_count]) or ready_peers <= set(
        peers[first_side_count:]
    )

    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up(peers, TIMEOUT_SECONDS)

    assert len(run_round(simulation, peers).counted) == len(peers)
    assert sum(isinstance(d.outcome, Bootstrap) for d in simulation.chain.decisions) == 1
    assert (
        len({node.process.peer.requests.read_decision(1) for node in simulation.nodes.values()})
        == 1
    )


def test_peers_whose_clocks_differ_by_years_are_accepted(prepare_network):
    _, peers = prepare_network(3, quorum_percent=100)
    offsets = dict(zip(peers, [-10 * YEAR_SECONDS, 0, YEAR_SECONDS], strict=True))
    start_instrumented_peers(peers, lambda peer: f"install_clock_offset({offsets[peer]})")

    run_process_round(peers, 1)

    assert len({json.loads(peer.log_lines[0])["time"][:4] for peer in peers}) == 3
    assert not any(peer.has_logged("connection_rejected") for peer in peers)


def test_rounds_leak_no_memory_and_no_file_descriptors(prepare_network):
    """The limit is a block a round. A peer's current roles change its count by up to 500 blocks."""
    warm_up_rounds, measured_rounds = range(1, 61), range(61, 961)
    _, peers = prepare_network(3, quorum_percent=100, retained_round_count=2)
    start_instrumented_peers(peers, lambda _: "install_usage_report()")
    samples = []
    for rounds in (warm_up_rounds, measured_rounds):
        for round_number in rounds:
            run_process_round(peers, round_number)
        samples.append([trigger_instrumentation(peer, "usage") for peer in peers])

    for before, after in zip(*samples, strict=True):
        assert after["descriptor_count"] <= before["descriptor_count"] + len(peers)
        assert 0 < after["block_count"] < before["block_count"] + len(measured_rounds)
