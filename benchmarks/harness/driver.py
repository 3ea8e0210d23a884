"""Drives the peers of one host through a workload: the start-up, the rounds and the final reads.

Hosts exchange nothing but the peers' own traffic. Each starts a round once its peers have the
previous labels, and not before the round's time on the schedule, if there is one.
"""

import asyncio
import itertools
import random
import sys
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass

from benchmarks.harness.audit import Auditor
from benchmarks.harness.client import Client
from benchmarks.harness.emulator import EmulatedNetwork
from benchmarks.harness.injector import FaultInjector
from benchmarks.harness.processes import Processes
from benchmarks.harness.recorder import Host
from benchmarks.harness.rounds import Round
from benchmarks.harness.usage import UsageMeter
from benchmarks.harness.variants import REPLACEMENT
from benchmarks.harness.workload import DISK_ACTIONS, PARTITION_ACTIONS, Fault, Workload

SETTLE_SECONDS = 2.0
IDLE_WINDOW_SECONDS = 5.0
PROBE_TIMEOUT_SECONDS = 5.0  # for reads between rounds, which a pause can block
PREMATURE_VOTER_COUNT = 3
MAX_REPEAT_DELAY_SECONDS = 0.5
PREPARATION_SECONDS = 4.0  # on a schedule: for the counters and the requests before a round


@dataclass(frozen=True)
class Schedule:
    host: Host
    time_limit: float  # for the start-up, each round from its last submit, and each kind of read
    start_time: float = 0.0  # of round 1, in Unix time
    round_interval: float = 0.0

    def get_start_time(self, round_number: int) -> float:
        return self.start_time + (round_number - 1) * self.round_interval


