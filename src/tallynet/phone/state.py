"""What a phone stores: one checksummed file, which is replaced atomically."""

import contextlib
import hashlib
from pathlib import Path

import msgspec
from msgspec import Struct

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.settings_history import PhoneSettings
from tallynet.runtime.files import create_private_directory, replace_file, sync_directory
from tallynet.tally.codec import VectorCodec
from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector, compute_vector_digest
from tallynet.voter_protocol.bodies import Status
from tallynet.voter_protocol.certificates import Signed, is_contradiction
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import (
    NO_VOTE_ID,
    DecidedResult,
    FinalResult,
    Participation,
    Result,
    ServerList,
    Task,
    TaskFile,
    decode_statement,
)

FORMAT_VERSION = 1
MAX_VOTE_RECORD_COUNT = 1_000  # of about 30 bytes; a repeated vote of these needs no server
MAX_UNCHECKED_COUNT = 32  # of about 1 KB
MAX_OLD_DOWNLOAD_COUNT = 4
MAX_HASH_COUNT = 1_000  # of about 13 bytes
_HASH_PREFIX_BYTES = 8  # it detects another chain; signatures keep a forged one out
_CHECKSUM_BYTES = 32


class DamagedStateError(OperatorError):
    pass


def decode_result(certificate: Signed) -> Result:
    return decode_statement(certificate.statement, DecidedResult, FinalResult)


class HeldResult(Struct, frozen=True):
    certificate: Signed
    payload: bytes  # its verified labels, without a base; empty if the servers have lost them

    @property
    def statement(self) -> Result:
        return decode_result(self.certificate)

    def decode_labels(self) -> Labels:
        return PayloadCodec(self.statement.task).decode_result(self.payload, self.statement)


class StoredVote(Struct):
    task: Task
    payload: bytes  # without a base
    receipt: Signed | None = None
    is_sent: bool = True  # a server may have a part of it
    displaced_digests: tuple[bytes, ...] = ()  # of the round's earlier stored vectors


class VoteRecord(Struct, array_like=True):
    """What the servers have certified about the phone's votes in one round."""

    attempts: dict[bytes, int] = {}  # by vote id: the last one that has admitted it
    is_counted: bool | None = None  # None until a `Participation` has arrived
    final_attempt: int = 0

    @property
    def is_complete(self) -> bool:
        """Whether it shows that the result counts no vote, or which one."""
        return self.is_counted is False or self.final_attempt in self.attempts.values()


class SavedSlices(Struct, frozen=True):
    """A vote in the encoding of a peer, which needs the labels of `reference_round` unless 0."""

    round_number: int
    digest: bytes
    reference_round: int
    slices: list[bytes]

    def decode_vote(self, task: Task, reference: Vector | None) -> StoredVote | None:
        """Return None if `reference` is not the one that the vote was encoded with."""
        codec = VectorCodec(task.probe_count, task.class_count, reference)
        with contextlib.suppress(ValueError):
            if compute_vector_digest(vector := codec.decode_slices(self.slices)) == self.digest:
                return StoredVote(task, PayloadCodec(task).encode_payload(Labels(vector)))
        return None


class UncheckedReceipt(Struct, frozen=True):
    receipt: Signed
    result: Signed


class Download(Struct, frozen=True):
    payload_digest: bytes
    prefix: bytes


class GenesisSummary(Struct, frozen=True):
    """All that a visit needs of the genesis, whose file has no checksum."""

    digest: bytes
    settings: Settings


