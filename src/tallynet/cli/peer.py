"""`tallynet peer`. Every peer process imports this module, so it imports only the runtime."""

from pathlib import Path
from typing import Any

import click

from tallynet.runtime.listen_options import ListenOptions, SocketAddress
from tallynet.runtime.process import optimize_imports

_PEER_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)


@click.group()
def peer() -> None:
    """Run or back up one peer."""


@peer.command("run")
@click.argument("peer_directory", type=_PEER_DIRECTORY)
@click.option(
    "--listen",
    "peer_address",
    type=SocketAddress.parse_text,
    metavar="HOST:PORT",
    help="Bind this address, to which a load balancer or a container forwards the registered one.",
)
@click.option(
    "--gateway-listen",
    "gateway_address",
    type=SocketAddress.parse_text,
    metavar="HOST:PORT",
    help="Serve phones at this address, in place of the registered host and the gateway's port.",
)
@click.option(
    "--metrics-listen",
    "metrics_address",
    type=SocketAddress.parse_text,
    metavar="HOST:PORT",
    help="Serve /metrics and /healthz, and nothing else, at this address without a token.",
)
@click.option(
    "--api-socket",
    "api_socket_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Also serve the HTTP API on this Unix socket.",
)
def run_in_foreground(peer_directory: Path, **listen_options: Any) -> None:
    """Run the peer of PEER_DIRECTORY in the foreground, until SIGTERM or Ctrl-C."""
    with optimize_imports():
        from tallynet.runtime.service import serve_peer
        from tallynet.service_selection import select_service
    serve_peer(peer_directory, ListenOptions(**listen_options), select_service)


@peer.command("backup")
@click.argument("peer_directory", type=_PEER_DIRECTORY)
@click.argument("output_directory", type=click.Path(path_type=Path))
def write_backup(peer_directory: Path, output_directory: Path) -> None:
    """Copy PEER_DIRECTORY to the new OUTPUT_DIRECTORY, consistently even while its peer runs.

    The copy has the peer's private key. It counts as a lost disk when it is restored.
    """
    # These modules import NumPy, which `peer run` configures first.
    from tallynet.phone.directory import verify_phone_files
    from tallynet.runtime.backup import back_up_peer

    verify_phone_files(peer_directory)
    back_up_peer(peer_directory, output_directory)
    click.echo(f"Backed up {peer_directory} to {output_directory}.")


@peer.command("read-token")
@click.argument("peer_directory", type=_PEER_DIRECTORY)
def print_read_token(peer_directory: Path) -> None:
    """Print a token that can read the API of the peer of PEER_DIRECTORY, but not vote."""
    # These modules import NumPy, which `peer run` configures first.
    from tallynet.runtime.api.tokens import derive_read_token
    from tallynet.runtime.directory import load_peer_config

    click.echo(derive_read_token(load_peer_config(peer_directory).api_token))
