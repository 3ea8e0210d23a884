"""No request ends or disturbs a peer, and the routes agree with its status."""

import asyncio
import contextlib
import os
import resource
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tallynet.protocol.records.permission import TallyPermission
from tallynet.runtime.api.connection import MAX_HEADER_BYTES
from tallynet.runtime.api.exchange import Response
from tallynet.runtime.api.server import API_HOST, serve_http
from tests.cluster.support import run_command, wait_until
from tests.runtime.http_server import format_head, run_server
from tests.runtime.processes import WAIT, format_request, generate_vote, run_round, start_peers
from tests.runtime.support import list_log_reasons, run_async

HEADERS = [
    b"Content-Length: 0",
    b"Content-Length: 3",
    b"Content-Length: -1",
    b"Content-Length: " + b"9" * 20,
    b"Transfer-Encoding: chunked",
    b"Transfer-Encoding: gzip",
    b"Content-Encoding: gzip",
    b"Expect: 100-continue",
    b"Upgrade: h2c",
    b"Connection: close",
    b"Cookie: " + b"a" * MAX_HEADER_BYTES,
    b"no colon",
]
REQUESTS = st.builds(
    lambda method, target, version, headers, body: b"\r\n".join(
        [b"%s %s HTTP/%s" % (method, target, version), b"Host: a", *headers, b"", body]
    ),
    st.sampled_from([b"GET", b"HEAD", b"PUT", b"POST", b"OPTIONS", b"head"]),
    st.sampled_from([b"/", b"*", b"/?a=1&a=2", b"/%ff?%ff", b"/?" + b"a" * MAX_HEADER_BYTES]),
    st.sampled_from([b"1.1", b"1.0", b"2.0"]),
    st.lists(st.sampled_from(HEADERS), max_size=3),
    st.sampled_from([b"", b"abc", b"1\r\na\r\n0\r\n\r\n", b"z\r\n", b"0\r\n"]),
)


def test_any_request_gets_an_answer_and_raises_nothing(caplog):
    @settings(max_examples=300, derandomize=True, deadline=None, database=None)
    @given(st.lists(REQUESTS, min_size=1, max_size=3))
    @run_async
    async def check_requests(requests):
        # The suffix completes or breaks any unfinished body.
        data = b"".join(requests) + b"\r\n\r\n\x00\r\n\r\n"
        async with run_server() as send_bytes:
            assert (await (await send_bytes(data))[0].read()).startswith(b"HTTP/1.1 ")
        assert not list_log_reasons(caplog, "request_failed")

    check_requests()


@run_async
async def test_oversized_head_request_gets_400_without_a_body():
    head = format_head(b"HEAD /", b"Connection: close\r\nCookie: " + b"a" * MAX_HEADER_BYTES)
    async with run_server() as send_bytes:
        response = await (await send_bytes(head))[0].read()
    assert response.startswith(b"HTTP/1.1 400")
    assert response.endswith(b"\r\n\r\n")


@run_async
async def test_error_follows_100_continue():
    head = format_head(b"POST /?a=1&a=2", b"Expect: 100-continue\r\nContent-Length: 1")
    async with run_server() as send_bytes:
        response = await (await send_bytes(head))[0].read()
    assert response.startswith(b"HTTP/1.1 100")
    assert b"HTTP/1.1 400" in response


@run_async
async def test_other_events_run_between_pipelined_requests():
    events = []

    async def handle_request(_):
        events.append("request")
        asyncio.get_running_loop().call_soon(events.append, "other")
        return Response(b"", "text/plain")

    async with serve_http(handle_request, 0, "the test") as port:
        reader, writer = await asyncio.open_connection(API_HOST, port)
        writer.write(format_head(header=b"A: b") + format_head())
        await reader.read()
        writer.close()
    assert events[:3] == ["request", "other", "request"]


def test_exception_of_a_route_closes_only_its_connection(prepare_network):
    _, [peer] = prepare_network(1)
    peer.start("import tallynet.runtime.api.routes as r; r.build_openapi_document = lambda: 1 / 0")
    peer.wait_for_state()
    with pytest.raises(ConnectionError):
        peer.get_resource("/v1/openapi.json")
    run_round([peer], 1)
    wait_until(lambda: peer.has_logged('"request_failed","reason":"ZeroDivisionError at '))


