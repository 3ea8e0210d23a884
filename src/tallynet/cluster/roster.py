"""Read the CSV file that lists the peers of a new network, as a spreadsheet saves it."""

import csv
import difflib
import io
import ipaddress
import re
import unicodedata
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from msgspec import Struct

from tallynet.errors import OperatorError

LOOPBACK_HOST = "127.0.0.1"
ANY_HOST = "0.0.0.0"
UNSPECIFIED_HOSTS = (ANY_HOST, "::")
# Both ranges end below the ephemeral ports of Linux (32768) for up to 10,000 peers.
DEFAULT_FIRST_PORT = 21_000
DEFAULT_FIRST_API_PORT = 11_000
MAX_PORT = 65_535
MAX_RATE_KBPS = 10**9
MAX_COHORT_LENGTH = 64
MAX_ROSTER_BYTES = 16 * 2**20
MAX_PEER_COUNT = 65_536

REQUIRED_COLUMNS = ("host", "port", "api_port")
COLUMNS = (*REQUIRED_COLUMNS, "uplink_kbps", "downlink_kbps", "cohort", "outbound_only")
DELIMITERS = ",;\t|"
BOOLEANS = dict.fromkeys(("1", "true", "yes", "y", "x"), True) | dict.fromkeys(
    ("", "0", "false", "no", "n"), False
)
HOST_NAME = re.compile(r"(?:[a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z_][a-z0-9_-]{0,62}")
# "7000.0" and "7000,00" are integers in a decimal cell format. "7.000" is ambiguous.
INTEGER = re.compile(r"([0-9]{1,10})(?:[.,]00?)?")


class RosterError(OperatorError):
    """The description of the peers is invalid."""


class RosterEntry(Struct, frozen=True):
    """The addresses and link hints of one peer."""

    host: str
    port: int
    api_port: int
    uplink_kbps: int = 0  # 0: unknown
    downlink_kbps: int = 0
    cohort: str = ""
    outbound_only: bool = False

    def __post_init__(self) -> None:
        if self.host != normalize_host(self.host):
            raise RosterError(f"host is {self.host!r}; expected {normalize_host(self.host)!r}")
        if self.host in UNSPECIFIED_HOSTS and not self.outbound_only:
            raise RosterError(
                f"host is {self.host}; expected an address that other peers can connect to, "
                "unless the peer is outbound-only"
            )
        limits = {
            "port": (1, MAX_PORT),
            "api_port": (1, MAX_PORT),
            "uplink_kbps": (0, MAX_RATE_KBPS),
            "downlink_kbps": (0, MAX_RATE_KBPS),
        }
        for name, (minimum, maximum) in limits.items():
            if not minimum <= (value := getattr(self, name)) <= maximum:
                raise RosterError(f"{name} is {value}; expected {minimum} to {maximum}")
        if len(self.cohort) > MAX_COHORT_LENGTH or re.search(r"[\x00-\x1f\x7f-\x9f]", self.cohort):
            raise RosterError(
                f"cohort is {self.cohort!r}; expected at most {MAX_COHORT_LENGTH} characters "
                "and no control characters"
            )


