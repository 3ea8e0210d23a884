"""Whether the last decided round is final. See journal/bugs/min-1-minority-finalizes.md.

With phones, the acceptors can be a minority of the registry. A round that they have
decided is therefore *unconfirmed*, and hidden from clients, until two further phases have ended:

1. A majority of all registered peers, plus half of the acceptors, has fsynced the decision and its
   labels. So has such a majority of those that were registered when the round opened.
2. A quorum of the acceptors has fsynced that fact. So the poll that answers a new process finds
   out whether any peer can have served the round.

A peer votes in the next round only after that, so every earlier decided round is final. The phones
that a `Final` expires still count in its phase 1, so a minority cannot expire the others.
"""

import math
from functools import partial

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus, compute_fraction, count_required_confirmations
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.recent_removals import count_recent_removals
from tallynet.protocol.chain.round_records import store_final_time
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.recent_members import RecentMembers
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import FreshnessReply
from tallynet.protocol.records.confirmations import EMPTY_STATE, FINAL_STATE, ConfirmationState
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.protocol.replication.freshness import Freshness

_KEY = Key(Table.CONFIRMATIONS, 0)


class Finality:
    def __init__(
        self, environment: Environment, disk: Disk, history: History, freshness: Freshness
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._identity = environment.identity
        self._disk = disk
        self._history = history
        self._freshness = freshness
        self._own = PeerSet.from_indices([environment.identity.index])
        self._decision: Decision | None = None  # the last one that has needed confirmations
        self.state = FINAL_STATE  # the fsynced part of `_written_state`
        self._written_state = FINAL_STATE
        self._synced_count = self._written_count = 0  # of their `peers` in `confirming_peers`
        self._recent = RecentMembers(disk, _KEY)
        self.required_count = 0
        self.confirming_peers = NO_PEERS  # the registry, and the phones that the round expires
        self._opening_registry = history.epoch.registry  # of the round's first height
        self._opening_peers = NO_PEERS  # those of it in `confirming_peers`
        self.missing_opening_count = 0  # how many more of them must confirm; it can be negative
        self.vote_quorum = 0  # of `unconfirmed_decision`, whatever joins or leaves after it
        self._reported_count: int | None = None  # by a server that has this peer's confirmation
        self._unconfirmed_height: float = math.inf  # at which a poll has found no majority
        self.handle_new_height()

    @property
    def height(self) -> int:
        return self._history.height

    @property
    def last_final_round(self) -> int:
        return self._history.last_final_round - (not self.state.is_final)

    @property
    def unconfirmed_decision(self) -> Decision | None:
        return None if self.state.is_final else self._decision

    @property
    def unconfirmed_participants(self) -> PeerSet | None:
        if (decision := self.unconfirmed_decision) is None:
            return None
        assert isinstance(decision.outcome, Final)
        return decision.outcome.participants

    @property
    def has_majority(self) -> bool:
        """Whether the last decided round has needed confirmations, and has enough of them."""
        return self._history.needs_confirmations and self._written_state.has_majority

    @property
    def may_be_final(self) -> bool:
        """Whether this peer's disk allows another one to call the last decided round final."""
        return self._written_state.has_majority

    @property
    def confirmation_count(self) -> int:
        if self.state.has_majority:
            return self.required_count
        return max(self._synced_count, self._reported_count or 0)

    @property
    def is_caught_up(self) -> bool:
        """Whether this peer has every round that was final before its process started."""
        is_polled = self._history.height >= self._unconfirmed_height
        return is_polled or not self._has_older_unconfirmed_decision

    @property
    def _has_older_unconfirmed_decision(self) -> bool:
        """Whether the unconfirmed decision, if there is one, may be older than this process."""
        if (decision := self.unconfirmed_decision) is None:
            return False
        return self._freshness.get_acceptor_status(decision.height + 1) is not AcceptorStatus.FRESH

    @property
    def _settings(self) -> Settings:
        """A round is confirmed under the settings that it ran under."""
        return self._history.get_settings(self._history.last_final_round)

    def handle_new_height(self) -> None:
        history = self._history
        if not history.needs_confirmations:
            self._decision = None
            self.state = self._written_state = FINAL_STATE
            return
        if self._decision is None or self._decision.round_number != history.last_final_round:
            self._decision = history.get_final(history.last_final_round)[0]
            self._load_state(self._decision)
            if (decision := self.unconfirmed_decision) is not None:
                registry = history.build_registry(decision.height)
                self.vote_quorum = registry.compute_quorum(self._settings)
                first_height = history.list_heights(decision.round_number).start
                self._opening_registry = history.build_registry(first_height)
        if not self._written_state.is_final:
            registry = history.epoch.registry
            expired = self._decision.expired_phones & registry.expired
            self.confirming_peers = registry.indices | expired
            self._synced_count = len(self.state.peers & self.confirming_peers)
            self._written_count = len(self._written_state.peers & self.confirming_peers)
            self.required_count = self._compute_required_count()
            self._opening_peers = self._opening_registry.indices & self.confirming_peers
            confirmed_count = len(self._written_state.peers & self._opening_peers)
            self.missing_opening_count = self._compute_opening_count() - confirmed_count
            self.merge_state(ConfirmationState(self._own))

    def handle_freshness_reply(self, reply: FreshnessReply) -> None:
        if reply.nonce == self._identity.nonce and not reply.has_confirmations:
            self._unconfirmed_height = min(self._unconfirmed_height, reply.undecided_height)

    def record_server_count(self, confirmation_count: int) -> None:
        self._reported_count = confirmation_count

    def merge_state(self, other: ConfirmationState) -> None:
        if self._decision is None:
            return
        previous, registry = self._written_state, self._history.epoch.registry
        added = NO_PEERS if previous.has_majority else other.peers - previous.peers
        self._written_count += len(added & self.confirming_peers)
        self.missing_opening_count -= len(added & self._opening_peers)
        has_counts = self._written_count >= self.required_count and self.missing_opening_count <= 0
        state = previous | ConfirmationState(added, other.acceptors, other.is_final)
        if state.acceptors or has_counts:
            state |= ConfirmationState(acceptors=self._own & registry.acceptors)
        quorum = registry.compute_decision_quorum(self._settings)
        if len(state.acceptors & registry.acceptors) >= quorum:
            state = FINAL_STATE
        if state != previous:
            self._written_state = state
            if state.is_final:
                unix_time = self._clock.read_unix_time()
                store_final_time(self._disk, self._decision.round_number, unix_time)
            if not self._recent.store_members(added, state.peers):
                self._disk.write_row(_KEY, encode_value((self._decision.compute_hash(), state)))
            self._disk.call_after_sync(partial(self._handle_sync, self._decision, state))

    def _load_state(self, decision: Decision) -> None:
        self._reported_count, state = None, EMPTY_STATE
        if (row := self._disk.read_row(_KEY)) is not None:
            decision_hash, stored = decode_value(row, tuple[bytes, ConfirmationState])
            state = stored if decision_hash == decision.compute_hash() else state
        self._recent = RecentMembers(self._disk, _KEY, decision.compute_hash())
        self.state = self._written_state = state | ConfirmationState(self._recent.read_members())

    def _compute_required_count(self) -> int:
        """Count the removed peers that may only be cut off, up to the quorum of votes.

        `RemovalPolicy` keeps that quorum a majority of both, unless the operator overrides it.
        A later join need not raise the quorum, which can then be exactly half of both.
        """
        registry, removals = self._history.epoch.registry, count_recent_removals(self._history)
        member_count = len(self.confirming_peers)
        peer_count = member_count + removals.silent_count
        # The removals since the `Final` were judged by the quorum of the next round.
        percent = max(self._settings.quorum_percent, self._history.epoch.settings.quorum_percent)
        maximum_count = compute_fraction(member_count, percent)
        if removals.has_later_joins and 2 * maximum_count == peer_count:
            maximum_count = member_count
        return count_required_confirmations(peer_count, len(registry.acceptors), maximum_count)

    def _compute_opening_count(self) -> int:
        """Return how many of `_opening_peers` must confirm.

        After a rollback, two chains share the opening registry, but not their later joins. A peer
        that was removed while silent still counts, since it may have confirmed another result.
        """
        opening, remaining_count = self._opening_registry, len(self._opening_peers)
        if remaining_count == len(self.confirming_peers) or not opening.has_intermittent_peers:
            return 0
        silent = self._history.recent_changes.changes.silent & opening.indices
        peer_count = remaining_count + len(silent)
        vote_quorum = compute_fraction(peer_count, self._settings.quorum_percent)
        count = count_required_confirmations(peer_count, len(opening.acceptors), vote_quorum)
        return min(count, remaining_count)

    def _handle_sync(self, decision: Decision, state: ConfirmationState) -> None:
        if decision is self._decision:
            self._synced_count += len((state.peers - self.state.peers) & self.confirming_peers)
            self.state = state
            self._clock.schedule_check(self._clock.now)
            if state.is_final:
                self._outbox.notify_progress()
