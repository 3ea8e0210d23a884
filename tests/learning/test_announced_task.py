"""An announced task costs a training loop no vote, and it is ready only for one that it can use."""

import dataclasses
import errno
import hashlib
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning import Bridge, Task, TrainingLoop, task_tracker, training_loop
from tallynet.learning.checkpoint import CheckpointHeader, save_checkpoint
from tests.learning.in_memory_peer import TASK, InMemoryPeer, RecordingLearner
from tests.learning.matrix_model import Matrix

NEXT_TASK = Task(np.arange(30), class_count=20, probe_count=3)
CONTENT = b"task"
FILE_DIGEST = hashlib.sha256(CONTENT).hexdigest()
NEXT_SETTINGS = replace(
    NEXT_TASK.create_settings(), task_file_digest=FILE_DIGEST, task_file_size=len(CONTENT)
)


class FollowingLearner(RecordingLearner):
    def decode_task(self, content):
        return NEXT_TASK

    def change_task(self, task, first_round):
        pass


class AnnouncingPeer(InMemoryPeer):
    """Each part of the file has one byte. `events` has each vote, and each part's offset."""

    read_task_file = api.Client.read_task_file

    def __init__(self, **changes):
        super().__init__(key_sequence=1)
        self.announced_task, self.events = replace(NEXT_SETTINGS, **changes), []
        self.failing_offset, self.is_voting_slow = None, True

    def get_settings(self, round_number):
        return SimpleNamespace(settings=self.status, orders=(), announced_task=self.announced_task)

    def read_task_part(self, file_digest, offset, timeout):
        self.events.append(offset)
        if offset == self.failing_offset:
            self.failing_offset = None
            raise api.UnavailableError(503, "unavailable", "injected")
        return CONTENT[offset : offset + 1]

    def submit_vote(self, round_number, vote, timeout, task_digest, ready_task_file=None):
        self.events.append("ready vote" if ready_task_file else "vote")
        self.status.last_final_round = round_number - self.is_voting_slow
        return super().submit_vote(round_number, vote, timeout, task_digest)

    def get_labels(self, round_number, timeout):
        self.status.last_final_round = max(self.status.last_final_round, round_number)
        self.events += ["labels"] if self.events[-1:] != ["labels"] else []
        return super().get_labels(round_number, timeout)

    def list_votes(self):
        return [event for event in self.events if "vote" in str(event)]


def create_loop(peer, directory):
    return TrainingLoop(FollowingLearner(), TASK, peer, directory / "model.npz")


@pytest.mark.parametrize(
    "changes",
    [{"probe_count": 4}, {"class_count": 21}, {"averaged_probe_count": 1}, {"task_digest": "a"}],
    ids=str,
)
def test_loop_is_ready_only_once_the_order_describes_the_task_of_its_file(tmp_path, changes):
    """clients4-1."""
    loop = create_loop(peer := AnnouncingPeer(**changes), tmp_path)
    loop.run_until(2)
    assert peer.list_votes() == ["vote", "vote"]

    peer.announced_task = NEXT_SETTINGS
    loop.run_until(4)

    assert peer.list_votes()[-1] == "ready vote"


def test_loop_is_not_ready_for_a_task_that_needs_a_higher_minimum(tmp_path, monkeypatch):
    """phones-7."""
    monkeypatch.setitem(vars(NEXT_TASK), "requires_minimum_label_votes", True)
    monkeypatch.setitem(vars(NEXT_TASK), "minimum_label_votes", 3)
    monkeypatch.setattr(Task, "compute_digest", lambda task: str(task.probe_count))
    loop = create_loop(peer := AnnouncingPeer(task_digest="3"), tmp_path)
    loop.run_until(2)
    peer.announced_task = replace(peer.announced_task, minimum_label_votes=3)

    loop.run_until(3)

    assert peer.list_votes() == ["vote", "vote", "ready vote"]


