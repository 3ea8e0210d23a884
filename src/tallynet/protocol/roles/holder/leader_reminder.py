"""Keeps a cell leader at work for admitted votes whose voters may be offline.

Leaders and the proposer keep their roles in memory only, and start them on request. So after a
restart or a decision, only the ledger and the holders' logs show that the round has votes. The
leader's reports then make the proposer activate the leaders of the other cells.

If no holder reaches the quorum, the other servers ask once the listed votes should be final.
"""

import math

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.dispersal import AdmitRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.replication.acceptors import DurableAcceptor


class LeaderReminder:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        acceptor: DurableAcceptor,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._incumbents = environment.incumbents
        self._timing = environment.identity.timing
        self._height = epoch.height
        self._cell = cell
        self._acceptor = acceptor
        self._request = PendingRequest(detector)
        is_holder = environment.identity.index in cell.rule.members
        has_earlier_votes = is_holder and (epoch.ledger.voters or epoch.ledger.released)
        has_stored_votes = has_earlier_votes or acceptor.state.log.entries
        self._start_time = -math.inf if has_stored_votes else math.inf
        if not is_holder and epoch.ledger.voters and epoch.is_server(environment.identity.index):
            self._start_time = self._clock.now + self._compute_final_delay(epoch)

    def request_leader(self) -> None:
        """Call it on every check while this peer is ready and requests no admission itself."""
        if self._start_time == math.inf:
            if not self._acceptor.state.log.entries:
                return
            # A leader has just written the entry, and most rounds end before this time.
            self._start_time = self._clock.now + self._timing.reminder_interval_seconds
        if not self._clock.check_deadline(self._start_time):
            return
        self._clock.schedule_tick()
        leaders = self._incumbents.iterate_leaders(self._cell, self._height)
        delay = self._timing.max_retry_delay_seconds
        if (leader := self._request.select_recipient(leaders, first_delay=delay)) is not None:
            self._outbox.send_message(leader, AdmitRequest(self._height, vote_id=None))

    def _compute_final_delay(self, epoch: Epoch) -> float:
        """Return the longest time for which a round with the listed votes waits for more."""
        settings, registry = epoch.settings, epoch.registry
        voters = epoch.ledger.voters & registry.indices
        if registry.find_shortfall(voters, settings):
            return math.inf
        seconds = settings.straggler_timeout_seconds + self._timing.failover_timeout_seconds
        if epoch.ledger.batches:  # their count may take that long, and reports its own losses
            seconds += self._timing.tally_timeout_seconds
        is_target_met = len(voters) >= registry.compute_target(settings)
        return seconds if is_target_met else seconds + settings.target_timeout_seconds
