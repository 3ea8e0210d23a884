"""A recovery from backups decides a round again. The audit and a learner must notice that."""

import shutil

import numpy as np
import pytest

from tallynet.errors import OperatorError
from tallynet.learning import Task, TrainingLoop
from tests.cluster.support import CLASS_COUNT, PROBE_COUNT, run_command, wait_until
from tests.learning.support import get_settings
from tests.operations.backups import Network, back_up_peers, restore_path

PEERS = range(5)
TASK = Task(np.arange(PROBE_COUNT), CLASS_COUNT, PROBE_COUNT)


class ConstantLearner:
    def predict_vote(self, probes):
        return np.zeros(len(probes), int)

    def distill_labels(self, probes, labels):
        pass

    def get_state(self):
        return {}

    def set_state(self, state):
        pass


@pytest.fixture
def network(create_running_cluster, tmp_path):
    """Round 2 is final with the label 2. Each peer has a backup from before that round."""
    settings = get_settings(TASK) | {"straggler_timeout_seconds": 1.0}
    network = Network(create_running_cluster(len(PEERS), **settings))
    network.run_round(PEERS, 1, 1)
    back_up_peers(network, PEERS, tmp_path / "backup")
    network.run_round(PEERS, 2, 2)
    return network


def recover_from_backups(network, backup_path):
    network.stop_peers(PEERS)
    for index in PEERS:
        path = network.get_path(index) / "state"
        restore_path(backup_path / str(index) / "state", path, is_in_place=False)
    network.start_peers(PEERS, is_ready=False)
    network.recover(0, "--after-round=1")
    network.run_round(PEERS, 2, 3)


def test_audit_fails_for_a_diverged_peer_with_the_first_result(network, tmp_path):
    state_path = network.get_path(4) / "state"
    network.stop_peers([4])
    shutil.copytree(state_path, tmp_path / "first-chain")
    recover_from_backups(network, tmp_path / "backup")
    run_command("audit", network.directory, "--round", 2)

    network.stop_peers([4])
    restore_path(tmp_path / "first-chain", state_path, is_in_place=False)
    network.start_peers([4], is_ready=False)
    wait_until(lambda: network.clients[4].get_status().cause == "diverged")

    output = run_command("audit", network.directory, "--round", 2, exit_code=1)
    assert "mismatch in agreement" in output


def test_checkpoint_with_the_first_result_is_refused(network, tmp_path):
    arguments = TASK, network.clients[0], tmp_path / "checkpoint.npz"
    TrainingLoop(ConstantLearner(), *arguments).run_until(2)
    recover_from_backups(network, tmp_path / "backup")

    with pytest.raises(OperatorError, match=r"round 2 of checkpoint .* has another decision"):
        TrainingLoop(ConstantLearner(), *arguments)
