"""Drives one shard of the phones, open-loop: no visit waits for another one."""

import asyncio
import gc
import multiprocessing
import resource
import time
from array import array
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.voter_fleet.network import Network, derive_phone_key
from benchmarks.voter_fleet.phone import LightVisit, LoggingApplication, SharedResults
from benchmarks.voter_fleet.platform import UnjitteredRandom, VisitInterruptedError, VisitPlatform
from benchmarks.voter_fleet.population import Population
from benchmarks.voter_fleet.records import (
    OUTCOMES,
    PhoneLog,
    ShardRecord,
    encode_times,
    write_record,
)
from benchmarks.voter_fleet.schedule import FIRST_STAGE, STOP_NAME, compute_stage
from benchmarks.voter_fleet.votes import FleetVotes
from tallynet.phone.failover import Failover, ServerHints
from tallynet.phone.interface import RefusedError
from tallynet.phone.platform import HttpRequest, ServerError
from tallynet.phone.session import Session
from tallynet.phone.state import PhoneState
from tallynet.runtime.event_loop import EventLoop
from tallynet.voter_protocol.bodies import Body, Transfer, encode_body
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import NO_DIGEST, Vote

MAX_ROUND_NUMBER = 2**31 - 1
MAX_QUIET_LAG_SECONDS = 0.5
PROGRESS_SECONDS = 10.0
STARTUP_TIMEOUT_SECONDS = 900.0


