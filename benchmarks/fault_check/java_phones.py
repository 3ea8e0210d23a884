"""Phones of the Java library, each in a JVM that is killed at random. All calls are recorded."""

import asyncio
import base64
import contextlib
import hashlib
import json
import shutil
import subprocess
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np

from benchmarks.fault_check.fleet import Fleet, get_first_task
from benchmarks.fault_check.tasks import Task
from benchmarks.fault_check.volumes import run_program
from benchmarks.fault_check.voter_protocol import read_ticket_voter
from benchmarks.harness.processes import COMMAND_PREFIX
from benchmarks.harness.variants import SCHEDULED, compute_vector_digest

LIBRARY_DIRECTORY = Path(__file__).parents[2] / "clients/java/src/main"
JVM_OPTIONS = ("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Xmx128m")
LIFETIME_SECONDS = 5, 60
MAX_LINE_BYTES = 2**22


async def compile_classes(fleet: Fleet) -> None:
    sources = *LIBRARY_DIRECTORY.rglob("*.java"), Path(__file__).with_name("RemotePhone.java")
    await run_program("javac", "-encoding", "UTF-8", "-d", fleet.directory / "classes", *sources)


class JavaPhone:
    def __init__(
        self, fleet: Fleet, index: int, issue_ticket: Callable[[str], Awaitable[bytes]]
    ) -> None:
        """`issue_ticket` takes the public key in hexadecimal."""
        self._fleet, self._issue_ticket = fleet, issue_ticket
        self._directory = fleet.directory / f"java-{index}"
        self._random = fleet.create_random(self._directory.name)
        self._ticket, self._tasks, self._voted_round = b"", set[Task](), 0
        self.has_ticket = asyncio.Event()

    async def run_processes(self) -> None:
        fleet = self._fleet
        self._directory.mkdir()
        shutil.copy(fleet.cluster_directory / "server_list.bin", self._directory)
        arguments = self._directory, *get_first_task(fleet.scenario, fleet.seed)
        command = "java", *JVM_OPTIONS, "-cp", fleet.directory / "classes", "RemotePhone"
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "limit": MAX_LINE_BYTES}
        while True:
            with self._directory.with_suffix(".log").open("a") as log:
                process = await asyncio.create_subprocess_exec(
                    *map(str, (*COMMAND_PREFIX, *command, *arguments)), stderr=log, **options
                )
            try:
                await self._answer_call(process)  # the request for the ticket
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self._random.uniform(*LIFETIME_SECONDS)):
                        while True:
                            await self._answer_call(process)
            except asyncio.IncompleteReadError:
                status = await process.wait()
                fleet.recorder.add_event("exit", role=self._directory.name, status=status)
                return
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.communicate()

    async def _answer_call(self, process: asyncio.subprocess.Process) -> None:
        result = await self._handle_call(*json.loads(await process.stdout.readuntil()))
        process.stdin.write(f"{result}\n".encode())

    async def _handle_call(self, call: str, values: list) -> str:
        """The JVM begins a visit after the results of `ticket` and `outcome`."""
        fleet = self._fleet
        match call, *values:
            case "ticket", key:
                self._ticket = self._ticket or await self._issue_ticket(base64.b64decode(key).hex())
                self._voter = read_ticket_voter(self._ticket)
                self.has_ticket.set()
                self._record_call("visit", self._voted_round)
                return base64.b64encode(self._ticket).decode()
            case "vote", number, task if fleet.may_vote(number, self._voter):
                vote = Task(*task).generate_vote(number, self._voter, SCHEDULED)
                self._voted_round = number
                self._record_call(call, number, digest=vote.digest, variant=SCHEDULED)
                return " ".join(map(str, np.frombuffer(vote.content, "<i4").tolist()))
            case "has_task", task if Task(*task) in self._tasks:
                return "true"
            case "task_file", task, content:
                self._tasks.add(Task(*task))
                digest = hashlib.sha256(base64.b64decode(content)).hexdigest()
                fleet.recorder.add_event("ready", voter=self._voter, file=digest)
            case "labels", number, labels:
                self._record_call(call, number, digest=compute_vector_digest(np.array(labels)))
            case "participation", number, is_counted:
                self._record_call(call, number, is_counted=is_counted)
            case "discard", number:
                self._record_call(call, number)
            case "outcome", outcome:
                self._record_call(call, self._voted_round, outcome=outcome)
                if outcome == "VOTED":
                    fleet.add_acknowledgement(self._voted_round, self._voter)
                mean_seconds = fleet.scenario.visit_interval_seconds
                await asyncio.sleep(self._random.uniform(0, 2 * mean_seconds))
                self._record_call("visit", self._voted_round)
        return ""

    def _record_call(self, call: str, round_number: int, **fields: object) -> None:
        recorder = self._fleet.recorder
        recorder.add_event("java", call=call, voter=self._voter, round=round_number, **fields)
