"""Text files, in which each line is one message."""

import functools
from collections.abc import Iterable, Iterator
from pathlib import Path

from tallynet.errors import OperatorError

# Classes 0 and 1 of every vocabulary. They are never suggested.
MARKERS = ("<unknown>", "<start>")
UNKNOWN_CLASS, START_CLASS = range(len(MARKERS))
# A label with fewer votes could publish what one person typed.
DEFAULT_MINIMUM_LABEL_VOTES = 3
MAXIMUM_LINE_LENGTH = 2**24


def read_lines(paths: Iterable[Path]) -> Iterator[str]:
    """Yield each line of the UTF-8 files `paths`, without its line break."""
    for path in paths:
        try:
            with path.open(encoding="utf-8-sig") as file:
                for line in iter(functools.partial(file.readline, MAXIMUM_LINE_LENGTH), ""):
                    if "\0" in line:
                        raise OperatorError(f"{path} contains NUL bytes; expected UTF-8 text")
                    if len(line) == MAXIMUM_LINE_LENGTH:
                        raise OperatorError(
                            f"{path} has a line of {MAXIMUM_LINE_LENGTH} characters or more; "
                            "expected one message per line"
                        )
                    yield line.removesuffix("\n")
        except UnicodeDecodeError as error:
            raise OperatorError(
                f"{path} is not UTF-8 text (byte {error.object[error.start]:#04x}: "
                f"{error.reason}); save it as UTF-8"
            ) from error
