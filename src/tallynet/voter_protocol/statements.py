"""The records that phones, servers and the operator sign."""

from typing import ClassVar, Self, TypeVar

from tallynet.voter_protocol.fields import (
    BLOB,
    DIGEST,
    FLAG,
    INDEX,
    POSITIVE,
    PUBLIC_KEY_BYTES,
    TEXT,
    TIME,
    U8,
    Array,
    Bounded,
    Fixed,
    FormatError,
    Nested,
    Record,
    Repeated,
    Trailing,
)

CONTEXT_BYTES = 8
MAX_SERVER_COUNT = 15
VOTE_ID_BYTES = 20  # a vote's id is this prefix of its digest
NO_VOTE_ID = bytes(VOTE_ID_BYTES)
NO_DIGEST = bytes(32)
_SHORT_VOTE_ID_BYTES = 8  # of a vote that release 0.2.0 or an earlier one has admitted
_PUBLIC_KEY, _VOTE_ID = Fixed(PUBLIC_KEY_BYTES), Fixed(VOTE_ID_BYTES)


def pad_vote_id(vote_id: bytes) -> bytes:
    return vote_id.ljust(VOTE_ID_BYTES, b"\0")


def matches_vote_digest(vote_id: bytes, vote_digest: bytes) -> bool:
    return vote_id in (vote_digest[:VOTE_ID_BYTES], pad_vote_id(vote_digest[:_SHORT_VOTE_ID_BYTES]))


class Task(Record, frozen=True):
    FIELDS = (Bounded(1, 1_000_000), Bounded(2, 2**24), TEXT)

    probe_count: int
    class_count: int
    task_digest: str


class TaskFile(Record, frozen=True):
    """A task, and the file that the operator has published for it."""

    FIELDS = (Nested(Task), DIGEST, INDEX)

    task: Task
    file_digest: bytes
    file_size: int  # 0, with `NO_DIGEST`, for the network's first task, which applications ship


class Server(Record, frozen=True):
    FIELDS = (INDEX, _PUBLIC_KEY, TEXT)

    index: int
    public_key: bytes
    url: str


class Replacement(Record, frozen=True):
    """A server list whose `first_replaced_round` is not 0."""

    FIELDS = (TIME, POSITIVE)

    list_id: int  # its `issue_time`, or its `sequence` if it has none
    first_round: int


class Lineage(Record, frozen=True):
    """A restore can lose server lists, whose sequences are then used again. This orders them."""

    FIELDS = (TIME, Array(Nested(Replacement)))

    issue_time: int
    replacements: tuple[Replacement, ...]  # of this list and its predecessors


class Statement(Record, frozen=True):
    """Its context keeps a signature from being valid for another type of statement."""

    CONTEXT: ClassVar[bytes]

    network_id: bytes

    def encode_record(self) -> bytes:
        return self.CONTEXT + super().encode_record()

    @classmethod
    def decode_record(cls, data: bytes) -> Self:
        return decode_statement(data, cls)

    @classmethod
    def _decode_fields(cls, data: bytes) -> Self:
        return super().decode_record(data)


_Statement = TypeVar("_Statement", bound=Statement)


def decode_statement(data: bytes, *statement_types: type[_Statement]) -> _Statement:
    """Decode `data` as that one of `statement_types` whose context it has."""
    for statement_type in statement_types:
        if data.startswith(statement_type.CONTEXT):
            return statement_type._decode_fields(data[CONTEXT_BYTES:])
    expected = " or ".join(item.CONTEXT.decode() for item in statement_types)
    raise FormatError(f"the statement's context is {data[:CONTEXT_BYTES]!r}; expected {expected}")


class ServerList(Statement, frozen=True):
    CONTEXT = b"TLY1LIST"
    FIELDS = (
        DIGEST,
        POSITIVE,
        _PUBLIC_KEY,
        INDEX,
        U8,
        Repeated(Nested(Server), MAX_SERVER_COUNT),
        BLOB,
        POSITIVE,
        Trailing(Nested(Lineage), minimum_size=12),
    )

    sequence: int
    operator_key: bytes  # it signs the next list
    first_replaced_round: int  # a recovery may have decided it and later ones again; 0: none
    quorum: int
    servers: tuple[Server, ...]
    tls_root: bytes  # a DER certificate; empty: the platform's authorities
    minimum_label_votes: int = 1  # the network's setting
    lineage: Lineage | None = None  # the genesis and release 0.3.0 issue lists without one

    def __post_init__(self) -> None:
        count = len(self.servers)
        if not (3 * count <= 5 * self.quorum and self.quorum <= count):
            raise FormatError(f"quorum is {self.quorum}; expected 60% to 100% of {count} servers")
        indices, keys = zip(*((item.index, item.public_key) for item in self.servers), strict=True)
        if not len(set(indices)) == len(set(keys)) == count:
            raise FormatError("two servers have the same index or public key")
        for server in self.servers:
            if not server.url.startswith("https://") or server.url.endswith("/"):
                raise FormatError(f"url is {server.url!r}; expected https:// and no final slash")

    @property
    def issue_time(self) -> int:
        return self.lineage.issue_time if self.lineage else 0

    def is_later_than(self, sequence: int, issue_time: int) -> bool:
        """Compare it with the list that has those values. An `issue_time` of 0 is unknown."""
        if self.issue_time and issue_time:
            return self.issue_time > issue_time
        return (self.sequence, self.issue_time) > (sequence, issue_time)

    def find_server(self, index: int) -> Server | None:
        return next((server for server in self.servers if server.index == index), None)


