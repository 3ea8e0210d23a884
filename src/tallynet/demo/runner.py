"""One demo run: create a temporary network, train on it, and summarize the results."""

import contextlib
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from operator import attrgetter
from pathlib import Path

from tallynet.client import Acknowledgement
from tallynet.cluster.launcher import StartProgress, run_cluster
from tallynet.cluster.manifest import LOGS_NAME, Cluster
from tallynet.cluster.preflight import check_memory
from tallynet.demo.network import create_network
from tallynet.demo.phone import write_public_data
from tallynet.demo.proxy import run_proxies
from tallynet.demo.scenario import Scenario
from tallynet.demo.summary import summarize_rounds
from tallynet.demo.supervisor import Supervisor
from tallynet.errors import OperatorError
from tallynet.learning.evaluation import generate_global_test
from tallynet.learning.synthetic import LANGUAGE_NAMES, SyntheticCorpus, assign_language
from tallynet.report.results import FaultSummary, Report, SleepSummary
from tallynet.runtime.documents import encode_document
from tallynet.runtime.signals import interrupt_on_termination

MEMORY_BYTES_PER_LEARNER = 48 * 2**20

# The arguments are the name of a phase, its completed steps and its total steps.
ProgressCallback = Callable[[str, int, int], None]


def run_demo(scenario: Scenario, log_directory: Path, report_progress: ProgressCallback) -> Report:
    check_memory(scenario.peer_count, MEMORY_BYTES_PER_LEARNER)
    peer_count, round_count = scenario.peer_count, scenario.round_count
    corpus = SyntheticCorpus(scenario.seed)
    task = corpus.create_task(peer_count, round_count, scenario.rotation_percent)
    with (
        interrupt_on_termination(),
        tempfile.TemporaryDirectory(prefix="tallynet-") as directory,
        contextlib.ExitStack() as reservations,
    ):
        public_data_path = Path(directory, "public.npz")
        write_public_data(public_data_path, task, generate_global_test(corpus, peer_count))
        cluster, routes = create_network(Path(directory, "cluster"), scenario, task, reservations)

        def report_start(progress: StartProgress) -> None:
            report_progress("peers", progress.ready_count, peer_count)

        with (
            _redirect_logs(cluster, log_directory),
            run_proxies(routes) as proxies,
            run_cluster(cluster, report_progress=report_start),
        ):
            supervisor = Supervisor(scenario, cluster, proxies, public_data_path)
            supervisor.run_rounds(
                lambda count: report_progress("rounds", count // peer_count, round_count)
            )
            traffic = supervisor.traffic.compute_means(round_count)
            client = cluster.peers[0].create_client()
            records = [client.get_record(number) for number in range(1, round_count + 1)]
            faults = [
                _audit_fault(cluster, scenario, number, supervisor.acknowledgements[number])
                for number in sorted(scenario.faults)
            ]
    rounds, language_accuracy = summarize_rounds(scenario, records, supervisor.completions)
    sleep = SleepSummary(
        intermittent_count=len(scenario.select_intermittent_indices()),
        intermittent_peers=sorted(scenario.select_intermittent_indices()),
        awake_limit=supervisor.visits.awake_limit,
        visit_count=supervisor.visits.visit_count,
    )
    return Report(
        peer_count=peer_count,
        probe_count=task.probe_count,
        class_count=task.class_count,
        rotation_count=task.rotation_count,
        seed=scenario.seed,
        votes_on_every_probe=scenario.votes_on_every_probe,
        rounds=rounds,
        accuracy=rounds[-1].accuracy,
        language_accuracy=language_accuracy,
        language_peer_counts=Counter(
            LANGUAGE_NAMES[assign_language(index)] for index in range(scenario.peer_count)
        ),
        traffic=traffic,
        faults=faults,
        sleep=sleep if scenario.is_sleeping else None,
    )


@contextlib.contextmanager
def _redirect_logs(cluster: Cluster, log_directory: Path) -> Iterator[None]:
    """Write the logs to `log_directory`, which outlives the cluster, and name it in errors."""
    link_path = cluster.directory / LOGS_NAME
    link_path.symlink_to(log_directory.resolve())
    try:
        yield
    except OperatorError as error:
        raise OperatorError(str(error).replace(str(link_path), str(log_directory))) from error


def _audit_fault(
    cluster: Cluster, scenario: Scenario, round_number: int, votes: Iterable[Acknowledgement]
) -> FaultSummary:
    """Audit the round, and the votes that the faulty peers had acknowledged."""
    indices = scenario.select_faulty_indices()
    arguments = ["audit", str(cluster.directory), "--round", str(round_number)]
    for vote in sorted((vote for vote in votes if vote.peer in indices), key=attrgetter("peer")):
        path = cluster.directory / f"acknowledgement-{vote.round}-{vote.attempt}-{vote.peer}.json"
        path.write_bytes(encode_document(vote))
        arguments += ["--acknowledgement", str(path)]
    result = subprocess.run(
        [sys.executable, "-P", "-m", "tallynet", *arguments], capture_output=True, text=True
    )
    if result.returncode:
        raise OperatorError(f"the audit of round {round_number} failed: {result.stderr.strip()}")
    kind = scenario.faults[round_number]
    return FaultSummary(round=round_number, kind=kind, peers=indices, audit_output=result.stdout)
