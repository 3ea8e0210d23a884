"""Fixtures for tests that run real peer processes on loopback."""

import contextlib
import gc
import signal
from pathlib import Path

import pytest

from tallynet.cluster.launcher import start_cluster
from tallynet.protocol.client_requests import ClientRequests
from tallynet.protocol.services.tallying.fold_driver import FoldDriver
from tallynet.protocol.services.tallying.height_states import HeightStates
from tests.browser import open_page
from tests.cluster.support import HANG_TIMEOUT_SECONDS, create_test_cluster, reserve_ports
from tests.runtime.support import PORT_RESERVATIONS
from tests.shell import open_shell

# With the default of 700, garbage collection takes a sixth of a simulation's CPU time.
gc.set_threshold(50_000)


@pytest.hookimpl(tryfirst=True)  # before `-m` selects
def pytest_collection_modifyitems(items):
    lines = Path(__file__).with_name("slow_tests.txt").read_text().splitlines()
    prefixes = tuple(f"tests/{line}" for line in lines if not line.startswith("#"))
    for item in items:
        if item.nodeid.startswith(prefixes):
            item.add_marker(pytest.mark.slow)


def pytest_collection_finish():
    gc.freeze()  # modules and test items live until the end


@pytest.fixture(autouse=True)
def release_test_ports():
    with PORT_RESERVATIONS:
        yield


@pytest.fixture
def page():
    """A page in Chromium. A script error or a refused resource fails the test."""
    with open_page() as page:
        yield page


@pytest.fixture
def unrecorded_sums():
    """Simulated peers fold no final round, so the faults of a test hit rounds that have votes.

    The value is a function that lets the folds begin.
    """
    demand_fold = HeightStates.demand_fold

    def demand_open_fold(states, height, *arguments):
        is_open = height >= states._history.epoch.round_height
        return demand_fold(states, height, *arguments) if is_open else None

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(HeightStates, "demand_fold", demand_open_fold)
        patch.setattr(FoldDriver, "has_work", False)
        yield patch.undo


@pytest.fixture
def unreported_small_cells(monkeypatch):
    """The status ignores the size of a cell, which would mask every other cause in a small one."""
    monkeypatch.setattr(ClientRequests, "_find_small_cell_round", lambda _: None)


@pytest.fixture
def free_ports():
    """Consecutive loopback ports that no other test uses."""
    with reserve_ports() as ports:
        yield ports


@pytest.fixture
def run_script(tmp_path, free_ports):
    """A function that runs shell commands in `tmp_path` and returns their standard output."""
    with open_shell(tmp_path, free_ports) as run_shell_script:
        yield run_shell_script


@pytest.fixture(params=[signal.SIGINT, signal.SIGTERM], ids=lambda number: number.name)
def stop_signal(request):
    """A signal that stops a child process.

    A shell starts its background jobs with SIGINT ignored, and children would inherit that.
    """
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield request.param
    signal.signal(signal.SIGINT, previous_handler)


@pytest.fixture
def create_stopped_cluster(tmp_path_factory):
    """A function `(peer_count, **settings) -> Cluster`. Its peers are stopped after the test."""
    with contextlib.ExitStack() as stack:
        yield lambda peer_count=4, **settings: stack.enter_context(
            create_test_cluster(tmp_path_factory.mktemp("cluster"), peer_count, **settings)
        )


@pytest.fixture
def create_running_cluster(create_stopped_cluster):
    """Like `create_stopped_cluster`, but every peer is ready."""

    def create_and_start(peer_count=4, **settings):
        cluster = create_stopped_cluster(peer_count, **settings)
        start_cluster(cluster, timeout_seconds=HANG_TIMEOUT_SECONDS)
        return cluster

    return create_and_start
