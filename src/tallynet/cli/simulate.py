"""`tallynet simulate`."""

import os
from collections import Counter
from collections.abc import Iterable

import click

from tallynet.protocol.environment.marks import Mark
from tallynet.simulation.runner import RunResult, run_seed, run_seeds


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
def run_simulations(first_seed: int, seed_count: int, process_count: int, trace: bool) -> None:
    """Run the protocol under simulated faults, and check its promises and invariants.

    A seed determines a whole run. The exit status is 1 if any seed fails.

    To size a fleet (round time, bytes and connections), run `tallynet simulate-fleet`.
    """
    if trace and seed_count > 1:
        raise click.UsageError(f"--trace needs a single seed; --count is {seed_count}")
    seeds = range(first_seed, first_seed + seed_count)
    results = _collect_results(
        [run_seed(first_seed, click.echo)] if trace else run_seeds(seeds, process_count)
    )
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


def _collect_results(results: Iterable[RunResult]) -> list[RunResult]:
    """Print each failure as soon as its run ends."""
    collected = []
    for result in results:
        collected.append(result)
        if result.failure is not None:
            click.echo(
                f"FAILED seed {result.seed} ({result.peer_count} peers)"
                f" at {result.virtual_seconds:.3f} s: {result.failure.detail.rstrip()}\n"
                f"Replay: tallynet simulate --seed {result.seed} --trace"
            )
    return collected


def _print_marks(marks: Counter[Mark]) -> None:
    click.echo("Recovery branches:")
    for mark in Mark:
        if marks[mark]:
            click.echo(f"{marks[mark]:12} {mark.name}")
    if missing := [mark.name for mark in Mark if not marks[mark]]:
        click.echo(f"Never ran: {', '.join(missing)}")
