"""A phone's directory: its key, ticket and first server list at the top, the rest in `state/`."""

import contextlib
import functools
import math
import operator
import shutil
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tallynet.errors import OperatorError
from tallynet.phone.interface import logger
from tallynet.phone.label_archive import LabelArchive
from tallynet.phone.peer_database import import_peer_database
from tallynet.phone.platform import ServerError
from tallynet.phone.registration import REPEAT_INTERVAL_SECONDS, KeyRegistration
from tallynet.phone.state import (
    DamagedStateError,
    GenesisSummary,
    HeldResult,
    PhoneState,
    read_state,
    write_state,
)
from tallynet.protocol.genesis import Member
from tallynet.runtime.copied_files import sync_peer_directory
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
from tallynet.runtime.files import is_existing_path, replace_file
from tallynet.runtime.logs import log_warning
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.keys import SigningKey, derive_signing_key
from tallynet.voter_protocol.statements import ServerList, Task, Ticket

# The newest `ServerList`. It supplies fallback addresses to a phone that has lost `state/`.
ADDRESS_LIST_NAME = "newest_server_list.bin"
MIN_FREE_BYTES_FOR_COPY = 32 * 2**20  # with less, the state's copy has no vectors
MAX_DAMAGED_TICKET_BYTES = 16  # half of a `network_id`


class Credentials(NamedTuple):
    key: SigningKey
    ticket: bytes
    shipped_list: ServerList
    task: Task