class Shard:
    def __init__(self, network: Network, votes: FleetVotes, index: int, count: int) -> None:
        self._network, self._votes, self._index, self._count = network, votes, index, count
        self._plan, self._schedule = network.plan, network.plan.schedule
        self._tls_context = network.create_tls_context()
        self._population = Population(self._plan, index, count)
        self._log = PhoneLog(self._plan, index, count)
        self._results = SharedResults(self._plan, network.server_list, self._log)
        self._random = Random(f"{self._plan.seed} visits {index}")
        self._unjittered_random = UnjitteredRandom(self._random.random())
        self._states: dict[int, PhoneState] = {}
        self._finished_stages: dict[int, int] = {}  # by voter: its last vote or confirmation
        self._last_visit_rounds: dict[int, int] = {}
        self._stage_days: dict[int, float] = {}
        self._visits: dict[int, asyncio.Task] = {}  # by voter, while they run
        self._start_times, self._durations_ms = array("d"), array("I")
        self._outcomes, self._peaks = bytearray(), bytearray()
        self._max_start_lag_seconds = 0.0

    async def run_schedule(self, stop_path: Path) -> ShardRecord:
        async with asyncio.timeout(STARTUP_TIMEOUT_SECONDS):
            await self._wait_for_gateways()
        self._log.start_time, start_cpu_seconds = time.time(), time.process_time()
        async with asyncio.TaskGroup() as tasks:
            reporter = tasks.create_task(self._report_progress())
            for start_time, peak, voter, may_vote in self._iterate_arrivals():
                if stop_path.exists():  # noqa: ASYNC240
                    break
                # One start for each iteration of a busy loop would lower the offered rate.
                if (delay := start_time - time.time()) > 0:
                    await asyncio.sleep(delay)
                lag_seconds = time.time() - start_time
                self._max_start_lag_seconds = max(self._max_start_lag_seconds, lag_seconds)
                if voter is not None and voter not in self._visits:
                    self._visits[voter] = tasks.create_task(
                        self._record_visit(start_time, peak, voter, may_vote)
                    )
            reporter.cancel()
        return self._build_record(time.process_time() - start_cpu_seconds)

    async def _wait_for_gateways(self) -> None:
        """Probe with the last initial phone's vote for a round that is not open."""
        server_list, voter = self._network.server_list, self._plan.initial_voters[-1]
        vote = Vote(server_list.network_id, MAX_ROUND_NUMBER, voter, NO_DIGEST, self._plan.task)
        signed = Signed.sign_statement(vote, voter, derive_phone_key(self._plan.seed, voter))
        body = encode_body(Body(signed=signed, transfer=Transfer(0, 1, NO_DIGEST, 0), payload=b""))
        is_imported = self._schedule.initial_registration == "import"
        expected_codes = (
            "round_not_open",
            "rate_limited",
            *([] if is_imported else ["not_registered"]),
        )
        for server in server_list.servers:
            request = HttpRequest(server.url, "vote", {"list": 1}, body, b"", 5.0)
            while True:
                platform = VisitPlatform(self._tls_context, self._random, Counter(), False)
                try:
                    await platform.send_request(request)
                except ServerError as error:
                    if error.code in expected_codes:
                        break
                finally:
                    platform.close()
                await asyncio.sleep(0.2)

    def _iterate_arrivals(self) -> Iterator[tuple[float, int, int | None, bool]]:
        """Yield a visit's start time, peak number, voter, and whether the phone may vote."""
        schedule, clock, now = self._schedule, self._results.clock, self._log.start_time
        deadline, rate = now + schedule.timeout_seconds, schedule.visits_per_second
        if schedule.initial_registration == "tickets":
            for voter in self._population.initial_voters:
                while self._is_saturated():
                    yield (now := time.time() + 0.01), 0, None, False
                yield (now := now + self._random.expovariate(rate / self._count)), 0, voter, False
        clock.observe_stage(FIRST_STAGE, now)
        while clock.stage < compute_stage(schedule.round_count, False) and time.time() < deadline:
            self._stage_days.setdefault(clock.stage, self._population.day)
            number, rate = 0, schedule.visits_per_second
            if self._is_closing():
                rate = schedule.peak_visits_per_second
            for peak_number, peak in enumerate(schedule.peaks, 1):
                if 0 <= now - clock.get_start_time(peak) < peak.seconds:
                    number, rate = peak_number, peak.factor * schedule.peak_visits_per_second
            if not number:  # a generator that is too slow only slows the virtual clock
                now = max(now, time.time() - MAX_QUIET_LAG_SECONDS)
            if number:
                voter = self._population.select_woken_voter(self._has_work)
            elif self._is_saturated():
                voter = None
            else:
                voter = self._population.select_scheduled_voter(self._has_work)
            yield (now := now + self._random.expovariate(rate / self._count)), number, voter, True

    def _is_saturated(self) -> bool:
        return len(self._visits) * self._count >= self._schedule.max_running_visit_count

    def _is_closing(self) -> bool:
        """Estimate the fleet's votes from those of this shard."""
        round_number, is_decided = divmod(self._results.clock.stage, 2)
        vote_count = self._count * self._log.count_receipts(round_number)
        minimum = self._schedule.closing_vote_share * self._results.registered_count
        return not is_decided and vote_count > minimum

    def _has_work(self, voter: int) -> bool:
        is_finished = self._finished_stages.get(voter, 0) >= self._results.clock.stage
        return not (is_finished or voter in self._visits)

    async def _record_visit(self, start_time: float, peak: int, voter: int, may_vote: bool) -> None:
        position = len(self._start_times)
        self._start_times.append(start_time)
        self._peaks.append(peak)
        self._durations_ms.append(0)
        self._outcomes.append(0)
        if (state := self._states.get(voter)) is None:
            is_imported = self._schedule.initial_registration == "import"
            state = self._states[voter] = PhoneState(
                server_list=self._network.server_list,
                voter=voter,
                is_registered=is_imported and voter in self._population.initial_voters,
            )
        outcome = await self._run_visit(state, may_vote)
        self._durations_ms[position] = max(0, round(1e3 * (time.time() - start_time)))
        self._outcomes[position] = OUTCOMES.index(outcome)
        if outcome in ("voted", "confirmed"):
            stage = compute_stage(state.last_final_round, outcome == "confirmed")
            self._finished_stages[voter] = stage
        self._last_visit_rounds[voter] = self._results.clock.stage // 2
        state.vote_records.clear()
        del self._visits[voter]

    async def _run_visit(self, state: PhoneState, may_vote: bool) -> str:
        schedule, voter, network = self._schedule, state.voter, self._network
        is_unjittered = voter * 2**0.5 % 1 < schedule.unjittered_phone_share
        platform = VisitPlatform(
            self._tls_context,
            self._unjittered_random if is_unjittered else self._random,
            self._log.counts,
            is_interrupted=may_vote and self._random.random() < schedule.interrupted_visit_share,
        )
        session = Session(
            state,
            network.server_list,
            derive_phone_key(self._plan.seed, voter),
            LoggingApplication(self._log, voter),
            Failover(platform, ServerHints(), schedule.visit_timeout_seconds),
            platform,
            ticket=b"" if state.is_registered else network.issue_ticket(voter),
        )
        backlog = schedule.backlog if voter in self._last_visit_rounds else 1
        votes = self._votes if may_vote else None
        visit = LightVisit(session, network, backlog, self._results, votes, self._log)
        try:
            return (await visit.run_steps()).name.lower()
        except VisitInterruptedError:
            return "interrupted"
        except RefusedError as error:
            self._log.add_violation(voter, f"two servers have refused it: {error}")
            return "refused"
        finally:
            platform.close()

    async def _report_progress(self) -> None:
        while self._index == 0:
            position = len(self._start_times)
            await asyncio.sleep(PROGRESS_SECONDS)
            round_number, is_decided = divmod(self._results.clock.stage, 2)
            durations_ms = self._durations_ms[position:] or [0]
            errors = {k[6:]: n for k, n in self._log.counts.items() if k.startswith("error.")}
            print(
                f"{time.time() - self._log.start_time:4.0f} s, day {self._population.day:.2f}, "
                f"round {round_number} {'confirming' if is_decided else 'voting'}; shard 0: "
                f"{len(self._start_times)} visits, {len(self._visits)} running, "
                f"p99 {np.quantile(durations_ms, 0.99) / 1e3:.2f} s, errors {errors}",
                flush=True,
            )

    def _build_record(self, cpu_seconds: float) -> ShardRecord:
        log, population = self._log, self._population
        log.counts.update(installs=population.install_count, uninstalls=population.uninstall_count)
        phone_count = len(population.initial_voters) + population.install_count
        voters = population.initial_voters.start + self._count * np.arange(phone_count)
        return ShardRecord(
            plan=self._plan,
            shard=self._index,
            shard_count=self._count,
            start_time=log.start_time,
            end_time=time.time(),
            cpu_seconds=cpu_seconds,
            day_count=population.day,
            stage_days=self._stage_days,
            counts=dict(log.counts),
            violations=log.violations,
            results=list(log.results.items()),
            rounds=log.build_rounds(phone_count),
            last_visit_rounds=np.array([self._last_visit_rounds.get(v, 0) for v in voters], "u2"),
            visit_delays_ms=encode_times(self._start_times, log.start_time),
            visit_durations_ms=np.array(self._durations_ms, np.uint32),
            visit_outcomes=np.array(self._outcomes, np.uint8),
            visit_peaks=np.array(self._peaks, np.uint8),
            max_start_lag_seconds=self._max_start_lag_seconds,
        )


def drive_shard(network: Network, votes: FleetVotes, index: int, count: int, output: Path) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    shard = Shard(network, votes, index, count)
    gc.freeze()
    with asyncio.Runner(loop_factory=EventLoop) as runner:
        write_record(
            output / f"shard-{index}.record", runner.run(shard.run_schedule(output / STOP_NAME))
        )


def start_shards(
    network: Network, votes: FleetVotes, indices: range, count: int, output: Path
) -> list[multiprocessing.Process]:
    """Fork a process for each, so that they share the memory of `votes`."""
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=drive_shard, args=(network, votes, i, count, output), daemon=True)
        for i in indices
    ]
    for process in processes:
        process.start()
    return processes
