"""After restores of the servers and the operator's files, no phone keeps a replaced result."""

import hashlib

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.phone import Application, Outcome, Phone, RefusedError
from tallynet.phone.label_archive import LabelArchive
from tallynet.phone.state import read_state, write_state
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.keys import derive_signing_key
from tests.clients.mock_network import TASK, build_error
from tests.clients.phones import PythonPhone


def decide_rounds(network, round_numbers, seed=0):
    for round_number in round_numbers:
        network.decide_round(round_number, is_final=True, seed=seed)


def list_label_lines(round_numbers):
    return [f"labels {round_number} 7" for round_number in round_numbers]


@pytest.fixture
def python_phone(network, tmp_path):
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    return phone


@pytest.mark.parametrize("lost_count", [1, 3])
@pytest.mark.parametrize("later_count", [0, 1, 9])
def test_phone_leaves_a_list_that_a_restore_has_lost(network, phone, lost_count, later_count):
    """operator-5."""
    for index in range(lost_count):
        network.issue_list(100 + index)
    decide_rounds(network, [1, 2])
    phone.run_visit()
    network.restore_lists(1)
    network.issue_list(200, first_replaced_round=2)
    for index in range(later_count):
        network.issue_list(300 + index)
    decide_rounds(network, [2], seed=20)

    assert phone.run_visit() == ["discard 2", "labels 2 7", "NOT_VOTED"]
    assert np.array_equal(phone.read_labels(2), network.labels[2].vector)
    assert phone.run_visit() == ["NOT_VOTED"]


def test_phone_discards_the_rounds_of_a_lost_recovery(network, phone):
    """history-3, with an operator directory that lacks the first recovery too."""
    decide_rounds(network, [1])
    network.issue_list(100, first_replaced_round=2)
    decide_rounds(network, [2, 3], seed=20)
    phone.run_visit()
    network.restore_lists(1)
    decide_rounds(network, [2, 3])
    network.issue_list(200, first_replaced_round=4)

    assert phone.run_visit() == ["discard 2", *list_label_lines([2, 3]), "NOT_VOTED"]


def test_shared_recovery_is_not_repeated(network, phone):
    network.issue_list(100, first_replaced_round=1)
    network.issue_list(200)
    decide_rounds(network, [1, 2])
    phone.run_visit()
    network.restore_lists(2)
    network.issue_list(300, first_replaced_round=3)

    assert phone.run_visit() == ["discard 3", "NOT_VOTED"]


def test_phone_with_a_later_list_stops_until_the_operator_publishes_one(network, phone):
    network.issue_list(200)
    phone.run_visit()
    network.restore_lists(1)
    network.issue_list(100)  # the operator's clock is behind
    assert phone.run_visit() == ["REFUSED other_list"]
    network.issue_list(101)
    assert phone.run_visit() == ["NOT_VOTED"]


@pytest.mark.parametrize("forgery", ["earlier_list", "other_key"])
def test_phone_gives_up_no_result_for_a_replayed_or_unsigned_list(network, phone, forgery):
    network.issue_list(100, first_replaced_round=1)
    forged = network.lists[-1]
    network.restore_lists(1)
    network.issue_list(200)
    if forgery == "other_key":
        lineage = replace(network.server_list.lineage, issue_time=300)
        content = replace(network.server_list, first_replaced_round=1, lineage=lineage)
        forged = Signed.sign_statement(content, 0, derive_signing_key(b"other"))
    decide_rounds(network, [1])
    phone.run_visit()
    network.intercept_answers(
        "state", lambda _, build: replace(build(), server_lists=(forged,), repeat=b"")
    )

    assert phone.run_visit() == ["NOT_VOTED"]


@pytest.mark.parametrize(("last_round", "backlog"), [(2, None), (5, 1)])
def test_phone_compares_its_last_result_in_each_visit(network, phone, last_round, backlog):
    """operator-6: no list announces the recovery, and no answer has the next result."""
    decide_rounds(network, [1, 2])
    phone.run_visit()
    decide_rounds(network, range(2, last_round + 1), seed=20)

    assert phone.run_visit(backlog=backlog) == ["violation 2", "FORKED"]


