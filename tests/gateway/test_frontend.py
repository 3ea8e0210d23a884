"""The limits of the HTTPS server, with a peer that echoes each body and two workers.

The workers run in the test's event loop, so that it can change their limits.
"""

import asyncio
import contextlib
import socket
import ssl
import types
from random import Random

import pytest

from tallynet.cluster.gateway_authority import GatewayAuthority
from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.runtime.event_loop import EventLoop
from tallynet.runtime.gateway import (
    admission,
    answer_cache,
    connections,
    frontend,
    request_batch,
    tls,
    worker_pool,
)
from tallynet.runtime.gateway.channel import PhoneRequest
from tallynet.runtime.gateway.worker import Worker
from tests.cluster.support import HANG_TIMEOUT_SECONDS
from tests.gateway.processes import write_tls_files
from tests.runtime.support import wait_until
from tests.voter_protocol.support import mutate_bytes

HOST, MAX_BODY_BYTES = "127.0.0.1", 1_000
GET = b"GET /v1/state?list=1 HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"


def build_put(headers, body=b""):
    return b"PUT /v1/vote HTTP/1.1\r\nHost: a\r\n" + headers + b"\r\n\r\n" + body


class Endpoint:
    def __init__(self, port, tls_root):
        self.port, self.tls_context = port, ssl.create_default_context(cadata=tls_root)
        self.writers, self.is_overloaded = [], False
        self.state_version = self.request_count = 0
        self.max_body_bytes, self.admission, self.frontends = MAX_BODY_BYTES, None, []

    def answer_request(self, route, query, body, send_answer):
        """With a `state_version`, the answer has it instead of the body."""
        self.request_count += 1
        body = b"%d" % self.state_version if self.state_version else body
        send_answer(Answer(200, body, state_version=self.state_version))

    async def open_connection(self, data=b"", source=HOST):
        reader, writer = await asyncio.open_connection(
            HOST, self.port, ssl=self.tls_context, local_addr=(source, 0)
        )
        self.writers.append(writer)
        writer.write(data)
        return reader

    async def read_headers(self, data, source=HOST):
        reader = await self.open_connection(data, source)
        return (await reader.readuntil(b"\r\n\r\n")).decode()

    async def read_status(self, data, source=HOST):
        return int((await self.read_headers(data, source)).split()[1])


async def read_until_closed(reader):
    with contextlib.suppress(OSError):
        return await reader.read()
    return b""


def echo_body(route, query, body, send_answer):
    send_answer(Answer(200, body))


@pytest.fixture
def run_with_frontend(tmp_path, monkeypatch):
    write_tls_files(tmp_path, authority := GatewayAuthority(tmp_path))
    tasks, frontends = [], []

    def start_worker(directory, *sockets):
        worker = Worker(directory, *(item.dup() for item in sockets))
        frontends.append(worker._frontend)
        tasks.append(asyncio.create_task(worker.serve_peer()))
        return types.SimpleNamespace(pid=0, kill=lambda: None, wait=lambda: None)

    monkeypatch.setattr(worker_pool, "start_worker_process", start_worker)

    async def serve_test(run_test, request_rate):
        server = admission.Admission(
            tmp_path,
            lambda *request: endpoint.answer_request(*request),
            request_rate,
            lambda: endpoint.max_body_bytes,
            lambda: endpoint.is_overloaded,
            lambda: endpoint.state_version,
        )
        with socket.create_server((HOST, 0)) as listener:
            listener.setblocking(False)
            server.add_listener(listener)
            server.pool.start()
            server.pool._add_worker()
            endpoint = Endpoint(listener.getsockname()[1], authority.tls_root)
            endpoint.admission, endpoint.frontends = server, frontends
            await asyncio.wait_for(run_test(endpoint), HANG_TIMEOUT_SECONDS)
            assert not any(task.done() for task in tasks)
            for writer in endpoint.writers:
                writer.transport.abort()
            server.close()
            await asyncio.gather(*tasks)

    def run_test_function(run_test, request_rate=1_000):
        with asyncio.Runner(loop_factory=EventLoop) as runner:
            runner.run(serve_test(run_test, request_rate))

    return run_test_function


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_body_at_the_limit_passes(run_with_frontend, version):
    async def run_test(endpoint):
        endpoint.tls_context.minimum_version = endpoint.tls_context.maximum_version = version
        request = build_put(b"Content-Length: 1000\r\nConnection: close", b"x" * 1_000)
        answer = await read_until_closed(await endpoint.open_connection(request))
        assert answer.startswith(b"HTTP/1.1 200") and answer.endswith(b"\r\n\r\n" + b"x" * 1_000)

    run_with_frontend(run_test)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_no_session_ticket_is_issued(run_with_frontend, version):
    async def run_test(endpoint):
        endpoint.tls_context.maximum_version = version
        assert await endpoint.read_status(build_put(b"Content-Length: 0")) == 200
        assert not endpoint.writers[0].get_extra_info("ssl_object").session.has_ticket

    run_with_frontend(run_test)


