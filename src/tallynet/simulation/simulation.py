"""One simulated network with its checks, and the operations that scenarios are made of."""

from collections import Counter
from collections.abc import Callable, Iterable
from random import Random

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.reports import InputLost
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.signatures import SignedChange, sign_change
from tallynet.simulation.chain import Chain
from tallynet.simulation.client import Client
from tallynet.simulation.confirmations import ConfirmationChecker
from tallynet.simulation.deletion_checker import DeletionChecker
from tallynet.simulation.invariants import InvariantChecker
from tallynet.simulation.ledger import Ledger
from tallynet.simulation.ledger_checker import LedgerChecker
from tallynet.simulation.list_publisher import ListPublisher
from tallynet.simulation.machine import Machine, MachineClass
from tallynet.simulation.network import Cut, Network
from tallynet.simulation.node import Environment, Hooks, Node, Process
from tallynet.simulation.phone_checker import check_phone_requests
from tallynet.simulation.promises import FinalRound, PromiseChecker
from tallynet.simulation.scenario import OPERATOR_PRIVATE_KEY, Scenario
from tallynet.simulation.schedule import ChoiceLog, Schedule
from tallynet.simulation.scheduler import Scheduler
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError

_LOSS_REPORT_INTERVAL_SECONDS = 1.0
_CONDITION_INTERVAL_SECONDS = 0.25


