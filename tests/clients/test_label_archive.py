"""The files of labels on a phone's disk: their checksums, their retention and their repair."""

import errno
import io
import json
import os
import zipfile
from pathlib import Path

import numpy as np
import pytest

from tallynet.errors import OperatorError
from tallynet.phone import Phone
from tallynet.phone.interface import FinalLabels
from tallynet.phone.label_archive import LabelArchive
from tests.clients.mock_network import TASK, RawAnswer, build_error, interrupt_answer
from tests.clients.phones import PythonPhone
from tests.gateway.processes import create_network


class LearnerArchive(LabelArchive):
    learned_round = 0

    def get_last_learned_round(self):
        return self.learned_round


def build_labels(round_number):
    vector = np.arange(2_000, dtype=np.int32) % 7
    return FinalLabels(round_number, vector, np.zeros(2_000, np.int8), "ab" * 32, 3, 5, "task")


def list_values(labels):
    return [np.asarray(value).tolist() for value in labels]


def remove_checksum(content):
    """Return the file that release 0.3.0 has written."""
    with zipfile.ZipFile(stream := io.BytesIO(content), "a") as archive:
        archive.comment = b""
    return stream.getvalue()


@pytest.mark.parametrize("has_checksum", [True, False])
def test_no_flipped_bit_changes_the_labels(tmp_path, has_checksum):
    """clients-1."""
    archive, expected = LabelArchive(tmp_path), list_values(build_labels(1))
    archive.accept_labels(build_labels(1))
    content = (path := archive.get_path(1)).read_bytes()
    path.write_bytes(content := content if has_checksum else remove_checksum(content))
    assert list_values(archive.read_labels(1)) == expected
    assert np.load(path)["labels"].tolist() == expected[1]

    with path.open("r+b", buffering=0) as file:
        for bit_index in range(8 * len(content)):
            offset, bit = divmod(bit_index, 8)
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << bit]), offset)
            try:
                assert list_values(archive.read_labels(1)) == expected, bit_index
            except OperatorError as error:
                assert "is damaged" in str(error)
            os.pwrite(file.fileno(), content[offset : offset + 1], offset)


def test_file_of_another_round_is_refused(tmp_path):
    (archive := LabelArchive(tmp_path)).accept_labels(build_labels(1))
    archive.get_path(1).rename(archive.get_path(2))
    with pytest.raises(OperatorError, match="round_number is 1"):
        archive.read_labels(2)