def test_secrets_of_a_closed_tls_1_2_session_are_erased(run_with_frontend, monkeypatch):
    """OpenSSL resumes a session for as long as it has the master secret."""
    monkeypatch.setattr(tls, "SESSION_CACHE_SECONDS", 0.05, raising=False)

    async def run_test(endpoint):
        def send_request(session):
            with (
                socket.create_connection((HOST, endpoint.port)) as plain,
                endpoint.tls_context.wrap_socket(plain, server_hostname=HOST, session=session) as s,
            ):
                s.sendall(GET)
                while s.recv(4_096):
                    pass
                return s.session, s.session_reused

        endpoint.tls_context.maximum_version = ssl.TLSVersion.TLSv1_2
        session, _ = await asyncio.to_thread(send_request, None)
        await asyncio.sleep(0.1)  # this timer is due after that of the cache
        for _ in endpoint.frontends:
            assert not (await asyncio.to_thread(send_request, session))[1]

    run_with_frontend(run_test)


def test_complete_headers_over_the_limit_are_refused(run_with_frontend):
    async def run_test(endpoint):
        endpoint.max_body_bytes = 20_000
        for size, expected_status in [(30_000, 200), (33_000, 413), (48_000, 413)]:
            request = build_put(b"Content-Length: 20000\r\nX: " + b"x" * size, bytes(20_000))
            assert await endpoint.read_status(request) == expected_status

    run_with_frontend(run_test)


def test_larger_task_raises_the_limit_of_an_open_connection(run_with_frontend):
    async def run_test(endpoint):
        reader = await endpoint.open_connection()
        endpoint.max_body_bytes = 2_000
        endpoint.admission.update_body_limit()
        await wait_until(lambda: all(item.max_body_bytes for item in endpoint.frontends))
        endpoint.writers[0].write(build_put(b"Content-Length: 2000", bytes(2_000)))
        assert (await reader.readline()).startswith(b"HTTP/1.1 200")

    run_with_frontend(run_test)


def test_oversized_or_slow_body_is_refused(run_with_frontend, monkeypatch):
    async def run_test(endpoint):
        assert await endpoint.read_status(build_put(b"Content-Length: 1001")) == 413
        chunks = b"258\r\n%s\r\n" % (b"x" * 600) * 2
        assert await endpoint.read_status(build_put(b"Transfer-Encoding: chunked", chunks)) == 413
        expecting = build_put(b"Content-Length: 5\r\nExpect: 100-continue")
        assert await endpoint.read_status(expecting) == 100
        monkeypatch.setattr(frontend, "BODY_TIMEOUT_SECONDS", 0.05)
        assert await endpoint.read_status(build_put(b"Content-Length: 5", b"x")) == 408

    run_with_frontend(run_test)


@pytest.mark.parametrize(
    ("request_bytes", "expected_status"),
    [
        (build_put(b"Cookie: " + b"x" * 100_000), 413),
        (build_put(b"Transfer-Encoding: chunked", b"1;" + b"x" * 100_000), 413),
        (build_put(b"Content-Length: 300000", b"x" * 300_000), 413),
        (build_put(b"Content-Length: 1\r\nConnection: Upgrade\r\nUpgrade: h2c", b"x"), 400),
        (build_put(b"Content-Length: 1\r\nTransfer-Encoding: chunked", b"0\r\n\r\n"), 400),
    ],
    ids=["header", "chunk_header", "body", "upgrade", "two_lengths"],
)
def test_refusal_arrives_and_ends_the_connection(run_with_frontend, request_bytes, expected_status):
    async def run_test(endpoint):
        answers = await read_until_closed(await endpoint.open_connection(request_bytes + GET))
        assert answers.startswith(b"HTTP/1.1 %d" % expected_status)
        assert answers.count(b"HTTP/1.1 ") == answers.count(b"Connection: close\r\n") == 1

    run_with_frontend(run_test)


