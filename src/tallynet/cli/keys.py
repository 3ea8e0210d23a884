"""`tallynet keys`."""

from collections.abc import Callable
from pathlib import Path

import click

from tallynet.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_DIRECTORY,
    OUTPUT_FILE,
)
from tallynet.cli.signing import (
    check_output_path,
    decision_timeout_option,
    peer_option,
    print_wait_notice,
)
from tallynet.client import ApiError, Client
from tallynet.cluster import key_orders
from tallynet.cluster.key_orders import WITHDRAWAL_KEY, format_key_id
from tallynet.cluster.ledger import LEDGER_NAME, read_ledger
from tallynet.cluster.manifest import OPERATOR_KEY_NAME
from tallynet.cluster.settings_orders import format_changes
from tallynet.cluster.signer import open_signer
from tallynet.errors import OperatorError
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.settings_history import decode_changes
from tallynet.runtime.documents import read_document, write_document
from tallynet.runtime.files import is_existing_path

directory_argument = click.argument("directory", type=EXISTING_DIRECTORY)
output_option = click.option(
    "--output", type=OUTPUT_FILE, required=True, help="File for the signed orders."
)


@click.group()
def keys() -> None:
    """Manage the keys that sign joins and removals."""


@keys.command("add")
@directory_argument
@click.argument("enrollment_directory", type=OUTPUT_DIRECTORY)
@click.option(
    "--capacity",
    type=click.IntRange(min=1),
    default=1_000,
    help="Devices that the key can enroll. Each unused index enlarges sets of peers by one bit.",
)
@output_option
@peer_option
def add_key(
    directory: Path, enrollment_directory: Path, capacity: int, output: Path, client: Client | None
) -> None:
    """Create ENROLLMENT_DIRECTORY, with a key that can only add devices.

    It runs `membership sign`, `gateway ticket` and `gateway import`.
    """
    _sign_order(
        directory,
        output,
        lambda: key_orders.add_enrollment_key(directory, enrollment_directory, capacity, client),
    )


@keys.command("revoke")
@directory_argument
@click.argument("key_id")
@output_option
@peer_option
def revoke_key(directory: Path, key_id: str, output: Path, client: Client | None) -> None:
    """Revoke the enrollment key KEY_ID. The peers that it has enrolled stay."""
    _sign_order(
        directory, output, lambda: key_orders.revoke_enrollment_key(directory, key_id, client)
    )


@keys.command("rotate")
@directory_argument
@output_option
@peer_option
def rotate_key(directory: Path, output: Path, client: Client | None) -> None:
    """Replace the operator key of DIRECTORY."""
    _sign_order(directory, output, lambda: key_orders.rotate_operator_key(directory, client))
    click.echo(f"Back up the new {directory / OPERATOR_KEY_NAME}, together with the ledger.")


@keys.command("list")
@directory_argument
@click.option("--output", type=OUTPUT_FILE, help="Write the signed orders again, to this file.")
@peer_option
def list_orders(directory: Path, output: Path | None, client: Client | None) -> None:
    """List the key orders that the ledger of DIRECTORY has."""
    with open_signer(directory, client) as signer:
        orders, pending = signer.keyring.orders, signer.ledger.pending_orders
    click.echo(f"genesis: operator key {format_key_id(signer.genesis.operator_public_key)}")
    for order in orders:
        click.echo(_describe_order(order) + " (not seen in a decision)" * (order in pending))
    if output is not None:
        check_output_path(directory, output)
        write_document(output, orders)


@keys.command("submit")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.argument("orders_path", metavar="ORDERS", type=EXISTING_FILE)
@decision_timeout_option
def submit_orders(peer_directory: Path, orders_path: Path, timeout: float) -> None:
    """Submit signed ORDERS through the running peer of PEER_DIRECTORY, and wait for a decision."""
    if not (orders := read_document(orders_path, tuple[KeyOrder, ...])):
        raise OperatorError(f"{orders_path} has no key order")
    client = Client.from_peer_directory(peer_directory)
    print_wait_notice(timeout)
    key_orders.submit_orders(client, orders, timeout)
    if orders[-1].action == "configure":
        click.echo(
            f"The network has recorded {_describe_order(orders[-1])}. "
            "`tallynet settings show` gives its state."
        )
    else:
        click.echo(f"The network has applied {_describe_order(orders[-1])}.")
    for order in orders[:-1]:
        try:
            key_orders.send_orders(client, [order])  # it has no effect any more
        except ApiError as error:
            if error.code != "invalid_signature":
                raise
            raise OperatorError(
                f"the network has skipped {_describe_order(order)}, because a recovery has "
                "withdrawn it, or an order of another ledger has overtaken it; sign it again, with "
                f"--peer {peer_directory}"
            ) from error


def _sign_order(directory: Path, output: Path, sign: Callable[[], list[KeyOrder]]) -> None:
    """The ledger records an order before `output` publishes it, so a failure can come between."""
    check_output_path(directory, output)
    known_orders = _read_pending_orders(directory)
    try:
        write_document(output, orders := sign())
    except (OSError, OperatorError, KeyboardInterrupt) as error:
        pending_orders = _read_pending_orders(directory)
        if not pending_orders or pending_orders[-1] in known_orders:
            raise
        raise OperatorError(
            f"{str(error) or 'interrupted'}. The ledger has recorded "
            f"{_describe_order(pending_orders[-1])}. To finish, run "
            f"`tallynet keys list {directory} --output ORDERS`, then "
            "`tallynet keys submit PEER_DIRECTORY ORDERS`"
        ) from error
    click.echo(
        f"Signed {_describe_order(orders[-1])}.\n"
        f"It takes effect with `tallynet keys submit PEER_DIRECTORY {output}`."
    )


def _read_pending_orders(directory: Path) -> list[KeyOrder]:
    return (
        read_ledger(directory).pending_orders if is_existing_path(directory / LEDGER_NAME) else []
    )


def _describe_order(order: KeyOrder) -> str:
    key_id, last_index = format_key_id(order.public_key), order.stop_index - 1
    descriptions = {
        "rotate": f"operator key {key_id}",
        "enroll": f"enrollment key {key_id}, for peers {order.first_index} to {last_index}",
        "revoke": f"revocation of enrollment key {key_id}",
        "publish": f"server list {key_id}",
        "configure": f"settings {format_changes(decode_changes(order))}",
    }
    if order.public_key == WITHDRAWAL_KEY:
        return f"order {order.sequence}: withdrawal of settings orders"
    return f"order {order.sequence}: {descriptions[order.action]}"
