"""Real servers with keyboard tasks. Each round's tally must be the sum of the references' votes."""

import contextlib

import msgspec
import numpy as np

from tallynet.client import NoCountsError
from tallynet.learning.learner import RoundLabels
from tallynet.tally.histogram import count_votes
from tests.changes.keyboard_devices import JavaDevice, Reference, TrainingDevice, VisitingDevice
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command, wait_until
from tests.gateway.processes import create_network
from tests.learning.keyboard.support import PUBLIC_TEXT, create_task, write_file

SERVER_COUNT, VOTER_COUNT = 4, 3  # the servers are a quorum, and the voters elect a label
# The tasks differ in their classes and their sizes. Each has about 1,000 words to spell with.
_FILLER = " ".join(f"w{index}" for index in range(1_000)) + "\n"
PUBLIC_TEXTS = {
    "A": PUBLIC_TEXT + _FILLER,
    "B": PUBLIC_TEXT + _FILLER + "tea and coffee\n" * 9,
    "C": PUBLIC_TEXT.replace("swordfish", "tea") + _FILLER + "good dinner\n" * 9,
    "D": PUBLIC_TEXT + _FILLER + "noon and home\n" * 5,
}
FLEET_TEXT = "see you at dinner\nthat was swordfish\ntea and noon\nzonk\nzap\nzesty\n" * 2
# Its first letters are public after a round, and so its vote depends on the indices of prefixes.
DEVICE_TEXT = "see you at dinner\nthat was long\nzone\nzed\nquip\n" * 2


class KeyboardFleet:
    def __init__(self, directory, network, tasks):
        self.directory, self.network, self.tasks = directory, network, tasks
        self.client = network.clients[0]
        self.results, self._settings = {}, {1: self.client.get_settings().settings}
        text_path = write_file(directory, "fleet.txt", FLEET_TEXT)
        self.reference = Reference(self, tasks["A"], text_path)
        self.visitor = VisitingDevice(self, network.get_path(SERVER_COUNT), None, DEVICE_TEXT)
        self.trainer = TrainingDevice(self, network.get_path(VOTER_COUNT), VOTER_COUNT, DEVICE_TEXT)
        for device in (self.visitor, self.trainer):
            device.install("A")

    @property
    def open_round(self):
        return len(self.results) + 1

    def get_task_path(self, name):
        return self.directory / f"{name}.task"

    def get_task_name(self, number):
        digest = self._settings[number].task_digest
        return next(name for name, task in self.tasks.items() if task.has_digest(digest))

    def get_task(self, number):
        return self.tasks[self.get_task_name(number)]

    def has_file(self, task, last_round):
        """Return whether a round up to `last_round` names a file of `task`."""
        rounds = (number for number in range(1, last_round + 1) if self.get_task(number) is task)
        return any(self._settings[number].task_file_size for number in rounds)

    def create_java_device(self, java_command, name="A"):
        device = JavaDevice(self, self.directory / "java", java_command, DEVICE_TEXT)
        device.install(name)
        return device

    def run_order(self, group, command, *arguments, exit_code=0):
        paths = self.network.directory, self.network.get_path(0)
        return run_command(group, command, *paths, *arguments, exit_code=exit_code)

    def publish_task(self, name):
        self.run_order("task", "publish", self.get_task_path(name))
        self.wait_for_announced_file()

    def wait_for_announced_file(self):
        if announced := self.client.get_settings().announced_task:
            for client in self.network.clients.values():
                wait_until(lambda client=client: client.get_settings().announced_task == announced)
                client.read_task_file(announced.task_file_digest, HANG_TIMEOUT_SECONDS)

    def switch_task(self, name, *devices):
        """Publish the task, and run rounds until the order has applied."""
        self.publish_task(name)
        wait_until(
            lambda: self.run_round(*devices) or not self.client.get_settings().announced_task
        )

    def run_rounds(self, round_count, *devices):
        for _ in range(round_count):
            self.run_round(*devices)

    def run_round(self, *devices, is_ready=True, **options):
        self.finish_round({device: device.vote(**options) for device in devices}, is_ready)

    def finish_round(self, device_votes, is_ready=True):
        """The servers vote as the reference does. That of an absent trainer abstains."""
        number, votes = self.open_round, list(device_votes.values())
        fleet_vote, digest = self.reference.create_vote(), self._settings[number].task_digest
        announced = self.client.get_settings().announced_task if is_ready else None
        for index, client in self.network.clients.items():
            if all(device.index != index for device in device_votes):
                votes.append(fleet_vote if index < VOTER_COUNT else np.full_like(fleet_vote, -1))
                ready_file = announced and announced.task_file_digest
                client.submit_vote(number, votes[-1], HANG_TIMEOUT_SECONDS, digest, ready_file)
        for client in self.network.clients.values():
            labels = client.get_labels(number, HANG_TIMEOUT_SECONDS)
        exponents = labels.clip(max=0).astype(np.int8)
        with contextlib.suppress(NoCountsError):
            exponents = self.client.get_count_exponents(number, HANG_TIMEOUT_SECONDS)
        self.results[number] = RoundLabels(number, labels, exponents)
        self._settings[number + 1] = self.client.get_settings(number + 1).settings
        for device in device_votes:
            device.finish_round()
        self.reference.learn_rounds()
        self._check_tally(number, votes)

    def _check_tally(self, number, votes):
        permission = run_command("round", "permit", self.network.directory, number, 0).strip()
        tally = self.client.get_tally(number, timeout=HANG_TIMEOUT_SECONDS, permission=permission)
        expected = count_votes(np.stack(votes).astype(np.int32), 0)
        assert tally.compute_digest() == expected.compute_digest(), f"round {number}"


@contextlib.contextmanager
def run_keyboard_fleet(directory, **settings):
    """The network begins with the task A. It has one Python phone, and room for one in Java."""
    tasks = {}
    for index, (name, text) in enumerate(PUBLIC_TEXTS.items()):
        tasks[name] = create_task(directory, text, probe_count=600 + 50 * index)
        tasks[name].write_file(directory / f"{name}.task")
    defaults = msgspec.to_builtins(tasks["A"].create_settings())
    del defaults["cluster_version"]
    defaults |= {"straggler_timeout_seconds": HANG_TIMEOUT_SECONDS, "expire_after_rounds": 0}
    with create_network(directory / "network", SERVER_COUNT, 1, **defaults | settings) as network:
        network.start_servers(network.servers)
        yield KeyboardFleet(directory, network, tasks)
