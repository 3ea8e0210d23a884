"""The loop against an in-memory peer whose failures a test controls."""

import itertools
import os
import stat
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import structs

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning import Bridge, FeatureLearner, Task, TrainingLoop, round_client
from tallynet.learning.bridge import Architecture
from tallynet.learning.checkpoint import CheckpointHeader, save_checkpoint
from tallynet.learning.training_loop import LearnerError
from tests.cli.networks import create_network
from tests.learning.in_memory_peer import TASK, InMemoryPeer, RecordingLearner

ARCHITECTURE = Architecture("model", row_count=1, row_width=1, initial_digest="a")
# With this limit, the class c stands for the value c - 127.
BRIDGE_TASK = replace(TASK, bridge=Bridge(ARCHITECTURE, period=2, stripe_count=1, value_limit=127))


class MergingLearner(RecordingLearner):
    """Records each merged value, which is negative, among the distilled rounds."""

    def __init__(self, failing_round=None, architecture=ARCHITECTURE):
        super().__init__(failing_round)
        self.architecture = architecture

    def describe_architecture(self):
        return self.architecture

    def measure_row_changes(self):
        return np.ones(1)

    def get_rows(self, indices):
        return np.full((len(indices), 1), 4.0)

    def set_rows(self, indices, rows):
        self.distilled_rounds.append(int(rows.item()))


@pytest.fixture
def checkpoint_path(tmp_path, monkeypatch):
    monkeypatch.setattr(round_client, "RETRY_DELAY_SECONDS", 0)
    return tmp_path / "model.npz"


def test_late_learner_votes_in_the_open_round_and_distills_the_missed_ones_once(checkpoint_path):
    TrainingLoop(RecordingLearner(), TASK, InMemoryPeer(), checkpoint_path).run_until(2)
    learner, peer = RecordingLearner(), InMemoryPeer(last_final_round=5)
    loop = TrainingLoop(learner, TASK, peer, checkpoint_path)
    assert loop.run_round(last_round=7).record.round == 5
    assert (learner.distilled_rounds, peer.submitted_rounds) == ([1, 2, 5], [6])
    assert learner.last_labels == {4: 3, 5: 3, 6: 4, 7: 4, 8: 5, 9: 5}
    loop.run_until(7)
    assert (learner.distilled_rounds, peer.submitted_rounds) == ([1, 2, 5, 6, 7], [6, 6, 7])
    assert stat.S_IMODE(checkpoint_path.stat().st_mode) == 0o600
    assert sorted(os.listdir(checkpoint_path.parent)) == [".model.npz.lock", "model.npz"]


@pytest.mark.parametrize("failing_round", [1, 2])
def test_failed_distillation_is_rolled_back(checkpoint_path, failing_round):
    learner = RecordingLearner(failing_round)
    loop = TrainingLoop(learner, TASK, InMemoryPeer(), checkpoint_path)
    message = f"RecordingLearner.distill_labels failed in round {failing_round}: MemoryError"
    with pytest.raises(LearnerError, match=message):
        loop.run_until(3)
    loop.run_until(3)
    assert learner.distilled_rounds == [1, 2, 3]


