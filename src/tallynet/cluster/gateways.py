"""Makes servers gateways: in a new network, or one at a time in a running one."""

import itertools
import re
import secrets
import urllib.parse
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from msgspec import Struct
from msgspec.structs import force_setattr, replace

from tallynet.cluster.gateway_authority import GatewayAuthority
from tallynet.cluster.manifest import Cluster
from tallynet.cluster.roster import LOOPBACK_HOST, MAX_PORT, RosterEntry, normalize_host
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member, Settings
from tallynet.runtime.directory import (
    SERVER_LIST_NAME,
    TICKET_NAME,
    load_peer_config,
    load_peer_directory,
)
from tallynet.runtime.documents import write_document
from tallynet.runtime.files import PUBLIC_FILE_MODE, create_file, is_existing_path, replace_file
from tallynet.runtime.gateway.config import (
    GATEWAY_CONFIG_NAME,
    TLS_CERTIFICATE_NAME,
    TLS_KEY_NAME,
    GatewayConfig,
    read_gateway_config,
)
from tallynet.runtime.keys import KeyPair
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.keys import derive_signing_key, load_public_key
from tallynet.voter_protocol.statements import MAX_SERVER_COUNT, Server, ServerList, Ticket

REQUEST_NAME = "gateway-request.json"
_TLS_PURPOSE = "TLS server"
_URL_PATH = re.compile(r"(?:[/A-Za-z0-9._~!$&'()*+,;=:-]|%[0-9A-Fa-f]{2})*")  # RFC 3986


class GatewayRequest(Struct, frozen=True):
    """What the operator needs of a gateway. It contains no secret."""

    server: Server
    peer_public_key: bytes  # the registry must have it at that index
    tls_public_key: bytes

    def __post_init__(self) -> None:
        load_public_key(self.server.public_key)
        load_public_key(self.tls_public_key)
        force_setattr(self, "server", replace(self.server, url=normalize_url(self.server.url)))

    def issue_certificate(self, authority: GatewayAuthority) -> bytes:
        host = parse_url_host(self.server.url)
        return authority.issue_certificate(host, load_public_key(self.tls_public_key))


def parse_url_host(url: str) -> str:
    try:
        parts = urllib.parse.urlsplit(url)
        is_valid = url.startswith("https://") and parts.port != 0 and not url.endswith("/")
    except ValueError:
        is_valid = False
    if not is_valid or not parts.hostname or any(c in url for c in "?#@ ") or len(url) > 255:
        raise OperatorError(f"the URL is {url!r}; expected https://HOST[:PORT][/PATH]")
    return normalize_host(parts.hostname)


def normalize_url(url: str) -> str:
    """Return the spelling that every client accepts. Its host is the one that is certified."""
    host, parts = parse_url_host(url := url.strip().rstrip("/")), urllib.parse.urlsplit(url)
    if not (url.isprintable() and _URL_PATH.fullmatch(parts.path)):
        raise OperatorError(f"the URL is {url!r}; expected other characters to be percent-encoded")
    if any(label.endswith("-") for label in host.split(".")):  # Java refuses it
        raise OperatorError(f"the URL is {url!r}; expected no part of its host to end in a hyphen")
    port = "" if parts.port is None else f":{parts.port}"
    return f"https://{_format_host(host)}{port}{parts.path}"


def _format_host(host: str) -> str:
    return f"[{host}]" if ":" in host else host


def build_request(
    member: Member, private_key: bytes, port: int | None, url: str = ""
) -> GatewayRequest:
    url = normalize_url(url or f"https://{_format_host(member.host)}:{port or member.port}")
    public_key = derive_signing_key(private_key).public_key
    server = Server(member.index, public_key, url)
    tls_key = derive_signing_key(private_key, _TLS_PURPOSE)
    return GatewayRequest(server, member.public_key, tls_key.public_key)


def enable_gateway(peer_directory: Path, config: GatewayConfig, url: str = "") -> GatewayRequest:
    """The peer serves phones from its next start, for which it needs a TLS certificate."""
    directory = load_peer_directory(peer_directory)
    if not (member := directory.config.member).is_dialable:
        raise OperatorError(f"peer {member.index} accepts no connections, so it is no server")
    request = build_request(member, directory.private_key, config.port, url)
    _write_gateway_files(peer_directory, directory.private_key, config)
    write_document(peer_directory / REQUEST_NAME, request)
    return request


