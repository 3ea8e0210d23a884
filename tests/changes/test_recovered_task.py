"""Phones vote again after `cluster recover` has undone a change of the task."""

import shutil

import msgspec
import numpy as np

from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.tickets import issue_tickets
from tallynet.phone import Application, Outcome, Phone
from tests.clients.java import compile_library, run_program
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command, wait_until
from tests.gateway.processes import create_network
from tests.learning.keyboard.support import PUBLIC_TEXT, create_task

VISIT_TIMEOUT_SECONDS = 20


class AbstainingApplication(Application):
    """Like a keyboard, it deletes a published task once it votes on another one."""

    def __init__(self, accepts_task_files):
        self.accepts_task_files, self.tasks, self.open_task = accepts_task_files, set(), None

    def has_task(self, task):
        return task in self.tasks

    def accept_task_file(self, task, content):
        self.tasks.add(task)

    def accept_labels(self, labels):
        pass

    def select_task(self, task, minimum_label_votes):
        self.tasks -= {self.open_task} - {task}
        self.open_task = task
        return self.accepts_task_files

    def compute_vote(self, round_number):
        return np.full(self.open_task.probe_count, -1)


def enroll_java_phone(directory, network, task_path):
    """Return the command of one visit."""
    directory.mkdir()
    command = compile_library(directory / "classes")
    key = bytes.fromhex(run_program([*command, "CommandLinePhone", "key", directory]))
    (directory / "ticket.bin").write_bytes(*issue_tickets(network.directory, [key], ""))
    (directory / "messages.txt").write_text("good\n")
    shutil.copy(task_path, directory / "shared.task")
    shutil.copy(network.directory / "server_list.bin", directory)
    return [*command, "KeyboardPhone", directory]


def test_phones_return_to_the_task_of_a_restored_backup(tmp_path):
    """Two phones have deleted that task. The third has yet to download the one that is undone."""
    tasks = [create_task(tmp_path, PUBLIC_TEXT + "tea and coffee\n" * 9 * i) for i in range(3)]
    for index, task in enumerate(tasks):
        task.write_file(tmp_path / f"{index}.task")
    settings = msgspec.to_builtins(tasks[0].create_settings()) | {"straggler_timeout_seconds": 1}
    with create_network(tmp_path / "network", 3, 2, **settings) as network:
        network.start_servers(network.servers)
        servers, client = network.cluster.select_peers(network.servers), network.clients[0]
        operator_paths = network.directory, network.get_path(0)
        backups = {network.get_path(i) / "state": tmp_path / str(i) for i in network.servers}
        java_command = enroll_java_phone(tmp_path / "java", network, tmp_path / "0.task")
        phones = [Phone(network.get_path(phone.index)) for phone in network.phones]
        applications = [AbstainingApplication(True), AbstainingApplication(False)]

        def run_visit(index):
            return phones[index].run_visit(applications[index], VISIT_TIMEOUT_SECONDS).outcome

        def submit_phone_votes():
            wait_until(lambda: run_visit(0) is Outcome.VOTED)
            wait_until(lambda: run_program(java_command) == "VOTED\n")

        def run_round():
            answer = client.get_settings()
            wait_until(lambda: run_visit(0) is Outcome.VOTED)
            vote, digest = np.full(answer.settings.probe_count, -1), answer.settings.task_digest
            ready_file = answer.announced_task and answer.announced_task.task_file_digest
            for server in network.clients.values():
                server.submit_vote(answer.round, vote, HANG_TIMEOUT_SECONDS, digest, ready_file)
            wait_until(lambda: run_visit(0) and client.get_settings().round > answer.round)

        def switch_task(index):
            run_command("task", "publish", *operator_paths, tmp_path / f"{index}.task")
            wait_until(lambda: run_round() or client.get_settings().announced_task is None)

        assert run_program(java_command) == "ENROLLING\n"
        switch_task(1)
        submit_phone_votes()
        last_round = client.get_status().last_final_round
        stop_cluster(servers)
        for path, backup_path in backups.items():
            shutil.copytree(path, backup_path)
        network.start_servers(network.servers)
        switch_task(2)
        submit_phone_votes()
        wait_until(lambda: run_visit(1) is Outcome.NOT_VOTED)
        applications[1].accepts_task_files = True

        stop_cluster(servers)
        for path, backup_path in backups.items():
            shutil.rmtree(path)
            shutil.copytree(backup_path, path)
        start_cluster(servers, wait_until_ready=False)
        run_command("cluster", "recover", *operator_paths, f"--after-round={last_round}")

        assert client.get_settings().settings.task_digest == tasks[1].compute_digest()
        submit_phone_votes()
        wait_until(lambda: run_visit(1) is Outcome.VOTED)
        assert applications[1].open_task.task_digest == tasks[1].compute_digest()
