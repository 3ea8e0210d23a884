"""Make sure that a signal cannot leave processes or partial files behind."""

import contextlib
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

REPEAT_INTERVAL_SECONDS = 0.5
_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_received_signals: list[int] = []  # since the last call of `interrupt_on_termination`
_replaced_handlers: list[tuple[int, Any]] = []  # with their signal numbers, the outermost first
_fork_state = threading.local()


def interrupt_on_termination() -> contextlib.AbstractContextManager[None]:
    """Raise KeyboardInterrupt on SIGTERM and SIGHUP too, so that clean-up code runs.

    Further signals have no effect while that code runs. Without a handler, process 1 of a container
    would also ignore SIGTERM.
    """

    def is_replaceable(handler: object) -> bool:
        return not _is_own_handler(handler) and handler not in (signal.SIG_IGN, None)

    _received_signals.clear()
    return _replace_handlers(_raise_interrupt, is_replaceable)


@contextlib.contextmanager
def interrupt_until_exit() -> Iterator[None]:
    """Like `interrupt_on_termination`, but repeat a signal, since its exception can be discarded.

    It is for blocks that never continue after a KeyboardInterrupt on purpose.
    """
    has_exited, thread_id = threading.Event(), threading.get_ident()

    def repeat_signal(signal_number: int) -> None:
        while not has_exited.wait(REPEAT_INTERVAL_SECONDS):
            if signal.getsignal(signal_number) in (handle_signal, _raise_interrupt):
                signal.pthread_kill(thread_id, signal_number)

    def handle_signal(signal_number: int, frame: FrameType | None) -> None:
        if not was_interrupted():
            threading.Thread(target=repeat_signal, args=[signal_number], daemon=True).start()
        _raise_interrupt(signal_number, frame)

    with interrupt_on_termination(), _replace_handlers(handle_signal, callable):
        try:
            yield
        finally:
            has_exited.set()


def was_interrupted() -> bool:
    """Python discards a KeyboardInterrupt that is raised in a finalizer or a weakref's callback."""
    return bool(_received_signals)


@contextlib.contextmanager
def defer_interruption() -> Iterator[None]:
    """Deliver a signal that arrives during the block only after the block.

    Only Python's handlers are deferred: a native one can look like `SIG_DFL`, and would be lost.
    """
    received: list[int] = []
    try:
        with _replace_handlers(lambda number, frame: received.append(number), callable):
            yield
    finally:
        if received:
            signal.raise_signal(received[0])


def _raise_interrupt(signal_number: int, frame: FrameType | None) -> None:
    _received_signals.append(signal_number)
    error = sys.exception()
    while error is not None and not isinstance(error, KeyboardInterrupt):
        error = error.__context__
    if error is None:
        raise KeyboardInterrupt


@contextlib.contextmanager
def _replace_handlers(
    handler: Callable[[int, FrameType | None], object], is_replaceable: Callable[[object], bool]
) -> Iterator[None]:
    """Ignored signals, as under `nohup`, stay ignored. Only the main thread receives signals.

    The handler of a native host application is None, and stays, since Python cannot restore it.
    """
    with contextlib.ExitStack() as stack:
        if threading.current_thread() is threading.main_thread():
            for number in _SIGNALS:
                if is_replaceable(previous_handler := signal.getsignal(number)):
                    _replaced_handlers.append((number, previous_handler))
                    stack.callback(_replaced_handlers.pop)
                    stack.callback(signal.signal, number, signal.signal(number, handler))
        yield


def _is_own_handler(handler: object) -> bool:
    return getattr(handler, "__module__", None) == __name__


def _block_signals() -> None:
    """Python discards a handled signal that reaches a child before its fork hooks have run."""
    _fork_state.mask = signal.pthread_sigmask(
        signal.SIG_BLOCK, _SIGNALS if _replaced_handlers else ()
    )


def _restore_signal_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _fork_state.mask)


def _restore_child_handlers() -> None:
    """A forked child has no clean-up to run, and `multiprocessing` relies on SIGTERM to end it."""
    for number, handler in reversed(_replaced_handlers):
        if _is_own_handler(signal.getsignal(number)):
            signal.signal(number, handler)
    _restore_signal_mask()


os.register_at_fork(
    before=_block_signals,
    after_in_parent=_restore_signal_mask,
    after_in_child=_restore_child_handlers,
)