def test_requests_can_be_cut_into_records_anywhere(run_with_frontend):
    requests = build_put(b"Transfer-Encoding: chunked", b"2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")
    requests += build_put(b"Content-Length: 2", b"de").replace(b"PUT", b"HEAD")
    requests += build_put(b"Content-Length: 1\r\nConnection: close", b"f")

    async def run_test(endpoint):
        for size in (1, 7, len(requests)):
            reader = await endpoint.open_connection()
            for start in range(0, len(requests), size):
                endpoint.writers[-1].write(requests[start : start + size])
                await asyncio.sleep(0)
            answers = (await read_until_closed(reader)).split(b"HTTP/1.1 200 OK")[1:]
            assert [answer.split(b"\r\n\r\n")[1] for answer in answers] == [b"abc", b"", b"f"]

    run_with_frontend(run_test)


def test_pipelined_bodies_that_exceed_every_buffer_are_echoed(run_with_frontend, monkeypatch):
    monkeypatch.setitem(globals(), "MAX_BODY_BYTES", size := 8_000_000)
    bodies = [Random(seed).randbytes(size) for seed in range(3)]

    async def run_test(endpoint):
        requests = b"".join(build_put(b"Content-Length: %d" % size, body) for body in bodies)
        reader = await endpoint.open_connection(requests + GET)
        await asyncio.sleep(0.5)  # the server's output and then its input are blocked
        for expected_body in bodies:
            await reader.readuntil(b"\r\n\r\n")
            assert await reader.readexactly(size) == expected_body
        assert (await read_until_closed(reader)).startswith(b"HTTP/1.1 200")

    run_with_frontend(run_test)


@pytest.mark.parametrize("source", [HOST, "127.0.0.2"])
def test_stalled_uploads_yield_to_a_new_one(run_with_frontend, monkeypatch, source):
    monkeypatch.setattr(frontend, "MAX_BUFFERED_BYTES", 600)
    monkeypatch.setattr(worker_pool.WorkerPool, "_select_worker", lambda pool: pool._workers[0])
    request = build_put(b"Content-Length: 500", bytes(500))

    async def run_test(endpoint):
        first_frontend = endpoint.frontends[0]
        stalled = await endpoint.open_connection(request[:-1], source)
        await wait_until(lambda: first_frontend.buffered_bytes == 499)

        reader = await endpoint.open_connection(request[:-100])
        answer = await stalled.readuntil(b"\r\n\r\n")
        assert first_frontend.buffered_bytes == 400
        endpoint.writers[-1].write(request[-100:])

        assert (await reader.readline()).startswith(b"HTTP/1.1 200")
        assert answer.startswith(b"HTTP/1.1 503")
        assert b"Retry-After: " in answer

    run_with_frontend(run_test)


def test_unread_answers_are_bounded_and_yield_to_a_reader(run_with_frontend, monkeypatch):
    body, limit = bytes(8 * 2**20), 32 * 2**20
    monkeypatch.setattr(frontend, "MAX_ANSWER_BYTES", limit, raising=False)

    async def run_test(endpoint):
        endpoint.answer_request = lambda *request: request[-1](Answer(200, body))
        idle = []
        for _ in range(12):
            idle.append(await endpoint.open_connection(GET, "127.0.0.2"))
            assert (await idle[-1].readline()).startswith(b"HTTP/1.1 200")

        assert (await read_until_closed(await endpoint.open_connection(GET))).endswith(body)
        complete_count = sum([(await read_until_closed(item)).endswith(body) for item in idle])
        assert 0 < complete_count <= len(endpoint.frontends) * limit // len(body)
        await wait_until(lambda: not any(item.answer_bytes for item in endpoint.frontends))

    run_with_frontend(run_test)


