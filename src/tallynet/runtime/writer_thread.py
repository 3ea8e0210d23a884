"""The thread that runs the blocking commits."""

import asyncio
import queue
import threading
from collections.abc import Callable

_Job = tuple[Callable[[], None], Callable[[Exception | None], None]]


class WriterThread:
    """Unlike `run_in_executor`, it creates no futures, which were a quarter of a commit's CPU time.

    journal/decisions/runtime-cost.md has the measurements.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run_jobs, name="storage")
        self._thread.start()

    def submit_job(
        self, function: Callable[[], None], on_done: Callable[[Exception | None], None]
    ) -> None:
        """Call `function` in the thread, then `on_done` with its exception in the event loop."""
        self._jobs.put((function, on_done))

    def close(self) -> None:
        """Wait until the submitted functions have returned."""
        self._jobs.put(None)
        self._thread.join()

    def _run_jobs(self) -> None:
        for function, on_done in iter(self._jobs.get, None):
            try:
                function()
            except Exception as error:
                self._loop.call_soon_threadsafe(on_done, error)
            else:
                self._loop.call_soon_threadsafe(on_done, None)
