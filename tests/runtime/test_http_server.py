"""The HTTP server with a small handler, and clients that write to the socket themselves."""

import asyncio
import contextlib
import re
import socket

import numpy as np
import pytest

from tallynet.runtime.api import connection
from tallynet.runtime.api.connection import MAX_HEADER_BYTES
from tallynet.runtime.api.exchange import Response
from tallynet.runtime.api.npz import NpzEncoder
from tallynet.runtime.api.server import API_HOST, serve_http
from tallynet.tally.histogram import count_votes
from tallynet.tally.paged_tally import PagedTally
from tests.runtime.http_server import (
    BODY_BYTES,
    format_head,
    handle_request,
    run_server,
)
from tests.runtime.support import run_async


@pytest.mark.parametrize("excess_bytes", [0, 1, 36_000, 3_000_000])
@run_async
async def test_header_limit_is_exact(excess_bytes):
    padding = b" " * (MAX_HEADER_BYTES - len(format_head()) + excess_bytes)
    async with run_server() as send_bytes:
        reader, _ = await send_bytes(format_head(header=b"Connection: close" + padding))
        response = await reader.read()
    assert response.startswith(b"HTTP/1.1 400" if excess_bytes else b"HTTP/1.1 200")
    assert (b"the headers exceed 65536 bytes" in response) == bool(excess_bytes)


@run_async
async def test_pipelined_requests_share_the_state_of_their_connection():
    data = format_head(b"HEAD /", b"A: b") + format_head(b"PUT /", b"Content-Length: 2") + b"ab"
    data += format_head(b"GET http://localhost/", b"Content-Length: 1") + b"c" + format_head()
    async with run_server() as send_bytes:
        for _ in range(2):
            response = await (await send_bytes(data))[0].read()
            assert re.findall(rb"<.*?>", response) == [b"<2 ab>", b"<3 >", b"<4 >"]


@run_async
async def test_body_is_requested_only_if_its_length_is_acceptable():
    head = format_head(b"PUT /", b"Expect: 100-continue\r\nContent-Length: %d")
    async with run_server() as send_bytes:
        reader, writer = await send_bytes(head % 1)
        assert (await reader.readline()).startswith(b"HTTP/1.1 100")
        writer.write(b"a")
        await reader.readuntil(b"<1 a>")
        reader, _ = await send_bytes(head % 10**10)
        assert (await reader.read()).startswith(b"HTTP/1.1 413")


@pytest.mark.parametrize("data", [b"\x16\x03\x01", b"GET /\xff HTTP/1.1\r\n\r\n", b"GET /\r\n\r\n"])
@run_async
async def test_malformed_request_gets_a_json_error(data):
    async with run_server() as send_bytes:
        assert b'"code":"invalid_request"' in await (await send_bytes(data))[0].read()


@pytest.mark.parametrize(("path", "expected_count"), [(b"/shared", 8), (b"/private", 5)])
@run_async
async def test_stalled_readers_hold_a_bounded_sum_of_bodies(path, expected_count):
    async with run_server() as send_bytes:
        readers, complete_count = [], 0
        for _ in range(8):
            readers.append((await send_bytes(format_head(b"GET " + path)))[0])
            await readers[-1].readuntil(b"\r\n\r\n")
        for reader in readers:
            with contextlib.suppress(ConnectionError):
                complete_count += len(await reader.read()) == BODY_BYTES
    assert complete_count == expected_count


@run_async
async def test_only_equal_tally_requests_share_a_body():
    encoder, tally = NpzEncoder(), PagedTally((count_votes(np.zeros((1, 2**16), int), 0),))
    wait = connection.ConnectionGroup().wait_for_capacity
    bodies = await asyncio.gather(*(encoder.encode_tally(key, wait, 3, tally) for key in "aab"))
    assert bodies[0] is bodies[1] is not bodies[2]


@pytest.mark.parametrize(("stall_timeout", "is_disconnected"), [(3_600, False), (0.1, True)])
@run_async
async def test_tally_waits_for_an_earlier_reader_unless_that_stalls(
    monkeypatch, stall_timeout, is_disconnected
):
    monkeypatch.setattr(connection, "MAX_TRANSFER_BYTES", BODY_BYTES)
    monkeypatch.setattr(connection, "STALL_TIMEOUT_SECONDS", stall_timeout)
    encoder, tally = (
        NpzEncoder(),
        PagedTally((count_votes(np.zeros((1, BODY_BYTES // 8), int), 0),)),
    )

    async def get_tally(request):
        if request.method == "PUT":
            return await handle_request(request)
        return Response(
            await encoder.encode_tally(request, request.wait_for_capacity, 3, tally), "a/b"
        )

    async with run_server(get_tally) as send_bytes:
        first, _ = await send_bytes(format_head())
        await first.readuntil(b"\r\n\r\n")
        upload = format_head(b"PUT /", b"Content-Length: %d" % 2**21) + bytes(2**21)
        second, _ = await send_bytes(format_head())
        second_response = asyncio.ensure_future(second.read())
        await send_bytes(upload[:-1])
        await asyncio.wait([second_response], timeout=None if is_disconnected else 2)
        first_body = b""
        with contextlib.suppress(ConnectionError):
            first_body = await first.read()
        second_body = (await second_response).partition(b"\r\n\r\n")[2]
    assert len(second_body) > BODY_BYTES
    assert (len(first_body) < len(second_body)) == is_disconnected


@run_async
async def test_progress_is_recorded_before_a_slow_reader_has_read_a_megabyte(monkeypatch):
    """api-101: the kernel's default send buffer hid that much progress."""
    has_progress = asyncio.Event()
    monkeypatch.setattr(
        connection.ConnectionGroup, "record_progress", lambda *_: has_progress.set()
    )
    loop = asyncio.get_running_loop()
    async with serve_http(handle_request, 0, "the test") as port:
        with socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
            client.setblocking(False)
            await loop.sock_connect(client, (API_HOST, port))
            await loop.sock_sendall(client, format_head(b"GET /shared"))
            for _ in range(8):
                await asyncio.wait_for(has_progress.wait(), 30)
                await asyncio.sleep(0.1)  # until the buffers are full
                has_progress.clear()
                remaining_bytes = 2**19
                while remaining_bytes:
                    remaining_bytes -= len(await loop.sock_recv(client, remaining_bytes))


@run_async
async def test_body_above_the_limit_leaves_room_for_a_smaller_one(monkeypatch):
    """api-102"""
    monkeypatch.setattr(connection, "MAX_TRANSFER_BYTES", BODY_BYTES - 1)

    async def get_body(request):
        return Response(bytes(int(request.path[1:])), "a/b")

    async with run_server(get_body) as send_bytes:
        readers, sizes = [], [BODY_BYTES, BODY_BYTES // 5]
        for size in sizes:
            readers.append((await send_bytes(format_head(b"GET /%d" % size)))[0])
            await readers[-1].readuntil(b"\r\n\r\n")
        assert [len(await reader.read()) for reader in readers] == sizes
