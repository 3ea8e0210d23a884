"""Every release continues the networks and learners of all earlier ones. Never change one."""

import json
import tarfile
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest

from tallynet.learning import TrainingLoop
from tallynet.phone.interface import Outcome
from tests.cluster.support import read_state, run_command, wait_until
from tests.formats import learners
from tests.formats.networks import (
    ANSWERS_NAME,
    ARCHIVE_NAME,
    check_repeated_votes,
    check_responses,
    compute_vote,
    run_network,
)
from tests.formats.stamps import restamp_peers

VERSION_DIRECTORIES = sorted(Path(__file__).parent.glob("version_*"))


@pytest.fixture(params=VERSION_DIRECTORIES, ids=lambda path: path.name)
def answers(request, tmp_path):
    """What the release answered. Its files are in `tmp_path`."""
    with tarfile.open(request.param / ARCHIVE_NAME) as archive:
        archive.extractall(tmp_path, filter="data")
    restamp_peers(tmp_path)
    return json.loads((request.param / ANSWERS_NAME).read_text())


def check_checkpoint(network, answers, path):
    learner, task = learners.create_feature_learner(path.stem), learners.create_feature_task()
    loop = TrainingLoop(learner, task, network.create_client(0), path)
    assert loop.completed_round == answers["last_final_round"]
    assert learner.predict_classes(learners.PROBES).tolist() == answers["predictions"][path.stem]


def test_network_serves_its_rounds_and_finishes_the_open_one(answers, tmp_path):
    answers = answers["cells"]
    indices, open_round = answers["peers"], answers["last_final_round"] + 1
    voters = {item["peer"] for item in answers["acknowledgements"] if item["round"] == open_round}
    with run_network(tmp_path / "cells", indices) as network:
        check_responses(network, answers)
        check_checkpoint(network, answers, tmp_path / "learners" / "sklearn.npz")
        if find_spec("torch"):  # in this test, because starting the network is most of the cost
            check_checkpoint(network, answers, tmp_path / "learners" / "torch.npz")

        network.submit_votes(open_round, sorted(set(indices) - voters))
        record = network.request_answer(0, f"/v1/rounds/{open_round}")
        assert record["participants"] == sorted(voters | set(indices))
        (votes_directory := tmp_path / "votes").mkdir()
        for index in record["participants"]:
            np.save(votes_directory / f"{index}.npy", compute_vote(open_round, index))
        run_command("audit", network.directory, f"--round={open_round}", "--votes", votes_directory)
        check_repeated_votes(network, answers, first_round=open_round - 2)


@pytest.mark.parametrize("directory", VERSION_DIRECTORIES, ids=lambda path: path.name)
def test_backup_counts_as_wiped_and_a_recovery_keeps_its_rounds(directory, tmp_path):
    """disk-52: without `restamp_peers`, the unpacked files are a restore on another host."""
    with tarfile.open(directory / ARCHIVE_NAME) as archive:
        archive.extractall(tmp_path, filter="data")
    answers = json.loads((directory / ANSWERS_NAME).read_text())["text"]
    with run_network(tmp_path / "text", []) as network:
        run_command("cluster", "start", network.directory, "--no-wait")
        clients = list(map(network.create_client, answers["peers"]))
        wait_until(lambda: all(map(read_state, clients)))
        wait_until(lambda: all("restored from" in c.get_status().progress.reason for c in clients))
        option = f"--after-round={clients[0].get_status().last_final_round}"
        run_command("cluster", "recover", network.directory, network.get_peer_directory(0), option)
        wait_until(lambda: set(map(read_state, clients)) == {"ready"})
        labels = {path: item for path, item in answers["responses"].items() if "/labels" in path}
        assert labels
        check_responses(network, answers | {"responses": labels})


