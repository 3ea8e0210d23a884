"""The servers that answer polls, but count in full only after the next decision.

Such a server has returned to holders or keepers that need it, has a new disk, or knows of votes
that only a fold protects. While one counts as wiped, moved servers do too.
"""

from functools import cached_property

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.current_keepers import find_required_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.redundancy import (
    find_required_servers,
    find_unused_servers,
    has_most_holders,
)
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Checkpoint, Decision, Final

# Of decisions. Partial links that last cost about one checkpoint in this many rounds.
MAX_LOOKBACK_COUNT = 64
# Renewals of other servers double the delay only this often, so that a long round loses little.
MAX_SHARED_BACKOFF_COUNT = 4


class ReturnedServers:
    def __init__(self, environment: Environment, history: History) -> None:
        self.peers = NO_PEERS
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._epoch = history.epoch
        self._start_time = self._clock.now
        self._renewal_counts: dict[PeerSet, int] = {}  # by value of `peers`
        self._is_urgent = False  # whether one of `peers` is wiped or degraded

    @property
    def is_renewal_due(self) -> bool:
        return bool(self.peers) and self._clock.now >= self._start_time + self._compute_delay()

    def handle_poll_quorum(
        self, responders: Responders, degraded: PeerSet, is_complete: bool
    ) -> None:
        layout = self._epoch.layout
        if returned := responders.members & layout.absent & layout.fleet_rule.servers:
            required = find_required_servers(layout) | find_required_keepers(self._history)
            returned = (returned & required) | find_unused_servers(layout, returned)
        returned |= (responders.wiped | degraded) & layout.fleet_rule.servers
        if returned and not has_most_holders(layout, responders.members):
            returned = NO_PEERS
        self.peers = returned if is_complete else self.peers | returned
        is_urgent = bool(returned & (responders.wiped | degraded))
        self._is_urgent = is_urgent or (self._is_urgent and not is_complete)

    def _compute_delay(self) -> float:
        """The delay doubles with each earlier renewal of the same servers that has not helped."""
        if (count := self._renewal_counts.get(self.peers)) is None:
            count = self._renewal_counts[self.peers] = self._count_futile_renewals()
        is_aborted = self._epoch.attempt > 1 and self._epoch.height == self._epoch.attempt_height
        if is_aborted and self.peers <= self._epoch.layout.absent:
            count += 1  # the last abort may have excluded them for their partial links
        if not self._is_urgent:
            count = max(count, min(self._round_renewal_count, MAX_SHARED_BACKOFF_COUNT))
        return self._timing.checkpoint_delay_seconds * 2.0 ** (count - 1) if count else 0

    @cached_property
    def _round_renewal_count(self) -> int:
        """With many partial links, each poll reaches other servers, so no set repeats."""
        heights = self._history.list_heights(self._epoch.round_number)
        earlier = range(heights.start, self._epoch.height)[-MAX_LOOKBACK_COUNT:]
        return sum(bool(_get_renewed_servers(self._history.get_decision(h))) for h in earlier)

    def _count_futile_renewals(self) -> int:
        """Count these servers' renewals since a `Final` last listed them all as reachable.

        It must list the servers of later renewals too: the sides of a partial link take turns.
        That does not apply to the renewal of servers that had only restarted, and were not absent.
        """
        count, height, renewed = 0, self._epoch.height, self.peers
        has_final = False  # whether a later one lists these servers
        for earlier in reversed(range(max(BOOTSTRAP_HEIGHT, height - MAX_LOOKBACK_COUNT), height)):
            decision = self._history.get_decision(earlier)
            if isinstance(decision.outcome, Checkpoint):
                if _get_renewed_servers(decision) == self.peers:
                    was_listed = self.peers <= self._history.get_decision(earlier - 1).reachable
                    count += not (was_listed and has_final)
                renewed |= _get_renewed_servers(decision)
            elif isinstance(decision.outcome, Final):
                if renewed <= decision.reachable:
                    break
                has_final |= self.peers <= decision.reachable
        return count


def _get_renewed_servers(decision: Decision) -> PeerSet:
    """A checkpoint that keeps the layout names returned servers too, but gives them no role."""
    if not isinstance(decision.outcome, Checkpoint):
        return NO_PEERS
    return decision.outcome.returned_servers & decision.reachable
