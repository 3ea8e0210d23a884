"""Rounds that span many heights: phones vote and leave, between decisions and faults of servers.

The general seeds finish most rounds within one height. Here each round has checkpoints, aborts,
recoveries and folds. It loses at most one disk, and ends with all servers connected. So it must
count every acknowledged voter, although none of those phones returns.
"""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.blobs import StoreBlob
from tallynet.protocol.records.decision import Abort
from tallynet.simulation.network import Cut
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError

_STEP_COUNT = 24  # of each round
_MAX_FAULT_SECONDS = 40.0
_TIMEOUT_SECONDS = 300.0
_CONTACT_COUNT = 2  # a simulated device knows only the genesis, so its first servers stay
_MIN_SERVER_COUNT = 4
_UNUSED_INDEX_OFFSET = 2_000


class Churn:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._chain = simulation.chain
        self._random = simulation.get_choice_log("churn")
        self._round_number = 0
        self._voters: set[int] = set()  # those that have submitted a vote in this round
        self._leaving: set[int] = set()
        self._has_lost_disk = False  # in this round

    def run_scenario(self) -> None:
        simulation = self._simulation
        simulation.start_peers(simulation.nodes)
        simulation.wait_for_catch_up(simulation.nodes, _TIMEOUT_SECONDS)
        weights = {
            self._submit_vote: 8,
            self._request_checkpoint: 3,
            self._request_abort: 2,
            self._join_peer: 1,
            self._remove_peer: 1,
            self._wipe_server: 1,
            self._restart_servers: 1,
            self._cut_off_servers: 2,
            self._cut_links: 2,
            self._delay_folds: 2,
        }
        for round_number in range(1, simulation.scenario.round_count + 1):
            self._round_number, self._voters, self._has_lost_disk = round_number, set(), False
            for run_step in self._random.choices(list(weights), [*weights.values()], k=_STEP_COUNT):
                if simulation.last_final_round < self._round_number:
                    simulation.hooks.add_note(run_step.__name__)
                    run_step()
                    simulation.scheduler.advance_time(self._random.choice([0.05, 0.5, 3, 8, 15]))
                    self._stop_acknowledged_phones()
            self._finish_round()
        probes = range(simulation.scenario.genesis.settings.probe_count)
        for round_number in range(1, simulation.last_final_round + 1):
            simulation.clients[0].read_tally(round_number, probes)
        simulation.wait_for_answers(_TIMEOUT_SECONDS)

    @property
    def _servers(self) -> list[int]:
        return list(self._chain.epoch.registry.servers)

    def _list_acknowledged_voters(self) -> set[int]:
        key, clients = (self._round_number, "acknowledged"), self._simulation.clients
        return {peer for peer in self._voters if key in clients[peer].answer_times}

    def _stop_acknowledged_phones(self) -> None:
        nodes = self._simulation.nodes
        voters = self._list_acknowledged_voters()
        self._simulation.stop_peers(peer for peer in voters if nodes[peer].member.is_intermittent)

    def _submit_vote(self) -> None:
        """Stay below the quorum. A server keeps running, and so votes again after a release."""
        peer = self._random.choice(list(self._simulation.registered))
        voters = PeerSet.from_indices({peer, *self._voters})
        if not self._chain.is_sufficient(voters, self._chain.epoch.height):
            self._voters.add(peer)
            self._simulation.clients[peer].submit_vote(self._round_number)

    def _request_removal(self, peer: int) -> None:
        process = self._simulation.nodes[self._random.randint(0, _CONTACT_COUNT - 1)].process
        if process is not None and process.peer.is_ready:
            self._simulation.request_removal(process, [peer])

    def _request_checkpoint(self) -> None:
        self._request_removal(self._chain.epoch.height + _UNUSED_INDEX_OFFSET)

    def _request_abort(self) -> None:
        """Have a cell of this height released, or one of a listed batch."""
        cells: list[tuple[int, int] | None] = [None]
        for height, votes, _ in self._simulation.ledgers.rounds[self._round_number].unsummed:
            cell = self._chain.get_epoch(height).layout.get_cell(min(votes))
            assert cell is not None
            cells.append((height, cell.index))
        self._simulation.request_abort(
            self._random.choice(self._servers), self._random.choice(cells)
        )

    def _delay_folds(self) -> None:
        lost_types = self._simulation.network.lost_types
        lost_types.add(StoreBlob)
        delay = self._random.uniform(5, _MAX_FAULT_SECONDS)
        self._simulation.scheduler.call_later(delay, lost_types.discard, StoreBlob)

    def _join_peer(self) -> None:
        index, is_phone = len(self._simulation.nodes), self._random.random() < 0.6
        self._simulation.add_node(build_member(index, is_intermittent=is_phone)).start_process()

    def _remove_peer(self) -> None:
        peer = self._random.choice(list(self._simulation.registered)[_CONTACT_COUNT:])
        if len(set(self._servers) - self._leaving - {peer}) >= _MIN_SERVER_COUNT:
            self._leaving.add(peer)
            self._request_removal(peer)

    def _wipe_server(self) -> None:
        if not self._has_lost_disk:
            self._has_lost_disk, server = True, self._random.choice(self._servers)
            self._simulation.wipe_peer(server)
            self._simulation.start_peers([server])

    def _draw_servers(self) -> list[int]:
        servers = self._servers
        return self._random.sample(servers, self._random.randint(1, len(servers) // 2 + 1))

    def _restart_servers(self) -> None:
        self._simulation.stop_peers(servers := self._draw_servers())
        self._simulation.start_peers(servers)

    def _cut_off_servers(self) -> None:
        """Often those of one cell, which an abort then releases."""
        cell = self._random.choice(list(self._chain.epoch.layout.cells))
        servers = self._random.choice([self._draw_servers(), list(cell.holders[1:])])
        self._heal_later(self._simulation.cut_off_peers(servers))

    def _cut_links(self) -> None:
        sources, destinations = self._draw_servers(), self._draw_servers()
        cut = Cut(PeerSet.from_indices(sources), PeerSet.from_indices(destinations))
        self._simulation.network.cuts.append(cut)
        self._heal_later(cut)

    def _heal_later(self, cut: Cut) -> None:
        self._simulation.hooks.add_note(str(cut))
        self._simulation.scheduler.call_later(
            self._random.uniform(2, _MAX_FAULT_SECONDS), self._heal_cut, cut
        )

    def _heal_cut(self, cut: Cut) -> None:
        if cut in self._simulation.network.cuts:
            self._simulation.network.remove_cut(cut)

    def _finish_round(self) -> None:
        simulation = self._simulation
        simulation.hooks.add_note("all links are healed")
        for cut in list(simulation.network.cuts):
            simulation.network.remove_cut(cut)
        # An earlier end of the round, after removals, may have met the faults.
        is_open = simulation.last_final_round < self._round_number
        acknowledged = self._list_acknowledged_voters()
        simulation.scheduler.advance_time(self._random.choice([20, 60]))
        is_open &= simulation.last_final_round < self._round_number
        if self._random.random() < 0.5:  # a recovery then directly precedes the `Final`
            self._request_abort()
            self._delay_folds()
        for peer in simulation.nodes.keys() - acknowledged - self._chain.epoch.registry.removed:
            simulation.clients[peer].submit_vote(self._round_number)
        simulation.wait_for_round(self._round_number, _TIMEOUT_SECONDS)
        if is_open:
            self._check_voters(acknowledged)
        simulation.start_peers(simulation.registered)
        wait_for_shares(simulation, _TIMEOUT_SECONDS)
        check_redundancy(simulation)

    def _check_voters(self, acknowledged: set[int]) -> None:
        decisions = [d for d in self._chain.decisions if d.round_number == self._round_number]
        if any(isinstance(d.outcome, Abort) and d.outcome.drops_sum for d in decisions):
            return
        counted = self._simulation.promises.rounds[self._round_number].counted
        if missing := acknowledged.intersection(self._simulation.registered) - counted.keys():
            detail = f"round {self._round_number} omits the votes of {sorted(missing)}"
            raise ViolationError("ledger_recovery", detail)
