"""Read the rows of a CSV file as a spreadsheet saves it, or as a person types it."""

import codecs
import csv
import io
import itertools
import re
from collections.abc import Collection, Iterator
from decimal import Decimal
from typing import NamedTuple

from tallynet.errors import OperatorError

DELIMITERS = ",;\t|"
MAX_HEADER_ROW_NUMBER = 1_000
DEFAULT_ENCODING = "utf-8"
REPLACEMENT_CHARACTER = "\ufffd"  # in a cell, it stands for bytes that are invalid in the encoding
_BYTE_ORDER_MARKS = {
    codecs.BOM_UTF8: "utf-8-sig",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
}
# "7000.0" and "7000,00" are integers in a decimal cell format. "7.000" and "7,000" are ambiguous.
_INTEGER = re.compile(r"\+?([0-9]{1,10})(?:[.,]0+)?")
_AMBIGUOUS_INTEGER = re.compile(r"\+?[1-9][0-9]{0,2}[.,]000")
_GROUPED_INTEGER = re.compile(r"[0-9]{1,3}(?:(?:[\s'’][0-9]{3}){1,3}|([.,])[0-9]{3}\1[0-9]{3})")
_EXPONENT_NUMBER = re.compile(r"[0-9](?:[.,][0-9]{1,20})?[eE]\+?0*[0-9]")


class TableError(OperatorError):
    """The file is not a table, or a cell does not have the expected type."""


class Row(NamedTuple):
    number: int  # from 1, as in a spreadsheet
    cells: list[str]  # stripped
    lines: list[str]  # more than one if a quoted cell has a line break


class Table(NamedTuple):
    delimiter: str
    header_number: int
    columns: list[str]  # in lower case, with "_" between words; "" for a column without a name
    rows: Iterator[Row]  # those below the header that are not empty


def parse_table(data: bytes, required_columns: Collection[str], encoding: str) -> Table:
    """The header is the first row that has two of `required_columns`."""
    text = decode_text(data, encoding)
    errors = []
    for delimiter in DELIMITERS:
        rows = _read_rows(text, delimiter)
        try:
            for row in itertools.islice(rows, MAX_HEADER_ROW_NUMBER):
                columns = [re.sub(r"[\W_]+", "_", cell.lower()).strip("_") for cell in row.cells]
                if len(set(columns).intersection(required_columns)) >= 2:
                    return Table(delimiter, row.number, columns, (r for r in rows if any(r.cells)))
        except TableError as error:
            errors.append(f"; {error}")
    raise TableError(
        f"no header row has the columns {', '.join(required_columns)}; expected a CSV file"
        + "".join(errors[:1])
    )


def parse_integer(text: str, *, may_be_rounded: bool = False) -> int | None:
    """Return None unless `text` is an unambiguous whole number that is not negative.

    A spreadsheet saves 27,043 as "2.70E+04", so that is a number only if it `may_be_rounded`.
    """
    if (match := _INTEGER.fullmatch(text)) and not _AMBIGUOUS_INTEGER.fullmatch(text):
        return int(match[1])
    if _GROUPED_INTEGER.fullmatch(text):
        return int(re.sub("[^0-9]", "", text))
    if _EXPONENT_NUMBER.fullmatch(text):
        number = Decimal(text.replace(",", "."))
        has_all_digits = len(number.as_tuple().digits) > number.adjusted()
        if number == int(number) and (may_be_rounded or has_all_digits):
            return int(number)
    return None


def decode_text(data: bytes, encoding: str) -> str:
    marked = (name for mark, name in _BYTE_ORDER_MARKS.items() if data.startswith(mark))
    try:
        return data.decode(next(marked, encoding), errors="replace")
    except (LookupError, UnicodeError) as error:
        raise TableError(f"encoding is {encoding!r}; expected a name such as utf-8") from error


def _read_rows(text: str, delimiter: str) -> Iterator[Row]:
    """`strict` mode would also refuse a space after a closing quote, so it is not used."""
    lines: list[str] = []  # of the current row

    def read_lines() -> Iterator[str]:
        for line in io.StringIO(text, newline=""):
            lines.append(line)
            yield line
        if lines:
            raise csv.Error("the file ends inside a cell")

    reader = csv.reader(read_lines(), delimiter=delimiter, skipinitialspace=True)
    row_number = 1
    try:
        for cells in reader:
            yield Row(row_number, [cell.strip() for cell in cells], lines)
            row_number, lines = row_number + 1, []
    except csv.Error as error:
        cause = 'a double quote (") is not closed: ' if lines[1:] or '"' in lines[0] else ""
        raise TableError(f"row {row_number}: {cause}{error}") from error
