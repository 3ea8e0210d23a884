"""Emulated access links for peers that all run in one private network namespace.

    enter_network_namespace()
    with EmulatedNetwork(links) as network:
        ...  # peer i binds its listening and outgoing sockets to network.get_host(i)

Every IPv4 packet between two peer addresses passes through `link_emulator.c`; 127.0.0.1 is direct.
A socket that is not bound to a peer address cannot reach a peer: its packets are dropped and
counted in `read_health()["unknown_address_packets"]`.

Requires Linux, root, `/dev/net/tun`, iproute2 and a C compiler.
"""

import ctypes
import fcntl
import mmap
import os
import select
import struct
import subprocess
import tempfile
import threading
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

import numpy as np

from benchmarks.harness.workload import Link

SUBNET = "10.200.0.0/16"
UNBOUND_SOURCE_HOST = "10.200.255.254"
HOSTS_PER_SUBNET = 250
MAX_PEER_COUNT = 255 * HOSTS_PER_SUBNET
ROUTE_TABLE = 100
DEVICE = "emulator0"
BLOCKED_PORT = 6_999
TUN_QUEUE_PACKETS = 32_767
MAX_WORKER_COUNT = 8
MAX_LATE_PACKET_FRACTION = 0.01
NAMESPACE_VARIABLE = "EMULATED_NETWORK_NAMESPACE"

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_MULTI_QUEUE = 0x0100
IFF_NO_PI = 0x1000

COUNTER_NAMES = (
    "sent_bytes",
    "received_bytes",
    "sent_packets",
    "received_packets",
    "dropped_packets",
)
# Both layouts must match `struct peer` and `struct worker_stats` in link_emulator.c.
PEER_DTYPE = np.dtype(
    [(name, "i8") for name in ("uplink_kbps", "downlink_kbps", "delay_ns")]
    + [("loss_rate", "f8")]
    + [("group", "i8"), ("one_way_mask", "i8")]
    + [(name, "i8") for name in ("uplink_idle_ns", "downlink_idle_ns", *COUNTER_NAMES)]
    + [("padding", "V24")]
)
WORKER_DTYPE = np.dtype(
    [(name, "i8") for name in ("forwarded_packets", "late_packets", "total_lag_ns", "max_lag_ns")]
    + [(name, "i8") for name in ("write_errors", "unknown_address_packets")]
    + [(name, "i8") for name in ("lost_packets", "partitioned_packets")]
)


def format_host(index: int) -> str:
    return f"10.200.{index // HOSTS_PER_SUBNET}.{index % HOSTS_PER_SUBNET + 1}"


def enter_network_namespace() -> None:
    """Move this process into a fresh anonymous network namespace, which its children inherit.

    Call it before starting threads or opening sockets: both would stay in the previous namespace.
    The kernel removes the namespace when its last process exits.
    """
    if threading.active_count() > 1:
        raise RuntimeError(
            "enter_network_namespace() must run before any thread starts, "
            f"but threading.active_count() is {threading.active_count()}"
        )
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"unshare(CLONE_NEWNET) failed: {os.strerror(code)}; it requires root")
    os.environ[NAMESPACE_VARIABLE] = _get_namespace_id()

    # The whole subnet is local. Packets that originate here (`iif lo`) match the emulator's table
    # before the `local` table; packets that the emulator writes back match only `local`.
    _run_batch(
        "ip",
        [
            "link set lo up",
            f"address add {UNBOUND_SOURCE_HOST}/16 dev lo",
            f"route add unreachable {SUBNET} table {ROUTE_TABLE} metric 1",
            f"rule add priority 10 iif lo to {SUBNET} lookup {ROUTE_TABLE}",
            "rule add priority 20 lookup local",
            "rule delete priority 0",
        ],
    )
    for scope in ("all", "default"):
        Path(f"/proc/sys/net/ipv4/conf/{scope}/accept_local").write_text("1")
        Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")


