"""The kernel's options and state of TCP sockets."""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
from typing import NamedTuple

_LINUX_PLATFORMS = ("linux", "android")  # Android has its own name from Python 3.13
_IP_BIND_ADDRESS_NO_PORT = 24  # Linux; the socket module has it from Python 3.12
# `tcpi_retransmits`, `tcpi_probes` and `tcpi_last_ack_recv` of linux/tcp.h
_TCP_INFO = struct.Struct("2xBB52xI")


class TcpState(NamedTuple):
    timeout_count: int = 0  # consecutive retransmission timeouts
    silent_seconds: float = 0.0  # since the last acknowledgement
    probe_count: int = 0  # unanswered; TCP probes if the own host's queue drops a new segment


def is_closing(stream: asyncio.BaseTransport) -> bool:
    """A cancelled `create_connection` closes uvloop's socket, but leaves `is_closing` False."""
    return stream.is_closing() or stream.get_extra_info("socket").fileno() < 0


def set_user_timeout(stream: asyncio.BaseTransport, timeout_seconds: float) -> None:
    """Make the kernel fail the connection once sent data is unacknowledged for that long."""
    if sys.platform in _LINUX_PLATFORMS:
        stream.get_extra_info("socket").setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(timeout_seconds * 1000)
        )


def enable_keepalive(stream: asyncio.BaseTransport, idle_seconds: int) -> None:
    """Make the kernel probe the connection after `idle_seconds` of silence, and fail a dead one."""
    tcp_socket = stream.get_extra_info("socket")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform in _LINUX_PLATFORMS:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, idle_seconds)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, idle_seconds)


def disable_keepalive(stream: asyncio.BaseTransport) -> None:
    stream.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)


def read_tcp_state(stream: asyncio.BaseTransport) -> TcpState:
    """Return the default state on other systems than Linux, and for a stream that is closing."""
    if sys.platform not in _LINUX_PLATFORMS or is_closing(stream):
        return TcpState()
    tcp_socket = stream.get_extra_info("socket")
    data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    timeout_count, probe_count, silent_milliseconds = _TCP_INFO.unpack(data)
    return TcpState(timeout_count, silent_milliseconds / 1000, probe_count)


def count_kernel_bytes(stream: asyncio.BaseTransport) -> int:
    """Return the bytes that the kernel has not sent or had acknowledged; 0 where it cannot tell."""
    return _read_queue_size(stream, termios.TIOCOUTQ)


def count_unread_bytes(stream: asyncio.BaseTransport) -> int:
    """Return the received bytes that are still in the kernel; 0 where it cannot tell."""
    return _read_queue_size(stream, termios.FIONREAD)


def set_low_water_mark(stream: asyncio.BaseTransport, byte_count: int) -> None:
    """Have `stream` read only once `byte_count` bytes have arrived, or the connection has ended."""
    if sys.platform in _LINUX_PLATFORMS and not is_closing(stream):
        tcp_socket = stream.get_extra_info("socket")
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)


def _read_queue_size(stream: asyncio.BaseTransport, request: int) -> int:
    if sys.platform not in _LINUX_PLATFORMS or stream.is_closing():
        return 0
    if (descriptor := stream.get_extra_info("socket").fileno()) < 0:  # see `is_closing`
        return 0
    return int.from_bytes(fcntl.ioctl(descriptor, request, bytes(4)), sys.byteorder)


def bind_source(tcp_socket: socket.socket, address: str) -> None:
    if sys.platform in _LINUX_PLATFORMS:
        # Otherwise bind reserves the port for all destinations, and the peers that share one
        # address run out of ports at about 28,000 connections.
        tcp_socket.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
    tcp_socket.bind((address, 0))
