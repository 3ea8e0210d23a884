"""A phone keeps its vote, its receipts and its way to enroll."""

import errno
import os
import re
from pathlib import Path

import pytest

from tallynet.phone import Application, Phone
from tallynet.voter_protocol.statements import Ticket
from tests.clients.java import require_programs, run_program
from tests.clients.mock_network import TASK, build_error, generate_vector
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
