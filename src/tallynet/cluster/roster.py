"""The addresses and link hints of the peers of a new network, or of a device that joins one."""

import re
import unicodedata
from collections.abc import Sequence

from msgspec import Struct, structs

from tallynet.errors import OperatorError
from tallynet.runtime.hosts import is_local_address, is_loopback_host, parse_address
from tallynet.validation import check_field_ranges

LOOPBACK_HOST = "127.0.0.1"
ANY_HOST = "0.0.0.0"
UNSPECIFIED_HOSTS = (ANY_HOST, "::")
# Both ranges end below the ephemeral ports of Linux (32768) for up to 10,000 peers.
DEFAULT_FIRST_PORT = 21_000
DEFAULT_FIRST_API_PORT = 11_000
MAX_PORT = 65_535
MAX_RATE_KBPS = 10**9
MAX_COHORT_LENGTH = 64
MAX_PEER_COUNT = 2**20  # of one roster, whose rows each get a directory; more peers can join

# A resolver reads a name that ends in a number, such as "10.1" or "0x7f", as an IPv4 address.
HOST_NAME = re.compile(
    r"(?:[a-z0-9_][a-z0-9_-]{0,62}\.)*(?!(?:[0-9]+|0x[0-9a-f]*)$)[a-z0-9_][a-z0-9_-]{0,62}"
)
_INVALID_COHORT_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]")


class RosterError(OperatorError):
    """The description of the peers is invalid."""


class RosterEntry(Struct, frozen=True, forbid_unknown_fields=True):
    """The addresses and link hints of one peer."""

    host: str
    port: int
    api_port: int
    uplink_kbps: int = 0  # 0: unknown
    downlink_kbps: int = 0
    cohort: str = ""
    outbound_only: bool = False
    intermittent: bool = False  # it counts in the quorum of votes, but need not be online
    non_voting: bool = False  # it counts in the quorum of votes, but no round waits for it

    def __post_init__(self) -> None:
        structs.force_setattr(self, "cohort", normalize_cohort(self.cohort))
        if self.host != normalize_host(self.host):
            raise RosterError(f"host is {self.host!r}; expected {normalize_host(self.host)!r}")
        if self.host in UNSPECIFIED_HOSTS and self.is_dialable:
            raise RosterError(
                f"host is {self.host}; expected an address that other peers can connect to, "
                "unless the peer is outbound-only or intermittent"
            )
        if self.non_voting and self.intermittent:
            raise RosterError(
                "non_voting and intermittent are both set; expected a server or a phone"
            )
        if self.host == LOOPBACK_HOST and self.port == self.api_port and self.is_dialable:
            raise RosterError(f"port and api_port on host {self.host} are both {self.port}")
        limits = {
            "port": (1, MAX_PORT),
            "api_port": (1, MAX_PORT),
            "uplink_kbps": (0, MAX_RATE_KBPS),
            "downlink_kbps": (0, MAX_RATE_KBPS),
        }
        check_field_ranges(self, limits, RosterError)
        if len(self.cohort) > MAX_COHORT_LENGTH or _INVALID_COHORT_CHARACTER.search(self.cohort):
            raise RosterError(
                f"cohort is {self.cohort!r}; expected at most {MAX_COHORT_LENGTH} characters "
                "and no control characters"
            )

    @property
    def is_dialable(self) -> bool:
        return not (self.outbound_only or self.intermittent)


def normalize_host(host: str) -> str:
    """Return the canonical spelling of an IP address or a host name."""
    name = host.strip().removesuffix(".")
    is_bracketed = name.startswith("[") and name.endswith("]")
    if (address := parse_address(name[1:-1] if is_bracketed else name)) is None:
        if len(name) > 253 or not HOST_NAME.fullmatch(name.lower()):
            raise RosterError(f"host is {host!r}; expected an IP address or a host name")
        return name.lower()
    if address.is_multicast or str(address) == "255.255.255.255":
        raise RosterError(f"host is {host!r}; expected the address of one machine")
    if address.version == 6 and address.is_link_local and "%" not in name:
        raise RosterError(f"host is {host!r}, which is link-local; expected a routable address")
    return str(address)


def normalize_cohort(cohort: str) -> str:
    """Return one spelling for names that differ only in their Unicode composition."""
    return unicodedata.normalize("NFC", cohort.strip())


def fold_cohort(cohort: str) -> str:
    """Return one value for names that a reader would take for the same cohort."""
    return unicodedata.normalize("NFKC", cohort).casefold()


def build_loopback_roster(
    peer_count: int,
    first_port: int = DEFAULT_FIRST_PORT,
    first_api_port: int = DEFAULT_FIRST_API_PORT,
) -> list[RosterEntry]:
    """Return `peer_count` peers on this machine, with consecutive ports."""
    if max(first_port, first_api_port) + peer_count - 1 > MAX_PORT:
        raise RosterError(
            f"{peer_count} ports from {max(first_port, first_api_port)} exceed port {MAX_PORT}"
        )
    if abs(first_port - first_api_port) < peer_count:
        raise RosterError(
            f"the {peer_count} ports from {first_port} overlap the API ports from {first_api_port}"
        )
    return [
        RosterEntry(LOOPBACK_HOST, first_port + index, first_api_port + index)
        for index in range(peer_count)
    ]


def validate_reachability(entries: Sequence[RosterEntry]) -> None:
    """Refuse IP addresses that can never connect. Each peer checks its own name when it starts."""
    if all(entry.outbound_only for entry in entries):
        raise RosterError("the roster has no peer that accepts inbound connections")
    hosts = [entry.host for entry in entries if entry.is_dialable]
    if not hosts:
        raise RosterError(
            "every peer that accepts inbound connections is intermittent; expected at least one "
            "that is always on, to hold the votes"
        )
    addresses = list(filter(None, map(parse_address, hosts)))
    if len(examples := {address.version: address for address in addresses}) > 1:
        raise RosterError(
            f"host {examples[4]} is IPv4 and host {examples[6]} is IPv6; a peer connects from its "
            "own host, so expected one address family, or names that have both"
        )
    if loopback_host := next(filter(is_loopback_host, hosts), None):
        for address in addresses:
            if not (address.is_loopback or is_local_address(str(address))):
                raise RosterError(
                    f"host {loopback_host} is a loopback address, which host {address} cannot "
                    "reach; expected an address of that machine's network interface"
                )
