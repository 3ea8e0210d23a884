"""`EmbeddedPeer` with other threads, signal handlers and forks of its application."""

import contextlib
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tallynet import embedding
from tallynet.errors import OperatorError
from tests.cluster.support import HANG_TIMEOUT_SECONDS, PROBE_COUNT

PREAMBLE = """
import faulthandler, logging, os, signal, sys, threading
from tallynet import embedding
faulthandler.dump_traceback_later(60, exit=True)
peer, *others = map(embedding.EmbeddedPeer, sys.argv[1:])
"""


@pytest.fixture
def run_application(create_stopped_cluster):
    def run_program(program, peer_count=1):
        cluster = create_stopped_cluster(peer_count)
        paths = map(cluster.get_peer_directory, cluster.peers)
        command = [sys.executable, "-c", PREAMBLE + program, *paths]
        return subprocess.check_output(command, text=True, timeout=HANG_TIMEOUT_SECONDS)

    return run_program


def test_tally_is_read_after_the_main_thread_has_returned(run_application):
    program = f"""
def read_tally():
    threading.main_thread().join()
    with peer:
        peer.client.submit_vote(1, [1] * {PROBE_COUNT})
        peer.client.submit_removals([])
        print(peer.client.get_tally(1).voter_count, peer.is_running)
threading.Thread(target=read_tally).start()
"""
    assert run_application(program) == "1 True\n"


def test_signal_handler_stops_a_peer_that_is_starting(run_application):
    program = """
from tallynet import service_selection
serve = service_selection.serve_until_cancelled
def signal_and_serve(directory, _):
    signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
    return serve(directory)  # it reports no start, so the signal interrupts `start`
service_selection.serve_until_cancelled = signal_and_serve
signal.signal(signal.SIGTERM, lambda *_: peer.stop())
peer.start()
print(peer.is_running)
service_selection.serve_until_cancelled = serve
with peer:
    print(peer.wait_until_ready().state)
"""
    assert run_application(program) == "False\nready\n"


def test_signal_handler_stops_the_peer_during_a_logging_call(run_application):
    program = """
class Handler(logging.Handler):
    def emit(self, record):  # it holds the handler's lock
        if record.msg == "application":
            signal.raise_signal(signal.SIGTERM)
logging.basicConfig(level=logging.INFO, handlers=[Handler()])
signal.signal(signal.SIGTERM, lambda *_: peer.stop())
peer.start()
logging.info("application")
print(peer.is_running)
"""
    assert run_application(program) == "False\n"


def test_forked_child_exits_normally_and_leaves_the_peers_running(run_application):
    program = """
with peer, others[0]:
    peer.wait_until_ready()
    faulthandler.cancel_dump_traceback_later()  # a child would wait for its thread
    if (pid := os.fork()) == 0:
        sys.exit()
    print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), peer.wait_until_ready().state)
"""
    assert run_application(program, peer_count=2) == "0 ready\n"


def test_wait_does_not_stop_a_peer_that_another_thread_starts(create_stopped_cluster, monkeypatch):
    cluster = create_stopped_cluster(1)
    peer = embedding.EmbeddedPeer(cluster.get_peer_directory(cluster.peers[0]))
    is_loading, has_waited = threading.Event(), threading.Event()
    load_peer_directory = embedding.load_peer_directory

    def load_slowly(path):
        is_loading.set()
        has_waited.wait(1)
        return load_peer_directory(path)

    monkeypatch.setattr(embedding, "load_peer_directory", load_slowly)
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        stack.callback(peer.stop)
        start = executor.submit(peer.start)
        is_loading.wait()
        with pytest.raises(OperatorError):
            peer.wait_until_ready(0)
        has_waited.set()
        start.result()
        assert peer.wait_until_ready(HANG_TIMEOUT_SECONDS).state == "ready"
