"""The batches of removals that were submitted through this peer, each with its own verdict.

A batch first asks for its verdict in a dry run, which no decision can apply. So a refusal of the
dry run is final. A batch that is refused or cancelled later may be in a proposal already, and its
outcome is known only once the height of its last request is decided.
"""

from dataclasses import dataclass

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.formatting import format_peers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Removal
from tallynet.protocol.interface import CancelledRemovals, PendingRemovals
from tallynet.protocol.messages.membership import RemovalReply
from tallynet.protocol.services.membership.removal_policy import (
    collect_confirmed_indices,
    collect_indices,
    find_unsigned_leaving_peers,
)
from tallynet.protocol.services.membership.requested_batches import RequestedBatch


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
    is_dry_run: bool = True
    request_height: int = 0  # of the last request that was no dry run
    withdrawal_reason: str = ""  # if set, the batch is no longer requested

    @property
    def is_recorded(self) -> bool:
        return not self.unrecorded_removals

    @property
    def is_active(self) -> bool:
        return self.is_recorded or not self.withdrawal_reason


class RemovalBatches:
    """A recorded batch takes effect without this peer, which then requests only its verdict.

    Repeating a recorded confirmation would renew it for a server that has answered since.
    """

    def __init__(self, clock: Clock, timing: Timing, history: History) -> None:
        self._clock = clock
        self._timing = timing
        self._history = history
        self._batches: list[_Batch] = []  # oldest first

    def __bool__(self) -> bool:
        return any(batch.is_active for batch in self._batches)

    @property
    def start_time(self) -> float:
        return next((b.submission_time for b in self._batches if b.is_active), self._clock.now)

    def add_batch(self, removals: list[Removal]) -> None:
        """It replaces a batch of the same peers, and the report of each withdrawn one."""
        peers, public_key = collect_indices(removals), self._history.keyring.operator_public_key
        replaced = next((batch for batch in self._batches if batch.peers == peers), None)
        self._batches = [b for b in self._batches if b is not replaced and b.is_active]
        height, confirmations = self._history.height, collect_confirmed_indices(removals)
        batch = _Batch(removals, peers, public_key, self._clock.now, height, confirmations)
        self._batches.append(batch)
        self._update_batch(batch)
        if replaced is not None:
            batch.request_height = replaced.request_height
            if replaced.is_active and replaced.removals == batch.removals:
                batch.is_dry_run = replaced.is_dry_run
        self.discard_removals()
        batch.is_repeated = batch.is_recorded

    def cancel_batches(self) -> CancelledRemovals:
        """Withdraw each batch that no decision has recorded."""
        self.discard_removals()
        peers, is_final = NO_PEERS, True
        for batch in self._batches:
            if not batch.is_recorded and (batch.is_active or self._may_be_proposed(batch)):
                batch.withdrawal_reason = "the operator has cancelled the batch"
                peers |= collect_indices(batch.unrecorded_removals)
                is_final &= not self._may_be_proposed(batch)
        return CancelledRemovals(list(peers), is_final)

    def handle_reply(self, reply: RemovalReply) -> bool:
        """Return whether the request for the batches has changed."""
        has_changed = False
        for batch in self._batches:
            if batch.peers != reply.peers or not batch.is_active:
                continue
            batch.reply = reply
            if batch.is_recorded:
                continue
            if reply.verdict == "refused":
                batch.withdrawal_reason, has_changed = reply.reason, True
            elif batch.is_dry_run:
                batch.is_dry_run, has_changed = False, True
        return has_changed

    def discard_removals(self) -> None:
        """Drop those that have taken effect, have expired, or have become void."""
        for batch in self._batches:
            if batch.checked_height != self._history.height:
                self._update_batch(batch)
        oldest_time = self._clock.now - self._timing.submission_lifetime_seconds
        self._batches = [
            batch
            for batch in self._batches
            if batch.removals and (batch.is_recorded or batch.submission_time > oldest_time)
        ]

    def prepare_request(self) -> list[RequestedBatch]:
        """Return the batches for a request of the current height."""
        batches = [batch for batch in self._batches if batch.is_active]
        for batch in batches:
            if not batch.is_dry_run:
                batch.request_height = self._history.height
        return [RequestedBatch(b.peers, b.unrecorded_removals, b.is_dry_run) for b in batches]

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
        if not batch.is_active and self._may_be_proposed(batch):
            return PendingRemovals(len(peers), "withdrawn", batch.withdrawal_reason)
        if not batch.is_active:
            return PendingRemovals(len(peers), "refused", batch.withdrawal_reason)
        if reply is None:
            return PendingRemovals(len(peers), "submitted", "the proposer has not answered yet")
        return PendingRemovals(len(peers), "submitted", "no decision has recorded the batch yet")

    def _may_be_proposed(self, batch: _Batch) -> bool:
        return batch.request_height == self._history.height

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
