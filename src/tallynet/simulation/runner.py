"""Runs seeds, in this process or in several."""

import traceback
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from multiprocessing import get_context

from tallynet.protocol.environment.marks import Mark
from tallynet.simulation.phases import Phases
from tallynet.simulation.scenario import Scenario, generate_scenario
from tallynet.simulation.schedule import Schedule
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.trace import attach_trace
from tallynet.simulation.violation import ViolationError


@dataclass(frozen=True)
class Failure:
    check: str  # the name of the violated check, or "exception"
    detail: str


@dataclass(frozen=True)
class RunResult:
    seed: int
    peer_count: int
    final_round_count: int
    event_count: int
    virtual_seconds: float
    marks: Counter[Mark]
    failure: Failure | None
    schedule: Schedule


def run_seed(seed: int, write_trace_line: Callable[[str], None] | None = None) -> RunResult:
    return run_scenario(generate_scenario(seed), write_trace_line)


def run_scenario(
    scenario: Scenario,
    write_trace_line: Callable[[str], None] | None = None,
    schedule: Schedule | None = None,
) -> RunResult:
    """With `schedule`, inject its faults instead of drawing new ones."""
    simulation = Simulation(scenario, schedule=schedule)
    if write_trace_line is not None:
        attach_trace(simulation, write_trace_line)
    failure = None
    try:
        Phases(simulation).run_scenario()
    except ViolationError as error:
        failure = Failure(error.check, str(error))
    except BrokenPipeError:
        raise  # the reader of the trace has exited
    except Exception:
        failure = Failure("exception", traceback.format_exc())
    return RunResult(
        scenario.seed,
        len(simulation.scenario.genesis.members),
        simulation.last_final_round,
        simulation.scheduler.event_count,
        simulation.scheduler.now,
        simulation.count_marks(),
        failure,
        simulation.schedule,
    )


def run_seeds(seeds: Sequence[int], process_count: int) -> Iterator[RunResult]:
    """Yield the results in the order in which the runs finish."""
    if min(process_count, len(seeds)) == 1:
        yield from map(run_seed, seeds)
        return
    with get_context("spawn").Pool(min(process_count, len(seeds))) as pool:
        yield from pool.imap_unordered(run_seed, seeds)