def test_replaced_round_is_not_read_while_its_file_cannot_be_deleted(tmp_path, monkeypatch):
    def fail_deletion(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    (archive := LabelArchive(tmp_path)).accept_labels(build_labels(1))
    monkeypatch.setattr(Path, "unlink", fail_deletion)
    with pytest.raises(OSError, match="Read-only"):
        archive.discard_rounds(1)
    assert archive.read_labels(1) is None


@pytest.mark.parametrize(("learned_round", "first_round"), [(None, 5), (2, 2), (5, 5)])
def test_retention_keeps_the_rounds_that_a_learner_needs(tmp_path, learned_round, first_round):
    """clients-25."""
    with create_network(tmp_path / "network", 1, 1) as network:
        directory = network.get_path(1)
    config = json.loads((path := directory / "peer.json").read_text())
    path.write_text(json.dumps(config | {"retained_label_rounds": 2}))
    (archive := LearnerArchive(directory)).learned_round = learned_round

    for round_number in range(1, 7):
        archive.accept_labels(build_labels(round_number))

    assert [n for n in range(1, 7) if archive.get_path(n).exists()] == list(range(first_round, 7))


@pytest.fixture
def learner(network, tmp_path):
    """Return a phone that holds rounds 1 to 3, and its archive."""
    network.enroll_phone(enrolled := PythonPhone(tmp_path / "phone", TASK))
    phone, archive = Phone(enrolled.directory, TASK), LearnerArchive(enrolled.directory)
    for round_number in (1, 2, 3):
        network.decide_round(round_number, is_final=True)
    phone.run_visit(archive)
    return phone, archive


@pytest.mark.parametrize("backlog", [None, 1])
def test_visit_of_a_learner_fetches_a_damaged_round_again(network, learner, backlog):
    phone, archive = learner
    archive.get_path(2).write_bytes(b"damaged")

    phone.run_visit(archive, backlog=backlog)

    assert np.array_equal(archive.read_labels(2).labels, network.labels[2].vector)


def test_damaged_round_that_the_servers_have_lost_is_skipped(network, learner):
    phone, archive = learner
    archive.get_path(2).write_bytes(b"damaged")
    network.intercept_answers("state", lambda _, build_answer: build_answer())
    network.intercept_answers("state", lambda *_: build_error(410, "labels_lost"), count=2)

    phone.run_visit(archive)

    assert archive.read_labels(2) is None


@pytest.mark.parametrize("silent_count", [0, 1, 3])
def test_round_that_only_one_server_reports_as_lost_is_fetched(network, learner, silent_count):
    """phones-2."""
    phone, archive = learner
    archive.get_path(2).unlink()
    network.intercept_answers("state", lambda _, build_answer: build_answer())
    network.intercept_answers("state", lambda *_: build_error(410, "labels_lost"))
    network.intercept_answers("state", lambda *_: build_error(503, "unavailable"), silent_count)

    phone.run_visit(archive)

    assert np.array_equal(archive.read_labels(2).labels, network.labels[2].vector)


def test_silent_server_is_asked_once_for_all_lost_rounds(network, learner):
    """retest8-4. The successor of the visit's server fails, as a paused one does at a timeout."""
    phone, archive = learner
    for round_number in (1, 2, 3):
        archive.get_path(round_number).unlink()
    network.requests.clear()

    def is_silent(request):
        return request.server == (network.requests[0].server + 1) % len(network.server_list.servers)

    def refuse_request(request, _):
        return build_error(*((504, "timeout") if is_silent(request) else (410, "labels_lost")))

    network.intercept_answers("state", lambda _, build_answer: build_answer())
    network.intercept_answers("state", refuse_request, count=9)

    phone.run_visit(archive)

    assert [is_silent(request) for request in network.requests[1:]] == [False, True] + [False] * 5


def test_lost_round_is_not_requested_again_after_a_rate_limit(network, learner):
    """retest8-4."""
    phone, archive = learner
    for round_number in (1, 2):
        archive.get_path(round_number).unlink()
    network.requests.clear()
    network.intercept_answers("state", lambda _, build_answer: build_answer())
    network.intercept_answers("state", lambda *_: build_error(410, "labels_lost"), count=2)
    network.intercept_answers("state", lambda *_: build_error(429, "rate_limited"))

    phone.run_visit(archive)

    assert [request.query["after"] for request in network.requests] == list("300131")
    assert archive.read_labels(2) is not None


def test_download_of_an_old_round_is_resumed(network, learner):
    """clients-6."""
    phone, archive = learner
    archive.get_path(1).unlink()

    def limit_answer(_, build_answer):
        body = build_answer()
        return interrupt_answer(body, 15_000) if body.payload else body

    network.requests.clear()
    network.intercept_answers("state", limit_answer, count=6)
    network.intercept_answers("state", lambda *_: RawAnswer(400, b"invalid_request: x"), count=2)

    phone.run_visit(archive)

    assert [r.query.get("offset") for r in network.requests[1::2]] == [None, "15000", "30000"]
    assert np.array_equal(archive.read_labels(1).labels, network.labels[1].vector)


def test_learner_confirms_before_it_fetches_old_rounds(network, learner):
    """phones-9."""
    phone, archive = learner
    archive.get_path(2).unlink()
    network.decide_round(4, is_final=False)
    network.requests.clear()

    phone.run_visit(archive)

    assert [request.route for request in network.requests] == ["state", "confirmation", "state"]
    assert archive.read_labels(2) is not None
