"""Faults and measurements that a test installs in a peer process before the peer starts."""

import asyncio
import contextlib
import ctypes
import functools
import gc
import signal
import socket
import struct
import sys
import time

import psutil

from tallynet.runtime import driver
from tallynet.runtime.limits import TransportLimits
from tallynet.runtime.logs import log_info

SO_ATTACH_FILTER = 26  # Linux; it needs no privilege
BPF_RETURN = 0x06
MAX_CLEARED_CACHE_SIZE = 8


def drop_inbound_packets(tcp_socket):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    option = struct.pack("HP", 1, ctypes.addressof(program))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, option)


def install_connection_drop(api_port, unacknowledged_timeout_seconds=1):
    """On SIGUSR1, discard each packet of the open peer connections, as a firewall does."""
    driver.TransportLimits = functools.partial(
        TransportLimits, unacknowledged_timeout_seconds=unacknowledged_timeout_seconds
    )

    def drop_connections(*_):
        for connection in psutil.Process().net_connections("tcp4"):
            if connection.raddr and connection.laddr.port != api_port:
                with contextlib.closing(
                    socket.fromfd(connection.fd, socket.AF_INET, socket.SOCK_STREAM)
                ) as duplicate:
                    drop_inbound_packets(duplicate)
        log_info("connections_dropped")

    signal.signal(signal.SIGUSR1, drop_connections)


def install_clock_offset(offset_seconds):
    read_wall_clock, read_monotonic_clock = time.time, time.monotonic
    time.time = lambda: read_wall_clock() + offset_seconds
    time.time_ns = lambda: int(time.time() * 1e9)
    time.monotonic = lambda: read_monotonic_clock() + abs(offset_seconds)


def clear_small_caches():
    """Empty the caches that cannot leak, but whose fill level depends on timing.

    Each rebalance adds a layout to the LRU caches, and uplink measurements cause one at any round.
    The interpreter's type cache keeps up to 4,096 temporary attribute names, by their address.
    """
    for name, module in list(sys.modules.items()):
        for value in vars(module).values() if name.startswith("tallynet.") else ():
            is_cache = callable(value) and hasattr(value, "cache_info")
            if is_cache and value.cache_info().maxsize in range(MAX_CLEARED_CACHE_SIZE + 1):
                value.cache_clear()
    sys._clear_type_cache()


def install_usage_report():
    """On SIGUSR1, log the live allocations and the open file descriptors."""

    def report_usage():
        descriptor_count = psutil.Process().num_fds()
        clear_small_caches()
        gc.collect()
        log_info("usage", block_count=sys.getallocatedblocks(), descriptor_count=descriptor_count)

    def schedule_report(*_):
        """A signal handler can interrupt a callback, whose temporary objects would count."""
        asyncio.get_running_loop().call_soon_threadsafe(report_usage)

    signal.signal(signal.SIGUSR1, schedule_report)
