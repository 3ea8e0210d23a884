"""`tallynet task` and its routes, with real peers."""

import hashlib
from concurrent.futures import ThreadPoolExecutor
from random import Random

import numpy as np
import pytest

from tallynet.client import (
    ApiError,
    Client,
    ClientError,
    InvalidVoteError,
    RoundNotOpenError,
    WrongTaskError,
)
from tallynet.cluster import creation
from tallynet.cluster.key_orders import append_order
from tallynet.cluster.signer import open_signer
from tallynet.learning.keyboard.tokens import Tokenizer
from tallynet.protocol.records.settings_history import build_settings_order
from tests.cluster.support import HANG_TIMEOUT_SECONDS, create_clients, run_command
from tests.learning.keyboard.support import create_task, generate_text

CONTENT = Random(0).randbytes(2**20 + 70_000)
FILE_DIGEST = hashlib.sha256(CONTENT).hexdigest()


def publish_task(cluster, path, *options, exit_code=0):
    peer_directory = cluster.get_peer_directory(cluster.peers[1])
    arguments = ("task", "publish", cluster.directory, peer_directory, path, *options)
    return run_command(*arguments, exit_code=exit_code)


def run_round(clients, ready_task_file=None):
    answer = clients[0].get_settings()

    def submit_vote(index):
        vote = np.full(answer.settings.probe_count, answer.settings.class_count - 1 - index // 3)
        digest = answer.settings.task_digest
        clients[index].submit_vote(
            answer.round, vote, HANG_TIMEOUT_SECONDS, digest, ready_task_file
        )
        clients[index].get_labels(answer.round, HANG_TIMEOUT_SECONDS)

    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(submit_vote, clients))


def test_network_switches_to_a_published_task(create_running_cluster, tmp_path):
    cluster, path = create_running_cluster(4), tmp_path / "task.bin"
    clients, peer_directory = create_clients(cluster), cluster.get_peer_directory(cluster.peers[3])
    first, options = clients[0].get_settings().settings, ("--probes=77", "--classes=70000")
    path.write_bytes(CONTENT)

    assert "applies once enough voters have the task" in publish_task(cluster, path, *options)
    publish_task(cluster, path, *options)
    assert len(clients[0].get_settings().orders) == 1
    for client in clients.values():
        assert client.read_task_file(FILE_DIGEST, HANG_TIMEOUT_SECONDS) == CONTENT
    with pytest.raises(RoundNotOpenError):
        clients[0].submit_vote(2, np.zeros(77, int), task_digest=FILE_DIGEST)
    run_round(clients)
    run_round(clients)
    assert "0 of 4 voters are ready" in run_command("settings", "show", peer_directory)
    for _ in range(3):
        run_round(clients, FILE_DIGEST)

    client = clients[3]
    answer = client.get_settings()
    assert (answer.settings.probe_count, answer.announced_task) == (77, None)
    for task_digest in (None, first.task_digest):
        with pytest.raises(WrongTaskError):
            client.submit_vote(answer.round, np.zeros(77, int), task_digest=task_digest)
    with pytest.raises(InvalidVoteError):
        client.submit_vote(answer.round, np.zeros(first.probe_count, int), task_digest=FILE_DIGEST)
    run_round(clients)
    assert client.get_labels(answer.round).tolist() == [69_999] * 77
    assert client.get_labels(1).tolist() == [first.class_count - 1] * first.probe_count
    assert client.get_tally(answer.round).counts.tolist() == [1, 3] * 77
    assert client.get_tally(1).stop == first.probe_count
    for number in (1, answer.round):
        assert "labels: each is" in run_command("audit", cluster.directory, f"--round={number}")
    run_command("task", "fetch", peer_directory, tmp_path / "fetched")
    assert (tmp_path / "fetched").read_bytes() == CONTENT
    arguments = ("task", "fetch", peer_directory, tmp_path / "first", "--round=1")
    assert "has no file" in run_command(*arguments, exit_code=1)
    run_command("task", "restore", peer_directory, path)


