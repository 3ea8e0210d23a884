"""Run tallynet's training loop against one peer, and record its requests and what it trains on.

The loop reaches the peer through a recording proxy. Its model votes the workload's vectors, so the
checker treats it like any other client.
"""

import asyncio
import re
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

import numpy as np
from aiohttp import web

from benchmarks.hosts.api import (
    NO_REPLY,
    PATHS,
    RETRY_DELAY_SECONDS,
    RecordingClient,
    build_argument_parser,
    open_clients,
)
from benchmarks.hosts.manifest import read_manifest
from benchmarks.hosts.recorder import Recorder
from benchmarks.hosts.votes import VARIANT_COUNT, Workload, compute_vector_digest, extend_chain
from tallynet.client import Client, PeerUnreachableError
from tallynet.learning import Task, TrainingLoop

MAX_ROUND_COUNT = 10_000


def build_task(workload: Workload) -> Task:
    """One probe rotates in each round, so the lowest probe is the round number."""
    pool = np.arange(1, workload.probe_count + MAX_ROUND_COUNT)
    return Task(pool, workload.class_count, workload.probe_count, rotation_count=1)


class RecordingLearner:
    """Its state is a hash chain of all labels that it has trained on, in order."""

    def __init__(self, workload: Workload, peer: int, record_training: Callable[..., None]) -> None:
        self._workload = workload
        self._peer = peer
        self._record_training = record_training
        self._chain = ""

    def predict_vote(self, probes: np.ndarray) -> np.ndarray:
        return self._workload.generate_vote(int(probes.min()), self._peer, 0)

    def distill_labels(self, probes: np.ndarray, labels: np.ndarray) -> None:
        digest = compute_vector_digest(labels)
        self._record_training(round=int(probes.min()), digest=digest, previous_chain=self._chain)
        self._chain = extend_chain(self._chain, digest)

    def get_state(self) -> Mapping[str, np.ndarray]:
        return {"chain": np.array(self._chain)}

    def set_state(self, state: Mapping[str, np.ndarray]) -> None:
        self._chain = str(state["chain"])


async def forward_request(client: RecordingClient, request: web.Request) -> web.Response:
    (operation,) = (n for n, path in PATHS.items() if path == re.sub(r"/\d+", "/{}", request.path))
    round_number = int(match[1]) if (match := re.search(r"/(\d+)", request.path)) else 0
    query = {name: float(value) for name, value in request.query.items()}
    if operation == "vote":
        vote = await request.read()
        query |= {"vote": vote, "variant": int.from_bytes(vote[:4], "little") % VARIANT_COUNT}
    reply = await client.send_request(operation, round_number, **query)
    if reply.status == NO_REPLY and request.transport:
        request.transport.abort()
    return web.Response(status=reply.status, body=reply.content)


def run_training(learner: RecordingLearner, task: Task, url: str, checkpoint_path: Path) -> None:
    loop = None
    while True:
        try:
            loop = loop or TrainingLoop(learner, task, Client(url, "unused"), checkpoint_path)
            loop.run_round()
        except (OSError, PeerUnreachableError) as error:  # a full disk; a peer that has not started
            print(f"retrying after {error!r}", flush=True)
            time.sleep(RETRY_DELAY_SECONDS)


async def run_learner(share_directory: Path, history_directory: Path, peer: int) -> None:
    manifest, recorder = read_manifest(share_directory), Recorder(history_directory, "learner")
    event_loop, workload = asyncio.get_running_loop(), manifest.network.workload

    def record_training(**fields: object) -> None:
        event = recorder.commit_event("training", peer=peer, **fields)
        asyncio.run_coroutine_threadsafe(event, event_loop).result()

    async with open_clients(manifest, recorder) as clients:
        runner = web.ServerRunner(web.Server(partial(forward_request, clients[peer])))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        url = f"http://127.0.0.1:{runner.addresses[0][1]}"
        learner = RecordingLearner(workload, peer, record_training)
        checkpoint_path = share_directory / f"checkpoint-{peer}.npz"
        await asyncio.to_thread(run_training, learner, build_task(workload), url, checkpoint_path)


if __name__ == "__main__":
    parser = build_argument_parser(__doc__)
    parser.add_argument("peer", type=int)
    asyncio.run(run_learner(**vars(parser.parse_args())))