def test_address_with_most_connections_yields_to_another(run_with_frontend, monkeypatch):
    monkeypatch.setattr(admission, "MAX_CONNECTION_COUNT", 32)
    monkeypatch.setattr(connections, "IDLE_TIMEOUT_SECONDS", 1_000)
    monkeypatch.setattr(connections, "LIFETIME_SECONDS", 1_000)
    monkeypatch.setattr(frontend, "PROTECTED_CONNECTION_COUNT", 4, raising=False)

    async def run_test(endpoint):
        readers = []
        with pytest.raises(OSError):
            for _ in range(2 * admission.MAX_CONNECTION_COUNT):
                readers.append(await endpoint.open_connection(source="127.0.0.2"))
        assert await endpoint.read_status(GET) == 200
        await wait_until(lambda: any(item.at_eof() or item.exception() for item in readers))

    run_with_frontend(run_test)


@pytest.mark.parametrize("name", ["IDLE_TIMEOUT_SECONDS", "LIFETIME_SECONDS"])
def test_connection_without_a_request_is_closed(run_with_frontend, monkeypatch, name):
    for other_name in ("IDLE_TIMEOUT_SECONDS", "LIFETIME_SECONDS"):
        monkeypatch.setattr(connections, other_name, 0.05 if other_name == name else 1_000)

    async def run_test(endpoint):
        assert await read_until_closed(await endpoint.open_connection(GET[:20])) == b""

    run_with_frontend(run_test)


def test_connections_are_bounded_and_released(run_with_frontend, monkeypatch):
    monkeypatch.setattr(admission, "MAX_CONNECTION_COUNT", 3)

    async def run_test(endpoint):
        for _ in range(3):
            await endpoint.open_connection()
        with pytest.raises(OSError):
            await endpoint.open_connection()
        endpoint.writers[0].transport.abort()
        while True:
            with contextlib.suppress(OSError):
                assert await endpoint.read_status(GET) == 200
                return

    run_with_frontend(run_test)


def test_rate_limit_of_one_address_spares_the_others(run_with_frontend):
    async def run_test(endpoint):
        requests = GET.replace(b"close", b"keep-alive") * 100 + GET
        answers = await read_until_closed(await endpoint.open_connection(requests))
        assert answers.count(b"HTTP/1.1 200") >= 10
        assert answers.count(b"HTTP/1.1 429") == answers.count(b"Retry-After: ") > 0
        # The next connections reach both workers. A slow run may have earned a few more tokens.
        for _ in range(2):
            answers = await read_until_closed(await endpoint.open_connection(requests))
            assert answers.count(b"HTTP/1.1 200") < 10
        assert await endpoint.read_status(GET, source="127.0.0.2") == 200

    run_with_frontend(run_test, request_rate=1)


def test_connection_that_ignores_its_rate_limit_is_closed(run_with_frontend, monkeypatch):
    monkeypatch.setattr(admission, "time", types.SimpleNamespace(monotonic=lambda: 1e9))

    async def run_test(endpoint):
        requests = GET.replace(b"close", b"keep-alive") * 100 + GET
        answers = await read_until_closed(await endpoint.open_connection(requests))
        assert answers.count(b"HTTP/1.1 429") == 16

    run_with_frontend(run_test, request_rate=1)


def test_worker_reuses_only_an_answer_of_its_connections_version(run_with_frontend, monkeypatch):
    monkeypatch.setattr(answer_cache, "MAX_CONNECTION_AGE_SECONDS", HANG_TIMEOUT_SECONDS)

    async def run_test(endpoint):
        async def count_peer_requests(request):
            """Send it twice to each worker."""
            endpoint.request_count = 0
            for _ in range(4):
                answer = await read_until_closed(await endpoint.open_connection(request))
                assert answer.endswith(b"\r\n\r\n%s" % (b"%d" % endpoint.state_version).strip(b"0"))
            return endpoint.request_count

        for endpoint.state_version, expected_count in [(1, 2), (1, 0), (0, 4), (2, 2), (2, 0)]:
            assert await count_peer_requests(GET) == expected_count
        assert await count_peer_requests(GET.replace(b"list=1", b"list=2")) == 2
        assert await count_peer_requests(GET[:-2] + b"Content-Length: 1\r\n\r\nx") == 4

        reader = await endpoint.open_connection(GET.replace(b"close", b"keep-alive"))
        await reader.readuntil(b"\r\n\r\n2")
        endpoint.state_version = 3
        endpoint.writers[-1].write(GET)
        assert (await read_until_closed(reader)).endswith(b"\r\n\r\n3")
        assert await count_peer_requests(GET) == 1
        monkeypatch.setattr(answer_cache, "MAX_CONNECTION_AGE_SECONDS", 0)
        assert await count_peer_requests(GET) == 4

    run_with_frontend(run_test)


