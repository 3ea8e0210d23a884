"""The values that cross the boundary between `Peer` and its driver (runtime or simulator)."""

import enum
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol

from msgspec import Struct

from tallynet.protocol.records.progress import Progress

if TYPE_CHECKING:
    from tallynet.protocol.messages.base import Message


class Table(enum.IntEnum):
    """Part of the disk format: never renumber."""

    IDENTITY = 0  # index 0; an absent row means that the disk was lost
    DECISION = 1  # by height
    LABELS = 2  # by round
    VOTE = 3  # by round
    ACCEPTOR = 4  # by height
    FRAGMENT = 5  # by height
    CLOSED_SET = 6  # by height
    ADMISSION = 7  # by height: the id of this peer's vote that was admitted
    VOTE_IDS = 8  # by height: the closed sets of a final round that is no longer retained
    QUORUM_TIME = 9  # index 0: a round, and since when it has waited for the participation target
    CHOSEN = 10  # by height: the hash of a decision that is chosen, and not announced yet
    DUPLICATE_INDICES = 11  # index 0: the indices for which this peer has refused a second key
    # Index 0: the hash of the last `Final` decision, and its confirmations. Index 2: a round, and
    # when this peer saw its confirmations end.
    CONFIRMATIONS = 12
    FETCHED_DECISION = 13  # by height: one that a catch-up has fetched, and not applied yet
    FRAGMENT_INDEX = 16  # by height: the keys and sizes in the `FRAGMENT` row of the same name
    BLOB = 20  # by round: a fragment, named by the blob's hash and one byte for its index
    CERTIFICATE = 30  # by round: the signatures of its final result, for phones
    EVIDENCE = 31  # index 0: the result certificates that phones have shown, and the chain lacks
    ACTIVITY = 32  # by round: the phones that have joined, voted or confirmed in it
    SIGNED_PHONES = 33  # by height: the phones whose receipts this server has signed
    DENIED_VOTE = 34  # by height: the attempt in which this peer has denied a phone's vector
    REFUSAL = 35  # by round: the digest of the saved vote for which others got `already_voted`
    # By 1 + the index of a part, named by the file's digest. Index 0 lists the files, and the
    # voters that are ready for the announced task.
    TASK_FILE = 40
    PHONES = 50  # by `index // PHONES_PER_ROW`: the entries of enrolled phones
    ARCHIVED_ROUND = 51  # by round: the hash of its `Final`, and its heights with `VOTE_IDS`


class Key(NamedTuple):
    table: Table
    number: int
    name: bytes = b""


class StorageReader(Protocol):
    """Synchronous reads of the rows that `WriteBatch`es have stored."""

    def read_row(self, key: Key) -> bytes | None: ...

    def read_rows(self, table: Table, number: int) -> Mapping[bytes, bytes]:
        """Return the value for each `Key.name` that is stored under `table` and `number`."""

    def list_names(self, table: Table, number: int) -> Collection[bytes]:
        """Return the keys of `read_rows`, without reading the values."""


class WriteBatch(Struct):
    """One atomic transaction. The driver calls `Peer.handle_write_done` once it is fsynced.

    At most one batch is outstanding. A driver that cannot write retries the same batch.
    """

    rows: dict[Key, bytes]
    # Applied after `rows`: delete each row of the table whose `Key.number` is below the value.
    truncations: dict[Table, int]
    # Applied before `rows`: delete each row of the table whose `Key.number` is at least the value.
    discards: dict[Table, int] = {}
    deletions: set[Key] = set()  # none of them is in `rows`


class Job(NamedTuple):
    """A computation that the driver may run in another process, so all of it must be picklable."""

    function: Callable[..., object]  # it takes `shared`, then `arguments`, and never returns None
    shared: tuple[object, ...]  # large objects that recur; each is sent to a process only once
    arguments: tuple[object, ...]
    is_optional: bool = False  # the driver reports it as lost unless a process is free for it

    def compute_result(self) -> object:
        return self.function(*self.shared, *self.arguments)


class Effects(Struct):
    """What the driver must do after a sequence of events."""

    # (destination, message). Delivery may be lost, repeated, delayed or reordered.
    messages: list[tuple[int, "Message"]]
    # Peers that will be needed soon. Opening connections to them affects speed only.
    connections: list[int]
    write_batch: WriteBatch | None
    # The time at which to call `Peer.handle_timeout`. It replaces the previous deadline.
    deadline: float
    # True if a client request that got a "not yet" result may now get another one.
    has_progress: bool
    # Peers whose last frame of `messages` gets a trailer; see `Outbox.send_trailer`.
    trailers: set[int]
    # Each with its callback, for `Peer.handle_job_result`.
    jobs: Sequence[tuple[Job, Callable[[Any], None]]] = ()
    violations: Sequence[str] = ()  # see `Outbox.report_violation`


