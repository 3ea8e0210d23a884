"""The bridge on real peer processes."""

from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction

import numpy as np

from tallynet.audit import audit_round
from tallynet.learning import Task, TrainingLoop
from tallynet.learning.count_model import CountModel
from tallynet.learning.neural_model import NeuralModel, create_neural_bridge
from tallynet.learning.next_word import Examples
from tests.cluster.support import HANG_TIMEOUT_SECONDS
from tests.learning.support import get_settings

CLASS_COUNT = 24


class RecordingModel(NeuralModel):
    """Keeps its parameters as they were at each vote, and after each merge."""

    def __init__(self, examples):
        super().__init__(CLASS_COUNT, examples)
        self.voted_parameters, self.merged_parameters = [], []

    def predict_vote(self, probes):
        self.voted_parameters.append(self.embeddings.parameters.copy())
        return super().predict_vote(probes)

    def distill_labels(self, probes, labels):
        self.merged_parameters.append(self.embeddings.parameters.copy())
        super().distill_labels(probes, labels)


def compute_fixed_point_mean(values):
    """The votes and their mean are multiples of 1/4, from -7/4 to 7/4."""
    classes = [7 + max(-7, min(7, round(4 * float(value)))) for value in values]
    return (round(Fraction(sum(classes), len(classes))) - 7) / 4


def test_merged_rows_are_the_integer_mean_on_every_peer(create_running_cluster, tmp_path):
    random = np.random.default_rng(0)
    words = [random.integers(4 * index, 4 * index + 12, (500, 3)) for index in range(4)]
    texts = [Examples(array[:, :2], array[:, 2]) for array in words]
    bridge = create_neural_bridge(CLASS_COUNT, period=2, stripe_count=2)
    task = Task(random.integers(CLASS_COUNT, size=(30, 2)), CLASS_COUNT, 30, bridge=bridge)
    cluster = create_running_cluster(4, **get_settings(task))
    clients = [peer.create_client() for peer in cluster.peers]
    models = [RecordingModel(text) for text in texts[:3]]
    learners = [*models, CountModel(CLASS_COUNT, texts[3])]

    def train_learner(index):
        arguments = (learners[index], task, clients[index], tmp_path / f"{index}.npz")
        loop = TrainingLoop(*arguments, timeout_seconds=HANG_TIMEOUT_SECONDS)
        return [loop.run_round() for _ in range(4)]

    with ThreadPoolExecutor(4) as executor:
        outcomes = list(executor.map(train_learner, range(4)))
    assert [outcome.merged_row_count for outcome in outcomes[0]] == [0, 20, 0, 20]
    audit_round(clients, 4)

    # Word w has the rows w and CLASS_COUNT + w, and peer i has typed the words 4i to 4i + 11.
    for round_number, first_row in ((2, 0), (4, 1)):
        participants = outcomes[0][round_number - 1].record.participants
        assert participants == [0, 1, 2, 3]
        voted = np.stack([model.voted_parameters[round_number - 1] for model in models])
        expected = voted.copy()
        for row in range(first_row, 2 * CLASS_COUNT, 2):
            if voters := [i for i in range(3) if 4 * i <= row % CLASS_COUNT < 4 * i + 12]:
                expected[:, row] = list(map(compute_fixed_point_mean, voted[voters, row].T))
        actual = np.stack([model.merged_parameters[round_number - 1] for model in models])
        np.testing.assert_array_equal(actual, expected)
