"""Faults and measurements that a test installs in a peer process before the peer starts."""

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


def install_usage_report():
    """On SIGUSR1, log the live allocations and the open file descriptors."""

    def report_usage(*_):
        gc.collect()
        descriptor_count = psutil.Process().num_fds()
        log_info("usage", block_count=sys.getallocatedblocks(), descriptor_count=descriptor_count)

    signal.signal(signal.SIGUSR1, report_usage)
