"""Rebuilds an absent voter's vote from the aborted attempts, and disperses it in this one."""

import math
from dataclasses import dataclass

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.absence import is_absence_proven
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.tunnels import Tunnels
from tallynet.protocol.messages.dispersal import (
    CarryReply,
    CarryRequest,
    EvidenceReply,
    EvidenceRequest,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.roles.holder.holder import Holder
from tallynet.protocol.roles.holder.vote_search import VoteSearch
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.tally.packing import compute_packed_size

# A holder has at most this much, or one vote, between its rebuild and its admission. More would
# queue on thin links until peers suspect each other, and send the same fragments again.
MAX_CARRIED_BYTES = 100_000


@dataclass
class _Job:
    search: VoteSearch
    requester: int
    unreachable: PeerSet  # according to the requester
    vote_id: VoteId | None = None  # set when the search has ended
    heights: list[int] | None = None  # at which that vector may yet be rebuilt
    silent_sources: PeerSet = NO_PEERS
    deadline: float = math.inf  # finite once the first rebuild has begun


class VoteMigration:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        tunnels: Tunnels,
        history: History,
        cell: Cell,
        height_states: HeightStates,
        disperser: Disperser,
        holder: Holder,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._tunnels = tunnels
        self._history = history
        self._epoch = history.epoch
        self._cell = cell
        self._height_states = height_states
        self._disperser = disperser
        self._holder = holder
        self._jobs: dict[int, _Job] = {}  # by voter
        settings = environment.identity.settings
        vote_bytes = compute_packed_size(settings.probe_count, settings.class_count.bit_length())
        self._rebuild_limit = max(1, MAX_CARRIED_BYTES // vote_bytes)
        self._timing = environment.identity.timing
        self._expiries: dict[int, float] = {}  # by voter: until when it counts toward that limit
        self._carried: Admissions = {}

    def handle_request(self, sender: int, request: CarryRequest) -> None:
        if (voter := request.voter) not in self._cell.voters:
            raise RemoteProtocolError(f"peer {voter} is not in cell {self._cell.index}")
        if voter in self._jobs:
            self._jobs[voter].requester, self._jobs[voter].unreachable = sender, request.unreachable
        else:
            self._jobs[voter] = _Job(self._start_search(voter), sender, request.unreachable)
        self._advance_job(voter)

    def handle_evidence(self, sender: int, reply: EvidenceReply) -> None:
        if (job := self._jobs.get(reply.voter)) is not None and job.heights is None:
            job.search.handle_reply(sender, reply)
            self._advance_job(reply.voter)

    def check_timeouts(self) -> None:
        delay = self._detector.delays.find_max_delay(self._cell.holders)
        self._expiries = {
            voter: expiry
            for voter, expiry in self._expiries.items()
            if self._clock.now < expiry + delay and not self._holder.is_admitted(voter)
        }
        for voter, job in list(self._jobs.items()):
            if job.heights and job.deadline == math.inf and self._holder.is_admitted(voter):
                del self._jobs[voter]  # the voter or another holder was faster
            else:
                self._advance_job(voter)

    def _start_search(self, voter: int) -> VoteSearch:
        epoch = self._epoch
        heights = [h for h in reversed(epoch.aborted_heights) if h >= epoch.reset_height]
        layouts = {h: self._history.load_aborted_layout(h) for h in heights}
        cells = {h: cell for h, item in layouts.items() if (cell := item.get_cell(voter))}
        request = EvidenceRequest(epoch.height, voter)
        return VoteSearch(
            self._environment, self._detector, self._tunnels, request, cells, epoch.registry.indices
        )

    def _advance_job(self, voter: int) -> None:
        job = self._jobs[voter]
        if voter in self._carried or (self._select_vector(job) and self._rebuild_vote(voter, job)):
            del self._jobs[voter]
            if (vote_id := self._carried.get(voter)) is None:
                self._expiries.pop(voter, None)
            reply = CarryReply(self._epoch.height, voter, vote_id, job.silent_sources)
            self._outbox.send_message(job.requester, reply)
        else:
            self._clock.schedule_tick()

    def _select_vector(self, job: _Job) -> bool:
        """Return whether the search has ended. An inconclusive one selects no vector."""
        if job.heights is None and not job.search.request_evidence():
            job.silent_sources = job.search.find_silent_sources()
            if is_absence_proven(
                job.silent_sources, self._epoch.registry.indices - job.unreachable
            ):
                job.vote_id = job.search.select_vector()
            job.heights = [] if job.vote_id is None else job.search.list_heights(job.vote_id)
        return job.heights is not None

    def _rebuild_vote(self, voter: int, job: _Job) -> bool:
        """Return whether the vote is dispersed, or has failed to be rebuilt at each height."""
        if job.heights and job.deadline == math.inf:
            if len(self._expiries) >= self._rebuild_limit:
                return False
            job.deadline = self._clock.now + self._timing.carry_timeout_seconds
            self._expiries[voter] = self._clock.now + self._timing.demand_lease_seconds
        while job.heights and job.vote_id is not None:
            height_state = self._height_states.get_state(job.heights[0])
            assert height_state is not None  # it has the codec of the current round
            rebuild = height_state.reconstruction.rebuild_vote(voter, job.vote_id)
            silent_sources = rebuild.silent_sources
            if rebuild.vote is None and silent_sources is None:
                # The deadline is for a holder that answers pings, but sends no fragment.
                responders = PeerSet.from_indices(rebuild.responders)
                silent_sources = rebuild.cell.rule.members - responders
                is_slow = self._detector.delays.find_max_delay(silent_sources) > 0
                deadline = job.deadline + self._tunnels.find_max_delay(silent_sources)
                if is_slow or self._clock.now < deadline:
                    return False
            height_state.reconstruction.discard_rebuild(rebuild)  # a later request starts over
            if rebuild.vote is not None:
                vector = height_state.codec.decode_slices(rebuild.vote[1])
                slices = height_state.codec.encode_slices(vector, self._cell.slice_count)
                self._disperser.disperse_vote(voter, job.vote_id, slices)
                self._outbox.count_mark(Mark.VOTE_CARRIED)
                self._carried[voter] = job.vote_id
                break
            assert silent_sources is not None
            job.silent_sources |= silent_sources & self._epoch.registry.indices
            del job.heights[0]
        return True
