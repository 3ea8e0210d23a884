"""A round whose last voter keeps running, and votes late within the straggler timeout.

Meanwhile, the servers that know of it fail, or a decision ends the height. The round must count it.
"""

from tallynet.consensus.peer_set import PeerSet
from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.network import Cut
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError

_SETTLE_SECONDS = 30.0  # after which restarted peers have renewed their connections
_MAX_FAULT_COUNT = 2
_MAX_VOTE_DELAY_FRACTION = 0.9  # of the straggler timeout
_UNUSED_INDEX_OFFSET = 200  # the removal of an index that no device has changes only the height


class LateVoter:
    """It starts and ends with all peers running and connected."""

    def __init__(self, simulation: Simulation, bounds: FaultBounds, timeout: float) -> None:
        self._simulation = simulation
        self._chain = simulation.chain
        self._random = simulation.get_choice_log("late voter")
        self._bounds = bounds
        self._timeout = timeout  # of each step
        self._cuts: list[Cut] = []
        self._faults: list[str] = []

    def run_round(self) -> None:
        simulation = self._simulation
        simulation.hooks.add_note("phase with a late voter")
        simulation.scheduler.advance_time(_SETTLE_SECONDS)
        epoch = self._chain.epoch
        registry, round_number = epoch.registry, epoch.round_number
        voters = registry.indices - registry.non_voting
        voter = self._random.choice(list(voters - registry.servers or voters))
        others = registry.indices - PeerSet.from_indices([voter])
        is_open = simulation.confirmations.last_confirmed_round == round_number - 1
        if not (is_open and self._chain.is_sufficient(others, epoch.height)):
            return
        for peer in others:
            simulation.clients[peer].submit_vote(round_number)
        # The straggler timeout has not begun yet.
        max_delay = _MAX_VOTE_DELAY_FRACTION * epoch.settings.straggler_timeout_seconds
        delay = max_delay * self._random.random()
        simulation.scheduler.call_later(delay, simulation.clients[voter].submit_vote, round_number)
        simulation.scheduler.advance_time(delay * self._random.random())
        for _ in range(self._random.randint(1, _MAX_FAULT_COUNT)):
            self._inject_fault(voter)
        simulation.scheduler.advance_time(max_delay + _SETTLE_SECONDS)
        for cut in self._cuts:
            simulation.network.remove_cut(cut)
        simulation.start_peers(simulation.nodes)
        simulation.wait_for_catch_up(others, self._timeout)
        for peer in others if simulation.last_final_round < round_number else ():
            simulation.clients[peer].submit_vote(round_number)  # a restart has ended its request
        if voter not in simulation.wait_for_round(round_number, self._timeout).counted:
            detail = (
                f"round {round_number} lacks the running peer {voter}, which voted {delay:.1f} s "
                f"after the others; faults: {', '.join(self._faults)}"
            )
            raise ViolationError("inclusion", detail)
        simulation.wait_for_catch_up(simulation.nodes, self._timeout)

    def _inject_fault(self, voter: int) -> None:
        simulation = self._simulation
        kind = self._random.choice(["restart", "power loss", "checkpoint", "abort"])
        if (server := self._select_server(voter)) is None:
            return
        process = simulation.nodes[server].process
        assert process is not None
        self._faults.append(f"{kind} at peer {server}")
        simulation.hooks.add_note(self._faults[-1])
        if kind == "checkpoint":
            simulation.request_removal(process, [len(simulation.nodes) + _UNUSED_INDEX_OFFSET])
        elif kind == "abort":
            simulation.request_abort(server)
        else:
            if kind == "power loss":
                self._cuts.append(simulation.cut_off_peers([server]))
            simulation.stop_peers([server])
            if kind == "restart":
                start_process = simulation.nodes[server].start_process
                simulation.scheduler.call_later(3 * self._random.random(), start_process)

    def _select_server(self, voter: int) -> int | None:
        """Return a proposer, a leader or a gateway of `voter` that the fleet can spare."""
        simulation, epoch = self._simulation, self._chain.epoch
        cell, process = epoch.layout.get_cell(voter), simulation.nodes[voter].process
        assert cell is not None and process is not None
        candidates = self._random.choice(
            [
                list(epoch.layout.iterate_proposers(epoch.height)),
                process.phone.list_gateways()
                if process.phone
                else cell.list_connected_leaders(epoch.height),
            ]
        )
        running = PeerSet.from_indices(item.index for item in simulation.list_processes())
        server = next((peer for peer in candidates if peer in running and peer != voter), None)
        if server is None:
            return None
        remaining = running - PeerSet.from_indices([server])
        return server if self._bounds.can_decide(remaining, epoch.height) else None
