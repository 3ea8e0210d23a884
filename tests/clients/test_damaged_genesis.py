"""A visiting phone's `genesis.msgpack` is damaged before its state has stored a receipt."""

import numpy as np
import pytest

from tests.cluster.support import generate_vote, run_command
from tests.gateway.processes import create_network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="devices-5: no gateway serves it")
def test_first_visit_votes_with_a_damaged_genesis(tmp_path):
    with create_network(tmp_path / "network", 3, 1) as network:
        network.start_servers(network.servers)
        np.save(vote_path := tmp_path / "vote.npy", generate_vote(1, 3))
        content = bytearray((path := network.get_path(3) / "genesis.msgpack").read_bytes())
        content[0] ^= 1
        path.write_bytes(content)

        assert "acknowledged" in run_command("visit", network.get_path(3), "--vote", 1, vote_path)
