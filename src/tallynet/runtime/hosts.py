"""Hosts, each an IP address or a name, and the addresses at which a peer can listen."""

import contextlib
import errno
import ipaddress
import socket
from collections.abc import Iterable
from functools import lru_cache

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member

_SAMPLED_MEMBER_COUNT = 8

IpAddress = ipaddress.IPv4Address | ipaddress.IPv6Address


@lru_cache(maxsize=256)  # each dial asks for its source and its destination
def parse_address(host: str) -> IpAddress | None:
    """Return None for a name. An IPv4-mapped IPv6 address is returned as the IPv4 address."""
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return None
    return getattr(address, "ipv4_mapped", None) or address


def is_loopback_host(host: str) -> bool:
    address = parse_address(host)
    return host == "localhost" if address is None else address.is_loopback


def get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def is_local_address(address: str) -> bool:
    """Return False if no interface of this machine has the IP address `address`."""
    try:
        with socket.socket(get_family(address), socket.SOCK_DGRAM) as udp_socket:
            udp_socket.bind((address, 0))
    except OSError as error:
        return error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
    return True


def resolve_host(host: str) -> list[str]:
    """Return every address of `host`, or raise `OSError`. It blocks while DNS is queried."""
    if parse_address(host) is not None:
        return [host]
    # As bytes, the name bypasses the IDNA codec, which costs an import and raises other errors.
    entries = socket.getaddrinfo(host.encode(), 0, type=socket.SOCK_STREAM)
    return list(dict.fromkeys(str(address[0]) for *_, address in entries))


def list_listen_addresses(host: str) -> list[str]:
    """Like `resolve_host`, but `::` is every address of both families.

    A dual-stack socket would report its IPv4 clients with IPv6 addresses, all in one /64.
    """
    address = parse_address(host)
    is_ipv6_wildcard = address is not None and address.version == 6 and address.is_unspecified
    return [host, "0.0.0.0"] if is_ipv6_wildcard else resolve_host(host)


def find_own_addresses(member: Member, members: Iterable[Member]) -> list[str]:
    """Return the addresses of `member.host` to listen on and to send from.

    Raise `OperatorError` if `member` accepts connections, and `members` could never make one.
    """
    prefix = f"peer {member.index} cannot listen on {member.host}:{member.port}"
    try:
        addresses = resolve_host(member.host)
    except OSError as error:
        if not member.is_dialable:  # a phone may start without a network
            return []
        raise OperatorError(f"{prefix}: cannot resolve host {member.host}: {error}") from error
    if not member.is_dialable:
        return addresses
    if not (addresses := list(filter(is_local_address, addresses))):
        raise OperatorError(
            f"{prefix}: host {member.host} is not an address of this machine; "
            "select this machine's peers with `cluster start --host`, or bind another address with "
            "`peer run --listen`"
        )
    if all(map(is_loopback_host, addresses)) and (host := _find_remote_host(member, members)):
        raise OperatorError(
            f"{prefix}: its address here is the loopback address {addresses[0]}, which host {host} "
            "cannot reach; map the name to the machine's network address in /etc/hosts, or use "
            "that address as the host"
        )
    return addresses


def _find_remote_host(member: Member, members: Iterable[Member]) -> str | None:
    """Return a host on another machine, if at least half of a sample of the listeners is on one."""
    hosts = [m.host for m in members if m.is_dialable and m.index != member.index]
    sample = hosts[:: len(hosts) // _SAMPLED_MEMBER_COUNT + 1]
    remote_hosts: list[str] = []
    for host in set(sample):
        with contextlib.suppress(OSError):
            if not any(is_loopback_host(a) or is_local_address(a) for a in resolve_host(host)):
                remote_hosts += [host] * sample.count(host)
    return min(remote_hosts) if sample and 2 * len(remote_hosts) >= len(sample) else None
