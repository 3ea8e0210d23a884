"""Keyboards follow a published task through real servers: as peers, as visitors, and in Java."""

import logging
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from tallynet.client import Client
from tallynet.cluster.tickets import issue_tickets
from tallynet.embedding import EmbeddedPeer
from tallynet.learning.checkpoint import read_task_digest
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.task_tracker import UnusableTaskError
from tallynet.learning.training_loop import TrainingLoop
from tests.clients.java import compile_library, run_program
from tests.cluster.support import HANG_TIMEOUT_SECONDS, create_clients, run_command, wait_until
from tests.gateway.processes import create_network
from tests.learning.keyboard.support import PUBLIC_TEXT, create_task, suggest_words, write_file

NEXT_TEXT = PUBLIC_TEXT + "tea and coffee\n" + "good dinner\n" * 9
SHARED_TEXT = "see you at dinner\n" * 2


def write_tasks(directory):
    """Return the two tasks, whose files are 0.task and 1.task."""
    tasks = [create_task(directory, text) for text in (PUBLIC_TEXT, NEXT_TEXT)]
    for index, task in enumerate(tasks):
        task.write_file(directory / f"{index}.task")
    assert tasks[0].probe_count != tasks[1].probe_count
    return tasks


def describe_settings(task):
    settings = msgspec.to_builtins(task.create_settings())
    return settings | {"straggler_timeout_seconds": HANG_TIMEOUT_SECONDS}


def publish_task(cluster, path):
    peer_directory = cluster.get_peer_directory(cluster.peers[0])
    run_command("task", "publish", cluster.directory, peer_directory, path)


def run_loops(loops):
    with ThreadPoolExecutor(len(loops)) as executor:
        return list(executor.map(TrainingLoop.run_round, loops))


def test_training_loops_follow_the_task_and_keep_their_labels(tmp_path, create_running_cluster):
    first, second = write_tasks(tmp_path)
    cluster = create_running_cluster(5, **describe_settings(first))
    clients = create_clients(cluster)

    def create_loop(index, task=first, name=None):
        path = write_file(tmp_path, f"{index}.txt", SHARED_TEXT if index < 3 else "good\n")
        checkpoint_path = tmp_path / f"{name or index}.npz"
        return TrainingLoop(Keyboard(task, path), task, clients[index], checkpoint_path)

    loops = [create_loop(index) for index in clients]
    for _ in range(2):
        run_loops(loops)
    publish_task(cluster, tmp_path / "1.task")
    for index in range(3):  # from here on, only the first task's labels have the phrase
        write_file(tmp_path, f"{index}.txt", "tea and noon\n" * 2)
    wait_until(lambda: run_loops(loops) and loops[0].task.has_digest(second.compute_digest()))
    last_round = run_loops(loops)[0].record.round

    # One resumes with the first task, one replays all rounds, and one begins with the new task.
    others = [create_loop(4), create_loop(4, name="replayed"), create_loop(4, second, "new")]
    for loop in others:
        loop.run_until(last_round)
        assert loop.task.has_digest(second.compute_digest())
    for name, has_phrase in (("4", True), ("replayed", True), ("new", False)):
        options = [f"--text={tmp_path / '4.txt'}", f"--checkpoint={tmp_path / name}.npz", "--top=1"]
        options.append(f"--task={tmp_path / ('0' if has_phrase else '1')}.task")
        word = run_command("learn", "predict", *options, "see you at")
        assert (word == "dinner\n") == has_phrase
        assert run_command("learn", "predict", *options, "tea and") == "noon\n"


class FixedKeyboard(Keyboard):
    def decode_task(self, content):
        raise ValueError("it is fixed")


def test_learner_that_cannot_use_the_task_is_not_ready_and_stops_at_the_switch(
    tmp_path, create_running_cluster, caplog
):
    first, second = write_tasks(tmp_path)
    cluster = create_running_cluster(4, **describe_settings(first))
    clients, text_path = create_clients(cluster), write_file(tmp_path, "own.txt", SHARED_TEXT)

    def create_loop(index, keyboard_type):
        path = tmp_path / f"{index}-{keyboard_type.__name__}.npz"
        return TrainingLoop(keyboard_type(first, text_path), first, clients[index], path)

    loops = [create_loop(index, FixedKeyboard if index > 1 else Keyboard) for index in clients]
    publish_task(cluster, tmp_path / "1.task")
    with caplog.at_level(logging.WARNING):
        wait_until(lambda: run_loops(loops) and "2 of 4 voters" in str(clients[0].get_settings()))
    assert caplog.text.count("FixedKeyboard cannot use the task") == 2

    loops[2] = create_loop(2, Keyboard)
    loops[2].run_until(loops[0].completed_round)
    wait_until(lambda: run_loops(loops) and clients[0].get_settings().announced_task is None)
    with pytest.raises(UnusableTaskError, match="it is fixed"):
        loops[3].run_round()
    assert read_task_digest(tmp_path / "3-FixedKeyboard.npz") == first.compute_digest()
    assert clients[0].get_status().task_digest == second.compute_digest()


