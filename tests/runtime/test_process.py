"""Start, stop and recovery of a real peer process."""

import asyncio
import contextlib
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys

import msgspec
import pytest

from tallynet.protocol.interface import Table
from tallynet.protocol.messages.frames import decode_messages, encode_messages
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.runtime.database import DATABASE_NAME
from tests.cluster.support import HANG_TIMEOUT_SECONDS, wait_until
from tests.runtime import support
from tests.runtime.databases import execute_statement
from tests.runtime.processes import (
    WAIT,
    PeerProcess,
    format_request,
    generate_vote,
    run_round,
    run_round_with_stragglers,
    start_peers,
)


def test_signal_stops_the_peer_cleanly(prepare_network, stop_signal):
    _, [peer] = prepare_network(1)
    top_entries = set(peer.path.iterdir())
    start_peers([peer])
    labels = run_round([peer], 1)
    with peer.open_socket() as long_poll:
        long_poll.sendall(format_request("GET", "/v1/rounds/2?timeout=3600"))
        peer.get_status()
        peer.process.send_signal(stop_signal)
        assert peer.wait_for_exit() == 0
    assert json.loads(peer.log_lines[-1])["event"] == "stopped"
    assert all(json.loads(line)["level"] == "info" for line in peer.log_lines)
    assert set(peer.path.iterdir()) == top_entries
    start_peers([peer])
    assert peer.get_resource("/v1/rounds/1/labels").body == labels


def test_second_process_is_refused_even_if_state_was_replaced(prepare_network):
    _, [peer] = prepare_network(1)
    start_peers([peer])
    shutil.rmtree(peer.path / "state")
    second = PeerProcess(peer.path, peer.config)
    second.start()
    assert second.wait_for_exit() != 0
    assert second.has_logged("another process is running the peer")


@pytest.mark.parametrize("is_api_port", [True, False])
def test_port_in_use_is_named(prepare_network, is_api_port):
    _, [peer] = prepare_network(1)
    port = peer.config.api_port if is_api_port else peer.config.member.port
    with socket.create_server(("127.0.0.1", port)):
        peer.start()
        assert peer.wait_for_exit() != 0
    assert peer.has_logged(f"cannot listen on 127.0.0.1:{port}")
    assert not peer.has_logged("Traceback")


@pytest.mark.parametrize("method", ["Peer.handle_write_done", "ClientRequests.submit_vote"])
def test_exception_from_the_protocol_ends_the_process(prepare_network, method):
    _, [peer] = prepare_network(1)
    peer.start(
        f"from tallynet.protocol.peer import ClientRequests, Peer; {method} = lambda *_: 1 / 0"
    )
    if method.endswith("submit_vote"):
        peer.wait_for_state()
        with pytest.raises(ConnectionError):
            peer.put_vote(1, generate_vote(0))
    assert peer.wait_for_exit() == 1
    assert "ZeroDivisionError" in json.loads(peer.log_lines[-1])["traceback"]


@pytest.mark.parametrize("fault", ["deleted", "damaged"])
def test_peer_catches_up_after_losing_its_database(prepare_network, fault):
    _, peers = prepare_network(3)
    start_peers(peers)
    labels, peer = run_round(peers, 1), peers[0]
    peer.kill()
    shutil.rmtree(peer.path / "state")
    if fault == "damaged":
        (peer.path / "state").mkdir()
        (peer.path / "state" / DATABASE_NAME).write_bytes(b"damage" * 1_000)
    start_peers([peer])
    assert peer.get_resource(f"/v1/rounds/1/labels{WAIT}").body == labels
    assert (peer.path / "state" / "damaged-1" / DATABASE_NAME).exists() == (fault == "damaged")