def test_reused_answer_takes_one_token_of_its_address(run_with_frontend, monkeypatch):
    monkeypatch.setattr(admission, "time", types.SimpleNamespace(monotonic=lambda: 1e9))

    async def run_test(endpoint):
        endpoint.state_version = 1
        for _ in range(admission.ADDRESS_BURST_SECONDS - 2):
            assert await endpoint.read_status(GET) == 200
        assert endpoint.request_count == 2
        requests = GET.replace(b"close", b"keep-alive") * 3 + GET
        answers = await read_until_closed(await endpoint.open_connection(requests))
        assert answers.count(b"HTTP/1.1 200") == answers.count(b"HTTP/1.1 429") == 2
        assert await endpoint.read_status(GET) == 429

    run_with_frontend(run_test, request_rate=1)


def test_overloaded_peer_gets_no_request_and_spreads_the_retries(run_with_frontend, monkeypatch):
    monkeypatch.setattr(admission, "RETURN_RATE", 0.01)

    async def run_test(endpoint):
        admitted = await endpoint.open_connection()
        endpoint.is_overloaded = True
        request = build_put(b"Content-Length: 1", b"x")  # it asks to keep the connection
        answers = [await read_until_closed(await endpoint.open_connection(request)) for _ in "ab"]
        assert all(answer.startswith(b"HTTP/1.1 503") for answer in answers)
        assert b"Retry-After: %d\r\n" % admission.MAX_RETRY_AFTER_SECONDS in answers[1]
        endpoint.writers[0].write(GET)
        assert (await read_until_closed(admitted)).startswith(b"HTTP/1.1 200")
        endpoint.is_overloaded = False
        assert await endpoint.read_status(GET) == 200

    run_with_frontend(run_test)


def test_refusal_on_an_admitted_connection_spreads_the_retries_too(run_with_frontend, monkeypatch):
    monkeypatch.setattr(admission, "RETURN_RATE", 0.01)

    async def run_test(endpoint):
        def refuse_request(route, query, body, send_answer):
            endpoint.is_overloaded = True
            send_answer(RefusalError("overloaded", "too many votes wait").answer)

        endpoint.answer_request = refuse_request
        reader = await endpoint.open_connection(GET.replace(b"close", b"keep-alive") + GET)
        last_answer = (await read_until_closed(reader)).split(b"HTTP/1.1 503")[2]
        assert b"Retry-After: %d\r\n" % admission.MAX_RETRY_AFTER_SECONDS in last_answer

    run_with_frontend(run_test)


def test_ipv6_addresses_are_limited_by_network():
    hosts = ["2001:db8::1", "2001:db8::2:1", "2001:db8:0:1::1", "::ffff:192.0.2.1", "192.0.2.1"]
    groups = list(map(admission.get_address_group, hosts))
    assert groups[0] == groups[1] != groups[2] and groups[3] == groups[4]


def test_mutated_http_gets_no_server_error(run_with_frontend, monkeypatch):
    monkeypatch.setattr(connections, "IDLE_TIMEOUT_SECONDS", 0.5)
    monkeypatch.setattr(frontend, "BODY_TIMEOUT_SECONDS", 0.5)
    random = Random(1)
    seeds = [
        GET,
        GET.replace(b"/v1", b"http://[::1]:80/%ff/v1"),
        build_put(b"Content-Length: 1", b"x"),
    ]
    seeds.append(build_put(b"Transfer-Encoding: chunked", b"1\r\nx\r\n0\r\n\r\n"))

    async def run_test(endpoint):
        requests = [mutate_bytes(random.choice(seeds), random) for _ in range(400)]
        readers = [await endpoint.open_connection(request) for request in requests]
        answers = await asyncio.gather(*map(read_until_closed, readers))
        assert {b"200", b"400"} <= {answer[9:12] for answer in answers}
        assert [r for r, a in zip(requests, answers, strict=True) if a[9:10] == b"5"] == []
        assert await endpoint.read_status(GET) == 200

    run_with_frontend(run_test)


