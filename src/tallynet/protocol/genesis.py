"""What every peer of a network knows before the first decision."""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, Self

import msgspec
from msgspec import UNSET, Meta, Raw, Struct, UnsetType
from msgspec.structs import replace

from tallynet.consensus.peer_set import MAX_PEER_INDEX, PeerIndex
from tallynet.protocol.hashed_record import HashedRecord
from tallynet.protocol.members import Member as Member
from tallynet.protocol.members import PackedMembers
from tallynet.protocol.versions import FIRST_CLUSTER_VERSION
from tallynet.tally.accuracy import ACCURACY_PROBE_COUNT, MINIMUM_ACCURACY_CLASS_COUNT
from tallynet.validation import check_field_ranges
from tallynet.voter_protocol.statements import NO_DIGEST, Task, TaskFile

MINIMUM_QUORUM_PERCENT = 60
MAXIMUM_PROBE_COUNT = 1_000_000
MAXIMUM_TASK_FILE_BYTES = 2**31 - 1


class Settings(Struct, frozen=True, kw_only=True):
    """The parameters of a round, which are equal on all peers. See `Keyring.get_settings`."""

    probe_count: int = 50_000
    class_count: int = 32_000
    # The label of each of this many last probes is the rounded mean of its votes, not their
    # plurality. It is 0 because only a task with a bridge merges parameters; such a task supplies
    # the value. See journal/decisions/bridge.md.
    averaged_probe_count: int = 0
    straggler_timeout_seconds: float = 30.0
    quorum_percent: int = MINIMUM_QUORUM_PERCENT
    # Share of each cohort that a final round must include. It prevents a result that is skewed by
    # an absent cohort. It is 0 because one lost cohort would otherwise stall every round; raise it
    # if voters do not abstain. See journal/decisions/cohort-minimum.md.
    cohort_minimum_percent: int = 0
    retained_round_count: int = 100
    # Identifies the probes and the vocabulary. The protocol does not interpret it.
    task_digest: str = ""
    # 64 is about 10% faster and sends 8% less. It is not the default because a loss of 30% of the
    # peers is then 60 times likelier to cost an abort or a tally; use it where such losses do not
    # happen. See journal/decisions/dispersal.md.
    holders_per_cell: int = 96
    merge_radix: int = 32
    gather_radix: int = 64
    relay_fanout: int = 6
    relay_chunk_bytes: int = 4_000
    # A probe whose best class has fewer votes gets no label, so that no label shows what only a few
    # peers have seen. Above 1, labels have count exponents, and a tally needs a permission.
    minimum_label_votes: int = 1
    # A round that has its quorum stays open until this share of the peers has voted, but at most
    # for `target_timeout_seconds`. A higher target includes more time zones in each round. It is
    # the quorum because it costs rounds; raise it if intermittent peers wake at different hours.
    # See journal/decisions/target-participation.md.
    target_participation_percent: int = MINIMUM_QUORUM_PERCENT
    target_timeout_seconds: float = 6 * 3_600.0
    # Whether the first averaged probes carry the voters' accuracy (`tally/accuracy.py`). Only the
    # status interprets them. While it is unset, it adds no bytes to a genesis.
    has_accuracy_probes: bool | UnsetType = UNSET
    # A phone leaves the registry after this many final rounds without a vote, a late vote or a
    # confirmation, until it visits again. With 0, none does. See journal/decisions/expiry.md.
    expire_after_rounds: int = 10
    cluster_version: int = FIRST_CLUSTER_VERSION  # see versions.py
    # The SHA-256 and the size of the file that `task publish` has distributed for the task.
    task_file_digest: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)] | UnsetType = (
        UNSET
    )
    task_file_size: Annotated[int, Meta(ge=1, le=MAXIMUM_TASK_FILE_BYTES)] | UnsetType = UNSET
    # The task's learners refuse to vote under a lower `minimum_label_votes`, so no order sets one.
    task_minimum_label_votes: Annotated[int, Meta(ge=1)] | UnsetType = UNSET
    # Whether gateways serve results, labels and task files only to enrolled phones. A new network
    # does. It is unset in one of release 0.3.0, whose phones cannot sign their reads. See
    # journal/decisions/signed-reads.md.
    requires_signed_reads: bool | UnsetType = UNSET

    def __post_init__(self) -> None:
        limits = {
            "probe_count": (1, MAXIMUM_PROBE_COUNT),
            "class_count": (2, 2**24),
            "averaged_probe_count": (0, self.probe_count),
            "straggler_timeout_seconds": (0, 7 * 86_400),
            "quorum_percent": (MINIMUM_QUORUM_PERCENT, 100),
            "cohort_minimum_percent": (0, 100),
            "retained_round_count": (1, 1_000_000),
            "holders_per_cell": (1, 160),
            "merge_radix": (2, 32),
            "gather_radix": (2, 256),
            "relay_fanout": (2, 64),
            "relay_chunk_bytes": (16, 2**20),
            "minimum_label_votes": (1, MAX_PEER_INDEX + 1),
            "target_participation_percent": (MINIMUM_QUORUM_PERCENT, 100),
            "target_timeout_seconds": (0, 7 * 86_400),
            "expire_after_rounds": (0, 1_000),
            "cluster_version": (FIRST_CLUSTER_VERSION, 255),
        }
        if self.has_accuracy_probes:
            limits["class_count"] = (MINIMUM_ACCURACY_CLASS_COUNT, limits["class_count"][1])
            limits["averaged_probe_count"] = (ACCURACY_PROBE_COUNT, self.probe_count)
        check_field_ranges(self, limits)

    @property
    def first_averaged_probe(self) -> int:
        return self.probe_count - self.averaged_probe_count

    @property
    def task(self) -> Task:
        return Task(self.probe_count, self.class_count, self.task_digest)

    @property
    def task_file(self) -> TaskFile:
        file_digest = bytes.fromhex(self.task_file_digest) if self.task_file_digest else NO_DIGEST
        return TaskFile(self.task, file_digest, self.task_file_size or 0)


class Removal(Struct, frozen=True, array_like=True, omit_defaults=True):
    """The operator's order to remove peer `index` and revoke its key."""

    index: PeerIndex
    signature: bytes = b""
    # If set, the order removes no other key: a stale ledger can have issued the index twice.
    public_key: bytes = b""
    # The operator states that the peer is gone for good, and accepts the loss of its data.
    is_loss_confirmed: bool = False
    # The operator means the registered device, even if the index was issued twice.
    is_forced: bool = False
    # The operator accepts that one server remains, whose disk has the only copy of each tally.
    allows_single_server: bool = False


class Genesis(HashedRecord, frozen=True, omit_defaults=True):
    """The root of the hash chain of decisions. Its digest is the identity of the network."""

    settings: Settings
    operator_public_key: bytes
    members: Sequence[Member]
    server_list: bytes = b""  # the first one of docs/voter-protocol.md, if the network has gateways

    @classmethod
    def decode_record(cls, data: bytes) -> Self:
        """The members of the result are a view of `data`."""
        fields = msgspec.msgpack.decode(data, type=dict[str, Raw])
        if "members" not in fields:
            raise msgspec.ValidationError("Object missing required field `members`")
        head = super().decode_record(msgspec.msgpack.encode(fields | {"members": ()}))
        genesis = replace(head, members=PackedMembers(fields["members"]))
        genesis.__dict__["encoded"] = data
        return genesis

    @cached_property
    def encoded(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=list)

    @cached_property
    def packed_members(self) -> PackedMembers:
        return PackedMembers.pack_members(self.members)

    def compute_digest(self) -> bytes:
        return self.compute_hash()
