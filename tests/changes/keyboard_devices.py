"""The three programs that follow a task, each beside a reference that predicts its votes."""

import contextlib
import itertools
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
from click.testing import CliRunner

from tallynet.cli.main import main
from tallynet.cluster.tickets import issue_tickets
from tallynet.learning.keyboard.label_log import LabelLog
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.learner import LostRound
from tests.clients.java import run_program
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command, wait_until

CONTEXTS = ["", "see you at", "that was", "tea and"]


class Reference:
    """A keyboard that the test takes through the rounds, without any file or peer."""

    def __init__(self, fleet, task, text_path):
        self.keyboard, self._fleet = Keyboard(task, text_path), fleet
        self.last_round = 0  # the last one that it has learned or skipped
        self._learned_round = 0

    def learn_rounds(self, backlog=None, is_known=lambda _: True):
        last_round = len(self._fleet.results)
        first_round = max(self.last_round, last_round - (backlog or last_round)) + 1
        for number in range(first_round, last_round + 1):
            if is_known(number):
                previous = self._enter_round(number)
                self.keyboard.learn_rounds(previous, [self._fleet.results[number]])
                self._learned_round = number
            self.last_round = number

    def create_vote(self):
        return self.keyboard.create_vote(self._enter_round(self.last_round + 1))

    def _enter_round(self, number):
        task = self._fleet.get_task(number)
        is_first = number == 1 or task is not self._fleet.get_task(number - 1)
        is_next = number == self.last_round + 1
        self.keyboard.change_task(task, number if is_first and is_next else None)
        if number == 1:
            return None
        if is_first or self._learned_round != number - 1:
            return LostRound.create_empty(number - 1, task.probe_count)
        return self._fleet.results[number - 1]


class InjectedCrash(BaseException):
    pass


class _Device:
    def __init__(self, fleet, directory, index, text):
        self.fleet, self.directory, self.index = fleet, directory, index
        self.text_path = directory / "messages.txt"
        self.text_path.write_text(text)

    def install(self, name):
        """Keep the key, and begin again with the task `name`."""
        self._delete_state()
        shutil.copy(self.fleet.get_task_path(name), self.directory / "shared.task")
        self.task = self.fleet.tasks[name]
        self.reference = Reference(self.fleet, self.task, self.text_path)
        self.is_new = True

    def vote(self, backlog=None, crash_point=None):
        """Return the vote of the reference. With `crash_point`, a killed run comes first."""
        self.reference.learn_rounds(backlog, self._is_round_known)
        self._run_vote(backlog, crash_point)
        self.is_new = False
        return self.reference.create_vote()

    def finish_round(self):
        pass


class _PythonDevice(_Device):
    def list_options(self):
        files = {"task": "shared.task", "text": "messages.txt", "checkpoint": "model.npz"}
        return [f"--{option}={self.directory / name}" for option, name in files.items()]

    def check_model(self):
        expected = self.reference.keyboard.get_state()
        with np.load(self.directory / "model.npz") as checkpoint:
            for name in LabelLog._fields[:-2]:
                np.testing.assert_array_equal(checkpoint[f"state.{name}"], expected[name], name)
        run_command("learn", "predict", *self.list_options(), "see you at")

    def _run_until_crash(self, crash_point, *arguments):
        """The command ends before its fsync with the index `crash_point`."""
        indices, fsync = itertools.count(), os.fsync

        def sync_or_crash(descriptor):
            if next(indices) >= crash_point:
                raise InjectedCrash
            fsync(descriptor)

        if crash_point is not None:
            with mock.patch("os.fsync", sync_or_crash), contextlib.suppress(InjectedCrash):
                CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)

    def _delete_state(self):
        for path in self.directory.glob("model.npz*"):
            path.unlink()


class VisitingDevice(_PythonDevice):
    """`learn visit`. It learns after its downloads, so it needs a task's file only by then."""

    def _run_vote(self, backlog, crash_point):
        arguments = ["learn", "visit", self.directory, *self.list_options()]
        arguments += ["--backlog", backlog] if backlog else []
        self._run_until_crash(crash_point, *arguments)
        expected = f"round {self.fleet.open_round}: the vote is acknowledged"
        assert expected in run_command(*arguments)

    def _is_round_known(self, number):
        task = self.fleet.get_task(number)
        return task is self.task or self.fleet.has_file(task, self.fleet.open_round)

    def _delete_state(self):
        super()._delete_state()
        shutil.rmtree(self.directory / "state", ignore_errors=True)


class TrainingDevice(_PythonDevice):
    """`learn train`, on a server. A new one begins in the first round of its task."""

    def vote(self, backlog=None, crash_point=None):
        return super().vote(None, crash_point)

    def finish_round(self):
        self._run.result(HANG_TIMEOUT_SECONDS)
        self.reference.learn_rounds()

    def _run_vote(self, _, crash_point):
        arguments = ["learn", "train", self.directory, *self.list_options(), "--rounds"]
        last_round, client = self.fleet.open_round - 1, self.fleet.network.clients[self.index]
        if last_round and self._is_round_known(last_round):
            self._run_until_crash(crash_point, *arguments, last_round)
            run_command(*arguments, last_round)
        executor = ThreadPoolExecutor(1)
        self._run = executor.submit(run_command, *arguments, last_round + 1, "--timeout=120")
        executor.shutdown(wait=False)
        wait_until(lambda: self._run.done() or client.get_status().vote == "admitted")
        assert not self._run.done(), self._run.result()

    def _is_round_known(self, number):
        return self.task in map(self.fleet.get_task, range(1, number + 1))


class JavaDevice(_Device):
    """It learns each round on its arrival."""

    def __init__(self, fleet, directory, java_command, text):
        directory.mkdir()
        key = bytes.fromhex(run_program([*java_command, "CommandLinePhone", "key", directory]))
        (directory / "ticket.bin").write_bytes(*issue_tickets(fleet.network.directory, [key], ""))
        shutil.copy(fleet.network.directory / "server_list.bin", directory)
        super().__init__(fleet, directory, None, text)
        self._command = [*java_command, "KeyboardDriver", directory]
        self._kept_paths = set(directory.iterdir())

    def run_visit(self, backlog=None):
        """Return its output and its errors."""
        command = [*self._command, "visit", str(backlog or 0)]
        result = subprocess.run(command, input="", capture_output=True, text=True, check=False)
        return result.stdout + result.stderr

    def enroll(self):
        get_status = self.fleet.client.get_status
        count = get_status().registered_count
        assert "ENROLLING" in self.run_visit()
        wait_until(lambda: get_status().registered_count > count)

    def check_model(self):
        for prefix in ("", "z"):
            lines = run_program([*self._command, "suggest", prefix, *CONTEXTS]).splitlines()
            expected = self.reference.keyboard.suggest_words(CONTEXTS, 10, prefix)
            assert [line.split() for line in lines] == list(expected)

    def _run_vote(self, backlog, crash_point):
        if crash_point is not None:
            command = [*self._command, "visit", str(backlog or 0)]
            with contextlib.suppress(subprocess.TimeoutExpired):  # it is then killed
                subprocess.run(
                    command, input=b"", capture_output=True, timeout=0.5 + crash_point / 20
                )
        assert "VOTED" in (output := self.run_visit(backlog)).split(), output

    def _is_round_known(self, number):
        task = self.fleet.get_task(number)
        return task is self.task or self.fleet.has_file(task, number + 1)

    def _delete_state(self):
        for path in set(self.directory.iterdir()) - self._kept_paths:
            path.unlink()