class VoteState(enum.Enum):
    ACKNOWLEDGED = "acknowledged"
    PENDING = "pending"
    ROUND_CLOSED = "round_closed"
    ROUND_NOT_OPEN = "round_not_open"
    ALREADY_VOTED = "already_voted"
    UNKNOWN = "vote_unknown"  # the peer cannot tell whether this vector was admitted
    CATCHING_UP = "catching_up"


class VoteResult(Struct, frozen=True):
    state: VoteState
    attempt: int = 0  # the last that has acknowledged the vector; an aborted one if PENDING


# Why the open round is not final. In the last four cases, the network is healthy.
Cause = Literal[
    "storage_failing",
    "removed",
    "duplicate_key",
    "duplicate_index",
    "void_certificate",  # its signing key is rotated or revoked, and the chain lacks its join
    "diverged",  # the peers around this one have another chain of decisions
    "not_registered",
    "isolated",
    "version_mismatch",  # it is isolated or has no quorum, and has met peers of another release
    "no_quorum",
    "no_storage_quorum",  # too few servers are reachable to store or supply the round's sum
    "catching_up",
    "waiting_for_votes",
    "waiting_for_intermittent_peers",  # the always-on peers are too few to supply the votes
    "deciding",
    "waiting_for_confirmations",  # it is decided, and a majority of the peers has yet to store it
]


class PendingRemovals(Struct, frozen=True):
    """The removals that a decision has accepted or this peer was given, until they take effect."""

    count: int
    state: Literal["submitted", "accepted", "blocked", "withdrawn", "refused"]
    reason: str


class CancelledRemovals(Struct, frozen=True):
    peers: list[int]
    # False if a proposal may contain them already. The next decision then records them or not.
    is_final: bool


class Status(Struct, frozen=True, kw_only=True):
    peer: int
    state: Literal["catching_up", "ready"]
    last_final_round: int
    # The first round of which this peer has yet to fetch its share: labels, fragments or the cell's
    # log. None only if the peer is ready; another peer's disk may then be replaced.
    first_missing_round: int | None
    attempt: int
    height: int  # of that attempt
    registered_count: int
    always_on_count: int  # the registered peers that are not intermittent
    decision_quorum: int  # how many of them a decision needs
    target_vote_count: int  # the votes for which a round stays open; at least its quorum
    proposer: int | None
    cell: int | None
    cell_leader: int | None
    slice_count: int  # the parts in which a vote of the open attempt is encoded
    conflicting_peers: list[int]  # those that were found to have another chain of decisions
    progress: Progress
    cause: Cause
    vote: Literal["none", "pending", "admitted"]  # of this peer, in the open attempt
    pending_removals: PendingRemovals | None
    # While the round waits for confirmations: its decision, and those that have followed it.
    unconfirmed_decision_count: int = 0

    @property
    def undecided_height(self) -> int:
        return self.height + self.unconfirmed_decision_count


class AbortedAttempt(Struct, frozen=True):
    attempt: int
    reason: str


class CohortParticipation(Struct, frozen=True):
    participant_count: int
    registered_count: int


class RoundRecord(Struct, frozen=True, kw_only=True):
    """The body of `GET /v1/rounds/{round}`. Digests and hashes are hexadecimal."""

    round: int
    state: Literal["open", "sealed", "final"]
    attempt: int
    aborted_attempts: list[AbortedAttempt]
    registered_count: int
    participants: list[int] = []
    labels_digest: str | None = None
    tally_digest: str | None = None
    count_exponents_digest: str | None = None  # None also if `minimum_label_votes` is 1
    # The first probe of each part of `tally_digest`, and the radix of its hash tree.
    tally_part_starts: list[int] = []
    tally_digest_radix: int | None = None
    cohorts: dict[str, CohortParticipation] = {}
    absent_cohorts: list[str] = []  # those with no participant
    height: int | None = None  # of the decision that made the round final
    decision_hash: str | None = None
    progress: Progress | None = None  # None once the round is final
    # Unix times, by the clocks of the proposers. None in rounds of release 0.1.0.
    opened_time: float | None = None
    quorum_time: float | None = None
    proposed_time: float | None = None