class EmulatedNetwork:
    """Context manager that runs the link emulator; peer `i` gets `links[i]`.

    Each direction of a link has a drop-tail queue of max(64 KiB, 500 ms at its rate). Rates count
    IP bytes. `loss_rate` applies to both directions. TCP between peers uses CUBIC.
    """

    def __init__(self, links: Sequence[Link]) -> None:
        if not 1 <= len(links) <= MAX_PEER_COUNT:
            raise ValueError(f"len(links) must be in 1..{MAX_PEER_COUNT}, got {len(links)}")
        for index, link in enumerate(links):
            has_valid_rates = min(link.uplink_kbps, link.downlink_kbps) >= 1
            if not (has_valid_rates and link.delay_ms >= 0 and 0 <= link.loss_rate <= 1):
                raise ValueError(
                    f"links[{index}] must have rates >= 1, delay_ms >= 0 and loss_rate in 0..1, "
                    f"got {link}"
                )
        self._links = list(links)
        self._blocking_rules: list[str] = []
        self._worker_count = min(MAX_WORKER_COUNT, max(1, len(os.sched_getaffinity(0)) // 4))

    def __enter__(self) -> Self:
        if os.environ.get(NAMESPACE_VARIABLE) != _get_namespace_id():
            raise RuntimeError("call enter_network_namespace() before entering EmulatedNetwork")
        self._start_emulator()
        try:
            _configure_device()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        # The device and its route are removed when the emulator's descriptors close.
        self._process.kill()
        self._process.communicate()

    def get_host(self, index: int) -> str:
        """Return the IPv4 address of peer `index`; peer 0 is 10.200.0.1."""
        if not 0 <= index < len(self._links):
            raise IndexError(f"index must be in 0..{len(self._links) - 1}, got {index}")
        return format_host(index)

    def set_partition(self, groups: Sequence[int]) -> None:
        """Drop packets, queued ones too, between peers whose ids in `groups` differ."""
        if len(groups) != len(self._links):
            raise ValueError(f"len(groups) must be {len(self._links)}, got {len(groups)}")
        self._peers["group"] = groups

    def set_one_way_partitions(self, source_groups: Sequence[Iterable[int]]) -> None:
        """Drop packets from each of at most 63 `source_groups` to the peers outside that group."""
        masks = np.zeros(len(self._links), np.int64)
        for bit, sources in enumerate(source_groups):
            masks[list(sources)] |= 1 << bit
        self._peers["one_way_mask"] = masks

    def set_blocked_pairs(self, pairs: Iterable[tuple[int, int]]) -> None:
        """Drop the packets from the first peer of each pair to the second."""
        commands = [f"rule delete {rule}" for rule in self._blocking_rules]
        rule = f"priority 5 iif {DEVICE} from {{}} to {{}} blackhole"
        self._blocking_rules = [rule.format(*map(format_host, pair)) for pair in pairs]
        _run_batch("ip", commands + [f"rule add {rule}" for rule in self._blocking_rules])

    def set_loss_rate(self, peers: Iterable[int], loss_rate: float) -> None:
        self._peers["loss_rate"][list(peers)] = loss_rate

    def set_default_source(self, index: int) -> None:
        """Give unbound sockets the address and the link of peer `index`."""
        _run_batch("ip", [f"route replace {_format_route(self.get_host(index))}"])

    def enable_firewall(self) -> None:
        """Drop the TCP packets to `BLOCKED_PORT` of any peer."""
        rule = f"iif {DEVICE} ipproto tcp dport {BLOCKED_PORT} blackhole"
        _run_batch("ip", [f"rule add priority 5 {rule}"])

    def read_counters(self) -> dict[str, np.ndarray]:
        """Return cumulative IP-level counters, each of shape `(peer_count,)`.

        `sent_*` counts what the uplink queue accepted, even if it is lost later; `received_*`
        counts what was delivered; `dropped_packets` counts overflows of the peer's two queues.
        """
        return {name: self._peers[name].copy() for name in COUNTER_NAMES}

    def read_health(self) -> dict[str, float]:
        """Return cumulative indicators of whether the emulator kept up.

        A packet's lag is an upper bound of the delay that the emulator added beyond the link
        model; a packet is late if its lag exceeds 10 ms. `is_valid` is 1.0 if the emulator is
        running, `tun_dropped_packets` and `write_errors` are 0, and `late_packet_fraction` is at
        most 0.01. `lost_packets` and `partitioned_packets` are intended drops.
        """
        health = {name: float(self._workers[name].sum()) for name in WORKER_DTYPE.names or ()}
        del health["max_lag_ns"]
        packet_count = max(1.0, health["forwarded_packets"])
        health["mean_lag_ms"] = health.pop("total_lag_ns") / packet_count / 1e6
        health["max_lag_ms"] = float(self._workers["max_lag_ns"].max()) / 1e6
        health["late_packet_fraction"] = health["late_packets"] / packet_count
        health["tun_dropped_packets"] = float(_count_tun_drops())
        health["is_valid"] = float(
            self._is_running()
            and health["tun_dropped_packets"] == health["write_errors"] == 0
            and health["late_packet_fraction"] <= MAX_LATE_PACKET_FRACTION
        )
        return health

    def _is_running(self) -> bool:
        """Check the emulator's pipe; unlike `Popen.poll`, this also works in a forked child."""
        assert self._process.stdout is not None
        if self._process.stdout.closed:
            return False
        poller = select.poll()
        poller.register(self._process.stdout, select.POLLHUP)
        return not poller.poll(0)

    def _start_emulator(self) -> None:
        with ExitStack() as stack:
            executable = _compile_emulator(Path(stack.enter_context(tempfile.TemporaryDirectory())))
            state_fd = os.memfd_create("link_emulator_state")
            stack.callback(os.close, state_fd)
            self._map_state(state_fd)
            tun_fds = []
            request = struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI)
            for _ in range(self._worker_count):
                tun_fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
                stack.callback(os.close, tun_fd)
                fcntl.ioctl(tun_fd, TUNSETIFF, request)
                tun_fds.append(tun_fd)
            self._process = subprocess.Popen(
                [executable, *map(str, [state_fd, len(self._links), *tun_fds])],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                pass_fds=[state_fd, *tun_fds],
            )
            assert self._process.stdout is not None
            if self._process.stdout.readline() != b"ready\n":
                raise RuntimeError(f"link_emulator exited with status {self._process.wait()}")

    def _map_state(self, state_fd: int) -> None:
        peer_bytes = len(self._links) * PEER_DTYPE.itemsize
        os.ftruncate(state_fd, peer_bytes + self._worker_count * WORKER_DTYPE.itemsize)
        state = mmap.mmap(state_fd, 0)
        self._peers = np.frombuffer(state, PEER_DTYPE, count=len(self._links))
        self._workers = np.frombuffer(state, WORKER_DTYPE, offset=peer_bytes)
        self._peers["uplink_kbps"] = [link.uplink_kbps for link in self._links]
        self._peers["downlink_kbps"] = [link.downlink_kbps for link in self._links]
        self._peers["delay_ns"] = [round(link.delay_ms * 1e6) for link in self._links]
        self._peers["loss_rate"] = [link.loss_rate for link in self._links]


def _format_route(source_host: str) -> str:
    # `congctl` is a route attribute, so it is independent of the host's default algorithm.
    return f"{SUBNET} dev {DEVICE} src {source_host} table {ROUTE_TABLE} congctl cubic"


def _configure_device() -> None:
    # Without a qdisc, every kernel-side drop appears in the device's own counters.
    _run_batch("tc", [f"qdisc replace dev {DEVICE} root noqueue"])
    route = _format_route(UNBOUND_SOURCE_HOST)
    _run_batch(
        "ip",
        [f"link set {DEVICE} mtu 1500 txqueuelen {TUN_QUEUE_PACKETS} up", f"route add {route}"],
    )


def _count_tun_drops() -> int:
    receive_drop_column, transmit_drop_column = 3, 11
    for line in Path("/proc/thread-self/net/dev").read_text().splitlines():
        device, _, values = line.partition(":")
        if device.strip() == DEVICE:
            columns = values.split()
            return int(columns[receive_drop_column]) + int(columns[transmit_drop_column])
    return 0


def _get_namespace_id() -> str:
    return os.readlink("/proc/thread-self/ns/net")


def _run_batch(program: str, commands: Iterable[str]) -> None:
    result = subprocess.run(
        [program, "-batch", "-"],
        input="\n".join(commands) + "\n",
        text=True,
        capture_output=True,
        check=False,
    )
    if result.returncode != 0:
        raise RuntimeError(f"`{program} -batch` failed: {result.stderr.strip()}")


def _compile_emulator(output_directory: Path) -> Path:
    source = Path(__file__).with_name("link_emulator.c")
    executable = output_directory / "link_emulator"
    compiler = os.environ.get("CC", "cc")
    subprocess.run([compiler, "-O2", "-pthread", "-o", executable, source], check=True)
    return executable
