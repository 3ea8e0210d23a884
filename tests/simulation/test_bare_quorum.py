"""A large fleet in which only the quorum is left."""

import pytest

from tallynet.simulation.runner import run_seed


@pytest.mark.xfail(strict=True, reason="hang-133: the round takes 184 s; its limit is 150 s")
def test_round_of_a_bare_quorum_of_256_peers_meets_the_liveness_limit():
    assert run_seed(1305609).failure is None
