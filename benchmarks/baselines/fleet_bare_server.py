"""Baseline for `voter_fleet`: one HTTPS process that only stores and counts the same votes.

It has no registry, signatures, replicas or confirmations. A visit opens a TLS connection, gets the
labels and sends a vote, which is fsynced before the answer. The counts are one dense table.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import resource
import socket
import ssl
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import uvloop
from aiohttp import web

from benchmarks.harness.workload import ABSTAIN, compute_quorum
from benchmarks.voter_fleet.network import Network
from benchmarks.voter_fleet.platform import VisitPlatform
from benchmarks.voter_fleet.schedule import Plan, Schedule
from benchmarks.voter_fleet.votes import FleetVotes, RowHasher
from tallynet.phone.platform import HttpRequest
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, TLS_KEY_NAME
from tallynet.tally.histogram import count_votes
from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector
from tallynet.voter_protocol.codec import PayloadCodec

HOST, ROUND_NUMBER = "127.0.0.1", 2
BASE_VOTE_COUNT = 300  # their plurality stands for the labels of round 1
VISIT_TIMEOUT_SECONDS = 60.0
BACKLOG, LABELS_BYTES, COMMIT_SECONDS = 4_096, 35_000, 0.05


class Server:
    def __init__(self, plan: Plan, base: Vector, directory: Path) -> None:
        self._plan, self._base, self._directory = plan, base, directory
        self._codec = PayloadCodec(plan.task, base)
        # About the mean size of a gateway's answers, which are mostly differences.
        self._labels = PayloadCodec(plan.task).encode_payload(Labels(base))[:LABELS_BYTES]
        self._base_counts = np.zeros(len(base), np.int32)  # they would miss the cache in the table
        self._commit: asyncio.Future | None = None  # the next fsync
        self._quorum, task = compute_quorum(plan.phone_count), plan.task
        dtype = np.min_scalar_type(self._quorum)
        self._counts = np.full((task.probe_count, task.class_count), 0, dtype)  # no page faults
        self._row_offsets = np.arange(task.probe_count) * task.class_count
        self._log = os.open(directory / "votes", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._voters: set[int] = set()

    async def serve_round(self, listener: socket.socket) -> dict:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(
            *(self._directory / n for n in (TLS_CERTIFICATE_NAME, TLS_KEY_NAME))
        )
        self._finished, self._stored_count = asyncio.Event(), 0
        server = web.Server(self._handle_request, access_log=None)
        await asyncio.get_running_loop().create_server(
            server, sock=listener, ssl=context, backlog=BACKLOG
        )
        start_cpu_seconds = time.process_time()
        await self._finished.wait()
        start_time = time.monotonic()
        has_base = self._base != ABSTAIN
        self._counts[has_base, self._base[has_base]] = self._base_counts[has_base]
        labels = self._counts.argmax(axis=1).astype(np.int32)
        labels[self._counts[np.arange(len(labels)), labels] == 0] = ABSTAIN
        self._codec.encode_payload(Labels(labels))
        figures = {
            "decision_s": round(time.monotonic() - start_time, 2),
            "votes_per_core_second": round(
                self._quorum / (time.process_time() - start_cpu_seconds)
            ),
            "peak_server_memory_bytes": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
        }
        await asyncio.sleep(1)  # for the last answers
        return figures

    def hash_rows(self) -> np.ndarray:
        hasher, hashes = RowHasher(self._plan), []
        for row in self._counts:
            classes = np.flatnonzero(row)
            hashes.append(hasher.hash_rows(np.array([0, len(classes)]), classes, row[classes]))
        return np.concatenate(hashes)

    async def _commit_votes(self) -> None:
        await asyncio.sleep(COMMIT_SECONDS)
        self._commit = None
        await asyncio.to_thread(os.fdatasync, self._log)

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        if request.method == "GET":
            return web.Response(body=self._labels)
        payload, voter = await request.read(), int(request.query["voter"])
        if voter not in self._voters:
            vote = self._codec.decode_payload(payload).vector
            self._voters.add(voter)
            self._base_counts += (is_base := vote == self._base)
            probes = np.flatnonzero(~is_base & (vote != ABSTAIN))
            np.add.at(
                self._counts.reshape(-1),
                self._row_offsets[probes] + vote[probes],
                self._counts.dtype.type(1),
            )
            os.write(self._log, voter.to_bytes(4) + len(payload).to_bytes(4) + payload)
            self._commit = self._commit or asyncio.create_task(self._commit_votes())
            await self._commit
            self._stored_count += 1
            if self._stored_count == self._quorum:
                self._finished.set()
        return web.Response(body=b"")


async def run_visits(url, context, votes: FleetVotes, codec, voters: range, rate: float) -> list:
    """Return the seconds of each visit, from its scheduled start."""

    async def run_visit(voter: int, start_time: float) -> float:
        platform = VisitPlatform(context, random, Counter(), is_interrupted=False)
        payload = codec.encode_payload(Labels(votes.generate_vote(ROUND_NUMBER, voter)))
        for route, body in (("state", None), ("vote", payload)):
            request = HttpRequest(url, route, {"voter": voter}, body, b"", VISIT_TIMEOUT_SECONDS)
            await platform.send_request(request)
        platform.close()
        return time.monotonic() - start_time

    random, start_time, tasks = Random(voters.start), time.monotonic(), []
    for voter in voters:
        start_time += random.expovariate(rate)
        await asyncio.sleep(max(0.0, start_time - time.monotonic()))
        tasks.append(asyncio.create_task(run_visit(voter, start_time)))
    return await asyncio.gather(*tasks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=40_000)
    parser.add_argument("--visits-per-second", type=float, default=170)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tls-group", help="see `Schedule.tls_group`")
    arguments = parser.parse_args()
    schedule = Schedule(round_count=ROUND_NUMBER, tls_group=arguments.tls_group)
    plan = Plan(phone_count=arguments.phones, hosts=[HOST], seed=arguments.seed, schedule=schedule)
    network, votes, count = Network(plan), FleetVotes(plan), arguments.processes
    earlier_votes = np.stack([votes.generate_vote(1, voter) for voter in range(BASE_VOTE_COUNT)])
    base = count_votes(earlier_votes, 0).compute_labels()
    voters = range(compute_quorum(plan.phone_count))
    listener = socket.create_server((HOST, 0), backlog=BACKLOG)
    url, codec = f"https://{HOST}:{listener.getsockname()[1]}", PayloadCodec(plan.task, base)
    context = multiprocessing.get_context("fork")
    results, is_ready = context.Queue(), context.Event()

    def drive_phones(index: int) -> None:
        rate, tls_context = arguments.visits_per_second / count, network.create_tls_context()
        is_ready.wait()
        results.put(
            uvloop.run(run_visits(url, tls_context, votes, codec, voters[index::count], rate))
        )

    with tempfile.TemporaryDirectory() as name:
        network.create_server_directory(0, directory := Path(name, "server"))
        for index in range(count):
            context.Process(target=drive_phones, args=(index,), daemon=True).start()
        server = Server(plan, base, directory)
        is_ready.set()
        time_limit = len(voters) / arguments.visits_per_second + 2 * VISIT_TIMEOUT_SECONDS
        figures = uvloop.run(asyncio.wait_for(server.serve_round(listener), time_limit))
    seconds = np.concatenate([results.get(timeout=VISIT_TIMEOUT_SECONDS) for _ in range(count)])
    expected = RowHasher(plan).hash_votes(votes.generate_vote(ROUND_NUMBER, v) for v in voters)
    is_exact = np.array_equal(server.hash_rows(), expected)
    print(
        json.dumps(
            {"passed": is_exact, "visit_p99_s": round(np.quantile(seconds, 0.99), 3)} | figures
        )
    )


if __name__ == "__main__":
    main()
