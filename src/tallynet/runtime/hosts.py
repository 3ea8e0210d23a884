"""Properties of a host, which is an IP address or a name, that need no lookup."""

import ipaddress

IpAddress = ipaddress.IPv4Address | ipaddress.IPv6Address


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
