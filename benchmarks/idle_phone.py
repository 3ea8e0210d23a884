"""Measures what an idle network costs its outbound-only peers: wake-ups, bytes and disk writes.

A wake-up is a voluntary context switch of any thread. Needs Linux.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.processes import find_peer_processes
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.protocol.genesis import Settings

ROUND_COUNT = 3
SETTLING_SECONDS = 30
COLUMNS = ("wake-ups", "disk bytes", "log bytes", "CPU ms", "TCP payload bytes")


def read_traffic(client):
    families = text_string_to_metric_families(client.get_metrics())
    values = {sample.name: sample.value for family in families for sample in family.samples}
    return values["tallynet_sent_bytes_total"] + values["tallynet_received_bytes_total"]


def read_usage(process, log_path):
    return (
        process.num_ctx_switches().voluntary,
        process.io_counters().write_bytes,
        log_path.stat().st_size,
        1000 * sum(process.cpu_times()[:2]),
    )


def run_rounds(client):
    for round_number in range(1, ROUND_COUNT + 1):
        client.submit_vote(round_number, np.full(Settings().probe_count, round_number))
        client.get_labels(round_number, timeout=60)


@click.command(context_settings={"show_default": True})
@click.option("--servers", "server_count", default=4)
@click.option("--phones", "phone_count", default=16)
@click.option("--seconds", default=600)
@click.option("--first-port", default=21_000)
def main(server_count, phone_count, seconds, first_port):
    peer_count = server_count + phone_count
    roster = [
        RosterEntry(LOOPBACK_HOST, port, port + peer_count, outbound_only=index >= server_count)
        for index, port in enumerate(range(first_port, first_port + peer_count))
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(create_cluster(Path(directory, "network"), roster, Settings())) as cluster,
    ):
        with ThreadPoolExecutor(peer_count) as executor:
            list(executor.map(run_rounds, [peer.create_client() for peer in cluster.peers]))
        time.sleep(SETTLING_SECONDS)
        phones, processes = cluster.peers[server_count:], dict(find_peer_processes(cluster))

        def read_usages():
            return [read_usage(processes[p.index], cluster.get_log_path(p)) for p in phones]

        def read_traffics():
            return [read_traffic(phone.create_client()) for phone in phones]

        traffic, usage = read_traffics(), read_usages()  # a request is itself a wake-up
        time.sleep(seconds)
        usage = np.subtract(read_usages(), usage)
        costs = np.column_stack([usage, np.subtract(read_traffics(), traffic)])
    click.echo(f"A phone in {seconds} s: minimum, median, maximum")
    for name, values in zip(COLUMNS, costs.T, strict=True):
        click.echo(f"{name}: {min(values):,.0f}, {np.median(values):,.0f}, {max(values):,.0f}")


if __name__ == "__main__":
    main()
