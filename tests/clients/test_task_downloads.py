"""The file of an announced task never costs a phone its visits."""

import hashlib
import shutil
from functools import partial

import pytest
from msgspec.structs import replace

from tallynet.phone import Application, Outcome, Phone
from tallynet.phone.label_archive import LabelArchive
from tallynet.voter_protocol.bodies import Body, Transfer, encode_body
from tallynet.voter_protocol.statements import Task, TaskFile
from tests.clients import mock_network
from tests.clients.java import run_program
from tests.clients.mock_network import TASK, RawAnswer, build_error, generate_vector
from tests.clients.phones import JavaPhone, PythonPhone
from tests.learning.keyboard.support import create_task, write_file

CONTENT = bytes(1_000)
FILE = TaskFile(Task(5, 5, "next"), hashlib.sha256(CONTENT).digest(), len(CONTENT))


class VotingApplication(Application):
    accepts_task_files = True

    def compute_vote(self, round_number):
        return generate_vector(0)


@pytest.fixture
def python_phone(tmp_path, network):
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    return Phone(phone.directory, TASK)


def finish_round(network, round_number, announced_file):
    network.decide_round(round_number, is_final=True)
    result = network.results[round_number]
    next_task = TaskFile(result.task, bytes(32), 0)
    network.results[round_number] = replace(
        result, next_task=next_task, announced_task=announced_file
    )


def serve_part(network, size):
    """The request after it fails."""
    body = Body(transfer=Transfer(0, FILE.file_size, FILE.file_digest, 0), payload=CONTENT[:size])
    network.intercept_answers("task", lambda *_: RawAnswer(200, encode_body(body)))
    network.intercept_answers("task", lambda *_: build_error(503, "unavailable"))


def set_free_space(monkeypatch, size):
    usage = shutil.disk_usage("/")._replace(free=size)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)


def list_downloads(directory):
    return [*directory.glob("state/task-*"), *directory.glob("download-*")]


def test_file_that_exceeds_the_free_space_is_not_requested(network, python_phone, monkeypatch):
    finish_round(network, 1, FILE)
    serve_part(network, 400)
    set_free_space(monkeypatch, 2 * FILE.file_size - 1)

    assert python_phone.run_visit(VotingApplication()).outcome is Outcome.VOTED

    assert not network.list_requests("task")


def test_download_that_has_filled_the_disk_is_deleted_first(network, python_phone, monkeypatch):
    finish_round(network, 1, FILE)
    serve_part(network, 400)
    python_phone.run_visit(VotingApplication())
    assert list_downloads(python_phone.directory)
    set_free_space(monkeypatch, 0)

    assert python_phone.run_visit(VotingApplication(), timeout=0).outcome is Outcome.TIMED_OUT

    assert not list_downloads(python_phone.directory)


def test_file_that_the_application_cannot_store_is_deleted(network, python_phone):
    class FullApplication(VotingApplication):
        def accept_task_file(self, task, content):
            raise OSError("No space left on device")

    finish_round(network, 1, FILE)
    serve_part(network, FILE.file_size)

    assert python_phone.run_visit(FullApplication()).outcome is Outcome.VOTED

    assert not list_downloads(python_phone.directory)


@pytest.fixture
def run_keyboard_visit(tmp_path, network, monkeypatch, java_command, run_java_phone):
    """Return a function that takes options of the JVM, and returns the visit's output."""
    directory, keyboard_task = tmp_path / "phone", create_task(tmp_path)
    monkeypatch.setattr(mock_network, "TASK", task := keyboard_task.create_settings().task)
    network.enroll_phone(JavaPhone(directory, task, java_command, run_java_phone))
    keyboard_task.write_file(directory / "shared.task")
    write_file(directory, "messages.txt", "good\n")
    return lambda *options: run_program([*java_command, *options, "KeyboardPhone", directory])


@pytest.fixture(params=["python", "java"])
def run_visit(request):
    if request.param == "java":
        return request.getfixturevalue("run_keyboard_visit")
    return partial(request.getfixturevalue("python_phone").run_visit, VotingApplication())


def test_download_of_a_cancelled_task_is_deleted(run_visit, tmp_path, network):
    finish_round(network, 1, FILE)
    serve_part(network, 400)
    run_visit()
    assert list_downloads(tmp_path / "phone")
    finish_round(network, 2, None)

    run_visit()

    assert not list_downloads(tmp_path / "phone")


def test_unusable_task_and_announced_task_are_each_downloaded_once(run_visit, tmp_path, network):
    unusable = TaskFile(Task(5, 5, "unusable"), hashlib.sha256(b"x").digest(), 1)
    contents = {FILE.file_digest: CONTENT, unusable.file_digest: b"x"}

    def serve_file(request, _):
        content = contents[bytes.fromhex(request.query["file"])]
        return Body(transfer=Transfer.describe_payload(content, 0), payload=content)

    network.intercept_answers("task", serve_file, count=10)
    network.decide_round(1, is_final=False)
    network.results[1] = replace(network.results[1], next_task=unusable, announced_task=FILE)
    for _ in range(2):
        run_visit()

    assert len(network.list_requests("task")) == len(list_downloads(tmp_path / "phone")) == 2


def test_java_phone_requests_no_file_that_exceeds_its_heap(run_keyboard_visit, network):
    finish_round(network, 1, replace(FILE, file_size=40 * 2**20))
    serve_part(network, 400)

    assert "VOTED" in run_keyboard_visit("-Xmx64m")

    assert not network.list_requests("task")


def test_visit_of_a_learner_does_not_repeat_the_lookups_of_tasks_after_a_failure(
    network, python_phone
):
    """phones-11. The gateways' limit on reads of old rounds would fail each repetition too."""

    class LearnerArchive(LabelArchive):
        accepts_task_files = True

        def get_last_learned_round(self):
            return 0

        def read_labels(self, round_number):
            return super().read_labels(round_number)._replace(task_digest=str(round_number))

    for round_number in range(1, 7):
        network.decide_round(round_number, is_final=True)
    python_phone.run_visit(LabelArchive(python_phone.directory))
    for _ in range(2):
        network.intercept_answers("state", lambda _, build_answer: build_answer(), count=3)
        network.intercept_answers("state", lambda *_: build_error(429, "rate_limited"))
    network.requests.clear()

    python_phone.run_visit(LearnerArchive(python_phone.directory))

    lookups = [int(r.query["after"]) + 1 for r in network.requests if "decided" in r.query]
    assert lookups == [1, 2, 3, 3, 4, 5, 5, 6]
