"""Parameters that several commands share."""

import functools
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.roster import MAX_PORT
from tallynet.runtime.api.parameters import MAX_NUMBER

EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)
OUTPUT_DIRECTORY = click.Path(path_type=Path)
PORT = click.IntRange(1, MAX_PORT)
ROUND_NUMBER = click.IntRange(1, MAX_NUMBER)


class NumberRange(click.FloatRange):
    """Unlike its base class, it refuses NaN."""

    name = "number"

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        number = float(super().convert(value, param, ctx))
        if math.isnan(number):
            self.fail(f"{value} is not a number.", param, ctx)
        return number


class _Seconds(NumberRange):
    name = "seconds"


SECONDS = _Seconds(0, 86_400)
ROUND_SECONDS = _Seconds(0, 365 * 86_400)  # a round of sleeping phones can take days

rotation_option = click.option(
    "--rotation-percent",
    type=click.IntRange(0, 100),
    default=0,
    help="Share of the probes that each round replaces. Adds accuracy, traffic and memory.",
)
vote_on_every_probe_option = click.option(
    "--vote-on-every-probe",
    "votes_on_every_probe",
    is_flag=True,
    help="Never abstain. On skewed data, the largest language then takes most labels.",
)

single_server_option = click.option(
    "--allow-single-server",
    "allows_single_server",
    is_flag=True,
    help="Accept that several peers have one server. Its disk has the only copy of each tally.",
)


def pass_cluster(command: Callable[..., None]) -> Callable[..., None]:
    """Add DIRECTORY, --host and --peer, and pass the selected peers as the first argument."""

    @click.argument("directory", type=EXISTING_DIRECTORY)
    @click.option("--host", help="Only the peers that have this host in the roster.")
    @click.option("--peer", "indices", type=int, multiple=True, help="Only this peer; repeatable.")
    @functools.wraps(command)
    def select_peers(
        directory: Path, host: str | None, indices: tuple[int, ...], **options: object
    ) -> None:
        cluster = load_cluster(directory)
        if host is not None:
            cluster = cluster.select_host(host)
        command(cluster.select_peers(indices) if indices else cluster, **options)

    return select_peers
