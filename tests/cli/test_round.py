"""`tallynet round`."""

import hashlib
import json

import numpy as np
import pytest
import scipy.sparse

from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    compute_expected_counts,
    generate_vote,
    run_command,
)

ONE_VALUE_FILE = b"\x93NUMPY\1\0\x32\0{'descr':'|i1','fortran_order':False,'shape':(1,)}\7"


def test_vote_then_fetch_the_results(create_running_cluster, tmp_path):
    peer_directory = create_running_cluster(1).directory / "peers/0000"
    vote_path, labels_path, tally_path = tmp_path / "v.npy", tmp_path / "l.npy", tmp_path / "t.npz"

    def run_round_command(name, *arguments, timeout=HANG_TIMEOUT_SECONDS, exit_code=0):
        arguments = ("round", name, peer_directory, 1, *arguments, "--timeout", timeout)
        return run_command(*arguments, exit_code=exit_code)

    assert "not final" in run_round_command("labels", labels_path, timeout=0, exit_code=1)
    assert not labels_path.exists()
    np.save(vote_path, np.zeros(PROBE_COUNT - 1, int))
    assert "wrong_length" in run_round_command("vote", vote_path, exit_code=1)

    vote = generate_vote(1, 0)
    np.save(vote_path, vote.astype(">i8"))
    digest = hashlib.sha256(vote.astype("<i4").tobytes()).hexdigest()
    acknowledgement = json.loads(run_round_command("vote", vote_path))
    assert acknowledgement == {"round": 1, "attempt": 1, "peer": 0, "digest": digest}
    assert json.loads(run_round_command("record"))["labels_digest"] == digest
    run_round_command("labels", labels_path)
    np.testing.assert_array_equal(np.load(labels_path), vote)
    run_round_command("tally", tally_path, "--start", 10, "--stop", 30)
    counts = scipy.sparse.load_npz(tally_path).toarray()
    np.testing.assert_array_equal(counts, compute_expected_counts(1, [0])[10:30])


def test_vote_for_another_task_is_refused(create_running_cluster, tmp_path):
    peer_directory = create_running_cluster(1, task_digest="é 1").directory / "peers/0000"
    arguments = ("round", "vote", peer_directory, 1, tmp_path / "vote.npy", "--task-digest")
    np.save(tmp_path / "vote.npy", generate_vote(1, 9))
    for task_digest in ("é 2", ""):
        output = run_command(*arguments, task_digest, exit_code=1)
        assert f"the vote is for the task {task_digest!r}; the network has 'é 1'" in output
    np.save(tmp_path / "vote.npy", generate_vote(1, 0))  # the refused vector holds no slot
    assert json.loads(run_command(*arguments, "é 1"))["round"] == 1


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"", "is not a .npy file"),
        (b"1,2,3,4,5,6,7\n", "is not a .npy file"),
        (np.array([0.5, 1.0]), "type float64"),
        (np.array([[1, 2]]), "shape (1, 2)"),
        (np.array([None]), "is not a .npy file"),
        (np.array([1, 2**32 + 1]), "vote[1] is 4294967297"),
        (np.zeros(1_000_001, np.int8), "vote has 1000001 values; the limit is 1000000"),
        (np.zeros(9_000_000, np.int8), "it exceeds 8065536 bytes"),
        (2 * ONE_VALUE_FILE, "more data follows the first array"),
        (ONE_VALUE_FILE.replace(b"}", b" "), "is not a .npy file"),
    ],
)
def test_invalid_vote_file_is_named(create_stopped_cluster, tmp_path, content, expected_message):
    path = tmp_path / "vote.npy"
    if isinstance(content, bytes):
        path.write_bytes(content)
    else:
        np.save(path, content)
    peer_directory = create_stopped_cluster(1).directory / "peers/0000"
    assert expected_message in run_command("round", "vote", peer_directory, 1, path, exit_code=1)


def test_stopped_peer_and_wrong_directory_are_named(create_stopped_cluster):
    directory = create_stopped_cluster(1).directory
    output = run_command("round", "record", directory / "peers/0000", 1, exit_code=1)
    assert "no response from http://127.0.0.1:" in output
    assert "peer.json" in run_command("round", "record", directory, 1, exit_code=1)
