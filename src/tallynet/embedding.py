"""A peer that runs inside the caller's process, and therefore never outlives it."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import Future
from pathlib import Path
from typing import Self

import uvloop

from tallynet.client import Client, PeerStatus, PeerUnreachableError
from tallynet.errors import OperatorError
from tallynet.runtime.directory import load_peer_directory, lock_peer_directory
from tallynet.runtime.logs import adapt_thread_logs, log_exception, log_info
from tallynet.runtime.service import serve_until_cancelled

READINESS_POLL_SECONDS = 0.05


class EmbeddedPeer:
    """Runs the peer of `peer_directory` in a daemon thread with its own event loop.

    Any thread may call any method. The peer installs no signal handler and no log handler, and
    changes no environment variable or resource limit. As a context manager, it starts and stops.
    """

    def __init__(self, peer_directory: str | Path) -> None:
        self._path = Path(peer_directory).absolute()  # the application may change its directory
        self.client = Client.from_peer_directory(self._path)
        self._lock = threading.Lock()
        self._thread: _PeerThread | None = None

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def is_running(self) -> bool:
        return (thread := self._thread) is not None and thread.is_alive()

    def start(self) -> None:
        """Return once `client` gets answers. Do nothing if the peer is running.

        Raises `OperatorError` if the directory is invalid or in use, or if a port is taken.
        """
        with self._lock:
            if self.is_running:
                return
            self._thread = thread = _PeerThread(self._path)
            try:
                thread.start()
                thread.started.result()
            except BaseException:
                self._stop_thread()
                raise

    def wait_until_ready(self, timeout: float = 60.0) -> PeerStatus:
        """Return the status once the peer has caught up, which needs a quorum of other peers.

        Raises `OperatorError` with the cause after `timeout` seconds, or if the peer has ended.
        """
        deadline, reason = time.monotonic() + timeout, "its API does not answer"
        while self.is_running:
            # The API is closed for a moment while the peer replaces a damaged database.
            with contextlib.suppress(PeerUnreachableError):
                if (status := self.client.get_status()).state == "ready":
                    return status
                reason = status.progress.reason
            if time.monotonic() >= deadline:
                raise OperatorError(f"the peer is not ready after {timeout:g} s: {reason}")
            time.sleep(READINESS_POLL_SECONDS)
        self.stop()
        raise OperatorError(f"the peer in {self._path} is not running")

    def stop(self) -> None:
        """Return once the ports and the directory are free. The peer can then be started again.

        Raises `OperatorError` if an error had ended the peer before this call.
        """
        with self._lock:
            error = self._stop_thread()
        if error is not None:
            raise OperatorError(f"the peer in {self._path} has failed: {error!r}") from error

    def _stop_thread(self) -> Exception | None:
        thread, self._thread = self._thread, None
        if thread is None:
            return None
        thread.stop_request.set_result(None)
        thread.join()
        return thread.error


class _PeerThread(threading.Thread):
    """One run of a peer. An exit of the process during it is a crash, which loses nothing."""

    def __init__(self, path: Path) -> None:
        super().__init__(name="tallynet", daemon=True)
        self.started: Future[None] = Future()
        self.stop_request: Future[None] = Future()
        self.error: Exception | None = None  # if it occurred after the start
        self._directory = load_peer_directory(path)

    def run(self) -> None:
        with adapt_thread_logs(self._directory.config.member.index):
            try:
                with lock_peer_directory(self._directory.path):
                    uvloop.run(self._serve_until_stop_request())
                log_info("stopped")
            except Exception as error:
                if self.started.done():
                    self.error = error
                    log_exception("internal_error", error)
                else:
                    self.started.set_exception(error)

    async def _serve_until_stop_request(self) -> None:
        task = asyncio.create_task(serve_until_cancelled(self._directory, self._report_start))
        asyncio.wrap_future(self.stop_request).add_done_callback(lambda _: task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def _report_start(self) -> None:
        if not self.started.done():
            self.started.set_result(None)
