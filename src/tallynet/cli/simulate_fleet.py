"""`tallynet simulate-fleet`."""

import math
from collections.abc import Callable
from typing import Any, TextIO, get_args

import click

from tallynet.cli.fleet_votes import VOTE_KINDS
from tallynet.cli.options import NumberRange
from tallynet.learning.synthetic import CLASS_COUNT, PROBE_COUNT
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT, MINIMUM_QUORUM_PERCENT, Settings
from tallynet.simulation.link import MOBILE_LINKS, LinkClass
from tallynet.simulation.machine import MachineClass
from tallynet.simulation.sizing.fleet import simulate_fleet
from tallynet.simulation.sizing.model import (
    Action,
    FleetModel,
    Hints,
    MassFault,
)
from tallynet.simulation.sizing.report import (
    RoundReport,
    format_report,
    format_summary,
    format_traffic,
)
from tallynet.simulation.violation import ViolationError

MAX_PEER_COUNT = 100_000
MAX_ROUND_COUNT = 100
MAX_ABSENT_PERCENT = 100 - MINIMUM_QUORUM_PERCENT

_CONTROL = {
    "round_count": 6,
    "voting_seconds": 25,
    "outbound_only_percent": 60,
    "packet_loss_percent": 0.5,
}
_LIVE = _CONTROL | {"restart_percent": 3, "early_dropout_percent": 3, "late_dropout_percent": 2}
# The option values that reproduce the benchmark workloads of the same names.
WORKLOADS: dict[str, dict[str, Any]] = {
    "keyboard": {"round_count": 6},
    "random_votes": {"round_count": 3, "vote_kind": "random"},
    "live_fleet_control": _CONTROL,
    "live_fleet": _LIVE,
    "live_fleet_new_probes": _LIVE | {"vote_kind": "new-probes"},
    "large_fleet": {  # its rounds without faults; add --machines
        "round_count": 3,
        "voting_seconds": 15,
        "idle_seconds": 20,
        "submit_distribution": "uniform",
        "vote_kind": "sparse",
        "links": [(1, 1_000_000, 1_000_000, 0)],
        "hints": "mobile",
        "sync_ms": 1,
    },
    "mass_dropout": {
        "round_count": 3,
        "vote_kind": "close",
        "faults": [(1, "kill", 30, 100, 45), (2, "kill", 30, 50, math.inf)],
        "round_delays": [(2, 60)],
    },
    "partition_heal": {
        "round_count": 4,
        "vote_kind": "close",
        "faults": [
            (1, "partition", 30, 0, 45),
            (2, "partition", 50, 0, 30),
            (3, "partition", 30, 50, 20),
            (4, "partition", 50, 100, 20),
        ],
    },
}


def _select_workload(context: click.Context, parameter: click.Parameter, name: str | None) -> None:
    context.default_map = WORKLOADS.get(name or "")


def _add_number_option(
    flag: str, field: str, maximum: float, help_text: str
) -> Callable[[Callable[..., None]], Callable[..., None]]:
    default = getattr(FleetModel, field)
    return click.option(flag, field, type=NumberRange(0, maximum), default=default, help=help_text)


