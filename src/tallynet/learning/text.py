"""Text files, in which each line is one message."""

import functools
import logging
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

_UNREADABLE_MESSAGE = "using no private text until it is readable: %s"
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
