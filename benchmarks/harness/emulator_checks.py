"""Checks the link emulator's rates and delays. Pass this file to pytest, as root, on an idle host.

Each test body runs in a forked process with its own network namespace.
"""

import functools
import multiprocessing
import os
import signal
import socket
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace
from benchmarks.harness.workload import (
    FAST_LINK,
    MEDIUM_LINK,
    THIN_LINK,
    Link,
    generate_mobile_links,
)

PORT = 7000
TIMEOUT_SECONDS = 20.0
TCP_PAYLOAD_FRACTION = 1448 / 1500
UDP_OVERHEAD_BYTES = 28
GIGABIT_LINK = Link(uplink_kbps=1_000_000, downlink_kbps=1_000_000, delay_ms=1)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")
fork_context = multiprocessing.get_context("fork")


def run_in_namespace(test: Callable[..., None]) -> Callable[..., None]:
    def run_child(**parameters: object) -> None:
        enter_network_namespace()
        socket.setdefaulttimeout(TIMEOUT_SECONDS)
        test(**parameters)

    @functools.wraps(test)
    def run_parent(**parameters: object) -> None:
        process = fork_context.Process(target=run_child, kwargs=parameters)
        process.start()
        process.join(3 * TIMEOUT_SECONDS)
        process.kill()
        assert process.exitcode == 0, "the test body failed; see the captured stderr"

    return run_parent


def connect_peers(
    network: EmulatedNetwork, client_index: int, server_index: int
) -> tuple[socket.socket, socket.socket]:
    with socket.create_server((network.get_host(server_index), 0)) as listener:
        source_address = (network.get_host(client_index), 0)
        client = socket.create_connection(listener.getsockname(), source_address=source_address)
        server, (remote_host, _) = listener.accept()
    assert remote_host == network.get_host(client_index)
    return client, server


def bind_udp_socket(network: EmulatedNetwork, index: int) -> socket.socket:
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind((network.get_host(index), PORT))
    return udp_socket


def measure_transfer_s(sender: socket.socket, receiver: socket.socket, byte_count: int) -> float:
    payload = os.urandom(byte_count)
    with ThreadPoolExecutor(1) as executor, receiver.makefile("rb") as stream:
        start_s = time.monotonic()
        executor.submit(sender.sendall, payload)
        assert stream.read(byte_count) == payload
        return time.monotonic() - start_s


def measure_round_trip_ms(client: socket.socket, server: socket.socket) -> float:
    samples = []
    for _ in range(7):
        start_s = time.monotonic()
        client.sendall(b"x")
        server.sendall(server.recv(1))
        client.recv(1)
        samples.append(1000 * (time.monotonic() - start_s))
    return statistics.median(samples)


@pytest.mark.parametrize(
    ("links", "rate_kbps"),
    [
        ([THIN_LINK, GIGABIT_LINK], 256),
        ([FAST_LINK, GIGABIT_LINK], 5_000),
        ([GIGABIT_LINK, MEDIUM_LINK], 5_000),
        ([Link(200_000, 200_000, 1), GIGABIT_LINK], 200_000),
    ],
)
@run_in_namespace
def test_tcp_goodput_matches_bottleneck_rate(links: list[Link], rate_kbps: int) -> None:
    expected_s = 4.0
    byte_count = int(expected_s * rate_kbps * 125 * TCP_PAYLOAD_FRACTION)
    with EmulatedNetwork(links) as network:
        elapsed_s = measure_transfer_s(*connect_peers(network, 0, 1), byte_count)
        print(f"rate_kbps={rate_kbps} expected_s={expected_s} elapsed_s={elapsed_s:.3f}")
        assert expected_s <= elapsed_s <= 1.12 * expected_s


@pytest.mark.parametrize("pairs", [[(0, 1), (0, 2)], [(1, 0), (2, 0)]], ids=["uplink", "downlink"])
@run_in_namespace
def test_flows_share_one_link(pairs: list[tuple[int, int]]) -> None:
    with EmulatedNetwork([Link(4_000, 4_000, 5), GIGABIT_LINK, GIGABIT_LINK]) as network:
        connections = [connect_peers(network, *pair) for pair in pairs]
        start_s = time.monotonic()
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(measure_transfer_s, *pair, 500_000) for pair in connections]
        assert all(future.result() for future in futures)
        assert 2.0 / TCP_PAYLOAD_FRACTION <= time.monotonic() - start_s <= 2.6


