"""The commands of docs/cli.md, operations.md, learning.md and sizing.md in release 0.1.0."""

import contextlib
import json
import re
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse

from tests.cluster.support import run_command, wait_until

DOCUMENTED_OPTIONS = {
    "demo": "peers rounds seed output-directory vote-on-every-probe rotation-percent"
    " kill-in-round partition-in-round",
    "learn build": "output classes probes rotation-percent bridge-period bridge-stripes"
    " bridge-budget",
    "learn train": "task text checkpoint rounds model",
    "learn predict": "task text checkpoint model",
    "simulate": "seed count processes trace",
    "simulate-fleet": "peers probes link rounds churn lose lose-after silent fsync-ms cpu-scale"
    " vote-pool seed traffic",
    "cluster init": "peers first-port first-api-port roster probes classes straggler-timeout"
    " quorum-percent cohort-minimum-percent retained-rounds averaged-probes task-digest"
    " holders-per-cell",
    "cluster start": "host peer timeout no-wait",
    "cluster status": "host peer json",
    "cluster stop": "host peer timeout",
    "cluster export": "host peer",
    "round vote": "timeout",
    "round record": "timeout",
    "round labels": "timeout",
    "round tally": "start stop timeout",
    "membership request": "cohort outbound-only host port api-port",
    "membership sign": "output",
    "membership revoke": "output",
    "dashboard": "port",
    "audit": "round acknowledgement votes timeout",
}


@pytest.mark.parametrize("command", DOCUMENTED_OPTIONS)
def test_documented_options_exist(command):
    actual_options = re.findall(r"--([a-z-]+)", run_command(*command.split(), "--help"))
    assert set(DOCUMENTED_OPTIONS[command].split()) - set(actual_options) == set()


@pytest.fixture
def run_line(tmp_path, monkeypatch):
    """A function that runs one command line in this process. Stops the peers after the test."""
    monkeypatch.chdir(tmp_path)
    with contextlib.ExitStack() as stack:

        def run_command_line(line):
            arguments = line.split()
            if arguments[:2] == ["cluster", "start"]:
                stack.callback(run_command, "cluster", "stop", tmp_path / arguments[2])
            return run_command(*arguments)

        yield run_command_line


def test_operator_exports_votes_audits_and_changes_the_membership(run_line, free_ports):
    Path("roster.csv").write_text(
        "host,port,api_port,uplink_kbps,downlink_kbps,cohort,outbound_only\n"
        f"127.0.0.1,{free_ports[0]},{free_ports[1]},20000,50000,es,no\n"
        f"127.0.0.1,{free_ports[2]},{free_ports[3]},256,1000,ja,yes\n"
    )
    run_line(
        "cluster init network --roster roster.csv --probes 3 --classes 4 --allow-single-server"
    )
    for name in ("cluster.json", "operator.key", "ledger.json", "genesis.msgpack"):
        assert Path("network", name).is_file()
    run_line("cluster export network share --host 127.0.0.1")
    run_line("cluster start share")
    assert json.loads(Path("share/peers/0000/peer.json").read_text())["api_token"]

    Path("votes").mkdir()
    for index, vote in enumerate(([3, 2, -1], [3, 1, -1])):
        np.save(f"votes/{index}.npy", vote)
        acknowledgement = run_line(f"round vote share/peers/000{index} 1 votes/{index}.npy")
    Path("acknowledgement.json").write_text(acknowledgement)
    assert json.loads(run_line("round record share/peers/0000 1"))["participants"] == [0, 1]
    run_line("round labels share/peers/0001 1 labels.npy")
    assert np.load("labels.npy").tolist() == [3, 1, -1]
    run_line("round tally share/peers/0000 1 tally.npz --start 0 --stop 2")
    assert scipy.sparse.load_npz("tally.npz").toarray().tolist() == [[0, 0, 0, 2], [0, 1, 1, 0]]
    run_line("audit share --round 1 --acknowledgement acknowledgement.json --votes votes")
    status = json.loads(run_line("cluster status share --json"))
    assert status.keys() >= {"last_final_round", "current_round", "explanation", "peers"}
    assert status["last_final_round"] == 1

    def get_registered_count():
        record = run_line("round record share/peers/0000 2 --timeout 0")
        return json.loads(record)["registered_count"]

    run_line(f"membership request phone --cohort ja --outbound-only --api-port {free_ports[4]}")
    run_line("membership sign network phone/request.json --output certificates.json")
    run_line("membership install phone certificates.json")
    run_line("cluster start phone")
    wait_until(lambda: get_registered_count() == 3)
    run_line("membership revoke network 2 --output removals.json")
    run_line("membership submit share/peers/0000 removals.json")
    wait_until(lambda: get_registered_count() == 2)


@pytest.mark.parametrize(
    ("build_options", "model"), [("", "count"), ("--bridge-period 1", "neural")]
)
def test_text_model_trains_and_predicts(run_line, free_ports, build_options, model):
    for name in ("public.txt", "mine.txt"):
        Path(name).write_text("see you later\n" * 50)
    options = run_line(f"learn build public.txt --output shared.task {build_options}")
    ports = f"--first-port {free_ports[0]} --first-api-port {free_ports[1]}"
    run_line(f"cluster init network --peers 1 {ports} {options}")
    run_line("cluster start network")
    options = f"--task shared.task --text mine.txt --checkpoint mine.npz --model {model}"
    run_line(f"learn train network/peers/0000 {options} --rounds 2")
    assert run_line(f"learn predict {options} see you").split()[0] == "later"
