"""Runs the membership commands of a device and of the operator."""

from tests.cluster.support import (
    run_command,
)


def create_request(directory, port, *options):
    addresses = ("--host", "127.0.0.1", "--port", port, "--api-port", port + 1)
    run_command("membership", "request", directory, *addresses, *options)
    return directory / "request.json"


def run_operator_command(name, cluster, *arguments, exit_code=0):
    """Run `sign` or `revoke`, with output to the file of that name in the cluster directory."""
    arguments = (cluster.directory, *arguments, "--output", cluster.directory / name)
    return run_command("membership", name, *arguments, exit_code=exit_code)
