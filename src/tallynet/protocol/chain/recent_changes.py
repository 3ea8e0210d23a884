"""The changes to the registry since the start of the last decided round."""

from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.decision import Bootstrap, Decision, Final


class MembershipChanges(NamedTuple):
    silent: PeerSet = NO_PEERS  # removed while unreachable, and without a confirmed loss
    joined: PeerSet = NO_PEERS
    expired: PeerSet = NO_PEERS
    has_phone_joins: bool = False
    has_later_joins: bool = False  # whether a peer has joined with or after one of `silent`

    def apply_decision(self, decision: Decision) -> "MembershipChanges":
        if not decision.changes_registry:
            return self
        unconfirmed = (item.index for item in decision.removals if not item.is_loss_confirmed)
        silent = self.silent | (PeerSet.from_indices(unconfirmed) - decision.reachable)
        joined = decision.joined_peers
        return MembershipChanges(
            silent,
            self.joined | joined,
            self.expired | decision.expired_phones,
            self.has_phone_joins or decision.has_phone_joins,
            self.has_later_joins or bool(silent and joined),
        )


class RecentChanges:
    def __init__(self) -> None:
        self.changes = MembershipChanges()
        self._open_round_changes = MembershipChanges()

    def add_decision(self, decision: Decision) -> None:
        self._open_round_changes = self._open_round_changes.apply_decision(decision)
        if isinstance(decision.outcome, Bootstrap | Final):
            self.changes, self._open_round_changes = self._open_round_changes, MembershipChanges()
        else:
            self.changes = self.changes.apply_decision(decision)
