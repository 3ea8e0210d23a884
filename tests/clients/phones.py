"""One interface to each implementation of a phone. A visit returns the lines that it prints."""

import subprocess

import numpy as np

from tests.cluster.support import HANG_TIMEOUT_SECONDS


class JavaPhone:
    """`CommandLinePhone`. `run_command` runs one of its commands in a shared JVM."""

    def __init__(self, directory, task, java_command, run_command):
        self.directory, self.state_path = directory, directory / "state"
        self._task, self._java_command, self._run_command = task, java_command, run_command
        self.public_key = bytes.fromhex(run_command("key", directory)[0])

    def set_vote(self, round_number, vector):
        np.savetxt(self.directory / f"vote-{round_number}.txt", [vector], "%d")

    def read_labels(self, round_number):
        return np.loadtxt(self.directory / f"labels-{round_number}.txt", np.int32)

    def run_visit(self, **options):
        return self._run_command(*self._list_arguments(**options))

    def start_visit(self, **options):
        command = [*self._java_command, "CommandLinePhone", *self._list_arguments(**options)]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)

    def run_visit_in_new_process(self):
        return self.start_visit().communicate(timeout=HANG_TIMEOUT_SECONDS)[0].splitlines()

    def _list_arguments(self, timeout=HANG_TIMEOUT_SECONDS, backlog=None):
        sizes = self._task.probe_count, self._task.class_count
        return ["visit", self.directory, *sizes, timeout, *filter(None, [backlog])]
