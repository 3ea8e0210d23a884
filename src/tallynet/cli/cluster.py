"""`tallynet cluster`."""

from collections import Counter
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress
from rich.table import Table

from tallynet.cli.options import (
    EXISTING_FILE,
    OUTPUT_DIRECTORY,
    PORT,
    SECONDS,
    pass_cluster,
    single_server_option,
)
from tallynet.cli.recover import recover_without_quorum
from tallynet.cli.settings import add_setting_options
from tallynet.cli.versions import print_versions, raise_cluster_version
from tallynet.cluster import roster
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.export import export_cluster
from tallynet.cluster.gateway_authority import AUTHORITY_KEY_NAME
from tallynet.cluster.launcher import START_TIMEOUT_SECONDS, StartProgress, start_cluster
from tallynet.cluster.locks import require_unlocked
from tallynet.cluster.manifest import OPERATOR_KEY_NAME, Cluster
from tallynet.cluster.processes import STOP_TIMEOUT_SECONDS, stop_cluster
from tallynet.cluster.roster_file import read_roster
from tallynet.cluster.status import PeerReport, collect_cluster_status
from tallynet.cluster.table import DEFAULT_ENCODING
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.formatting import format_count
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.handover import format_ranges, merge_ranges
from tallynet.protocol.records.registry import compute_fraction
from tallynet.runtime.api.bodies import PeerStatus
from tallynet.runtime.directory import SERVER_LIST_NAME, has_peer_run
from tallynet.runtime.documents import encode_document

# A genesis without `expire_after_rounds` means 10. With that, vanished phones can stop the rounds.
DEFAULTS = Settings(requires_signed_reads=True, expire_after_rounds=3)
MAX_LISTED_NAME_COUNT = 20
# With fewer, one failure and one restart can stop the network. See docs/guarantees.md.
MIN_ADVISED_ACCEPTOR_COUNT = 7


@click.group()
def cluster() -> None:
    """Create, start, inspect and stop the peers of a network."""


cluster.add_command(recover_without_quorum)
cluster.add_command(print_versions)
cluster.add_command(raise_cluster_version)


