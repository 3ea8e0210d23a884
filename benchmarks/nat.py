"""Run rounds with most peers behind a stateful firewall, and print what each group carries.

Needs Linux, root, iproute2 and nftables. All traffic stays in four new network namespaces:

    phones ──┐
             ├── router (source NAT; forwards no new inbound connection) ── public
    roaming ─┘

After half of the peers have voted, the roaming peer gets another public address in round
`--rebinding-round`, and another local address in round `--roaming-round`. Its old connections get
no reset. The exit status is 1 if a peer has wrong labels, or the participants are not the
acknowledged voters. Bytes are TCP payload, and KB is 1,000 bytes.
"""

import argparse
import contextlib
import ctypes
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from tallynet.client import Client, RoundClosedError
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.manifest import Cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import DEFAULT_FIRST_API_PORT, DEFAULT_FIRST_PORT, RosterEntry
from tallynet.protocol.genesis import Settings
from tallynet.runtime.signals import interrupt_on_termination

TIMEOUT_SECONDS = 300
SETTINGS = Settings(straggler_timeout_seconds=TIMEOUT_SECONDS)
DRIFT_PROBABILITY = 0.05  # of the common vector, in each round
DISAGREEMENT_PROBABILITY = 0.2  # of a vote from the common vector
# Each namespace has SUBNET.2, and the router has SUBNET.1.
SUBNETS = {"public": "192.0.2", "phones": "10.0.0", "roaming": "10.0.1"}
OLD_ROAMING_ADDRESS, NEW_ROAMING_ADDRESS, NEW_PUBLIC_ADDRESS = "10.0.1.2", "10.0.1.3", "192.0.2.3"
FIREWALL_RULES = f"""
table ip firewall {{
    chain forward {{
        type filter hook forward priority filter; policy drop;
        ct state established accept
        ct state new oifname "public" accept
    }}
    chain input {{
        type filter hook input priority filter; policy drop;
    }}
    chain postrouting {{
        type nat hook postrouting priority srcnat;
        ip saddr {NEW_ROAMING_ADDRESS} snat to {NEW_PUBLIC_ADDRESS}
        oifname "public" masquerade
    }}
}}
"""
REBINDING_RULES = f"""
insert rule ip firewall postrouting ip saddr {OLD_ROAMING_ADDRESS} snat to {NEW_PUBLIC_ADDRESS}
insert rule ip firewall forward ct original ip saddr {OLD_ROAMING_ADDRESS} \\
    ct reply ip daddr {SUBNETS["public"]}.1 drop
"""
# Column: (metric, factor, whether the growth during the round is reported).
COLUMNS = {
    "sent KB": ("tallynet_sent_bytes_total", 1e-3, True),
    "received KB": ("tallynet_received_bytes_total", 1e-3, True),
    "CPU ms": ("process_cpu_seconds_total", 1e3, True),
    "connections": ("tallynet_connections", 1, False),
}
CLONE_NEWNET = 0x40000000

Result = TypeVar("Result")


def get_namespace_name(role: str) -> str:
    return f"tallynet-nat-{os.getpid()}-{role}"


def run_command(role: str, command: str, input_text: str = "") -> None:
    arguments = ["ip", "netns", "exec", get_namespace_name(role), *command.split()]
    subprocess.run(arguments, input=input_text, text=True, check=True)


def call_in_namespace(role: str, function: Callable[[], Result]) -> Result:
    """Call `function` in a new thread, whose sockets and child processes are in the namespace."""

    def enter_and_call() -> Result:
        with open(f"/run/netns/{get_namespace_name(role)}") as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"cannot enter the namespace {role!r}")
        return function()

    with ThreadPoolExecutor(1) as executor:
        return executor.submit(enter_and_call).result()


def set_router_parameter(name: str, value: int) -> None:
    call_in_namespace("router", lambda: Path("/proc/sys/net", name).write_text(str(value)))


