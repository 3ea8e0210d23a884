"""The records of the hash chain. Their encoding is part of the disk and wire formats."""

import enum
import hashlib
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

from msgspec import Raw, Struct

from tallynet.consensus.messages import Incarnations, Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.hashed_record import HashedRecord
from tallynet.protocol.records.batch import Batch, Release, Sum
from tallynet.protocol.records.key_order import KeyOrders
from tallynet.protocol.records.phone_changes import PhoneBatch, PhoneChanges
from tallynet.protocol.records.serialization import RemoteProtocolError, decode_value, encode_value
from tallynet.protocol.records.uplinks import Uplinks

BOOTSTRAP_HEIGHT = 1


class Position(NamedTuple):
    """The fields of a decision that the previous decision determines."""

    height: int
    previous_hash: bytes
    round_number: int
    attempt: int


class Bootstrap(Struct, frozen=True, array_like=True, tag=0):
    """Opens round 1 with a layout of the peers that have started."""


class Final(Struct, frozen=True, array_like=True, tag=1):
    participants: PeerSet  # the listed voters, and those of this height's closed sets
    labels_digest: bytes
    tally_digest: bytes
    closed_set_checksums: tuple[Natural, ...]  # by cell; see `compute_closed_set_checksum`
    count_exponents_digest: bytes = b""  # empty if `minimum_label_votes` is 1


class AbortCause(enum.IntEnum):
    """Part of the disk format: never renumber."""

    UNSPECIFIED = 0  # formats 1 to 6 have only the sentence
    BLOCKED_CELL = 1
    LOST_VOTES = 2
    TALLY_TIMEOUT = 3
    RECOVERY = 4
    LOST_LABELS = 5
    LOST_SUM = 6
    UNSTORED_RECOVERY = 7


class Abort(Struct, frozen=True, array_like=True, tag=2):
    """Ends the attempt. It is the only decision that unlists voters."""

    reason: str  # for display; the protocol reads only `cause`
    cause: AbortCause = AbortCause.UNSPECIFIED
    batch: Batch | None = None  # the cells of this height that it keeps; None releases them all
    released: tuple[Release, ...] = ()
    drops_sum: bool = False


class Checkpoint(Struct, frozen=True, array_like=True, tag=3):
    """Ends the height, but not the attempt: the closed sets of all cells become a batch."""

    batch: Batch
    recovered: tuple[Batch, ...] = ()  # votes of released cells, from earlier heights
    returned_servers: PeerSet = NO_PEERS  # they count in full again; a repetition backs off
    straggler_age_ms: Natural = 0  # for how long the attempt has had enough votes


Outcome = Bootstrap | Final | Abort | Checkpoint