def test_accepted_proposal_is_decided_and_learners_resume(answers, tmp_path):
    answers = answers["text"]
    last_round = answers["last_final_round"]
    with run_network(tmp_path / "text", answers["peers"]) as network:
        check_responses(network, answers)
        for index in (0, 1):
            options = learners.list_learner_options(tmp_path / "learners", "bridge", index)
            peer_directory = network.get_peer_directory(index)
            output = run_command("learn", "train", peer_directory, *options, "--rounds", last_round)
            rounds = [line.split(":")[0] for line in output.splitlines() if "peers voted" in line]
            assert rounds == [f"round {last_round}"]


def check_upgraded_phone(network, answers, index):
    """It has a vote in the open round."""
    directory, own_answers = network.get_peer_directory(index), answers | {"peers": [index]}
    assert network.run_visit(3, index) is Outcome.VOTED
    network.start_peers([index])
    check_responses(network, own_answers)
    check_repeated_votes(network, own_answers, first_round=1)
    other_vote = compute_vote(3, index + 1)
    assert network.request_answer(index, "/v1/rounds/3/vote", other_vote)["code"] == "already_voted"
    run_command("cluster", "stop", directory)


@pytest.mark.parametrize("answers", VERSION_DIRECTORIES[2:], ids=lambda p: p.name, indirect=True)
def test_sleeping_network_keeps_its_votes_and_its_target(answers, tmp_path):
    answers = answers["sleep"]
    with run_network(tmp_path / "sleep", answers["peers"], has_phones=True) as network:
        check_responses(network, answers)
        members = network.create_client(0).get_members().members
        assert [member.intermittent for member in members] == 3 * [False] + 7 * [True]
        network.register_phones((3, 7, 8, 9))  # 4 does so while the round is unconfirmed
        check_upgraded_phone(network, answers, 9)
        for index in (9, 3, 7, 8):  # 9 has voted already; the quorum is 6, and the target 8
            network.visit_peer(3, index)
        network.confirm_round(3, (3, 4, 7))

        record = network.request_answer(0, "/v1/rounds/3")
        assert (record["attempt"], record["participants"]) == (1, [0, 1, 2, 3, 4, 7, 8, 9])


@pytest.mark.parametrize("answers", VERSION_DIRECTORIES[6:], ids=lambda p: p.name, indirect=True)
def test_gateway_network_keeps_a_receipt_and_its_expired_phone_returns(answers, tmp_path):
    answers = answers["gateways"]
    open_round = answers["last_final_round"] + 1
    with run_network(tmp_path / "gateways", answers["peers"]) as network:
        check_responses(network, answers)
        assert network.create_client(0).get_status().registered_count == 6
        wait_until(lambda: network.run_visit(open_round, 6) is Outcome.VOTED)
        network.submit_votes(open_round, [0, 1])
        network.finish_round_by_visits(open_round, [4, 6])

        record = network.request_answer(0, f"/v1/rounds/{open_round}")
        assert (record["registered_count"], record["participants"]) == (7, [0, 1, 3, 4, 6])


def test_text_checkpoints_predict_the_same_words(answers, tmp_path):
    for task_name, predictions in answers["text"]["predictions"].items():
        for index in (0, 1, 2):
            contexts = learners.CONTEXTS[: len(predictions[index])]
            actual_words = learners.predict_words(tmp_path / "learners", task_name, index, contexts)
            assert actual_words == predictions[index], (task_name, index)


def test_enrollment_continues(answers, tmp_path):
    directory = tmp_path / "cells"
    output = run_command(
        "membership", "install", directory / "signed", directory / "certificates.json"
    )
    genesis_digest = answers["cells"]["responses"]["/v1/genesis"]["sha256"]
    assert f"peer 25 of network {genesis_digest}" in output

    run_command("membership", "request", tmp_path / "new", "--outbound-only")
    arguments = [directory, tmp_path / "new" / "request.json", "--output", tmp_path / "new.json"]
    assert "peer 26: " in run_command("membership", "sign", *arguments)