def test_phone_asks_a_server_without_held_hash_for_the_certificate(network, phone):
    decide_rounds(network, [1])
    phone.run_visit()
    decide_rounds(network, [1], seed=20)
    network.intercept_answers("state", lambda _, build: replace(build(), held_hash=None))

    assert phone.run_visit() == ["violation 2", "FORKED"]


@pytest.mark.parametrize("last_round", [3, 5])
def test_phone_stops_if_a_list_names_too_late_a_round(network, phone, last_round):
    decide_rounds(network, range(1, 6))
    phone.run_visit()
    decide_rounds(network, range(2, last_round + 1), seed=20)
    network.publish_list(first_replaced_round=4)
    assert phone.run_visit() == ["discard 4", "REFUSED other_result"]
    network.publish_list(first_replaced_round=2)
    expected = ["discard 2", *list_label_lines(range(2, last_round + 1)), "NOT_VOTED"]
    assert phone.run_visit() == expected


def test_backlog_delivers_a_skipped_round_that_is_the_last_one_again(network, phone):
    """clients-14."""
    decide_rounds(network, [1, 2])
    assert phone.run_visit(backlog=1) == ["labels 2 7", "NOT_VOTED"]
    decide_rounds(network, [1])
    network.publish_list(first_replaced_round=2)

    assert phone.run_visit(backlog=1) == ["discard 2", "labels 1 7", "NOT_VOTED"]


@pytest.mark.parametrize("later_count", [0, 8])
def test_phone_stores_no_list_between_its_own_and_the_newest(network, phone, later_count):
    """clients-5: the URLs of the lists in between are retired."""
    phone.run_visit()
    servers = network.server_list.servers
    retired = tuple(replace(item, url=f"{item.url[:-1]}1{item.index}") for item in servers)
    network.publish_list(servers=retired, first_replaced_round=1)
    for _ in range(later_count):
        network.publish_list()
    network.publish_list(servers=servers)
    network.intercept_answers(
        "state",
        lambda request, build: build() if request.server < 10 else build_error(403, "revoked"),
        count=10,
    )

    assert phone.run_visit() == ["discard 1", "NOT_VOTED"]
    assert max(request.server for request in network.requests) < 10


def test_list_that_release_0_3_0_has_stored_replaces_no_round_again(network, python_phone):
    network.issue_list(100, first_replaced_round=1)
    decide_rounds(network, [1])
    python_phone.run_visit()
    state = read_state(python_phone.state_path)
    state.server_list, state.hash_prefixes = replace(state.server_list, lineage=None), {}
    write_state(python_phone.state_path, state)

    assert python_phone.run_visit() == ["NOT_VOTED"]
    assert read_state(python_phone.state_path).server_list == network.server_list


def test_visit_of_another_application_purges_the_label_archive(network, python_phone):
    """clients-2."""
    phone, archive = Phone(python_phone.directory, TASK), LabelArchive(python_phone.directory)
    decide_rounds(network, [1, 2])
    phone.run_visit(archive)
    decide_rounds(network, [2], seed=20)
    network.publish_list(first_replaced_round=2)

    phone.run_visit(Application())

    assert archive.find_last_round() == 1


def test_label_archive_that_outlives_the_state_is_compared_too(network, python_phone):
    phone, archive = Phone(python_phone.directory, TASK), LabelArchive(python_phone.directory)
    decide_rounds(network, [1, 2])
    phone.run_visit(archive)
    python_phone.state_path.unlink()
    python_phone.state_copy_path.unlink()
    decide_rounds(network, range(2, 7), seed=20)

    with pytest.raises(RefusedError, match="another result of round 2; the operator must"):
        phone.run_visit(archive, backlog=1)


def test_phone_discards_the_rounds_of_a_lost_list_without_a_lineage(network, phone):
    """recovery-32."""
    decide_rounds(network, [1])
    network.publish_list(first_replaced_round=2)
    decide_rounds(network, [2, 3], seed=20)
    phone.run_visit()
    network.restore_lists(1)
    decide_rounds(network, [2, 3])
    network.issue_list(200, first_replaced_round=3)

    assert phone.run_visit() == ["discard 2", *list_label_lines([2, 3]), "NOT_VOTED"]