@pytest.mark.parametrize("is_space_reported", [False, True])
def test_loop_votes_while_the_file_does_not_fit(tmp_path, monkeypatch, is_space_reported):
    """clients4-2."""
    loop = create_loop(peer := AnnouncingPeer(), tmp_path)
    with monkeypatch.context() as patch:
        if is_space_reported:  # the next checkpoint needs all of it
            usage = shutil.disk_usage("/")._replace(free=(tmp_path / "model.npz").stat().st_size)
            patch.setattr(shutil, "disk_usage", lambda _: usage)
        else:
            patch.setattr(task_tracker, "replace_file", Mock(side_effect=OSError(errno.ENOSPC, "")))
        loop.run_until(2)
    loop.run_until(4)

    assert peer.list_votes() == ["vote", "vote", "vote", "ready vote"]


def test_download_overlaps_the_wait_for_the_labels_and_resumes_after_an_error(tmp_path):
    """phones-8."""
    loop = create_loop(peer := AnnouncingPeer(), tmp_path)
    peer.failing_offset = 2

    loop.run_until(2)

    assert peer.events == ["vote", 0, 1, 2, "labels", 2, 3, "labels", "ready vote", "labels"]


def test_slow_download_does_not_delay_the_next_vote(tmp_path, monkeypatch):
    """phones-8."""
    monkeypatch.setattr(training_loop, "DOWNLOAD_SECONDS_BETWEEN_ROUNDS", 0, raising=False)
    loop = create_loop(peer := AnnouncingPeer(), tmp_path)
    peer.is_voting_slow = False

    loop.run_until(3)

    events = [event for event in peer.events if event != "labels"]
    assert events == ["vote", 0, 1, "vote", 2, 3, "ready vote"]


def write_checkpoint_of_task(directory, task, learner):
    """As another program leaves it after a switch."""
    digest, path = task.compute_digest(), directory / "model.npz"
    task_tracker.locate_task_file(path, digest).write_bytes(CONTENT)
    save_checkpoint(path, learner, CheckpointHeader(type(learner).__name__, digest, "a", 1))


def test_new_loop_names_a_checkpoint_whose_task_a_recovery_has_undone(tmp_path):
    """ops4-4."""
    write_checkpoint_of_task(tmp_path, NEXT_TASK, learner := FollowingLearner())

    with pytest.raises(OperatorError, match="with a new checkpoint"):
        TrainingLoop(learner, NEXT_TASK, InMemoryPeer(), tmp_path / "model.npz")


def test_loop_joins_the_bridge_of_a_task_to_which_another_program_has_switched(tmp_path):
    """phones-11."""

    class MatrixLearner(Matrix, FollowingLearner):
        distilled_rounds, vote = (), (0, 1)

        def decode_task(self, content):
            return task

        def distill_labels(self, probes, labels):
            pass

    learner, peer = MatrixLearner([[1, -1]], changes=[1]), InMemoryPeer()
    bridge = Bridge(learner.describe_architecture(), stripe_count=1, value_bits=4)
    task = Task(np.arange(20), class_count=20, probe_count=2, bridge=bridge)
    loop = TrainingLoop(learner, TASK, peer, tmp_path / "model.npz")
    write_checkpoint_of_task(tmp_path, task, learner)
    peer.status = InMemoryPeer(last_final_round=1, task=task).status

    loop.run_round()

    assert max(peer.last_vote[2:]) >= 0


def test_new_loop_accepts_a_checkpoint_of_an_earlier_task_with_an_equivalent_digest(
    tmp_path, monkeypatch
):
    """retest11-2: the network's digest is that of the task without class names."""
    task = dataclasses.replace(TASK, class_names=tuple(map(str, range(TASK.class_count))))
    periods = [SimpleNamespace(task_digest=item.compute_digest()) for item in (TASK, NEXT_TASK)]
    monkeypatch.setattr(training_loop, "TaskPeriods", Mock(return_value=Mock(periods=periods)))
    write_checkpoint_of_task(tmp_path, task, learner := FollowingLearner())

    loop = TrainingLoop(learner, task, InMemoryPeer(1, task=NEXT_TASK), tmp_path / "model.npz")

    assert loop.completed_round == 1