class Driver:
    def __init__(
        self,
        workload: Workload,
        schedule: Schedule,
        processes: Processes,
        client: Client,
        network: EmulatedNetwork | None,
    ) -> None:
        self._workload = workload
        self._schedule = schedule
        self._processes = processes
        self._client = client
        self._recorder = client.recorder
        self._network = network
        self._random = random.Random(schedule.host.index)
        self._meter = UsageMeter(processes, client, network)
        self._auditor = Auditor(workload, schedule.host, processes, client)
        self._injector = FaultInjector(
            workload, processes, client, network, self._start_task, self._resubmit_after_fault
        )
        self._rounds: dict[int, Round] = {}
        self._tasks: set[asyncio.Task] = set()
        self._replacement_choices = itertools.cycle([True, False])

    async def run_workload(self) -> None:
        async with asyncio.TaskGroup() as self._task_group:
            self._start_task(self._meter.sample_periodically())
            self._start_task(self._meter.monitor_event_loop())
            if (last_round := await self._run_rounds()) is not None:
                await self._finish_run(last_round)
            for task in self._tasks:
                task.cancel()
        health = self._network.read_health() if self._network else None
        self._recorder.add_event("end", host=self._schedule.host.index, emulator=health)

    async def _run_rounds(self) -> int | None:
        """Return the last final round, or None if the peers have not started."""
        if (last_round := await self._start_peers()) is not None:
            self._injector.resume_changes(last_round + 1)
            while last_round < self._workload.round_count and await self._run_round(last_round + 1):
                last_round += 1
        return last_round

    async def _start_peers(self) -> int | None:
        """Return the last final round, which is 0 unless this program has been restarted."""
        start_time, peers = self._recorder.get_time(), self._injector.list_first_peers()
        self._recorder.mark_fault("begin", "down", self._processes.peers)
        self._start_task(self._processes.start_peers(peers))
        required_peers = set(peers).difference(self._workload.list_peers("remove"))
        waiters = [self._start_task(self._auditor.wait_until_ready(p, 0)) for p in required_peers]
        while not all(task.done() for task in waiters):
            if self._processes.has_failed or self._has_expired(start_time):
                return None
            await asyncio.sleep(0.1)
        self._recorder.add_event("ready", host=self._schedule.host.index, start_time=start_time)
        for learner in self._processes.learners.values():
            self._processes.start_process(learner)
        return max(task.result() for task in waiters)

    async def _run_round(self, number: int) -> bool:
        """Return whether all unaffected peers have served the labels within the time limit."""
        injector, previous = self._injector, self._rounds.get(number - 1)
        current = await self._prepare_round(number, previous)
        lagging_peers = [
            peer
            for peer, process in self._processes.peers.items()
            if previous and previous.label_holders.get(peer) != process.start_count
        ]
        current.start_time = self._recorder.get_time()
        self._rounds[number] = current
        injector.fire_trigger(number, "start")
        self._start_clients(current)
        is_final, sleeping_peers = False, set()
        while not (is_final or self._has_expired(current.start_time + current.last_submit_offset)):
            current.update_triggers()
            await asyncio.sleep(0.05)
            unaffected = injector.find_unaffected_peers()
            if current.label_holders:  # some peer has always just woken, so those are not awaited
                sleeping_peers |= self._workload.intermittent_peers - unaffected
            is_final = bool(unaffected) and (
                unaffected - sleeping_peers <= current.label_holders.keys()
            )
        current.mark_finished()
        late_peers = sorted(unaffected - sleeping_peers - current.label_holders.keys())
        self._record_round(number, current.start_time, is_final, lagging_peers, late_peers)
        reads = self._auditor.plan_record_reads(current, unaffected)
        await self._run_all(reads, PROBE_TIMEOUT_SECONDS)
        if current.has_other_variants and unaffected:  # the tally may expire before the end
            self._start_task(self._auditor.read_identifiers(number, min(unaffected)))
        return is_final

    def _record_round(
        self,
        number: int,
        start_time: float,
        is_final: bool,
        lagging_peers: list[int],
        peers_without_labels: list[int],
    ) -> None:
        self._recorder.add_event(
            "round",
            round=number,
            host=self._schedule.host.index,
            start_time=start_time,
            is_final=is_final,
            lagging_peers=lagging_peers,
            peers_without_labels=peers_without_labels,
        )
        seconds = self._recorder.get_time() - start_time
        print(
            f"round {number}: {'' if is_final else 'not '}final, {seconds:.1f} s", file=sys.stderr
        )

    async def _prepare_round(self, number: int, previous: Round | None) -> Round:
        injector, start_time = self._injector, self._schedule.get_start_time(number)
        current = await asyncio.to_thread(
            Round, number, self._workload, self._processes, self._client, injector
        )
        await injector.take_snapshots(number)
        await self._sleep_until(start_time - PREPARATION_SECONDS)
        for peer in self._list_label_readers(number):
            self._start_task(current.poll_labels(peer, previous))
        peers = sorted(injector.find_unaffected_peers())
        voters = [peer for peer in peers if peer in current.submit_offsets]
        probed_peers = self._random.sample(voters, min(PREMATURE_VOTER_COUNT, len(voters)))
        # Each status request leaves an open connection for the PUT to reuse.
        reads = (self._client.send_request(peer, "status") for peer in peers)
        await self._run_all([current.probe_next_round(probed_peers), *reads], PROBE_TIMEOUT_SECONDS)
        await self._record_usage(number - 1)
        await self._sleep_until(start_time)
        return current

    def _list_label_readers(self, round_number: int) -> Iterable[int]:
        return self._processes.peers

    def _start_clients(self, current: Round) -> None:
        workload, generator = self._workload, self._random
        for peer in generator.sample(list(current.submit_offsets), len(current.submit_offsets)):
            is_probing = generator.random() < workload.extra_request_rate
            self._start_task(current.submit_on_schedule(peer, 0, is_probing))
            if generator.random() < workload.repeat_rate:
                delay = generator.uniform(0, MAX_REPEAT_DELAY_SECONDS)
                self._start_task(current.submit_on_schedule(peer, delay))
            if generator.random() < workload.extra_request_rate:
                self._start_task(current.read_earlier_round(peer))

    def _resubmit_after_fault(self, fault: Fault, peer: int) -> None:
        """Repeat the vote of `peer` in the fault's round and in the current one, if it was due.

        After every second fault of a disk, the vector is a different one.
        """
        is_restart = fault.action not in ("pause", *PARTITION_ACTIONS)
        is_replaced = fault.action in DISK_ACTIONS and next(self._replacement_choices)
        for current in map(self._rounds.__getitem__, {fault.round_number, max(self._rounds)}):
            if peer in current.variants:
                if is_replaced:
                    current.variants[peer] = REPLACEMENT
                is_repeated = self._random.random() < self._workload.repeat_rate
                if is_replaced or is_repeated or (is_restart and not current.is_finished):
                    self._start_task(current.submit_vote(peer))

    async def _finish_run(self, last_round: int) -> None:
        """Undo the faults, then read the final rounds again."""
        auditor, time_limit = self._auditor, self._schedule.time_limit
        await asyncio.sleep(SETTLE_SECONDS)
        await self._sleep_until(self._schedule.get_start_time(last_round + 1) - PREPARATION_SECONDS)
        await self._record_usage(max(self._rounds, default=0))
        if not await self._run_all([self._injector.undo_temporary_faults()], time_limit):
            return  # the checker reports the missing reads
        for learner in self._processes.learners.values():
            self._processes.kill_process(learner)
        peers = sorted(self._injector.find_unaffected_peers())
        label_reads, tally_reads = auditor.plan_reads(peers, last_round)
        await self._run_all(label_reads, time_limit)
        if self._network is not None:
            await asyncio.sleep(SETTLE_SECONDS)
            await self._record_usage("audit")
            await asyncio.sleep(IDLE_WINDOW_SECONDS)
            await self._record_usage("idle")
        for read_tallies in tally_reads:
            if not await self._run_all([read_tallies()], time_limit):
                break
        await self._run_all([auditor.check_host(peers, last_round)], time_limit)
        self._processes.reap_processes()

    async def _record_usage(self, window: int | str) -> None:
        await self._meter.record_window(window, self._injector.find_unaffected_peers())

    async def _sleep_until(self, unix_time: float) -> None:
        await asyncio.sleep(max(0, unix_time - self._recorder.get_time()))

    def _has_expired(self, start_time: float) -> bool:
        return self._recorder.get_time() > start_time + self._schedule.time_limit

    def _start_task(self, coroutine: Coroutine[None, None, object]) -> asyncio.Task:
        task = self._task_group.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _run_all(
        self, coroutines: Iterable[Coroutine[None, None, object]], timeout: float
    ) -> bool:
        """Run `coroutines` concurrently. Return False if some are cancelled after `timeout`."""
        tasks = [self._start_task(coroutine) for coroutine in coroutines]
        pending = (await asyncio.wait(tasks, timeout=timeout))[1] if tasks else set()
        for task in pending:
            task.cancel()
        return not pending
