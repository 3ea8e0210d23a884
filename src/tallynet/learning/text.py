"""Text files, in which each line is one message."""

import functools
import logging
import re
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.learning.file_versions import compute_file_version

# Classes 0 and 1 of every vocabulary. They are never suggested.
MARKERS = ("<unknown>", "<start>")
UNKNOWN_CLASS, START_CLASS = range(len(MARKERS))
# A label with fewer votes could publish what one person typed.
DEFAULT_MINIMUM_LABEL_VOTES = 3
MAXIMUM_LINE_LENGTH = 2**24
# A file with more damaged lines than both of these is in another encoding, or is no text.
MAXIMUM_DAMAGED_LINE_COUNT = 10
MAXIMUM_DAMAGED_PERCENT = 10

_UNREADABLE_MESSAGE = "using no private text until it is readable: %s"
_DAMAGE_PATTERN = re.compile("[\0\udc80-\udcff]")  # surrogateescape maps invalid bytes to these
_logger = logging.getLogger(__name__)


class TextWatcher:
    """Calls `load_text` with `path` when its content has changed, or None if it is unreadable.

    The constructor makes the first call, and with `requires_text` raises if `path` is unreadable.
    """

    def __init__(
        self, path: Path, load_text: Callable[[Path | None], None], requires_text: bool = True
    ) -> None:
        self._path = path.absolute()
        self._load_text = load_text
        self._version: bytes | None = None  # None without a text
        try:
            self._version = compute_file_version(path)
            load_text(path)
        except (OSError, OperatorError) as error:
            if requires_text:
                raise
            _logger.warning(_UNREADABLE_MESSAGE, error)
            self._version = None
            load_text(None)

    @property
    def is_readable(self) -> bool:
        """Whether the last read of `path` succeeded."""
        return self._version is not None

    def reload_text(self) -> None:
        """An unreadable file counts as empty, because the user may have deleted its old text."""
        try:
            if (version := compute_file_version(self._path)) != self._version:
                self._load_text(self._path)
                self._version = version
        except (OSError, OperatorError) as error:
            _logger.warning(_UNREADABLE_MESSAGE, error)
            if self._version is not None:
                self._load_text(None)
                self._version = None


def read_lines(paths: Iterable[Path]) -> Iterator[str]:
    """Yield each line of the UTF-8 files `paths`, without its line break.

    A damaged line, as an interrupted append leaves it, is logged and yielded as an empty one.
    """
    for path in paths:
        with path.open(encoding="utf-8-sig", errors="surrogateescape") as file:
            lines = iter(functools.partial(file.readline, MAXIMUM_LINE_LENGTH), "")
            yield from _clear_damaged_lines(path, lines)


def _clear_damaged_lines(path: Path, lines: Iterable[str]) -> Iterator[str]:
    causes: list[str] = []  # of the first damaged lines
    damaged_count = intact_count = 0
    for number, line in enumerate(lines, 1):
        if len(line) == MAXIMUM_LINE_LENGTH:
            raise OperatorError(
                f"{path} has a line of {MAXIMUM_LINE_LENGTH} characters or more; "
                "expected one message per line"
            )
        if damage := _DAMAGE_PATTERN.search(line):
            damaged_count += 1
            if damaged_count <= MAXIMUM_DAMAGED_LINE_COUNT:
                causes.append(_describe_damage(path, number, damage[0]))
            yield ""
        else:
            intact_count += not line.isspace()
            yield line.removesuffix("\n")
    is_frequent = 100 * damaged_count > MAXIMUM_DAMAGED_PERCENT * (damaged_count + intact_count)
    if damaged_count > intact_count or (is_frequent and damaged_count > len(causes)):
        raise OperatorError(f"{causes[0]}; {damaged_count} lines are unusable, so save it as UTF-8")
    for cause in causes:
        _logger.warning("%s; that line is skipped", cause)
    if damaged_count > len(causes):
        _logger.warning("%s has %d more such lines", path, damaged_count - len(causes))


def _describe_damage(path: Path, line_number: int, character: str) -> str:
    if character == "\0":
        return f"{path} contains NUL bytes in line {line_number}"
    return f"{path} is not UTF-8 text (byte {ord(character) & 0xFF:#04x} in line {line_number})"