def enable_cluster_gateways(cluster: Cluster, authority: GatewayAuthority) -> list[int]:
    """Enable and certify the first servers of `cluster` that are no gateways yet. Return them."""
    paths = filter(Path.exists, map(cluster.get_peer_directory, cluster.peers))
    servers = (path for path in paths if load_peer_config(path).member.is_dialable)
    indices = []
    for path in itertools.islice(servers, MAX_SERVER_COUNT):
        if not is_existing_path(path / TLS_CERTIFICATE_NAME):
            request = enable_gateway(path, read_gateway_config(path) or GatewayConfig())
            certificate = request.issue_certificate(authority)
            replace_file(path / TLS_CERTIFICATE_NAME, certificate, PUBLIC_FILE_MODE)
            indices.append(request.server.index)
    return indices


def _write_gateway_files(peer_directory: Path, private_key: bytes, config: GatewayConfig) -> None:
    if not is_existing_path(peer_directory / TLS_KEY_NAME):  # it may be the operator's own
        pem = derive_signing_key(private_key, _TLS_PURPOSE).private_key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
        replace_file(peer_directory / TLS_KEY_NAME, pem)
    write_document(peer_directory / GATEWAY_CONFIG_NAME, config)


def assign_gateway_ports(
    roster: Sequence[RosterEntry], first_port: int | None
) -> Mapping[int, int | None]:
    """Return the port of each of the first servers. Those of one host have consecutive ones.

    Without `first_port`, each has None, and so serves phones on the port of its peer.
    """
    servers = ((index, entry) for index, entry in enumerate(roster) if entry.is_dialable)
    if first_port is None:
        return {index: None for index, _ in itertools.islice(servers, MAX_SERVER_COUNT)}
    next_ports: defaultdict[str, int] = defaultdict(lambda: first_port)
    used = {(entry.host, entry.port) for entry in roster if entry.is_dialable}
    used |= {(entry.host, entry.api_port) for entry in roster if entry.host == LOOPBACK_HOST}
    ports = {}
    for index, entry in itertools.islice(servers, MAX_SERVER_COUNT):
        port = ports[index] = next_ports[entry.host]
        next_ports[entry.host] += 1
        if port > MAX_PORT or (entry.host, port) in used:
            raise OperatorError(
                f"the gateway of peer {index} would have port {port} on host {entry.host}; "
                f"expected one up to {MAX_PORT} that no peer has"
            )
    return ports


def add_signing_key(member: Member, key: KeyPair) -> Member:
    if not member.is_intermittent:
        return member
    return replace(member, signing_key=derive_signing_key(key.private_key).public_key)


class InitialGateways:
    """The gateways and the phones of a network that is being created in `directory`."""

    def __init__(
        self,
        directory: Path,
        members: Sequence[Member],
        keys: Sequence[KeyPair],
        ports: Mapping[int, int | None],
        settings: Settings,
    ) -> None:
        self._authority = authority = GatewayAuthority(directory)
        self._ports = ports
        self._requests = {
            i: build_request(members[i], keys[i].private_key, ports[i]) for i in ports
        }
        # The genesis contains the list, so its digest cannot identify the network here.
        self._network_id = secrets.token_bytes(32)
        content = ServerList(
            self._network_id,
            sequence=1,
            operator_key=authority.list_key.public_key,
            first_replaced_round=0,
            quorum=count_decision_quorum(len(ports), settings.quorum_percent),
            servers=tuple(request.server for request in self._requests.values()),
            tls_root=authority.tls_root,
            minimum_label_votes=settings.minimum_label_votes,
        )
        signed = Signed.sign_statement(content, OPERATOR_SIGNER, authority.list_key)
        self.server_list = signed.encode_record()
        replace_file(directory / SERVER_LIST_NAME, self.server_list, PUBLIC_FILE_MODE)

    def write_peer_files(self, peer_directory: Path, member: Member, private_key: bytes) -> None:
        if member.index in self._ports:
            config = GatewayConfig(port=self._ports[member.index])
            _write_gateway_files(peer_directory, private_key, config)
            certificate = self._requests[member.index].issue_certificate(self._authority)
            replace_file(peer_directory / TLS_CERTIFICATE_NAME, certificate, PUBLIC_FILE_MODE)
        elif member.signing_key:
            ticket = Ticket(self._network_id, member.index, member.signing_key, b"")
            create_file(peer_directory / TICKET_NAME, ticket.encode_record())
            create_file(peer_directory / SERVER_LIST_NAME, self.server_list, PUBLIC_FILE_MODE)
