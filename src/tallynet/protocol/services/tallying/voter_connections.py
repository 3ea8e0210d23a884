"""Has an outbound-only voter connect to a server that needs its vote of a final round.

The voter is connected to the leaders of its current cell, which may have no role in that round.
They forward the request, and never see the vote.
"""

from itertools import chain, islice

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.custody import Custody
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.tallying import ClosedSetRequest, ConnectionRequest
from tallynet.protocol.placement.layout import Cell

# So many custodians of a cell request connections. The others get the votes from these.
REQUESTER_COUNT = 3


class VoterConnections:
    def __init__(
        self, environment: Environment, detector: FailureDetector, history: History
    ) -> None:
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._detector = detector
        self._history = history
        self._request = PendingRequest(detector)

    def is_connected(self, voter: int) -> bool:
        detector, acceptors = self._detector, self._history.epoch.registry.acceptors
        is_heard = detector.was_heard(voter) and voter not in detector.suspected
        return voter == self._index or (is_heard and voter in acceptors)

    def request_connections(self, final_epoch: Epoch, cell: Cell, voters: PeerSet) -> None:
        """Request those of `voters` that are missing. `cell` is their cell in `final_epoch`."""
        epoch, custody = self._history.epoch, Custody(self._history, final_epoch)
        custodians = dict.fromkeys(chain(cell.holders, custody.iterate_successors(cell)))
        present = filter(epoch.layout.reachable.__contains__, custodians)
        if self._index not in islice(present, REQUESTER_COUNT):
            return
        missing = PeerSet.from_indices(
            voter
            for voter in (voters & epoch.registry.acceptors) - epoch.registry.servers
            if not self.is_connected(voter) and self._request.is_due(self._index, voter)
        )
        for current_cell in epoch.layout.cells if missing else ():
            if cell_voters := missing & current_cell.voters:
                connection = ConnectionRequest(self._index, cell_voters)
                request = ClosedSetRequest(epoch.height, final_epoch.height, cell.index, connection)
                for leader in current_cell.list_connected_leaders(
                    epoch.height, epoch.layout.absent
                ):
                    self._outbox.send_message(leader, request)

    def handle_request(self, sender: int, request: ClosedSetRequest) -> None:
        assert request.connection is not None
        epoch, (server, voters) = self._history.epoch, request.connection
        if not (epoch.is_server(sender) and epoch.is_server(server)):
            return
        if not epoch.is_server(self._index):
            if self._index in voters:
                self._detector.send_ping(server)
        elif sender == server:
            phones = (voters & epoch.registry.acceptors) - epoch.registry.servers
            for voter in filter(self.is_connected, phones):
                connection = ConnectionRequest(server, PeerSet.from_indices([voter]))
                forwarded = replace(request, height=epoch.height, connection=connection)
                self._outbox.send_message(voter, forwarded)
