"""The HTTP API of a running phone, in a network whose task or settings have changed."""

import errno
import hashlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tallynet.client import NotFinalError, VotePendingError, WrongTaskError
from tallynet.cluster.manifest import load_cluster
from tallynet.embedding import EmbeddedPeer
from tallynet.phone import api, visit
from tallynet.phone.directory import PhoneDirectory
from tallynet.phone.platform import ServerError
from tests.cli.networks import create_network
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    run_command,
    wait_until,
)


@pytest.fixture
def fleet(request, tmp_path, free_ports):
    """Yield the directories that an order takes, and the clients of the server and the phone."""
    options = ("--task-digest=first", "--minimum-label-votes=2")
    create_network(tmp_path, free_ports, 1, getattr(request, "param", 2), *options)
    cluster = load_cluster(directory := tmp_path / "network")
    try:
        run_command("cluster", "start", directory, "--peer=0")
        with EmbeddedPeer(directory / "peers/0001") as phone:
            clients = (cluster.peers[0].create_client(), phone.client)
            yield (directory, directory / "peers/0000"), clients
    finally:
        run_command("cluster", "stop", directory)


def run_round(clients, ready_task_file=None):
    answer = clients[0].get_settings()
    vote, digest = np.ones(answer.settings.probe_count, int), answer.settings.task_digest
    for client in clients:
        client.submit_vote(answer.round, vote, HANG_TIMEOUT_SECONDS, digest, ready_task_file)
    for client in clients:
        client.get_labels(answer.round, HANG_TIMEOUT_SECONDS)
    return answer.round


def switch_task(directories, clients, task_digest, probe_count, *options):
    (path := directories[0] / "task.bin").write_text(task_digest)
    sizes = (f"--probes={probe_count}", f"--classes={CLASS_COUNT}", *options)
    run_command("task", "publish", *directories, path, *sizes, f"--task-digest={task_digest}")
    while clients[0].get_settings().settings.task_digest != task_digest:
        assert run_round(clients, hashlib.sha256(path.read_bytes()).hexdigest()) < 50


def lose_status_requests(monkeypatch):
    read_target = api.read_target

    async def read_other_targets(target, *arguments):
        if target == "/v1/status":
            raise ServerError("no_answer", "the connection has failed")
        return await read_target(target, *arguments)

    monkeypatch.setattr(api, "read_target", read_other_targets)


def test_phone_serves_the_rounds_of_another_task_after_a_return_to_the_first(fleet, monkeypatch):
    directories, clients = fleet
    run_command("settings", "set", *directories, "--minimum-label-votes=1")
    switch_task(directories, clients, "second", 2 * PROBE_COUNT)
    round_number, phone = run_round(clients), clients[1]
    assert phone.get_status().task_digest == "second"
    lose_status_requests(monkeypatch)
    switch_task(directories, clients, "first", PROBE_COUNT)

    tally = phone.get_tally(round_number, PROBE_COUNT + 1, PROBE_COUNT + 4, HANG_TIMEOUT_SECONDS)

    assert tally.counts.tolist() == [2, 2, 2]
    assert phone.get_status().task_digest == "first"
    open_round = phone.get_status().last_final_round + 1
    with pytest.raises(WrongTaskError, match="must have task_digest"):
        phone.submit_vote(open_round, np.ones(PROBE_COUNT, int), HANG_TIMEOUT_SECONDS)


def test_tally_that_is_requested_before_a_switch_has_the_rows_of_the_new_task(fleet):
    """api-710. The requests wait for a round whose task is unknown at their arrival."""
    directories, clients = fleet
    run_command("settings", "set", *directories, "--minimum-label-votes=1")
    last_round = run_round(clients) + 8
    for client in clients:
        with pytest.raises(NotFinalError):
            client.get_tally(last_round, PROBE_COUNT + 1, PROBE_COUNT + 4, timeout=0)

    with ThreadPoolExecutor() as executor:
        tallies = [
            executor.submit(client.get_tally, last_round, timeout=5 * HANG_TIMEOUT_SECONDS)
            for client in clients
        ]
        switch_task(directories, clients, "second", 2 * PROBE_COUNT)
        while run_round(clients) < last_round:
            pass

        assert clients[0].get_settings(last_round).settings.task_digest == "second"
        assert [tally.result().stop for tally in tallies] == [2 * PROBE_COUNT] * 2


def test_old_status_of_a_gateway_does_not_hide_a_lower_minimum(fleet, monkeypatch):
    """A keyboard checks the minimum of its peer's status before it spells private words."""
    directories, clients = fleet
    run_round(clients)
    assert clients[1].get_status().minimum_label_votes == 2
    lose_status_requests(monkeypatch)
    run_command("settings", "set", *directories, "--minimum-label-votes=1")
    run_round(clients)

    status = clients[1].get_status()

    assert (status.state, status.last_final_round, status.minimum_label_votes) == ("ready", 2, 1)


def test_status_has_the_settings_of_its_round_without_any_status_of_a_gateway(fleet, monkeypatch):
    """api-620. The training loop compares its task with these fields."""
    directories, (server, phone) = fleet
    lose_status_requests(monkeypatch)
    run_command("settings", "set", *directories, "--minimum-label-votes=1")
    run_round([server, phone])
    run_command("settings", "set", *directories, "--minimum-label-votes=2", "--straggler-timeout=7")
    switch_task(directories, [server, phone], "second", PROBE_COUNT, "--averaged-probes=3")

    status = phone.get_status()

    assert (status.state, status.last_final_round) == (
        "ready",
        server.get_status().last_final_round,
    )
    assert (status.task_digest, status.averaged_probe_count) == ("second", 3)
    assert (status.minimum_label_votes, status.straggler_timeout_seconds) == (2, 7)


@pytest.mark.parametrize("fleet", [3], indirect=True)
def test_new_phone_reports_the_settings_of_round_1_until_it_has_a_result(fleet, monkeypatch):
    """api-620. The status of its gateway has those of a later round."""
    directories, clients = fleet
    run_command("settings", "set", *directories, "--straggler-timeout=7")
    run_round(clients)
    assert clients[1].get_status().straggler_timeout_seconds == 7

    async def lose_request(*_):
        raise ServerError("no_answer", "the connection has failed")

    monkeypatch.setattr(visit, "fetch_state", lose_request)
    with EmbeddedPeer(directories[0] / "peers/0002") as phone:
        wait_until(lambda: phone.client.get_status().key_sequence)  # only a gateway knows it
        status = phone.client.get_status()

    assert (status.state, status.last_final_round) == ("catching_up", 0)
    first_settings = clients[0].get_settings(1).settings
    assert status.straggler_timeout_seconds == first_settings.straggler_timeout_seconds != 7


def test_phone_that_cannot_write_reports_its_last_stored_round(fleet, monkeypatch):
    _, (server, phone) = fleet
    lose_status_requests(monkeypatch)
    run_round([server, phone])

    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(PhoneDirectory, "write_state", fail_write)
    with pytest.raises(VotePendingError):
        phone.submit_vote(2, np.ones(PROBE_COUNT, int), timeout=0)
    wait_until(lambda: phone.get_status().cause == "storage_failing")

    assert phone.get_status().last_final_round == 1
