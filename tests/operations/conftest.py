import contextlib

import pytest

from tests.gateway.processes import create_network
from tests.operations.restorable_network import RestorableNetwork
from tests.runtime.conftest import prepare_network

__all__ = ["prepare_network"]


@pytest.fixture
def start_network(tmp_path):
    with contextlib.ExitStack() as resources:

        def start(server_count, phone_count=0, **settings):
            settings["straggler_timeout_seconds"] = 1.0
            context = create_network(tmp_path / "network", server_count, phone_count, **settings)
            network = resources.enter_context(context)
            network.start_servers(network.servers)
            return RestorableNetwork(network, tmp_path / "backups")

        yield start