class Simulation:
    """No process runs at first. Any method that advances the time can raise `ViolationError`."""

    def __init__(
        self,
        scenario: Scenario,
        read_cpu_time: Callable[[int], float] | None = None,
        schedule: Schedule | None = None,
    ) -> None:
        self.scenario = scenario
        self.scheduler = Scheduler()
        self.random = Random(f"run {scenario.seed}")
        self.schedule = schedule or Schedule()
        self._choice_logs: dict[str, ChoiceLog] = {}
        self.hooks = Hooks()
        self.clients: dict[int, Client] = {}
        self._environment = Environment(
            scenario, self.scheduler, self.random, self.hooks, read_cpu_time
        )
        self.nodes = self._environment.nodes
        self._machines = [Machine(self.scheduler, item) for item in scenario.machines]
        self._stopped_marks: Counter[Mark] = Counter()
        self.chain = Chain(self._environment)
        self.ledger = Ledger(self.hooks, self.chain)
        self.invariants = InvariantChecker(self.hooks, self.chain, self.ledger)
        self.confirmations = ConfirmationChecker(self.hooks, self.chain, self.ledger)
        self.ledgers = LedgerChecker(self.chain, self.ledger, self.nodes)
        self.promises = PromiseChecker(self.chain, self.ledgers, self.invariants)
        DeletionChecker(self.hooks, self.chain, self.ledgers, self.promises)
        self.hooks.on_send.append(check_phone_requests)
        self.network = Network(self._environment)
        self.lists = ListPublisher(self._environment, self.chain, self.sign_change)
        self.hooks.on_progress.append(lambda process: self.clients[process.index].schedule_poll())
        self.hooks.on_stop.append(self._handle_stop)
        for member in scenario.genesis.members:
            self.add_node(member)

    @property
    def registered(self) -> PeerSet:
        return self.chain.epoch.registry.indices

    @property
    def last_final_round(self) -> int:
        """By the decisions. That round may still wait for confirmations."""
        return len(self.chain.finals)

    def get_choice_log(self, name: str) -> ChoiceLog:
        """Return the source of the random choices that `schedule` has under `name`."""
        if name not in self._choice_logs:
            choices = self.schedule.logs.setdefault(name, [])
            self._choice_logs[name] = ChoiceLog(self.random, choices)
        return self._choice_logs[name]

    def sign_change(self, change: SignedChange) -> SignedChange:
        return sign_change(change, OPERATOR_PRIVATE_KEY, self.scenario.genesis.compute_digest())

    def add_node(self, member: Member) -> Node:
        """A device that is not in the genesis gets a certificate, and those of earlier ones."""
        contacts = []
        if member.index not in self.chain.get_epoch(BOOTSTRAP_HEIGHT).registry.members:
            member = self.sign_change(member)
            members = (node.member for node in self.nodes.values())
            contacts = [m for m in members if m.signature and not m.is_intermittent]
        machines = self._machines or [Machine(self.scheduler, MachineClass())]
        host = machines[member.index % len(machines)]
        node = self.nodes[member.index] = Node(self._environment, member, host, contacts)
        self.network.add_node(node)
        self.clients[member.index] = Client(node, self.chain, self.promises)
        return node

    def list_processes(self) -> list[Process]:
        return [node.process for node in self.nodes.values() if node.process is not None]

    def start_peers(self, peers: Iterable[int]) -> None:
        for peer in peers:
            self.nodes[peer].start_process()

    def stop_peers(self, peers: Iterable[int]) -> None:
        for peer in peers:
            self.nodes[peer].stop_process()

    def wipe_peer(self, peer: int) -> None:
        self.nodes[peer].replace_storage(Storage(self.chain.reached_heights[peer]))

    def cut_off_peers(self, peers: Iterable[int]) -> Cut:
        """Separate `peers` from all others, including those that join later."""
        side = PeerSet.from_indices(peers)
        cut = Cut(side, PeerSet((1 << 2 * len(self.nodes) + 64) - 1) - side)
        self.network.cuts.append(cut)
        return cut

    def request_removal(self, process: Process, peers: Iterable[int]) -> None:
        """If the phones' server list needs them, it waits for another list, as an operator does."""
        indices = list(peers)
        if not self.lists.prepare_removal(indices):
            self.scheduler.call_later(1, self._repeat_removal_request, process, indices)
            return
        removals = [self.sign_change(Removal(peer, allows_single_server=True)) for peer in indices]
        process.call_peer(process.peer.requests.submit_removals, removals)
        process.request_flush()

    def repeat_refused_removal(self, process: Process, peers: Iterable[int]) -> None:
        """Submit the batch again if it was refused, as an operator does."""
        pending = process.peer.requests.get_status().pending_removals
        if pending is not None and pending.state in ("refused", "withdrawn"):
            self.request_removal(process, peers)

    def request_abort(self, peer: int, batch_cell: tuple[int, int] | None = None) -> None:
        """Have `peer` report a lost vote until the attempt ends, as if its searches had failed.

        With `batch_cell`, a height and a cell index, it reports that listed closed set instead.
        """
        position = (self.chain.epoch.round_number, self.chain.epoch.attempt)

        silent_sources = PeerSet.from_indices([len(self.nodes) + 1_000])  # no poll reaches it

        def send_report() -> None:
            epoch, process = self.chain.epoch, self.nodes[peer].process
            if (epoch.round_number, epoch.attempt) != position:
                return
            cell = epoch.layout.get_cell(peer)
            if process is not None and process.is_active and cell is not None:
                voter = peer if batch_cell is None else None
                report = InputLost(
                    epoch.height, 0, cell.index, voter, silent_sources, batch_cell=batch_cell
                )
                if self.chain.observe_process(process) == epoch.height:
                    process.call_peer(
                        process.peer.handle_message, peer, process.peer.tag_message(report)
                    )
                    process.request_flush()
            self.scheduler.call_later(_LOSS_REPORT_INTERVAL_SECONDS, send_report)

        send_report()

    def reset_counters(self) -> None:
        self.network.message_counts.clear()
        for node in self.nodes.values():
            node.cpu_seconds = 0.0
            self.network.transports[node.index].reset_counters()

    def count_marks(self) -> Counter[Mark]:
        return sum((process.peer.marks for process in self.list_processes()), self._stopped_marks)

    def is_caught_up(self, peer: int) -> bool:
        process = self.nodes[peer].process
        if process is not None and process.phone is not None:
            state = process.phone.phone.state
            confirmed_round = state.last_final_round + state.is_confirmed
            return process.phone.is_ready and confirmed_round >= self.last_final_round
        return (
            process is not None
            and process.peer.is_ready
            and process.peer.requests.read_decision(len(self.chain.decisions)) is not None
        )

    def wait_until(self, condition: Callable[[], bool], timeout: float, description: str) -> None:
        deadline = self.scheduler.now + timeout
        while not condition():
            if self.scheduler.now >= deadline:
                detail = (
                    f"{description} has not happened within {timeout:g} s\n{self._describe_peers()}"
                )
                raise ViolationError("liveness", detail)
            self.scheduler.advance_time(_CONDITION_INTERVAL_SECONDS)

    def wait_for_catch_up(self, peers: Iterable[int], timeout: float) -> None:
        """Peers that are removed in the meantime are exempt."""
        indices = set(peers)
        self.wait_until(
            lambda: all(map(self.is_caught_up, indices - self.chain.epoch.registry.removed)),
            timeout,
            "catch-up",
        )

    def wait_for_round(self, round_number: int, timeout: float) -> FinalRound:
        description = f"round {round_number}"
        self.wait_until(lambda: self.last_final_round >= round_number, timeout, description)
        return self.promises.rounds[round_number]

    def wait_for_answers(self, timeout: float) -> None:
        def is_answered() -> bool:
            return not any(self.clients[peer].is_waiting for peer in self.registered)

        self.wait_until(is_answered, timeout, "an answer to every request")

    def _repeat_removal_request(self, process: Process, peers: list[int]) -> None:
        if process.is_running:
            self.request_removal(process, peers)

    def _handle_stop(self, process: Process) -> None:
        self._stopped_marks += process.peer.marks
        self.clients[process.index].cancel_requests()

    def _describe_peers(self) -> str:
        lines = []
        for process in self.list_processes()[:40]:
            status = process.peer.requests.get_status()
            lines.append(
                f"  peer {status.peer}: {status.state}, height {status.height},"
                f" proposer {status.proposer}, cell {status.cell}, leader {status.cell_leader};"
                f" {status.progress.reason}; {self.clients[status.peer].describe_requests()}"
            )
        return "\n".join(lines)