@cluster.command("init")
@click.argument("directory", type=OUTPUT_DIRECTORY)
@click.option(
    "--peers",
    "peer_count",
    type=click.IntRange(1, roster.MAX_PEER_COUNT),
    help="Number of peers, all on 127.0.0.1.",
)
@click.option("--roster", "roster_path", type=EXISTING_FILE, help="CSV file with one row per peer.")
@click.option(
    "--encoding",
    "roster_encoding",
    default=DEFAULT_ENCODING,
    help="Encoding of a roster that has no byte-order mark, such as windows-1252.",
)
@click.option(
    "--first-port",
    type=PORT,
    show_default=str(roster.DEFAULT_FIRST_PORT),
    help="With --peers: the port of peer 0.",
)
@click.option(
    "--first-api-port",
    type=PORT,
    show_default=str(roster.DEFAULT_FIRST_API_PORT),
    help="With --peers: the API port of peer 0.",
)
@click.option(
    "--gateway-port",
    type=PORT,
    help="Serve phones on this port, not on the peers' own. Servers of one host count up from it.",
)
@click.option("--probes", "probe_count", default=DEFAULTS.probe_count, help="Length of a vote.")
@click.option("--classes", "class_count", default=DEFAULTS.class_count, help="Number of classes.")
@click.option(
    "--averaged-probes",
    "averaged_probe_count",
    default=DEFAULTS.averaged_probe_count,
    help="Number of last probes whose label is the mean of the votes. A bridge needs them.",
)
@click.option(
    "--accuracy-probes",
    "has_accuracy_probes",
    is_flag=True,
    callback=lambda _context, _option, is_set: is_set or msgspec.UNSET,
    help="The first four averaged probes carry the voters' accuracy, which the status shows.",
)
@add_setting_options(DEFAULTS)
@click.option("--task-digest", default="", help="Text that identifies the probes and the classes.")
@click.option(
    "--task-minimum-label-votes",
    type=click.IntRange(min=1),
    callback=lambda _context, _option, minimum: minimum or msgspec.UNSET,
    help="The task's learners refuse a lower --minimum-label-votes, so no order can set one.",
)
@click.option(
    "--holders-per-cell",
    default=DEFAULTS.holders_per_cell,
    help="Peers that store the votes of one cell. A large network adds a third by itself.",
)
@single_server_option
def initialize_cluster(
    directory: Path,
    peer_count: int | None,
    roster_path: Path | None,
    first_port: int | None,
    first_api_port: int | None,
    gateway_port: int | None,
    roster_encoding: str,
    allows_single_server: bool,
    **setting_values: Any,
) -> None:
    """Create the keys and the directory of every peer in the new DIRECTORY."""
    if peer_count is not None and roster_path is None:
        entries = roster.build_loopback_roster(
            peer_count,
            first_port or roster.DEFAULT_FIRST_PORT,
            first_api_port or roster.DEFAULT_FIRST_API_PORT,
        )
    elif peer_count is not None or roster_path is None:
        raise click.UsageError("Give exactly one of --peers and --roster.")
    elif first_port or first_api_port:
        raise click.UsageError("--first-port and --first-api-port need --peers, not --roster.")
    else:
        entries = _read_entries(roster_path, roster_encoding)
    if len(entries) > 1 and sum(e.is_dialable for e in entries) == 1 and not allows_single_server:
        raise roster.RosterError(
            f"the roster has {len(entries):,} peers and one server, whose disk would have the only "
            "copy of their votes and tallies. Add always-on peers that accept connections, or "
            "pass --allow-single-server"
        )
    if not (task_digest := setting_values["task_digest"]).isprintable():
        raise click.UsageError(f"--task-digest is {task_digest!r}; expected printable text.")
    try:
        settings = Settings(**setting_values)
    except ValueError as error:
        raise click.UsageError(str(error)) from error
    if (minimum := settings.minimum_label_votes) < (settings.task_minimum_label_votes or 1):
        raise click.UsageError(
            f"--minimum-label-votes is {minimum}; the task's learners need "
            f"{settings.task_minimum_label_votes}. Build the task with the lower minimum."
        )
    create_cluster(directory, entries, settings, gateway_port)
    click.echo(
        f"Created {format_count(len(entries), 'peer')} in {directory}.\n"
        f"{directory / OPERATOR_KEY_NAME} signs joins and removals; copy it to no peer."
    )
    if gateway_port is not None or any(entry.intermittent for entry in entries):
        click.echo(
            f"Phones need {directory / SERVER_LIST_NAME}. {directory / AUTHORITY_KEY_NAME} signs "
            "later lists; keep it like the operator key."
        )
    _describe_acceptors(entries, settings)
    if len(entries) < settings.minimum_label_votes:
        click.echo(
            f"Warning: a label needs {settings.minimum_label_votes} votes, and the network has "
            f"{format_count(len(entries), 'peer')}. Every label is -1 until more peers join.",
            err=True,
        )


@cluster.command("start")
@pass_cluster
@click.option(
    "--wait/--no-wait",
    default=True,
    help="Wait until the peers are ready, which needs a quorum, or only until their APIs answer.",
)
@click.option(
    "--timeout",
    type=SECONDS,
    default=START_TIMEOUT_SECONDS,
    help="Stop the peers again if the wait takes longer.",
)
def start_peers(selection: Cluster, wait: bool, timeout: float) -> None:
    """Start each peer of DIRECTORY as its own process."""
    peer_count, console = len(selection.peers), Console(stderr=True)
    columns = (*Progress.get_default_columns()[:2], MofNCompleteColumn())
    with Progress(*columns, console=console, transient=True) as display:
        listening_task = display.add_task("listening", total=peer_count)
        ready_task = display.add_task("ready", total=peer_count)

        def show_progress(progress: StartProgress) -> None:
            display.update(listening_task, completed=progress.listening_count)
            display.update(ready_task, completed=progress.ready_count)

        removed_indices = start_cluster(
            selection, timeout_seconds=timeout, wait_until_ready=wait, report_progress=show_progress
        )
    for index in removed_indices:
        click.echo(f"Peer {index} is removed from the network, so it was stopped again.")
    if len(removed_indices) == peer_count:
        raise click.ClickException("no peer runs; to return, make a new membership request")
    started_peers = format_count(peer_count - len(removed_indices), "peer")
    click.echo(f"{started_peers} {'ready' if wait else 'running'}.")