class Ticket(Statement, frozen=True):
    CONTEXT = b"TLY1TCKT"
    FIELDS = (DIGEST, INDEX, _PUBLIC_KEY, BLOB)

    voter: int
    public_key: bytes
    authorization: bytes  # opaque to the phone


class Vote(Statement, frozen=True):
    CONTEXT = b"TLY1VOTE"
    FIELDS = (DIGEST, POSITIVE, INDEX, DIGEST, Nested(Task), Trailing(DIGEST))

    round_number: int
    voter: int
    vote_digest: bytes
    task: Task
    ready_file_digest: bytes | None = None  # the phone has that file of the announced task

    @property
    def vote_id(self) -> bytes:
        return self.vote_digest[:VOTE_ID_BYTES]


class Confirmation(Statement, frozen=True):
    CONTEXT = b"TLY1CONF"
    FIELDS = (DIGEST, POSITIVE, INDEX, DIGEST, Trailing(DIGEST))

    round_number: int
    voter: int
    decision_hash: bytes
    ready_file_digest: bytes | None = None  # as in `Vote`


class Presence(Statement, frozen=True):
    CONTEXT = b"TLY1PRES"
    FIELDS = (DIGEST, INDEX, INDEX, DIGEST)

    voter: int
    voted_round: int  # the last one in which the phone needs no further receipt, or 0
    nonce: bytes  # asks for a `Freshness`, unless it is `NO_DIGEST`


class Inquiry(Statement, frozen=True):
    """Asks whether a server has a vector that an earlier process of the phone may have sent."""

    CONTEXT = b"TLY1INQY"
    FIELDS = (DIGEST, POSITIVE, INDEX, _VOTE_ID)

    round_number: int
    voter: int
    vote_id: bytes


class Read(Statement, frozen=True):
    CONTEXT = b"TLY1READ"
    FIELDS = (DIGEST, INDEX, TEXT)

    voter: int
    target: str  # the path and the query of a GET request to a peer's HTTP API


class ServerStatement(Statement, frozen=True):
    """It counts with the signatures of a quorum of the list that it names."""

    list_sequence: int
    round_number: int


class Receipt(ServerStatement, frozen=True):
    CONTEXT = b"TLY1RCPT"
    FIELDS = (DIGEST, POSITIVE, POSITIVE, POSITIVE, INDEX, _VOTE_ID)

    attempt: int
    voter: int
    vote_id: bytes


class Participation(ServerStatement, frozen=True):
    CONTEXT = b"TLY1PART"
    FIELDS = (DIGEST, POSITIVE, POSITIVE, INDEX, DIGEST, FLAG, _VOTE_ID)

    voter: int
    decision_hash: bytes
    is_counted: bool
    vote_id: bytes  # `NO_VOTE_ID` if no vote is counted, or the servers no longer have its id


class Freshness(ServerStatement, frozen=True):
    """`round_number` was not final when the phone chose `nonce`."""

    CONTEXT = b"TLY1FRSH"
    FIELDS = (DIGEST, POSITIVE, POSITIVE, INDEX, DIGEST, FLAG)

    voter: int
    nonce: bytes
    is_decided: bool


class Result(ServerStatement, frozen=True):
    FIELDS = (
        DIGEST,
        POSITIVE,
        POSITIVE,
        POSITIVE,
        DIGEST,
        DIGEST,
        DIGEST,
        DIGEST,
        INDEX,
        INDEX,
        Nested(Task),
        Trailing(Nested(TaskFile)),
        Trailing(Nested(TaskFile)),
    )

    attempt: int
    decision_hash: bytes
    previous_decision_hash: bytes  # of the previous round's result; `NO_DIGEST` in round 1
    labels_digest: bytes
    exponents_digest: bytes  # `NO_DIGEST` if the labels have no count exponents
    participant_count: int
    registered_count: int
    task: Task
    next_task: TaskFile | None = None  # of the next round; None until a task has been published
    announced_task: TaskFile | None = None  # a later round switches to it

    @property
    def has_exponents(self) -> bool:
        return self.exponents_digest != NO_DIGEST


class DecidedResult(Result, frozen=True):
    CONTEXT = b"TLY1DCID"


class FinalResult(Result, frozen=True):
    CONTEXT = b"TLY1FINL"