@contextlib.contextmanager
def create_topology() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for role in ("router", *SUBNETS):
            name = get_namespace_name(role)
            subprocess.run(["ip", "netns", "add", name], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", name])
            run_command(role, "ip link set lo up")
        for role, subnet in SUBNETS.items():
            name = get_namespace_name(role)
            run_command("router", f"ip link add {role} type veth peer name uplink netns {name}")
            for owner, device, host in (("router", role, 1), (role, "uplink", 2)):
                run_command(owner, f"ip address add {subnet}.{host}/24 dev {device}")
                run_command(owner, f"ip link set {device} up")
            run_command(role, f"ip route add default via {subnet}.1")
        run_command("router", f"ip address add {NEW_PUBLIC_ADDRESS}/24 dev public")
        run_command("router", "nft -f -", FIREWALL_RULES)
        set_router_parameter("ipv4/ip_forward", 1)
        # Otherwise any outbound packet would restore a connection that the firewall has forgotten.
        set_router_parameter("netfilter/nf_conntrack_tcp_loose", 0)
        yield


def can_connect(source_role: str, destination_role: str) -> bool:
    address = f"{SUBNETS[destination_role]}.2"
    with call_in_namespace(destination_role, lambda: socket.create_server((address, 0))) as server:
        endpoint = server.getsockname()
        try:
            call_in_namespace(source_role, lambda: socket.create_connection(endpoint, 2)).close()
        except TimeoutError:
            return False
    return True


def change_public_address() -> None:
    """As a carrier's NAT does: the device sees no event, and its old mappings are dropped."""
    run_command("router", "nft -f -", REBINDING_RULES)


def change_local_address() -> None:
    run_command("roaming", f"ip address delete {OLD_ROAMING_ADDRESS}/24 dev uplink")
    run_command("roaming", f"ip address add {NEW_ROAMING_ADDRESS}/24 dev uplink")
    run_command("roaming", f"ip route replace default via {SUBNETS['roaming']}.1")


def replace_classes(vector: np.ndarray, probability: float, *seed: int) -> np.ndarray:
    """Replace each class, with `probability`, by a sample of a Zipf distribution."""
    generator = np.random.default_rng(seed)
    samples = generator.zipf(1.3, len(vector)) % SETTINGS.class_count
    return np.where(generator.random(len(vector)) < probability, samples, vector)


def generate_votes(round_number: int, peer_count: int) -> list[np.ndarray]:
    common = replace_classes(np.zeros(SETTINGS.probe_count, np.int32), 1, 0, 0)
    for number in range(1, round_number + 1):
        common = replace_classes(common, DRIFT_PROBABILITY, number, 0)
    return [
        replace_classes(common, DISAGREEMENT_PROBABILITY, round_number, 1 + peer)
        for peer in range(peer_count)
    ]


def compute_expected_labels(votes: list[np.ndarray]) -> np.ndarray:
    return np.array([np.bincount(column).argmax() for column in np.stack(votes, axis=1)])


def read_metrics(client: Client) -> dict[str, float]:
    families = text_string_to_metric_families(client.get_metrics())
    return {sample.name: sample.value for family in families for sample in family.samples}


class Fleet:
    def __init__(self, cluster: Cluster, roles: list[str]) -> None:
        self.cluster = cluster
        self.roles = roles  # by peer index

    def list_peers(self, role: str) -> list[int]:
        return [peer for peer, peer_role in enumerate(self.roles) if peer_role == role]

    def start_peers(self) -> None:
        for role in set(self.roles):
            share = self.cluster.select_peers(self.list_peers(role))
            call_in_namespace(role, lambda s=share: start_cluster(s, wait_until_ready=False))
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not all(self.call_peers(lambda _, client: client.get_status().state == "ready")):
            if time.monotonic() > deadline:
                sys.exit(f"not every peer is ready after {TIMEOUT_SECONDS} s")
            time.sleep(1)

    def call_peers(
        self, function: Callable[[int, Client], Result], peers: Iterable[int] | None = None
    ) -> list[Result]:
        def call_peer(peer: int) -> Result:
            client = self.cluster.peers[peer].create_client()
            return call_in_namespace(self.roles[peer], lambda: function(peer, client))

        with ThreadPoolExecutor(len(self.roles)) as executor:
            return list(executor.map(call_peer, range(len(self.roles)) if peers is None else peers))


def run_round(fleet: Fleet, round_number: int, change_address: Callable[[], None] | None) -> bool:
    """Print one table row for each group. Return whether the round is correct."""
    peer_count = len(fleet.roles)
    votes = generate_votes(round_number, peer_count)
    acknowledged_peers = set()

    def submit_vote(peer: int, client: Client) -> None:
        with contextlib.suppress(RoundClosedError):
            client.submit_vote(round_number, votes[peer], TIMEOUT_SECONDS)
            acknowledged_peers.add(peer)

    def complete_round(peer: int, client: Client) -> tuple[np.ndarray, float]:
        if peer not in acknowledged_peers:
            submit_vote(peer, client)
        return client.get_labels(round_number, TIMEOUT_SECONDS), time.monotonic() - start_time

    before = fleet.call_peers(lambda _, client: read_metrics(client))
    start_time = time.monotonic()
    if change_address is not None:
        fleet.call_peers(submit_vote, range(peer_count // 2))
        change_address()
    results = fleet.call_peers(complete_round)
    after = fleet.call_peers(lambda _, client: read_metrics(client))
    (record,) = fleet.call_peers(lambda _, client: client.get_record(round_number), [0])

    expected_labels = compute_expected_labels([votes[peer] for peer in record.participants])
    is_correct = acknowledged_peers == set(record.participants) and all(
        np.array_equal(labels, expected_labels) for labels, _ in results
    )
    for role in SUBNETS:
        if peers := fleet.list_peers(role):
            cells = [round_number, len(record.aborted_attempts), is_correct, role]
            cells += [f"{len(acknowledged_peers.intersection(peers))} / {len(peers)}"]
            cells += [f"{max(results[p][1] for p in peers):.1f}"]
            for metric, factor, is_growth in COLUMNS.values():
                values = [
                    (after[p][metric] - is_growth * before[p][metric]) * factor for p in peers
                ]
                cells.append(f"{np.mean(values):.0f} / {max(values):.0f}")
            print_row(cells)
    return is_correct


def print_row(cells: Iterable[object]) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--outbound-percent", type=int, default=70, help="0 is the baseline")
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument(
        "--idle-seconds",
        type=int,
        default=0,
        help="pause between rounds; the firewall forgets a connection that is idle for 2/3 of it",
    )
    parser.add_argument("--roaming-round", type=int, default=6, help="0 for none")
    parser.add_argument("--rebinding-round", type=int, default=4, help="before --roaming-round")
    parser.add_argument("--roaming-host", default="0.0.0.0", help="its host in the roster")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    outbound_count = arguments.peers * arguments.outbound_percent // 100
    roles = ["public"] * (arguments.peers - outbound_count) + ["phones"] * outbound_count
    if outbound_count:
        roles[-1] = "roaming"
    roster = [
        RosterEntry(
            arguments.roaming_host if role == "roaming" else f"{SUBNETS[role]}.2",
            DEFAULT_FIRST_PORT + index,
            DEFAULT_FIRST_API_PORT + index,
            outbound_only=role != "public",
        )
        for index, role in enumerate(roles)
    ]
    with interrupt_on_termination(), create_topology(), tempfile.TemporaryDirectory() as directory:
        if not can_connect("phones", "public") or can_connect("public", "phones"):
            sys.exit("the firewall must forward outbound connections, and no inbound ones")
        if timeout_seconds := arguments.idle_seconds * 2 // 3:
            set_router_parameter("netfilter/nf_conntrack_tcp_timeout_established", timeout_seconds)
        fleet = Fleet(create_cluster(Path(directory, "cluster"), roster, SETTINGS), roles)
        try:
            fleet.start_peers()
            header = ["round", "aborts", "correct", "group", "votes", "last labels, s"]
            header += [f"{column}, mean / max" for column in COLUMNS]
            print_row(header)
            print_row(["---"] * len(header))
            changes = {
                arguments.rebinding_round: change_public_address,
                arguments.roaming_round: change_local_address,
            }
            results = []
            for number in range(1, arguments.rounds + 1):
                time.sleep(arguments.idle_seconds if number > 1 else 0)
                results.append(run_round(fleet, number, changes.get(number)))
        finally:
            stop_cluster(fleet.cluster)
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
