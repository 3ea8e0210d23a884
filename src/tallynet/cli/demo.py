"""`tallynet demo`."""

from pathlib import Path

import click
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress, TaskID, TimeElapsedColumn
from rich.table import Table

from tallynet.cli.options import rotation_option, vote_on_every_probe_option
from tallynet.demo.runner import run_demo
from tallynet.demo.scenario import Scenario
from tallynet.learning.text import DEFAULT_MINIMUM_LABEL_VOTES
from tallynet.report.results import Report
from tallynet.report.writer import write_report

# 30% of fewer peers is no peer.
MINIMUM_FAULT_PEER_COUNT = 4
MINIMUM_LEARNING_PEER_COUNT = 8  # the eighth phone is the third of the largest language


@click.command("demo")
@click.option("--peers", "peer_count", type=click.IntRange(1, 2000), default=24, help="Phones.")
@click.option("--rounds", "round_count", type=click.IntRange(1, 100), default=10, help="Rounds.")
@click.option(
    "--output-directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="tallynet-demo",
    help="Receives report.html, report.json and logs/.",
)
@click.option("--seed", type=click.IntRange(0, 2**63 - 1), default=1, help="Selects the data.")
@vote_on_every_probe_option
@rotation_option
@click.option(
    "--kill-in-round",
    "kill_round",
    type=click.IntRange(min=1),
    help="Kill 30% of the phones during this round, restart them after it, and audit it.",
)
@click.option(
    "--partition-in-round",
    "partition_round",
    type=click.IntRange(min=1),
    help="Cut off 30% of the phones during this round, heal the network after it, and audit it.",
)
@click.option(
    "--sleeping",
    "is_sleeping",
    is_flag=True,
    help="75% of the phones sleep, and wake in turn to learn and vote.",
)
def run_demo_command(
    peer_count: int,
    round_count: int,
    output_directory: Path,
    seed: int,
    votes_on_every_probe: bool,
    rotation_percent: int,
    kill_round: int | None,
    partition_round: int | None,
    is_sleeping: bool,
) -> None:
    """Train next-word models on synthetic text with real peer processes, and write a report."""
    scenario = Scenario(
        peer_count=peer_count,
        round_count=round_count,
        seed=seed,
        rotation_percent=rotation_percent,
        votes_on_every_probe=votes_on_every_probe,
        kill_round=kill_round,
        partition_round=partition_round,
        is_sleeping=is_sleeping,
    )
    _check_faults(scenario)
    if peer_count < MINIMUM_LEARNING_PEER_COUNT:
        click.echo(
            f"Warning: a label needs {DEFAULT_MINIMUM_LABEL_VOTES} phones of one language, so "
            f"fewer than {MINIMUM_LEARNING_PEER_COUNT} phones learn almost nothing.",
            err=True,
        )
    log_directory = output_directory / "logs"
    log_directory.mkdir(parents=True, exist_ok=True)

    columns = (*Progress.get_default_columns()[:2], MofNCompleteColumn(), TimeElapsedColumn())
    with Progress(*columns, console=Console(stderr=True)) as display:
        task_ids: dict[str, TaskID] = {}

        def show_progress(phase: str, completed_count: int, total_count: int) -> None:
            if phase not in task_ids:
                task_ids[phase] = display.add_task(phase, total=total_count)
            display.update(task_ids[phase], completed=completed_count)

        report = run_demo(scenario, log_directory, show_progress)
    page_path = write_report(report, output_directory)
    _print_summary(report)
    click.echo(f"Report: {page_path}")


def _check_faults(scenario: Scenario) -> None:
    if scenario.kill_round is not None and scenario.kill_round == scenario.partition_round:
        raise click.UsageError(f"round {scenario.kill_round} has two faults; expected at most one.")
    if scenario.is_sleeping and scenario.faults:
        raise click.UsageError("--sleeping excludes --kill-in-round and --partition-in-round.")
    if scenario.is_sleeping and not scenario.select_intermittent_indices():
        raise click.UsageError("--sleeping needs --peers 2 or more.")
    for round_number, kind in scenario.faults.items():
        option, round_count = f"--{kind}-in-round", scenario.round_count
        if round_number > round_count:
            raise click.UsageError(f"{option} is {round_number}; expected 1 to {round_count}.")
        if scenario.peer_count < MINIMUM_FAULT_PEER_COUNT:
            raise click.UsageError(f"{option} needs --peers {MINIMUM_FAULT_PEER_COUNT} or more.")


def _print_summary(report: Report) -> None:
    table = Table("top-1 accuracy", *report.accuracy["voting"], box=None)
    for method, accuracy in report.accuracy.items():
        table.add_row(method.replace("_", " "), *(f"{value:.1%}" for value in accuracy.values()))
    Console().print(table)
    if report.sleep is not None:
        click.echo(report.sleep.format_description())
    for fault in report.faults:
        click.echo(f"{fault.format_description()} tallynet audit:")
        click.echo(fault.audit_output, nl=False)