def test_rows_damaged_on_every_peer_are_fetched_again(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    labels = [run_round(peers, round_number) for round_number in range(1, 7)]

    def damage_row(peer, table, number):
        statement = f"UPDATE entries SET value = x'00' WHERE kind = {table:d} AND number = {number}"
        execute_statement(peer.path / "state", statement)

    damage_row(peers[0], Table.LABELS, 1)  # it is on the disk only
    with pytest.raises(ConnectionError):
        peers[0].get_resource("/v1/rounds/1/labels")
    wait_until(lambda: peers[0].has_logged("database_damaged"))
    peers[0].wait_for_state()
    assert peers[0].get_resource(f"/v1/rounds/1/labels{WAIT}").body == labels[0]

    run_round(peers, 7)
    for number, peer in enumerate(peers, 2):
        peer.kill()
        damage_row(peer, Table.LABELS, number)
    damage_row(peers[0], Table.DECISION, 2)
    damage_row(peers[1], Table.DECISION, 4)
    start_peers(peers)
    run_round(peers, 8)
    for peer in peers:
        for round_number, expected_labels in enumerate(labels, 1):
            reply = peer.get_resource(f"/v1/rounds/{round_number}/labels{WAIT}")
            assert reply.body == expected_labels


SIGNAL_IN_FINALIZER = """
import signal, uvloop, weakref
def run_after_signal(coroutine, run=uvloop.run):
    weakref.finalize(set(), signal.raise_signal, signal.SIGTERM)
    return run(coroutine)
uvloop.run = run_after_signal
"""


def test_signal_whose_exception_is_discarded_at_the_start_stops_the_peer(prepare_network):
    _, (peer,) = prepare_network(1)
    peer.start(SIGNAL_IN_FINALIZER)
    assert peer.wait_for_exit() == 0


def check_vote_after_deletion(peer, path):
    """The peer is stopped during the deletion, since each of its commits renames a file.

    It can notice the deletion before the vote and reopen its API, so the connection precedes both.
    """
    headers = {"Authorization": f"Bearer {peer.config.api_token}"}
    connection = http.client.HTTPConnection("127.0.0.1", peer.config.api_port, HANG_TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("GET", "/v1/status", headers=headers)
        response = connection.getresponse()
        assert response.read() and not response.will_close
        peer.process.send_signal(signal.SIGSTOP)
        try:
            os.waitpid(peer.process.pid, os.WUNTRACED)
            shutil.rmtree(path)
        finally:
            peer.process.send_signal(signal.SIGCONT)
        with pytest.raises(ConnectionError):
            connection.request("PUT", f"/v1/rounds/2/vote{WAIT}", generate_vote(0), headers)
            connection.getresponse()


def test_running_peer_notices_that_its_directories_are_gone(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    labels, peer = run_round(peers, 1), peers[0]
    check_vote_after_deletion(peer, peer.path / "state")
    wait_until(lambda: peer.has_logged("database_missing"))
    peer.wait_for_state()
    assert peer.get_resource(f"/v1/rounds/1/labels{WAIT}").body == labels

    check_vote_after_deletion(peer, peer.path)
    assert peer.wait_for_exit() == 1
    assert peer.has_logged("was deleted, moved or replaced")


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
@pytest.mark.parametrize("timeout_seconds", [0.2, 1_000.0])
def test_peer_that_cannot_write_acknowledges_nothing_and_recovers(prepare_network, timeout_seconds):
    _, peers = prepare_network(5, straggler_timeout_seconds=timeout_seconds)
    start_peers(peers)
    peer = peers[peers[0].get_status()["proposer"]]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(peer.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    assert peer.put_vote(1, generate_vote(0), "?timeout=0.5").status == 202
    wait_until(lambda: peer.get_status()["storage_error"] and peer.has_logged("storage_unav"))
    assert peer.get_status()["state"] == "catching_up"
    others = [other for other in peers if other is not peer]
    labels = run_round_with_stragglers(others, 1, timeout_seconds)
    resource.prlimit(peer.process.pid, resource.RLIMIT_FSIZE, limits)
    assert peer.get_resource(f"/v1/rounds/1/labels{WAIT}").body == labels
    assert {"state": "ready", "storage_error": None}.items() <= peer.get_status().items()
    assert peer.put_vote(2, generate_vote(0)).status == 200


def test_undecodable_frames_close_only_their_connection(prepare_network):
    network, peers = prepare_network(3)
    peers[0].start()
    wait_until(lambda: peers[0].has_logged('"started"'))

    @support.run_async
    async def send_frames():
        sender = await support.start_endpoint(network, 2)
        for frame in (b"\xc1", b"\x91\x91\x7f", b"\xdd\xff\xff\xff\xff", b"\x91" * 100_000):
            sender.failures.clear()
            sender.transport.send_frame(0, frame)
            await support.wait_until(lambda: 0 in sender.failures)
        sender.transport.close()

    send_frames()
    wait_until(lambda: peers[0].has_logged("a frame cannot be decoded"))
    start_peers(peers[1:])
    run_round(peers, 1)


def test_outbound_only_peer_votes(prepare_network):
    _, peers = prepare_network(4, outbound_only=[3])
    start_peers(peers)
    run_round(peers, 1)
    assert peers[3].get_resource("/v1/rounds/1").parse_json()["participants"] == [0, 1, 2, 3]


def test_removed_peer_reports_its_removal_even_after_losing_its_disk(prepare_network):
    network, peers = prepare_network(4)
    start_peers(peers)
    body, removed = msgspec.json.encode({"removals": [network.sign_removal(3)]}), peers[3]
    assert peers[0].send_request("POST", "/v1/membership", body).status == 202

    def wait_for_removal():
        wait_until(lambda: removed.has_logged("removed_from_network"))
        status = removed.get_status()
        assert status["state"] == "catching_up"
        assert status["progress"]["reason"] == "this peer was removed from the network"

    wait_for_removal()
    removed.kill()
    removed.log_lines.clear()
    shutil.rmtree(removed.path / "state")
    removed.start()
    wait_for_removal()

    @support.run_async
    async def check_silence():
        sender = await support.start_endpoint(network, 2)
        sender.transport.send_frame(3, encode_messages([Ping(1, False)]))
        await support.wait_until(lambda: sender.transport.counters.handshakes)
        await asyncio.sleep(0.5)
        sender.transport.close()
        assert Pong not in {type(m) for _, frame in sender.frames for m in decode_messages(frame)}

    peers[2].kill()  # an endpoint that has missed the removal takes its address
    check_silence()


def test_one_of_two_processes_with_one_key_falls_silent_and_says_so(prepare_network):
    _, peers = prepare_network(4, outbound_only=[3])
    start_peers(peers)
    original = peers[3]
    config = msgspec.structs.replace(original.config, api_port=support.reserve_test_ports(1)[0])
    copy = PeerProcess(shutil.copytree(original.path, original.path.with_name("copy")), config)
    (copy.path / "peer.json").write_bytes(msgspec.json.encode(config))
    with contextlib.ExitStack() as stack:
        stack.callback(copy.kill)
        copy.start()
        (silent,) = wait_until(lambda: [p for p in (original, copy) if p.has_logged("duplicate")])
        wait_until(lambda: silent.get_status()["cause"] == "duplicate_key")
        assert silent.get_status()["state"] == "catching_up"
        assert b"tallynet_connections 0" in silent.get_resource("/metrics").body
        wait_until(lambda: any(peer.has_logged("duplicate_key") for peer in peers[:3]))


def test_peer_imports_no_heavy_package():
    code = "import sys, tallynet.runtime.service; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    heavy = {"aiohttp", "httptools", "prometheus_client", "rich", "scipy"}
    heavy |= {"tallynet.learning", "tallynet.simulation"}
    assert not modules & heavy