class PhoneState(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    server_list: ServerList
    fetched_list: ServerList | None = None  # it replaces a shipped one that the directory lacks
    # It has addresses that worked, until one of the newest list has answered.
    fallback_list: ServerList | None = None
    voter: int
    ticket: bytes = b""  # a copy of its file
    genesis: GenesisSummary | None = None  # once a vote has succeeded with it
    is_registered: bool = False
    may_have_voted: bool = False  # with a damaged state; until the phone has a receipt
    last_final_round: int = 0
    final_result: HeldResult | None = None  # of that round, unless a recovery replaced later ones
    has_undelivered_labels: bool = False
    # The next six belong to the round after `last_final_round`.
    open_settings: PhoneSettings | None = None  # unsigned; only a running phone requests them
    decided_result: HeldResult | None = None
    is_confirmed: bool = False
    renewal_height: int = 0  # of the status that preceded the confirmation
    vote: StoredVote | None = None
    download: Download | None = None
    old_downloads: dict[int, Download] = {}  # by round; the least recently advanced one is first
    unchecked_receipts: list[UncheckedReceipt] = []  # each until a `Participation` has arrived
    unchecked: UncheckedReceipt | None = None  # where release 0.3.0 has stored its only one
    contradiction: Signed | None = None  # a result that contradicts a held one
    violation: tuple[Signed, ...] = ()  # the proof of the last violated receipt
    vote_records: dict[int, VoteRecord] = {}  # by round
    # By round, a prefix of the decision hash of each final result that the phone has held. Round 0
    # is a key until the oldest is evicted. A state of release 0.3.0 has none.
    hash_prefixes: dict[int, bytes] = {}
    generation: int = 0  # the number of calls of `discard_rounds`, which outdate state in memory
    first_discarded_round: int = 0  # the argument of the last one
    # The round and the decision hash of the last result that the phone has stored outside this
    # state: as a peer, or in its label archive.
    imported_result: tuple[int, bytes] | None = None
    imported_vote: SavedSlices | None = None  # that it has saved as a peer, in its open round

    def __post_init__(self) -> None:
        if self.unchecked is not None:
            self.unchecked_receipts, self.unchecked = [self.unchecked], None

    @property
    def open_task(self) -> Task | None:
        """That of the round after `last_final_round`, if the phone has a certificate of it."""
        if self.final_result is None:
            return None
        result = self.final_result.statement
        return result.task if result.next_task is None else result.next_task.task

    @property
    def announced_task(self) -> TaskFile | None:
        held = self.decided_result or self.final_result
        return None if held is None else held.statement.announced_task

    def adopt_imported_vote(self, task: Task) -> None:
        """Call it once the phone has the newest result. The vote is then sent again."""
        saved, self.imported_vote = self.imported_vote, None
        is_open = saved and saved.round_number == self.last_final_round + 1
        if saved and is_open and not (self.vote or self.decided_result):
            held = self.final_result if saved.reference_round else None
            self.vote = saved.decode_vote(task, held.decode_labels().vector if held else None)

    def may_have_lost_confirmation(self, status: Status) -> bool:
        is_awaited = self.decided_result and status.last_decided_round == self.last_final_round + 1
        return bool(is_awaited) and (status.renewal_height or 0) > self.renewal_height

    def get_vote_record(self, round_number: int) -> VoteRecord:
        records = self.vote_records
        if round_number not in records and len(records) >= MAX_VOTE_RECORD_COUNT:
            del records[min(records)]
        return records.setdefault(round_number, VoteRecord())

    def set_old_download(self, round_number: int, download: Download | None) -> None:
        self.old_downloads.pop(round_number, None)
        if download is not None:
            self.old_downloads[round_number] = download
        if len(self.old_downloads) > MAX_OLD_DOWNLOAD_COUNT:
            del self.old_downloads[next(iter(self.old_downloads))]

    def record_participation(self, participation: Participation, attempt: int) -> None:
        record = self.get_vote_record(participation.round_number)
        record.is_counted, record.final_attempt = participation.is_counted, attempt
        if participation.vote_id != NO_VOTE_ID:
            record.attempts[participation.vote_id] = attempt

    def find_contradicted(self, result: Result) -> HeldResult | None:
        held = filter(None, (self.final_result, self.decided_result))
        return next((item for item in held if is_contradiction(item.statement, result)), None)

    def find_hash_prefix(self, round_number: int) -> bytes | None:
        """Return the start of the decision hash of a result that the phone has held."""
        if self.final_result and round_number == self.last_final_round:
            return self.final_result.statement.decision_hash
        if self.imported_result and round_number == self.imported_result[0]:
            return self.imported_result[1]
        return self.hash_prefixes.get(round_number) if round_number else None

    def has_other_hash(self, round_number: int, decision_hash: bytes) -> bool:
        return not decision_hash.startswith(self.find_hash_prefix(round_number) or b"")

    def add_result(self, result: HeldResult) -> None:
        round_number = result.statement.round_number
        if self.vote and self.vote.receipt and round_number == self.last_final_round + 1:
            self.unchecked_receipts.append(UncheckedReceipt(self.vote.receipt, result.certificate))
            del self.unchecked_receipts[:-MAX_UNCHECKED_COUNT]
        if record := self.vote_records.get(round_number):
            record.final_attempt = result.statement.attempt
        self._discard_open_round()
        if isinstance(result.statement, FinalResult):
            self._archive_final_result()
            self.last_final_round, self.final_result = round_number, result
            self.has_undelivered_labels = bool(result.payload)
        else:
            self.decided_result = result

    def discard_rounds(self, first_round: int) -> None:
        """Everything that belongs to a chain ends here, or is keyed by `generation`."""
        self.generation, self.first_discarded_round = self.generation + 1, first_round
        self.hash_prefixes = {n: item for n, item in self.hash_prefixes.items() if n < first_round}
        if self.imported_vote and self.imported_vote.round_number >= first_round:
            self.imported_vote = None
        self.vote_records = {n: item for n, item in self.vote_records.items() if n < first_round}
        if self.imported_result and self.imported_result[0] >= first_round:
            self.imported_result = None
        if self.contradiction and decode_result(self.contradiction).round_number >= first_round:
            self.contradiction = None
        self.unchecked_receipts = [
            item
            for item in self.unchecked_receipts
            if decode_result(item.result).round_number < first_round
        ]
        self.old_downloads = {n: item for n, item in self.old_downloads.items() if n < first_round}
        if self.last_final_round >= first_round - 1:
            self._discard_open_round()
        if self.last_final_round >= first_round:
            self.last_final_round = max(self.hash_prefixes, default=first_round - 1)
            self.final_result = self.open_settings = None
            self.has_undelivered_labels = False

    def _archive_final_result(self) -> None:
        if self.last_final_round == 0:
            self.hash_prefixes[0] = b""
        elif self.final_result:
            decision_hash = self.final_result.statement.decision_hash
            self.hash_prefixes[self.last_final_round] = decision_hash[:_HASH_PREFIX_BYTES]
        if len(self.hash_prefixes) > MAX_HASH_COUNT:
            del self.hash_prefixes[min(self.hash_prefixes)]

    def _discard_open_round(self) -> None:
        self.decided_result = self.vote = self.download = None
        self.is_confirmed, self.renewal_height = False, 0


class _Versioned(Struct):
    format_version: int


def write_state(path: Path, state: PhoneState) -> None:
    create_private_directory(path.parent)
    content = msgspec.msgpack.encode(state)
    replace_file(path, content + hashlib.sha256(content).digest())


def read_state(path: Path) -> PhoneState:
    data = path.read_bytes()
    content, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
    if hashlib.sha256(content).digest() != checksum:
        raise DamagedStateError(
            f"{path} is damaged: its checksum does not match. The phone's next visit replaces it"
        )
    version = msgspec.msgpack.decode(content, type=_Versioned).format_version
    if version != FORMAT_VERSION:
        raise OperatorError(f"{path} has format version {version}; expected {FORMAT_VERSION}")
    sync_directory(path.parent)  # the writer may have been killed between its rename and its fsync
    return msgspec.msgpack.decode(content, type=PhoneState)
