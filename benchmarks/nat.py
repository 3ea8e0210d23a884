"""Run rounds with most peers behind a stateful firewall, and print what each group carries.

Needs Linux, root, iproute2 and nftables. All traffic stays in four new network namespaces:

    phones ──┐
             ├── router (source NAT; forwards no new inbound connection) ── public
    roaming ─┘

The peers run as ten hosts of the harness, of which the last is `roaming`. After half of the peers
have voted, it gets another public address in round `--rebinding-round`, and another local address
in round `--roaming-round`. Its old connections get no reset. The exit status is 1 if a check of the
harness fails. Times count from the last submit. Bytes are TCP payload, and KB is 1,000 bytes.
"""

import argparse
import asyncio
import contextlib
import ctypes
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

from benchmarks.harness import run
from benchmarks.harness.check import print_results
from benchmarks.harness.cluster import Addresses
from benchmarks.harness.driver import Driver
from benchmarks.harness.emulator import CLONE_NEWNET
from benchmarks.harness.figures import format_figures
from benchmarks.harness.history import History, load_history
from benchmarks.harness.processes import COMMAND_PREFIX
from benchmarks.harness.rounds import Round
from benchmarks.harness.summary import summarize_times, summarize_usage
from benchmarks.workloads.nat import HOST_COUNT
from tallynet.runtime.signals import interrupt_on_termination

OWNER_VARIABLE = "NAT_BENCHMARK_PID"  # of the process that has created the namespaces
FIRST_HOST_NUMBER = 10  # host i has the address SUBNET.(10 + i), unless it is `roaming`
CHANGE_LEAD_SECONDS = 1.0  # from an address change to the last submit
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
COLUMNS = (  # title, field of the harness's summary, figures, unit, decimals
    ("last labels, s", "after_submit_seconds", "max", 1, 1),
    ("sent KB, mean/max", "sent_bytes", "mean/max", 1e3, 0),
    ("received KB, mean/max", "received_bytes", "mean/max", 1e3, 0),
    ("CPU ms, mean/max", "cpu_ms", "mean/max", 1, 0),
    ("connections, mean/max", "connections", "mean/max", 1, 0),
)

Result = TypeVar("Result")


def get_namespace_name(role: str) -> str:
    return f"tallynet-nat-{os.environ[OWNER_VARIABLE]}-{role}"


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


class RoamingDriver(Driver):
    def _start_clients(self, current: Round) -> None:
        parameters = self._schedule.host.run.parameters
        changes = {
            parameters["rebinding_round"]: change_public_address,
            parameters["roaming_round"]: change_local_address,
        }

        async def change_address() -> None:
            await asyncio.sleep(current.last_submit_offset - CHANGE_LEAD_SECONDS)
            await asyncio.to_thread(changes[current.number])

        if current.number in changes:
            self._start_task(change_address())
        super()._start_clients(current)


def run_hosts(options: argparse.Namespace, roles: list[str], directory: Path) -> None:
    """Return when every host has written its history. `roles` are by host."""
    hosts = [f"{SUBNETS[role]}.{FIRST_HOST_NUMBER + index}" for index, role in enumerate(roles)]
    for index, role in enumerate(roles):
        if role == "roaming":
            hosts[index] = options.roaming_host
        else:
            run_command(role, f"ip address add {hosts[index]}/24 dev uplink")
    names = "outbound_percent", "idle_seconds", "rebinding_round", "roaming_round"
    arguments = ["behind_nat", "--peers", options.peers, "--rounds", options.rounds]
    arguments += ["--set", *(f"{name}={getattr(options, name)}" for name in names)]
    arguments += ["--hosts", *hosts, "--secret", secrets.token_hex(), "--linger", 86_400]
    processes = []
    with contextlib.ExitStack() as stack:
        for index, role in enumerate(roles):
            api_port = Addresses.first_api_port + index * -(-options.peers // HOST_COUNT)
            command = ["ip", "netns", "exec", get_namespace_name(role), *COMMAND_PREFIX]
            command += [sys.executable, "-m", "benchmarks.nat", role, *arguments]
            command += ["--host-index", index, "--first-api-port", api_port]
            command += ["--directory", directory / str(index)]
            log = stack.enter_context((directory / f"host-{index}.log").open("w"))
            processes.append(subprocess.Popen(list(map(str, command)), stderr=log))
            stack.enter_context(processes[-1])
            stack.callback(processes[-1].kill)
        while len(list(directory.glob("*/history/*.jsonl.xz"))) < len(roles):
            if any(process.poll() is not None for process in processes):
                sys.exit(f"a host has exited; see the logs in {directory}")
            time.sleep(1)


def print_table(history: History, roles: list[str]) -> None:
    print_row(header := ["round", "aborts", "group", "votes", *(column[0] for column in COLUMNS)])
    print_row(["---"] * len(header))
    for number, record in history.records.items():
        for role in dict.fromkeys(roles):
            peers = {p for p in range(history.run.peer_count) if roles[p % HOST_COUNT] == role}
            usage = [event for event in history.events["usage"] if event["first_peer"] in peers]
            exchanges = [e for e in history.exchanges if e.round == number and e.peer in peers]
            group = replace(history, events=defaultdict(list, usage=usage))
            figures = summarize_times(history, number, exchanges) | summarize_usage(group, number)
            votes = f"{len(peers.intersection(record['participants']))} of {len(peers)}"
            cells = (format_figures(figures.get(column[1], {}), *column[2:]) for column in COLUMNS)
            print_row([number, len(record["aborted_attempts"]), role, votes, *cells])


def print_row(cells: Iterable[object]) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument(
        "--outbound-percent",
        type=int,
        choices=range(0, 100, 10),
        default=70,
        help="0 is the baseline",
    )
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
    options, os.environ[OWNER_VARIABLE] = parse_arguments(), str(os.getpid())
    outbound_count = HOST_COUNT * options.outbound_percent // 100
    roles = ["public"] * (HOST_COUNT - outbound_count) + ["phones"] * outbound_count
    if outbound_count:
        roles[-1] = "roaming"
    with interrupt_on_termination(), create_topology():
        if not can_connect("phones", "public") or can_connect("public", "phones"):
            sys.exit("the firewall must forward outbound connections, and no inbound ones")
        if timeout_seconds := options.idle_seconds * 2 // 3:
            set_router_parameter("netfilter/nf_conntrack_tcp_timeout_established", timeout_seconds)
        directory = Path(tempfile.mkdtemp(prefix="nat-"))
        print(f"directory: {directory}", file=sys.stderr)
        run_hosts(options, roles, directory)
    with contextlib.redirect_stdout(sys.stderr):
        has_passed = print_results(history := load_history(directory))
    print_table(history, roles)
    if has_passed:
        shutil.rmtree(directory)
    return int(not has_passed)


if __name__ == "__main__":
    if OWNER_VARIABLE in os.environ:  # one host, with its role and the harness's arguments
        sys.exit(run.main(sys.argv[2:], RoamingDriver if sys.argv[1] == "roaming" else Driver))
    sys.exit(main())
