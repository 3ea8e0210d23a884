"""The batches of removals that were submitted through this peer, each with its own verdict."""

from dataclasses import dataclass

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.formatting import format_peers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.genesis import Removal
from tallynet.protocol.interface import PendingRemovals
from tallynet.protocol.messages.membership import RemovalReply
from tallynet.protocol.services.membership.removal_policy import (
    collect_confirmed_indices,
    collect_indices,
    find_unsigned_leaving_peers,
)
from tallynet.protocol.services.membership.requested_batches import RequestedBatch

# A removal that no decision has accepted is dropped after this many seconds.
REMOVAL_LIFETIME_SECONDS = 600.0


@dataclass
class _Batch:
    removals: list[Removal]  # those that are not applied
    peers: PeerSet
    operator_public_key: bytes
    submission_time: float
    checked_height: int
    # The peers whose confirmed loss no decision has recorded since the submission.
    unrecorded_confirmations: PeerSet
    unrecorded_removals: tuple[Removal, ...] = ()
    reply: RemovalReply | None = None
    is_repeated: bool = False  # whether it was recorded before this submission

    @property
    def is_recorded(self) -> bool:
        return not self.unrecorded_removals


class RemovalBatches:
    """A recorded batch takes effect without this peer, which then requests only its verdict.

    Repeating a recorded confirmation would renew it for a server that has answered since.
    """

    def __init__(self, clock: Clock, history: History) -> None:
        self._clock = clock
        self._history = history
        self._batches: list[_Batch] = []  # oldest first

    def __bool__(self) -> bool:
        return bool(self._batches)

    @property
    def start_time(self) -> float:
        return self._batches[0].submission_time if self._batches else self._clock.now

    def add_batch(self, removals: list[Removal]) -> None:
        """It withdraws the refused batches, which an operator expects to have no effect."""
        peers, public_key = collect_indices(removals), self._history.keyring.operator_public_key
        self._batches = [
            batch
            for batch in self._batches
            if batch.peers != peers and (batch.reply is None or batch.reply.verdict != "refused")
        ]
        height, confirmations = self._history.height, collect_confirmed_indices(removals)
        batch = _Batch(removals, peers, public_key, self._clock.now, height, confirmations)
        self._batches.append(batch)
        self._update_batch(batch)
        self.discard_removals()
        batch.is_repeated = batch.is_recorded

    def handle_reply(self, reply: RemovalReply) -> None:
        for batch in self._batches:
            if batch.peers == reply.peers:
                batch.reply = reply

    def discard_removals(self) -> None:
        """Drop those that have taken effect, have expired, or have become void."""
        for batch in self._batches:
            if batch.checked_height != self._history.height:
                self._update_batch(batch)
        oldest_time = self._clock.now - REMOVAL_LIFETIME_SECONDS
        self._batches = [
            batch
            for batch in self._batches
            if batch.removals and (batch.is_recorded or batch.submission_time > oldest_time)
        ]

    def list_batches(self) -> list[RequestedBatch]:
        return [RequestedBatch(batch.peers, batch.unrecorded_removals) for batch in self._batches]

    def describe_removals(self) -> PendingRemovals | None:
        """Count all that wait, here or in the chain. The state is that of the newest batch."""
        self.discard_removals()
        unsigned = find_unsigned_leaving_peers(self._history)
        peers = PeerSet.from_indices(self._history.keyring.accepted_removals) | unsigned
        for batch in self._batches:
            peers |= batch.peers
        if peers == NO_PEERS:
            return None
        if unsigned and not self._batches:
            reason = (
                f"an earlier release has begun the removal of {format_peers(unsigned)}, but has "
                "not stored its signature. Run `tallynet membership submit` again"
            )
            return PendingRemovals(len(peers), "blocked", reason)
        reason = "a decision has recorded them, and the other peers first copy their data"
        if not self._batches:
            return PendingRemovals(len(peers), "accepted", reason)
        batch, reply = self._batches[-1], self._batches[-1].reply
        if batch.is_recorded and reply is not None and reply.verdict == "blocked":
            return PendingRemovals(len(peers), "blocked", reply.reason)
        # An operator who repeats a batch is told why it waits, which only the proposer knows.
        if batch.is_recorded and (reply is not None or not batch.is_repeated):
            return PendingRemovals(len(peers), "accepted", reason)
        if reply is None:
            return PendingRemovals(len(peers), "submitted", "the proposer has not answered yet")
        if reply.verdict == "refused":
            return PendingRemovals(len(peers), "refused", reply.reason)
        return PendingRemovals(len(peers), "submitted", "no decision has recorded the batch yet")

    def _update_batch(self, batch: _Batch) -> None:
        registry, keyring = self._history.epoch.registry, self._history.keyring
        accepted = keyring.accepted_removals
        is_void = batch.operator_public_key != keyring.operator_public_key
        batch.removals = [
            removal
            for removal in batch.removals
            if not (removal.index in registry.removed or registry.names_other_key(removal))
            and (not is_void or accepted.get(removal.index) == removal)
        ]
        if batch.unrecorded_confirmations:
            for height in range(batch.checked_height, self._history.height):
                recorded = self._history.get_decision(height).accepted_removals
                batch.unrecorded_confirmations -= collect_confirmed_indices(recorded)
        batch.peers, batch.checked_height = collect_indices(batch.removals), self._history.height
        was_recorded, confirmations = batch.is_recorded, set(batch.unrecorded_confirmations)
        batch.unrecorded_removals = tuple(
            removal
            for removal in batch.removals
            if removal.index not in accepted or removal.index in confirmations
        )
        if batch.is_recorded != was_recorded:
            batch.reply = None
