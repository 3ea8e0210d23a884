"""Measure what one connection and one 800-byte request with a 16-byte reply cost per transport.

Times and wire bytes: medians between two MEDIUM_LINK peers (120 ms round trip); bytes are IP bytes
in both directions, trailing acknowledgements included. Memory and CPU: many connections between two
1 Gbit/s peers; memory is the growth of the resident set, which excludes kernel socket buffers.
"""

import argparse
import asyncio
import ctypes
import json
import mmap
import multiprocessing
import os
import tempfile
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import uvloop
from numpy.typing import NDArray

from benchmarks.baselines.transports import (
    REPLY,
    CurveZmq,
    MemoryBioTls,
    NoiseIk,
    Quic,
    SendRequest,
    Tcp,
    Tls,
    Transport,
)
from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace
from benchmarks.harness.workload import MEDIUM_LINK, Link

SAMPLE_COUNT = 5
CONNECTION_COUNT = 500
CONCURRENCY = 25
REQUESTS_PER_CONNECTION = 400
TIMEOUT_SECONDS = 120
LINKS = [MEDIUM_LINK] * 2 + [Link(1_000_000, 1_000_000, delay_ms=0)] * 2
EVENT_LOOPS: dict[str, Callable[..., Any]] = {"asyncio": asyncio.run, "uvloop": uvloop.run}
TRANSPORTS: dict[str, Callable[[Path], Transport]] = {
    "tcp": lambda _: Tcp(),
    "tls": Tls,
    "tls-memory-bio": MemoryBioTls,
    "noise-ik": lambda _: NoiseIk(),
    "curve-zmq": lambda _: CurveZmq(),
    "quic": Quic,
}


def read_usage(pids: list[int]) -> NDArray[np.float64]:
    """Return one row of (CPU seconds of all threads, resident bytes) for each process."""
    rows = []
    for pid in pids:
        clock_id = ctypes.c_int()
        ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id))
        resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        rows.append((time.clock_gettime(clock_id.value), resident_pages * mmap.PAGESIZE))
    return np.array(rows)


async def measure_operation(
    network: EmulatedNetwork, name: str, operation: Callable[[], Awaitable[Any]]
) -> tuple[dict[str, Any], list[Any]]:
    """Return the median costs of `operation` and its return values."""
    samples, return_values = [], []
    for _ in range(SAMPLE_COUNT):
        before, start_time = network.read_counters(), time.monotonic()
        return_values.append(await operation())
        elapsed_ms = 1000 * (time.monotonic() - start_time)
        await asyncio.sleep(0.6)
        after = network.read_counters()
        counts = [(after[key] - before[key]).sum() for key in ("sent_bytes", "sent_packets")]
        samples.append([elapsed_ms, *counts])
    keys = [f"{name}_{unit}" for unit in ("ms", "bytes", "packets")]
    return dict(zip(keys, np.median(samples, axis=0).round().tolist(), strict=True)), return_values


async def send_requests(send_request: SendRequest, request_count: int) -> None:
    for _ in range(request_count):
        if (reply := await send_request()) != REPLY:
            raise ValueError(f"expected the reply {REPLY!r}, got {reply!r}")


async def measure_costs(transport: Transport, network: EmulatedNetwork, server_pid: int) -> None:
    await asyncio.sleep(1)  # server start
    connect = partial(transport.connect, network.get_host(0), network.get_host(1))
    result, wire_senders = await measure_operation(network, "open", connect)
    await send_requests(wire_senders[0], 20)  # TCP leaves its initial quick-ACK mode
    await asyncio.sleep(1)
    result |= (await measure_operation(network, "request", wire_senders[0]))[0]

    async def open_connections(batch_count: int) -> list[SendRequest]:
        connect = partial(transport.connect, network.get_host(2), network.get_host(3))
        senders: list[SendRequest] = []
        for _ in range(batch_count):
            senders += await asyncio.gather(*(connect() for _ in range(CONCURRENCY)))
            await asyncio.gather(*(send_requests(sender, 1) for sender in senders[-CONCURRENCY:]))
        await asyncio.sleep(0.5)
        return senders

    pids = [os.getpid(), server_pid]
    busy_senders = await open_connections(1)  # one-time allocations are not counted
    before_open = read_usage(pids)
    idle_senders = await open_connections(CONNECTION_COUNT // CONCURRENCY)
    after_open = read_usage(pids)
    await asyncio.gather(*(send_requests(send, REQUESTS_PER_CONNECTION) for send in busy_senders))
    request_usage = (read_usage(pids) - after_open) / (CONCURRENCY * REQUESTS_PER_CONNECTION)
    open_usage = (after_open - before_open) / len(idle_senders)
    result |= {  # each list is [client, server]
        "idle_connection_kib": (open_usage[:, 1] / 1024).round(1).tolist(),
        "open_and_first_request_cpu_us": (open_usage[:, 0] * 1e6).round().tolist(),
        "request_cpu_us": (request_usage[:, 0] * 1e6).round().tolist(),
        "emulator_is_valid": network.read_health()["is_valid"],
        "load_average": round(os.getloadavg()[0], 1),
    }
    print(json.dumps({"transport": multiprocessing.current_process().name} | result), flush=True)
    network.set_partition(range(len(LINKS)))  # the servers must not see the connections close
    os._exit(0)


def measure_transport(name: str, loop_name: str, directory: Path) -> None:
    transport, run_loop = TRANSPORTS[name](directory), EVENT_LOOPS[loop_name]
    context = multiprocessing.get_context("fork")
    with EmulatedNetwork(LINKS) as network:
        servers = [
            context.Process(target=lambda host: run_loop(transport.serve(host)), args=(host,))
            for host in (network.get_host(1), network.get_host(3))
        ]
        for server in servers:
            server.start()
        client = context.Process(
            target=lambda: run_loop(measure_costs(transport, network, servers[1].pid or 0)),
            name=f"{name}/{loop_name}",
        )
        client.start()
        client.join(TIMEOUT_SECONDS)
    for process in (*servers, client):
        process.kill()
        process.join()
    if client.exitcode != 0:
        raise RuntimeError(f"{client.name} failed or exceeded the timeout of {TIMEOUT_SECONDS} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transports", nargs="+", choices=TRANSPORTS, default=list(TRANSPORTS))
    parser.add_argument("--loops", nargs="+", choices=EVENT_LOOPS, default=list(EVENT_LOOPS))
    arguments = parser.parse_args()
    for name in arguments.transports:
        for loop_name in arguments.loops:
            enter_network_namespace()  # no socket of the previous transport remains
            with tempfile.TemporaryDirectory() as directory:
                measure_transport(name, loop_name, Path(directory))


if __name__ == "__main__":
    main()
