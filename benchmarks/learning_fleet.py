"""The count model on the synthetic corpus, with one real peer process for each phone.

A pool of worker processes runs the learners. Each phone votes and reads the labels through the HTTP
API of its own peer. The run fails unless every vote is counted and every phone's labels equal the
tally that this process computes. Count-model votes do not depend on labels, so the phones distill
all rounds, in order, after the last one. Prints one JSON object.
"""

import contextlib
import functools
import json
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from tallynet.client import Client, VotePendingError
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.manifest import Cluster, PeerEntry
from tallynet.cluster.roster import build_loopback_roster
from tallynet.demo.scenario import Scenario
from tallynet.demo.summary import CentralizedBaseline
from tallynet.demo.traffic import TrafficMeter
from tallynet.learning.count_model import CountModel
from tallynet.learning.evaluation import (
    PhoneAccuracy,
    PhoneEvaluator,
    average_accuracies,
    generate_global_test,
)
from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples
from tallynet.learning.synthetic import CLASS_COUNT, SyntheticCorpus
from tallynet.learning.task import Task
from tallynet.tally.histogram import count_votes
from tallynet.tally.vector import compute_vector_digest

TIMEOUT_SECONDS = 300.0


@functools.cache
def generate_public_data(scenario: Scenario) -> tuple[SyntheticCorpus, Task, Examples]:
    corpus = SyntheticCorpus(scenario.seed)
    task = corpus.create_task(scenario.peer_count, scenario.round_count, scenario.rotation_percent)
    return corpus, task, generate_global_test(corpus, scenario.peer_count)


def submit_vote(scenario: Scenario, is_static: bool, round_number: int, peer: PeerEntry) -> Array:
    corpus, task, _ = generate_public_data(scenario)
    examples = corpus.generate_private_examples(peer.index)
    if not is_static:
        examples = scenario.select_typed_examples(examples, round_number)
    vote = CountModel(CLASS_COUNT, examples).predict_vote(task.select_probes(round_number))
    with contextlib.suppress(VotePendingError):  # the peer keeps trying
        peer.create_client().submit_vote(round_number, vote, timeout=0)
    return vote


def read_labels_digest(round_number: int, client: Client) -> bytes:
    return compute_vector_digest(client.get_labels(round_number, TIMEOUT_SECONDS))


def measure_phone(scenario: Scenario, peer: PeerEntry) -> tuple[PhoneAccuracy, PhoneAccuracy]:
    """Return the phone's accuracy without and with the labels of its peer."""
    corpus, task, global_test = generate_public_data(scenario)
    model = CountModel(CLASS_COUNT, corpus.generate_private_examples(peer.index))
    for round_number in range(1, scenario.round_count + 1):
        labels = peer.create_client().get_labels(round_number, TIMEOUT_SECONDS)
        model.distill_labels(task.select_probes(round_number), labels)
    measure_accuracy = PhoneEvaluator(corpus, peer.index, global_test).measure_accuracy
    return measure_accuracy(model.predict_local_words), measure_accuracy(model.predict_words)


@contextlib.contextmanager
def run_network(task: Task, peer_count: int, first_port: int) -> Iterator[Cluster]:
    roster = build_loopback_roster(peer_count, first_port, first_port + peer_count)
    settings = replace(task.create_settings(), straggler_timeout_seconds=TIMEOUT_SECONDS)
    with (
        tempfile.TemporaryDirectory(prefix="tallynet-") as directory,
        run_cluster(create_cluster(Path(directory, "cluster"), roster, settings)) as cluster,
    ):
        yield cluster


def run_round(
    pool: Executor, cluster: Cluster, scenario: Scenario, is_static: bool, round_number: int
) -> dict[str, float]:
    clients = [peer.create_client() for peer in cluster.peers]
    meter = TrafficMeter(cluster)
    submit = functools.partial(submit_vote, scenario, is_static, round_number)
    votes = np.stack(list(pool.map(submit, cluster.peers)))
    digests = set(pool.map(functools.partial(read_labels_digest, round_number), clients))
    uploads = [traffic.sent_bytes for traffic in meter.compute_means(round_count=1)]
    record = clients[0].get_record(round_number)
    if (participant_count := len(record.participants)) != len(votes):
        raise click.ClickException(f"round {round_number} has only {participant_count} votes")
    if digests != {compute_vector_digest(count_votes(votes, 0).compute_labels())}:
        raise click.ClickException(f"the labels of round {round_number} differ from the tally")
    summary = {
        "round": round_number,
        "aborted_attempt_count": len(record.aborted_attempts),
        "mean_upload_bytes": round(np.mean(uploads)),
        "largest_upload_bytes": round(max(uploads)),
    }
    click.echo(summary, err=True)
    return summary


@click.command(help=__doc__)
@click.option("--seed", default=11)
@click.option("--peers", "peer_count", default=1000, help="Each needs about 60 MB.")
@click.option("--rounds", "round_count", default=10)
@click.option("--rotation-percent", default=0)
@click.option("--static-text", "is_static", is_flag=True, help="All text exists before round 1.")
@click.option("--workers", "worker_count", default=16)
@click.option("--first-port", default=7000)
def main(is_static: bool, worker_count: int, first_port: int, **parameters: int) -> None:
    scenario = Scenario(**parameters)
    _, task, _ = generate_public_data(scenario)
    with (
        ProcessPoolExecutor(worker_count) as pool,
        run_network(task, scenario.peer_count, first_port) as cluster,
    ):
        round_numbers = range(1, scenario.round_count + 1)
        rounds = [run_round(pool, cluster, scenario, is_static, n) for n in round_numbers]
        phones = pool.map(functools.partial(measure_phone, scenario), cluster.peers)
        local, voting = zip(*phones, strict=True)
    accuracies = {
        "local_only": average_accuracies(dict(enumerate(local))),
        "voting": average_accuracies(dict(enumerate(voting))),
        "centralized": CentralizedBaseline(scenario).measure_accuracy(scenario.round_count),
    }
    results = {name: accuracy.convert_to_percent() for name, accuracy in accuracies.items()}
    click.echo(json.dumps(parameters | {"is_static": is_static} | results | {"rounds": rounds}))


if __name__ == "__main__":
    main()
