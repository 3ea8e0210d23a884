"""One interface to each implementation of a phone. A visit returns the lines that it prints."""

import subprocess
import sys

import numpy as np

from tallynet.runtime.directory import PHONE_STATE_NAME
from tallynet.voter_protocol.keys import derive_signing_key
from tests.clients import command_line_phone
from tests.cluster.support import HANG_TIMEOUT_SECONDS


class _CommandLinePhone:
    """`run_command` takes the arguments of `program`, and starts no process."""

    def __init__(self, directory, task, program, run_command):
        self.directory = directory
        self._task, self._program, self._run_command = task, program, run_command

    def set_vote(self, round_number, vector):
        np.savetxt(self.directory / f"vote-{round_number}.txt", [vector], "%d")

    def read_labels(self, round_number):
        return np.loadtxt(self.directory / f"labels-{round_number}.txt", np.int32)

    def run_visit(self, **options):
        return self._run_command(*self._list_arguments(**options))

    def build_visit_command(self, **options):
        return list(map(str, [*self._program, *self._list_arguments(**options)]))

    def start_visit(self, **options):
        return subprocess.Popen(
            self.build_visit_command(**options), stdout=subprocess.PIPE, text=True
        )

    def run_visit_in_new_process(self):
        return self.start_visit().communicate(timeout=HANG_TIMEOUT_SECONDS)[0].splitlines()

    def _list_arguments(self, timeout=HANG_TIMEOUT_SECONDS, backlog=None):
        sizes = self._task.probe_count, self._task.class_count
        return ["visit", self.directory, *sizes, timeout, *filter(None, [backlog])]


class JavaPhone(_CommandLinePhone):
    def __init__(self, directory, task, java_command, run_command):
        super().__init__(directory, task, [*java_command, "CommandLinePhone"], run_command)
        self.state_path, self.state_copy_path = directory / "state", directory / "state_copy"
        self.public_key = bytes.fromhex(run_command("key", directory)[0])


class PythonPhone(_CommandLinePhone):
    def __init__(self, directory, task):
        program = [sys.executable, command_line_phone.__file__]
        super().__init__(directory, task, program, command_line_phone.run_command)
        self.state_path = directory / PHONE_STATE_NAME
        self.state_copy_path = self.state_path.with_suffix(".copy")
        if not directory.exists():
            directory.mkdir()
            (directory / "peer.key").write_bytes(directory.name.encode())
        self.public_key = derive_signing_key((directory / "peer.key").read_bytes()).public_key
