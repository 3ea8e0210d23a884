"""What a phone stores: one checksummed file, which is replaced atomically."""

import hashlib
from pathlib import Path

import msgspec
from msgspec import Struct

from tallynet.errors import OperatorError
from tallynet.runtime.files import replace_file, sync_directory
from tallynet.tally.labels import Labels
from tallynet.voter_protocol.certificates import Signed, is_contradiction
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import (
    DecidedResult,
    FinalResult,
    Result,
    ServerList,
    Task,
    decode_statement,
)

FORMAT_VERSION = 1
_CHECKSUM_BYTES = 32


def decode_result(certificate: Signed) -> Result:
    return decode_statement(certificate.statement, DecidedResult, FinalResult)


class HeldResult(Struct, frozen=True):
    certificate: Signed
    payload: bytes  # its verified labels, without a base

    @property
    def statement(self) -> Result:
        return decode_result(self.certificate)

    def decode_labels(self) -> Labels:
        return PayloadCodec(self.statement.task).decode_result(self.payload, self.statement)


class StoredVote(Struct):
    task: Task
    payload: bytes  # without a base
    receipt: Signed | None = None


class UncheckedReceipt(Struct, frozen=True):
    receipt: Signed
    result: Signed


class Download(Struct, frozen=True):
    payload_digest: bytes
    prefix: bytes


class PhoneState(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    server_list: ServerList
    voter: int
    is_registered: bool = False
    last_final_round: int = 0
    final_result: HeldResult | None = None  # of that round, unless a recovery replaced later ones
    has_undelivered_labels: bool = False
    # The next four belong to the round after `last_final_round`.
    decided_result: HeldResult | None = None
    is_confirmed: bool = False
    vote: StoredVote | None = None
    download: Download | None = None
    unchecked: UncheckedReceipt | None = None  # until a `Participation` has arrived
    contradiction: Signed | None = None  # a result that contradicts a held one
    violation: tuple[Signed, ...] = ()  # the proof of the last violated receipt

    def find_contradicted(self, result: Result) -> HeldResult | None:
        held = filter(None, (self.final_result, self.decided_result))
        return next((item for item in held if is_contradiction(item.statement, result)), None)

    def add_result(self, result: HeldResult) -> None:
        round_number = result.statement.round_number
        if self.vote and self.vote.receipt and round_number == self.last_final_round + 1:
            self.unchecked = UncheckedReceipt(self.vote.receipt, result.certificate)
        self._discard_open_round()
        if isinstance(result.statement, FinalResult):
            self.last_final_round, self.final_result = round_number, result
            self.has_undelivered_labels = True
        else:
            self.decided_result = result

    def discard_rounds(self, first_round: int) -> None:
        if self.contradiction and decode_result(self.contradiction).round_number >= first_round:
            self.contradiction = None
        if self.unchecked and decode_result(self.unchecked.result).round_number >= first_round:
            self.unchecked = None
        if self.last_final_round >= first_round - 1:
            self._discard_open_round()
        if self.last_final_round >= first_round:
            self.last_final_round, self.final_result = first_round - 1, None
            self.has_undelivered_labels = False

    def _discard_open_round(self) -> None:
        self.decided_result = self.vote = self.download = None
        self.is_confirmed = False


class _Versioned(Struct):
    format_version: int


def write_state(path: Path, state: PhoneState) -> None:
    content = msgspec.msgpack.encode(state)
    replace_file(path, content + hashlib.sha256(content).digest())


def read_state(path: Path) -> PhoneState:
    data = path.read_bytes()
    content, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
    if hashlib.sha256(content).digest() != checksum:
        raise OperatorError(
            f"{path} is damaged: its checksum does not match. Without that file, the phone "
            "downloads all results again"
        )
    version = msgspec.msgpack.decode(content, type=_Versioned).format_version
    if version != FORMAT_VERSION:
        raise OperatorError(f"{path} has format version {version}; expected {FORMAT_VERSION}")
    sync_directory(path.parent)  # the writer may have been killed between its rename and its fsync
    return msgspec.msgpack.decode(content, type=PhoneState)
