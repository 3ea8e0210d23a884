"""Signs and submits key orders through the command line."""

from pathlib import Path

from tests.cluster.support import (
    run_command,
)


def sign_order(action, cluster, *arguments, exit_code=0):
    command = ("keys", action, cluster.directory, *arguments, "--output", "orders.json")
    return run_command(*command, exit_code=exit_code)


def submit_orders(cluster, exit_code=0):
    directory = cluster.get_peer_directory(cluster.peers[0])
    return run_command("keys", "submit", directory, "orders.json", exit_code=exit_code)


def add_key(cluster, name="enroller", capacity=2):
    """Return the id of the key."""
    output = sign_order("add", cluster, name, "--capacity", capacity)
    return output.partition("enrollment key ")[2].partition(",")[0]


def sign_device(directory, name, *options, api_port=1, exit_code=0):
    if not Path(name).exists():
        run_command("membership", "request", name, "--outbound-only", "--api-port", api_port)
    arguments = (directory, f"{name}/request.json", "--output", "certificates.json", *options)
    return run_command("membership", "sign", *arguments, exit_code=exit_code)
