"""`tallynet audit`."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from tallynet.audit import audit_round
from tallynet.cli.options import EXISTING_DIRECTORY, EXISTING_FILE, ROUND_NUMBER, SECONDS
from tallynet.client import Acknowledgement
from tallynet.cluster.manifest import OPERATOR_KEY_NAME, load_cluster
from tallynet.cluster.signing import sign_tally_permission
from tallynet.protocol.records.permission import TallyPermission
from tallynet.runtime.documents import read_document

RESPONSE_TIMEOUT_SECONDS = 20.0


@click.command("audit")
@click.argument("directories", type=EXISTING_DIRECTORY, nargs=-1, required=True)
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="A final round.")
@click.option(
    "--acknowledgement",
    "acknowledgement_paths",
    type=EXISTING_FILE,
    multiple=True,
    help="JSON that a voter received for its vote; repeatable.",
)
@click.option(
    "--votes",
    "vote_directory",
    type=EXISTING_DIRECTORY,
    help="Directory with INDEX.npy for each participant.",
)
@click.option("--timeout", type=SECONDS, default=10.0, help="Time that a peer has for each answer.")
@click.option(
    "--permission",
    help="Output of `round permit`, if a label needs several votes and no DIRECTORY has the key.",
)
def verify_round(
    directories: tuple[Path, ...],
    round_number: int,
    acknowledgement_paths: tuple[Path, ...],
    vote_directory: Path | None,
    timeout: float,
    permission: str | None,
) -> None:
    """Verify a final round against the running peers of cluster or peer DIRECTORIES.

    Exits with status 1 and names the first mismatch.
    """
    peers = [peer for directory in directories for peer in load_cluster(directory).peers]
    clients = [peer.create_client(RESPONSE_TIMEOUT_SECONDS) for peer in peers]
    acknowledgements = [read_document(path, Acknowledgement) for path in acknowledgement_paths]
    get_permission = _select_permissions(directories, round_number, permission)
    audit_round(
        clients, round_number, acknowledgements, vote_directory, timeout, click.echo, get_permission
    )
    click.echo(f"Round {round_number} has no mismatch.")


def _select_permissions(
    directories: tuple[Path, ...], round_number: int, permission: str | None
) -> Callable[[int], str | None]:
    """Return the function that gives a peer's permission to read the tally, if there is one."""
    if permission is not None:
        try:
            return {TallyPermission.parse_text(permission).reader: permission}.get
        except ValueError as error:
            raise click.BadParameter(str(error), param_hint="--permission") from error
    for directory in directories:
        if (directory / OPERATOR_KEY_NAME).is_file():
            return partial(sign_tally_permission, directory, round_number)
    return lambda _: None
