"""TCP sockets: name resolution, the source address, and the kernel's options and state."""

import asyncio
import errno
import fcntl
import socket
import struct
import sys
import termios
from typing import NamedTuple

from tallynet.protocol.genesis import Member

CONNECT_ERRORS = (OSError, UnicodeError, OverflowError)
_IP_BIND_ADDRESS_NO_PORT = 24  # Linux; the socket module has it from Python 3.12
_TCP_INFO = struct.Struct("2xB53xI")  # `tcpi_retransmits` and `tcpi_last_ack_recv` of linux/tcp.h


class Source(NamedTuple):
    """Where a peer's outbound connections come from."""

    addresses: dict[int, str]  # a result of `resolve_host`
    is_required: bool  # if not, the kernel chooses a source when none of `addresses` is usable


class TcpState(NamedTuple):
    timeout_count: int = 0  # consecutive retransmission timeouts
    silent_seconds: float = 0.0  # since the last acknowledgement


async def resolve_host(host: str) -> dict[int, str]:
    """Return the first address of `host` in each address family."""
    entries = await asyncio.get_running_loop().getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    return {family: str(address[0]) for family, _, _, _, address in reversed(entries)}


async def connect_socket(remote: Member, source: Source) -> socket.socket:
    """Raise one of `CONNECT_ERRORS` if `remote` is unreachable or its address is invalid."""
    addresses = await resolve_host(remote.host)
    families = addresses.keys() & source.addresses.keys()
    if source.is_required and not families:
        raise OSError(f"{remote.host} has no address in the address family of this peer's host")
    family = min(families or addresses)  # IPv4 if possible
    tcp_socket = socket.socket(family, socket.SOCK_STREAM)
    try:
        tcp_socket.setblocking(False)
        if families and (source.is_required or is_local_address(source.addresses[family])):
            _bind_source(tcp_socket, source.addresses[family])
        await asyncio.get_running_loop().sock_connect(tcp_socket, (addresses[family], remote.port))
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket


def is_local_address(address: str) -> bool:
    """Return False if no interface of this machine has the IP address `address`."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    try:
        with socket.socket(family, socket.SOCK_DGRAM) as udp_socket:
            udp_socket.bind((address, 0))
    except OSError as error:
        return error.errno != errno.EADDRNOTAVAIL
    return True


def set_user_timeout(stream: asyncio.BaseTransport, timeout_seconds: float) -> None:
    """Make the kernel fail the connection once sent data is unacknowledged for that long."""
    if sys.platform == "linux":
        stream.get_extra_info("socket").setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(timeout_seconds * 1000)
        )


def read_tcp_state(stream: asyncio.BaseTransport) -> TcpState:
    """Return the default state on other systems than Linux, and for a stream that is closing."""
    if sys.platform != "linux" or stream.is_closing():
        return TcpState()
    tcp_socket = stream.get_extra_info("socket")
    data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    timeout_count, silent_milliseconds = _TCP_INFO.unpack(data)
    return TcpState(timeout_count, silent_milliseconds / 1000)


def count_kernel_bytes(stream: asyncio.BaseTransport) -> int:
    """Return the bytes that the kernel has not sent or had acknowledged; 0 where it cannot tell."""
    if sys.platform != "linux" or stream.is_closing():
        return 0
    result = fcntl.ioctl(stream.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))
    return int.from_bytes(result, sys.byteorder)


def _bind_source(tcp_socket: socket.socket, address: str) -> None:
    if sys.platform == "linux":
        # Otherwise bind reserves the port for all destinations, and the peers that share one
        # address run out of ports at about 28,000 connections.
        tcp_socket.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
    tcp_socket.bind((address, 0))