class PhoneDirectory:
    """A directory without a ticket is a peer's, whose phone asks a server for the server list.

    Only the methods that begin with `fetch` may outlive the directory's lock: they write nothing.
    """

    def __init__(self, path: Path, task: Task | None = None) -> None:
        self.path, self.state_path = path, path / PHONE_STATE_NAME
        self._copy_path = self.state_path.with_suffix(".copy")
        self._copied_position: tuple[object, ...] | None = None
        self._has_reduced_copy = False
        self._key = derive_signing_key((path / KEY_NAME).read_bytes())
        self._address_list: ServerList | None = None  # the newest one outside `state/`
        self._generation = 0  # of the state to which the label archive belongs
        self._next_fetch_time = -math.inf
        self.archive = LabelArchive(path)
        self._has_ticket, state = is_existing_path(path / TICKET_NAME), self._find_state()
        self._member = member = _find_member(path)
        self.host = member.host if member else ""
        self._authorization = msgspec.msgpack.encode(member) if member and member.signature else b""
        if self._has_ticket:
            self.index = self._load_ticket(state)[1].voter
        elif member is not None and member.is_intermittent:
            self.index = member.index
            if not (state and state.genesis):
                load_peer_directory(path)  # it verifies `member`
        else:
            raise OperatorError(
                f"{path} has no {TICKET_NAME}; expected the directory of an intermittent phone. "
                "Otherwise use `tallynet peer run`"
            )
        self._genesis: GenesisSummary | None = None
        if task is None:
            self._genesis = load_genesis_summary(path)
            task = self._genesis.settings.task
        self.task = task

    @functools.cached_property
    def registration(self) -> KeyRegistration | None:
        if self._has_ticket:
            return None
        return KeyRegistration(load_peer_directory(self.path), self._key.public_key)

    def fetch_first_lists(self, timeout_seconds: float) -> tuple[ServerList, ServerList] | None:
        """Return the argument of `load_phone`, or raise `ServerError` or `RefusedError`."""
        if self._has_ticket or self._find_state() is not None:
            return None
        assert self.registration is not None
        return self.registration.send_key(timeout_seconds)

    def fetch_server_list(self, timeout_seconds: float) -> ServerList | None:
        """See `Platform.fetch_server_list`. It needs the files of a peer."""
        if time.monotonic() < self._next_fetch_time:
            return None
        try:
            registration = self.registration or KeyRegistration(
                load_peer_directory(self.path), self._key.public_key
            )
            return registration.send_key(timeout_seconds)[1]
        except (ServerError, OperatorError):
            return None
        finally:
            self._next_fetch_time = time.monotonic() + REPEAT_INTERVAL_SECONDS

    def load_phone(
        self, first_lists: tuple[ServerList, ServerList] | None
    ) -> tuple[Credentials, PhoneState]:
        sync_peer_directory(self.path / STATE_NAME, ())  # it may be a copy, with the only key
        if first_lists is not None:
            state = self._create_state(*first_lists)
            write_state(self.state_path, state)
        elif not self._has_ticket:
            state = read_state(self.state_path)
        else:
            state = self._find_state() or self._create_state(self._read_shipped_list(None))
        network_id = state.server_list.network_id
        shipped_list = state.fetched_list or state.server_list
        if self._has_ticket:
            encoded_ticket, ticket = self._load_ticket(state)  # it may have been issued again
            with contextlib.suppress(OperatorError):  # the state has a list too
                shipped_list = self._read_shipped_list(state)
        else:
            ticket = Ticket(network_id, self.index, self._key.public_key, self._authorization)
            encoded_ticket = ticket.encode_record()
        if (network_id, state.voter) != (ticket.network_id, ticket.voter):
            raise OperatorError(
                f"{self.state_path} belongs to another network or phone than {TICKET_NAME}"
            )
        if self._has_ticket:
            state.ticket = encoded_ticket
            self._repair_ticket_file(encoded_ticket)
        self._load_address_list(state, shipped_list)
        self._generation = state.generation
        self._copied_position = _get_position(copy) if (copy := self._find_copy()) else None
        self._has_reduced_copy = copy is not None and copy == _remove_vectors(copy)
        self._import_archived_result(state)
        self._update_copy(state)  # the last process may have been killed before it
        return Credentials(self._key, encoded_ticket, shipped_list, self.task), state

    def write_state(self, state: PhoneState) -> None:
        if state.generation != self._generation:  # first, so that a crash repeats it
            self.archive.discard_rounds(state.first_discarded_round)
            self._import_archived_result(state)
            self._generation = state.generation
        if state.vote and state.vote.receipt:
            state.genesis = state.genesis or self._genesis
        write_state(self.state_path, state)
        self._update_copy(state)
        held, stored = state.server_list, self._address_list
        is_needed = state.fallback_list and stored and _is_later(stored, held)
        if held != stored and not is_needed:
            self._address_list = held
            with contextlib.suppress(OSError):  # only `state/` must be writable
                replace_file(self.path / ADDRESS_LIST_NAME, held.encode_record())

    def _find_state(self) -> PhoneState | None:
        """Return None for a damaged state too, which `_create_state` replaces."""
        with contextlib.suppress(DamagedStateError):
            return read_state(self.state_path) if is_existing_path(self.state_path) else None
        return None

    def _is_disk_nearly_full(self) -> bool:
        return shutil.disk_usage(self.state_path.parent).free < MIN_FREE_BYTES_FOR_COPY

    def _update_copy(self, state: PhoneState) -> None:
        """The copy must not take the space that the state or the application needs."""
        with contextlib.suppress(OSError):  # an older copy is valid too
            is_reduced = self._is_disk_nearly_full()
            if is_reduced and not self._has_reduced_copy:
                self._copied_position = None
                self._copy_path.unlink(missing_ok=True)
            elif is_reduced and state.has_undelivered_labels and not state.decided_result:
                return  # a repair from the older copy downloads those labels again
            if (position := _get_position(state)) != self._copied_position:
                write_state(self._copy_path, _remove_vectors(state) if is_reduced else state)
                self._copied_position, self._has_reduced_copy = position, is_reduced

    def _find_copy(self) -> PhoneState | None:
        with contextlib.suppress(OSError, OperatorError):  # the next write replaces it
            return read_state(self._copy_path)
        return None

    def _load_ticket(self, state: PhoneState | None) -> tuple[bytes, Ticket]:
        """Return the ticket of the file, or a copy if that is damaged."""
        content = parse_file(self.path / TICKET_NAME, bytes)
        if state and state.is_registered and state.ticket:
            # The servers have accepted that identity, but perhaps not with that `authorization`.
            copy = b"" if _has_same_identity(content, state.ticket) else state.ticket
        else:
            copy = self._rebuild_ticket(content)
        if copy and _is_damaged_ticket(content, copy):
            content = copy
        return content, _decode_ticket(self.path, content, self._key)

    def _rebuild_ticket(self, content: bytes) -> bytes:
        """Return the ticket that the files of a peer imply, if it differs from `content`."""
        if (member := self._member) is None or member.signing_key != self._key.public_key:
            return b""
        with contextlib.suppress(OperatorError):
            network_id = parse_file(self.path / SERVER_LIST_NAME, _decode_server_list).network_id
            ticket = Ticket(network_id, member.index, member.signing_key, self._authorization)
            if (encoded := ticket.encode_record()) != content:
                load_peer_directory(self.path)  # it verifies `member`
                return encoded
        return b""

    def _repair_ticket_file(self, ticket: bytes) -> None:
        with contextlib.suppress(OSError):  # only `state/` must be writable
            if (path := self.path / TICKET_NAME).read_bytes() != ticket:
                logger.warning("%s is damaged, so the phone uses its copy", path)
                replace_file(path, ticket)

    def _load_address_list(self, state: PhoneState, shipped_list: ServerList) -> None:
        """That file has no signature, so it supplies only fallback addresses."""
        try:
            stored = ServerList.decode_record((self.path / ADDRESS_LIST_NAME).read_bytes())
        except FileNotFoundError:
            self._address_list = state.server_list if state.server_list == shipped_list else None
        except (OSError, FormatError):
            self._address_list = None
        else:
            self._address_list = stored
            if state.fallback_list is None and _is_later(stored, state.server_list):
                state.fallback_list = stored

    def _import_archived_result(self, state: PhoneState) -> None:
        """The label archive must be of the servers' chain too, and can have rounds without a hash.

        It outlives a state, has rounds that were fetched on demand, or is of release 0.3.0.
        """
        hashed_round = state.imported_result[0] if state.imported_result else 0
        if state.find_hash_prefix(state.last_final_round):
            hashed_round = max(hashed_round, state.last_final_round)
        with contextlib.suppress(OperatorError):  # a damaged file is never served
            if (number := self.archive.find_last_round()) > hashed_round and (
                labels := self.archive.read_labels(number)
            ):
                state.imported_result = (number, bytes.fromhex(labels.decision_hash))

    def _create_state(self, first_list: ServerList, newest: ServerList | None = None) -> PhoneState:
        state = PhoneState(server_list=first_list, voter=self.index, fetched_list=newest)
        if is_damaged := is_existing_path(self.state_path):
            log_warning("database_damaged", reason=f"{self.state_path} is damaged, and is replaced")
            if not self._is_disk_nearly_full():
                replace_file(self.state_path.with_suffix(".damaged"), self.state_path.read_bytes())
        copy, identity = self._find_copy(), (first_list.network_id, self.index)
        if copy and (copy.server_list.network_id, copy.voter) == identity:
            state = replace(copy, fetched_list=newest, may_have_voted=True)
            write_state(self.state_path, state)
            return state
        if is_damaged:
            state.may_have_voted = True
            if first_list.lineage is None and first_list.sequence > 2:
                # It does not name the rounds that its predecessors replace, so follow those.
                state.server_list = replace(first_list, sequence=1, first_replaced_round=0)
        if self.registration and is_existing_path(self.path / STATE_NAME / DATABASE_NAME):
            import_peer_database(self.registration.directory, state)
        return state

    def _read_shipped_list(self, state: PhoneState | None) -> ServerList:
        shipped_list = parse_file(self.path / SERVER_LIST_NAME, _decode_server_list)
        if shipped_list.network_id != self._load_ticket(state)[1].network_id:
            message = f"{self.path / TICKET_NAME} is of another network than the server list"
            raise OperatorError(message)
        return shipped_list


