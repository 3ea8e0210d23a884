"""The records, certificates and payloads of docs/voter-protocol.md, written from that page."""

import hashlib
import io
import zlib
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from benchmarks.fault_check.tasks import Task

SIGNED, SERVER_LIST, STATUS, TRANSFER, PAYLOAD = 1, 2, 3, 4, 5  # section tags
ALGORITHM = ec.ECDSA(hashes.SHA256())


class InvalidAnswerError(Exception):
    """An answer with status 200 or 202 contradicts the specification."""


class Reader(io.BytesIO):
    def read_bytes(self, size: int) -> bytes:
        if len(content := self.read(size)) < size:
            raise InvalidAnswerError(f"a field has {len(content)} bytes; expected {size}")
        return content

    def read_integer(self, size: int = 4) -> int:
        return int.from_bytes(self.read_bytes(size))

    def read_blob(self) -> bytes:
        return self.read_bytes(self.read_integer(2))

    def read_list(self) -> list["Reader"]:
        return [Reader(self.read_blob()) for _ in range(self.read_integer(1))]

    def read_task(self) -> Task:
        task = Reader(self.read_blob())
        return Task(task.read_integer(), task.read_integer(), task.read_blob().decode())

    def read_optional_task_file(self) -> "TaskFile | None":
        if self.is_exhausted:
            return None
        file = Reader(self.read_blob())
        return TaskFile(file.read_task(), file.read_bytes(32).hex(), file.read_integer())

    @property
    def is_exhausted(self) -> bool:
        return self.tell() == len(self.getbuffer())


class TaskFile(NamedTuple):
    task: Task
    digest: str
    size: int


class ServerList(NamedTuple):
    network_id: bytes
    sequence: int
    operator_key: bytes
    quorum: int
    keys: tuple[tuple[int, bytes], ...]  # with the index of each server
    urls: tuple[str, ...]
    tls_root: bytes
    first_replaced_round: int = 0


def read_ticket_voter(ticket: bytes) -> int:
    return int.from_bytes(ticket[40:44])


def encode_integer(value: int) -> bytes:
    return value.to_bytes(4)


def encode_blob(content: bytes) -> bytes:
    return len(content).to_bytes(2) + content


def encode_task(task: Task) -> bytes:
    counts = encode_integer(task.probe_count) + encode_integer(task.class_count)
    return encode_blob(counts + encode_blob(task.task_digest.encode()))


def encode_section(tag: int, content: bytes) -> bytes:
    return bytes([tag]) + encode_integer(len(content)) + content


def encode_signed_section(statement: bytes, signer: int, key: ec.EllipticCurvePrivateKey) -> bytes:
    signature = encode_integer(signer) + encode_blob(key.sign(statement, ALGORITHM))
    return encode_section(SIGNED, encode_blob(statement) + b"\x01" + encode_blob(signature))


def decode_sections(body: bytes) -> list[tuple[int, bytes]]:
    reader, sections = Reader(body), []
    while not reader.is_exhausted:
        sections.append((reader.read_integer(1), reader.read_bytes(reader.read_integer())))
    return sections


@lru_cache(maxsize=256)
def _verify_signatures(signed: bytes, keys: tuple[tuple[int, bytes], ...], quorum: int) -> bytes:
    """Return the statement."""
    reader, signatures, valid_count = Reader(signed), {}, 0
    statement = reader.read_blob()
    for signature in reader.read_list():
        signatures.setdefault(signature.read_integer(), signature.read_blob())
    for signer, key in keys:
        public_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), key)
        try:
            public_key.verify(signatures.get(signer, b""), statement, ALGORITHM)
        except InvalidSignature:
            continue
        valid_count += 1
    if valid_count < quorum:
        raise InvalidAnswerError(f"{valid_count} signatures are valid; the quorum is {quorum}")
    return statement


def decode_server_list(signed: bytes) -> ServerList:
    reader = Reader(Reader(signed).read_blob()[8:])
    network_id, sequence = reader.read_bytes(32), reader.read_integer()
    operator_key, first_replaced_round = reader.read_bytes(65), reader.read_integer()
    quorum = reader.read_integer(1)
    servers = [(s.read_integer(), s.read_bytes(65), s.read_blob()) for s in reader.read_list()]
    if not 0.6 * len(servers) <= quorum <= len(servers):
        raise InvalidAnswerError(f"a list of {len(servers)} servers has {quorum=}")
    keys, urls = tuple(s[:2] for s in servers), tuple(s[2].decode() for s in servers)
    fields = quorum, keys, urls, reader.read_blob(), first_replaced_round
    return ServerList(network_id, sequence, operator_key, *fields)


