"""`tallynet cluster versions` and `tallynet cluster upgrade`."""

from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY
from tallynet.cli.settings import report_order
from tallynet.cli.signing import decision_timeout_option, print_wait_notice
from tallynet.client import Client
from tallynet.cluster.settings_orders import order_settings
from tallynet.cluster.signer import open_signer
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.chain.order_checks import describe_outdated_peers, describe_unpolled_peers
from tallynet.protocol.records.settings_history import ALLOWS_UNREACHABLE_OPTION, SettingChanges
from tallynet.runtime.documents import encode_document


@click.command("versions")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def print_versions(peer_directory: Path, as_json: bool) -> None:
    """Show the cluster version, and which releases run, through the peer of PEER_DIRECTORY."""
    fleet = Client.from_peer_directory(peer_directory).get_versions()
    if as_json:
        click.echo(encode_document(fleet), nl=False)
        return
    click.echo(f"The network has cluster version {(version := fleet.cluster_version)}.")
    for description, peers in [
        (f"Up to version {version}", fleet.current_peers),
        (f"Up to version {version + 1}", fleet.upgraded_peers),
        ("Exited, because their release is too old", fleet.too_old_peers),
        ("Unreachable", fleet.unreachable_peers),
    ]:
        if peers:
            click.echo(f"{description}: {format_peers(peers)}.")


@click.command("upgrade")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option(
    "--allow-unreachable",
    "allows_unreachable",
    is_flag=True,
    help="Do not require every always-on peer. One that returns with the old release exits.",
)
@decision_timeout_option
def raise_cluster_version(
    directory: Path, peer_directory: Path, allows_unreachable: bool, timeout: float
) -> None:
    """Raise the cluster version, with the key of DIRECTORY, through the peer of PEER_DIRECTORY.

    It applies once the open round is final. From then on, no peer can be rolled back.
    """
    client = Client.from_peer_directory(peer_directory)
    with open_signer(directory, client):  # it fails for a wrong directory, also without an order
        orders, fleet = client.get_settings().orders, client.get_versions()
    for order in orders:
        is_sufficient = order.changes.get(ALLOWS_UNREACHABLE_OPTION) or not allows_unreachable
        if order.state == "pending" and "cluster_version" in order.changes and is_sufficient:
            return report_order(order)
    version = fleet.cluster_version + 1
    if not fleet.upgraded_peers:
        return click.echo(
            f"The network has cluster version {fleet.cluster_version}, and no peer runs a release "
            "with a later one. Nothing was changed."
        )
    if fleet.current_peers:
        raise OperatorError(describe_outdated_peers(fleet.current_peers, version))
    if (absent := fleet.unreachable_peers + fleet.too_old_peers) and not allows_unreachable:
        raise OperatorError(describe_unpolled_peers(absent))
    changes: SettingChanges = {"cluster_version": version}
    if allows_unreachable:
        changes[ALLOWS_UNREACHABLE_OPTION] = True
    print_wait_notice(timeout)
    return report_order(order_settings(directory, client, changes, timeout))