def load_genesis_summary(path: Path) -> GenesisSummary:
    """Read the genesis in the phone directory `path` only if its state lacks the summary."""
    with contextlib.suppress(FileNotFoundError, DamagedStateError):
        if summary := read_state(path / PHONE_STATE_NAME).genesis:
            return summary
    genesis = read_genesis(path)
    return GenesisSummary(genesis.compute_digest(), genesis.settings)


def verify_phone_files(path: Path) -> None:
    """Raise if the ticket or the state in `path` is damaged."""
    if is_existing_path(path / TICKET_NAME):
        key = derive_signing_key((path / KEY_NAME).read_bytes())
        _decode_ticket(path, parse_file(path / TICKET_NAME, bytes), key)
    if is_existing_path(path / PHONE_STATE_NAME):
        read_state(path / PHONE_STATE_NAME)


def _get_position(state: PhoneState) -> tuple[object, ...]:
    """The copy of the state is written when one of these changes: twice in a round."""
    results = [held and held.certificate for held in (state.final_result, state.decided_result)]
    return state.voter, state.server_list, *results, state.contradiction


def _remove_vectors(state: PhoneState) -> PhoneState:
    """Return `state` without labels, votes and downloads. The certificates remain."""
    final, decided = state.final_result, state.decided_result
    return replace(
        state,
        final_result=final and HeldResult(final.certificate, b""),
        decided_result=decided and HeldResult(decided.certificate, b""),
        has_undelivered_labels=False,
        vote=None,
        imported_vote=None,
        download=None,
        old_downloads={},
    )


