"""`tallynet settings`, and the options that it shares with `tallynet cluster init`."""

from collections.abc import Callable
from pathlib import Path

import click
import msgspec

from tallynet.cli.options import EXISTING_DIRECTORY, ROUND_NUMBER
from tallynet.cli.signing import decision_timeout_option, print_wait_notice
from tallynet.client import Client
from tallynet.cluster.settings_orders import format_changes, order_settings
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.settings_history import RecordedOrder, SettingChanges
from tallynet.runtime.documents import encode_document

_Command = Callable[..., None]

_EXAMPLE = Settings(requires_signed_reads=True)  # it has a value for each option
# By field of `Settings`: its option and the help.
_OPTIONS = {
    "straggler_timeout_seconds": (
        "--straggler-timeout",
        "Seconds for which a round with a quorum waits for reachable peers that have not voted.",
    ),
    "quorum_percent": (
        "--quorum-percent",
        "Share of the registered peers that a final round needs; at least 60.",
    ),
    "target_participation_percent": (
        "--target-participation-percent",
        "Share of the registered peers for whose votes a round with a quorum stays open.",
    ),
    "target_timeout_seconds": (
        "--target-timeout",
        "Seconds after the quorum at which a round stops waiting for the target.",
    ),
    "expire_after_rounds": (
        "--expire-after-rounds",
        "Final rounds after which an absent phone stops counting, until it returns. 0: never.",
    ),
    "cohort_minimum_percent": (
        "--cohort-minimum-percent",
        "Share of each cohort that a final round needs.",
    ),
    "retained_round_count": (
        "--retained-rounds",
        "Number of final rounds whose tallies stay readable.",
    ),
    "minimum_label_votes": (
        "--minimum-label-votes",
        "Votes that a class needs to become a label. Above 1, tallies need your permission.",
    ),
    "requires_signed_reads": (
        "--signed-reads/--unsigned-reads",
        "Whether only enrolled phones can read labels and tasks. Those of 0.3.0 cannot sign.",
    ),
}


def add_setting_options(defaults: Settings | None = None) -> Callable[[_Command], _Command]:
    """Add an option for each setting that an order can change. Without `defaults`, it is None."""

    def add_options(command: _Command) -> _Command:
        for name, (option, text) in reversed(_OPTIONS.items()):
            value_type, default = type(getattr(_EXAMPLE, name)), getattr(defaults, name, None)
            command = click.option(option, name, type=value_type, default=default, help=text)(
                command
            )
        return command

    return add_options


@click.group()
def settings() -> None:
    """Show and change the settings of a running network."""


@settings.command("set")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@add_setting_options()
@decision_timeout_option
def change_settings(
    directory: Path, peer_directory: Path, timeout: float, **values: float | None
) -> None:
    """Sign new settings with the key of DIRECTORY, and submit them through PEER_DIRECTORY's peer.

    They apply once the open round is final. The other settings keep their values.
    """
    changes: SettingChanges = {name: value for name, value in values.items() if value is not None}
    if not changes:
        raise click.UsageError("Give at least one setting.")
    for name, value in changes.items():
        if isinstance(value, int) and value.bit_length() > 63:  # no order can encode it
            raise click.UsageError(f"{_OPTIONS[name][0]} is {value}, which is out of range.")
    client = Client.from_peer_directory(peer_directory)
    print_wait_notice(timeout)
    report_order(order_settings(directory, client, changes, timeout))
    if changes.keys() & {"quorum_percent", "minimum_label_votes"}:
        click.echo(
            "If this raises the quorum or the minimum, and the network has phones, run "
            "`tallynet gateway publish` once the order applies.",
            err=True,
        )


@settings.command("show")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option("--round", "round_number", type=ROUND_NUMBER, help="By default, the open round.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def print_settings(peer_directory: Path, round_number: int | None, as_json: bool) -> None:
    """Show the settings of a round, and every order, as the peer of PEER_DIRECTORY has them."""
    answer = Client.from_peer_directory(peer_directory).get_settings(round_number)
    if as_json:
        click.echo(encode_document(answer), nl=False)
        return
    click.echo(f"Settings of round {answer.round}:")
    for name, value in msgspec.to_builtins(answer.settings).items():
        click.echo(f"  {name} = {value}" + (f" ({_OPTIONS[name][0]})" if name in _OPTIONS else ""))
    for order in answer.orders:
        click.echo(describe_order(order))


def report_order(order: RecordedOrder) -> None:
    if order.state == "refused":
        raise click.ClickException(describe_order(order))
    click.echo(describe_order(order))


def describe_order(order: RecordedOrder) -> str:
    condition = (
        "enough voters have the task" if order.find_task_file() else "the open round is final"
    )
    states = {
        "pending": f"is recorded, and applies once {condition}"
        + (order.reason and f"; {order.reason}"),
        "applied": f"applies from round {order.first_round} on",
        "refused": f"is refused: {order.reason}",
    }
    return f"Order {order.sequence} ({format_changes(order.changes)}) {states[order.state]}."