def test_full_queue_of_the_peer_is_refused_at_once(monkeypatch, tmp_path):
    monkeypatch.setattr(admission, "MAX_QUEUED_COUNT", 2)
    monkeypatch.setattr(worker_pool.WorkerPool, "pass_connection", lambda *_: True)
    answers = []
    channel = types.SimpleNamespace(send_message=lambda message, _: answers.append(message.answer))

    async def run_test():
        server = admission.Admission(
            tmp_path, echo_body, 100, lambda: MAX_BODY_BYTES, lambda: False, lambda: 0
        )
        with (
            socket.create_server((HOST, 0)) as listener,
            socket.create_connection(listener.getsockname()),
        ):
            server.accept_connection(listener.accept()[0])
        for _ in range(2):
            for _ in range(3):
                server.handle_request(channel, PhoneRequest(0, 0, 0.0, "", {}, b""))
            assert [(item.status_code, item.retry_after_seconds) for item in answers] == [(503, 2)]
            await asyncio.sleep(0)
            assert answers[1:] == [Answer(200, b"")] * 2
            answers.clear()

    asyncio.run(run_test())


def test_full_queue_refuses_a_request_of_the_address_with_the_most(monkeypatch, tmp_path):
    monkeypatch.setattr(admission, "MAX_QUEUED_COUNT", 3)
    statuses = {}
    channel = types.SimpleNamespace(
        send_message=lambda item, *_: statuses.update({item.request_id: item.answer.status_code})
    )

    async def run_test():
        server = admission.Admission(
            tmp_path, echo_body, 100, lambda: MAX_BODY_BYTES, lambda: False, lambda: 0
        )
        server._groups = {0: "192.0.2.1", 1: "192.0.2.2"}
        for request_id, connection_id in enumerate([0, 0, 0, 1]):
            server.handle_request(
                channel, PhoneRequest(request_id, connection_id, 0.0, "", {}, b"")
            )
        await asyncio.sleep(0)

    asyncio.run(run_test())
    assert statuses == {0: 200, 1: 200, 2: 503, 3: 200}


def test_busy_worker_passes_votes_in_batches_and_delays_no_other_route(monkeypatch):
    clock = types.SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr(request_batch, "time", clock)
    now, sent_ids, max_count = 0.0, [], request_batch.MAX_REQUEST_COUNT

    async def run_test():
        nonlocal now
        batch = request_batch.RequestBatch(lambda request: sent_ids.append(request.request_id))

        def add_requests(request_ids, route="PUT /v1/vote"):
            for request_id in request_ids:
                batch.add_request(PhoneRequest(request_id, 0, 0.0, route, {}, b""))

        add_requests([0, 2, 3])
        add_requests([1], "GET /v1/state")
        assert sent_ids == [0, 1]
        await asyncio.sleep(request_batch.INTERVAL_SECONDS)  # it ends after the batch's timer
        assert sent_ids == [0, 1, 2, 3]
        add_requests(range(4, 5 + max_count))
        assert sent_ids == list(range(4 + max_count))
        now += 2 * request_batch.INTERVAL_SECONDS
        add_requests([5 + max_count])
        assert sent_ids == list(range(6 + max_count))

    asyncio.run(asyncio.wait_for(run_test(), HANG_TIMEOUT_SECONDS))


def test_peer_hears_of_a_vote_that_is_still_arriving(run_with_frontend, monkeypatch):
    monkeypatch.setattr(frontend, "UPLOAD_NOTICE_DELAY_SECONDS", 0)
    requests = []

    def answer_request(route, query, body, send_answer):
        requests.append((route, body))
        send_answer(Answer(200, body))

    async def run_test(endpoint):
        endpoint.answer_request = answer_request
        headers = b"Content-Length: 6\r\nConnection: close"
        reader = await endpoint.open_connection(build_put(headers, b"abc"))
        await wait_until(lambda: requests)
        endpoint.writers[-1].write(b"def")
        assert (await read_until_closed(reader)).count(b"HTTP/1.1") == 1

    run_with_frontend(run_test)
    assert requests == [(frontend.UPLOAD_NOTICE_ROUTE, b"abc"), ("PUT /v1/vote", b"abcdef")]
