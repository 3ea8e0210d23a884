"""The text commands and the examples, against real peer processes."""

import contextlib
import json
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner
from sklearn.datasets import load_digits
from sklearn.linear_model import LogisticRegression

from tallynet.cli.main import main
from tallynet.learning import Task, TrainingLoop
from tallynet.learning.sklearn_adapter import SklearnLearner
from tallynet.learning.text_task import read_text_task
from tests.cluster.support import HANG_TIMEOUT_SECONDS
from tests.learning.support import get_settings

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
LEARN = [sys.executable, "-m", "tallynet", "learn"]


@pytest.fixture
def start_process(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with contextlib.ExitStack() as stack:

        def start_command(*command):
            process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start_command


def read_output(process):
    output, _ = process.communicate(timeout=HANG_TIMEOUT_SECONDS)
    assert process.returncode == 0
    return output


def run_learn(arguments):
    return CliRunner().invoke(main, ["learn", *arguments.split()]).output


def test_text_models_learn_from_each_other_and_a_late_peer_catches_up(
    create_running_cluster, start_process
):
    texts = ["good morning everyone\n", "buenos días amigo\n", "guten tag zusammen\n"]
    for index, text in enumerate(texts):
        Path(f"{index}.txt").write_text(text * 50, encoding="utf-8")
    run_learn("build 0.txt 1.txt 2.txt --output shared.task")
    run_learn("build 0.txt 2.txt --output other.task")
    settings = get_settings(read_text_task(Path("shared.task")))
    cluster = create_running_cluster(3, straggler_timeout_seconds=0, **settings)
    peers = [cluster.get_peer_directory(peer) for peer in cluster.peers]
    options = [f"--task shared.task --text {i}.txt --checkpoint {i}.npz" for i in range(3)]
    options[1] += " --model neural"

    processes = [
        start_process(*LEARN, "train", peers[i], "--rounds", 2, *options[i].split()) for i in (0, 1)
    ]
    assert all("round 2: 2 of 3 peers voted" in read_output(process) for process in processes)
    assert "another task" in run_learn(
        f"train {peers[2]} --rounds 2 {options[2]} --task other.task"
    )
    assert "round 1: 2 of 3" in run_learn(f"train {peers[2]} --rounds 1 {options[2]}")
    assert run_learn(f"train {peers[2]} --rounds 2 {options[2]}").startswith("round 2: 2 of 3")

    assert "días" not in run_learn("predict --task shared.task --text 2.txt buenos")
    assert "días" in run_learn(f"predict {options[2]} buenos")
    assert "morning" in run_learn(f"predict {options[1]} good")


def test_bridge_transfers_words_that_no_probe_covers(create_running_cluster, start_process):
    # Each public message is one word, so the only probe is the start of a message.
    Path("public.txt").write_text("good\nmorning\nguten\ntag\n")
    Path("0.txt").write_text("good morning\n" * 500)
    Path("1.txt").write_text("guten tag\n" * 500)
    run_learn("build public.txt --output shared.task --bridge-period 1 --bridge-stripes 1")
    cluster = create_running_cluster(2, **get_settings(read_text_task(Path("shared.task"))))
    peers = [cluster.get_peer_directory(peer) for peer in cluster.peers]
    options = [f"--task shared.task --model neural --text {i}.txt" for i in (0, 1)]

    processes = [
        start_process(
            *LEARN, "train", peers[i], *options[i].split(), "--rounds", 1, "--checkpoint", i
        )
        for i in (0, 1)
    ]
    expected_output = "1 of 1 probes have a label; 7 rows merged"
    assert all(expected_output in read_output(process) for process in processes)
    assert "tag" not in run_learn(f"predict {options[0]} guten")
    assert run_learn(f"predict {options[0]} --checkpoint 0 --top 1 guten") == "tag\n"


def test_own_model_example_shares_a_network_with_scikit_learn(
    create_running_cluster, start_process
):
    example_path = EXAMPLES_DIRECTORY / "own_model.py"
    assert len(example_path.read_text().splitlines()) <= 20
    features, targets = load_digits(return_X_y=True)
    private, probes, test = np.split(np.random.default_rng(0).permutation(1797), [600, 1300])
    low, high = private[targets[private] < 5], private[targets[private] >= 5]
    names = np.char.add("digit ", targets.astype(str))
    task = Task(features[probes], class_names=np.unique(names))
    cluster = create_running_cluster(2, **get_settings(task))
    np.save("probes.npy", task.probe_pool)
    np.save("class_names.npy", task.class_names)
    np.savez("private.npz", features=features[low], targets=names[low])
    Path("peer").symlink_to(cluster.get_peer_directory(cluster.peers[0]))

    process = start_process(sys.executable, example_path)
    estimator = LogisticRegression(max_iter=1000)
    learner = SklearnLearner(estimator, features[high], names[high], task=task)
    assert learner.estimator.score(features[test], targets[test]) < 0.55
    client = cluster.peers[1].create_client()
    loop = TrainingLoop(learner, task, client, "sklearn.npz", timeout_seconds=HANG_TIMEOUT_SECONDS)
    loop.run_until(3)
    read_output(process)
    assert learner.estimator.score(features[test], targets[test]) > 0.8


@pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")
def test_http_client_example_gets_the_majority_labels(create_running_cluster, start_process):
    cluster = create_running_cluster(3, probe_count=4, class_count=10)
    command = ("node", EXAMPLES_DIRECTORY / "http_client.mjs", cluster.directory / "cluster.json")
    votes = [(7, 1, -1, -1), (7, 2, -1, 9), (3, 3, -1, -1)]
    processes = [start_process(*command, index, *vote) for index, vote in enumerate(votes)]
    outputs = [json.loads(read_output(process)) for process in processes]
    assert outputs == [{"round": 1, "labels": [7, 1, -1, 9]}] * 3
