"""A phone keeps its vote, its receipts and its way to enroll."""

import errno
import os
import re
import shutil
from pathlib import Path

import pytest

from tallynet.phone import Application, FinalLabels, Phone
from tallynet.phone.label_archive import LabelArchive
from tallynet.voter_protocol.statements import Ticket
from tests.clients.java import require_programs, run_program
from tests.clients.mock_network import NETWORK_ID, TASK, VOTER, build_error, generate_vector
from tests.clients.phones import JavaPhone, PythonPhone


def test_each_receipt_is_checked_after_failed_checks(network, phone):
    """clients-15."""
    network.intercept_answers("confirmation", lambda *_: build_error(503, "unavailable"), count=2)
    for round_number in (1, 2, 3):
        phone.set_vote(round_number, generate_vector(50))
        assert phone.run_visit()[-1] == "VOTED"
        network.decide_round(round_number, is_final=True)
    del network.vote_ids[1]

    expected = ["counted 3", "counted 2", "not_counted 1", "violation 3"]
    assert phone.run_visit() == ["labels 3 7", *expected, "NOT_VOTED"]
    assert phone.run_visit() == ["NOT_VOTED"]


def test_failed_check_of_a_receipt_does_not_keep_the_phone_from_voting(network, phone):
    """phones-11. `Retry-After` also forbids the vote at that server."""
    phone.set_vote(1, generate_vector(50))
    phone.run_visit()
    network.decide_round(1, is_final=True)
    phone.set_vote(2, generate_vector(51))
    refusal = build_error(503, "unavailable", ("Retry-After", 3_000))
    network.intercept_answers("confirmation", lambda *_: refusal, count=4)

    assert phone.run_visit() == ["labels 1 7", "VOTED"]


def test_io_error_does_not_reset_the_state(network, tmp_path, monkeypatch):
    """outside-13."""
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    phone.set_vote(1, generate_vector(50))
    phone.run_visit()
    content, stat_path = phone.state_path.read_bytes(), os.stat

    def fail_stat(path, **options):
        if path == phone.state_path:
            raise OSError(errno.EIO, "Input/output error")
        return stat_path(path, **options)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(Path, "exists", lambda path: os.path.exists(path))  # as from Python 3.14
        patch.setattr(os, "stat", fail_stat)
        phone.run_visit()
    assert phone.state_path.read_bytes() == content


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    return content


def test_phone_with_a_deleted_state_continues_from_its_copy(network, phone):
    """retest8-5."""
    phone.set_vote(1, generate_vector(50))
    assert phone.run_visit() == ["VOTED"]
    phone.state_path.unlink()
    phone.set_vote(1, generate_vector(51))
    network.requests.clear()

    assert [phone.run_visit(), phone.run_visit()] == [["NOT_VOTED"]] * 2
    assert not network.list_requests("vote")


@pytest.mark.parametrize("has_copy", [False, True])
def test_phone_replaces_a_damaged_state_and_sends_no_second_vector(network, phone, has_copy):
    """devices-5."""
    phone.set_vote(1, generate_vector(50))
    assert phone.run_visit() == ["VOTED"]
    if not has_copy:
        phone.state_copy_path.unlink()
    damaged = flip_bit(phone.state_path, 72)
    if isinstance(phone, JavaPhone):
        (phone.directory / "ticket.bin").unlink()  # it stands for the application's backend
    phone.set_vote(1, generate_vector(51))
    network.requests.clear()

    assert [phone.run_visit(), phone.run_visit()] == [["NOT_VOTED"]] * 2
    assert not network.list_requests("vote")
    assert phone.state_path.with_suffix(".damaged").read_bytes() == damaged

    network.decide_round(1, is_final=True)
    phone.set_vote(2, generate_vector(52))
    assert phone.run_visit() == ["labels 1 7", "VOTED"]
    assert phone.run_visit() == ["VOTED"]
    assert len(network.list_requests("presence")) == 3


def test_each_flipped_bit_of_a_ticket_is_repaired_or_harmless(network, tmp_path):
    """devices-5. The servers do not check the `authorization` of a registered phone."""
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    ticket, path = reissue_ticket(phone.directory), phone.directory / "ticket.bin"
    phone.run_visit()

    authorization_offset = len(ticket) - len(b"new") - 2
    for offset in range(len(ticket)):
        path.write_bytes(ticket)
        flip_bit(path, offset)
        assert phone.run_visit() == ["NOT_VOTED"]
        assert path.read_bytes() == ticket or offset >= authorization_offset


