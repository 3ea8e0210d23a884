"""Baseline: one hivemind all-reduce of a 93,752-byte tensor, the size of a packed vote.

An average cannot produce plurality labels, so this measures only the cost of moving the same bytes
without a server. Matchmaking is part of the measured time.
"""

import ctypes
import mmap
import os
import subprocess
import time
from pathlib import Path

import hivemind
import numpy as np
import torch

from benchmarks.baselines.experiment import PORT, Experiment
from benchmarks.harness.emulator import (
    CLONE_NEWNET,
    DEVICE,
    ROUTE_TABLE,
    SUBNET,
    UNBOUND_SOURCE_HOST,
)

ELEMENT_COUNT = 23_438
MATCHMAKING_SECONDS = 9.0
bootstrap_address = mmap.mmap(-1, 256)


def run_ip_commands(commands: list[str], namespace_path: str) -> None:
    arguments = ["nsenter", f"--net={namespace_path}", "ip", "-batch", "-"]
    subprocess.run(arguments, input="\n".join(commands) + "\n", text=True, check=True)


def enter_peer_namespace(host: str, index: int) -> None:
    """Move to a namespace whose only address is `host`, routed through the link emulator.

    hivemind's libp2p daemon does not bind outgoing connections to its listening address.
    """
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # in the emulator's namespace
    outer_namespace_fd = os.open("/proc/self/ns/net", os.O_RDONLY)
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise OSError("unshare(CLONE_NEWNET) failed")
    device, table = f"peer{index}", 1_000 + index
    outer_mac, inner_mac = "02:00:00:00:00:01", "02:00:00:00:00:02"
    outer_commands = [
        f"link add {device} address {outer_mac} type veth "
        f"peer name uplink address {inner_mac} netns {os.getpid()}",
        f"link set {device} up",
        f"neighbor add {host} lladdr {inner_mac} dev {device}",
        f"route add {host} dev {device} table {table}",
        f"rule add priority 5 iif {DEVICE} to {host} lookup {table}",
        f"rule add priority 5 iif {device} lookup {ROUTE_TABLE}",
    ]
    run_ip_commands(outer_commands, f"/proc/{os.getpid()}/fd/{outer_namespace_fd}")
    inner_commands = [
        "link set lo up",
        f"address add {host}/16 dev uplink noprefixroute",
        "link set uplink up",
        f"neighbor add {UNBOUND_SOURCE_HOST} lladdr {outer_mac} dev uplink",
        f"route add {SUBNET} via {UNBOUND_SOURCE_HOST} dev uplink onlink congctl cubic",
    ]
    run_ip_commands(inner_commands, f"/proc/{os.getpid()}/ns/net")


def run_peer(experiment: Experiment, index: int) -> None:
    os.setsid()  # the harness ends the whole process group, hivemind's daemons included
    host = experiment.network.get_host(index)
    enter_peer_namespace(host, index)
    torch.set_num_threads(1)
    time.sleep(10 + 0.5 * index if index else 0)  # peer 0 starts first; the others join in turn
    dht = hivemind.DHT(
        [bootstrap_address[:].rstrip(b"\0").decode()] if index else None,
        host_maddrs=[f"/ip4/{host}/tcp/{PORT}"],
        auto_nat=False,
        nat_port_map=False,
        use_relay=False,
        startup_timeout=60,
        start=True,
    )
    if index == 0:
        bootstrap_address.write(str(dht.get_visible_maddrs()[0]).encode())
    averager = hivemind.DecentralizedAverager(
        [torch.zeros(ELEMENT_COUNT)],
        dht,
        prefix="votes",
        target_group_size=experiment.peer_count,
        min_group_size=experiment.peer_count,
        min_matchmaking_time=MATCHMAKING_SECONDS,
        request_timeout=MATCHMAKING_SECONDS / 3,
        bandwidth=experiment.links[index].uplink_kbps,
        allow_state_sharing=False,
        start=True,
    )
    for round_index in experiment.round_indices:
        shape = (experiment.peer_count, ELEMENT_COUNT)
        values = np.random.default_rng(round_index).random(shape, np.float32)
        with averager.get_tensors() as (tensor,):
            tensor.copy_(torch.from_numpy(values[index]))
        experiment.wait_for_submit(round_index, index)
        averager.step(timeout=experiment.time_limit)
        with averager.get_tensors() as (tensor,):
            is_correct = np.allclose(tensor.numpy(), values.mean(axis=0), atol=1e-4)
        experiment.record_result(round_index, index, is_correct)
    time.sleep(experiment.time_limit)


if __name__ == "__main__":
    Experiment(__doc__, has_server=False).run_processes(run_peer)
