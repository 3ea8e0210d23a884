"""A peer that runs inside the caller's process, and therefore never outlives it."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Self

import uvloop

from tallynet.client import Client, PeerStatus, PeerUnreachableError
from tallynet.errors import OperatorError
from tallynet.runtime.directory import PeerDirectory, load_peer_directory, lock_peer_directory
from tallynet.runtime.event_loop import EventLoop
from tallynet.runtime.logs import adapt_thread_logs, log_exception, log_info
from tallynet.service_selection import select_service

READINESS_POLL_SECONDS = 0.05
THREAD_POLL_SECONDS = 0.002


class EmbeddedPeer:
    """Runs the peer of `peer_directory` in a daemon thread with its own event loop.

    Any thread or signal handler may call any method. The peer installs no signal handler and no log
    handler, and changes no environment variable or resource limit. As a context manager, it starts
    and stops.
    """

    def __init__(self, peer_directory: str | Path) -> None:
        self._path = Path(peer_directory).absolute()  # the application may change its directory
        self.client = Client.from_peer_directory(self._path)
        self._start_lock = threading.RLock()  # a signal handler may acquire it again
        self._thread: _PeerThread | None = None

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def is_running(self) -> bool:
        return (thread := self._thread) is not None and thread.is_serving

    def start(self) -> None:
        """Return once `client` gets answers, or after `stop`. Do nothing if the peer is running.

        Raises `OperatorError` if the directory is invalid or in use, or if a port is taken.
        """
        with self._start_lock:
            if (thread := self._thread) is None or not thread.is_serving or thread.is_stopping:
                if thread is not None:
                    thread.stop_peer()
                self._thread = thread = _PeerThread(self._path)
                try:
                    thread.start()
                except BaseException:
                    thread.stop_peer()
                    raise
        try:
            while thread.is_serving and not thread.has_started:
                time.sleep(THREAD_POLL_SECONDS)
            if not thread.has_started and thread.error is not None:
                raise thread.error
        except BaseException:
            thread.stop_peer()
            raise

    def wait_until_ready(self, timeout: float = 60.0) -> PeerStatus:
        """Return the status once the peer has caught up, which needs a quorum of other peers.

        Raises `OperatorError` with the cause after `timeout` seconds, or if the peer has ended.
        """
        deadline, reason = time.monotonic() + timeout, "its API does not answer"
        while (thread := self._thread) is not None and thread.is_serving:
            # The API is closed for a moment while the peer replaces a damaged database.
            with contextlib.suppress(PeerUnreachableError):
                if thread.has_started:  # until then, another process may have the port
                    if (status := self.client.get_status()).state == "ready":
                        return status
                    reason = status.progress.reason
            if time.monotonic() >= deadline:
                raise OperatorError(f"the peer is not ready after {timeout:g} s: {reason}")
            time.sleep(READINESS_POLL_SECONDS)
        if thread is not None and thread.error is not None:
            raise self._build_failure(thread.error) from thread.error
        raise OperatorError(f"the peer in {self._path} is not running")

    def stop(self) -> None:
        """Return once the ports and the directory are free. The peer can then be started again.

        Raises `OperatorError`, once, if an error had ended the peer after its start.
        """
        if (thread := self._thread) is None:
            return
        thread.stop_peer()
        if thread.has_started and (error := thread.error) is not None:
            thread.error = None
            raise self._build_failure(error) from error

    def _build_failure(self, error: Exception) -> OperatorError:
        return OperatorError(f"the peer in {self._path} has failed: {error!r}")


class _PeerThread(threading.Thread):
    """One run of a peer. An exit of the process during it is a crash, which loses nothing.

    Other threads poll its attributes. A signal handler could interrupt a thread that holds the lock
    of an event or a future, and would then wait for ever for this thread, which needs that lock.
    """

    def __init__(self, path: Path) -> None:
        super().__init__(name="tallynet", daemon=True)
        self.has_started = False  # the API has begun to listen
        self.is_stopping = False
        self.error: Exception | None = None
        self._path = path
        # Each side sets its own flag before it reads the other's: `is_stopping` and `_has_begun`.
        self._has_begun = False
        self._has_ended = False
        self._wake_loop: Callable[[], object] = lambda: None

    @property
    def is_serving(self) -> bool:
        """Whether the peer holds its ports and its directory, or is about to."""
        if not self._has_begun:
            return not self.is_stopping
        return not self._has_ended and self.is_alive()  # a forked child has no such thread

    def stop_peer(self) -> None:
        self.is_stopping = True
        with contextlib.suppress(RuntimeError):  # the loop has closed
            self._wake_loop()
        while self._has_begun and self.is_alive():
            time.sleep(THREAD_POLL_SECONDS)

    def run(self) -> None:
        self._has_begun = True
        try:
            if not self.is_stopping:
                self._run_peer()
        except Exception as error:
            self.error = error
        finally:
            self._has_ended = True

    def _run_peer(self) -> None:
        directory = load_peer_directory(self._path)
        with adapt_thread_logs(directory.config.member.index):
            try:
                with lock_peer_directory(directory.path):
                    uvloop.run(self._serve_until_stop_request(directory), loop_factory=EventLoop)
            except Exception as error:
                if self.has_started:
                    log_exception("internal_error", error)
                raise
            log_info("stopped")

    async def _serve_until_stop_request(self, directory: PeerDirectory) -> None:
        loop = asyncio.get_running_loop()
        task = loop.create_task(select_service(directory)(directory, self._report_start))

        def cancel_once() -> None:
            if self.is_stopping and not task.cancelling():
                task.cancel()

        self._wake_loop = partial(loop.call_soon_threadsafe, cancel_once)
        loop.call_soon(cancel_once)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def _report_start(self) -> None:
        self.has_started = True
