"""Each check of `tallynet audit` passes on a real round, and fails on an altered copy of it."""

import copy
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.audit import MismatchError, audit_round
from tallynet.client import ExpiredError, UnavailableError
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.interface import AbortedAttempt
from tallynet.protocol.records.decision import Abort, Decision, compute_tally_digest
from tallynet.protocol.records.serialization import encode_value
from tallynet.runtime.documents import write_document
from tallynet.tally.vector import compute_vector_digest
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    create_clients,
    create_test_cluster,
    generate_vote,
    run_command,
    submit_votes,
)
from tests.recorded_peer import ROUND, RecordedPeer

PARTICIPANTS = [0, 1, 2]


@pytest.fixture(scope="module")
def finished_round(tmp_path_factory):
    """A cluster whose peer 3 stopped after round 1, and the acknowledgements of round 2."""
    with create_test_cluster(tmp_path_factory.mktemp("cluster"), 4) as cluster:
        start_cluster(cluster, timeout_seconds=HANG_TIMEOUT_SECONDS)
        submit_votes(create_clients(cluster), 1)
        clients = create_clients(cluster.select_peers(PARTICIPANTS))
        clients[0].get_labels(1, HANG_TIMEOUT_SECONDS)
        stop_cluster(cluster.select_peers([3]))
        acknowledgements = submit_votes(clients, ROUND)
        for client in clients.values():
            client.get_labels(ROUND, HANG_TIMEOUT_SECONDS)
        yield cluster, acknowledgements


@pytest.fixture
def vote_directory(tmp_path):
    for index in PARTICIPANTS:
        np.save(tmp_path / f"{index}.npy", generate_vote(ROUND, index))
    return tmp_path


@pytest.fixture
def run_audit(finished_round, vote_directory):
    cluster, acknowledgements = finished_round

    def run_with_acknowledgement(exit_code, **changes):
        write_document(path := vote_directory / "a.json", replace(acknowledgements[1], **changes))
        options = ("--round", ROUND, "--acknowledgement", path, "--votes", vote_directory)
        return run_command("audit", cluster.directory, *options, exit_code=exit_code)

    return run_with_acknowledgement


@pytest.fixture
def peer(finished_round):
    return RecordedPeer(finished_round[0].peers[0].create_client())


def assert_mismatch(peers, expected_message):
    with pytest.raises(MismatchError) as raised:
        audit_round(peers, ROUND)
    assert expected_message in str(raised.value)


def test_real_round_passes_every_check(run_audit):
    lines = run_audit(0).splitlines()
    checks = ["agreement", "hash chain", "acknowledgement", "tally", "labels", "votes"]
    assert [line.partition(":")[0] for line in lines] == [*checks, "Round 2 has no mismatch."]
    assert "3 of 4 peers answered" in lines[0]


@pytest.mark.parametrize(("cause", "cut_off_count"), [("waiting_for_votes", 2), ("no_quorum", 4)])
def test_tally_is_read_through_a_peer_that_is_not_cut_off(peer, cause, cut_off_count):
    def refuse_tally(*arguments, **options):
        cut_off.status = replace(peer.status, cause=cause)  # it has noticed by now
        raise UnavailableError(503, "unavailable", "too few peers have answered")

    cut_off, results = copy.copy(peer), []
    cut_off.get_tally = refuse_tally
    audit_round([*[cut_off] * cut_off_count, peer], ROUND, report_result=results.append)
    assert results[-1].startswith("labels:")
    with pytest.raises(UnavailableError):
        audit_round([cut_off] * 2, ROUND)


def test_phone_that_cannot_fetch_old_labels_counts_as_no_answer(peer):
    """ops-101"""

    def refuse_labels(*arguments):
        raise UnavailableError(503, "unavailable", "no peer has supplied the labels")

    phone, results = copy.copy(peer), []
    phone.get_labels = refuse_labels
    audit_round([phone, peer], ROUND, report_result=results.append)
    assert "1 of 2 peers answered" in results[0] and results[-1].startswith("labels:")


def test_one_peer_directory_is_enough(finished_round):
    output = run_command("audit", finished_round[0].directory / "peers/0001", "--round", 1)
    assert "1 of 1 peers answered" in output


def test_open_round_cannot_be_audited(finished_round):
    arguments = ("audit", finished_round[0].directory, "--round", 3, "--timeout", 0)
    assert "no peer serves round 3 as final" in run_command(*arguments, exit_code=1)


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"peer": 3}, "mismatch in acknowledgement: peer 3 is not a participant"),
        ({"attempt": 99}, "mismatch in acknowledgement: attempt 99 is neither final nor aborted"),
        ({"digest": "00"}, "mismatch in acknowledgement: the vote file of peer 1 has digest"),
        ({"round": 1}, "is for round 1; expected round 2"),
    ],
)
def test_altered_acknowledgement_fails(run_audit, changes, expected_message):
    assert expected_message in run_audit(1, **changes)


def test_altered_vote_file_fails(run_audit, vote_directory):
    vote = generate_vote(ROUND, 2)
    vote[17] = (vote[17] + 1) % CLASS_COUNT
    np.save(vote_directory / "2.npy", vote)
    assert "mismatch in votes: count[17, " in run_audit(1)


