"""The JSON bodies of the HTTP API, other than `RoundRecord`. The client shares them."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from tallynet.protocol.genesis import Removal, Settings
from tallynet.protocol.interface import Status
from tallynet.protocol.records.key_order import MAX_ORDER_COUNT, MAX_ROTATION_COUNT, KeyOrder
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.protocol.records.settings_history import RecordedOrder
from tallynet.protocol.versions import FIRST_CLUSTER_VERSION
from tallynet.tally.accuracy import FleetAccuracy

JSON_TYPE = "application/json"
MAX_TASK_PART_BYTES = 2**20
BINARY_TYPE = "application/octet-stream"
MESSAGEPACK_TYPE = "application/msgpack"
PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8"


# "stalled": a wait for votes or confirmations has not advanced for unusually long. "blocked": the
# cause is a fault.
Health = Literal["healthy", "stalled", "blocked"]


class Pace(Struct, frozen=True, omit_defaults=True):
    """Unix times by this peer's clock, unless stated. Each is up to 10 s late."""

    opened_time: float | None = None  # of the open round, as in its record
    last_vote_time: float | None = None  # None until this process has seen the count rise
    last_advance_time: float | None = None  # of a vote, a confirmation, the round or the process
    stall_seconds: float | None = None  # None until a round is final
    target_time: float | None = None  # since which the round has its participation target
    estimated_confirmation_time: float | None = None
    read_time: float | None = None  # of this status; a phone passes on its gateway's times


class PeerStatus(Status, frozen=True):
    """The state of the protocol, and the identity of the network."""

    probe_count: int
    class_count: int
    averaged_probe_count: int
    task_digest: str
    genesis_digest: str
    storage_error: str | None  # why the peer cannot write to its disk
    minimum_label_votes: int = 1
    target_timeout_seconds: float = 0.0
    intermittent: bool = False  # this peer
    straggler_timeout_seconds: float = 0.0
    pace: Pace = Pace()
    # These four are the `Diagnosis` of the other fields.
    health: Health = "healthy"
    remedy: str = ""  # what an operator can do about `cause`
    outlook: str = ""  # when the round is expected to be final, or since when it is stalled
    estimated_final_time: float | None = None
    last_erased_round: int = 0  # up to it, this peer's disk has no vote of another peer
    key_sequence: int = 0  # of the last key order that the network has applied
    # The rounds that this peer lacks, and that every server has answered it cannot supply.
    lost_label_rounds: list[int] = field(default_factory=list)
    lost_tally_rounds: list[int] = field(default_factory=list)
    has_accuracy_probes: bool = False
    cluster_version: int = FIRST_CLUSTER_VERSION
    too_old_peers: list[int] = field(default_factory=list)  # refused here, and not back since
    accuracy: FleetAccuracy | None = None  # of the last final round


class Acknowledgement(Struct, frozen=True):
    """The vector is in the round's final tally, unless this attempt is recorded as aborted."""

    round: int
    attempt: int
    peer: int
    digest: str


class Pending(Struct):
    """The peer has taken the request, and keeps working on it."""

    state: Literal["pending"]


class MembershipRequest(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """What the operator has signed. The last key order is the one that must take effect."""

    removals: list[Removal]
    key_orders: Annotated[list[KeyOrder], Meta(max_length=MAX_ORDER_COUNT)] = []


class RoundSettings(Struct, frozen=True):
    """The settings under which a round runs or ran, and every order that a decision has."""

    round: int
    settings: Settings
    orders: tuple[RecordedOrder, ...]
    announced_task: Settings | None = None  # the newest settings, with the task that is pending


class TaskUpload(Struct, frozen=True):
    offset: int  # of the next part; the file's size once it is complete and verified


class FleetVersions(Struct, frozen=True):
    """Each always-on peer is in one list."""

    cluster_version: int
    current_peers: list[int]  # their release speaks no later version
    upgraded_peers: list[int]  # their release also speaks the next version
    too_old_peers: list[int]  # they have exited, since their release does not speak this version
    unreachable_peers: list[int]


class RecoveryRequest(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """What `tallynet cluster recover` has signed, and the orders that lead to its key."""

    order: RecoveryOrder
    removals: list[Removal]
    key_orders: Annotated[list[KeyOrder], Meta(max_length=MAX_ORDER_COUNT)] = []
    # Those that follow `key_orders`, and so are left to a later decision.
    rotations: Annotated[list[KeyOrder], Meta(max_length=MAX_ROTATION_COUNT)] = []


class RegisteredPhones(Struct):
    # Those of the batch that are removed, or are not registered with its key for another reason.
    refused_indices: list[int]


class RecoveryResult(Struct):
    height: int  # it is above that of the order
    # Those at which a recovery's ballot of this peer has proposed; release 0.3.0 omits them.
    ballot_heights: list[int] | None = None


class MemberEntry(Struct, frozen=True, kw_only=True, gc=False):
    index: int
    host: str
    port: int
    cohort: str
    outbound_only: bool
    intermittent: bool
    first_round: int  # the first in which it could vote, since its last expiry
    last_round: int | None  # the last final round that counts its vote

    @property
    def is_server(self) -> bool:
        return not (self.outbound_only or self.intermittent)


class EnrollmentKeyEntry(Struct, frozen=True):
    """The key signs the indices from `first_index` to `stop_index - 1`."""

    first_index: int
    stop_index: int
    is_revoked: bool


class MemberList(Struct, frozen=True):
    """The registered peers, by index."""

    last_final_round: int
    members: list[MemberEntry]
    height: int = 0  # the list reflects the decisions below it
    leaving: list[int] = []  # members whose removal a decision has accepted
    removed: list[int] = []
    enrollment_keys: list[EnrollmentKeyEntry] = []
    expired: list[int] = []  # phones that are no members until they return


class CohortAttendance(Struct, frozen=True, kw_only=True):
    registered_count: int
    vote_count: int
    not_voted: list[int]  # without the unreachable and the non-voting peers
    unreachable: list[int]  # with or without a vote
    unreachable_voters: list[int] = []  # those of `unreachable` that have a vote
    not_confirmed: list[int] = []  # while the round waits for confirmations


class Attendance(Struct, frozen=True):
    """The proposer's view of the open attempt."""

    round: int
    attempt: int
    is_voting: bool
    cohorts: dict[str, CohortAttendance]
    is_complete: bool = True  # otherwise any peer may have a vote, and `not_voted` is empty


class ErrorDetail(Struct):
    code: str
    message: str


class ErrorBody(Struct):
    error: ErrorDetail
