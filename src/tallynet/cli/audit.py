"""`tallynet audit`."""

from pathlib import Path

import click

from tallynet.audit import audit_round
from tallynet.cli.options import EXISTING_DIRECTORY, EXISTING_FILE, ROUND_NUMBER, SECONDS
from tallynet.client import Acknowledgement
from tallynet.cluster.manifest import load_cluster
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
def verify_round(
    directories: tuple[Path, ...],
    round_number: int,
    acknowledgement_paths: tuple[Path, ...],
    vote_directory: Path | None,
    timeout: float,
) -> None:
    """Verify a final round against the running peers of cluster or peer DIRECTORIES.

    Exits with status 1 and names the first mismatch.
    """
    peers = [peer for directory in directories for peer in load_cluster(directory).peers]
    clients = [peer.create_client(RESPONSE_TIMEOUT_SECONDS) for peer in peers]
    acknowledgements = [read_document(path, Acknowledgement) for path in acknowledgement_paths]
    audit_round(clients, round_number, acknowledgements, vote_directory, timeout, click.echo)
    click.echo(f"Round {round_number} has no mismatch.")
