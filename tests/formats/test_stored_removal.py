"""An upgrade in the middle of a server's removal loses no round, no vote and no stored removal."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.cluster.support import run_command, wait_until
from tests.formats.networks import (
    REMOVAL_ANSWERS_NAME,
    REMOVAL_ARCHIVE_NAME,
    check_repeated_votes,
    check_responses,
    run_network,
)
from tests.formats.stamps import restamp_peers

ARCHIVE_PATHS = sorted(Path(__file__).parent.glob(f"version_*/{REMOVAL_ARCHIVE_NAME}"))


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.parent.name)
def test_removal_in_progress_is_completed_after_an_upgrade(archive_path, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path, filter="data")
    restamp_peers(tmp_path)
    answers = json.loads(archive_path.with_name(REMOVAL_ANSWERS_NAME).read_text())
    indices, leaving_peer = answers["peers"], answers["leaving_peer"]
    open_round = answers["last_final_round"] + 1
    voters = {item["peer"] for item in answers["acknowledgements"] if item["round"] == open_round}
    with run_network(tmp_path / "removal", indices) as network:
        check_responses(network, answers)
        network.submit_votes(open_round, sorted(set(indices) - voters))
        assert network.request_answer(1, f"/v1/rounds/{open_round}")["participants"] == indices
        check_repeated_votes(network, answers, first_round=open_round)
        client = network.create_client(1)
        pending = client.get_status().pending_removals
        assert (pending is not None) == answers["is_removal_stored"]
        if pending is not None:
            assert (pending.count, pending.state) == (1, "blocked")
            assert "`tallynet membership submit` again" in pending.reason

        removals_path = network.directory / "removals.json"
        run_command("membership", "submit", network.get_peer_directory(1), removals_path)
        wait_until(lambda: client.get_status().pending_removals is None)
        assert leaving_peer in client.get_members().removed
        run_command("cluster", "stop", network.directory, f"--peer={leaving_peer}")
        check_responses(network, answers | {"peers": sorted(set(indices) - {leaving_peer})})
