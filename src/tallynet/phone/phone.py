"""The entry point of a visit."""

import contextlib
import time
from functools import partial
from pathlib import Path

from tallynet.phone.directory import PhoneDirectory
from tallynet.phone.failover import Failover, ServerHints
from tallynet.phone.hosts import BlockingHost
from tallynet.phone.interface import Application, Outcome, VisitReport
from tallynet.phone.platform import ServerError
from tallynet.phone.session import Session
from tallynet.phone.task_files import TaskDownloads
from tallynet.phone.visit import Visit, can_vote_on_task
from tallynet.runtime.files import lock_exclusively
from tallynet.voter_protocol.statements import Task, TaskFile

DEFAULT_TIMEOUT_SECONDS = 120.0


class Phone:
    """Votes through gateways from `directory`. Its process may be killed at any time."""

    def __init__(self, directory: str | Path, task: Task | None = None) -> None:
        """It reads `peer.key`, `ticket.bin`, `server_list.bin` and, without `task`, the genesis."""
        self.directory = Path(directory).absolute()
        self._files = PhoneDirectory(self.directory, task)
        self.index, self.task = self._files.index, self._files.task
        self._hints = ServerHints()

    def run_visit(
        self,
        application: Application,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        backlog: int | None = None,
    ) -> VisitReport:
        """Enroll, fetch new results, and then confirm one or vote.

        It returns within `timeout` seconds, but interrupts no method of `application`. `backlog`
        skips all but that many final rounds. Raises `RefusedError` if a retry will not help.
        """
        if backlog is not None and backlog < 1:
            raise ValueError(f"backlog is {backlog}; expected at least 1")
        deadline, self._hints.last_url = time.monotonic() + timeout, None

        def has_task(file: TaskFile) -> bool:
            minimum = state.server_list.minimum_label_votes
            can_vote = can_vote_on_task(application, self.task, file.task)
            return can_vote and application.is_ready_for_task(file.task, minimum)

        # It is the lock of `peer run`, so that a directory never has two voters at once.
        with (
            lock_exclusively(self.directory, f"{self.directory} is in use by a visit or a peer"),
            contextlib.closing(BlockingHost(self._files)) as host,
        ):
            try:
                first_lists = self._files.fetch_first_lists(timeout)
            except ServerError as error:
                return VisitReport(Outcome.TIMED_OUT, 1, {"the servers": error.message})
            (key, ticket, shipped_list, task), state = self._files.load_phone(first_lists)
            failover = Failover(host, self._hints, deadline - time.monotonic())
            session = Session(
                state, shipped_list, key, application, failover, host, has_task, ticket
            )
            downloads = TaskDownloads(
                self._files.state_path.parent, partial(can_vote_on_task, application, self.task)
            )
            visit = Visit(session, ticket, task, backlog, downloads=downloads)
            outcome = host.run_coroutine(visit.run_steps())
        return VisitReport(outcome, state.last_final_round + 1, failover.failures)
