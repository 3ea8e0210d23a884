"""Starts a simulated fleet and runs its rounds."""

import gc
from collections.abc import Callable
from dataclasses import replace
from random import Random

from tallynet.protocol.genesis import Genesis
from tallynet.protocol.interface import Table, WriteBatch
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.network import Network
from tallynet.simulation.node import Environment, Hooks, Node, Process
from tallynet.simulation.scenario import Scenario
from tallynet.simulation.sizing import schedule
from tallynet.simulation.sizing.checks import check_round
from tallynet.simulation.sizing.client import Client, ClientRound
from tallynet.simulation.sizing.cpu import CpuMeter
from tallynet.simulation.sizing.injector import Injector
from tallynet.simulation.sizing.milestones import Milestones
from tallynet.simulation.sizing.model import FleetModel, VoteGenerator
from tallynet.simulation.sizing.report import Observation, RoundReport, build_report
from tallynet.simulation.sizing.scheduler import BucketScheduler
from tallynet.simulation.sizing.sharing import share_results
from tallynet.simulation.sizing.trace import Tracer
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vector import compute_vector_digest

# The time between two rounds. Its traffic prepares the next round, and counts for the earlier one.
IDLE_SECONDS = 5.0
TIMEOUT_SECONDS = 600.0
_CONDITION_INTERVAL_SECONDS = 0.1


def simulate_fleet(
    model: FleetModel,
    generate_vote: VoteGenerator,
    on_report: Callable[[RoundReport], None],
    tracer: Tracer | None = None,
) -> None:
    """Call `on_report` after each round. Raise `ViolationError` if a round is wrong or stalls."""
    meter, was_collecting = CpuMeter(), gc.isenabled()
    gc.disable()  # a collection traverses all peers, and would be charged to the one that runs
    try:
        with share_results(meter):
            fleet = _Fleet(model, meter, generate_vote, tracer)
            for round_number in range(1, model.round_count + 1):
                on_report(fleet.run_round(round_number))
    finally:
        if was_collecting:
            gc.enable()


