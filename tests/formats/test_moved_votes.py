"""An upgrade keeps the votes that format 6 has moved away from their first holders."""

import json
import tarfile
from pathlib import Path

import numpy as np
import pytest

from tests.cluster.support import run_command, wait_until
from tests.formats.networks import (
    MOVED_ANSWERS_NAME,
    MOVED_ARCHIVE_NAME,
    check_responses,
    compute_vote,
    run_network,
)
from tests.formats.stamps import restamp_peers

DIRECTORY = Path(__file__).with_name("version_6")


@pytest.fixture
def answers(tmp_path):
    with tarfile.open(DIRECTORY / MOVED_ARCHIVE_NAME) as archive:
        archive.extractall(tmp_path, filter="data")
    restamp_peers(tmp_path)
    return json.loads((DIRECTORY / MOVED_ANSWERS_NAME).read_text())


def test_votes_of_aborted_attempts_count_without_their_voters(answers, tmp_path):
    answers = answers["aborted"]
    servers, offline_voters = answers["peers"], [7, 8, 9, 10]
    with run_network(tmp_path / "aborted", servers, has_phones=True) as network:
        check_responses(network, answers)
        network.submit_votes(3, servers)
        network.confirm_round(3, (11, 12, 13))

        record = network.request_answer(0, "/v1/rounds/3")
        assert record["participants"] == servers + offline_voters
        assert [item["attempt"] for item in record["aborted_attempts"]][:2] == [1, 2]
        (votes_directory := tmp_path / "votes").mkdir()
        for index in record["participants"]:
            np.save(votes_directory / f"{index}.npy", compute_vote(3, index))
        peer_directory = network.get_peer_directory(0)
        run_command("audit", peer_directory, "--round=3", "--votes", votes_directory)


def test_tallies_that_only_repairers_hold_survive_the_upgrade_and_two_lost_servers(
    answers, tmp_path
):
    answers = answers["repaired"]
    with run_network(tmp_path / "repaired", answers["peers"]) as network:
        check_responses(network, answers)
        clients = list(map(network.create_client, answers["peers"]))
        wait_until(lambda: all(c.get_status().first_missing_round is None for c in clients))
        for index in answers["peers"][:2]:
            run_command("cluster", "stop", network.get_peer_directory(index))
        check_responses(network, answers | {"peers": answers["peers"][2:]})
