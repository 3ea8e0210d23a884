"""Structured logging: one JSON object per line on stderr. No field may hold a vote or a key."""

import contextlib
import datetime
import logging
import queue
import select
import sys
import threading
from collections import Counter
from collections.abc import Iterator

import msgspec

WARNINGS_PER_EVENT_AND_MINUTE = 20
MAX_QUEUED_RECORD_COUNT = 10_000
FLUSH_TIMEOUT_SECONDS = 2.0

_logger = logging.getLogger("tallynet")


def log_info(event: str, **fields: object) -> None:
    _logger.info(event, extra={"fields": fields})


def log_warning(event: str, **fields: object) -> None:
    _logger.warning(event, extra={"fields": fields})


def log_exception(event: str, error: BaseException) -> None:
    _logger.error(event, exc_info=error)


def configure_logging(peer: int) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(peer))
    handler.addFilter(WarningRateLimit())
    handler.addFilter(_is_stderr_writable)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def _is_stderr_writable(_: logging.LogRecord) -> bool:
    """A pipe that nobody reads costs log lines, and does not block the event loop."""
    return sys.stderr is not None and bool(select.select([], [sys.stderr], [], 0)[1])


@contextlib.contextmanager
def adapt_thread_logs(peer: int) -> Iterator[None]:
    """Prepare this thread's records for the handlers of an application, which print no fields.

    Another thread calls those handlers. They can block, as while a signal handler has interrupted
    a logging call, and waits for this thread to end.
    """
    thread, rate_limit = threading.get_ident(), WarningRateLimit()
    records: queue.SimpleQueue[logging.LogRecord | None] = queue.SimpleQueue()

    def handle_records() -> None:
        for record in iter(records.get, None):
            _logger.handle(record)

    def adapt_record(record: logging.LogRecord) -> bool:
        if threading.get_ident() != thread:
            return True
        if not rate_limit.filter(record) or records.qsize() >= MAX_QUEUED_RECORD_COUNT:
            return False
        fields = (f" {name}={value!r}" for name, value in getattr(record, "fields", {}).items())
        record.msg = f"peer {peer}: {record.msg}{''.join(fields)}"
        records.put(record)
        return False

    handler_thread = threading.Thread(target=handle_records, name="logging", daemon=True)
    handler_thread.start()
    _logger.addFilter(adapt_record)
    try:
        yield
    finally:
        _logger.removeFilter(adapt_record)
        records.put(None)
        handler_thread.join(FLUSH_TIMEOUT_SECONDS)


class JsonFormatter(logging.Formatter):
    def __init__(self, peer: int) -> None:
        super().__init__()
        self._peer = peer

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC),
            "level": record.levelname.lower(),
            "peer": self._peer,
            "event": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry).decode()


class WarningRateLimit(logging.Filter):
    """Bounds the log volume that remote hosts can cause."""

    def __init__(self) -> None:
        super().__init__()
        self._minute = 0
        self._counts: Counter[object] = Counter()

    def filter(self, record: logging.LogRecord) -> bool:
        if record.levelno != logging.WARNING and "remote" not in getattr(record, "fields", ()):
            return True
        if (minute := int(record.created // 60)) != self._minute:
            self._minute = minute
            self._counts.clear()
        self._counts[record.msg] += 1
        return self._counts[record.msg] <= WARNINGS_PER_EVENT_AND_MINUTE