@run_in_namespace
def test_round_trip_time_is_twice_both_delays() -> None:
    with EmulatedNetwork([MEDIUM_LINK, FAST_LINK]) as network:
        round_trip_ms = measure_round_trip_ms(*connect_peers(network, 0, 1))
        print(f"round_trip_ms={round_trip_ms:.2f}")
        assert 80 <= round_trip_ms <= 84


@run_in_namespace
def test_tcp_uses_cubic_and_1500_byte_mtu() -> None:
    with EmulatedNetwork([FAST_LINK] * 2) as network:
        for endpoint in connect_peers(network, 0, 1):
            algorithm = endpoint.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
            assert algorithm.rstrip(b"\0") == b"cubic"
            assert endpoint.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) == 1448


@run_in_namespace
def test_local_traffic_is_not_shaped_or_counted() -> None:
    with EmulatedNetwork([THIN_LINK] * 2) as network:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            client = socket.create_connection(listener.getsockname())
            assert measure_transfer_s(client, listener.accept()[0], 1_000_000) < 1
        assert measure_round_trip_ms(*connect_peers(network, 0, 0)) < 10
        assert not any(values.any() for values in network.read_counters().values())


@run_in_namespace
def test_partition_drops_silently_and_heals() -> None:
    with EmulatedNetwork([FAST_LINK] * 3) as network:
        client, server = connect_peers(network, 0, 1)
        network.set_partition([0, 1, 0])
        client.sendall(b"x")
        server.settimeout(1.0)
        with pytest.raises(TimeoutError):
            server.recv(1)
        assert measure_round_trip_ms(*connect_peers(network, 0, 2)) < 50
        assert network.read_health()["partitioned_packets"] > 0
        network.set_partition([5, 5, 5])
        server.settimeout(TIMEOUT_SECONDS)
        assert server.recv(1) == b"x"


@run_in_namespace
def test_one_way_partition_drops_only_the_packets_that_leave_a_group() -> None:
    with EmulatedNetwork([FAST_LINK] * 3) as network:
        client, server = connect_peers(network, 0, 2)
        network.set_one_way_partitions([[0, 1]])
        server.sendall(b"y")
        assert client.recv(1) == b"y"
        client.sendall(b"x")
        server.settimeout(1.0)
        with pytest.raises(TimeoutError):
            server.recv(1)
        assert measure_round_trip_ms(*connect_peers(network, 0, 1)) < 50
        network.set_one_way_partitions([])
        server.settimeout(TIMEOUT_SECONDS)
        assert server.recv(1) == b"x"


@run_in_namespace
def test_tcp_counters_include_headers() -> None:
    with EmulatedNetwork([FAST_LINK] * 3) as network:
        connection = connect_peers(network, 0, 1)
        measure_transfer_s(*connection, 100_000)
        time.sleep(0.3)
        counters = network.read_counters()
        syn_option_bytes = 8
        header_bytes = 52 * counters["sent_packets"][0] + syn_option_bytes
        assert counters["sent_bytes"][0] == 100_000 + header_bytes
        assert list(counters["received_bytes"][[1, 0, 2]]) == list(counters["sent_bytes"])
        assert list(counters["received_packets"][[1, 0, 2]]) == list(counters["sent_packets"])
        assert counters["sent_bytes"][2] == counters["dropped_packets"].sum() == 0


@pytest.mark.parametrize(
    ("links", "bottleneck_index", "queue_bytes"),
    [([THIN_LINK, GIGABIT_LINK], 0, 65_536), ([GIGABIT_LINK, Link(2_000, 2_000, 1)], 1, 125_000)],
)
@run_in_namespace
def test_full_queue_drops_tail(links: list[Link], bottleneck_index: int, queue_bytes: int) -> None:
    with EmulatedNetwork(links) as network:
        sender, receiver = bind_udp_socket(network, 0), bind_udp_socket(network, 1)
        for _ in range(300):
            sender.sendto(bytes(1000 - UDP_OVERHEAD_BYTES), receiver.getsockname())
        time.sleep(2.5)
        counters = network.read_counters()
        assert queue_bytes - 1000 <= counters["received_bytes"][1] <= 1.1 * queue_bytes
        assert (
            counters["dropped_packets"][bottleneck_index] == 300 - counters["received_packets"][1]
        )


@run_in_namespace
def test_loss_rates_of_both_links_apply() -> None:
    with EmulatedNetwork([Link(100_000, 100_000, 1, rate) for rate in (0.1, 0.2)]) as network:
        sender, receiver = bind_udp_socket(network, 0), bind_udp_socket(network, 1)
        for _ in range(10_000):
            sender.sendto(b"x", receiver.getsockname())
        time.sleep(0.3)
        assert network.read_counters()["received_packets"][1] == pytest.approx(7_200, abs=200)


