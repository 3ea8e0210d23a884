"""The files that make a peer a gateway. They are at the top of its directory."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from tallynet.runtime.documents import read_document
from tallynet.runtime.files import is_existing_path

GATEWAY_CONFIG_NAME = "gateway.json"
TLS_CERTIFICATE_NAME = "gateway.crt"  # PEM: the server's certificate, then any intermediate ones
TLS_KEY_NAME = "gateway.key"


class GatewayConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    port: Annotated[int, Meta(ge=1, le=65_535)] | None = None  # None: that of the peer
    # A carrier puts thousands of phones behind one address, and a proxy all of them.
    requests_per_address_second: Annotated[int, Meta(ge=1, le=1_000_000)] = 100


def read_gateway_config(peer_directory: Path) -> GatewayConfig | None:
    path = peer_directory / GATEWAY_CONFIG_NAME
    return read_document(path, GatewayConfig) if is_existing_path(path) else None
