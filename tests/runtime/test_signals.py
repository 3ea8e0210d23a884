import signal
import subprocess
import sys

import pytest

from tallynet.runtime.signals import defer_interruption
from tests.cluster.support import HANG_TIMEOUT_SECONDS

PROGRAM = """
import contextlib, signal, threading, time, weakref
from tallynet.runtime.signals import REPEAT_INTERVAL_SECONDS, interrupt_until_exit
from tallynet.runtime.signals import interrupt_on_termination

with contextlib.suppress(KeyboardInterrupt), interrupt_until_exit():
    try:
        {statement}
        threading.Event().wait({timeout})
        print("ignored")
    finally:
        time.sleep(2.5 * REPEAT_INTERVAL_SECONDS)
        print("cleaned up")
"""


@pytest.mark.parametrize(
    "statement",
    [
        "weakref.finalize(set(), signal.raise_signal, signal.SIGTERM)",
        "with contextlib.suppress(BaseException): signal.raise_signal(signal.SIGTERM)",
        "with interrupt_on_termination(): weakref.finalize(set(), signal.raise_signal, 15)",
    ],
)
def test_signal_whose_exception_is_discarded_ends_the_command_after_its_cleanup(statement):
    program = PROGRAM.format(statement=statement, timeout=HANG_TIMEOUT_SECONDS)
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "cleaned up\n"


def test_deferred_signal_is_delivered_although_the_block_raises():
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt), defer_interruption():
            signal.raise_signal(signal.SIGINT)
            raise OSError
    finally:
        signal.signal(signal.SIGINT, previous_handler)


def test_sigterm_ends_a_forked_child_even_during_its_fork_hooks():
    """api-170"""
    program = """
import os, signal
os.register_at_fork(after_in_child=lambda: signal.raise_signal(signal.SIGTERM))
from tallynet.runtime.signals import interrupt_on_termination

with interrupt_on_termination():
    if os.fork() == 0:
        os._exit(0)
    print(os.waitstatus_to_exitcode(os.wait()[1]))
    try:
        signal.raise_signal(signal.SIGTERM)
    except KeyboardInterrupt:
        print("interrupted")
"""
    output = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert output == f"{-signal.SIGTERM}\ninterrupted\n"
