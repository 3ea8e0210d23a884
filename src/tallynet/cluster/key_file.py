"""Read the file that lists the public keys of phones."""

import re
from pathlib import Path
from typing import NamedTuple

from tallynet.cluster.table import DEFAULT_ENCODING, DELIMITERS, decode_text
from tallynet.runtime.documents import parse_file
from tallynet.voter_protocol.fields import PUBLIC_KEY_BYTES

MAX_KEY_FILE_BYTES = 2**29  # of 4,000,000 keys
_CELL_SEPARATOR = re.compile(f"[{DELIMITERS}]")
_IGNORED_CHARACTERS = re.compile(r'[\s":]')  # OpenSSL prints a colon between two bytes
_KEY = re.compile(f"(?:0x)?(04[0-9a-f]{{{2 * PUBLIC_KEY_BYTES - 2}}})")
_KEY_FRAGMENT = re.compile("[0-9a-f]{24}")  # longer than the timestamp of a title


class KeyFile(NamedTuple):
    keys: list[bytes]
    title_line_count: int  # of the lines before the first key that are not empty
    has_other_columns: bool


def read_key_file(path: Path) -> KeyFile:
    return parse_file(path, _parse_key_file, MAX_KEY_FILE_BYTES)


def _parse_key_file(data: bytes) -> KeyFile:
    keys: list[bytes] = []
    title_line_count, has_other_columns = 0, False
    for number, line in enumerate(decode_text(data, DEFAULT_ENCODING).splitlines(), 1):
        cells = [_IGNORED_CHARACTERS.sub("", cell) for cell in _CELL_SEPARATOR.split(line.lower())]
        if not (cells := list(filter(None, cells))):
            continue
        matches = list(filter(None, map(_KEY.fullmatch, cells)))
        if len(matches) == 1:
            keys.append(bytes.fromhex(matches[0][1]))
            has_other_columns |= len(cells) > 1
        elif matches:
            raise ValueError(f"line {number} has {len(matches)} public keys; expected one")
        elif keys or any(map(_KEY_FRAGMENT.search, cells)):
            raise ValueError(
                f"line {number} has no public key; expected {2 * PUBLIC_KEY_BYTES} hexadecimal "
                "digits that begin with 04"
            )
        elif "cohort" in cells:
            raise ValueError(
                f"line {number} names a cohort column; expected one file for each --cohort, "
                "without that column"
            )
        else:
            title_line_count += 1
    if not keys:
        raise ValueError(
            f"it has no public key; expected {2 * PUBLIC_KEY_BYTES} hexadecimal digits on each line"
        )
    return KeyFile(keys, title_line_count, has_other_columns)
