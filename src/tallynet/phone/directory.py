"""A phone's directory: its key, ticket and first server list at the top, the rest in `state/`."""

import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec

from tallynet.errors import OperatorError
from tallynet.phone.label_archive import LabelArchive
from tallynet.phone.peer_database import import_peer_database
from tallynet.phone.registration import KeyRegistration
from tallynet.phone.state import PhoneState, read_state, write_state
from tallynet.runtime.database import DATABASE_NAME
from tallynet.runtime.directory import (
    CONFIG_NAME,
    KEY_NAME,
    PHONE_STATE_NAME,
    SERVER_LIST_NAME,
    STATE_NAME,
    TICKET_NAME,
    load_peer_config,
    load_peer_directory,
    read_genesis,
)
from tallynet.runtime.documents import parse_file
from tallynet.runtime.files import replace_file
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.keys import SigningKey, derive_signing_key
from tallynet.voter_protocol.statements import ServerList, Task, Ticket

# The newest `ServerList`. It supplies only addresses, to a phone that has lost `state/`.
ADDRESS_LIST_NAME = "newest_server_list.bin"


class Credentials(NamedTuple):
    key: SigningKey
    ticket: bytes
    shipped_list: ServerList
    task: Task


class PhoneDirectory:
    """A directory without a ticket is a peer's, whose phone asks a server for the server list."""

    def __init__(self, path: Path, task: Task | None = None) -> None:
        self.path, self.state_path = path, path / PHONE_STATE_NAME
        self._key = derive_signing_key((path / KEY_NAME).read_bytes())
        self._shipped: tuple[bytes, ServerList] | None = None
        self._address_version = (1, 0)  # sequence and issue time of the list outside `state/`
        self._generation = 0  # of the state to which the label archive belongs
        self.registration: KeyRegistration | None = None
        has_config, has_ticket = (path / CONFIG_NAME).exists(), (path / TICKET_NAME).exists()
        member = load_peer_config(path).member if has_config else None
        self.host = member.host if member else ""
        self._authorization = msgspec.msgpack.encode(member) if member and member.signature else b""
        if has_ticket:
            self.index = self._read_ticket().voter
        elif member is not None and member.is_intermittent:
            self.index = member.index
            self.registration = KeyRegistration(load_peer_directory(path), self._key.public_key)
        else:
            raise OperatorError(
                f"{path} has no {TICKET_NAME}; expected the directory of an intermittent phone. "
                "Otherwise use `tallynet peer run`"
            )
        if task is None:
            settings = read_genesis(path).settings
            task = Task(settings.probe_count, settings.class_count, settings.task_digest)
        self.task = task

    def load_phone(self, timeout_seconds: float) -> tuple[Credentials, PhoneState]:
        """Raise `ServerError` or `RefusedError` if no server supplies a list that is needed."""
        if self.state_path.exists():
            state = read_state(self.state_path)
        elif self.registration is not None:
            first_list, newest_list = self.registration.send_key(timeout_seconds)
            state = self._create_state(first_list, newest_list)
            write_state(self.state_path, state)
        else:
            assert self._shipped is not None
            state = self._create_state(self._shipped[1])
        network_id = state.server_list.network_id
        ticket, shipped_list = self._shipped or (
            Ticket(
                network_id, self.index, self._key.public_key, self._authorization
            ).encode_record(),
            state.fetched_list or state.server_list,
        )
        if (network_id, state.voter) != (shipped_list.network_id, self.index):
            raise OperatorError(
                f"{self.state_path} belongs to another network or phone than {TICKET_NAME}"
            )
        with contextlib.suppress(OSError, FormatError):
            stored = ServerList.decode_record((self.path / ADDRESS_LIST_NAME).read_bytes())
            is_later = stored.is_later_than(shipped_list.sequence, shipped_list.issue_time)
            if stored.network_id == network_id and is_later:
                shipped_list = stored
        self._address_version = shipped_list.sequence, shipped_list.issue_time
        self._generation = state.generation
        self._import_archived_result(state)
        return Credentials(self._key, ticket, shipped_list, self.task), state

    def write_state(self, state: PhoneState) -> None:
        if state.generation != self._generation:  # first, so that a crash repeats it
            LabelArchive(self.path).discard_rounds(state.first_discarded_round)
            self._generation = state.generation
        write_state(self.state_path, state)
        if (newest := state.server_list).is_later_than(*self._address_version):
            self._address_version = newest.sequence, newest.issue_time
            with contextlib.suppress(OSError):  # only `state/` must be writable
                replace_file(self.path / ADDRESS_LIST_NAME, newest.encode_record())

    def _import_archived_result(self, state: PhoneState) -> None:
        """The label archive can outlive a state, and must be of the servers' chain too."""
        archive = LabelArchive(self.path)
        with contextlib.suppress(OperatorError):  # a damaged file is never served
            if (number := archive.find_last_round()) > state.last_final_round and (
                labels := archive.read_labels(number)
            ):
                state.imported_result = (number, bytes.fromhex(labels.decision_hash))

    def _create_state(self, first_list: ServerList, newest: ServerList | None = None) -> PhoneState:
        state = PhoneState(server_list=first_list, voter=self.index, fetched_list=newest)
        if self.registration is not None and (self.path / STATE_NAME / DATABASE_NAME).exists():
            import_peer_database(self.registration.directory, state)
        return state

    def _read_ticket(self) -> Ticket:
        path = self.path / TICKET_NAME
        encoded, ticket = parse_file(path, lambda content: (content, Ticket.decode_record(content)))
        shipped_list = parse_file(self.path / SERVER_LIST_NAME, _decode_server_list)
        if ticket.public_key != self._key.public_key:
            raise OperatorError(f"{path} is for another key than {KEY_NAME}")
        if ticket.network_id != shipped_list.network_id:
            raise OperatorError(f"{path} is of another network than the server list")
        self._shipped = encoded, shipped_list
        return ticket


def _decode_server_list(content: bytes) -> ServerList:
    return ServerList.decode_record(Signed.decode_record(content).statement)
