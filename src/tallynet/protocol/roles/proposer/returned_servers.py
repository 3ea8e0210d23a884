"""The servers that answer polls, but count in full only after the next decision.

Such a server has returned to a layout that needs it for its margin, or has a new disk. While one
counts as wiped, moved servers do too.
"""

from collections import Counter
from functools import cached_property

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.consensus.quorum import Responders
from tallynet.formatting import format_peers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.margins import find_required_servers
from tallynet.protocol.records.decision import Abort


class ReturnedServers:
    def __init__(self, environment: Environment, history: History) -> None:
        self.peers = NO_PEERS
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._epoch = history.epoch
        self._start_time = self._clock.now

    @property
    def abort_reason(self) -> str:
        return f"servers have returned from an outage or lost disks: {format_peers(self.peers)}"

    @property
    def is_renewal_due(self) -> bool:
        return bool(self.peers) and self._clock.now >= self._start_time + self._compute_delay()

    def handle_poll_quorum(self, responders: Responders, is_complete: bool) -> None:
        layout = self._epoch.layout
        returned = responders.members & find_required_servers(layout)
        returned |= responders.wiped & layout.fleet_rule.servers
        self.peers = returned if is_complete else self.peers | returned

    def _compute_delay(self) -> float:
        """The delay doubles with each abort of this round for the same servers."""
        count = self._reason_counts[self.abort_reason]
        if self._epoch.attempt > 1 and self.peers <= self._epoch.layout.absent:
            count += 1  # the last abort may have excluded them for their partial links
        return self._timing.renewal_backoff_seconds * 2.0 ** (count - 1) if count else 0

    @cached_property
    def _reason_counts(self) -> Counter[str]:
        outcomes = (self._history.get_decision(h).outcome for h in self._epoch.aborted_heights)
        return Counter(outcome.reason for outcome in outcomes if isinstance(outcome, Abort))
