"""Tells the last voters of a long voting that the round may wait for their votes."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import LateVoteNotice
from tallynet.protocol.placement.delegation import list_late_delegates
from tallynet.protocol.placement.layout import Cell

# Each late voter costs a second upload and up to two bases. With fewer, the last ones would more
# often vote while their bases are in transit.
LATE_VOTER_PERCENT = 20


class LateVoterNotifier:
    def __init__(
        self, environment: Environment, detector: FailureDetector, epoch: Epoch, cell: Cell
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch
        self._cell = cell
        self._delegates: dict[int, PeerSet] = {}  # by voter
        self._notices: dict[int, tuple[PeerSet, int]] = {}  # by voter: as sent, and the session

    def notify_voters(self, missing: PeerSet, voting_time: float) -> None:
        """Call it on every tick of the leader. `missing` have announced no vote."""
        epoch, cell, suspected = self._epoch, self._cell, self._detector.suspected
        if self._clock.now < voting_time + self._timing.ping_timeout_seconds:
            return  # in a burst, the links have no spare capacity
        missing = (missing & epoch.registry.acceptors) - suspected
        if 100 * (len(missing) - 1) > LATE_VOTER_PERCENT * len(cell.voters):
            return
        for voter in missing:
            if (delegates := self._delegates.get(voter)) is None:
                holders = list_late_delegates(epoch.layout, cell, epoch.height, voter)
                delegates = self._delegates[voter] = PeerSet.from_indices(holders)
            state = (delegates & suspected, self._detector.get_session(voter))
            if delegates and self._notices.get(voter) != state:
                self._notices[voter] = state
                self._outbox.send_message(voter, LateVoteNotice(epoch.height, state[0]))
