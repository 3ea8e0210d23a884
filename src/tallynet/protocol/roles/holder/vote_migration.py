"""Rebuilds an absent voter's vote from the aborted attempts, and disperses it in this one."""

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import CarryReply, CarryRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.tallying.height_states import HeightStates


class VoteMigration:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        height_states: HeightStates,
        disperser: Disperser,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._epoch = epoch
        self._cell = cell
        self._height_states = height_states
        self._disperser = disperser
        self._requesters: dict[int, int] = {}  # by voter
        self._carried: Admissions = {}

    def handle_request(self, sender: int, request: CarryRequest) -> None:
        if request.voter not in self._cell.voters:
            raise RemoteProtocolError(f"peer {request.voter} is not in cell {self._cell.index}")
        self._detector.adopt_suspicions(request.unreachable)
        self._requesters[request.voter] = sender
        self.check_timeouts()

    def check_timeouts(self) -> None:
        for voter, requester in list(self._requesters.items()):
            if voter in self._carried or self._search_vote(voter):
                del self._requesters[voter]
                reply = CarryReply(self._epoch.height, voter, self._carried.get(voter))
                self._outbox.send_message(requester, reply)
            else:
                self._clock.schedule_tick()

    def _search_vote(self, voter: int) -> bool:
        """Look through the aborted attempts, newest first. Return whether the search has ended."""
        reconstructions = []
        for aborted_height in reversed(self._epoch.aborted_heights):
            height_state = self._height_states.get_state(aborted_height)
            assert height_state is not None  # it has the codec of the current round
            if voter not in height_state.epoch.registry.members:
                continue
            reconstructions.append(height_state.reconstruction)
            rebuild = height_state.reconstruction.rebuild_vote(voter, vote_id=None)
            if rebuild.vote is not None:
                vote_id, slices = rebuild.vote
                vector = height_state.codec.decode_slices(slices)
                slices = height_state.codec.encode_slices(vector, self._cell.slice_count)
                self._disperser.disperse_vote(voter, vote_id, slices)
                self._outbox.count_mark(Mark.VOTE_CARRIED)
                self._carried[voter] = vote_id
                return True
            if not rebuild.has_failed:
                return False
        for reconstruction in reconstructions:  # a later request starts over
            reconstruction.discard_search(voter)
        return True
