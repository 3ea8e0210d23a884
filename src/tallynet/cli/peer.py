"""`tallynet peer`. Every peer process imports this module, so it imports only the runtime."""

from pathlib import Path

import click

from tallynet.runtime.process import run_peer

_PEER_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)


@click.group()
def peer() -> None:
    """Run one peer."""


@peer.command("run")
@click.argument("peer_directory", type=_PEER_DIRECTORY)
def run_in_foreground(peer_directory: Path) -> None:
    """Run the peer of PEER_DIRECTORY in the foreground, until SIGTERM or Ctrl-C."""
    run_peer(peer_directory)


@peer.command("read-token")
@click.argument("peer_directory", type=_PEER_DIRECTORY)
def print_read_token(peer_directory: Path) -> None:
    """Print a token that can read the API of the peer of PEER_DIRECTORY, but not vote."""
    # These modules import NumPy, which `run_peer` configures first.
    from tallynet.runtime.api.tokens import derive_read_token
    from tallynet.runtime.directory import load_peer_config

    click.echo(derive_read_token(load_peer_config(peer_directory).api_token))
