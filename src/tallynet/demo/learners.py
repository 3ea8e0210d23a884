"""Start, observe and stop the learner processes."""

import contextlib
import os
import selectors
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

import msgspec

from tallynet.cluster.manifest import LOGS_NAME, Cluster
from tallynet.demo.events import Event
from tallynet.demo.phone import PhoneConfig
from tallynet.demo.scenario import Scenario
from tallynet.errors import OperatorError
from tallynet.runtime.signals import defer_interruption

_EVENT_DECODER: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)


class LearnerProcesses:
    def __init__(self, scenario: Scenario, cluster: Cluster, public_data_path: Path) -> None:
        self._scenario = scenario
        self._cluster = cluster
        self._public_data_path = public_data_path
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._selector = selectors.DefaultSelector()

    @property
    def is_running(self) -> bool:
        return bool(self._processes)

    def start_learners(self, indices: Iterable[int], last_fault_round: int = 0) -> None:
        """Start learners that wait for `release_learners` before each later gated round."""
        gated_rounds = [n for n in self._scenario.gated_rounds if n > last_fault_round]
        for index in indices:
            config = PhoneConfig(
                self._scenario,
                index,
                str(self._cluster.get_peer_directory(self._cluster.peers[index])),
                str(self._public_data_path),
                str(self._cluster.directory / f"checkpoint-{index:04}.npz"),
                gated_rounds,
            )
            arguments = ["-P", "-m", "tallynet.demo.phone", msgspec.json.encode(config).decode()]
            with defer_interruption(), self._get_log_path(index).open("ab") as log:
                process = self._processes[index] = subprocess.Popen(
                    [sys.executable, *arguments],
                    bufsize=0,  # a buffer could hold a line that the selector does not report
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=log,
                    env=os.environ | {"OMP_NUM_THREADS": "1"},  # a BLAS thread pool only costs time
                    process_group=0,  # Ctrl-C reaches only this process, which stops the learners
                )
                assert process.stdout is not None
                self._selector.register(process.stdout, selectors.EVENT_READ, index)

    def release_learners(self, indices: Iterable[int]) -> None:
        for index in indices:
            stdin = self._processes[index].stdin
            assert stdin is not None
            with contextlib.suppress(BrokenPipeError):  # `read_events` reports the failure
                stdin.write(b"\n")

    def read_events(self, timeout_seconds: float) -> list[Event]:
        """Return up to one event per learner. Raise OperatorError if a learner has failed."""
        events = []
        for key, _ in self._selector.select(timeout_seconds):
            stdout = self._processes[key.data].stdout
            assert stdout is not None
            if line := stdout.readline():
                events.append(_EVENT_DECODER.decode(line))
            elif exit_code := self._reap_process(key.data):
                raise OperatorError(
                    f"the learner of phone {key.data} exited with status {exit_code}; "
                    f"see {self._get_log_path(key.data)}"
                )
        return events

    def kill_learners(self, indices: Iterable[int]) -> list[Event]:
        """Send SIGKILL, and return the events that the learners had reported before it."""
        events = []
        for index in indices:
            process = self._processes[index]
            process.kill()
            assert process.stdout is not None
            events += [_EVENT_DECODER.decode(line) for line in process.stdout]
            self._reap_process(index)
        return events

    def close(self) -> None:
        with defer_interruption():
            for index, process in list(self._processes.items()):
                process.kill()
                self._reap_process(index)
            self._selector.close()

    def _reap_process(self, index: int) -> int:
        process = self._processes.pop(index)
        assert process.stdin is not None and process.stdout is not None
        self._selector.unregister(process.stdout)
        process.stdin.close()
        process.stdout.close()
        return process.wait()

    def _get_log_path(self, index: int) -> Path:
        return self._cluster.directory / LOGS_NAME / f"{index:04}-learner.log"
