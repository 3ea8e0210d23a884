"""Seven servers and 24 phones that vote in one round after another, while a test changes them."""

import contextlib
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tallynet import client as api
from tallynet.phone import Application, Outcome, Phone
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    TALLYNET_COMMAND,
    compute_expected_counts,
    generate_vote,
    read_state,
    wait_until,
)
from tests.gateway.processes import create_network

SERVER_COUNT, PHONE_COUNT = 7, 24
NEXT_RELEASE_COMMAND = (sys.executable, "-P", Path(__file__).parent / "next_release/tallynet")


class RecordingApplication(Application):
    """Like the servers, it repeats its vector as often as the round's probe count requires."""

    accepts_task_files = True

    def __init__(self, index):
        self.index, self.last_round, self.labels = index, 0, {}
        self.task_files, self.probe_count = {}, 0

    def has_task(self, task):
        return task in self.task_files

    def accept_task_file(self, task, content):
        self.task_files[task] = content

    def select_task(self, task, minimum_label_votes):
        self.probe_count = task.probe_count
        return True

    def accept_labels(self, labels):
        self.labels[labels.round_number] = labels

    def compute_vote(self, round_number):
        vote = np.resize(generate_vote(round_number, self.index), self.probe_count)
        return vote if round_number == self.last_round else None


class Fleet:
    """A round waits for the running servers, which vote last. So no phone's vote is late."""

    def __init__(self, network):
        self.network, self.clients = network, network.clients
        self.phones = {item.index: Phone(network.get_path(item.index)) for item in network.phones}
        self.applications = {index: RecordingApplication(index) for index in self.phones}
        self.awake = list(self.phones)
        self.acknowledged = {}  # the voters, by round
        self.processes = {}
        self._is_stopping = threading.Event()
        self._load = None

    def start_server(self, index, command=TALLYNET_COMMAND):
        with self.get_log_path(index).open("a") as log:
            arguments = [*command, "peer", "run", self.network.get_path(index)]
            self.processes[index] = subprocess.Popen(arguments, stdout=log, stderr=log)
        return self.processes[index]

    def stop_server(self, index, is_killed=False):
        process = self.processes[index]
        process.kill() if is_killed else process.terminate()
        process.wait(HANG_TIMEOUT_SECONDS)

    def replace_server(self, index, command, is_killed=False):
        """As the manual says, return only once the new process has its share of the data."""
        self.stop_server(index, is_killed)
        self.start_server(index, command)
        client = self.clients[index]
        wait_until(lambda: read_state(client) == "ready")
        wait_until(lambda: client.get_status().first_missing_round is None)

    def get_log_path(self, index):
        return self.network.directory / f"{index}.log"

    @contextlib.contextmanager
    def run_load(self):
        self._is_stopping.clear()
        with ThreadPoolExecutor(1) as executor:
            self._load = executor.submit(self._run_rounds)
            try:
                yield
            finally:
                self._is_stopping.set()
            self._load.result()

    def stop_load(self):
        self._is_stopping.set()
        self._load.result()

    def wait_for_rounds(self, round_count):
        """Wait for that many whole rounds of the load, and raise any failure of it."""
        last_round = len(self.acknowledged) + 1 + round_count
        wait_until(lambda: len(self.acknowledged) >= last_round or self._load.done())
        if self._load.done():
            self._load.result()

    def check_rounds(self):
        """No attempt has aborted, and each round's labels are exact under its own settings."""
        last_round = len(self.acknowledged)
        self._visit_gateways(last_round + 1, Outcome.NOT_VOTED)
        client = self.clients[0]
        for number, voters in self.acknowledged.items():
            record = client.get_record(number, HANG_TIMEOUT_SECONDS)
            assert (record.state, record.aborted_attempts) == ("final", [])
            assert voters <= set(record.participants)
            settings = client.get_settings(number).settings
            counts = compute_expected_counts(number, record.participants)
            has_label = counts.max(axis=1) >= settings.minimum_label_votes
            expected = np.where(has_label, counts.argmax(axis=1), -1)
            expected = np.resize(expected, settings.probe_count)
            for other in self.clients.values():
                assert np.array_equal(other.get_labels(number, HANG_TIMEOUT_SECONDS), expected)
                assert other.get_settings(number) == client.get_settings(number)
            for index in self.awake:
                assert np.array_equal(self.applications[index].labels[number].labels, expected)

    def _run_rounds(self):
        while not self._is_stopping.is_set():
            number = len(self.acknowledged) + 1
            voters = self._visit_gateways(number, Outcome.VOTED)
            with ThreadPoolExecutor(SERVER_COUNT) as executor:
                votes = executor.map(self._submit_vote, self.clients, [number] * SERVER_COUNT)
                voters |= {vote.peer for vote in votes if vote is not None}
            self.acknowledged[number] = voters

    def _visit_gateways(self, round_number, expected_outcome):
        def visit_until_done(index):
            application = self.applications[index]
            if expected_outcome is Outcome.VOTED:
                application.last_round = round_number

            def is_done():
                report = self.phones[index].run_visit(application, HANG_TIMEOUT_SECONDS)
                if report.round_number < round_number:
                    return False
                assert (report.round_number, report.outcome) == (round_number, expected_outcome)
                return True

            wait_until(is_done)

        with ThreadPoolExecutor(len(awake := set(self.awake))) as executor:
            list(executor.map(visit_until_done, awake))
        return awake

    def _submit_vote(self, index, round_number):
        """Return None if the round has ended while the server was down or catching up."""
        client, process = self.clients[index], self.processes[index]
        was_ready = read_state(client) == "ready"

        def try_vote():
            with contextlib.suppress(api.CatchingUpError, api.RoundNotOpenError):
                answer = client.get_settings(round_number)
                vote = np.resize(generate_vote(round_number, index), answer.settings.probe_count)
                ready_file = answer.announced_task and answer.announced_task.task_file_digest
                digest = answer.settings.task_digest
                return client.submit_vote(
                    round_number, vote, HANG_TIMEOUT_SECONDS, digest, ready_file
                )

        def try_running_server():
            with contextlib.suppress(api.PeerUnreachableError):
                return try_vote()
            return self.processes[index].poll() is not None

        try:
            result = wait_until(try_running_server)
        except api.RoundClosedError:
            assert not was_ready or process.poll() is not None
            return None
        return None if result is True else result


@contextlib.contextmanager
def start_fleet(directory, **settings):
    with create_network(directory, SERVER_COUNT, PHONE_COUNT, **settings) as network:
        fleet = Fleet(network)
        try:
            for index in network.servers:
                fleet.start_server(index)
            for client in fleet.clients.values():
                wait_until(lambda client=client: read_state(client) == "ready")
            yield fleet
        finally:
            for index in fleet.processes:
                fleet.stop_server(index, is_killed=True)
