"""Tasks that nothing awaits."""

import asyncio
from collections.abc import Coroutine
from typing import Any


def start_background_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """An exception of `coroutine` reaches the loop's exception handler at once.

    The caller must keep the task, because the loop has only a weak reference to it.
    """
    task = asyncio.get_running_loop().create_task(coroutine)
    task.add_done_callback(_raise_task_exception)
    return task


def _raise_task_exception(task: asyncio.Task[None]) -> None:
    if not task.cancelled():
        task.result()
