"""Real peers and the documented commands. Their labels must equal the in-process tally."""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import click
import numpy as np

from benchmarks.real_text.fleet import Fleet
from benchmarks.real_text.voting import ROUND_COUNT, run_rounds
from tallynet.client import VotePendingError
from tallynet.cluster.manifest import Cluster, load_cluster
from tallynet.demo.network import find_free_ports
from tallynet.demo.traffic import TrafficMeter
from tallynet.learning.learner import Array, RoundLabels, State
from tallynet.tally.accuracy import ACCURACY_PROBE_COUNT

TALLYNET = [sys.executable, "-m", "tallynet"]
TIMEOUT_SECONDS = 600
PRETRAINED_INTERVAL = 10  # every tenth learner has the pretrained model, and the rest count


def run_learners(fleet: Fleet, peer_count: int) -> State:
    """Run `learn train` on some phones. Return the traffic, and the gains of `learn evaluate`."""
    indices = np.linspace(0, len(fleet.phones) - 1, peer_count).round().astype(int)
    learners = [_list_options(fleet, peer, index) for peer, index in enumerate(indices)]
    with tempfile.TemporaryDirectory(prefix="tallynet-") as name, contextlib.chdir(name):
        with _run_cluster(fleet, peer_count) as cluster:
            meter = TrafficMeter(cluster)
            _train_learners(learners)
            traffic = _read_traffic(meter)
            voters = [fleet.read_text(index).voter for index in indices]
            _check_labels(cluster, run_rounds(fleet.task, voters))
        top_1_gains = []
        for options, index in zip(learners, indices, strict=True):
            test_path = fleet.directory / f"test-{index}.txt"
            output = _run_tallynet("learn", "evaluate", *options, f"--test={test_path}")
            baseline, model = (float(line.split()[-3][:-1]) for line in output.splitlines()[1:])
            top_1_gains.append(model - baseline)
    return {**traffic, "top_1_gains": np.array(top_1_gains)}


def replay_votes(fleet: Fleet) -> State:
    """Return the traffic of a peer for every phone. This process submits all of their votes."""
    voters = [fleet.read_text(index).voter for index in range(len(fleet.phones))]
    with (
        tempfile.TemporaryDirectory(prefix="tallynet-") as name,
        contextlib.chdir(name),
        _run_cluster(fleet, len(voters)) as cluster,
    ):

        def submit_votes(round_number: int, votes: Array) -> None:
            for peer, vote in zip(cluster.peers, votes, strict=True):
                with contextlib.suppress(VotePendingError):  # the peer keeps trying
                    peer.create_client().submit_vote(round_number, vote, timeout=0)

        meter = TrafficMeter(cluster)
        _check_labels(cluster, run_rounds(fleet.task, voters, submit_votes))
        return _read_traffic(meter)


@contextlib.contextmanager
def _run_cluster(fleet: Fleet, peer_count: int) -> Iterator[Cluster]:
    with contextlib.ExitStack() as reservations:
        ports = iter(find_free_ports(2 * peer_count, reservations))
        rows = (f"127.0.0.1,{next(ports)},{next(ports)}\n" for _ in range(peer_count))
        Path("roster.csv").write_text("host,port,api_port\n" + "".join(rows))
        options = f"--roster roster.csv --straggler-timeout 900 {fleet.task.format_init_options()}"
        _run_tallynet("cluster", "init", "network", *options.split())
        try:
            _run_tallynet("cluster", "start", "network", f"--timeout={TIMEOUT_SECONDS}")
            yield load_cluster(Path("network"))
        finally:
            _run_tallynet("cluster", "stop", "network")


def _check_labels(cluster: Cluster, rounds: Iterable[RoundLabels]) -> None:
    """The in-process voters train no model, so the accuracy probes are left out."""
    clients = [peer.create_client() for peer in cluster.peers]
    words = slice(-ACCURACY_PROBE_COUNT)
    for number, labels, exponents in rounds:
        if not all(
            np.array_equal(client.get_labels(number, TIMEOUT_SECONDS)[words], labels[words])
            and np.array_equal(
                client.get_count_exponents(number, TIMEOUT_SECONDS)[words], exponents[words]
            )
            for client in clients
        ):
            raise click.ClickException(f"round {number} differs from the in-process tally")


def _read_traffic(meter: TrafficMeter) -> State:
    """Return each peer's TCP payload since the meter's creation."""
    peers = meter.compute_means(round_count=1)
    return {
        "sent_bytes": np.array([peer.sent_bytes for peer in peers]),
        "received_bytes": np.array([peer.received_bytes for peer in peers]),
    }


def _list_options(fleet: Fleet, peer: int, index: int) -> list[str]:
    return [
        f"--task={fleet.directory / 'shared.task'}",
        f"--text={fleet.directory / f'private-{index}.txt'}",
        f"--checkpoint={peer}.npz",
        f"--model={'count' if peer % PRETRAINED_INTERVAL else 'pretrained'}",
    ]


def _run_tallynet(*arguments: str) -> str:
    return subprocess.check_output([*TALLYNET, *arguments], text=True)


def _train_learners(learners: list[list[str]]) -> None:
    with contextlib.ExitStack() as stack:
        processes = []
        for peer, options in enumerate(learners):
            arguments = ["learn", "train", f"network/peers/{peer:04}", f"--rounds={ROUND_COUNT}"]
            process = subprocess.Popen(
                [*TALLYNET, *arguments, *options],
                stdout=subprocess.DEVNULL if peer else None,
                preexec_fn=lambda: os.nice(10),  # the peers share the cores, and have timeouts
            )
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        if any(process.wait() for process in processes):
            raise click.ClickException("a learner failed")
