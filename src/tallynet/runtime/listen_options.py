"""Where one process of a peer listens, if that differs from its directory's configuration."""

from pathlib import Path
from typing import NamedTuple, Self

MAX_PORT = 65_535


class SocketAddress(NamedTuple):
    host: str  # an IP address or a name
    port: int

    @classmethod
    def parse_text(cls, text: str) -> Self:
        """Raise `ValueError` unless `text` is `HOST:PORT`. An empty host is every IPv4 address."""
        host, separator, port = text.strip().rpartition(":")
        is_bracketed = host.startswith("[") and host.endswith("]")
        if not (separator and port.isdecimal()) or (":" in host and not is_bracketed):
            raise ValueError(f"{text!r} is not HOST:PORT, such as 0.0.0.0:7000 or [::]:7000")
        if not 1 <= int(port) <= MAX_PORT:
            raise ValueError(f"the port is {port}; expected 1 to {MAX_PORT}")
        return cls((host[1:-1] if is_bracketed else host) or "0.0.0.0", int(port))

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class ListenOptions(NamedTuple):
    peer_address: SocketAddress | None = None  # bound in place of the registered host and port
    gateway_address: SocketAddress | None = None  # likewise, for the port that phones use
    metrics_address: SocketAddress | None = None
    api_socket_path: Path | None = None  # the API also listens on this Unix socket
