"""Tasks that nothing awaits, and threads that nothing joins."""

import asyncio
import concurrent.futures
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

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

    def run_function() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)

    threading.Thread(target=run_function, name="worker", daemon=True).start()
    return await asyncio.wrap_future(future)


def _raise_task_exception(task: asyncio.Task[None]) -> None:
    if not task.cancelled():
        task.result()
