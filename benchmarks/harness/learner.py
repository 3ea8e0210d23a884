"""Run tallynet's training loop against one peer, and record its requests and what it trains on.

The loop reaches the peer through a recording proxy. Its model votes the workload's vectors, so the
checker treats it like any other client.
"""

import argparse
import asyncio
import hashlib
import re
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

import numpy as np
from aiohttp import web

from benchmarks.harness.client import PATHS, Client, Vote, open_client
from benchmarks.harness.cluster import load_peers
from benchmarks.harness.history import NO_REPLY
from benchmarks.harness.learner_task import build_task
from benchmarks.harness.recorder import Recorder, load_host
from benchmarks.harness.variants import (
    SCHEDULED,
    compute_vector_digest,
    extend_chain,
    generate_variants,
)
from benchmarks.harness.workload import Workload
from tallynet import client as tallynet_client
from tallynet.learning import TrainingLoop
from tallynet.learning.bridge import Architecture
from tallynet.runtime.api.proof import CHALLENGE_HEADER, PROOF_HEADER, build_proof

RETRY_DELAY_SECONDS = 1.0
PROXY_TOKEN = "proxy"


class RecordingLearner:
    """Its state is a hash chain of the labels and merged rows of all rounds, in order."""

    def __init__(self, workload: Workload, peer: int, record_training: Callable[..., None]) -> None:
        self.task = build_task(workload)
        self._workload = workload
        self._peer = peer
        self._record_training = record_training
        self._chain = ""
        self._voted_classes = np.full(workload.averaged_probe_count, -1)
        self._merged_classes = np.full(workload.averaged_probe_count, -1)

    def predict_vote(self, probes: np.ndarray) -> np.ndarray:
        vote = generate_variants(self._workload, int(probes.min()), {self._peer: SCHEDULED})[0]
        self._voted_classes = vote[len(probes) :]
        return vote[: len(probes)]

    def describe_architecture(self) -> Architecture:
        return self.task.bridge.architecture

    def measure_row_changes(self) -> np.ndarray:
        return (self._voted_classes >= 0).astype(float)

    def get_rows(self, indices: np.ndarray) -> np.ndarray:
        return self._voted_classes[indices, None] - self.task.bridge.value_limit

    def set_rows(self, indices: np.ndarray, rows: np.ndarray) -> None:
        self._merged_classes[indices] = rows[:, 0] + self.task.bridge.value_limit

    def distill_labels(self, probes: np.ndarray, labels: np.ndarray) -> None:
        digest = compute_vector_digest(np.concatenate([labels, self._merged_classes]))
        self._merged_classes.fill(-1)
        self._record_training(round=int(probes.min()), digest=digest, previous_chain=self._chain)
        self._chain = extend_chain(self._chain, digest)

    def get_state(self) -> Mapping[str, np.ndarray]:
        return {"chain": np.array(self._chain)}

    def set_state(self, state: Mapping[str, np.ndarray]) -> None:
        self._chain = str(state["chain"])


async def forward_request(client: Client, peer: int, request: web.Request) -> web.Response:
    if challenge := request.headers.get(CHALLENGE_HEADER):  # the proxy outlives every connection
        proof = build_proof([PROXY_TOKEN.encode()], challenge.encode(), time.monotonic())
        return web.Response(status=401, headers={PROOF_HEADER: proof})
    (operation,) = (n for n, path in PATHS.items() if path == re.sub(r"/\d+", "/{}", request.path))
    round_number = int(match[1]) if (match := re.search(r"/(\d+)", request.path)) else 0
    content = await request.read()
    vote = Vote(content, SCHEDULED, hashlib.sha256(content).hexdigest()) if content else None
    reply = await client.send_request(peer, operation, round_number, vote=vote, **request.query)
    if reply.status == NO_REPLY and request.transport:
        request.transport.abort()
    return web.Response(status=reply.status, body=reply.content)


def run_training(learner: RecordingLearner, url: str, checkpoint_path: Path) -> None:
    loop = None
    while True:
        try:
            loop = loop or TrainingLoop(
                learner, learner.task, tallynet_client.Client(url, PROXY_TOKEN), checkpoint_path
            )
            loop.run_round()
        except (OSError, tallynet_client.PeerUnreachableError) as error:  # a full disk; no peer
            print(f"retrying after {error!r}", flush=True)
            time.sleep(RETRY_DELAY_SECONDS)


async def run_learner(directory: Path, history_directory: Path, peer: int) -> None:
    workload = load_host(history_directory).run.load_workload()
    recorder = Recorder(history_directory, "learner", is_durable=True)
    async with open_client(recorder, load_peers(directory / "cluster", [peer])) as client:
        runner = web.ServerRunner(web.Server(partial(forward_request, client, peer)))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        url = f"http://127.0.0.1:{runner.addresses[0][1]}"
        record_training = partial(recorder.add_event, "training", peer=peer)
        learner = RecordingLearner(workload, peer, record_training)
        await asyncio.to_thread(run_training, learner, url, directory / f"checkpoint-{peer}.npz")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("peer", type=int)
    asyncio.run(run_learner(**vars(parser.parse_args())))