def _find_member(directory: Path) -> Member | None:
    """A phone with a ticket needs that file only for its source address."""
    if not is_existing_path(directory / CONFIG_NAME):
        return None
    try:
        return load_peer_config(directory).member
    except OperatorError as error:
        if not is_existing_path(directory / TICKET_NAME):
            raise
        logger.warning("%s", error)
        return None


def _decode_ticket(directory: Path, content: bytes, key: SigningKey) -> Ticket:
    path = directory / TICKET_NAME
    try:
        ticket = Ticket.decode_record(content)
    except FormatError as error:
        raise OperatorError(f"cannot use {path}: {error}") from error
    if ticket.public_key != key.public_key:
        raise OperatorError(f"{path} is for another key than {KEY_NAME}")
    return ticket


def _has_same_identity(*encoded_tickets: bytes) -> bool:
    with contextlib.suppress(FormatError):
        tickets = map(Ticket.decode_record, encoded_tickets)
        return len({(item.network_id, item.voter, item.public_key) for item in tickets}) == 1
    return False


def _is_damaged_ticket(content: bytes, copy: bytes) -> bool:
    """A ticket has no checksum, but another one has another network, key or signature."""
    try:
        Ticket.decode_record(content)
    except FormatError:
        return True
    changed_count = sum(map(operator.ne, content, copy))
    return len(content) == len(copy) and 0 < changed_count <= MAX_DAMAGED_TICKET_BYTES


def _is_later(server_list: ServerList, other: ServerList) -> bool:
    return server_list.is_later_than(other.sequence, other.issue_time)


def _decode_server_list(content: bytes) -> ServerList:
    """Its signature serves as its checksum."""
    signed = Signed.decode_record(content)
    server_list = ServerList.decode_record(signed.statement)
    if not signed.is_signed_by(OPERATOR_SIGNER, server_list.operator_key):
        raise ValueError("it is damaged: its signature does not match")
    return server_list
