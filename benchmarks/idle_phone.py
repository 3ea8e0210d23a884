"""Measures what an idle network costs its peers: wake-ups, messages, bytes and disk writes.

With --open-round the phones are intermittent, and the last round stays open: the servers and as
many phones vote as leave it one vote below the quorum, and their clients wait for the labels.
A wake-up is a voluntary context switch of any thread. Needs Linux.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.harness.workload import compute_quorum
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.processes import find_peer_processes
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.protocol.genesis import Settings

ROUND_COUNT = 3
OPEN_ROUND = ROUND_COUNT + 1
SETTLING_SECONDS = 30
USAGE_COLUMNS = ("wake-ups", "disk bytes", "log bytes", "CPU ms")
TRAFFIC_COLUMNS = ("sent_frames", "received_frames", "sent_bytes", "received_bytes")


def read_traffic(client):
    """The bytes are TCP payload of the peers' protocol. An intermittent phone reports none."""
    families = text_string_to_metric_families(client.get_metrics())
    values = {sample.name: sample.value for family in families for sample in family.samples}
    return [values.get(f"tallynet_{name}_total", np.nan) for name in TRAFFIC_COLUMNS]


def read_usage(process, log_path):
    return (
        process.num_ctx_switches().voluntary,
        process.io_counters().write_bytes,
        log_path.stat().st_size,
        1000 * sum(process.cpu_times()[:2]),
    )


def submit_vote(peer, round_number):
    peer.create_client().submit_vote(round_number, np.full(Settings().probe_count, round_number))


def run_round(peer, round_number, timeout=60):
    submit_vote(peer, round_number)
    peer.create_client().get_labels(round_number, timeout=timeout)


def measure_costs(cluster, seconds):
    """Return a row for each peer, with the usage and then the traffic."""
    processes = dict(find_peer_processes(cluster))

    def read_usages():
        return [read_usage(processes[p.index], cluster.get_log_path(p)) for p in cluster.peers]

    def read_traffics():
        return [read_traffic(peer.create_client()) for peer in cluster.peers]

    time.sleep(SETTLING_SECONDS)
    traffic, usage = read_traffics(), read_usages()  # a request is itself a wake-up
    time.sleep(seconds)
    usage = np.subtract(read_usages(), usage)
    return np.column_stack([usage, np.subtract(read_traffics(), traffic)])


def measure_open_round(cluster, executor, voter_count, seconds):
    """Return the costs and the cell leaders. The remaining votes then finish the round."""
    voters, timeout = cluster.peers[:voter_count], seconds + 10 * SETTLING_SECONDS
    list(executor.map(submit_vote, voters, [OPEN_ROUND] * voter_count))
    leaders = {peer.create_client().get_status().cell_leader for peer in voters} - {None}
    futures = [executor.submit(run_round, peer, OPEN_ROUND, timeout) for peer in voters]
    costs = measure_costs(cluster, seconds)
    if any(future.done() for future in futures):
        raise click.ClickException(f"a request for round {OPEN_ROUND} ended before its quorum")
    futures += [executor.submit(run_round, p, OPEN_ROUND) for p in cluster.peers[voter_count:]]
    for future in futures:
        future.result()
    return costs, sorted(leaders)


@click.command(context_settings={"show_default": True}, help=__doc__)
@click.option("--servers", "server_count", default=4)
@click.option("--phones", "phone_count", default=16)
@click.option("--seconds", default=600)
@click.option("--open-round", "is_open", is_flag=True)
@click.option("--first-port", default=21_000)
def main(server_count, phone_count, seconds, is_open, first_port):
    peer_count = server_count + phone_count
    voter_count = compute_quorum(peer_count) - 1
    if is_open and voter_count <= server_count:
        raise click.UsageError(f"--open-round needs under {voter_count} servers, or more phones")
    roster = [
        RosterEntry(
            LOOPBACK_HOST,
            port,
            port + peer_count,
            outbound_only=index >= server_count,
            intermittent=is_open and index >= server_count,
        )
        for index, port in enumerate(range(first_port, first_port + peer_count))
    ]
    with (
        ThreadPoolExecutor(peer_count) as executor,
        tempfile.TemporaryDirectory() as directory,
        run_cluster(create_cluster(Path(directory, "network"), roster, Settings())) as cluster,
    ):
        for round_number in range(1, OPEN_ROUND):
            list(executor.map(run_round, cluster.peers, [round_number] * peer_count))
        if is_open:
            costs, leaders = measure_open_round(cluster, executor, voter_count, seconds)
            groups = {
                "A phone that has voted": costs[server_count:voter_count],
                "A phone that has not voted": costs[voter_count:],
                "A server": costs[:server_count],
                "A cell leader": costs[leaders],
            }
        else:
            groups = {"A phone": measure_costs(cluster, seconds)[server_count:]}
    for group, rows in groups.items():
        click.echo(f"{group}, in {seconds} s: minimum, median and maximum of {len(rows)}")
        for name, values in zip(USAGE_COLUMNS + TRAFFIC_COLUMNS, rows.T, strict=True):
            if not np.isnan(values).any():
                figures = (min(values), np.median(values), max(values))
                click.echo(f"  {name}: {', '.join(f'{figure:,.0f}' for figure in figures)}")


if __name__ == "__main__":
    main()
