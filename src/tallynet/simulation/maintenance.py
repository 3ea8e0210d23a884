"""A run in which an operator follows the documented procedures, and nothing else fails.

Together, the steps exceed every bound on lost disks. But each waits for the status that allows the
next, so no vote and no retained tally may be lost.
"""

from tallynet.simulation.node import Node
from tallynet.simulation.redundancy import check_redundancy, needs_offline_server, wait_for_shares
from tallynet.simulation.scenario import build_member
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError

_RESUBMISSION_INTERVAL_SECONDS = 20.0
_STEP_TIMEOUT_SECONDS = 150.0
_CONTACT_COUNT = 2  # a simulated device knows only the genesis, so its first peers must stay
# From this size of a fleet or cell, a quorum remains with one peer offline, one wiped and
# all others restarted.
_MIN_PEER_COUNT_WITH_OFFLINE_VOTER = 7
_MAX_DISK_COUNT = 8


class Maintenance:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._random = simulation.get_choice_log("maintenance")
        self._backups: dict[int, Storage] = {}

    def run_scenario(self) -> None:
        simulation = self._simulation
        simulation.wait_for_catch_up(simulation.nodes, _STEP_TIMEOUT_SECONDS)
        self._backups = {i: node.storage.copy_contents() for i, node in simulation.nodes.items()}
        self._run_round()
        steps = [self._replace_disks, self._replace_peers, self._start_short_lived_devices]
        for step in self._random.choices(steps, [3, 2, 1], k=simulation.scenario.round_count):
            voter = self._draw_peers(1)[0]
            simulation.clients[voter].submit_vote(simulation.last_final_round + 1)
            simulation.wait_for_answers(_STEP_TIMEOUT_SECONDS)
            cell_size = simulation.scenario.genesis.settings.holders_per_cell
            if min(len(simulation.registered), cell_size) >= _MIN_PEER_COUNT_WITH_OFFLINE_VOTER:
                simulation.stop_peers([voter])
            step()
            self._run_round(expected_voter=voter)
        probes = range(simulation.scenario.genesis.settings.probe_count)
        for round_number in range(1, simulation.last_final_round + 1):
            client = simulation.clients[self._random.choice(list(simulation.registered))]
            client.read_round(round_number)
            client.read_tally(round_number, probes)
        simulation.wait_for_answers(_STEP_TIMEOUT_SECONDS)

    def _run_round(self, expected_voter: int | None = None) -> None:
        simulation, round_number = self._simulation, self._simulation.last_final_round + 1
        for peer in self._list_running_peers():
            if peer != expected_voter:
                simulation.clients[peer].submit_vote(round_number)
        counted = simulation.wait_for_round(round_number, _STEP_TIMEOUT_SECONDS).counted
        if expected_voter in list(simulation.registered) and expected_voter not in counted:
            detail = f"round {round_number} lacks the acknowledged vote of peer {expected_voter}"
            raise ViolationError("maintenance", detail)
        simulation.start_peers(simulation.registered)
        simulation.wait_for_catch_up(simulation.registered, _STEP_TIMEOUT_SECONDS)
        wait_for_shares(simulation, _STEP_TIMEOUT_SECONDS)
        check_redundancy(simulation)

    def _replace_disks(self) -> None:
        simulation, peers = self._simulation, self._list_running_peers()
        wipe_probability = self._random.choice([0, 0.5, 1])
        for peer in self._random.sample(peers, min(len(peers), _MAX_DISK_COUNT)):
            if peer in self._backups and self._random.random() >= wipe_probability:
                simulation.hooks.add_note(f"peer {peer} is restored from its backup")
                simulation.nodes[peer].replace_storage(self._backups[peer].copy_contents())
            else:
                simulation.hooks.add_note(f"peer {peer} gets an empty disk")
                simulation.wipe_peer(peer)
            simulation.start_peers([peer])
            self._wait_for_repair(simulation.nodes[peer])

    def _replace_peers(self) -> None:
        simulation = self._simulation
        old_peers = self._draw_peers(self._random.randint(1, _MAX_DISK_COUNT))
        simulation.wait_for_catch_up(self._start_devices(len(old_peers)), _STEP_TIMEOUT_SECONDS)
        process = simulation.nodes[0].process
        assert process is not None
        simulation.request_removal(process, old_peers)

        def repeat_removal() -> None:
            if set(old_peers).intersection(simulation.registered):
                simulation.repeat_refused_removal(process, old_peers)
                simulation.scheduler.call_later(_RESUBMISSION_INTERVAL_SECONDS, repeat_removal)

        repeat_removal()
        simulation.wait_until(
            lambda: not set(old_peers).intersection(simulation.registered),
            _STEP_TIMEOUT_SECONDS,
            f"the removal of {old_peers}",
        )
        simulation.wait_for_catch_up(self._list_running_peers(), _STEP_TIMEOUT_SECONDS)
        simulation.stop_peers(old_peers)

    def _start_short_lived_devices(self) -> None:
        devices = self._start_devices(len(self._simulation.registered))
        self._simulation.scheduler.advance_time(self._random.uniform(0, 1.5))
        self._simulation.stop_peers(devices)
        self._simulation.scheduler.advance_time(self._random.uniform(0, 80))

    def _start_devices(self, count: int) -> range:
        devices = range(len(self._simulation.nodes), len(self._simulation.nodes) + count)
        for index in devices:
            self._simulation.add_node(build_member(index)).start_process()
        return devices

    def _wait_for_repair(self, node: Node) -> None:
        """The status may name only a round that needs the offline voter's disk, which is kept."""

        def is_repaired() -> bool:
            assert node.process is not None
            requests = node.process.peer.requests
            round_number = requests.get_status().first_missing_round
            return round_number is None or (
                requests.find_unrepaired_round() is None
                and needs_offline_server(self._simulation, round_number)
            )

        description = f"the repair of peer {node.index}"
        self._simulation.wait_until(is_repaired, _STEP_TIMEOUT_SECONDS, description)

    def _list_running_peers(self) -> list[int]:
        nodes = self._simulation.nodes
        return [peer for peer in self._simulation.registered if nodes[peer].process is not None]

    def _draw_peers(self, count: int) -> list[int]:
        peers = [peer for peer in self._list_running_peers() if peer >= _CONTACT_COUNT]
        return self._random.sample(peers, min(count, len(peers)))
