"""Opens TCP connections to other peers, from this peer's own host."""

import socket
from collections.abc import Sequence

import aiohappyeyeballs

from tallynet.runtime.hosts import get_family, is_local_address, is_loopback_host
from tallynet.runtime.resolver import Resolver
from tallynet.runtime.sockets import bind_source

CONNECT_ERRORS = (OSError, OverflowError)
NEXT_ADDRESS_DELAY_SECONDS = 0.25  # RFC 8305


class Dialer:
    def __init__(self, source_addresses: Sequence[str], is_source_required: bool) -> None:
        """Without `is_source_required`, the kernel chooses a source if none of these is usable."""
        self.resolver = Resolver()
        self._source_addresses = source_addresses
        self._is_source_required = is_source_required

    async def connect_socket(self, addresses: Sequence[str], port: int) -> socket.socket:
        """Connect to the first address that answers, or raise one of `CONNECT_ERRORS`."""
        entries: list[aiohappyeyeballs.AddrInfoType] = [
            (get_family(address), socket.SOCK_STREAM, 0, "", (address, port))
            for address in sorted(addresses, key=get_family)  # IPv4 first
        ]
        return await aiohappyeyeballs.start_connection(
            entries,
            happy_eyeballs_delay=NEXT_ADDRESS_DELAY_SECONDS,
            socket_factory=self._create_socket,
        )

    def _create_socket(self, entry: aiohappyeyeballs.AddrInfoType) -> socket.socket:
        family, *_, (destination, *_) = entry
        source = self.select_source(destination)
        tcp_socket = socket.socket(family, socket.SOCK_STREAM)
        try:
            if source is not None:
                bind_source(tcp_socket, source)
        except OSError:
            tcp_socket.close()
            raise
        return tcp_socket

    def select_source(self, destination: str) -> str | None:
        for source in self._source_addresses:
            if get_family(source) != get_family(destination):
                continue
            if is_loopback_host(source) and not (
                is_loopback_host(destination) or is_local_address(destination)
            ):
                continue  # the kernel would refuse the route with EINVAL
            if self._is_source_required or is_local_address(source):
                return source
        if self._is_source_required:
            raise OSError(
                f"no address of this peer's host ({', '.join(self._source_addresses)}) can reach "
                f"{destination}: a source needs the same address family, and no loopback address "
                "reaches another machine"
            )
        return None