def follow_server_list(held: ServerList, signed: bytes) -> ServerList:
    if (offered := decode_server_list(signed)).sequence <= held.sequence:
        return held
    if (offered.network_id, offered.sequence) != (held.network_id, held.sequence + 1):
        raise InvalidAnswerError(f"list {offered.sequence} does not follow list {held.sequence}")
    _verify_signatures(signed, ((0, held.operator_key),), 1)
    return offered


def verify_certificate(signed: bytes, server_list: ServerList) -> dict:
    """Return the statement's fields, with its context as `kind`."""
    reader = Reader(_verify_signatures(signed, server_list.keys, server_list.quorum))
    kind = reader.read_bytes(8).decode()
    if (reader.read_bytes(32), reader.read_integer()) != server_list[:2]:
        raise InvalidAnswerError(f"{kind} is not of the network's list {server_list.sequence}")
    fields: dict = {"kind": kind.removeprefix("TLY1"), "round": reader.read_integer()}
    match kind:
        case "TLY1RCPT":
            fields |= {"attempt": reader.read_integer(), "voter": reader.read_integer()}
            fields["vote_id"] = reader.read_bytes(20).hex()
        case "TLY1PART":
            fields |= {"voter": reader.read_integer(), "decision_hash": reader.read_bytes(32).hex()}
            fields["is_counted"] = bool(reader.read_integer(1))
            fields["vote_id"] = reader.read_bytes(20).hex()
        case "TLY1DCID" | "TLY1FINL":
            fields["attempt"] = reader.read_integer()
            for name in ("decision_hash", "previous_hash", "labels_digest", "exponents_digest"):
                fields[name] = reader.read_bytes(32).hex()
            for name in ("participant_count", "registered_count"):
                fields[name] = reader.read_integer()
            fields["task"] = reader.read_task()
            for name in ("next_task", "announced_task"):
                fields[name] = reader.read_optional_task_file()
        case _:
            raise InvalidAnswerError(f"a certificate has the unknown context {kind}")
    return fields


def _count_planes(task: Task) -> int:
    return 1 + (task.class_count > 256) + (task.class_count > 65_536)


def encode_payload(task: Task, vector: np.ndarray, base: np.ndarray) -> bytes:
    order = np.argsort(base, kind="stable")
    differs = (vector != base)[order]
    values = vector[order][differs]
    classes = values[values >= 0]
    parts = [np.packbits(bits, bitorder="little") for bits in (differs, values >= 0)]
    parts += [(classes >> 8 * plane).astype(np.uint8) for plane in range(_count_planes(task))]
    return zlib.compress(b"".join(part.tobytes() for part in parts), 1, wbits=-15)


def encode_vote_sections(
    task: Task, vector: np.ndarray, base_round: int, base: np.ndarray
) -> bytes:
    """Encode a whole vote for one request."""
    payload = encode_payload(task, vector, base)
    return encode_part(payload, base_round, 0, len(payload))


def encode_part(payload: bytes, base_round: int, offset: int, size: int) -> bytes:
    sizes = encode_integer(base_round) + encode_integer(len(payload))
    transfer = sizes + hashlib.sha256(payload).digest() + encode_integer(offset)
    return encode_section(TRANSFER, transfer) + encode_section(PAYLOAD, payload[offset:][:size])


def decode_transfer_offset(transfer: bytes) -> int:
    return int.from_bytes(transfer[40:44])


def decode_payload(task: Task, payload: bytes, base: np.ndarray) -> np.ndarray:
    def read_bitmap(size: int) -> np.ndarray:
        content = np.frombuffer(reader.read_bytes((size + 7) // 8), np.uint8)
        return np.unpackbits(content, count=size, bitorder="little").astype(bool)

    reader = Reader(zlib.decompress(payload, wbits=-15))
    probes = np.argsort(base, kind="stable")[read_bitmap(task.probe_count)]
    class_probes, vector = probes[read_bitmap(len(probes))], base.copy()
    vector[probes], vector[class_probes] = -1, 0
    for plane in range(_count_planes(task)):
        values = np.frombuffer(reader.read_bytes(len(class_probes)), np.uint8)
        vector[class_probes] |= values.astype(np.int32) << 8 * plane
    if not reader.is_exhausted:
        raise InvalidAnswerError("a payload has bytes left over")
    return vector
