"""An idle peer notices that its `state/` is gone."""

import contextlib
import shutil
import time

import pytest

from tests.cluster.support import wait_until
from tests.runtime.processes import WAIT, run_round, start_peers


@pytest.mark.parametrize("is_status_read", [True, False])
def test_idle_peer_refills_a_deleted_state_directory(prepare_network, is_status_read):
    _, peers = prepare_network(3)
    start_peers(peers)
    labels, peer = run_round(peers, 1), peers[0]
    time.sleep(3)  # until the commits that follow a decision have ended
    shutil.rmtree(state_path := peer.path / "state", ignore_errors=True)
    if state_path.exists():  # a late commit, such as a fold's, has added a file meanwhile
        shutil.rmtree(state_path)
    if is_status_read:
        with contextlib.suppress(ConnectionError):
            status = peer.get_status()
            assert (status["state"], status["first_missing_round"]) == ("catching_up", 1)
    wait_until(lambda: peer.has_logged("database_missing"))
    peer.wait_for_state()
    assert peer.get_resource(f"/v1/rounds/1/labels{WAIT}").body == labels