class _Fleet:
    def __init__(
        self,
        model: FleetModel,
        meter: CpuMeter,
        generate_vote: VoteGenerator,
        tracer: Tracer | None,
    ) -> None:
        self._model = model
        self._generate_vote = generate_vote
        # The schedule has its own generator, so that it is the same for any protocol.
        self._random = random = Random(model.seed)
        self._scheduler = BucketScheduler()
        links = schedule.assign_links(model, random)
        members = schedule.build_members(model, links, random)
        scenario = Scenario(
            seed=model.seed,
            genesis=Genesis(model.settings, b"", members),
            links=tuple(links),
            packet_loss_rate=model.packet_loss_percent / 100,
            max_latency_seconds=0,
            min_sync_seconds=model.sync_seconds,
            max_sync_seconds=model.sync_seconds,
            cpu_scale=model.cpu_scale,
            is_encoded=False,
        )
        hooks, self._meter, self._tracer = Hooks(), meter, tracer
        run_seed = random.getrandbits(128 * model.peer_count)
        environment = Environment(scenario, self._scheduler, Random(run_seed), hooks)
        if model.cpu_scale:
            environment = replace(environment, read_cpu_time=meter.read_peer_time)
        self._network = Network(environment, is_counting_types=True)
        self._nodes = [Node(environment, member) for member in members]
        self._applications = [Client(node, tracer, self._count_answer) for node in self._nodes]
        self._milestones = Milestones(self._scheduler, hooks)
        self._shared_rows: dict[bytes, bytes] = {}
        hooks.on_write.append(self._share_rows)
        hooks.on_progress.append(lambda process: self._applications[process.index].request_poll())
        if tracer is not None:
            tracer.attach_hooks(hooks)
        for node in self._nodes:
            self._network.add_node(node)
            self._scheduler.call_later(0, node.start_process)
        self._injector = Injector(self._network, self._nodes)
        self._offline_peers: dict[
            int, list[int]
        ] = {}  # each with the peers that it had connections to
        self._clients: dict[int, ClientRound] = {}
        self._unanswered: set[int] = set()
        self._acknowledged_count = 0
        self._wait_for_processes(lambda process: process.peer.is_ready, "the start-up")
        self._scheduler.advance_time(IDLE_SECONDS)

    def run_round(self, round_number: int) -> RoundReport:
        model, injector, scheduler = self._model, self._injector, self._scheduler
        self._release_memory()
        for node in self._nodes:
            node.cpu_seconds = 0.0
            self._network.transports[node.index].reset_counters()
        scheduler.advance_time(dict(model.round_delays).get(round_number, 0.0))
        self._apply_churn(round_number)
        start_time = scheduler.now
        self._start_round(round_number)
        clients = self._clients
        self._wait_for_processes(
            lambda process: clients[process.index].labels is not None,
            f"round {round_number}",
            TIMEOUT_SECONDS + model.voting_seconds,
        )
        injector.trigger_faults(100)
        observation = Observation(
            start_time,
            scheduler.now,
            injector.last_recovery_time,
            clients,
            set(injector.disturbed),
            injector.affected | injector.isolated,
        )
        scheduler.advance_time(IDLE_SECONDS)

        processes = (node.process for node in self._nodes if node.process is not None)
        reader = next(p.peer for p in processes if p.peer.last_final_round >= round_number)
        record = reader.requests.get_record(round_number)
        assert record is not None
        check_round(clients, record.participants, record.attempt)
        present = sorted(clients.keys() - injector.lost)
        return build_report(
            record,
            observation,
            {peer: self._network.transports[peer] for peer in present},
            [self._nodes[peer].cpu_seconds for peer in present],
            self._milestones.get_times(round_number, record.height),
        )

    def _start_round(self, round_number: int) -> None:
        model, injector, now = self._model, self._injector, self._scheduler.now
        pool_size = min(model.vote_pool_size, model.peer_count)
        vectors = [self._generate_vote(round_number, index) for index in range(pool_size)]
        votes = [Vote(vector, compute_vector_digest(vector)) for vector in vectors]
        voters = sorted(set(range(model.peer_count)) - self._offline_peers.keys() - injector.lost)
        times = schedule.draw_submit_times(model, voters, self._random)
        faults = schedule.draw_faults(model, round_number, times, injector.isolated, self._random)
        injector.start_round(faults)
        self._clients = {
            peer: ClientRound(round_number, votes[peer % pool_size], now + offset)
            for peer, offset in times.items()
        }
        self._unanswered, self._acknowledged_count = set(voters), 0
        if (tracer := self._tracer) is not None:
            tracer.round_number, tracer.origin_time = round_number, now + model.voting_seconds
        for peer, client in self._clients.items():
            self._applications[peer].start_round(client)

    def _apply_churn(self, round_number: int) -> None:
        """Exchange the sleeping devices, and wait until the others have caught up."""
        if count := int(self._model.peer_count * self._model.churn_percent / 100):
            candidates = sorted(set(range(self._model.peer_count)) - self._injector.affected)
            peers = set(self._random.sample(candidates, count))
            for peer in sorted(peers ^ self._offline_peers.keys()):
                if (process := self._nodes[peer].process) is not None:
                    (self._suspend_process if peer in peers else self._resume_process)(process)
            self._wait_for_processes(
                lambda process: process.peer.last_final_round == round_number - 1, "the catch-up"
            )
            self._scheduler.advance_time(IDLE_SECONDS)

    def _suspend_process(self, process: Process) -> None:
        transport = self._network.transports[process.index]
        self._offline_peers[process.index] = transport.list_connected_peers()
        transport.is_silent = self._model.is_churn_silent
        transport.stop()
        process.pause()

    def _resume_process(self, process: Process) -> None:
        self._network.transports[process.index].start(process)
        for remote in self._offline_peers.pop(process.index, ()):
            process.report_failure(remote)
        process.resume()

    def _share_rows(self, _: Process, batch: WriteBatch) -> None:
        """Store the equal rows of different disks as one object."""
        for key, value in batch.rows.items():
            if key.table is not Table.FRAGMENT:
                batch.rows[key] = self._shared_rows.setdefault(value, value)

    def _count_answer(self, peer: int, client: ClientRound) -> None:
        """100% is reached once every peer without a fault has an answer."""
        if self._clients.get(peer) is client:
            self._unanswered.discard(peer)
            self._acknowledged_count += client.acknowledgement_time is not None
            is_complete = self._unanswered <= self._injector.affected
            percent = 100 * self._acknowledged_count / len(self._clients)
            self._injector.trigger_faults(100 if is_complete else percent)

    def _wait_for_processes(
        self, is_done: Callable[[Process], bool], description: str, timeout: float = TIMEOUT_SECONDS
    ) -> None:
        """Run until some peer is done, and every one that is awake and has no fault."""
        deadline = self._scheduler.now + timeout
        absent = self._offline_peers.keys() | self._injector.lost
        pending = [node for node in self._nodes if node.index not in absent]
        peer_count = len(pending)
        while True:
            self._scheduler.advance_time(_CONDITION_INTERVAL_SECONDS)
            pending = [node for node in pending if not (node.process and is_done(node.process))]
            late = next((n for n in pending if n.index not in self._injector.affected), None)
            if late is None and len(pending) < peer_count:
                return
            if self._scheduler.now >= deadline:
                late = late or pending[0]
                reason = (
                    late.process.peer.requests.get_status().progress.reason
                    if late.process
                    else "down"
                )
                raise ViolationError(
                    "liveness",
                    f"{description} has not ended after {timeout:g} simulated seconds;"
                    f" peer {late.index}: {reason}",
                )

    def _release_memory(self) -> None:
        self._shared_rows.clear()
        self._meter.clear_round_caches()
        gc.collect()
