"""A network in which a label needs several votes, through the commands and the client."""

import hashlib

import numpy as np
import pytest
import scipy.sparse

from tallynet import client as api
from tallynet.cluster.signing import sign_tally_permission
from tests.cluster.support import HANG_TIMEOUT_SECONDS, PROBE_COUNT, create_clients, run_command

PEER_COUNT = 4
SECRET_CLASS = 5


def build_vote(peer):
    """Probe p has p % 5 votes for one class. Its first voter is peer 0."""
    return np.where(np.arange(PROBE_COUNT) % 5 > peer, SECRET_CLASS, -1)


def test_labels_and_tallies_withhold_what_one_peer_has_voted(create_running_cluster, tmp_path):
    cluster = create_running_cluster(PEER_COUNT, minimum_label_votes=2)
    clients, directory = create_clients(cluster), cluster.directory
    for peer, client in clients.items():
        np.save(tmp_path / f"{peer}.npy", build_vote(peer))
        client.submit_vote(1, build_vote(peer))
    for client in clients.values():
        assert client.get_status().minimum_label_votes == 2
        labels = client.get_labels(1, HANG_TIMEOUT_SECONDS)
        assert labels.tolist() == [-1, -1, *[SECRET_CLASS] * 3] * (PROBE_COUNT // 5)
        exponents = client.get_count_exponents(1)
        assert exponents.tolist() == [-1, -1, 0, 0, 1] * (PROBE_COUNT // 5)
        assert client.get_record(1).count_exponents_digest == hashlib.sha256(exponents).hexdigest()

    permission = run_command("round", "permit", directory, 1, 2).strip()
    forged = permission[:-1] + ("0" if permission[-1] != "0" else "1")
    others = [sign_tally_permission(directory, 2, 2), sign_tally_permission(directory, 1, 3)]
    for invalid in (None, "", "yes", forged, *others):
        with pytest.raises(api.PermissionRequiredError) as raised:
            clients[2].get_tally(1, 1, 2, permission=invalid)
        assert raised.value.http_status == 403
    path, reader = tmp_path / "tally.npz", directory / "peers/0002"
    assert "round permit" in run_command("round", "tally", reader, 1, path, exit_code=1)
    run_command("round", "tally", reader, 1, path, "--permission", permission)
    assert scipy.sparse.load_npz(path).toarray()[:5, SECRET_CLASS].tolist() == [0, 1, 2, 3, 4]

    assert "votes: the tally is" in run_command(
        "audit", directory, "--round=1", "--votes", tmp_path
    )
    peers = [directory / "peers/0000", reader]
    assert "tally: not checked" in run_command("audit", *peers, "--round=1")
    assert "labels: each" in run_command("audit", *peers, "--round=1", "--permission", permission)
    assert "operator.key" in run_command("round", "permit", reader, 1, 2, exit_code=1)


@pytest.mark.parametrize(("peer_count", "has_warning"), [(2, True), (3, False)])
def test_init_warns_if_no_label_is_possible(tmp_path, peer_count, has_warning):
    options = ("--peers", peer_count, "--minimum-label-votes", 3)
    output = run_command("cluster", "init", tmp_path / "network", *options)
    assert ("a label needs 3 votes" in output) == has_warning
    assert (tmp_path / "network/cluster.json").is_file()


def test_init_refuses_a_minimum_of_no_votes(tmp_path):
    options = ("--peers", 1, "--minimum-label-votes", 0)
    output = run_command("cluster", "init", tmp_path / "network", *options, exit_code=2)
    assert "minimum_label_votes is 0" in output
