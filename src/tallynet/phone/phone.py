"""A phone's directory, and the entry point of a visit."""

import contextlib
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.phone.failover import Failover
from tallynet.phone.interface import Application, VisitReport
from tallynet.phone.session import Session
from tallynet.phone.state import PhoneState, read_state
from tallynet.phone.transport import HttpsTransport
from tallynet.phone.visit import Visit
from tallynet.runtime.directory import KEY_NAME, SERVER_LIST_NAME, TICKET_NAME, read_genesis
from tallynet.runtime.documents import parse_file
from tallynet.runtime.files import lock_exclusively
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import ServerList, Task, Ticket

STATE_FILE_NAME = "phone_state.bin"
DEFAULT_TIMEOUT_SECONDS = 120.0


class Phone:
    """Votes through gateways from `directory`. Its process may be killed at any time."""

    def __init__(self, directory: str | Path, task: Task | None = None) -> None:
        """It reads `peer.key`, `ticket.bin`, `server_list.bin` and, without `task`, the genesis."""
        self.directory = path = Path(directory).absolute()
        self._key = derive_signing_key((path / KEY_NAME).read_bytes())
        if not (path / TICKET_NAME).exists():
            raise OperatorError(
                f"{path} has no {TICKET_NAME}; expected the directory of an intermittent phone "
                "that has joined a network with gateways. Otherwise use `tallynet peer run`"
            )
        self._ticket, ticket = parse_file(
            path / TICKET_NAME, lambda content: (content, Ticket.decode_record(content))
        )
        self._shipped_list = parse_file(path / SERVER_LIST_NAME, _decode_server_list)
        if ticket.public_key != self._key.public_key:
            raise OperatorError(f"{path / TICKET_NAME} is for another key than {KEY_NAME}")
        if ticket.network_id != self._shipped_list.network_id:
            raise OperatorError(f"{path / TICKET_NAME} is of another network than the server list")
        self.index = ticket.voter
        if task is None:
            settings = read_genesis(path).settings
            task = Task(settings.probe_count, settings.class_count, settings.task_digest)
        self.task = task
        self._retry_times: dict[str, float] = {}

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
        failover, path = Failover(timeout, self._retry_times), self.directory / STATE_FILE_NAME
        # It is the lock of `peer run`, so that a directory never has two voters at once.
        with (
            lock_exclusively(self.directory, f"{self.directory} is in use by a visit or a peer"),
            contextlib.closing(HttpsTransport()) as transport,
        ):
            state = self._load_state(path)
            session = Session(
                state, path, self._shipped_list, self._key, application, failover, transport
            )
            outcome = Visit(session, self._ticket, self.task, backlog).run_steps()
        return VisitReport(outcome, state.last_final_round + 1, failover.failures)

    def _load_state(self, path: Path) -> PhoneState:
        if not path.exists():
            return PhoneState(server_list=self._shipped_list, voter=self.index)
        state, network_id = read_state(path), self._shipped_list.network_id
        if (state.server_list.network_id, state.voter) != (network_id, self.index):
            raise OperatorError(f"{path} belongs to another network or phone than {TICKET_NAME}")
        return state


def _decode_server_list(content: bytes) -> ServerList:
    return ServerList.decode_record(Signed.decode_record(content).statement)
