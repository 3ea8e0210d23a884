"""What `tallynet membership` and `tallynet keys` share."""

import time
from collections.abc import Callable
from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY, SECONDS
from tallynet.client import Client
from tallynet.cluster.gateway_authority import AUTHORITY_CERTIFICATE_NAME, AUTHORITY_KEY_NAME
from tallynet.cluster.ledger import LEDGER_NAME, NEXT_INDEX_NAME
from tallynet.cluster.manifest import MANIFEST_NAME, OPERATOR_KEY_NAME
from tallynet.cluster.phone_ledger import PHONE_LEDGER_NAME
from tallynet.cluster.signer import ENROLLMENT_KEY_NAME, NEXT_OPERATOR_KEY_NAME
from tallynet.errors import OperatorError
from tallynet.protocol.environment.timing import Timing
from tallynet.runtime.api.bodies import PeerStatus
from tallynet.runtime.directory import GENESIS_NAME

POLL_SECONDS = 0.1

decision_timeout_option = click.option(
    "--timeout", type=SECONDS, default=120.0, help="Longest wait for the decision."
)

peer_option = click.option(
    "--peer",
    "client",
    type=EXISTING_DIRECTORY,
    callback=lambda _context, _option, path: path and Client.from_peer_directory(path),
    help="Directory of a running peer whose registry completes the ledger, as after a restore. "
    "By default, any peer of DIRECTORY that runs.",
)


def print_wait_notice(timeout_seconds: float) -> None:
    click.echo(
        f"Waiting up to {timeout_seconds:g} s for the network's decision. While a round is open "
        f"for votes, it collects changes for {Timing().membership_delay_seconds:g} s first.",
        err=True,
    )


def wait_for_status(
    client: Client, condition: Callable[[PeerStatus], bool], timeout_seconds: float
) -> PeerStatus:
    """Return the first status that meets `condition`, or the last one at the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not condition(status := client.get_status()) and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
    return status


def check_output_path(directory: Path, output: Path) -> None:
    """Protect the files that cannot be recreated, and fail before anything is signed."""
    key_names = (OPERATOR_KEY_NAME, NEXT_OPERATOR_KEY_NAME, ENROLLMENT_KEY_NAME)
    authority_names = (AUTHORITY_KEY_NAME, AUTHORITY_CERTIFICATE_NAME)
    names = (
        *key_names,
        *authority_names,
        LEDGER_NAME,
        PHONE_LEDGER_NAME,
        NEXT_INDEX_NAME,
        GENESIS_NAME,
        MANIFEST_NAME,
    )
    if output.resolve() in {(directory / name).resolve() for name in names}:
        raise OperatorError(f"--output {output} belongs to the cluster; name another file")
    if not output.parent.is_dir():
        raise OperatorError(f"--output {output}: directory {output.parent} does not exist")
