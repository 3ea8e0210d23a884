"""The text commands and the examples, against real peer processes."""

import contextlib
import json
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner
from sklearn.datasets import load_digits
from sklearn.linear_model import LogisticRegression

from tallynet.cli.main import main
from tallynet.learning import Task, TrainingLoop
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.sklearn_adapter import SklearnLearner
from tallynet.learning.text_task import read_text_task
from tests.cluster.support import HANG_TIMEOUT_SECONDS, wait_until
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


def test_keyboards_learn_from_each_other_and_a_new_phone_catches_up(
    create_running_cluster, start_process
):
    Path("public.txt").write_text("buenos aires\nmis días\nswordfish\n", encoding="utf-8")
    texts = ["buenos días lol\n" * 2] * 3 + [""]
    texts[0] += "mis swordfish\n" * 9
    for index, text in enumerate(texts):
        Path(f"{index}.txt").write_text(text, encoding="utf-8")
    run_learn("build public.txt --output shared.task")
    run_learn("build 0.txt --output other.task")
    settings = get_settings(read_text_task(Path("shared.task")))
    cluster = create_running_cluster(4, straggler_timeout_seconds=0, **settings)
    peers = [cluster.get_peer_directory(peer) for peer in cluster.peers]
    options = [f"--task shared.task --text {i}.txt --checkpoint {i}.npz" for i in range(4)]

    def start_learner(index):
        return start_process(*LEARN, "train", peers[index], "--rounds", 3, *options[index].split())

    processes = [start_learner(0)]
    wait_until(Path("0.npz").exists)
    assert "another `learn train`" in run_learn(f"train {peers[0]} --rounds 2 {options[3]}")
    assert "a running `learn train`" in run_learn(f"rollback {options[0]}")
    processes += [start_learner(1), start_learner(2)]
    assert all("round 3: 3 of 4 peers voted" in read_output(process) for process in processes)
    command = f"train {peers[3]} --rounds 3 {options[3]}"
    assert "another task" in run_learn(f"{command} --task other.task")
    assert re.findall(r"round (\d): 3 of 4", run_learn(command)) == ["3"]

    def predict_word(arguments):
        return run_learn(f"predict {options[3]} --top 1 {arguments}").strip()

    assert [predict_word(words) for words in ("buenos", "mis", "--prefix l")] == ["días"] * 2 + [
        "lol"
    ]
    assert "labels to round 0" in run_learn(f"rollback {options[3]}")
    assert predict_word("buenos") == "aires"


def test_pretrained_and_count_models_share_a_network_with_a_bridge(
    create_running_cluster, start_process
):
    pytest.importorskip("torch")
    from tallynet.learning.keyboard.pretrained import PretrainedKeyboard

    Path("public.txt").write_text("good night\n" * 5 + "good morning\n" * 4)
    Path("text.txt").write_text("good morning\n" * 100)
    Path("empty.txt").touch()
    bridge_options = "--pretrain --bridge-period 1 --bridge-stripes"
    assert "expected 1 to 5" in run_learn(f"build public.txt --output x {bridge_options} 6")
    run_learn(f"build public.txt --output shared.task --minimum-label-votes 2 {bridge_options} 1")
    settings = get_settings(task := read_text_task(Path("shared.task")))
    cluster = create_running_cluster(4, **settings)
    keyboards = [PretrainedKeyboard(task, f"{name}.txt") for name in ("empty", "text", "text")]
    keyboards.append(Keyboard(task, "empty.txt"))

    def train_keyboard(index):
        client = cluster.peers[index].create_client()
        return TrainingLoop(keyboards[index], task, client, f"{index}.npz").run_round()

    with ThreadPoolExecutor(4) as executor:
        outcomes = list(executor.map(train_keyboard, range(4)))
    assert [outcome.merged_row_count for outcome in outcomes] == [3, 3, 3, 0]
    assert np.flatnonzero(keyboards[0].merged_changes.any(axis=1)).tolist() == [1, 2, 4]
    command = "predict --task shared.task --text empty.txt --top 1 good"
    assert run_learn(f"{command} --model pretrained") == "night\n"
    assert run_learn(f"{command} --model pretrained --checkpoint 0.npz") == "morning\n"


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
