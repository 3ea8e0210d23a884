"""A round whose first voters stay offline after their acknowledgement, across a decision.

Some holders have partial links during a checkpoint or an abort, only as many peers vote as the
quorum needs, and always-on peers restart after the last vote. The round must end with every
acknowledged vector.
"""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.network import Cut
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError

_PARTIAL_LINK_SECONDS = 45.0  # after the last votes are submitted, unless the round ends earlier
_MAX_PARTIAL_PEER_COUNT = 3
_UNUSED_INDEX_OFFSET = 100  # the removal of an index that no device has changes only the height


class OfflineVoters:
    """It starts and ends with all peers running and connected."""

    def __init__(self, simulation: Simulation, bounds: FaultBounds, timeout: float) -> None:
        self._simulation = simulation
        self._chain = simulation.chain
        self._random = simulation.get_choice_log("offline voters")
        self._bounds = bounds
        self._timeout = timeout  # of each step
        self._round_number = simulation.last_final_round + 1
        self._voters = self._impaired = NO_PEERS  # the latter: offline or partly connected

    def run_round(self) -> None:
        simulation = self._simulation
        simulation.hooks.add_note("phase with offline voters")
        peers = self._list_candidates()
        early_voters = peers[: self._random.randint(0, len(peers) - 1) // 2 + (len(peers) > 1)]
        while self._chain.is_sufficient(PeerSet.from_indices(early_voters), self._height):
            early_voters.pop()
        self._submit_votes(early_voters)
        simulation.wait_for_answers(self._timeout)
        simulation.stop_peers(filter(self._claim_peer, early_voters))
        cuts = self._cut_links()
        for is_abort in self._random.choice([[False], [True], [False, True]]):
            self._end_height(is_abort)
        self._complete_quorum()
        end_time = simulation.scheduler.now + (_PARTIAL_LINK_SECONDS if cuts else 0)
        while simulation.scheduler.now < end_time and not self._is_final:
            simulation.scheduler.advance_time(1.0)
        for cut in cuts:
            simulation.network.remove_cut(cut)
        self._start_required_acceptors()
        simulation.wait_for_answers(self._timeout)
        self._restart_acceptors()
        simulation.wait_until(self._check_round, self._timeout, "the round with offline voters")
        self._check_votes(early_voters)
        simulation.start_peers(simulation.nodes)
        simulation.wait_for_catch_up(simulation.nodes, self._timeout)

    @property
    def _height(self) -> int:
        return self._chain.epoch.height

    @property
    def _is_final(self) -> bool:
        return self._simulation.last_final_round >= self._round_number

    def _list_candidates(self) -> list[int]:
        """Return the peers without a vote, intermittent ones first: the others need not vote."""
        peers = list(self._simulation.registered - self._voters)
        self._random.shuffle(peers)
        return sorted(peers, key=self._chain.get_acceptors(self._height).__contains__)

    def _submit_votes(self, peers: list[int]) -> None:
        self._voters |= PeerSet.from_indices(peers)
        for peer in peers:
            self._simulation.clients[peer].submit_vote(self._round_number)

    def _claim_peer(self, peer: int) -> bool:
        """Return whether the fleet can decide, and each vote be rebuilt, also without `peer`."""
        epoch, impaired = self._chain.epoch, self._impaired | PeerSet.from_indices([peer])
        if peer not in epoch.registry.acceptors:
            return True
        cell = epoch.layout.get_cell(peer)
        assert cell is not None
        is_spare = len(impaired & cell.rule.members) <= len(cell.holders) // 3
        if is_spare and self._bounds.can_decide(epoch.registry.indices - impaired, epoch.height):
            self._impaired = impaired
        return peer in self._impaired

    def _cut_links(self) -> list[Cut]:
        peers, cuts = list(self._chain.get_acceptors(self._height) - self._impaired), []
        count = min(len(peers), self._random.randint(0, _MAX_PARTIAL_PEER_COUNT))
        for peer in filter(self._claim_peer, self._random.sample(peers, count)):
            others = self._random.sample(peers, self._random.randint(len(peers) // 2, len(peers)))
            cuts.append(Cut(PeerSet.from_indices([peer]), PeerSet.from_indices(others)))
            self._simulation.hooks.add_note(str(cuts[-1]))
        self._simulation.network.cuts += cuts
        return cuts

    def _end_height(self, is_abort: bool) -> None:
        """Partial links may prevent the decision, which this phase does not check."""
        simulation, height = self._simulation, self._height
        operator = self._random.choice(list(self._chain.get_acceptors(height) - self._impaired))
        process = simulation.nodes[operator].process
        assert process is not None
        if is_abort:
            simulation.request_abort(operator)
        else:
            simulation.request_removal(process, [len(simulation.nodes) + _UNUSED_INDEX_OFFSET])
        end_time = simulation.scheduler.now + self._timeout
        while self._height == height and simulation.scheduler.now < end_time:
            simulation.scheduler.advance_time(1.0)

    def _complete_quorum(self) -> None:
        while not (self._is_final or self._chain.is_sufficient(self._voters, self._height)):
            self._submit_votes(self._list_candidates()[:1])

    def _restart_acceptors(self) -> None:
        simulation = self._simulation
        acceptors = self._chain.get_acceptors(self._height)
        simulation.stop_peers(self._voters - acceptors)
        running = [peer for peer in acceptors if simulation.nodes[peer].process is not None]
        count = self._random.choice([0, 1, len(running) // 2, len(running), len(running)])
        for peer in self._random.sample(running, count):
            simulation.nodes[peer].stop_process()
            delay = self._random.random() * 3
            simulation.scheduler.call_later(delay, simulation.nodes[peer].start_process)
        simulation.scheduler.advance_time(3)

    def _check_round(self) -> bool:
        self._start_required_acceptors()
        self._complete_quorum()
        return self._is_final

    def _start_required_acceptors(self) -> None:
        """Restarts and pending membership changes can raise the quorums."""
        simulation = self._simulation
        acceptors = self._chain.get_acceptors(self._height)
        stopped = (peer for peer in acceptors if simulation.nodes[peer].process is None)
        available = simulation.registered - PeerSet.from_indices(stopped)
        if not (self._is_final or self._bounds.can_decide(available, self._height)):
            simulation.start_peers(acceptors)

    def _check_votes(self, voters: list[int]) -> None:
        final_round = self._simulation.promises.rounds[self._round_number]
        registered = self._chain.get_epoch(final_round.decision.height).registry.indices
        for voter in filter(registered.__contains__, voters):
            vote, _ = self._simulation.clients[voter].votes[self._round_number]
            if final_round.counted.get(voter) != get_vote_id(vote.digest):
                detail = f"round {self._round_number} lacks the acknowledged vote of peer {voter}"
                raise ViolationError("recovered_vote", detail)
