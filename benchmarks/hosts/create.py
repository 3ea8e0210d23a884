"""Create a test network with the operator's commands, and sign its joins and removals in advance.

OUTPUT/network has all peers, and OUTPUT/HOST is the share of one host. Unknown options go to
`tallynet cluster init`.
"""

import argparse
import csv
import json
import random
import shutil
import subprocess
from pathlib import Path

from benchmarks.hosts.api import TALLYNET_COMMAND
from benchmarks.hosts.learner import build_task
from benchmarks.hosts.manifest import (
    Manifest,
    Network,
    PeerEntry,
    get_own_cohort,
    get_peer_directory,
    write_manifest,
)
from benchmarks.hosts.votes import Workload

FIRST_PORT, FIRST_API_PORT = 7000, 11000
COHORT_COUNT = 5
THIN_PEER_STRIDE, OUTBOUND_ONLY_STRIDE = 4, 10


def run_tallynet(*arguments: object) -> None:
    subprocess.run([*TALLYNET_COMMAND, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def plan_network(options: argparse.Namespace) -> Network:
    generator = random.Random(options.seed)
    peers = range(options.peers + options.changes)
    leaving_peers = generator.sample(range(options.peers), options.changes)
    remaining_peers = [peer for peer in peers if peer not in leaving_peers]
    return Network(
        Workload(options.seed, options.probes, options.classes, options.averaged_probes),
        len(peers),
        joining_peers=tuple(peers[options.peers :]),
        leaving_peers=tuple(leaving_peers),
        learner_peers=tuple(generator.sample(remaining_peers, options.learners)),
    )


def build_roster_row(network: Network, hosts: list[str], peer: int) -> dict:
    has_own_cohort = peer in network.joining_peers + network.leaving_peers
    position = peer // len(hosts) + peer % len(hosts)  # spreads each kind of peer over the hosts
    is_thin = position % THIN_PEER_STRIDE == 0
    return {
        "host": hosts[peer % len(hosts)],
        "port": FIRST_PORT + peer,
        "api_port": FIRST_API_PORT + peer,
        "uplink_kbps": 256 if is_thin else 5000,
        "downlink_kbps": 1000 if is_thin else 20000,
        "cohort": get_own_cohort(peer) if has_own_cohort else f"c{peer % COHORT_COUNT}",
        "outbound_only": int(position % OUTBOUND_ONLY_STRIDE == 1),
    }


def initialize_network(
    directory: Path, rows: list[dict], workload: Workload, init_options: list[str]
) -> None:
    roster_path = directory.with_name("roster.csv")
    with roster_path.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    task_options = build_task(workload).format_init_options().split()
    run_tallynet(
        "cluster", "init", directory, "--roster", roster_path, *task_options, *init_options
    )


def enroll_peer(directory: Path, peer: int, row: dict) -> None:
    """Call it in the order of `peer`: the operator issues consecutive indices."""
    peer_directory = get_peer_directory(directory, peer)
    options = [f"--{k.replace('_', '-')}={v}" for k, v in row.items() if k != "outbound_only"]
    options += ["--outbound-only"] * row["outbound_only"]
    request, certificate = peer_directory / "request.json", peer_directory / "certificate.json"
    run_tallynet("membership", "request", peer_directory, *options)
    run_tallynet("membership", "sign", directory, request, "--output", certificate)
    run_tallynet("membership", "install", peer_directory, certificate)


def export_share(directory: Path, host: str, manifest: Manifest) -> None:
    share_directory = directory.with_name(host)
    run_tallynet("cluster", "export", directory, share_directory, "--host", host)
    entries = [entry for entry in manifest.peers if entry.host == host]
    for entry in (entry for entry in entries if entry.change_round):
        source, target = (get_peer_directory(d, entry.index) for d in (directory, share_directory))
        shutil.copytree(source, target, dirs_exist_ok=True)
    write_manifest(share_directory, Manifest(manifest.network, entries))


def create_network(options: argparse.Namespace, init_options: list[str]) -> None:
    network, directory = plan_network(options), options.output_directory / "network"
    rows = [build_roster_row(network, options.hosts, peer) for peer in range(network.peer_count)]
    options.output_directory.mkdir(parents=True)
    initialize_network(directory, rows[: options.peers], network.workload, init_options)
    for peer in network.joining_peers:
        enroll_peer(directory, peer, rows[peer])
    for peer in network.leaving_peers:
        removal_path = get_peer_directory(directory, peer) / "removal.json"
        run_tallynet("membership", "revoke", directory, peer, "--output", removal_path)
    generator = random.Random(f"changes {options.seed}")
    change_rounds = {
        peer: generator.randint(1, options.last_change_round)
        for peer in network.joining_peers + network.leaving_peers
    }
    entries = []
    for peer, row in enumerate(rows):
        configuration = json.loads((get_peer_directory(directory, peer) / "peer.json").read_text())
        url, token = f"http://127.0.0.1:{row['api_port']}", configuration["api_token"]
        entries.append(PeerEntry(peer, row["host"], url, token, change_rounds.get(peer, 0)))
    manifest = Manifest(network, entries)
    write_manifest(directory, manifest)
    for host in options.hosts:
        export_share(directory, host, manifest)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("output_directory", type=Path)
    add("--hosts", nargs="+", required=True, help="peers are assigned to them in turn")
    add("--peers", type=int, required=True, help="number of first peers")
    add("--learners", type=int, default=0, help="peers that vote through a training loop")
    add("--changes", type=int, default=0, help="number of joins, and of removals")
    add("--last-change-round", type=int, default=100, help="each change starts by this round")
    add("--seed", type=int, default=1, help="selects the votes and the roles")
    add("--probes", type=int, default=50_000, help="length of a vote")
    add("--classes", type=int, default=32_000, help="number of classes")
    add("--averaged-probes", type=int, default=0, help="last probes whose label is the mean")
    create_network(*parser.parse_known_args())
