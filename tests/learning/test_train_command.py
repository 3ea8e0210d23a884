"""`learn train` against an in-memory peer."""

import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from tallynet.cli.main import main
from tallynet.client import Client
from tallynet.learning.text_task import read_text_task
from tests.formats.networks import ARCHIVE_NAME
from tests.learning.in_memory_peer import InMemoryPeer
from tests.learning.keyboard.support import create_task


def run_training(*options):
    arguments = ["learn", "train", "peer", "--task=old.task", "--text=2.txt", "--rounds=2"]
    return CliRunner().invoke(main, [*arguments, *options]).output


@pytest.fixture
def peer(tmp_path, monkeypatch):
    """The task is of format 1."""
    with tarfile.open(Path(__file__).parents[1] / "formats/version_1" / ARCHIVE_NAME) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path / "learners")
    shutil.copytree(tmp_path / "text/peers/0000", "peer")
    shutil.copy("bridge.task", "old.task")
    peer = InMemoryPeer(task=read_text_task(Path("old.task")))
    peer.get_labels = lambda *_: np.full(peer.status.probe_count, -1, np.int32)
    monkeypatch.setattr(Client, "from_peer_directory", lambda _: peer)
    return peer


@pytest.mark.parametrize("model_name", ["count", "neural"])
def test_model_of_format_1_stops_voting_a_deleted_text(peer, model_name):
    has_votes = []

    def submit_vote(round_number, vote, *_):
        has_votes.append(bool(vote.max() >= 0))
        Path("2.txt").unlink(missing_ok=True)

    peer.submit_vote = submit_vote
    assert "after round 2" in run_training("--checkpoint=new.npz", f"--model={model_name}")
    assert has_votes == [True, False]


@pytest.mark.parametrize("model_name", ["count", "neural"])
@pytest.mark.parametrize("is_format_1", [False, True])
def test_training_resumes_while_its_text_is_deleted(peer, tmp_path, is_format_1, model_name):
    options = ["--checkpoint=new.npz", f"--model={model_name}"]
    if not is_format_1:
        (task := create_task(tmp_path, Path("2.txt").read_text())).write_file(Path("new.task"))
        peer.status = InMemoryPeer(task=task).status
        peer.get_count_exponents = lambda *_: peer.get_labels().astype(np.int8)
        options.append("--task=new.task")
    has_votes = []
    peer.submit_vote = lambda _, vote, *__: has_votes.append(bool(vote.max() >= 0))
    assert "'typo.txt' does not exist" in run_training(*options, "--text=typo.txt")
    assert "after round 1" in run_training(*options, "--rounds=1")
    moved_path = Path("2.txt").rename("moved.txt")
    assert "after round 2" in run_training(*options)
    moved_path.rename("2.txt")
    assert "after round 3" in run_training(*options, "--rounds=3")
    assert has_votes == [True, False, True]


def test_second_learner_is_refused_after_the_configuration_is_replaced(peer):
    outputs = []

    def submit_vote(*_):
        peer.submit_vote = lambda *_: None
        Path(shutil.copy("peer/peer.json", "installed.json")).replace("peer/peer.json")
        outputs.append(run_training("--checkpoint=second.npz"))

    peer.submit_vote = submit_vote
    run_training("--checkpoint=new.npz")
    assert "another `learn train` uses the peer" in outputs[0]


def test_timeout_can_be_as_long_as_its_default_of_7_days(peer):
    assert "after round 2" in run_training("--checkpoint=new.npz", f"--timeout={7 * 86_400}")
