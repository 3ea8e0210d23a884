"""Fixtures for the tests of commands."""

import pytest

from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.processes import stop_cluster


@pytest.fixture
def work_in_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    for path in tmp_path.glob("**/peer.json"):
        stop_cluster(load_cluster(path.parent))