def test_announced_task_replaces_the_order_of_a_failed_command(create_running_cluster, tmp_path):
    cluster, path = create_running_cluster(3), tmp_path / "task.bin"
    client, options = create_clients(cluster)[1], ("--probes=7", "--classes=3")
    path.write_bytes(b"words")
    publish_task(cluster, path, *options, "--task-digest=expected")
    changes = client.get_settings().orders[-1].changes | {"task_digest": "replaced"}
    with open_signer(cluster.directory, client) as signer:  # as if the connection then fails
        append_order(signer, build_settings_order(changes))

    publish_task(cluster, path, *options, "--task-digest=expected")
    peer_directory = cluster.get_peer_directory(cluster.peers[1])
    run_command("settings", "set", cluster.directory, peer_directory, "--retained-rounds=9")

    assert client.get_settings().announced_task.task_digest == "expected"


def test_invalid_task_is_refused_with_its_cause(create_running_cluster, tmp_path):
    cluster, path = create_running_cluster(3), tmp_path / "task.bin"
    client = create_clients(cluster)[1]
    path.write_bytes(b"")
    assert "is empty" in publish_task(cluster, path, "--probes=1", "--classes=2", exit_code=1)
    path.write_bytes(b"words")
    assert "is not a task file" in publish_task(cluster, path, exit_code=1)
    assert "both --probes and --classes" in publish_task(cluster, path, "--probes=1", exit_code=2)
    assert "class_count is 1" in publish_task(
        cluster, path, "--probes=1", "--classes=1", exit_code=2
    )
    peer_directory = cluster.get_peer_directory(cluster.peers[1])
    assert "no published task" in run_command("task", "restore", peer_directory, path, exit_code=1)
    with pytest.raises(ApiError, match="the SHA-256 of the 5 bytes is not"):
        client._send_request("PUT", f"/v1/tasks/{FILE_DIGEST}/part", {"size": 5}, b"words")
    with pytest.raises(ApiError, match="keeps no task"):
        client.read_task_file(FILE_DIGEST)
    assert not client.get_settings().orders


def test_task_with_its_own_tokenizer_is_published_with_its_settings(
    create_running_cluster, tmp_path
):
    cluster = create_running_cluster(3, minimum_label_votes=3)
    task = create_task(tmp_path, generate_text(0, 300), tokenizer=Tokenizer("own", str.split))
    task.write_file(tmp_path / "own.task")
    options = ("--probes=7", "--classes=3", f"--task-digest={task.compute_digest()}")

    assert "probe_count is 7" in publish_task(cluster, tmp_path / "own.task", *options, exit_code=2)
    publish_task(cluster, tmp_path / "own.task")

    announced = create_clients(cluster)[1].get_settings().announced_task
    assert (announced.task, announced.has_accuracy_probes) == (task.create_settings().task, True)
    assert announced.task_minimum_label_votes == 3


@pytest.mark.parametrize("is_recorded", [True, False])
def test_task_is_refused_while_a_lower_minimum_is_pending(
    create_running_cluster, tmp_path, monkeypatch, is_recorded
):
    monkeypatch.setattr(creation, "NEWEST_VERSION", 7)  # as release 0.3.0 creates a network
    cluster = create_running_cluster(3, minimum_label_votes=3, requires_signed_reads=False)
    client, peer_directory = (
        create_clients(cluster)[1],
        cluster.get_peer_directory(cluster.peers[1]),
    )
    create_task(tmp_path).write_file(path := tmp_path / "next.task")
    if is_recorded:
        run_command("settings", "set", cluster.directory, peer_directory, "--minimum-label-votes=2")
    else:
        with open_signer(cluster.directory, client) as signer:  # as if the connection then fails
            append_order(signer, build_settings_order({"minimum_label_votes": 2}))

    assert "lowers the network's minimum to 2" in publish_task(cluster, path, exit_code=1)
    assert client.get_settings().announced_task is None


def test_upload_fails_if_the_server_discards_it(monkeypatch):
    client, offsets = Client("http://127.0.0.1:1", "token"), iter([2**20, 0])
    answers = (f'{{"offset": {offset}}}'.encode() for offset in offsets)
    monkeypatch.setattr(client, "_send_request", lambda *_: (200, next(answers)))

    with pytest.raises(ClientError, match="has discarded the upload"):
        client.upload_task_file(CONTENT)
