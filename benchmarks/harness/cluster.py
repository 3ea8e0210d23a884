"""Creates a workload's network with the operator's commands, and signs its changes in advance."""

import csv
import json
import re
import subprocess
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.harness.emulator import BLOCKED_PORT, format_host
from benchmarks.harness.workload import LATE_START_ACTIONS, Workload

# The options of `cluster init` whose names differ from those in the genesis.
INIT_OPTIONS = {
    "probe_count": "probes",
    "class_count": "classes",
    "averaged_probe_count": "averaged-probes",
    "straggler_timeout_seconds": "straggler-timeout",
    "retained_round_count": "retained-rounds",
}
# Files in the cluster directory of a workload with `change_keys`.
ENROLLMENT_ORDERS, ROTATION_ORDERS = "enrollment-orders.json", "rotation-orders.json"
VOID_REMOVAL = "void-removal.json"


@dataclass(frozen=True)
class PeerEntry:
    index: int
    directory: Path
    api_url: str
    api_token: str


@dataclass(frozen=True)
class Addresses:
    """Peer i runs on host i modulo the host count. Without `hosts`, it is on the emulator."""

    hosts: Sequence[str] = ()
    first_port: int = 7_000
    first_api_port: int = 11_000

    def build_roster_row(self, workload: Workload, peer: int) -> dict:
        position, host_index = divmod(peer, len(self.hosts) or 1)
        link = (workload.declared_links or workload.links)[peer]
        is_outbound_only = workload.outbound_only is not None and workload.outbound_only[peer]
        row = {
            "host": self.hosts[host_index] if self.hosts else format_host(peer),
            "port": self.first_port + (position if self.hosts else 0),
            "api_port": self.first_api_port + position,
            "uplink_kbps": link.uplink_kbps,
            "downlink_kbps": link.downlink_kbps,
            "cohort": workload.cohorts[peer] if workload.cohorts else "",
            "outbound_only": int(is_outbound_only),
        }
        if workload.intermittent_peers:
            row["intermittent"] = int(peer in workload.intermittent_peers)
        if workload.fleet and is_outbound_only:
            row["port"] = BLOCKED_PORT
        return row


def get_peer_directory(directory: Path, peer: int) -> Path:
    return directory / "peers" / f"{peer:04}"


def load_peers(directory: Path, peers: Iterable[int]) -> dict[int, PeerEntry]:
    entries = {}
    for peer in peers:
        peer_directory = get_peer_directory(directory, peer)
        config = json.loads((peer_directory / "peer.json").read_text())
        url = f"http://127.0.0.1:{config['api_port']}"
        entries[peer] = PeerEntry(peer, peer_directory, url, config["api_token"])
    return entries


def collect_settings(workload: Workload) -> dict[str, float]:
    names = "probe_count", "class_count", "averaged_probe_count"
    return {name: getattr(workload, name) for name in names} | dict(workload.settings)


def create_cluster(
    executable: str, directory: Path, workload: Workload, addresses: Addresses
) -> None:
    def run_command(*arguments: object) -> str:
        return subprocess.check_output([executable, *map(str, arguments)], text=True)

    rows = [addresses.build_roster_row(workload, peer) for peer in range(workload.peer_count)]
    joining_peers = workload.list_peers(*LATE_START_ACTIONS)
    roster_path, signer_directory = directory.with_name("roster.csv"), directory
    with roster_path.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows[: len(rows) - len(joining_peers)])
    options = [
        f"--{INIT_OPTIONS.get(name, name.replace('_', '-'))}={value}"
        for name, value in collect_settings(workload).items()
    ]
    if workload.learner_peers:
        # Only learners need tallynet's code.
        from benchmarks.harness.learner_task import build_task

        options += build_task(workload).format_init_options().split()
    run_command("cluster", "init", directory, "--roster", roster_path, *options)
    if has_key_orders := bool(workload.list_peers("change_keys")):
        signer_directory = directory.with_name("enroller")
        options = ["--capacity", len(joining_peers), "--output", directory / ENROLLMENT_ORDERS]
        output = run_command("keys", "add", directory, signer_directory, *options)
        key_id = re.search(r"enrollment key (\w+)", output)[1]
    for peer in joining_peers:  # in order, because the operator issues consecutive indices
        peer_directory, row = get_peer_directory(directory, peer), rows[peer]
        options = ["--outbound-only"] * row.pop("outbound_only")
        options += ["--intermittent"] * row.pop("intermittent", 0)
        options += [f"--{name.replace('_', '-')}={value}" for name, value in row.items()]
        request, certificate = peer_directory / "request.json", peer_directory / "certificate.json"
        run_command("membership", "request", peer_directory, *options)
        run_command("membership", "sign", signer_directory, request, "--output", certificate)
        run_command("membership", "install", peer_directory, certificate)
    if has_key_orders:
        run_command("membership", "revoke", directory, 0, "--output", directory / VOID_REMOVAL)
        run_command("keys", "revoke", directory, key_id, "--output", directory / ROTATION_ORDERS)
        run_command("keys", "rotate", directory, "--output", directory / ROTATION_ORDERS)
    for peer in workload.list_peers("remove"):
        removal_path = get_peer_directory(directory, peer) / "removal.json"
        run_command("membership", "revoke", directory, peer, "--output", removal_path)
