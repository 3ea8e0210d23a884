"""`tallynet visit` and `tallynet learn visit`."""

import contextlib
import shlex
import zipfile

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.learning.checkpoint import (
    move_damaged_checkpoint,
    restore_checkpoint,
    save_checkpoint,
)
from tallynet.learning.checkpoint_store import ChainMismatchError
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.text_task import read_text_task
from tallynet.learning.visiting_learner import VisitingLearner
from tallynet.phone import Application, FinalLabels, Outcome, Phone
from tallynet.phone.directory import PhoneDirectory
from tallynet.phone.hosts import BlockingHost
from tallynet.phone.label_archive import LabelArchive
from tallynet.voter_protocol.statements import Task
from tests.cluster.support import HANG_TIMEOUT_SECONDS, generate_vote, run_command, wait_until
from tests.gateway.processes import create_network


@pytest.fixture
def text_network(tmp_path, monkeypatch):
    """Three servers that do not vote and five phones, so that a round needs every phone."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "public.txt").write_text("buenos aires\nmis días\ngood morning\n")
    run_command("learn", "build", "public.txt", "--output", "shared.task")
    settings = read_text_task(tmp_path / "shared.task").create_settings()
    names = [name for name in settings.__struct_fields__ if name != "straggler_timeout_seconds"]
    fields = {name: getattr(settings, name) for name in names} | {"straggler_timeout_seconds": 0.1}
    with create_network(tmp_path / "network", 3, 5, **fields) as network:
        for index in range(3, 8):
            text = "good morning to all my friends" if index == 3 else "buenos días a todos"
            (tmp_path / f"{index}.txt").write_text(text)
        yield network


def list_model_options(index):
    return shlex.split(f"--task shared.task --text {index}.txt --checkpoint {index}.npz")


def run_learning_visit(network, index, *options, exit_code=0):
    arguments = [network.get_path(index), *list_model_options(index), *options]
    return run_command("learn", "visit", *arguments, exit_code=exit_code)


def test_phones_learn_from_each_other_in_visits(text_network):
    text_network.start_servers(text_network.servers)
    client = text_network.clients[0]

    def visit_with_all_phones():
        for index in range(3, 8):
            run_learning_visit(text_network, index)
        return client.get_status().last_final_round >= 2

    wait_until(visit_with_all_phones)
    wait_until(lambda: "after round 0" not in run_learning_visit(text_network, 3))
    assert client.get_record(2, HANG_TIMEOUT_SECONDS).participants == [3, 4, 5, 6, 7]
    assert run_command("learn", "predict", *list_model_options(3), "--top", 1, "buenos") == "días\n"
    archive = LabelArchive(text_network.get_path(3))
    labels = archive.read_labels(1)
    assert labels.decision_hash == client.get_record(1).decision_hash
    assert np.array_equal(labels.count_exponents, client.get_count_exponents(1))

    for number in range(1, archive.find_last_round() + 1):
        archive.accept_labels(archive.read_labels(number)._replace(decision_hash="other"))
    output = run_learning_visit(text_network, 3, exit_code=1)
    assert "has another decision on this phone" in output


@pytest.mark.parametrize("name", ["ticket.bin", "state/phone.bin", "3.npz"])
def test_learning_visit_continues_after_a_flipped_bit(text_network, tmp_path, name):
    """devices-5. The ticket is damaged before a state has a copy of it."""
    text_network.start_servers(text_network.servers)
    if name != "ticket.bin":
        assert "acknowledged" in run_learning_visit(text_network, 3)
    path = tmp_path / name if name == "3.npz" else text_network.get_path(3) / name
    content = bytearray(path.read_bytes())
    content[43 if name == "ticket.bin" else len(content) // 4] ^= 1  # 43: in its `voter`
    path.write_bytes(content)

    output = run_learning_visit(text_network, 3)

    assert ("acknowledged" in output) == (name != "state/phone.bin")
    assert path.read_bytes() != content


@pytest.mark.parametrize("name", ["peer.json", "genesis.msgpack"])
def test_learning_visit_votes_with_a_damaged_file_of_a_peer(text_network, name):
    text_network.start_servers(text_network.servers)
    run_learning_visit(text_network, 3)
    content = bytearray((path := text_network.get_path(3) / name).read_bytes())
    content[0] ^= 1
    path.write_bytes(content)

    assert "acknowledged" in run_learning_visit(text_network, 3)


@pytest.mark.parametrize("has_ticket", [False, True])
def test_learning_visit_votes_with_a_damaged_genesis_that_decodes(text_network, has_ticket):
    """devices-5."""
    text_network.start_servers(text_network.servers)
    if not has_ticket:
        (text_network.get_path(3) / "ticket.bin").unlink()
    run_learning_visit(text_network, 3)
    content = bytearray((path := text_network.get_path(3) / "genesis.msgpack").read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)

    assert "acknowledged" in run_learning_visit(text_network, 3)


def test_phone_without_a_ticket_enrolls_again_with_a_damaged_genesis(text_network):
    """retest8-7. A visit calls `register_signing_key` when the phone has expired."""
    text_network.start_servers(text_network.servers)
    ((directory := text_network.get_path(3)) / "ticket.bin").unlink()
    wait_until(lambda: "acknowledged" in run_learning_visit(text_network, 3))
    (path := directory / "genesis.msgpack").write_bytes(path.read_bytes()[:-9])

    with contextlib.closing(BlockingHost(PhoneDirectory(directory))) as host:
        host.run_coroutine(host.register_signing_key())


def test_learning_visit_keeps_a_file_that_is_no_checkpoint(text_network, tmp_path):
    np.savez(path := tmp_path / "3.npz", values=np.arange(3))
    content = path.read_bytes()

    assert "not a readable checkpoint" in run_learning_visit(text_network, 3, exit_code=1)
    assert path.read_bytes() == content


@pytest.mark.parametrize("kind", ["encrypted_archive", "truncated_archive", "text"])
def test_unreadable_file_of_another_program_is_not_taken_for_a_damaged_checkpoint(tmp_path, kind):
    """phones-1."""
    with zipfile.ZipFile(path := tmp_path / "letters.zip", "w") as archive:
        archive.writestr("state.txt", "a letter")
        archive.filelist[0].flag_bits |= kind == "encrypted_archive"
    contents = {"truncated_archive": path.read_bytes()[:-1], "text": b"PKI notes"}
    path.write_bytes(content := contents.get(kind, path.read_bytes()))

    move_damaged_checkpoint(path)

    assert path.read_bytes() == content


def test_checkpoint_is_moved_after_damage_to_either_end(text_network, tmp_path):
    run_learning_visit(text_network, 3, "--deadline", 0.1, exit_code=1)
    content = (path := tmp_path / "3.npz").read_bytes()
    for damaged in (content[:200], bytes(100) + content[100:]):
        path.write_bytes(damaged)
        move_damaged_checkpoint(path)
        assert not path.exists()


@pytest.mark.parametrize("is_empty", [False, True])
def test_checkpoint_with_hidden_members_or_no_content_is_moved(text_network, tmp_path, is_empty):
    """retest8-6."""
    run_learning_visit(text_network, 3, "--deadline", 0.1, exit_code=1)
    content = bytearray((path := tmp_path / "3.npz").read_bytes())
    content[content.index(b"PK\1\2") + 33] ^= 64  # the first member's comment length
    path.write_bytes(b"" if is_empty else content)

    move_damaged_checkpoint(path)

    assert not path.exists()


def test_visit_names_the_labels_that_it_stores_once(tmp_path):
    with create_network(tmp_path / "network", 3, 1, straggler_timeout_seconds=0.1) as network:
        network.start_servers(network.servers)
        for index in network.servers:
            network.clients[index].submit_vote(1, generate_vote(1, index))
        path = network.get_path(3)

        def run_visit_with_labels():
            output = run_command("visit", path)
            return output if LabelArchive(path).find_last_round() else None

        expected_line = f"round 1: labels stored in {path}/state/labels/1.npz\n"
        assert expected_line in wait_until(run_visit_with_labels)
        assert "labels stored" not in run_command("visit", path)


def test_learning_visit_refuses_another_task_before_it_writes_or_votes(text_network, tmp_path):
    text_network.start_servers(text_network.servers)  # only they know of later tasks
    (tmp_path / "public.txt").write_text("other words\n")
    run_command("learn", "build", "public.txt", "--output", "other.task")
    output = run_learning_visit(text_network, 3, "--task", "other.task", exit_code=1)
    assert "has another task" in output
    assert not (tmp_path / "3.npz").exists()
    assert not text_network.clients[0].get_attendance().is_voting


@pytest.mark.parametrize("is_decided_again", [False, True])
def test_learner_without_the_open_task_first_compares_its_checkpoint_with_the_chain(
    text_network, tmp_path, is_decided_again
):
    """ops4-4: a recovery has replaced the checkpoint's round, and has undone a task switch."""
    task, directory = read_text_task(tmp_path / "shared.task"), text_network.get_path(3)
    model = Keyboard(task, tmp_path / "3.txt")
    VisitingLearner(model, task, directory, path := tmp_path / "3.npz")
    header = restore_checkpoint(path, model, task.compute_digest())
    save_checkpoint(path, model, replace(header, round=1, decision_hash="replaced"))
    learner = VisitingLearner(model, task, directory, path)
    if is_decided_again:
        learner.accept_lost_round(1, "other")

    with pytest.raises(ChainMismatchError, match="with a new checkpoint"):
        learner.select_task(Task(5, 5, "earlier"), 3)


