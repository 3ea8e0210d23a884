"""`tallynet round`."""

import io
from collections.abc import Callable
from pathlib import Path

import click
import numpy as np

from tallynet.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_FILE,
    ROUND_NUMBER,
    SECONDS,
)
from tallynet.client import Client, VotePendingError, load_vote
from tallynet.consensus.peer_set import MAX_PEER_INDEX
from tallynet.runtime.api.diagnosis import append_fault
from tallynet.runtime.documents import encode_document
from tallynet.runtime.files import PUBLIC_FILE_MODE, replace_file


def add_round_parameters(command: Callable[..., None]) -> Callable[..., None]:
    for add_parameter in (
        click.option("--timeout", type=SECONDS, default=60.0, help="Time to wait for the result."),
        click.argument("round_number", metavar="ROUND", type=ROUND_NUMBER),
        click.argument("peer_directory", type=EXISTING_DIRECTORY),
    ):
        command = add_parameter(command)
    return command


@click.group("round")
def round_group() -> None:
    """Vote in a round and read its results, through a peer that runs on this machine."""


@round_group.command("vote")
@add_round_parameters
@click.argument("vote_path", metavar="VOTE.npy", type=EXISTING_FILE)
@click.option(
    "--task-digest", help="The task for which the vote was computed. Another network refuses it."
)
@click.option(
    "--ready-task-file", help="The SHA-256 of the announced task's file, once you can vote on it."
)
def submit_vote(
    peer_directory: Path,
    round_number: int,
    timeout: float,
    vote_path: Path,
    task_digest: str | None,
    ready_task_file: str | None,
) -> None:
    """Submit one class index per probe, and print the acknowledgement as JSON."""
    client, vote = Client.from_peer_directory(peer_directory), load_vote(vote_path)
    try:
        acknowledgement = client.submit_vote(
            round_number, vote, timeout, task_digest, ready_task_file
        )
    except VotePendingError as error:
        raise VotePendingError(append_fault(str(error), client.get_status())) from error
    click.echo(encode_document(acknowledgement), nl=False)


@round_group.command("record")
@add_round_parameters
def print_record(peer_directory: Path, round_number: int, timeout: float) -> None:
    """Print the record as JSON once the round is final, or its state after the timeout."""
    record = Client.from_peer_directory(peer_directory).get_record(round_number, timeout)
    click.echo(encode_document(record), nl=False)


@round_group.command("labels")
@add_round_parameters
@click.argument("output_path", metavar="LABELS.npy", type=OUTPUT_FILE)
def save_labels(peer_directory: Path, round_number: int, timeout: float, output_path: Path) -> None:
    """Save the final labels for `numpy.load`."""
    labels = Client.from_peer_directory(peer_directory).get_labels(round_number, timeout)
    np.save(content := io.BytesIO(), labels)
    replace_file(output_path, content.getvalue(), PUBLIC_FILE_MODE)


@round_group.command("tally")
@add_round_parameters
@click.argument("output_path", metavar="TALLY.npz", type=OUTPUT_FILE)
@click.option("--start", default=0, help="First probe.")
@click.option("--stop", type=int, show_default="all", help="Probe after the last one.")
@click.option("--permission", help="Output of `round permit`, if a label needs several votes.")
def save_tally(
    peer_directory: Path,
    round_number: int,
    timeout: float,
    output_path: Path,
    start: int,
    stop: int | None,
    permission: str | None,
) -> None:
    """Save the final counts for `scipy.sparse.load_npz`."""
    client = Client.from_peer_directory(peer_directory)
    content = client.get_tally_npz(round_number, start, stop, timeout, permission)
    replace_file(output_path, content, PUBLIC_FILE_MODE)


@round_group.command("permit")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("round_number", metavar="ROUND", type=ROUND_NUMBER)
@click.argument("reader", metavar="PEER", type=click.IntRange(0, MAX_PEER_INDEX))
def print_permission(directory: Path, round_number: int, reader: int) -> None:
    """Print the permission for one peer to read one tally. DIRECTORY has the operator key."""
    from tallynet.cluster.signing import sign_tally_permission  # a phone needs none of it

    click.echo(sign_tally_permission(directory, round_number, reader))
