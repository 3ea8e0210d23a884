"""The harness on real processes, and the workloads that it offers."""

import importlib
import json
import secrets
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.harness.check import find_violations
from benchmarks.harness.history import load_history
from benchmarks.harness.summary import build_summary, format_summary
from benchmarks.harness.workload import ABSTAIN
from benchmarks.votes import next_word
from benchmarks.workloads import WORKLOADS, load_workload
from tests.runtime.support import reserve_test_ports

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("name", WORKLOADS)
def test_workload_has_valid_votes_and_faults(monkeypatch, name):
    monkeypatch.setattr(next_word, "PUBLIC_EXAMPLE_COUNT", 20_000)
    parameters = {"always_on_percent": 10} if name == "sleeping_fleet" else {}
    workload = load_workload(name, 10, 1, {"round_count": 2, **parameters})
    votes = workload.generate_votes(2, [7, 3], slice(100, 400))
    assert (workload.round_count, votes.shape) == (2, (2, 300))
    assert ABSTAIN <= votes.min() < votes.max() < workload.class_count
    assert workload.get_submit_times(2).shape == (10,)
    assert all(0 <= peer < 10 for fault in workload.faults for peer in fault.peers)


@pytest.mark.parametrize("path", sorted(ROOT.glob("benchmarks/*.py")), ids=lambda path: path.stem)
def test_benchmark_can_be_imported(path):
    """No other check notices when a name that it uses has moved."""
    importlib.import_module(f"benchmarks.{path.stem}")


def test_unknown_parameter_is_refused():
    with pytest.raises(ValueError, match="no parameter loss; it has"):
        load_workload("live_fleet", 10, 1, {"loss": 1})


def test_two_hosts_derive_one_network_and_pass_under_faults(tmp_path):
    first_port, *api_ports = (reserve_test_ports(5).start for _ in range(3))
    parameters = "voting_seconds=1 probe_count=500 first_dropout_round=9 kill_round=2"
    arguments = f"large_fleet --peers 10 --rounds 2 --set {parameters} --linger 3"
    # Peers with the keys, ports and paths of an earlier run would count as rolled back.
    arguments += f" --secret {secrets.token_hex()}"
    arguments += f" --hosts 127.0.0.1 127.0.0.2 --first-port {first_port} --time-limit 100"
    hosts = [
        subprocess.Popen(
            [
                *(sys.executable, "-m", "benchmarks.harness.run", *arguments.split()),
                *(f"--host-index={index}", f"--first-api-port={port}"),
                f"--directory={tmp_path / str(index)}",
            ],
            cwd=ROOT,
        )
        for index, port in enumerate(api_ports)
    ]
    assert [host.wait() for host in hosts] == [0, 0]
    history = load_history(tmp_path)
    assert find_violations(history) == {}
    summary = json.loads(json.dumps(build_summary(history)))
    assert [entry["timed_peer_count"] for entry in summary["rounds"]] == [10, 7]
    assert summary["rounds"][0]["sent_bytes"]["mean"] > 0
    assert summary["coverage"]["tally_reads"] == 6
    assert "TCP payload" in format_summary(summary)


def test_trace_shows_the_stages_and_the_path_to_the_labels(tmp_path, monkeypatch):
    first_port, first_api_port = (reserve_test_ports(5).start for _ in range(2))
    parameters = "voting_seconds=1 probe_count=500 first_dropout_round=9 kill_round=9"
    arguments = f"large_fleet --peers 5 --rounds 1 --set {parameters} --secret test --linger 0"
    arguments += f" --hosts 127.0.0.1 --host-index 0 --first-port {first_port} --time-limit 100"
    arguments += f" --first-api-port {first_api_port} --tallynet benchmarks/tracing/tallynet"
    monkeypatch.setenv("TRACE_DIRECTORY", str(tmp_path / "traces"))
    monkeypatch.chdir(ROOT)
    command = [sys.executable, "-m", "benchmarks.harness.run", *arguments.split()]
    command.append(f"--history-directory={tmp_path / 'history'}")
    subprocess.run([*command, f"--directory={tmp_path / 'run'}"], check=True)

    command = [sys.executable, "-m", "benchmarks.tracing.table", tmp_path / "traces"]
    table = subprocess.check_output([*command, tmp_path / "history"], text=True)
    rows = dict(line.strip("| ").split(" | ") for line in table.splitlines() if "|" in line)
    served_times, read_times = (
        [float(time) for time in rows[f"labels {verb}: 50%, 90%, last, s"].split(";")]
        for verb in ("served", "read")
    )
    assert 0 < served_times[0] <= served_times[-1] <= read_times[-1]

    command = [sys.executable, "-m", "benchmarks.tracing.report", tmp_path / "traces"]
    stages = subprocess.check_output([*command, "--stages"], text=True).split()
    report = subprocess.check_output(command, text=True)

    times = [float(stages[stages.index(title) + 1]) for title in ("proposed", "p99")]
    assert 0 < times[0] <= times[1]
    assert "StoreFragments" in report and " labels\n" in report