def test_unusable_vote_file_is_named(run_audit, vote_directory):
    np.save(vote_directory / "2.npy", np.zeros(3, int))
    assert "2.npy has 3 values" in run_audit(1)
    np.save(vote_directory / "2.npy", np.full(PROBE_COUNT, -2))
    assert "2.npy: vector[0] is -2" in run_audit(1)
    (vote_directory / "2.npy").unlink()
    assert "2.npy does not exist" in run_audit(1)


def test_different_records_fail(finished_round, peer):
    peer.record = replace(peer.record, participants=[0, 1, 3])
    other_peer = finished_round[0].peers[1].create_client()
    assert_mismatch([other_peer, peer], "differ in the field participants")


def test_different_labels_fail(finished_round, peer):
    peer.labels[0] += 1
    other_peer = finished_round[0].peers[1].create_client()
    assert_mismatch([other_peer, peer], f"agreement: the labels from {peer.api_url}")


def test_altered_earlier_decision_breaks_the_chain(peer):
    first_decision = Decision.decode_record(peer.decisions[0])
    peer.decisions[0] = encode_value(replace(first_decision, reachable=PeerSet()))
    assert_mismatch([peer], "hash chain: decision 2 does not follow")


def test_other_genesis_breaks_the_chain(peer):
    peer.genesis = replace(peer.genesis, members=peer.genesis.members[:3])
    assert_mismatch([peer], "hash chain: decision 1 does not follow")


def test_undecodable_decision_fails(peer):
    peer.decisions[1] = peer.decisions[1][:-5]
    assert_mismatch([peer], "hash chain: decision 2 is invalid")


def test_skipped_round_fails(peer):
    peer.alter_decision(round_number=ROUND + 1)
    assert_mismatch([peer], "mismatch in round order")


@pytest.mark.parametrize(
    ("participants", "expected_message"),
    [([0, 1], "2 of 4 peers have voted; the quorum is 3"), ([0, 1, 2, 9], "unregistered peer 9")],
)
def test_invalid_participants_fail(peer, participants, expected_message):
    peer.alter_outcome(participants=PeerSet.from_indices(participants))
    assert_mismatch([peer], expected_message)


def test_unsigned_membership_change_fails(peer):
    peer.alter_decision(removals=(Removal(3, bytes(64)),))
    assert_mismatch([peer], "the change of peer 3 has no valid signature")


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"participants": [0, 1, 2, 3]}, "record: its participants differs"),
        ({"aborted_attempts": [AbortedAttempt(9, "")]}, "record: its aborted_attempts differs"),
        ({"decision_hash": "00"}, "record: its decision_hash differs"),
        ({"height": 1}, "record: no decision up to height 1"),
        ({"tally_part_starts": [1]}, "tally: the record's parts"),
        ({"tally_digest_radix": 1}, "tally: the record's parts"),
    ],
)
def test_altered_record_fails(peer, changes, expected_message):
    peer.record = replace(peer.record, **changes)
    assert_mismatch([peer], expected_message)


def test_altered_tally_fails(peer):
    peer.tally = dataclasses.replace(peer.tally, counts=peer.tally.counts * 2)
    assert_mismatch([peer], "tally: it has digest")
    peer.tally = peer.tally.select_rows(0, 5)
    assert_mismatch([peer], "tally: it has 5 rows")


def test_doubled_votes_fail_even_with_a_matching_digest(peer):
    peer.tally = dataclasses.replace(peer.tally, counts=peer.tally.counts * 2)
    digest = compute_tally_digest([peer.tally.compute_digest()], 2)
    peer.alter_outcome(tally_digest=digest)
    peer.record = replace(peer.record, tally_digest=digest.hex(), tally_part_starts=[0])
    assert_mismatch([peer], "has 6 votes of 3 participants")


def test_wrong_label_fails_even_with_a_matching_digest(peer):
    peer.labels[11] += 1
    digest = compute_vector_digest(peer.labels)
    peer.alter_outcome(labels_digest=digest)
    peer.record = replace(peer.record, labels_digest=digest.hex())
    assert_mismatch([peer], "labels: probe 11 has label")


def test_acknowledgement_of_an_aborted_attempt_passes(finished_round, peer):
    final = peer.read_last_decision()
    abort = replace(final, outcome=Abort("cell 0 is lost"))
    peer.decisions[-1:] = [encode_value(abort), encode_value(final)]
    attempt = final.attempt + 1
    peer.alter_decision(
        height=final.height + 1, previous_hash=abort.compute_hash(), attempt=attempt
    )
    aborted = [*peer.record.aborted_attempts, AbortedAttempt(final.attempt, "cell 0 is lost")]
    peer.record = replace(peer.record, attempt=attempt, aborted_attempts=aborted)
    results = []
    audit_round([peer], ROUND, [replace(finished_round[1][0], peer=3)], None, 0, results.append)
    assert "of peer 3 is recorded as aborted" in results[2]


def test_expired_tally_is_reported_and_fails_only_with_vote_files(peer, vote_directory):
    peer.tally, results = None, []
    audit_round([peer], ROUND, report_result=results.append)
    assert results[-1].startswith("tally: not checked")
    with pytest.raises(ExpiredError):
        audit_round([peer], ROUND, vote_directory=vote_directory)