@run_in_namespace
def test_packets_of_one_flow_stay_in_order() -> None:
    with EmulatedNetwork([GIGABIT_LINK] * 2) as network:
        endpoints = [bind_udp_socket(network, index) for index in (0, 1)]
        for sender, receiver in [endpoints, endpoints[::-1]] * 50:
            for sequence_number in range(100):
                sender.sendto(bytes([sequence_number]), receiver.getsockname())
            assert [receiver.recv(1)[0] for _ in range(100)] == list(range(100))


@run_in_namespace
def test_unbound_source_address_is_dropped_and_reported() -> None:
    with EmulatedNetwork([FAST_LINK] * 2) as network:
        with pytest.raises(TimeoutError):
            socket.create_connection((network.get_host(1), PORT), timeout=0.3)
        assert network.read_health()["unknown_address_packets"] > 0


@run_in_namespace
def test_stalled_emulator_invalidates_run() -> None:
    with EmulatedNetwork([GIGABIT_LINK] * 2) as network:
        sender, receiver = bind_udp_socket(network, 0), bind_udp_socket(network, 1)
        assert network.read_health()["is_valid"]
        network._process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for _ in range(40_000):
            sender.sendto(b"x", receiver.getsockname())
        network._process.send_signal(signal.SIGCONT)
        time.sleep(1.0)
        health = network.read_health()
        assert health["tun_dropped_packets"] > 0
        assert health["max_lag_ms"] >= 100
        assert not health["is_valid"]


@run_in_namespace
def test_dead_emulator_invalidates_run() -> None:
    with EmulatedNetwork([FAST_LINK] * 2) as network:
        child = fork_context.Process(target=lambda: sys.exit(not network.read_health()["is_valid"]))
        child.start()
        child.join()
        assert child.exitcode == 0, "expected is_valid == 1.0 in a forked child"
        network._process.kill()
        network._process.wait()
        assert not network.read_health()["is_valid"]


def send_paced_packets(network: EmulatedNetwork, indices: range, step_count: int) -> None:
    """Send one 500-byte packet from each peer in `indices` every 3 ms, `step_count` times."""
    senders = [(index, bind_udp_socket(network, index)) for index in indices]
    addresses = [(network.get_host(index), PORT) for index in range(1_000)]
    payload = bytes(500 - UDP_OVERHEAD_BYTES)
    time.sleep(0.5)
    start_s = time.monotonic()
    for step in range(step_count):
        time.sleep(max(0.0, start_s + 0.003 * step - time.monotonic()))
        for index, sender in senders:
            sender.sendto(payload, addresses[(index + 1 + step % 999) % 1_000])
    time.sleep(0.5)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="the load requires 16 cores")
@run_in_namespace
def test_1000_peers_at_333000_packets_per_second() -> None:
    step_count, process_count = 1_500, 8
    with EmulatedNetwork([FAST_LINK] * 1_000) as network:
        processes = [
            fork_context.Process(
                target=send_paced_packets,
                args=(network, range(offset, 1_000, process_count), step_count),
            )
            for offset in range(process_count)
        ]
        start_s = time.monotonic()
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        sending_s = time.monotonic() - start_s - 1.0
        health = network.read_health()
        print(f"packets_per_second={health['forwarded_packets'] / sending_s:.0f} {health}")
        assert health["forwarded_packets"] >= 1_000 * step_count
        assert health["is_valid"]


@run_in_namespace
def test_network_can_be_created_again() -> None:
    for peer_count in (1_000, 2):
        with EmulatedNetwork(generate_mobile_links(peer_count, seed=1)) as network:
            connect_peers(network, 0, peer_count - 1)
    assert [name for _, name in socket.if_nameindex() if name.startswith("emulator")] == []


@run_in_namespace
def test_network_requires_its_own_namespace() -> None:
    del os.environ["EMULATED_NETWORK_NAMESPACE"]
    with pytest.raises(RuntimeError, match="enter_network_namespace"), EmulatedNetwork([FAST_LINK]):
        pass


def test_invalid_arguments_are_rejected() -> None:
    with pytest.raises(ValueError, match=r"links\[1\]"):
        EmulatedNetwork([FAST_LINK, Link(0, 1, 1)])
    with pytest.raises(ValueError, match=r"len\(groups\)"):
        EmulatedNetwork([FAST_LINK]).set_partition([0, 1])
    with pytest.raises(IndexError, match="index"):
        EmulatedNetwork([FAST_LINK]).get_host(1)
