"""Tasks that nothing awaits, and threads that nothing joins."""

import asyncio
import concurrent.futures
import functools
import threading
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def start_background_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """An exception of `coroutine` reaches the loop's exception handler at once.

    The caller must keep the task, because the loop has only a weak reference to it.
    """
    task = asyncio.get_running_loop().create_task(coroutine)
    task.add_done_callback(_raise_task_exception)
    return task


async def run_in_thread(function: Callable[[], _Result]) -> _Result:
    """Call `function` in a new daemon thread.

    The executor of `asyncio.to_thread` refuses work once the main thread has returned, and delays
    the exit of the process.
    """
    future = concurrent.futures.Future[_Result]()
    _start_worker([(future, function)])
    return await asyncio.wrap_future(future)


def map_in_threads(
    function: Callable[[_Item], _Result], items: Iterable[_Item], thread_count: int
) -> list[_Result]:
    """Like `ThreadPoolExecutor.map`, which refuses work once the main thread has returned."""
    calls = [
        (concurrent.futures.Future[_Result](), functools.partial(function, item)) for item in items
    ]
    pending_calls = iter(calls)  # shared by the threads
    try:
        for _ in range(min(thread_count, len(calls))):
            _start_worker(pending_calls)
        return [future.result() for future, _ in calls]
    finally:
        for future, _ in calls:
            future.cancel()


def _start_worker(
    calls: Iterable[tuple[concurrent.futures.Future[_Result], Callable[[], _Result]]],
) -> None:
    def run_calls() -> None:
        for future, function in calls:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function())
                except Exception as error:
                    future.set_exception(error)

    threading.Thread(target=run_calls, name="worker", daemon=True).start()


def _raise_task_exception(task: asyncio.Task[None]) -> None:
    if not task.cancelled():
        task.result()