def test_failed_checkpoint_write_keeps_the_previous_checkpoint(checkpoint_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError("No space left on device")

    loop = TrainingLoop(RecordingLearner(), TASK, InMemoryPeer(), checkpoint_path)
    loop.run_round()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr("os.fsync", fail_sync)
        loop.run_round()
    restarted = TrainingLoop(RecordingLearner(), TASK, InMemoryPeer(), checkpoint_path)
    assert loop.completed_round == restarted.completed_round == 1
    assert sorted(os.listdir(checkpoint_path.parent)) == [".model.npz.lock", "model.npz"]


def test_vote_is_submitted_again_until_the_labels_arrive(checkpoint_path):
    learner, peer = RecordingLearner(), InMemoryPeer()
    peer.errors["submit_vote"] = [
        api.PeerUnreachableError(),
        api.CatchingUpError(503, "catching_up", ""),
        api.VotePendingError(),
        api.RoundClosedError(409, "round_closed", ""),
        api.AlreadyVotedError(409, "already_voted", ""),
    ]
    peer.errors["get_labels"] = [api.NotFinalError(404, "not_final", "")] * 2
    TrainingLoop(learner, TASK, peer, checkpoint_path).run_round()
    assert (peer.submitted_rounds, learner.distilled_rounds) == ([1] * 5, [1])


def test_timeout_names_the_round_and_the_cause(checkpoint_path):
    peer = InMemoryPeer()
    peer.errors["get_labels"] = [api.NotFinalError(404, "not_final", "1 of 3 votes")]
    loop = TrainingLoop(RecordingLearner(), TASK, peer, checkpoint_path, timeout_seconds=0)
    with pytest.raises(OperatorError, match="round 1 has no labels after 0 s: 1 of 3 votes"):
        loop.run_round()


@pytest.mark.parametrize(
    ("vote", "message"),
    [
        ((0,), "vote has 1 elements; expected 2"),
        ((0, 20), r"vector\[1\] is 20; expected -1 to 19"),
        ((0.5, 1), "expected one integer class index per probe"),
    ],
)
def test_invalid_vote_is_not_submitted(checkpoint_path, vote, message):
    peer = InMemoryPeer()
    with pytest.raises(LearnerError, match=f"predict_vote failed in round 1: .*{message}"):
        TrainingLoop(RecordingLearner(vote=vote), TASK, peer, checkpoint_path).run_round()
    assert peer.submitted_rounds == []


@pytest.mark.parametrize("task_digest", ["", "0" * 64])
def test_network_of_another_task_is_refused(checkpoint_path, task_digest):
    peer = InMemoryPeer(task_digest=task_digest)
    with pytest.raises(OperatorError, match=f"another task.*--task-digest {TASK.compute_digest()}"):
        TrainingLoop(RecordingLearner(), TASK, peer, checkpoint_path)


def test_checkpoint_of_another_network_task_or_learner_is_refused(checkpoint_path):
    class OtherLearner(RecordingLearner):
        pass

    TrainingLoop(RecordingLearner(), TASK, InMemoryPeer(), checkpoint_path).run_round()
    other_task = replace(TASK, rotation_count=1)
    other_task_peer = InMemoryPeer(task=other_task)
    for message, arguments in {
        "belongs to network": (RecordingLearner(), TASK, InMemoryPeer(genesis_digest="b")),
        "has task digest": (RecordingLearner(), other_task, other_task_peer),
        "has learner type RecordingLearner": (OtherLearner(), TASK, InMemoryPeer()),
    }.items():
        with pytest.raises(OperatorError, match=message):
            TrainingLoop(*arguments, checkpoint_path)


def test_each_merge_is_applied_once_despite_a_failure_a_restart_and_an_absence(checkpoint_path):
    peer = InMemoryPeer(task=BRIDGE_TASK)
    loop = TrainingLoop(MergingLearner(failing_round=2), BRIDGE_TASK, peer, checkpoint_path)
    with pytest.raises(LearnerError):
        loop.run_until(2)
    outcome = loop.run_round()
    assert (outcome.labels.tolist(), outcome.merged_row_count) == ([2, 2], 1)
    assert peer.last_vote == [0, 1, 131]

    learner, peer = MergingLearner(), InMemoryPeer(last_final_round=4, task=BRIDGE_TASK)
    TrainingLoop(learner, BRIDGE_TASK, peer, checkpoint_path).run_until(5)
    assert learner.distilled_rounds == [1, -125, 2, -123, 4, 5]
    assert peer.last_vote == [0, 1, -1]


@pytest.mark.parametrize(
    "learner",
    [RecordingLearner(), MergingLearner(None, structs.replace(ARCHITECTURE, initial_digest="b"))],
)
def test_learner_of_another_architecture_exchanges_labels_only(checkpoint_path, learner, caplog):
    peer = InMemoryPeer(task=BRIDGE_TASK)
    TrainingLoop(learner, BRIDGE_TASK, peer, checkpoint_path).run_until(2)
    assert (peer.last_vote, learner.distilled_rounds) == ([0, 1, -1], [1, 2])
    assert "exchanges labels only" in caplog.text


def test_network_that_does_not_average_the_probes_of_the_bridge_is_refused(checkpoint_path):
    peer = InMemoryPeer(task=BRIDGE_TASK, averaged_probe_count=0)
    with pytest.raises(OperatorError, match=r"0 of them averaged.*--averaged-probes 1 "):
        TrainingLoop(MergingLearner(), BRIDGE_TASK, peer, checkpoint_path)


def test_catching_up_keeps_the_newest_label_of_each_probe(checkpoint_path):
    task = replace(TASK, rotation_count=0)
    learner, peer = RecordingLearner(), InMemoryPeer(last_final_round=9, task=task)
    peer.get_labels = lambda number, timeout: np.array([[5, 6], [1, -1], [7, 7]][number - 1])
    TrainingLoop(learner, task, peer, checkpoint_path).run_until(2)
    assert (learner.last_labels, peer.submitted_rounds) == ({0: 1, 1: 6}, [])


@pytest.mark.parametrize(
    ("last_final_round", "error", "participants", "message"),
    [
        (0, api.RoundClosedError, [1, 2], "round 1 became final without this peer's vote"),
        (0, api.AlreadyVotedError, [0], "round 1: this vote is not counted"),
        (1, api.RoundClosedError, [1, 2], "round 1 was final before this learner could vote"),
    ],
)
def test_vote_that_is_not_counted_is_logged(
    checkpoint_path, caplog, last_final_round, error, participants, message
):
    peer = InMemoryPeer(last_final_round)
    peer.errors["submit_vote"], peer.participants = [error(409, "", "")], participants
    loop = TrainingLoop(RecordingLearner(), TASK, peer, checkpoint_path)
    loop.run_round()
    peer.errors["submit_vote"], peer.participants = [], [0]
    loop.run_round()
    assert [text.startswith(message) for text in caplog.messages] == [True]


def test_missed_round_of_an_intermittent_peer_is_no_warning(checkpoint_path, caplog):
    caplog.set_level("INFO")
    peer = InMemoryPeer(last_final_round=1, intermittent=True)
    peer.participants = [1, 2]
    TrainingLoop(RecordingLearner(), TASK, peer, checkpoint_path).run_round()
    assert [record.levelname for record in caplog.records] == ["INFO"]


@pytest.mark.parametrize(
    ("status_changes", "timeout_seconds", "expected_seconds"),
    [
        ({}, None, 3_600),
        ({"always_on_count": 2}, None, 604_800),
        ({"always_on_count": 9}, None, 604_800),  # a cohort minimum may need the other peer
        ({"target_vote_count": 8}, None, 604_800),
        ({"always_on_count": 2}, 60, 60),
    ],
)
def test_default_timeout_outlasts_a_round_of_hours(
    checkpoint_path, monkeypatch, status_changes, timeout_seconds, expected_seconds
):
    peer, times = InMemoryPeer(**status_changes), itertools.count(step=3_600)
    peer.errors["get_labels"] = [api.NotFinalError(404, "not_final", "")] * 200
    clock = SimpleNamespace(monotonic=lambda: next(times), sleep=lambda _: None)
    monkeypatch.setattr(round_client, "time", clock)
    learner = RecordingLearner()
    loop = TrainingLoop(learner, TASK, peer, checkpoint_path, timeout_seconds=timeout_seconds)
    with pytest.raises(OperatorError, match=f"no labels after {expected_seconds} s"):
        loop.run_round()


@pytest.mark.parametrize(("index", "expected_seconds"), [(0, 3_600), (3, 604_800)])
def test_default_timeout_outlasts_the_sleep_of_a_peer_before_its_first_status(
    tmp_path, free_ports, monkeypatch, index, expected_seconds
):
    create_network(tmp_path, free_ports, always_on_count=3, peer_count=4)
    client = api.Client.from_peer_directory(tmp_path / f"network/peers/{index:04}")
    times = itertools.count(step=86_400)
    clock = SimpleNamespace(monotonic=lambda: next(times), sleep=lambda _: None)
    monkeypatch.setattr(round_client, "time", clock)
    with pytest.raises(OperatorError, match=f"no status after {expected_seconds} s"):
        TrainingLoop(RecordingLearner(), TASK, client, tmp_path / "model.npz")


def test_loop_waits_for_its_peer_to_start(checkpoint_path):
    peer, errors = InMemoryPeer(), [api.PeerUnreachableError("connection refused")] * 3

    def get_status():
        if errors:
            raise errors.pop()
        return peer.status

    peer.get_status = get_status
    with pytest.raises(OperatorError, match="the peer has no status after 0 s: connection refused"):
        TrainingLoop(RecordingLearner(), TASK, peer, checkpoint_path, timeout_seconds=0)
    assert (
        TrainingLoop(RecordingLearner(), TASK, peer, checkpoint_path).run_round().record.round == 1
    )


def test_learner_with_permuted_classes_distills_nothing_also_after_a_restart(checkpoint_path):
    class PermutedLearner(FeatureLearner):
        def fit_model(self, features, targets):
            assert len(features) == len(probes)

        def predict_classes(self, features):
            return 1 - features[:, 0] % 2

    probes = np.arange(40)[:, None]
    task = Task(probes, class_count=2)
    header = CheckpointHeader("PermutedLearner", task.compute_digest(), "a", 0)
    save_checkpoint(checkpoint_path, PermutedLearner(probes, probes[:, 0] % 2), header)
    for last_final_round in (0, 1):
        peer = InMemoryPeer(last_final_round, task=task)
        peer.get_labels = lambda *_: probes[:, 0] % 2
        loop = TrainingLoop(PermutedLearner(probes, probes[:, 0] % 2), task, peer, checkpoint_path)
        with pytest.raises(LearnerError, match="number the classes differently"):
            loop.run_round()
        assert loop.completed_round == 0