def test_visit_names_the_failure_of_each_server(tmp_path):
    with create_network(tmp_path, 3, 1) as network:
        output = run_command("visit", network.get_path(3), "--deadline", 5, exit_code=1)
        assert "round 1: no server has completed the visit" in output
        assert output.count("Connection refused") == 3
        assert "has no ticket.bin" in run_command("visit", network.get_path(0), exit_code=1)


def test_joined_phone_visits_and_its_directory_still_runs_as_a_peer(tmp_path, run_script):
    with create_network(tmp_path / "network", 3, 0) as network:
        network.start_servers(network.servers)
        path, certificates = tmp_path / "phone", tmp_path / "certificates.json"
        api_port = network.spare_ports[0]
        run_command("membership", "request", path, "--intermittent", "--api-port", api_port)
        request = path / "request.json"
        run_command("membership", "sign", network.directory, request, "--output", certificates)
        assert "tallynet visit" in run_command("membership", "install", path, certificates)
        assert Phone(path).run_visit(Application()).outcome == Outcome.ENROLLING
        wait_until(lambda: network.clients[0].get_status().registered_count == 4)
        np.save(vote_path := tmp_path / "vote.npy", generate_vote(1, 3))
        assert "was not used" in run_command("visit", path, "--vote", 2, vote_path)
        wait_until(lambda: "acknowledged" in run_command("visit", path, "--vote", 1, vote_path))
        run_command("peer", "backup", path, tmp_path / "backup")
        assert "acknowledged" in run_command("visit", tmp_path / "backup", "--vote", 1, vote_path)

        run_script("tallynet cluster start phone")
        assert "is in use" in run_command("visit", path, exit_code=1)
        np.save(vote_path, generate_vote(2, 3))
        assert "already_voted" in run_command("round", "vote", path, 1, vote_path, exit_code=1)


def test_archive_discards_the_replaced_rounds(tmp_path):
    archive = LabelArchive(tmp_path)
    for round_number in (1, 2, 4):
        archive.accept_labels(FinalLabels(round_number, np.arange(3), None, "hash", 3, 5))
    archive.discard_rounds(2)
    assert (archive.find_last_round(), archive.read_labels(2)) == (1, None)
    assert archive.read_labels(1)[2:] == (None, "hash", 3, 5, None)
