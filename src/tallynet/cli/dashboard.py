"""`tallynet dashboard`."""

from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY, PORT
from tallynet.client import Client
from tallynet.cluster.status import QUERY_TIMEOUT_SECONDS
from tallynet.dashboard.server import serve_dashboard


@click.command("dashboard")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option("--port", type=PORT, show_default="any free port", help="Port on 127.0.0.1.")
def run_dashboard(peer_directory: Path, port: int | None) -> None:
    """Serve a read-only live page for the peer of PEER_DIRECTORY, and print its secret URL."""
    client = Client.from_peer_directory(peer_directory, QUERY_TIMEOUT_SECONDS)
    serve_dashboard(client, port or 0, click.echo)