@pytest.mark.parametrize("is_registered", [False, True])
def test_copy_of_a_damaged_ticket_does_not_replace_a_correct_one(network, tmp_path, is_registered):
    """retest-31."""
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    ticket, path = reissue_ticket(phone.directory), phone.directory / "ticket.bin"
    flip_bit(path, -1)
    network.decide_round(1, is_final=True)
    if not is_registered:
        network.intercept_answers("enrollment", lambda *_: build_error(403, "invalid_ticket"), 2)
    phone.run_visit()
    path.write_bytes(ticket)

    assert phone.run_visit() == ["NOT_VOTED"]
    assert path.read_bytes() == ticket


def test_phone_with_a_damaged_state_sends_no_vector_to_a_round_that_has_just_ended(network, phone):
    def decide_round(_, build_answer):
        network.decide_round(1, is_final=False)
        return build_answer()

    phone.set_vote(1, generate_vector(50))
    phone.run_visit()
    flip_bit(phone.state_path, 72)
    network.requests.clear()
    network.intercept_answers("presence", decide_round)

    assert phone.run_visit()[-1] == "CONFIRMED"
    assert not network.list_requests("vote")


def test_phone_with_a_damaged_state_discards_the_rounds_that_its_shipped_list_replaces(
    network, phone
):
    """retest-34. Release 0.3.0 has written no copy of the state."""
    for round_number in (1, 2):
        network.decide_round(round_number, is_final=True)
    phone.run_visit()
    network.decide_round(1, is_final=True)
    network.issue_list(1_000, first_replaced_round=2)
    network.issue_list(2_000)
    (phone.directory / "server_list.bin").write_bytes(network.lists[-1].encode_record())
    flip_bit(phone.state_path, 72)
    phone.state_copy_path.unlink()

    assert phone.run_visit() == ["discard 2", "labels 1 7", "NOT_VOTED"]
    assert phone.run_visit() == ["NOT_VOTED"]


@pytest.mark.parametrize("is_copy_damaged", [False, True])
def test_phone_with_a_damaged_state_follows_the_lists_before_one_without_a_lineage(
    network, phone, is_copy_damaged
):
    """phones-4."""
    for round_number in (1, 2):
        network.decide_round(round_number, is_final=True)
    phone.run_visit()
    network.decide_round(1, is_final=True)
    network.publish_list(first_replaced_round=2)
    network.publish_list()
    (phone.directory / "server_list.bin").write_bytes(network.lists[-1].encode_record())
    flip_bit(phone.state_path, 72)
    if is_copy_damaged:
        phone.state_copy_path.write_bytes(b"damaged")

    lines = phone.run_visit()

    assert lines[lines.index("discard 2") + 1 :] in (["NOT_VOTED"], ["labels 1 7", "NOT_VOTED"])
    assert phone.run_visit() == ["NOT_VOTED"]


def test_phone_with_a_damaged_state_keeps_the_rounds_after_a_recovery_that_it_has_followed(
    network, phone
):
    """phones-3: with a backlog, the application would not get the discarded rounds again."""
    network.issue_list(1_000, first_replaced_round=1)
    for round_number in (1, 2, 3):
        network.decide_round(round_number, is_final=True)
    phone.run_visit()
    (phone.directory / "server_list.bin").write_bytes(network.lists[-1].encode_record())
    flip_bit(phone.state_path, 72)

    assert phone.run_visit(backlog=1) == ["labels 3 7", "NOT_VOTED"]


@pytest.mark.parametrize("has_contradiction", [False, True])
def test_phone_with_a_damaged_state_reports_a_fork(network, phone, has_contradiction):
    """phones-3."""
    network.decide_round(1, is_final=True)
    phone.run_visit()
    network.decide_round(1, is_final=True, seed=20)
    if has_contradiction:
        assert phone.run_visit() == ["violation 2", "FORKED"]
    flip_bit(phone.state_path, 72)
    network.requests.clear()

    assert phone.run_visit()[-2:] == ["violation 2", "FORKED"]
    assert any(request.body.evidence for request in network.requests)

    network.issue_list(1_000, first_replaced_round=1)
    assert phone.run_visit() == ["discard 1", "labels 1 7", "NOT_VOTED"]