class Decision(HashedRecord, frozen=True, array_like=True):
    height: Natural
    previous_hash: bytes
    round_number: Natural  # 0 for `Bootstrap`
    attempt: Natural
    outcome: Outcome
    # The remaining fields fix the registry and the layout of the next height.
    reachable: PeerSet
    joins: tuple[Member, ...] = ()
    removals: tuple[Removal, ...] = ()
    uplinks: bytes | Uplinks = b""  # see uplinks.py
    is_rebalance_requested: bool = False
    # By the proposer's clock, for operators; they affect nothing. 0 is unknown.
    proposed_unix_ms: Natural = 0
    quorum_age_ms: Natural = 0  # for how long the round had had its quorum
    # Peers that will be removed once others have copied their fragments. They get no new ones.
    leaving: PeerSet = NO_PEERS
    # Of the process behind each of `joins`. It is fresh above this height; see `Freshness`.
    join_nonces: tuple[Natural, ...] = ()
    key_orders: KeyOrders = ()  # they apply to later decisions, and to a recovery's removals
    placement_version: Natural = 0  # of the placement that this decision starts, if it does
    # A later decision applies them, whatever becomes of the peer that has submitted them.
    accepted_removals: tuple[Removal, ...] = ()
    # At the next height, no other incarnation of these acceptors is fresh; see `Freshness`.
    incarnations: Incarnations = ()
    is_recovery: bool = False  # the operator's order, not a quorum, has chosen it
    needs_confirmations: bool = False  # whether its `Final` waits for them; see `Finality`
    stored: tuple[Sum, ...] = ()  # of this round or of final ones; their keepers have fsynced them
    resets_codec: bool = False  # until the next `Final`, votes and labels have no reference
    order_verdicts: bytes = b""  # of a `Final`, on pending orders; see settings_history.py
    # Final rounds without a sum, of which every server lacks a vote or a closed set. A later sum
    # revokes that: a voter or a backup can return with it.
    lost_rounds: tuple[Natural, ...] = ()
    phones: PhoneChanges | None = None
    # First candidates of a role that an election has replaced. The second ones keep leading.
    demoted: PeerSet = NO_PEERS
    # Like `proposed_unix_ms`: when the previous round became final, if it needed confirmations.
    opened_unix_ms: Natural = 0
    # From cluster version 8: rounds whose last sum is lost, while some server has its votes.
    # Only an `Abort` names the open round.
    voided_sums: tuple[Natural, ...] = ()

    @property
    def expired_phones(self) -> PeerSet:
        return NO_PEERS if self.phones is None else self.phones.expired

    @property
    def phone_batch(self) -> PhoneBatch | None:
        return None if self.phones is None else self.phones.batch

    @cached_property
    def joined_peers(self) -> PeerSet:
        """Those of `joins`, and the indices of `phone_batch`."""
        peers = PeerSet.from_indices(member.index for member in self.joins)
        return peers if self.phone_batch is None else peers | self.phone_batch.indices

    @property
    def has_phone_joins(self) -> bool:
        return self.phone_batch is not None or any(m.is_intermittent for m in self.joins)

    @property
    def changes_registry(self) -> bool:
        return bool(self.joins or self.removals or self.uplinks or self.phones)

    @property
    def is_rebalance(self) -> bool:
        """Whether the next height has a new placement."""
        is_implied = isinstance(self.outcome, Bootstrap | Abort)
        return self.is_rebalance_requested or self.changes_registry or is_implied

    @property
    def quorum_time(self) -> float | None:
        """The Unix time at which the round had its quorum. Release 0.1.0 did not record it."""
        if not self.proposed_unix_ms:
            return None
        return max(0, self.proposed_unix_ms - self.quorum_age_ms) / 1000

    def compute_next_position(self) -> Position:
        if isinstance(self.outcome, Abort | Checkpoint):
            attempt = self.attempt + isinstance(self.outcome, Abort)
            return Position(self.height + 1, self.compute_hash(), self.round_number, attempt)
        return Position(self.height + 1, self.compute_hash(), self.round_number + 1, 1)

    def check_position(self, expected: Position) -> None:
        actual = Position(self.height, self.previous_hash, self.round_number, self.attempt)
        is_bootstrap = isinstance(self.outcome, Bootstrap)
        if actual != expected or is_bootstrap != (self.height == BOOTSTRAP_HEIGHT):
            raise RemoteProtocolError(f"the decision does not follow height {expected.height - 1}")


class Proposal(NamedTuple):
    """The entry of the fleet's log. Whoever accepts or adopts a `Final` thereby has its labels."""

    decision: Decision
    labels: bytes = b""  # encoded against the previous final labels


class _EncodedProposal(Struct, frozen=True, array_like=True):
    decision: Raw
    labels: bytes = b""


def encode_proposal(proposal: Proposal) -> bytes:
    return encode_value(_EncodedProposal(Raw(proposal.decision.encoded), proposal.labels))


@lru_cache(maxsize=1)  # an acceptor needs it for the signatures, and again for the other checks
def decode_proposal(entry: bytes) -> Proposal:
    encoded = decode_value(entry, _EncodedProposal)
    return Proposal(Decision.decode_record(bytes(encoded.decision)), encoded.labels)


def hash_digests(digests: Sequence[bytes]) -> bytes:
    """Return one inner node of the hash tree whose root is `Final.tally_digest`."""
    return hashlib.sha256(b"".join(digests)).digest()


def compute_tally_digest(part_digests: Sequence[bytes], radix: int) -> bytes:
    """Hash groups of `radix` consecutive digests, at least once, until one digest remains."""
    groups = [part_digests[start : start + radix] for start in range(0, len(part_digests), radix)]
    digests = [hash_digests(group) for group in groups]
    return digests[0] if len(digests) == 1 else compute_tally_digest(digests, radix)
