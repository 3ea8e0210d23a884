"""Creates networks with intermittent phones through the command line."""

from tests.cluster.support import (
    CLASS_COUNT,
    PROBE_COUNT,
    run_command,
)


def create_network(directory, ports, always_on_count, peer_count, *settings):
    rows = [
        f"127.0.0.1,{ports[index]},{ports[-1 - index]},{int(index >= always_on_count)}"
        for index in range(peer_count)
    ]
    (path := directory / "roster.csv").write_text(
        "\n".join(["host,port,api_port,intermittent", *rows])
    )
    sizes = ("--probes", PROBE_COUNT, "--classes", CLASS_COUNT)
    options = ("--roster", path, "--allow-single-server", *sizes, *settings)
    return run_command("cluster", "init", directory / "network", *options)
