"""Runs the rounds of a fleet in a `Simulation`, whose checks all apply."""

import gc
from collections.abc import Callable, Collection
from math import inf
from random import Random

from tallynet.protocol.interface import Table, WriteBatch
from tallynet.simulation.client import LABELS
from tallynet.simulation.node import Process
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.sizing import schedule
from tallynet.simulation.sizing.model import FleetModel, VoteGenerator
from tallynet.simulation.sizing.outages import Outages
from tallynet.simulation.sizing.report import Milestones, Round, RoundReport
from tallynet.simulation.sizing.sharing import CpuMeter, share_results
from tallynet.simulation.trace import Event, Tracer

TIMEOUT_SECONDS = 600.0


def simulate_fleet(
    model: FleetModel,
    generate_vote: VoteGenerator,
    on_report: Callable[[RoundReport], None],
    write_trace_line: Callable[[str], object] | None = None,
) -> None:
    """Call `on_report` after each round. Raise `ViolationError` if a round is wrong or stalls.

    A report has a critical path only if `write_trace_line` is given.
    """
    meter = CpuMeter()
    gc.disable()  # a collection traverses all peers, and would be charged to the one that runs
    try:
        with share_results(meter):
            fleet = _Fleet(model, meter, generate_vote, write_trace_line)
            for round_number in range(1, model.round_count + 1):
                on_report(fleet.run_round(round_number))
    finally:
        gc.enable()