@cluster.command("status")
@pass_cluster
@click.option("--json", "as_json", is_flag=True, help="Print JSON instead of a table.")
def print_status(selection: Cluster, as_json: bool) -> None:
    """Show the state of each peer of DIRECTORY, and why the current round is not final."""
    status = collect_cluster_status(selection)
    if as_json:
        click.echo(encode_document(status), nl=False)
        return
    table = Table("peer", "host", "state", "pid", "last final", "cell", "proposer", box=None)
    for peer in status.peers:
        table.add_row(*("-" if value is None else str(value) for value in _list_columns(peer)))
    Console(markup=False, emoji=False).print(table)
    for peer in status.peers:
        if peer.error is not None:
            click.echo(f"Peer {peer.index}: {peer.error}")
        elif peer.state == "ready" and peer.status and peer.status.first_missing_round:
            round_number = peer.status.first_missing_round
            click.echo(
                f"Peer {peer.index}: still copying round {round_number}, "
                "or waiting for another server's share of it; "
                "replace no intact disk, and start any stopped server."
            )
    statuses = [peer.status for peer in status.peers if peer.status]
    _print_lost_rounds(statuses)
    state_counts = Counter(map(_describe_state, status.peers))
    click.echo(f"\nPeers: {', '.join(f'{n} {state}' for state, n in state_counts.most_common())}.")
    if status.accuracy:
        click.echo(status.accuracy.format_summary())
    click.echo(status.explanation)


def _print_lost_rounds(statuses: list[PeerStatus]) -> None:
    for subject, numbers in (
        ("labels", [number for item in statuses for number in item.lost_label_rounds]),
        ("tallies", [number for item in statuses for number in item.lost_tally_rounds]),
    ):
        if ranges := merge_ranges((number, number) for number in numbers):
            click.echo(f"Lost, since no server has them: the {subject} of {format_ranges(ranges)}.")


@cluster.command("stop")
@pass_cluster
@click.option(
    "--timeout",
    type=SECONDS,
    default=STOP_TIMEOUT_SECONDS,
    help="Time between SIGTERM and SIGKILL.",
)
def stop_peers(selection: Cluster, timeout: float) -> None:
    """Stop the peers of DIRECTORY that run on this machine."""
    click.echo(f"Stopped {format_count(stop_cluster(selection, timeout), 'peer')}.")
    require_unlocked(selection)


@cluster.command("export")
@pass_cluster
@click.argument("output_directory", type=OUTPUT_DIRECTORY)
def export_peers(selection: Cluster, output_directory: Path) -> None:
    """Copy peers of DIRECTORY to a new cluster directory that has no operator key."""
    export_cluster(selection, output_directory)
    click.echo(f"Copied {format_count(len(selection.peers), 'peer')} to {output_directory}.")
    if run_count := sum(has_peer_run(selection.get_peer_directory(p)) for p in selection.peers):
        click.echo(
            f"Warning: {run_count:,} of them had run, so their copies count as lost disks. Move "
            "servers one at a time, or run `tallynet cluster recover` once all have started.",
            err=True,
        )


def _read_entries(roster_path: Path, encoding: str) -> list[roster.RosterEntry]:
    """Report what was ignored, and the cohorts, whose names would show a wrong encoding."""
    entries, ignored_columns = read_roster(roster_path, encoding)
    cohorts = list(dict.fromkeys(entry.cohort for entry in entries if entry.cohort))
    for title, names in (("Ignored columns", ignored_columns), ("Cohorts", cohorts)):
        if names:
            ellipsis = ", ..." if len(names) > MAX_LISTED_NAME_COUNT else ""
            click.echo(f"{title}: {', '.join(names[:MAX_LISTED_NAME_COUNT])}{ellipsis}", err=True)
    return entries


def _describe_acceptors(entries: list[roster.RosterEntry], settings: Settings) -> None:
    always_on = [entry for entry in entries if not entry.intermittent]
    if (count := len(always_on)) == len(entries):
        return
    holder_count = sum(entry.is_dialable for entry in always_on)
    click.echo(
        f"Intermittent: {len(entries) - count}. Always on: {count}, of which "
        f"{count_decision_quorum(count, settings.quorum_percent)} must run for a decision, and "
        f"{holder_count} can hold votes. A round needs "
        f"{format_count(compute_fraction(len(entries), settings.quorum_percent), 'vote')}."
    )
    if holder_count < MIN_ADVISED_ACCEPTOR_COUNT:
        click.echo(
            f"Warning: with under {MIN_ADVISED_ACCEPTOR_COUNT} always-on peers that accept "
            "connections, two failures can stop the network, or cost it old tallies.",
            err=True,
        )


def _describe_state(peer: PeerReport) -> str:
    return "asleep" if peer.intermittent and peer.state == "stopped" else peer.state


def _list_columns(peer: PeerReport) -> tuple[object, ...]:
    status = peer.status
    reported = (status.last_final_round, status.cell, status.proposer) if status else (None,) * 3
    return (peer.index, peer.host, _describe_state(peer), peer.pid, *reported)
