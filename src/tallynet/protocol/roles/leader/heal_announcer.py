"""Recognizes the end of a partition by its first returns, and tells this side of the cell at once.

The leader needs seconds to reconnect to each peer of the other side, and its own side need not wait
for that. On a `HealNotice`, each peer ends its suspicions of the other side, and each disperser
sends the fragments that it has missed. The other side's leader does the same. The leader's own
suspicions end only by answers, so a wrong notice delays no close.
See journal/decisions/heal.md.
"""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.dispersal import HealNotice
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.versions import VERSION_8

# So many servers must return within a ping timeout. Single ones return all the time.
MIN_RETURN_COUNT = 2


class HealAnnouncer:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        get_history_source: Callable[[], int | None],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch
        self._holders = cell.rule.members
        self._acceptors = cell.voters & epoch.registry.acceptors
        self._get_history_source = get_history_source
        self._silent = NO_PEERS  # suspected at the last check, although no host has refused them
        self._silence_times: dict[int, float] = {}  # of each of those, and of each recent return
        self._return_times: dict[int, float] = {}  # by server, for one ping timeout
        self.returning = NO_PEERS  # the peers of the last notice, while they keep returning
        self._notice_time = -math.inf  # the earliest for the next one
        # It doubles, since each notice restarts the delay of the backups that partial links need.
        self._backoff_seconds = self._timing.ping_interval_seconds

    def check_returns(self, get_admitted: Callable[[], PeerSet], is_replaced: bool) -> bool:
        """Return whether a notice was sent. Call it on each check of a leader that is no backup.

        `is_replaced`: it has just left the role to a predecessor, and will ping no further peer.
        """
        self._record_returns()
        if not self._return_times:
            self.returning = NO_PEERS
        if (
            len(self._return_times) < (1 if is_replaced else MIN_RETURN_COUNT)
            or self._clock.now < self._notice_time
            or self._epoch.settings.cluster_version < VERSION_8
            or self._get_history_source() is not None  # the other side has ended this height
        ):
            return False
        peers = self._find_other_side()
        if peers & self.returning or len(peers & self._holders) < MIN_SILENT_COUNT:
            return False
        self.returning = peers
        self._notice_time = self._clock.now + self._backoff_seconds
        self._backoff_seconds *= 2
        self._outbox.count_mark(Mark.HEAL_ANNOUNCED)
        notice = HealNotice(self._epoch.height, peers, get_admitted())
        for peer in self._acceptors - peers - self._detector.suspected:
            self._outbox.send_message(peer, notice)
        return True

    def _record_returns(self) -> None:
        """A suspicion that ends within the ping timeout shows an overload, and no partition."""
        detector, now, timing = self._detector, self._clock.now, self._timing
        silent = (self._acceptors & detector.suspected) - detector.refusing
        if silent != self._silent:
            self._silence_times |= dict.fromkeys(silent - self._silent, now)
            for peer in filter(self._epoch.is_server, self._silent - detector.suspected):
                if now >= self._silence_times[peer] + timing.ping_timeout_seconds:
                    self._return_times[peer] = now
            self._silent = silent
        start_time = now - timing.ping_timeout_seconds
        self._return_times = {p: t for p, t in self._return_times.items() if t > start_time}

    def _find_other_side(self) -> PeerSet:
        """Return the peers that fell silent together with the servers that have returned."""
        returned = PeerSet.from_indices(self._return_times)
        times = [self._silence_times[peer] for peer in returned]
        seconds = self._timing.ping_interval_seconds + self._timing.ping_timeout_seconds
        start_time, end_time = min(times) - seconds, max(times) + seconds
        return returned | PeerSet.from_indices(
            peer for peer in self._silent if start_time <= self._silence_times[peer] <= end_time
        )
