"""Learners other than keyboards at a change of the task."""

import json

import numpy as np
import pytest

from tallynet.learning import Bridge, Task, TrainingLoop
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.task_tracker import TaskTracker, UnusableTaskError
from tests.learning.in_memory_peer import InMemoryPeer, RecordingLearner
from tests.learning.matrix_model import Matrix

FEATURES, TARGETS = np.eye(2), ["a", "b"]


def create_task(seed, class_names):
    return Task(np.random.default_rng(seed).normal(size=(5, 2)), class_names=list(class_names))


class UnchangingLearner(FeatureLearner):
    def fit_model(self, features, targets):
        self.first_class = targets[0]

    def predict_classes(self, features):
        return np.full(len(features), self.first_class)

    def decode_task(self, content):
        return create_task(*json.loads(content))

    def change_task(self, task, first_round):
        pass


class RenumberingLearner(UnchangingLearner):
    def change_task(self, task, first_round):
        self.__init__(FEATURES, TARGETS, task=task)


@pytest.mark.parametrize(
    ("learner_type", "class_names", "is_ready"),
    [
        (UnchangingLearner, "ab", True),
        (UnchangingLearner, "abc", False),
        (RenumberingLearner, "cba", True),
        (RenumberingLearner, "ac", False),
    ],
)
def test_file_is_stored_only_if_the_learner_can_change_to_its_task(
    tmp_path, learner_type, class_names, is_ready
):
    learner = learner_type(FEATURES, TARGETS, task=(task := create_task(0, "ab")))
    tracker = TaskTracker(learner, task, tmp_path / "model.npz")
    digest, content = create_task(1, class_names).compute_digest(), json.dumps([1, class_names])

    if is_ready:
        tracker.add_file(digest, content.encode())
        assert learner.first_class == 0
        tracker.change_task(digest, 2)
        assert learner.first_class == class_names.index("a")
    else:
        with pytest.raises(UnusableTaskError, match="on a copy"):
            tracker.add_file(digest, content.encode())
        assert not tracker.has_task(digest)


def test_bridge_vote_has_the_classes_of_its_own_task_if_the_network_switches_meanwhile(tmp_path):
    class SlowLearner(Matrix, RecordingLearner):
        distilled_rounds = ()

        def predict_vote(self, probes):
            peer.status.class_count = 2
            return np.array([18, 19])

        def distill_labels(self, probes, labels):
            pass

    learner = SlowLearner([[1, -1]], changes=[1])
    bridge = Bridge(learner.describe_architecture(), stripe_count=1, value_bits=4)
    peer = InMemoryPeer(task=(task := Task(np.arange(2), class_count=20, bridge=bridge)))

    TrainingLoop(learner, task, peer, tmp_path / "model.npz").run_round()

    assert peer.last_vote[:2] == [18, 19] and min(peer.last_vote) >= 0