class _Fleet:
    def __init__(
        self,
        model: FleetModel,
        meter: CpuMeter,
        generate_vote: VoteGenerator,
        write_trace_line: Callable[[str], object] | None,
    ) -> None:
        self._model = model
        self._meter = meter
        self._generate_vote = generate_vote
        # The schedule has its own generator, so that it is the same for any protocol.
        self._random = Random(model.seed)
        scenario = schedule.build_scenario(model, self._random)
        read_cpu_time = meter.read_time if model.cpu_scale else None
        simulation = self._simulation = Simulation(scenario, read_cpu_time)
        self._scheduler, hooks = simulation.scheduler, simulation.hooks
        self._outages, self._milestones = Outages(simulation), Milestones(simulation)
        self._sleeping_peers: set[int] = set()
        self._shared_rows: dict[bytes, bytes] = {}
        self._round = Round(0, 0.0, {})
        self._unanswered: set[int] = set()  # the peers whose vote in that round has no answer
        self._tracer = None
        if write_trace_line is not None:
            self._tracer = Tracer(simulation, lambda e: write_trace_line(self._format_event(e)))
        simulation.network.is_counting_types = True
        hooks.on_write.append(self._share_rows)
        hooks.on_answer.append(self._count_answer)
        hooks.on_start.append(lambda process: self._repeat_requests(process.index))
        simulation.start_peers(simulation.nodes)
        self._wait_for_peers(simulation.nodes, simulation.is_caught_up, "the start-up")
        self._scheduler.advance_time(self._model.idle_seconds)

    def run_round(self, round_number: int) -> RoundReport:
        simulation, outages = self._simulation, self._outages
        self._shared_rows.clear()
        self._meter.clear_round_caches()
        gc.collect()
        simulation.reset_counters()
        self._scheduler.advance_time(dict(self._model.round_delays).get(round_number, 0.0))
        self._apply_churn()
        current = self._round = self._start_round(round_number)
        self._wait_for_peers(
            current.submit_times,
            lambda peer: (round_number, LABELS) in simulation.clients[peer].answer_times,
            f"round {round_number}",
        )
        outages.trigger_outages(100)
        start_time, current.end_time = current.start_time, self._scheduler.now
        current.disturbed = outages.find_affected(start_time)
        current.restarted = current.disturbed - outages.find_affected(current.end_time)
        current.restarted -= outages.find_affected(start_time, ["partition"])
        current.milestones = times = self._milestones.get_times(round_number)
        if recoveries := [t for t in outages.end_times if start_time < t < times["chosen"]]:
            current.milestones = {"last recovery": recoveries[-1], **times}
        self._scheduler.advance_time(self._model.idle_seconds)
        current.lost = outages.find_affected(inf)
        for process in simulation.list_processes():
            process.complete_step()
        reader = next(p for p in simulation.list_processes() if simulation.is_caught_up(p.index))
        record = reader.peer.requests.get_record(round_number)
        simulation.promises.check_record(reader, round_number, record)
        return RoundReport(simulation, current, self._tracer)

    def _start_round(self, round_number: int) -> Round:
        model, clients, outages = self._model, self._simulation.clients, self._outages
        random, now = self._random, self._scheduler.now
        pool_size = min(model.vote_pool_size, model.peer_count)
        vectors = [self._generate_vote(round_number, index) for index in range(pool_size)]
        voters = sorted(clients.keys() - self._sleeping_peers - outages.find_affected(inf))
        offsets = schedule.draw_submit_times(model, voters, random)
        excluded = outages.find_affected(self._round.start_time, ["partition"])
        outages.pending = schedule.draw_outages(model, round_number, offsets, excluded, random)
        outages.trigger_outages(0)
        self._unanswered = set(voters)
        for peer, offset in offsets.items():
            clients[peer].votes.pop(round_number - 2, None)  # to free its memory
            clients[peer].set_vector(round_number, vectors[peer % pool_size])
            clients[peer].read_labels(round_number)
            self._scheduler.call_later(offset, self._submit_vote, peer, round_number)
        return Round(round_number, now, {peer: now + offset for peer, offset in offsets.items()})

    def _submit_vote(self, peer: int, round_number: int) -> None:
        self._simulation.clients[peer].submit_vote(round_number)
        if self._tracer and (process := self._simulation.nodes[peer].process):
            self._tracer.record_event(process, "submit", None)

    def _repeat_requests(self, peer: int) -> None:
        """The requests of a client end with its peer's process."""
        if peer in self._round.submit_times:
            self._simulation.clients[peer].read_labels(self._round.number)
            if peer in self._unanswered and self._round.submit_times[peer] <= self._scheduler.now:
                self._submit_vote(peer, self._round.number)

    def _count_answer(self, process: Process, round_number: int, answer: str) -> None:
        """100% is reached once every peer without a fault has an answer to its vote."""
        if round_number == self._round.number and answer != LABELS:
            self._unanswered.discard(process.index)
            if self._outages.pending:
                is_complete = self._unanswered <= self._outages.find_affected(self._scheduler.now)
                share = 1 - len(self._unanswered) / len(self._round.submit_times)
                self._outages.trigger_outages(100 if is_complete else 100 * share)

    def _apply_churn(self) -> None:
        """Exchange the sleeping devices, and wait until the others have caught up."""
        model, simulation = self._model, self._simulation
        if count := int(model.peer_count * model.churn_percent / 100):
            candidates = simulation.nodes.keys() - self._outages.find_affected(self._scheduler.now)
            peers = set(self._random.sample(sorted(candidates), count))
            for process in simulation.list_processes():
                transport = simulation.network.transports[process.index]
                if process.index in peers:
                    process.pause()
                    transport.suspend(model.is_churn_silent)
                elif process.index in self._sleeping_peers:
                    transport.start(process)
                    process.resume()
            self._sleeping_peers = peers
            self._wait_for_peers(candidates - peers, simulation.is_caught_up, "the catch-up")
            self._scheduler.advance_time(self._model.idle_seconds)

    def _wait_for_peers(
        self, peers: Collection[int], is_done: Callable[[int], bool], description: str
    ) -> None:
        """Run until some peer is done, and every one that has no fault."""

        def is_complete() -> bool:
            affected = self._outages.find_affected(self._scheduler.now)
            return all(p in affected or is_done(p) for p in peers) and any(map(is_done, peers))

        timeout = TIMEOUT_SECONDS + self._model.voting_seconds
        self._simulation.wait_until(is_complete, timeout, description)

    def _share_rows(self, _: Process, batch: WriteBatch) -> None:
        """Store the equal rows of different disks as one object."""
        for key, value in batch.rows.items():
            if key.table is not Table.FRAGMENT:
                batch.rows[key] = self._shared_rows.setdefault(value, value)

    def _format_event(self, event: Event) -> str:
        offset = event.time - self._round.start_time - self._model.voting_seconds
        return f"{self._round.number}\t{offset:.4f}\t{event.peer}\t{event.description}\n"
