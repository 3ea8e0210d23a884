"""`tallynet simulate`."""

import os
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import click

from tallynet.protocol.environment.marks import Mark
from tallynet.simulation.runner import RunResult, run_scenario, run_seeds
from tallynet.simulation.scenario import generate_scenario
from tallynet.simulation.stored_runs import StoredRun, read_run, write_run


@click.command("simulate")
@click.option("--seed", "first_seed", type=click.IntRange(min=0), default=0, help="The first seed.")
@click.option(
    "--count", "seed_count", type=click.IntRange(min=1), default=1, help="The number of seeds."
)
@click.option(
    "--processes",
    "process_count",
    type=click.IntRange(min=1),
    default=os.cpu_count() or 1,
    show_default="one for each core",
    help="The number of seeds that run at once.",
)
@click.option("--trace", is_flag=True, help="Print every message, fsync and fault of one seed.")
@click.option(
    "--record",
    "record_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the scenario and the fault schedule of one seed to this file.",
)
@click.option(
    "--replay",
    "replay_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Run the scenario and the faults of a file of --record, instead of a seed.",
)
def run_simulations(
    first_seed: int,
    seed_count: int,
    process_count: int,
    trace: bool,
    record_path: Path | None,
    replay_path: Path | None,
) -> None:
    """Run the protocol under simulated faults, and check its promises and invariants.

    A seed determines a whole run. The exit status is 1 if any seed fails.

    To size a fleet (round time, bytes and connections), run `tallynet simulate-fleet`.
    """
    if seed_count > 1:
        for name, value in {"trace": trace, "record": record_path, "replay": replay_path}.items():
            if value:
                raise click.UsageError(f"--{name} needs a single seed; --count is {seed_count}")
        runs: Iterable[RunResult] = run_seeds(
            range(first_seed, first_seed + seed_count), process_count
        )
    else:
        runs = [_run_single_scenario(first_seed, trace, record_path, replay_path)]
    results = _collect_results(runs, replay_path)
    _print_marks(sum((result.marks for result in results), Counter[Mark]()))
    peer_counts = [result.peer_count for result in results]
    failure_count = sum(result.failure is not None for result in results)
    click.echo(
        f"{len(results)} seeds, {failure_count} failed;"
        f" {min(peer_counts)} to {max(peer_counts)} peers,"
        f" {sum(result.final_round_count for result in results)} final rounds,"
        f" {sum(result.event_count for result in results)} events,"
        f" {sum(result.virtual_seconds for result in results):.0f} simulated seconds"
    )
    if failure_count:
        raise SystemExit(1)


def _run_single_scenario(
    seed: int, trace: bool, record_path: Path | None, replay_path: Path | None
) -> RunResult:
    try:
        scenario, schedule = (
            read_run(replay_path) if replay_path else (generate_scenario(seed), None)
        )
    except ValueError as error:
        raise click.BadParameter(str(error), param_hint="--replay") from error
    result = run_scenario(scenario, click.echo if trace else None, schedule)
    if record_path is not None:
        write_run(record_path, StoredRun(scenario, result.schedule))
    return result


def _collect_results(results: Iterable[RunResult], replay_path: Path | None) -> list[RunResult]:
    """Print each failure as soon as its run ends."""
    collected = []
    for result in results:
        collected.append(result)
        if result.failure is not None:
            option = f"--replay {replay_path}" if replay_path else f"--seed {result.seed}"
            click.echo(
                f"FAILED seed {result.seed} ({result.peer_count} peers)"
                f" at {result.virtual_seconds:.3f} s: {result.failure.detail.rstrip()}\n"
                f"Replay: tallynet simulate {option} --trace"
            )
    return collected


def _print_marks(marks: Counter[Mark]) -> None:
    click.echo("Recovery branches:")
    for mark in Mark:
        if marks[mark]:
            click.echo(f"{marks[mark]:12} {mark.name}")
    if missing := [mark.name for mark in Mark if not marks[mark]]:
        click.echo(f"Never ran: {', '.join(missing)}")
