"""`tallynet simulate-fleet`."""

import math

import click

from tallynet.learning.count_model import CountModel
from tallynet.learning.synthetic import CLASS_COUNT, PROBE_COUNT, Stream, SyntheticCorpus
from tallynet.protocol.genesis import MINIMUM_QUORUM_PERCENT, Settings
from tallynet.simulation.sizing.fleet import simulate_fleet
from tallynet.simulation.sizing.model import MOBILE_LINKS, FleetModel, LinkClass, VoteGenerator
from tallynet.simulation.sizing.report import RoundReport, format_report, format_traffic
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vector import Vector

MAX_PEER_COUNT = 100_000
MAX_ROUND_COUNT = 7
MAX_ABSENT_PERCENT = 100 - MINIMUM_QUORUM_PERCENT
_PROBE_AUTHOR_COUNT = 200  # one period of the corpus's language assignment


def _build_keyboard_votes(probe_count: int, seed: int) -> VoteGenerator:
    """Each phone votes with the count model of its text: 30% of it in round 1, then 10% more."""
    corpus = SyntheticCorpus(seed)
    probes = corpus.generate_fleet_examples(Stream.PROBES, _PROBE_AUTHOR_COUNT, probe_count)

    def generate_vote(round_number: int, phone_index: int) -> Vector:
        examples = corpus.generate_private_examples(phone_index)
        visible = examples.select_rows(slice(len(examples.targets) * (round_number + 2) // 10))
        return CountModel(CLASS_COUNT, visible).predict_vote(probes.contexts)

    return generate_vote


def _reject_nan(context: click.Context, parameter: click.Parameter, value: float) -> float:
    if math.isnan(value):
        raise click.BadParameter(f"{value} is not a number.")
    return value


@click.command("simulate-fleet")
@click.option(
    "--peers",
    "peer_count",
    type=click.IntRange(1, MAX_PEER_COUNT),
    required=True,
    help="The number of peers. Each takes about 0.4 MB of memory.",
)
@click.option(
    "--probes",
    "probe_count",
    type=click.IntRange(1, 1_000_000),
    default=PROBE_COUNT,
    help="The length of a vote.",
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
    "--rounds",
    "round_count",
    type=click.IntRange(0, MAX_ROUND_COUNT),
    default=FleetModel.round_count,
    help="The number of rounds without a loss. The first has no previous labels to compress with.",
)
@click.option(
    "--churn",
    "churn_percent",
    type=click.FloatRange(0, MAX_ABSENT_PERCENT),
    callback=_reject_nan,
    default=FleetModel.churn_percent,
    help="The percentage of the peers that sleeps through each round; other peers each time.",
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
    default=FleetModel.loss_acknowledged_percent,
    help="The loss happens once this percentage of the votes is acknowledged.",
)
@click.option(
    "--silent", is_flag=True, help="Lost and sleeping peers do not reset their connections."
)
@click.option(
    "--fsync-ms",
    "sync_ms",
    type=click.IntRange(0, 10_000),
    default=round(FleetModel.sync_seconds * 1000),
    help="The duration of an fsync.",
)
@click.option(
    "--cpu-scale",
    type=click.FloatRange(0, 1_000),
    callback=_reject_nan,
    default=FleetModel.cpu_scale,
    help="A peer's CPU time as a multiple of this machine's. With 0, a run is reproducible.",
)
@click.option(
    "--vote-pool",
    "vote_pool_size",
    type=click.IntRange(min=1),
    default=FleetModel.vote_pool_size,
    help="The number of distinct votes in a round.",
)
@click.option("--seed", type=click.IntRange(min=0), default=0, help="For links, votes and losses.")
@click.option("--traffic", is_flag=True, help="Also print the traffic by message type.")
def simulate_fleet_command(
    *,
    peer_count: int,
    probe_count: int,
    links: tuple[tuple[int, int, int, int], ...],
    round_count: int,
    churn_percent: float,
    loss_percent: int,
    loss_acknowledged_percent: int,
    silent: bool,
    sync_ms: int,
    cpu_scale: float,
    vote_pool_size: int,
    seed: int,
    traffic: bool,
) -> None:
    """Predict the round time, bytes and connections of a fleet, by simulating every peer.

    The exit status is 1 if a round has wrong labels or does not end.
    """
    if not (round_count or loss_percent):
        raise click.UsageError("--rounds 0 needs --lose; otherwise no round would run")
    if churn_percent + loss_percent > MAX_ABSENT_PERCENT:
        raise click.UsageError(
            f"--churn and --lose add up to {churn_percent + loss_percent:g};"
            f" above {MAX_ABSENT_PERCENT}, no quorum remains"
        )
    model = FleetModel(
        peer_count=peer_count,
        settings=Settings(probe_count=probe_count, class_count=CLASS_COUNT),
        links=tuple(LinkClass(*link) for link in links) or MOBILE_LINKS,
        seed=seed,
        round_count=round_count,
        vote_pool_size=vote_pool_size,
        sync_seconds=sync_ms / 1000,
        cpu_scale=cpu_scale,
        churn_percent=churn_percent,
        loss_percent=loss_percent,
        loss_acknowledged_percent=loss_acknowledged_percent,
        is_loss_silent=silent,
    )

    def print_report(report: RoundReport) -> None:
        click.echo(format_report(report))
        if traffic:
            click.echo(format_traffic(report))

    click.echo(f"Simulating {peer_count} peers and {probe_count} probes. No figure is measured.")
    try:
        simulate_fleet(model, _build_keyboard_votes(probe_count, seed), print_report)
    except ViolationError as error:
        raise click.ClickException(str(error)) from error
