"""Rebuilds a closed set that no server has from its voters, each of which knows its own vote id.

The decision has the participants and the checksum of the set, so a wrong id is never accepted.
"""

import math

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.tallying import ClosedSetRequest
from tallynet.protocol.records.cell_log import (
    FORMAT_6_VOTE_ID_BYTES,
    VOTE_ID_BYTES,
    Admissions,
    VoteId,
    compute_closed_set_checksum,
)
from tallynet.protocol.services.tallying.voter_connections import VoterConnections


class VoteIdCollector:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        connections: VoterConnections,
        height: int,
        cell_index: int,
        voters: PeerSet,
        checksum: int,
        vote_ids: Admissions,
    ) -> None:
        """`vote_ids` is updated in place. It outlives this search, since phones wake in turn."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._connections = connections
        self._history = history
        self._height = height
        self._cell_index = cell_index
        self._voters = voters
        self._checksum = checksum
        self._vote_ids = vote_ids
        self._request = PendingRequest(detector)
        self._deadline = math.inf  # for the replies to the first requests
        self.is_waiting = True

    @property
    def missing_voters(self) -> PeerSet:
        return self._voters - PeerSet.from_indices(self._vote_ids)

    def add_reply(self, sender: int, vote_id: VoteId | None) -> None:
        self._request.handle_denial(sender)
        if vote_id is not None and sender in self._voters:
            self._vote_ids[sender] = vote_id

    def collect_ids(self) -> Admissions | None:
        """Return the verified closed set, or request the missing ids and return None."""
        if len(self._vote_ids) == len(self._voters):
            # A voter without its admission row does not know the format of the counted id.
            for length in (VOTE_ID_BYTES, FORMAT_6_VOTE_ID_BYTES):
                closed_set = {voter: item[:length] for voter, item in self._vote_ids.items()}
                if compute_closed_set_checksum(closed_set) == self._checksum:
                    return closed_set
            self._vote_ids.clear()  # a voter has another vector than the counted one, for now
        now = self._clock.now
        self._deadline = min(self._deadline, now + self._timing.ping_timeout_seconds)
        connected = filter(self._connections.is_connected, self.missing_voters)
        request = ClosedSetRequest(self._history.height, self._height, self._cell_index)
        for voter in self._request.select_recipients(connected):
            self._outbox.send_message(voter, request)
        self.is_waiting &= now < self._deadline and self._request.is_waiting
        return None