@pytest.mark.parametrize("is_copy_behind", [False, True])
def test_phone_with_a_damaged_state_confirms_no_second_result(network, phone, is_copy_behind):
    """retest8-1. A kill between the two writes leaves the copy behind."""
    phone.run_visit()
    old_copy = phone.state_copy_path.read_bytes()
    network.decide_round(1, is_final=False)
    assert phone.run_visit()[-1] == "CONFIRMED"
    if is_copy_behind:
        phone.state_copy_path.write_bytes(old_copy)
        phone.run_visit()
    flip_bit(phone.state_path, 72)
    network.decide_round(1, is_final=False, seed=20)

    assert phone.run_visit() == ["violation 2", "FORKED"]


def test_copy_of_the_state_has_no_vectors_on_a_nearly_full_disk(network, tmp_path, monkeypatch):
    """retest8-2."""
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    network.decide_round(1, is_final=True)
    phone.run_visit()
    assert phone.state_copy_path.stat().st_size > 30_000
    usage = shutil.disk_usage("/")._replace(free=100_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    phone.run_visit()
    assert phone.state_copy_path.stat().st_size < 4_096
    network.decide_round(2, is_final=True)
    assert phone.run_visit() == ["labels 2 7", "NOT_VOTED"]
    assert phone.state_copy_path.stat().st_size < 4_096


def test_label_archive_keeps_every_round_if_its_configuration_is_damaged(tmp_path):
    """retest-35."""
    (tmp_path / "peer.json").write_text("damaged")
    archive = LabelArchive(tmp_path)

    archive.accept_labels(FinalLabels(1, generate_vector(1), None, "hash", 3, 5))

    assert archive.find_last_round() == 1


def test_ticket_of_another_voter_is_not_replaced(network, tmp_path):
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    phone.run_visit()
    other = Ticket(NETWORK_ID, VOTER + 1, phone.public_key, b"other").encode_record()
    (path := phone.directory / "ticket.bin").write_bytes(other)

    assert "belongs to another network or phone" in phone.run_visit()[0]
    assert path.read_bytes() == other


def reissue_ticket(directory):
    ticket = Ticket.decode_record((path := directory / "ticket.bin").read_bytes())
    path.write_bytes(
        Ticket(ticket.network_id, ticket.voter, ticket.public_key, b"new").encode_record()
    )
    return path.read_bytes()


def test_phone_takes_a_new_ticket_after_a_refusal(network, phone):
    """reports-4."""
    network.intercept_answers("enrollment", lambda *_: build_error(403, "invalid_ticket"), count=2)
    assert phone.run_visit() == ["REFUSED invalid_ticket"]
    ticket = reissue_ticket(phone.directory)

    assert phone.run_visit() == ["NOT_VOTED"]
    assert network.list_requests("enrollment")[-1].body.signed.statement == ticket


def test_python_object_reads_its_ticket_in_each_visit(network, tmp_path):
    network.enroll_phone(enrolled := PythonPhone(tmp_path / "phone", TASK))
    phone, ticket = Phone(enrolled.directory, TASK), reissue_ticket(enrolled.directory)

    phone.run_visit(Application())

    assert network.list_requests("enrollment")[-1].body.signed.statement == ticket


def test_java_example_deletes_the_labels_of_replaced_rounds(
    network, tmp_path, java_command, run_java_phone
):
    """clients-23."""
    network.enroll_phone(phone := JavaPhone(tmp_path / "phone", TASK, java_command, run_java_phone))
    for round_number in (1, 2):
        network.decide_round(round_number, is_final=True)
    phone.run_visit()
    network.decide_round(1, is_final=True)
    network.publish_list(first_replaced_round=2)

    assert phone.run_visit() == ["discard 2", "NOT_VOTED"]
    assert [path.name for path in phone.directory.glob("labels*")] == ["labels-1.txt"]


def test_java_example_fsyncs_its_labels_before_the_state(
    network, tmp_path, java_command, run_java_phone
):
    """clients-23."""
    require_programs("strace")
    network.enroll_phone(phone := JavaPhone(tmp_path / "phone", TASK, java_command, run_java_phone))
    phone.run_visit()
    network.decide_round(1, is_final=True)

    options = [
        "--follow-forks",
        "--decode-fds=path",
        "--trace=fsync",
        "--output",
        tmp_path / "trace",
    ]
    run_program(["strace", *options, *phone.build_visit_command()])

    names = re.findall(r"fsync\(\d+<[^>]*/([^>]+)>", (tmp_path / "trace").read_text())
    assert names[-4:] == ["labels.tmp", "phone", "state.tmp", "phone"]
