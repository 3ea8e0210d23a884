"""Real processes are killed, paused, wiped and rolled back. Clients check the five promises."""

import contextlib
import io
import shutil

import numpy as np
import pytest
import scipy.sparse

from tallynet.audit import audit_round
from tallynet.client import CatchingUpError, NotFinalError, RoundNotOpenError, VotePendingError
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    compute_expected_counts,
    compute_expected_labels,
    create_clients,
    generate_vote,
    get_processes,
    submit_votes,
    wait_until,
)

PEER_COUNT = 7
QUORUM = 5
ALL_PEERS = frozenset(range(PEER_COUNT))


class FaultRun:
    """Applies faults, and compares every answer with all earlier ones."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.clients = create_clients(cluster)
        self.acknowledgements = []
        self.final_records = {}

    def submit_votes(self, round_number, indices):
        clients = {index: self.clients[index] for index in indices}
        self.acknowledgements += submit_votes(clients, round_number)

    def kill_peers(self, indices):
        selection = self.cluster.select_peers(indices)
        for process in get_processes(selection).values():
            process.kill()
            process.wait(HANG_TIMEOUT_SECONDS)

    def start_peers(self, indices):
        start_cluster(self.cluster.select_peers(indices), timeout_seconds=HANG_TIMEOUT_SECONDS)

    def get_state_path(self, index):
        return self.cluster.get_peer_directory(self.cluster.peers[index]) / "state"

    def find_proposer(self):
        return wait_until(lambda: {self.clients[0].get_status().proposer} - {None}).pop()

    def check_round(self, round_number, readers=ALL_PEERS):
        for index in readers:
            labels = self.clients[index].get_labels(round_number, HANG_TIMEOUT_SECONDS)
            record = self.clients[index].get_record(round_number)
            assert record == self.final_records.setdefault(round_number, record)
            expected_labels = compute_expected_labels(round_number, record.participants)
            np.testing.assert_array_equal(labels, expected_labels)
        assert len(set(record.participants)) == len(record.participants) >= QUORUM
        npz = self.clients[index].get_tally_npz(round_number, timeout=HANG_TIMEOUT_SECONDS)
        np.testing.assert_array_equal(
            scipy.sparse.load_npz(io.BytesIO(npz)).toarray(),
            compute_expected_counts(round_number, record.participants),
        )
        # No fault here destroys a vote, so even an abort must carry every acknowledged one over.
        attempts = {record.attempt, *(aborted.attempt for aborted in record.aborted_attempts)}
        for acknowledgement in self.acknowledgements:
            if acknowledgement.round == round_number:
                assert acknowledgement.attempt in attempts
                assert acknowledgement.peer in record.participants

    def check_recovery(self):
        """All peers vote in one more round, and serve all rounds unchanged."""
        last_round = max(self.final_records) + 1
        self.submit_votes(last_round, ALL_PEERS)
        for round_number in range(1, last_round + 1):
            self.check_round(round_number)
        audit_round(list(self.clients.values()), last_round, timeout=HANG_TIMEOUT_SECONDS)


@pytest.fixture
def run(create_running_cluster):
    run = FaultRun(create_running_cluster(PEER_COUNT))
    run.submit_votes(1, ALL_PEERS)
    run.check_round(1)
    return run


def test_acknowledged_votes_survive_the_kill_of_their_senders(run):
    proposer = run.find_proposer()
    killed_peers = {proposer, (proposer + 1) % PEER_COUNT}
    run.submit_votes(2, killed_peers)
    run.kill_peers(killed_peers)
    run.submit_votes(2, ALL_PEERS - killed_peers)
    run.check_round(2, ALL_PEERS - killed_peers)
    assert run.final_records[2].participants == sorted(ALL_PEERS)
    assert run.final_records[2].aborted_attempts == []
    run.start_peers(killed_peers)
    run.check_recovery()


def test_paused_proposer_changes_nothing_when_it_resumes(run):
    proposer = run.find_proposer()
    run.submit_votes(2, [proposer])
    (process := get_processes(run.cluster)[proposer]).suspend()
    for round_number in (2, 3):
        run.submit_votes(round_number, ALL_PEERS - {proposer})
        run.check_round(round_number, ALL_PEERS - {proposer})
    process.resume()
    run.check_recovery()


def test_wiped_peer_is_counted_once(run):
    run.submit_votes(2, [0, 1])
    run.kill_peers([0])
    shutil.rmtree(run.get_state_path(0))
    run.start_peers([0])
    run.submit_votes(2, ALL_PEERS)
    run.check_round(2)
    run.check_recovery()


def test_rolled_back_peer_never_serves_an_older_state(run, tmp_path):
    stop_cluster(run.cluster.select_peers([0]))
    shutil.copytree(run.get_state_path(0), tmp_path / "state")
    run.start_peers([0])
    run.submit_votes(2, ALL_PEERS)
    run.check_round(2)
    run.submit_votes(3, [0, 1])
    run.kill_peers([0])
    shutil.rmtree(run.get_state_path(0))
    shutil.copytree(tmp_path / "state", run.get_state_path(0))
    run.start_peers([0])
    assert run.clients[0].get_status().last_final_round == 2
    run.submit_votes(3, ALL_PEERS)
    run.check_round(3)
    run.check_recovery()


def test_restart_of_all_peers_keeps_acknowledged_votes_without_an_abort(run):
    run.submit_votes(2, [0, 1, 2])
    run.kill_peers(ALL_PEERS)
    run.start_peers(ALL_PEERS)
    run.submit_votes(2, [3, 4, 5, 6])
    run.check_round(2)
    assert run.final_records[2].participants == sorted(ALL_PEERS)
    assert run.final_records[2].aborted_attempts == []
    run.check_recovery()


def test_peers_below_the_quorum_finalize_nothing(run):
    run.kill_peers([4, 5, 6])
    for index in range(QUORUM - 1):
        with contextlib.suppress(VotePendingError):
            vote = generate_vote(2, index)
            run.acknowledgements.append(run.clients[index].submit_vote(2, vote, timeout=1))
    with pytest.raises((NotFinalError, CatchingUpError)):
        run.clients[0].get_labels(2, timeout=5)
    with pytest.raises(RoundNotOpenError):
        run.clients[0].submit_vote(3, generate_vote(3, 0), timeout=0)
    run.start_peers([4, 5, 6])
    run.submit_votes(2, ALL_PEERS)
    run.check_round(2)
    run.check_recovery()
