"""Rounds in which a bare quorum is fully connected, and the faults of all other links last.

The other peers keep running, and so compete for every role. Some of them never vote.
"""

import enum

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import Workload
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.traffic import Traffic

_ROUND_COUNT = 2
_PATH_MTU = 1_400
_MAX_FAULT_DELAY_SECONDS = 3.0  # after the first votes


class _Pattern(enum.Enum):
    """What a peer outside the core is cut off from."""

    RANDOM_PEERS = enum.auto()
    OWN_CELL = enum.auto()
    OUTBOUND_ONLY = enum.auto()
    MOST_OF_CORE = enum.auto()
    PATH_MTU = enum.auto()


class PartialLinks:
    """It starts and ends with all peers running and connected."""

    def __init__(
        self, simulation: Simulation, bounds: FaultBounds, traffic: Traffic, timeout: float
    ) -> None:
        self._simulation = simulation
        self._network = simulation.network
        self._random = simulation.get_choice_log("partial links")
        self._bounds = bounds
        self._traffic = traffic
        self._timeout = timeout  # of each round
        self._core = NO_PEERS
        self._cuts: dict[int, Cut] = {}  # by peer outside the core

    def run_rounds(self) -> None:
        simulation, random = self._simulation, self._random
        self._extend_core()
        others = list(simulation.registered - self._core)
        simulation.hooks.add_note(f"phase with partial links and the core {self._core}")
        abstention_fraction = random.choice([0, 0.5, 1])
        self._traffic.abstainers = {
            peer for peer in others if random.random() < abstention_fraction
        }
        first_round = simulation.last_final_round + 1
        self._traffic.start_voting(first_round + _ROUND_COUNT - 1, Workload())
        delay = random.choice([0, random.random() * _MAX_FAULT_DELAY_SECONDS])
        simulation.scheduler.advance_time(delay)
        pattern = random.choice([None, None, *_Pattern])
        for peer in others:
            self._impair_peer(peer, pattern or random.choice(list(_Pattern)))
        for round_number in range(first_round, first_round + _ROUND_COUNT):
            self._wait_for_round(round_number)
        for peer in others:
            self._restore_peer(peer)
        simulation.wait_for_catch_up(simulation.nodes, self._timeout)

    def _wait_for_round(self, round_number: int) -> None:
        def is_final() -> bool:
            if self._extend_core():  # a membership change has raised the quorum
                self._traffic.repeat_votes()
            return self._simulation.last_final_round >= round_number

        description = f"round {round_number} with partial links outside the core {self._core}"
        self._simulation.wait_until(is_final, self._timeout, description)

    def _extend_core(self) -> bool:
        simulation, previous = self._simulation, self._core
        while not self._bounds.can_decide(self._core, simulation.chain.epoch.height):
            self._add_to_core(simulation.registered)
        while peers := self._bounds.find_needed_confirmers(self._core):
            self._add_to_core(peers)
        return self._core != previous

    def _add_to_core(self, candidates: PeerSet) -> None:
        peer = self._random.choice(list(candidates - self._core))
        self._core |= PeerSet.from_indices([peer])
        self._restore_peer(peer)

    def _impair_peer(self, peer: int, pattern: _Pattern) -> None:
        random = self._random
        if pattern is _Pattern.PATH_MTU:
            self._network.path_mtus[peer] = _PATH_MTU
            self._simulation.hooks.add_note(f"peer {peer} receives no full-sized packet")
            return
        sides = [PeerSet.from_indices([peer]), self._select_unreachable(peer, pattern)]
        sources, destinations = random.sample(sides, 2)
        cut = self._cuts[peer] = Cut(sources, destinations, is_one_way=random.random() < 0.3)
        self._network.cuts.append(cut)
        self._simulation.hooks.add_note(str(cut))

    def _select_unreachable(self, peer: int, pattern: _Pattern) -> PeerSet:
        layout, peers = self._simulation.chain.epoch.layout, self._simulation.registered
        if pattern is _Pattern.OWN_CELL and (cell := layout.get_cell(peer)) is not None:
            return cell.voters
        outbound_only = peers - layout.placement.servers
        if pattern is _Pattern.OUTBOUND_ONLY and outbound_only:
            return outbound_only
        count = self._random.randint(1, len(peers))
        if pattern is _Pattern.MOST_OF_CORE:
            peers, count = self._core, len(self._core) - 1
        return PeerSet.from_indices(self._random.sample(list(peers), count))

    def _restore_peer(self, peer: int) -> None:
        self._traffic.abstainers.discard(peer)
        self._network.path_mtus.pop(peer, None)
        if (cut := self._cuts.pop(peer, None)) is not None:
            self._network.remove_cut(cut)