def test_unneeded_permission_is_not_sent_to_other_peers(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    run_round(peers, 1)
    permission = TallyPermission(1, 9_999_999, bytes(64)).format_text()
    for peer in peers:
        assert peer.get_resource(f"/v1/rounds/1/tally?permission={permission}").status == 200
    assert not any(peer.has_logged("connection_rejected") for peer in peers)


def test_first_tally_read_needs_no_file_descriptor(prepare_network):
    _, [peer] = prepare_network(1)
    peer.start()
    peer.wait_for_state()
    run_round([peer], 1)
    with peer.open_socket() as client:
        client.sendall(format_request("HEAD", "/v1/status"))
        client.recv(4_096)
        limits = resource.prlimit(peer.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(peer.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        client.sendall(format_request("GET", "/v1/rounds/1/tally"))
        assert client.recv(4_096).startswith(b"HTTP/1.1 200")


SLOW_ENCODER = """
import time, tallynet.runtime.api.npz as npz
encode = npz._encode_npz
npz._encode_npz = lambda *arguments: time.sleep(0.1) or encode(*arguments)
"""


def test_parallel_reads_of_many_tallies_all_succeed(prepare_network):
    _, peers = prepare_network(3)
    peers[0].start(SLOW_ENCODER)
    start_peers(peers[1:])
    peers[0].wait_for_state()
    rounds = range(1, 17)
    for round_number in rounds:
        run_round(peers, round_number)
    with ThreadPoolExecutor(8) as executor:
        targets = [f"/v1/rounds/{round_number}/tally{WAIT}" for round_number in rounds]
        replies = list(executor.map(peers[0].get_resource, targets))
    assert [reply.status for reply in replies] == [200] * len(rounds)


def test_peer_that_cannot_write_serves_only_what_is_final(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    labels, peer = run_round(peers, 1), peers[0]
    wait_until(lambda: peer.get_status()["progress"]["reachable_count"])
    hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)[1]
    resource.prlimit(peer.process.pid, resource.RLIMIT_FSIZE, (0, hard_limit))
    peer.put_vote(2, generate_vote(0), "?timeout=0")
    wait_until(lambda: peer.get_status()["storage_error"])

    assert b"\ntallynet_reachable_peers 0.0\n" in peer.get_resource("/metrics").body
    assert peer.get_resource("/v1/rounds/1/labels").body == labels
    assert peer.put_vote(1, generate_vote(0), "").status == 200
    for target in ("/v1/rounds/2", "/v1/rounds/2/labels", "/v1/rounds/3", "/v1/decisions/99"):
        assert peer.get_resource(target).get_error() == (503, "catching_up")
    assert peer.put_vote(3, generate_vote(0), "?timeout=0").get_error() == (503, "catching_up")


def test_wiped_peer_that_cannot_write_has_no_pending_vote_in_a_final_round(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    run_round(peers, 1)
    (peer := peers[0]).kill()
    shutil.rmtree(peer.path / "state")
    start_peers([peer])
    wait_until(lambda: peer.get_status()["first_missing_round"] is None)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(peer.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    peer.put_vote(2, generate_vote(0), "?timeout=0")
    wait_until(lambda: peer.get_status()["storage_error"])

    for vote in (generate_vote(0), generate_vote(9)):
        reply = peer.put_vote(1, vote, "?timeout=0")
        assert reply.status == 503
        assert "cannot write" in reply.parse_json()["error"]["message"]

    resource.prlimit(peer.process.pid, resource.RLIMIT_FSIZE, limits)
    assert peer.put_vote(1, generate_vote(0)).status == 200
    assert peer.put_vote(1, generate_vote(9)).get_error() == (409, "already_voted")


def test_request_that_has_submitted_its_vector_never_gets_vote_unknown(prepare_network):
    _, peers = prepare_network(3)
    peers[0].start(
        "import tallynet.protocol.roles.voter.voter as v; submit = v.Voter.submit_vote\n"
        "def submit_once(self, vote):\n"
        "    if self.state == 'none': return submit(self, vote)\n"
        "    return v.VoteResult(v.VoteState.UNKNOWN)\n"
        "v.Voter.submit_vote = submit_once"
    )
    start_peers(peers[1:])
    wait_until(lambda: peers[0].get_status()["state"] == "ready")

    assert peers[0].put_vote(1, generate_vote(0), "?timeout=3").status == 202
    assert peers[0].put_vote(1, generate_vote(0)).get_error() == (409, "vote_unknown")


def test_peer_that_hears_of_its_removal_refuses_votes(prepare_network):
    _, peers = prepare_network(3)
    peers[0].start(
        "import signal, tallynet.runtime.driver as d; start = d.Driver.start\n"
        "def start_with_handler(self):\n"
        "    def exclude(): self.transport.handle_exclusion('removed'); self.schedule_flush()\n"
        "    self._loop.add_signal_handler(signal.SIGUSR1, exclude)\n"
        "    return start(self)\n"
        "d.Driver.start = start_with_handler"
    )
    start_peers(peers[1:])
    peers[0].wait_for_state()
    peers[0].process.send_signal(signal.SIGUSR1)  # as a refused handshake reports a removal
    wait_until(lambda: peers[0].get_status()["cause"] == "removed")
    assert peers[0].put_vote(1, generate_vote(0), "?timeout=0").get_error() == (503, "catching_up")
    assert peers[0].get_resource("/v1/rounds/1").get_error() == (503, "catching_up")


def test_permission_is_not_judged_by_a_peer_that_is_catching_up(prepare_network):
    _, peers = prepare_network(3, minimum_label_votes=2)
    peers[0].start()
    peers[0].wait_for_state("catching_up")
    permission = TallyPermission(1, 0, bytes(64)).format_text()  # perhaps of a rotated key
    target = f"/v1/rounds/1/tally?permission={permission}"
    assert peers[0].get_resource(target).get_error() == (503, "catching_up")
    start_peers(peers[1:])
    assert peers[0].get_resource(f"{target}&timeout=60").get_error() == (403, "permission_required")


def test_peer_answers_while_nobody_reads_its_log(prepare_network):
    _, [peer] = prepare_network(1)
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, bytes(4_096))
    os.set_blocking(writer, True)
    command = [sys.executable, "-m", "tallynet", "peer", "run", peer.path]
    with subprocess.Popen(command, stderr=writer) as peer.process, open(reader), open(writer):
        try:
            peer.wait_for_state()
            run_round([peer], 1)
        finally:
            peer.process.kill()
            peer.process = None


def test_permit_refuses_a_round_that_cannot_exist(tmp_path):
    assert "is not in the range" in run_command("round", "permit", tmp_path, 2**64, 0, exit_code=2)