def submit_abstention(client, round_number):
    answer = client.get_settings(round_number)
    vote, digest = np.full(answer.settings.probe_count, -1), answer.settings.task_digest
    ready_file = answer.announced_task and answer.announced_task.task_file_digest
    client.submit_vote(round_number, vote, HANG_TIMEOUT_SECONDS, digest, ready_file)


def test_phones_follow_the_task_while_a_third_of_them_sleep(tmp_path, free_ports):
    """One phone runs a training loop, one is in Java, and the others visit. Servers abstain."""
    first, second = write_tasks(tmp_path)
    java_command = compile_library(tmp_path / "classes")
    options = describe_settings(first) | {"phone_api_port": free_ports[0]}
    with create_network(tmp_path / "network", 3, 12, **options) as network:
        network.start_servers(network.servers)
        client, paths = network.clients[0], [network.get_path(p.index) for p in network.phones]
        for index, path in enumerate(paths):
            write_file(path, "messages.txt", SHARED_TEXT if 2 <= index < 6 else "good\n")
        (java_path := tmp_path / "java").mkdir()
        key = bytes.fromhex(run_program([*java_command, "CommandLinePhone", "key", java_path]))
        (java_path / "ticket.bin").write_bytes(*issue_tickets(network.directory, [key], ""))
        for source, name in ((tmp_path / "0.task", "shared.task"), (paths[1] / "messages.txt", "")):
            (java_path / (name or source.name)).write_bytes(source.read_bytes())
        (java_path / "server_list.bin").write_bytes((paths[1] / "server_list.bin").read_bytes())

        def list_options(path):
            files = {"task": tmp_path / "0.task", "text": path / "messages.txt"}
            return [f"--{k}={v}" for k, v in (files | {"checkpoint": path / "model.npz"}).items()]

        def visit_until(path, ending):
            def run_visit():
                if path == java_path:
                    return run_program([*java_command, "KeyboardPhone", path])
                return run_command("learn", "visit", path, *list_options(path))

            wait_until(lambda: any(word in run_visit() for word in ending))

        def run_round(visitors):
            number = client.get_status().last_final_round + 1
            for path in visitors:
                visit_until(path, ("VOTED", f"round {number}: the vote is acknowledged"))
            with ThreadPoolExecutor(1) as executor:
                outcome = executor.submit(loop.run_round)
                wait_until(lambda: outcome.done() or running.get_status().vote == "admitted")
                for server in network.clients.values():
                    submit_abstention(server, number)
                wait_until(lambda: client.get_status().unconfirmed_decision_count)
                for path in visitors:
                    if client.get_status().last_final_round < number:
                        visit_until(path, ("CONFIRMED", "VOTED", "confirmed", "acknowledged"))
                record = outcome.result(HANG_TIMEOUT_SECONDS).record
            assert (record.round, record.attempt) == (number, 1)
            assert len(record.participants) == len(visitors) + 1 + len(network.servers)

        with EmbeddedPeer(paths[0]):
            running = Client.from_peer_directory(paths[0])
            keyboard = Keyboard(first, paths[0] / "messages.txt")
            loop = TrainingLoop(keyboard, first, running, paths[0] / "model.npz")
            awake, sleeping = [java_path, *paths[1:8]], paths[8:]
            for _ in range(2):
                run_round(awake + sleeping)
            for path in paths[2:6]:
                write_file(path, "messages.txt", "tea and noon\n" * 2)
            publish_task(network.cluster, tmp_path / "1.task")
            wait_until(lambda: run_round(awake) or loop.task.has_digest(second.compute_digest()))
            run_round(awake)
            run_round(awake + sleeping)

        for context, word in (("see you at", "dinner"), ("tea and", "noon")):
            assert suggest_words(keyboard, context) == [word]
            java_words = run_program([*java_command, "KeyboardPhone", java_path, context, ""])
            assert java_words.split()[0] == word
            options = [*list_options(sleeping[0]), "--top=1"]
            assert run_command("learn", "predict", *options, context) == f"{word}\n"