@click.command("simulate-fleet")
@click.option(
    "--peers",
    "peer_count",
    type=click.IntRange(1, MAX_PEER_COUNT),
    required=True,
    help="The number of peers. Each takes about 0.4 MB of memory, and 0.1 MB more for each round.",
)
@click.option(
    "--workload",
    type=click.Choice(list(WORKLOADS)),
    is_eager=True,
    expose_value=False,
    callback=_select_workload,
    help="Take the defaults of the other options from this benchmark workload.",
)
@click.option(
    "--probes",
    "probe_count",
    type=click.IntRange(1, MAXIMUM_PROBE_COUNT),
    default=PROBE_COUNT,
    help="The length of a vote.",
)
@click.option(
    "--votes",
    "vote_kind",
    type=click.Choice(list(VOTE_KINDS)),
    default="keyboard",
    help="Next words of skewed text, on fixed or new probes; close majorities; mostly"
    " abstentions; or uniform classes.",
)
@click.option(
    "--link",
    "links",
    type=(
        click.IntRange(min=1),
        click.IntRange(min=1),
        click.IntRange(min=1),
        click.IntRange(0, 10_000),
    ),
    multiple=True,
    metavar="WEIGHT UP DOWN DELAY",
    help="A class of links: its relative share, both rates in kbit/s, and its one-way delay in ms;"
    " repeatable.  [default: 20 256 1000 75, 50 1000 5000 30 and 30 5000 20000 10]",
)
@click.option(
    "--hints",
    type=click.Choice(get_args(Hints)),
    default=FleetModel.hints,
    help="The uplink rates in the registry: the real ones, those of other peers, those of the"
    " default links, or none.",
)
@_add_number_option(
    "--outbound-only", "outbound_only_percent", 99, "The percentage of the peers behind NAT."
)
@_add_number_option(
    "--packet-loss", "packet_loss_percent", 20, "The percentage of packets that each link loses."
)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(0, MAX_ROUND_COUNT),
    default=FleetModel.round_count,
    help="The number of rounds, without that of --lose. The first has no labels to compress with.",
)
@_add_number_option(
    "--voting-seconds", "voting_seconds", 3_600, "The time over which the votes are submitted."
)
@_add_number_option("--idle-seconds", "idle_seconds", 3_600, "The time between two rounds.")
@click.option(
    "--submit-distribution",
    type=click.Choice(["lognormal", "uniform"]),
    default=FleetModel.submit_distribution,
    help="How the submits are spread over --voting-seconds.",
)
@_add_number_option(
    "--restart",
    "restart_percent",
    MAX_ABSENT_PERCENT,
    "The percentage of the peers that is killed early in each round, for 2 to 5 s.",
)
@_add_number_option(
    "--drop-early",
    "early_dropout_percent",
    MAX_ABSENT_PERCENT,
    "The percentage that is cut off early in each round, until 12 s after the last submit.",
)
@_add_number_option(
    "--drop-late",
    "late_dropout_percent",
    MAX_ABSENT_PERCENT,
    "Likewise, but these peers have voted, and are cut off within 2 s of the last submit.",
)
@_add_number_option(
    "--churn",
    "churn_percent",
    MAX_ABSENT_PERCENT,
    "The percentage of the peers that sleeps through each round; other peers each time.",
)
@click.option(
    "--fault",
    "faults",
    type=(
        click.IntRange(min=1),
        click.Choice(get_args(Action)),
        NumberRange(0, 99),
        click.IntRange(0, 100),
        NumberRange(min=0),
    ),
    multiple=True,
    metavar="ROUND ACTION PEERS AFTER SECONDS",
    help="In ROUND, once AFTER percent of the votes are acknowledged, kill, vanish (kill without"
    " resetting connections) or partition PEERS percent of the peers for SECONDS, which may be"
    " inf; repeatable.",
)
@click.option(
    "--delay-round",
    "round_delays",
    type=(click.IntRange(min=1), NumberRange(0, 86_400)),
    multiple=True,
    metavar="ROUND SECONDS",
    help="Start ROUND that much later; repeatable.",
)
@click.option(
    "--lose",
    "loss_percent",
    type=click.IntRange(0, MAX_ABSENT_PERCENT),
    default=0,
    help="Add a round in which this percentage of the peers is lost.",
)
@click.option(
    "--lose-after",
    "loss_acknowledged_percent",
    type=click.IntRange(1, 100),
    default=50,
    help="The loss happens once this percentage of the votes is acknowledged.",
)
@click.option(
    "--silent",
    is_flag=True,
    help="The peers of --lose, --churn and --fault do not reset their connections.",
)
@click.option(
    "--fsync-ms",
    "sync_ms",
    type=click.IntRange(0, 10_000),
    default=round(FleetModel.sync_seconds * 1000),
    help="The duration of an fsync.",
)
@_add_number_option(
    "--cpu-scale",
    "cpu_scale",
    1_000,
    "A peer's CPU time as a multiple of this machine's. With 0, a run is reproducible.",
)
@click.option(
    "--machines",
    type=(click.IntRange(1, MAX_PEER_COUNT), click.IntRange(min=1), NumberRange(0, 1_000)),
    multiple=True,
    metavar="COUNT CORES SCALE",
    help="Spread the peers evenly over COUNT machines, whose processes share CORES cores and take"
    " SCALE times the CPU time; repeatable.  [default: a core for each peer]",
)
@click.option(
    "--vote-pool",
    "vote_pool_size",
    type=click.IntRange(min=1),
    default=FleetModel.vote_pool_size,
    help="The number of distinct votes in a round. A small pool is faster.",
)
@click.option("--seed", type=click.IntRange(min=0), default=0, help="For links, votes and faults.")
@click.option("--traffic", is_flag=True, help="Also print the traffic by message type.")
@click.option(
    "--critical-path", is_flag=True, help="Also print the events that led to the labels at p99."
)
@click.option(
    "--trace",
    "trace_file",
    type=click.File("w"),
    help="Write each event to this file: round, seconds after the last submit, peer, event.",
)
def simulate_fleet_command(
    *,
    probe_count: int,
    vote_kind: str,
    links: tuple[tuple[int, int, int, int], ...],
    machines: tuple[tuple[int, int, float], ...],
    round_count: int,
    faults: tuple[tuple[int, Action, float, int, float], ...],
    loss_percent: int,
    loss_acknowledged_percent: int,
    silent: bool,
    sync_ms: int,
    traffic: bool,
    critical_path: bool,
    trace_file: TextIO | None,
    **model_fields: Any,
) -> None:
    """Predict the round time, bytes and connections of a fleet, by simulating every peer.

    The exit status is 1 if a round has wrong labels or does not end.
    """
    if not (round_count or loss_percent):
        raise click.UsageError("--rounds 0 needs --lose; otherwise no round would run")
    if (absent_percent := model_fields["churn_percent"] + loss_percent) > MAX_ABSENT_PERCENT:
        raise click.UsageError(
            f"--churn and --lose add up to {absent_percent:g};"
            f" above {MAX_ABSENT_PERCENT}, no quorum remains"
        )
    if loss_percent:
        round_count += 1
        faults += ((round_count, "kill", loss_percent, loss_acknowledged_percent, math.inf),)
    model = FleetModel(
        settings=Settings(probe_count=probe_count, class_count=CLASS_COUNT),
        links=tuple(LinkClass(*link) for link in links) or MOBILE_LINKS,
        machines=tuple(MachineClass(*item[1:]) for item in machines for _ in range(item[0])),
        round_count=round_count,
        sync_seconds=sync_ms / 1000,
        is_churn_silent=silent,
        mass_faults=tuple(
            fault._replace(action="vanish") if silent and fault.action == "kill" else fault
            for fault in map(MassFault._make, faults)
        ),
        **model_fields,
    )
    vote_bytes = probe_count * (CLASS_COUNT - 1).bit_length() / 8
    reports: list[RoundReport] = []

    def print_report(report: RoundReport) -> None:
        reports.append(report)
        click.echo(format_report(report, vote_bytes))
        if traffic:
            click.echo(format_traffic(report, model.peer_count - report.absent_count))

    click.echo(
        f"Simulating {model.peer_count} peers and {probe_count} probes. No figure is measured."
        f" V is {vote_bytes:,.0f} bytes, one uncompressed vote."
    )
    generate_vote = VOTE_KINDS[vote_kind](probe_count, model.seed)
    write_line = trace_file.write if trace_file else (lambda _: None) if critical_path else None
    try:
        simulate_fleet(model, generate_vote, print_report, write_line)
    except ViolationError as error:
        raise click.ClickException(str(error)) from error
    click.echo(format_summary(reports, vote_bytes))