def normalize_host(host: str) -> str:
    """Return the canonical spelling of an IP address or a host name."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        if len(host) > 253 or not HOST_NAME.fullmatch(host.lower()):
            raise RosterError(f"host is {host!r}; expected an IP address or a host name") from None
        return host.lower()


def normalize_cohort(cohort: str) -> str:
    """Return one spelling for names that differ only in their Unicode composition."""
    return unicodedata.normalize("NFC", cohort.strip())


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


def read_roster(path: Path) -> list[RosterEntry]:
    """Return one entry for each data row of `path`; row order gives the peer index."""
    with path.open("rb") as file:
        data = file.read(MAX_ROSTER_BYTES + 1)
    try:
        if len(data) > MAX_ROSTER_BYTES:
            raise RosterError(f"the file exceeds {MAX_ROSTER_BYTES} bytes")
        return _parse_roster(data.decode("utf-8-sig"))
    except UnicodeDecodeError as error:
        raise RosterError(f"{path}: the file is not UTF-8; save it as 'CSV UTF-8'") from error
    except (RosterError, csv.Error) as error:
        raise RosterError(f"{path}: {error}") from error


def _parse_roster(text: str) -> list[RosterEntry]:
    header_number, columns, rows = _find_header(text)
    _validate_columns(header_number, columns)
    entries: dict[int, RosterEntry] = {}
    for row_number, cells in rows:
        if len(entries) == MAX_PEER_COUNT:
            raise RosterError(f"row {row_number}: the limit is {MAX_PEER_COUNT} peers")
        try:
            entries[row_number] = _parse_entry(columns, cells)
        except RosterError as error:
            raise RosterError(f"row {row_number}: {error}") from error
    if not entries:
        raise RosterError(f"no peer is listed below the header in row {header_number}")
    _validate_unique_addresses(entries)
    _validate_cohort_spellings(entries)
    return list(entries.values())


def _read_rows(text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the number and the stripped cells of each row that is not empty."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    for row_number, row in enumerate(reader, start=1):
        if any(cells := [cell.strip() for cell in row]):
            yield row_number, cells


def _find_header(text: str) -> tuple[int, list[str], Iterator[tuple[int, list[str]]]]:
    """Return the number and the names of the first row with two required columns, and the rest."""
    for delimiter in DELIMITERS:
        rows = _read_rows(text, delimiter)
        for row_number, cells in rows:
            columns = [re.sub(r"[\W_]+", "_", cell.lower()).strip("_") for cell in cells]
            if len(set(columns).intersection(REQUIRED_COLUMNS)) >= 2:
                return row_number, columns, rows
    raise RosterError(f"no header row has the columns {', '.join(REQUIRED_COLUMNS)}")


def _validate_columns(row_number: int, columns: list[str]) -> None:
    names = list(filter(None, columns))
    for name in REQUIRED_COLUMNS:
        if name not in names:
            raise RosterError(
                f"row {row_number}: column {name!r} is missing; found {', '.join(names)}"
            )
    for name in names:
        if name in COLUMNS:
            if names.count(name) > 1:
                raise RosterError(f"row {row_number}: column {name!r} appears more than once")
        # Other columns are ignored, but ignoring a misspelled one would misconfigure the peers.
        elif matches := difflib.get_close_matches(name, set(COLUMNS).difference(names), n=1):
            raise RosterError(
                f"row {row_number}: column {name!r} is unknown; name it {matches[0]!r} if it has "
                "that meaning and unit, or delete it"
            )


def _parse_entry(columns: list[str], cells: Iterable[str]) -> RosterEntry:
    values = dict.fromkeys(COLUMNS, "")
    for position, cell in enumerate(cells):
        if position < len(columns) and columns[position]:
            values[columns[position]] = cell
        elif cell:
            raise RosterError(f"value {cell!r} is in column {position + 1}, which has no header")
    if (outbound_only := BOOLEANS.get(values["outbound_only"].lower())) is None:
        raise RosterError(f"outbound_only is {values['outbound_only']!r}; expected yes or no")
    return RosterEntry(
        host=normalize_host(values["host"]),
        port=_parse_integer("port", values["port"]),
        api_port=_parse_integer("api_port", values["api_port"]),
        uplink_kbps=_parse_integer("uplink_kbps", values["uplink_kbps"] or "0"),
        downlink_kbps=_parse_integer("downlink_kbps", values["downlink_kbps"] or "0"),
        cohort=normalize_cohort(values["cohort"]),
        outbound_only=outbound_only,
    )


def _parse_integer(column: str, text: str) -> int:
    if (match := INTEGER.fullmatch(text)) is None:
        raise RosterError(
            f"{column} is {text!r}; expected a whole number without a sign, separator or unit"
        )
    return int(match[1])


def _validate_cohort_spellings(entries: Mapping[int, RosterEntry]) -> None:
    """A second spelling would be another cohort, which `cohort_minimum_percent` would wait for."""
    first_rows: dict[str, int] = {}
    for row_number, entry in entries.items():
        key = unicodedata.normalize("NFKC", entry.cohort).casefold()
        first_row = first_rows.setdefault(key, row_number)
        if entry.cohort != entries[first_row].cohort:
            raise RosterError(
                f"row {row_number}: cohort is {entry.cohort!r}, and row {first_row} has "
                f"{entries[first_row].cohort!r}; expected one spelling, or distinct names"
            )


def _validate_unique_addresses(entries: Mapping[int, RosterEntry]) -> None:
    """Refuse two listeners on one port of one machine. All loopback hosts are one machine."""
    owners: dict[tuple[str, str, int], str] = {}
    for row_number, entry in entries.items():
        if entry.host in UNSPECIFIED_HOSTS:  # it identifies no machine
            continue
        is_loopback = entry.host in ("localhost", "::1") or entry.host.startswith("127.")
        machine = LOOPBACK_HOST if is_loopback else entry.host
        listeners = [("api_port", LOOPBACK_HOST, entry.api_port)]
        if not entry.outbound_only:
            listeners.append(("port", entry.host, entry.port))
        for column, address, port in listeners:
            if (key := (machine, address, port)) in owners:
                raise RosterError(
                    f"row {row_number}: {column} {port} on host {entry.host} duplicates "
                    f"{owners[key]}"
                )
            owners[key] = f"{column} in row {row_number}"