def remove_hash_prefixes(phone, hash_count):
    """Leave the state as release 0.3.0 has written it."""
    if isinstance(phone, PythonPhone):
        write_state(phone.state_path, replace(read_state(phone.state_path), hash_prefixes={}))
    else:  # their count, the entries, and four later fields of one byte precede the checksum
        content = phone.state_path.read_bytes()[: -(4 + 12 * hash_count + 4 + 32)]
        phone.state_path.write_bytes(content + hashlib.sha256(content).digest())


@pytest.mark.parametrize("later_count", [1, 3])
def test_state_without_hashes_keeps_no_round_of_a_lost_list(network, phone, later_count):
    """phones-5: the recovery that the restore has lost precedes the phone's list."""
    decide_rounds(network, [1])
    network.publish_list(first_replaced_round=2)
    network.publish_list(minimum_label_votes=2)
    decide_rounds(network, [2, 3, 4], seed=20)
    phone.run_visit()
    remove_hash_prefixes(phone, 4)
    network.restore_lists(1)
    decide_rounds(network, [2, 3])
    network.issue_list(200, first_replaced_round=4)
    for index in range(later_count):
        network.issue_list(300 + index)

    assert phone.run_visit() == ["discard 1", *list_label_lines([1, 2, 3]), "NOT_VOTED"]


@pytest.mark.parametrize(
    ("hash_prefixes", "archived_round"),
    [({}, 3), ({}, 2), ({0: b""}, 3)],
    ids=["release_0_3_0", "release_0_3_0_with_skipped_round", "fetched_on_demand"],
)
def test_label_archive_is_compared_after_a_discard(
    network, python_phone, hash_prefixes, archived_round
):
    """recovery-32 and recovery-35: the state has no hash of an archived round."""
    phone, archive = Phone(python_phone.directory, TASK), LabelArchive(python_phone.directory)
    decide_rounds(network, range(1, 5))
    phone.run_visit(archive)
    archive.discard_rounds(archived_round + 1)
    state = read_state(python_phone.state_path)
    state.hash_prefixes = hash_prefixes
    write_state(python_phone.state_path, state)
    decide_rounds(network, range(2, 5), seed=20)
    network.publish_list(first_replaced_round=4)

    with pytest.raises(RefusedError, match=f"another result of round {archived_round};"):
        phone.run_visit(archive, backlog=1)

    network.publish_list(first_replaced_round=2)
    phone.run_visit(archive)
    assert np.array_equal(archive.read_labels(2).labels, network.labels[2].vector)


def test_evidence_of_a_lost_list_is_not_repeated_under_the_list_of_a_recovery(network, phone):
    """recovery-34."""

    def recover_servers(_, build_answer):
        network.restore_lists(1)
        network.issue_list(200, first_replaced_round=1)
        return build_answer()

    network.issue_list(100)
    decide_rounds(network, [1])
    phone.run_visit()
    decide_rounds(network, [1], seed=20)
    network.intercept_answers("confirmation", recover_servers)

    phone.run_visit()

    assert {r.query["issued"] for r in network.requests if r.body.evidence} == {"100"}
    assert phone.run_visit() == ["discard 1", "labels 1 7", "NOT_VOTED"]


def test_label_archive_that_is_ahead_of_the_servers_stops_a_new_state(network, python_phone):
    """recovery-38."""
    phone, archive = Phone(python_phone.directory, TASK), LabelArchive(python_phone.directory)
    decide_rounds(network, range(1, 6))
    phone.run_visit(archive)
    python_phone.state_path.unlink()
    python_phone.state_copy_path.unlink()
    decide_rounds(network, [2, 3], seed=20)

    report = phone.run_visit(archive, timeout=3, backlog=1)
    assert (report.outcome, report.round_number) == (Outcome.TIMED_OUT, 1)

    network.publish_list(first_replaced_round=2)
    phone.run_visit(archive)
    assert np.array_equal(archive.read_labels(2).labels, network.labels[2].vector)
