"""The programs of docs/python-client.md, learning.md and bridge.md in release 0.1.0."""

import hashlib
import io
import math

import numpy as np
import pytest
import scipy.sparse
from sklearn.linear_model import LogisticRegression

import tallynet.client
from tallynet.client import Client
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.roster import build_loopback_roster
from tallynet.learning import Bridge, Learner, Task, TrainingLoop
from tallynet.learning.bridge import Mergeable
from tallynet.learning.neural_model import create_neural_bridge
from tallynet.learning.sklearn_adapter import SklearnLearner
from tallynet.protocol.genesis import Settings
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command

FEATURES = np.array([[0, 0], [0, 1], [9, 9], [9, 8]], np.float32)
TARGETS = np.array([3, 3, 8, 8])
PROBES = FEATURES[[0, 2]] + 0.1
ERROR_NAMES = {
    "ClientError": "PeerUnreachableError VotePendingError InvalidVoteError InvalidResponseError"
    " ApiError",
    "ApiError": "CatchingUpError RoundNotOpenError NotFinalError UnavailableError RoundClosedError"
    " AlreadyVotedError ExpiredError UnauthorizedError",
}


@pytest.mark.parametrize("base_name", ERROR_NAMES)
def test_errors_keep_their_base_class(base_name):
    for name in ERROR_NAMES[base_name].split():
        assert issubclass(getattr(tallynet.client, name), getattr(tallynet.client, base_name))


def test_cluster_and_client(tmp_path, free_ports):
    roster = build_loopback_roster(3, free_ports[0], free_ports[3])
    cluster = create_cluster(tmp_path / "network", roster, Settings(probe_count=4))
    with run_cluster(cluster):
        clients = [peer.create_client() for peer in cluster.peers]
        votes = ([5, 1, -1, 2], [5, 3, -1, 0], [4, 3, -1, 1])
        for client, vote in zip(clients, votes, strict=True):
            client.submit_vote(1, vote)
        assert clients[0].get_labels(1, timeout=HANG_TIMEOUT_SECONDS).tolist() == [5, 3, -1, 0]

        client = Client.from_peer_directory(str(tmp_path / "network/peers/0000"))
        status = client.get_status()
        assert (status.state, status.last_final_round) == ("ready", 1)
        vote = np.zeros(status.probe_count, np.int32)
        acknowledgement = client.submit_vote(2, vote, timeout=HANG_TIMEOUT_SECONDS)
        assert (acknowledgement.round, acknowledgement.attempt, acknowledgement.peer) == (2, 1, 0)
        assert acknowledgement.digest == hashlib.sha256(vote.tobytes()).hexdigest()

        record = client.get_record(1)
        assert record.state == "final"
        assert (
            hashlib.sha256(client.get_decision(record.height)).hexdigest() == record.decision_hash
        )
        tally = client.get_tally(1, 0, 1)
        arrays = (tally.row_offsets, tally.classes, tally.counts)
        assert [array.tolist() for array in arrays] == [[0, 2], [4, 5], [1, 2]]
        assert scipy.sparse.load_npz(io.BytesIO(client.get_tally_npz(1, 0, 1)))[0, 5] == 2
        assert client.get_genesis().settings.probe_count == 4
        assert "tallynet_final_rounds_total" in client.get_metrics()

        with pytest.raises(tallynet.client.InvalidVoteError):
            client.submit_vote(2, [0.5] * 4)
        with pytest.raises(tallynet.client.NotFinalError):
            client.get_labels(2)
        with pytest.raises(tallynet.client.UnauthorizedError) as raised:
            Client(cluster.peers[0].api_url, "wrong", response_timeout=60).get_status()
        assert (raised.value.http_status, raised.value.code) == (401, "unauthorized")
        assert raised.value.message


@pytest.fixture
def train_learner(tmp_path, free_ports):
    """A function that trains for two rounds on a one-peer network, and returns the last labels."""
    network = tmp_path / "network"

    def run_training_loop(learner, task):
        ports = ("--first-port", free_ports[0], "--first-api-port", free_ports[1])
        options = task.format_init_options().split()
        run_command("cluster", "init", network, "--peers", 1, *ports, *options)
        run_command("cluster", "start", network)
        client = Client.from_peer_directory(network / "peers/0000")
        checkpoint = str(tmp_path / "checkpoint.npz")
        loop = TrainingLoop(learner, task, client, checkpoint, timeout_seconds=HANG_TIMEOUT_SECONDS)
        loop.run_until(2)
        return client.get_labels(2).tolist()

    yield run_training_loop
    if network.exists():
        run_command("cluster", "stop", network)


def test_sklearn_learner(train_learner):
    task = Task(PROBES, class_count=10, probe_count=len(PROBES), class_names=range(10))
    learner = SklearnLearner(
        LogisticRegression(), FEATURES, TARGETS, task=task, evidence_radius=math.inf
    )
    assert train_learner(learner, task) == [3, 8]
    assert learner.estimator.predict(FEATURES).tolist() == TARGETS.tolist()


def test_learner_with_only_the_four_methods(train_learner):
    class ConstantLearner:
        labels = np.zeros(2, np.int32)

        def predict_vote(self, probes):
            return np.array([7, -1])

        def distill_labels(self, probes, labels):
            self.labels = labels

        def get_state(self):
            return {"labels": self.labels}

        def set_state(self, state):
            self.labels = state["labels"]

    learner: Learner = ConstantLearner()
    train_learner(learner, Task(PROBES, 10, len(PROBES)))
    assert learner.labels.tolist() == [7, -1]


def test_bridge_keeps_its_fields_and_methods():
    bridge = create_neural_bridge(100)
    assert (bridge.period, bridge.stripe_count, bridge.budget_bytes) == (1, 10, 16_000)
    assert (bridge.value_bits, bridge.value_limit) == (4, 1.75)
    methods = {name for name in vars(Mergeable) if not name.startswith("_")}
    assert methods == {"describe_architecture", "measure_row_changes", "get_rows", "set_rows"}


def test_torch_learner_with_a_bridge(train_learner):
    torch = pytest.importorskip("torch")
    from tallynet.learning.torch_adapter import TorchLearner, describe_module

    torch.manual_seed(0)
    module = torch.nn.Linear(2, 10)
    bridge = Bridge(describe_module(module), stripe_count=1)
    task = Task(
        PROBES, class_count=10, probe_count=len(PROBES), class_names=range(10), bridge=bridge
    )
    labels = train_learner(TorchLearner(module, FEATURES, TARGETS, task=task), task)
    assert max(labels[len(PROBES) :]) >= 0
