"""Read the CSV file that lists the peers of a new network."""

import difflib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from tallynet.cluster.roster import (
    LOOPBACK_HOST,
    MAX_PEER_COUNT,
    UNSPECIFIED_HOSTS,
    RosterEntry,
    RosterError,
    fold_cohort,
    normalize_host,
)
from tallynet.cluster.table import (
    DEFAULT_ENCODING,
    REPLACEMENT_CHARACTER,
    Row,
    Table,
    parse_integer,
    parse_table,
)
from tallynet.runtime.documents import parse_file
from tallynet.runtime.hosts import is_loopback_host

MAX_ROSTER_BYTES = 128 * 2**20
COLUMNS = RosterEntry.__struct_fields__
REQUIRED_COLUMNS = ("host", "port", "api_port")
_TRUE_TEXTS = ("1", "1.0", "true", "t", "yes", "y", "x")
_FALSE_TEXTS = ("", "0", "0.0", "false", "f", "no", "n")
_UNKNOWN_RATE_TEXTS = ("", "-", "na", "n/a", "#n/a", "nan", "null")
_SIMILARITY_CUTOFF = 0.82  # "cohrot" resembles "cohort"; "color" and "cost" do not


class Roster(NamedTuple):
    entries: list[RosterEntry]  # row order gives the peer index
    ignored_columns: list[str]


def read_roster(path: Path, encoding: str = DEFAULT_ENCODING) -> Roster:
    return parse_file(path, lambda data: _parse_roster(data, encoding), MAX_ROSTER_BYTES)


def _parse_roster(data: bytes, encoding: str) -> Roster:
    table = parse_table(data, REQUIRED_COLUMNS, encoding)
    _validate_columns(table.header_number, table.columns)
    entries: dict[int, RosterEntry] = {}
    for row in table.rows:
        try:
            if len(entries) == MAX_PEER_COUNT:
                raise RosterError(f"the limit is {MAX_PEER_COUNT} peers")
            _validate_line_breaks(table, row)
            entries[row.number] = _parse_entry(table.columns, row.cells)
        except RosterError as error:
            raise RosterError(f"row {row.number}: {error}") from error
    if not entries:
        raise RosterError(f"no peer is listed below the header in row {table.header_number}")
    _validate_unique_addresses(entries)
    _validate_cohort_spellings(entries)
    ignored_columns = [name for name in table.columns if name and name not in COLUMNS]
    return Roster(list(entries.values()), ignored_columns)


def _validate_columns(row_number: int, columns: list[str]) -> None:
    names = list(filter(None, columns))
    for name in COLUMNS:
        if names.count(name) > 1:
            raise RosterError(f"row {row_number}: column {name!r} appears more than once")
        if name in names:
            continue
        if name in REQUIRED_COLUMNS:
            raise RosterError(
                f"row {row_number}: column {name!r} is missing; found {', '.join(names[:20])}"
            )
        # Other columns are ignored, but ignoring a misspelled one would misconfigure the peers.
        for other_name in names:
            if other_name not in COLUMNS and _is_similar(other_name, name):
                raise RosterError(
                    f"row {row_number}: column {other_name!r} is unknown; name it {name!r} if it "
                    "has that meaning and unit, or delete it"
                )


def _is_similar(name: str, column: str) -> bool:
    if column.endswith("_kbps") and name.startswith(column[:2]) and name.endswith("bps"):
        return True
    candidates = [name, *name.split("_")]
    return any(
        difflib.get_close_matches(expected, candidates, 1, _SIMILARITY_CUTOFF)
        for expected in (column, column.partition("_")[0])
    )


def _validate_line_breaks(table: Table, row: Row) -> None:
    """A cell may have line breaks, but two stray quotes also enclose the rows between them."""
    if len(row.lines) == 1:
        return
    positions = [table.columns.index(name) for name in ("port", "api_port")]
    split_lines = [line.split(table.delimiter) for line in row.lines]
    peer_count = sum(
        all(i < len(cells) and parse_integer(cells[i].strip('" \r\n')) for i in positions)
        for cells in split_lines
    )
    if peer_count > 1:
        raise RosterError(f'a double quote (") is not closed, and joins {peer_count} rows into one')


def _parse_entry(columns: list[str], cells: list[str]) -> RosterEntry:
    values = dict.fromkeys(COLUMNS, "")
    for position, cell in enumerate(cells):
        if position < len(columns) and columns[position]:
            values[columns[position]] = cell
        elif cell and any(columns[:position]):  # pandas and R give their index column no name
            raise RosterError(f"value {cell!r} is in column {position + 1}, which has no header")
    for column in COLUMNS:
        if REPLACEMENT_CHARACTER in values[column]:
            raise RosterError(
                f"{column} is {values[column]!r}, which has bytes of another encoding; save the "
                "file as 'CSV UTF-8', or name its encoding with --encoding, such as windows-1252"
            )
    return RosterEntry(
        host=normalize_host(values["host"]),
        port=_parse_number(values, "port"),
        api_port=_parse_number(values, "api_port"),
        uplink_kbps=_parse_number(values, "uplink_kbps", is_hint=True),
        downlink_kbps=_parse_number(values, "downlink_kbps", is_hint=True),
        cohort=values["cohort"],
        outbound_only=_parse_boolean(values, "outbound_only"),
        intermittent=_parse_boolean(values, "intermittent"),
        non_voting=_parse_boolean(values, "non_voting"),
    )


def _parse_number(values: Mapping[str, str], column: str, *, is_hint: bool = False) -> int:
    text = values[column]
    if is_hint and text.lower() in _UNKNOWN_RATE_TEXTS:
        return 0
    if (number := parse_integer(text, may_be_rounded=is_hint)) is None:
        raise RosterError(
            f"{column} is {text!r}; expected a whole number without a sign, separator or unit"
        )
    return number


def _parse_boolean(values: Mapping[str, str], column: str) -> bool:
    if (text := values[column].lower()) not in _TRUE_TEXTS + _FALSE_TEXTS:
        raise RosterError(f"{column} is {values[column]!r}; expected yes or no")
    return text in _TRUE_TEXTS


def _validate_cohort_spellings(entries: Mapping[int, RosterEntry]) -> None:
    """A second spelling would be another cohort, which `cohort_minimum_percent` would wait for."""
    first_rows: dict[str, int] = {}
    for row_number, entry in entries.items():
        first_row = first_rows.setdefault(fold_cohort(entry.cohort), row_number)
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
        is_loopback = is_loopback_host(entry.host)
        machine = LOOPBACK_HOST if is_loopback else entry.host
        host = LOOPBACK_HOST if entry.host == "localhost" else entry.host
        listeners = [("api_port", LOOPBACK_HOST, entry.api_port)]
        if entry.is_dialable:
            listeners.append(("port", host, entry.port))
        for column, address, port in listeners:
            if (key := (machine, address, port)) in owners:
                raise RosterError(
                    f"row {row_number}: {column} {port} on host {entry.host} duplicates "
                    f"{owners[key]}"
                )
            owners[key] = f"{column} in row {row_number}"
