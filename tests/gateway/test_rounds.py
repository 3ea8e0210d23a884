"""Rounds of phones and ordinary peers in the simulator, with faults."""

import pickle
from collections import Counter
from random import Random

import pytest
from msgspec.structs import asdict, replace

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import KEYFRAME_INTERVAL
from tallynet.protocol.genesis import Removal
from tallynet.protocol.interface import Job, Key, Table, WriteBatch
from tallynet.protocol.messages.dispersal import DispersalRequest, StoreFragments, UploadRequest
from tallynet.protocol.messages.gateway import SignatureReply, SignatureRequest
from tallynet.protocol.messages.tallying import CountIncrement, TaskResult
from tallynet.protocol.records.decision import Abort
from tallynet.protocol.roles.gateway.signer import sign_statements
from tallynet.protocol.roles.gateway.vote_id_index import INDEXED_ROUND_COUNT, VoteIdIndex
from tallynet.voter_protocol.certificates import is_contradiction, is_receipt_violated
from tallynet.voter_protocol.statements import (
    NO_VOTE_ID,
    DecidedResult,
    FinalResult,
    Participation,
    decode_statement,
)
from tests.gateway.simulated import Fleet, sign_certificate, sign_list
from tests.simulation.support import request_checkpoint, start_peers, submit_recovery, submit_votes


def record_signatures(fleet):
    """Return a list that gets (process, statement) for each signature that leaves a server."""
    signatures = []

    def record_frame(process, _, frame):
        replies = [message for message in frame if type(message) is SignatureReply]
        signatures.extend((process, item) for reply in replies for item, _ in reply.signatures)

    fleet.simulation.hooks.on_send.append(record_frame)
    return signatures


@pytest.mark.parametrize(
    ("options", "cell_count"),
    [
        ({}, 1),
        ({"minimum_label_votes": 2}, 1),
        ({"server_count": 1}, 1),
        ({"server_count": 12, "listed": range(5), "holders_per_cell": 4}, 3),
    ],
    ids=str,
)
def test_phones_and_peers_vote_in_exact_rounds(options, cell_count):
    fleet = Fleet(**options)
    assert len(fleet.simulation.chain.epoch.layout.cells) == cell_count
    voters, absent = fleet.phones[1:], fleet.phones[0]
    for round_number in (1, 2, 3):
        submit_votes(fleet.simulation, fleet.servers)
        receipts = fleet.submit_votes(voters, round_number)
        final_round = fleet.wait_for_decision(round_number)
        assert sorted(final_round.counted) == fleet.servers + [phone.index for phone in voters]
        participations = fleet.confirm_result(fleet.phones, round_number)
        assert (participations[0].is_counted, participations[0].vote_id) == (False, NO_VOTE_ID)
        for receipt, participation in zip(receipts, participations[1:], strict=True):
            assert (participation.is_counted, participation.vote_id) == (True, receipt.vote_id)
        fleet.advance_time(3)
        (result,) = set(fleet.fetch_results(fleet.phones, round_number))
        assert type(result) is FinalResult
        assert result.participant_count == result.registered_count - 1 == len(final_round.counted)
        assert result.has_exponents == ("minimum_label_votes" in options)
        assert round_number == 1 or not is_contradiction(absent.results[round_number - 1], result)
        exponents_digest = absent.labels[round_number].compute_exponents_digest()
        assert exponents_digest == final_round.labels.compute_exponents_digest()


def test_round_needs_the_quorum_of_votes_and_of_distinct_confirmations():
    fleet = Fleet(server_count=4, phone_count=36)  # 24 votes are 60%
    fleet.submit_votes(fleet.phones[:23], 1)
    fleet.advance_time(120)
    assert fleet.fetch_results(fleet.phones[:1], 1) == [None]
    fleet.submit_votes(fleet.phones[23:24], 1)
    fleet.wait_for_decision(1)
    required_count = fleet.get_peer(0)._finality.required_count
    assert 2 * required_count > 40
    count = required_count - len(fleet.servers)
    for _ in range(2):
        fleet.confirm_result(fleet.phones[: count - 1], 1)
        fleet.advance_time(60)
    assert {type(result) for result in fleet.fetch_results(fleet.phones, 1)} == {DecidedResult}
    phone = fleet.phones[0]
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 2)).code == "round_not_open"
    fleet.confirm_result(fleet.phones[-1:], 1)
    fleet.advance_time(5)
    assert {type(result) for result in fleet.fetch_results(fleet.phones, 1)} == {FinalResult}


def test_restored_phone_gets_the_receipt_of_its_first_vector():
    fleet = Fleet()
    phone = fleet.phones[0]
    (receipt,) = fleet.submit_votes([phone], 1)
    for server in fleet.servers:
        assert fleet.send_request(phone, server, fleet.build_vote(phone, 1, 1)).statement == receipt
    fleet.run_round(1)
    assert fleet.send_request(phone, 3, fleet.build_vote(phone, 1, 1)).statement == receipt


def test_two_vectors_through_two_gateways_at_once_get_one_receipt():
    fleet = Fleet()
    phone = fleet.phones[0]
    replies = fleet.send_requests([(phone, i, fleet.build_vote(phone, 1, i)) for i in (1, 2, 3)])
    (receipt,) = {reply.statement for reply in replies}
    assert fleet.run_round(1, fleet.phones[1:]).counted[phone.index] == receipt.vote_id


def test_steady_stream_of_votes_does_not_keep_a_round_with_its_quorum_open():
    fleet, answers = Fleet(phone_count=800), []  # 485 votes are 60%
    submit_votes(fleet.simulation, fleet.servers)
    for phone in fleet.phones:
        answers.append((phone, fleet.start_request(phone.index % 7, fleet.build_vote(phone, 1))))
        fleet.advance_time(0.02)
    counted = fleet.wait_for_decision(1).counted
    assert len(counted) < 485 + 150  # the votes of 3 s
    for phone, answer in answers:
        expected_code = "200" if phone.index in counted else "round_closed"
        assert fleet.read_answer(phone, answer).code == expected_code


def test_lost_upload_of_one_phone_delays_no_other_phone_of_its_gateway():
    fleet = Fleet()
    fleet.submit_votes(fleet.phones[:1], 1)
    leader = fleet.get_peer(0).requests.get_status().cell_leader
    gateway, lost, other = (leader + 1) % 7, *fleet.phones[1:3]
    sent = {}  # the last message of each type
    fleet.simulation.hooks.on_send.append(
        lambda _, __, frame: sent.update((type(m), m) for m in frame)
    )
    answers = fleet.start_request(gateway, fleet.build_vote(other, 1))
    fleet.wait_until(lambda: StoreFragments in sent)
    height, chain_tag = sent[StoreFragments].height, sent[StoreFragments].chain_tag
    request = DispersalRequest(height, lost.index, bytes(20), {}, NO_PEERS, chain_tag=chain_tag)
    fleet.simulation.nodes[gateway].process.receive_frame(leader, [request])
    fleet.advance_time(1.5)  # the gateway repeats an announcement after 2 s
    assert UploadRequest in sent
    assert fleet.read_answer(other, answers).code == "200"


def test_late_vote_is_refused():
    fleet = Fleet()
    fleet.run_round(1, fleet.phones[1:])
    phone = fleet.phones[0]
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "round_closed"


@pytest.mark.parametrize("fault", ["kill", "cut"])
def test_votes_in_flight_survive_the_loss_of_the_leader_and_the_proposer(fault):
    fleet = Fleet()
    status = fleet.get_peer(0).requests.get_status()
    lost = {status.cell_leader, status.proposer}
    gateways = [server for server in fleet.servers if server not in lost]
    pending = [
        fleet.start_request(gateways[phone.index % len(gateways)], fleet.build_vote(phone, 1))
        for phone in fleet.phones
    ]
    fleet.advance_time(0.1)
    (fleet.simulation.stop_peers if fault == "kill" else fleet.simulation.cut_off_peers)(lost)
    fleet.wait_until(lambda: all(pending))
    for phone, answers in zip(fleet.phones, pending, strict=True):
        assert fleet.read_answer(phone, answers).code in ("200", "unavailable")
    assert len(fleet.run_round(1).counted) == len(fleet.phones)


@pytest.mark.parametrize("zone", range(3))
def test_lost_zone_of_nine_servers_aborts_nothing(zone):
    """Every server holds every vote's fragments, so placement need not know the zones."""
    fleet = Fleet(9, 30)
    fleet.submit_votes(fleet.phones[:10], 1)
    lost = fleet.servers[zone::3]
    others = [server for server in fleet.servers if server not in lost]
    fleet.simulation.cut_off_peers(lost)
    fleet.submit_votes(fleet.phones[10:], 1, others)

    final_round = fleet.wait_for_decision(1)
    assert final_round.decision.attempt == 1
    assert final_round.counted.keys() == {phone.index for phone in fleet.phones}
    assert all(item.is_counted for item in fleet.confirm_result(fleet.phones, 1, others))


def test_waiting_requests_share_frames_and_fragment_messages():
    fleet, frames = Fleet(phone_count=40), []
    fleet.simulation.hooks.on_send.append(
        lambda process, peer, frame: (process.index, peer) == (0, 1) and frames.append(list(frame))
    )
    fleet.submit_votes(fleet.phones, 1, [0])
    fleet.wait_for_decision(1)
    fleet.confirm_result(fleet.phones, 1, [0])

    counts = Counter(type(message) for frame in frames for message in frame)
    assert 1 <= counts[StoreFragments] <= 8 and 1 <= counts[SignatureRequest] <= 8


def test_cut_off_minority_certifies_nothing_and_serves_its_stored_results():
    fleet = Fleet()
    fleet.run_round(1)
    phone = fleet.phones[0]
    (expected,) = fleet.fetch_results([phone], 1, [0])
    fleet.simulation.stop_peers([0])
    fleet.simulation.cut_off_peers([0, 1, 2])
    fleet.simulation.start_peers([0])
    assert fleet.send_request(phone, 0, phone.build_state_request(0)).statement == expected
    for _ in range(2):  # before and after the servers notice
        for request in (fleet.build_vote(phone, 2), phone.build_confirmation(1)):
            assert fleet.send_request(phone, 1, request).code == "unavailable"
        fleet.advance_time(60)
    assert fleet.send_request(phone, 1, phone.build_state_request(1)).code == "unavailable"


def test_phone_repeats_its_vote_after_an_abort():
    fleet = Fleet(server_count=15, phone_count=45, listed=range(15), holders_per_cell=3)
    simulation = fleet.simulation
    cell = simulation.chain.epoch.layout.cells[-1]
    phone = next(phone for phone in fleet.phones if phone.index in cell.voters)
    (receipt,) = fleet.submit_votes([phone], 1)
    simulation.stop_peers(cell.holders)
    others = [item for item in fleet.phones if item.index not in cell.voters]
    servers = [server for server in fleet.servers if server not in cell.holders]
    fleet.submit_votes(others[:20], 1, servers)
    fleet.wait_until(lambda: isinstance(simulation.chain.decisions[-1].outcome, Abort))
    fleet.advance_time(2)
    assert (
        fleet.send_request(phone, servers[0], phone.build_state_request(0)).body.status.attempt > 1
    )
    assert fleet.submit_votes([phone], 1, servers)[0].attempt > receipt.attempt
    fleet.run_round(1, servers=servers)
    (participation,) = fleet.confirm_result([phone], 1, servers)
    assert participation.is_counted
    assert not is_receipt_violated(receipt, phone.results[1], participation)


def test_wiped_server_signs_nothing_until_it_is_renewed():
    fleet = Fleet()
    fleet.run_round(1)
    simulation, phone, wiped = fleet.simulation, fleet.phones[0], 3
    signatures = record_signatures(fleet)
    simulation.wipe_peer(wiped)
    simulation.start_peers([wiped])
    height, wiped_request_count = simulation.chain.epoch.height, 0
    while fleet.get_peer(wiped)._history.height <= height:
        assert all(process.index != wiped for process, _ in signatures)
        wiped_request_count += 1
        assert fleet.send_request(phone, 0, phone.build_confirmation(1)).code == "200"
        fleet.advance_time(1)
    assert wiped_request_count > 1
    fleet.run_round(2)
    assert any(process.index == wiped for process, _ in signatures)


def test_signatures_follow_the_fsync_of_what_they_state():
    fleet = Fleet()
    checked_types = set()

    def check_frame(process, _, frame):
        for reply in (message for message in frame if type(message) is SignatureReply):
            for encoded, _ in reply.signatures:
                if not encoded.startswith(b"TLY1RCPT"):
                    check_statement(process, encoded)

    def check_statement(process, encoded):
        statement = decode_statement(encoded, DecidedResult, FinalResult, Participation)
        height = fleet.simulation.chain.finals[1].height
        assert process.node.storage.read_row(Key(Table.DECISION, height)) is not None
        state = process.peer._finality.state  # the fsynced one
        if isinstance(statement, Participation):
            assert state.has_majority or statement.voter in state.peers
        assert state.is_final or not isinstance(statement, FinalResult)
        checked_types.add(type(statement))

    fleet.simulation.hooks.on_send.append(check_frame)
    fleet.submit_votes(fleet.phones, 1)
    fleet.simulation.wait_for_round(1, 90)
    fleet.wait_until(lambda: all(fleet.fetch_results(fleet.phones, 1)))
    for node in map(fleet.simulation.nodes.get, fleet.servers):
        node.disk_stall_end_time = fleet.simulation.scheduler.now + 3
    fleet.run_round(1)
    fleet.fetch_results(fleet.phones, 1)
    assert len(checked_types) == 3


@pytest.mark.parametrize("is_job_lost", [False, True])
def test_large_batch_is_signed_by_a_job_with_a_copy_of_the_key(monkeypatch, is_job_lost):
    sizes, compute_result = [], Job.compute_result

    def compute_in_worker(job):
        if job.function is not sign_statements:
            return compute_result(job)
        sizes.append(len(job.arguments[0]))
        return None if is_job_lost else compute_result(pickle.loads(pickle.dumps(job)))

    monkeypatch.setattr(Job, "compute_result", compute_in_worker)
    Fleet(phone_count=40).run_round(1, servers=[0])  # each phone verifies its certificates
    assert sizes


def test_signer_with_a_wrong_key_spoils_no_certificate():
    fleet = Fleet()

    def corrupt_signatures(process, _, frame):
        for index, message in enumerate(frame):
            if process.index == 1 and type(message) is SignatureReply:
                signatures = [(item, value[:-1]) for item, value in message.signatures]
                frame[index] = replace(message, signatures=signatures)

    fleet.simulation.hooks.on_send.insert(0, corrupt_signatures)
    fleet.run_round(1, servers=[0])  # each phone verifies its certificates


def test_contradicting_certificate_stops_signatures_until_a_list_replaces_the_round():
    fleet = Fleet()
    fleet.run_round(1)
    phone = fleet.phones[0]
    other = FinalResult(**asdict(phone.results[1]) | {"decision_hash": bytes(32)})

    def show_evidence(server, signers):
        request = phone.build_confirmation(1, bytes(32), sign_certificate(other, signers))
        return fleet.send_request(phone, server, request).code

    assert [show_evidence(server, range(4)) for server in range(3)] == ["invalid_request"] * 3
    assert fleet.send_request(phone, 0, phone.build_confirmation(1)).code == "200"
    assert [show_evidence(server, range(5)) for server in range(3)] == ["other_result"] * 3
    fleet.simulation.stop_peers([0])
    fleet.simulation.start_peers([0])
    fleet.simulation.wait_for_catch_up([0], 90)
    assert "another result of round 1" in fleet.get_peer(0).gateway.signer.explain_refusal()
    assert fleet.send_request(phone, 5, phone.build_confirmation(1)).code == "unavailable"
    fleet.publish_list(sign_list(2, fleet.servers))
    assert fleet.send_request(phone, 5, phone.build_confirmation(1)).code == "unavailable"
    fleet.publish_list(sign_list(3, fleet.servers, first_replaced_round=1))
    fleet.run_round(2)


def test_certificate_of_an_undecided_round_prevents_a_second_result():
    fleet = Fleet()
    fleet.run_round(1)
    phone = fleet.phones[0]
    lost = sign_certificate(replace(phone.results[1], round_number=2), range(5))
    for server in range(3):
        request = phone.build_confirmation(2, phone.results[1].decision_hash, lost)
        assert fleet.send_request(phone, server, request).code == "unavailable"
    fleet.submit_votes(fleet.phones, 2)
    fleet.wait_for_decision(2)
    assert fleet.send_request(phone, 5, phone.build_state_request(1)).code == "unavailable"


def test_phone_follows_the_chain_of_server_lists():
    fleet = Fleet(server_count=9, listed=range(5))
    fleet.run_round(1)
    sleeper = fleet.phones[0]
    fleet.fetch_results([sleeper], 1, [4])
    fleet.publish_list(sign_list(7, range(9)))  # no successor, so it has no effect
    for sequence in range(2, 11):
        fleet.publish_list(sign_list(sequence, range(4, 9)))
    reply = fleet.send_request(sleeper, 4, sleeper.build_state_request(0))
    assert (len(reply.body.server_lists), reply.body.signed) == (8, None)
    reply = fleet.send_request(sleeper, 4, sleeper.build_state_request(0))
    assert reply.statement.list_sequence == sleeper.server_list.sequence == 10
    for phone in fleet.phones:  # a server that has left the list still serves it
        assert fleet.send_request(phone, 0, phone.build_state_request(1)).code == "200"
    fleet.run_round(2, servers=list(range(4, 9)))


def test_removal_that_leaves_the_list_without_a_quorum_is_refused():
    fleet = Fleet(server_count=9, listed=range(5))
    simulation, process = fleet.simulation, fleet.simulation.nodes[8].process
    simulation.request_removal(process, [0, 1, 2])
    fleet.wait_until(lambda: process.peer.requests.get_status().pending_removals.state == "refused")
    assert "gateway publish" in process.peer.requests.get_status().pending_removals.reason
    fleet.publish_list(sign_list(2, range(3, 9)), server=8)
    simulation.request_removal(process, [0, 1, 2])
    fleet.wait_until(lambda: simulation.chain.epoch.registry.removed == {0, 1, 2}, 600)
    fleet.run_round(1, servers=[3, 4])


def test_phone_enrolls_with_one_request_and_is_refused_once_it_is_revoked():
    fleet = Fleet()
    simulation, phone = fleet.simulation, fleet.create_phone(100)
    enrollment = phone.build_signed_request("enrollment", fleet.build_ticket(100))
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "not_registered"
    assert fleet.send_request(phone, 1, enrollment).code == "202"
    fleet.wait_until(lambda: phone.index in simulation.registered)
    fleet.advance_time(2)
    assert fleet.send_request(phone, 2, enrollment).code == "200"
    assert phone.index in fleet.run_round(1, [*fleet.phones, phone]).counted
    process = simulation.nodes[0].process
    removal = simulation.sign_change(Removal(phone.index, is_loss_confirmed=True))
    process.add_event("removal", process.peer.requests.submit_removals, [removal])
    fleet.wait_until(lambda: phone.index not in simulation.registered)
    fleet.advance_time(2)
    for request in (enrollment, fleet.build_vote(phone, 2), phone.build_confirmation(1)):
        assert fleet.send_request(phone, 3, request).code == "revoked"


def test_enrollments_during_a_round_lose_no_acknowledged_vote():
    fleet = Fleet(phone_count=30)
    fleet.submit_votes(fleet.phones[:10], 1)
    joining = [fleet.create_phone(index) for index in range(100, 104)]
    fleet.send_with_failover(
        joining, lambda p: p.build_signed_request("enrollment", fleet.build_ticket(p.index))
    )
    fleet.wait_until(lambda: len(fleet.simulation.registered) == 41, 600)
    fleet.advance_time(2)
    fleet.submit_votes(fleet.phones[:3], 1)  # the others sleep
    assert len(fleet.run_round(1, fleet.phones[10:] + joining).counted) == 34


@pytest.mark.parametrize("seed", range(12))
def test_rounds_are_exact_under_random_faults(seed):
    """Phones send two vectors, while one server at a time is killed, cut off or wiped."""
    random = Random(seed)
    options = random.choice([{}, {"server_count": 14, "listed": range(7), "holders_per_cell": 7}])
    fleet = Fleet(phone_count=30, seed=seed, **options)
    simulation = fleet.simulation
    for round_number in (1, 2):
        pending = []
        for phone in fleet.phones * 2:
            request = fleet.build_vote(phone, round_number, variant=random.randrange(2))
            pending.append((phone, fleet.start_request(random.choice(fleet.listed), request)))
            fleet.advance_time(random.expovariate(5))
            if len(pending) == 12:
                server, fault = random.choice(fleet.servers), random.randrange(3)
                [simulation.stop_peers, simulation.cut_off_peers, simulation.stop_peers][fault](
                    [server]
                )
                if fault == 2:
                    simulation.wipe_peer(server)
            elif len(pending) == 45:
                simulation.network.cuts.clear()
                simulation.start_peers([server])
        fleet.advance_time(12)
        receipts = [fleet.read_answer(*item).statement for item in pending]
        fleet.send_with_failover(fleet.phones, lambda p, r=round_number: fleet.build_vote(p, r))
        fleet.wait_for_decision(round_number)
        simulation.wait_for_catch_up(fleet.servers, 300)
        outcomes = {item.voter: item for item in fleet.confirm_result(fleet.phones, round_number)}
        result = fleet.phones[0].results[round_number]
        assert any(receipts)
        assert not any(is_receipt_violated(r, result, outcomes[r.voter]) for r in receipts if r)
        fleet.advance_time(5)


def test_recovered_network_signs_nothing_until_a_list_names_the_open_round():
    fleet = Fleet(server_count=4)
    fleet.run_round(1)
    phone = fleet.phones[0]
    fleet.simulation.stop_peers([2, 3])
    fleet.simulation.chain.is_decision_quorum = lambda *_: True  # a recovery has none

    def repeat_recovery():
        submit_recovery(fleet.simulation, 0, [2, 3])
        return fleet.get_peer(0).registry.removed

    fleet.wait_until(repeat_recovery)
    fleet.advance_time(5)
    for sequence, first_round, expected_code in (
        (2, 0, "unavailable"),
        (3, 3, "unavailable"),
        (4, 2, "200"),
    ):
        fleet.publish_list(sign_list(sequence, [0, 1], first_round))
        assert fleet.send_request(phone, 0, phone.build_confirmation(1)).code == expected_code


def test_vote_ids_outlast_checkpoints_and_stored_sums(monkeypatch):
    fleet = Fleet(phone_count=30)
    receipts = fleet.submit_votes(fleet.phones[:10], 1)
    request_checkpoint(fleet.simulation)
    fleet.advance_time(900)
    assert fleet.submit_votes(fleet.phones[:10], 1) == receipts
    fleet.run_round(1, fleet.phones[10:])
    fleet.advance_time(900)
    participations = fleet.confirm_result(fleet.phones[:10], 1)
    assert [item.vote_id for item in participations] == [item.vote_id for item in receipts]
    monkeypatch.delattr(History, "find_batch")  # each batch has been searched for once
    assert all(item.vote_id != NO_VOTE_ID for item in fleet.confirm_result(fleet.phones, 1))


def test_participation_has_the_counted_vote_id_after_an_abort_has_released_another():
    fleet = Fleet(server_count=15, phone_count=45, listed=range(15), holders_per_cell=3)
    simulation = fleet.simulation
    cell = simulation.chain.epoch.layout.cells[-1]
    phone = next(phone for phone in fleet.phones if phone.index in cell.voters)
    others = [item for item in fleet.phones if item is not phone]
    servers = [server for server in fleet.servers if server not in cell.holders]
    (released,) = fleet.submit_votes([phone], 1)
    simulation.network.lost_types = {CountIncrement, TaskResult}  # a counted vote stays listed
    request_checkpoint(simulation)
    simulation.stop_peers(cell.holders)
    simulation.network.lost_types = set()
    fleet.send_with_failover(others, lambda p: fleet.build_vote(p, 1), servers)
    fleet.wait_until(lambda: phone.index not in simulation.chain.epoch.ledger.voters, 600)
    fleet.advance_time(3)
    (reply,) = fleet.send_with_failover([phone], lambda p: fleet.build_vote(p, 1, 1), servers)
    fleet.submit_votes(others, 1, servers)
    simulation.start_peers(cell.holders)
    counted_id = fleet.wait_for_decision(1).counted[phone.index]
    assert counted_id == reply.statement.vote_id != released.vote_id
    fleet.wait_until(lambda: fleet.get_peer(0)._history.find_final_sum(1), 600)
    fleet.advance_time(5)
    assert fleet.confirm_result([phone], 1)[0].vote_id == counted_id
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1, 1)).statement == reply.statement


def test_old_round_has_participations_with_vote_ids():
    fleet = Fleet()
    rounds = [fleet.run_round(number) for number in range(1, INDEXED_ROUND_COUNT + 2)]
    phone = fleet.phones[0]
    old, recent = (fleet.confirm_result([phone], round_number)[0] for round_number in (1, 2))
    assert old.is_counted
    assert [old.vote_id, recent.vote_id] == [item.counted[phone.index] for item in rounds[:2]]


@pytest.mark.parametrize("retained_round_count", [1, 100])
def test_repeated_vote_of_an_old_round_gets_the_same_answer(retained_round_count):
    fleet = Fleet(retained_round_count=retained_round_count)
    late_phone, phone, *_ = fleet.phones
    receipt = fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).statement
    fleet.run_round(1, fleet.phones[1:])
    for round_number in range(2, INDEXED_ROUND_COUNT + 3):
        fleet.run_round(round_number)
    fleet.advance_time(60)

    assert fleet.send_request(phone, 1, fleet.build_vote(phone, 1)).statement == receipt
    assert fleet.send_request(phone, 2, fleet.build_vote(phone, 1, 1)).statement == receipt
    assert fleet.send_request(late_phone, 1, fleet.build_vote(late_phone, 1)).code == "round_closed"


def test_counted_vote_whose_id_no_server_finds_is_not_refused(monkeypatch):
    fleet = Fleet()
    for round_number in range(1, INDEXED_ROUND_COUNT + 2):
        fleet.run_round(round_number)
    monkeypatch.setattr(VoteIdIndex, "_fetch_admissions", lambda *_: {})
    phone = fleet.phones[0]

    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "unavailable"


def test_lost_labels_are_reported_and_can_be_skipped():
    fleet = Fleet(retained_round_count=2)  # otherwise the stored tally restores them
    for round_number in range(1, KEYFRAME_INTERVAL + 1):
        fleet.run_round(round_number)
    fleet.simulation.stop_peers(fleet.servers)
    for server in fleet.servers:
        storage = fleet.simulation.nodes[server].storage
        storage.apply_batch(WriteBatch({}, truncations={Table.LABELS: 2}))
    start_peers(fleet.simulation, fleet.servers)
    phone = fleet.create_phone(100)
    (reply,) = fleet.send_with_failover([phone], lambda _: phone.build_state_request(0))
    assert reply.code == "labels_lost"
    reply = fleet.send_request(phone, 0, phone.build_state_request(0, backlog=1))
    assert reply.statement.round_number == KEYFRAME_INTERVAL


def test_phone_can_skip_the_last_final_round_if_its_labels_and_its_tally_are_lost():
    fleet = Fleet(server_count=4)
    fleet.run_round(1)
    fleet.advance_time(120)  # the tally is stored, and the votes are erased
    fleet.simulation.stop_peers(fleet.servers)
    for server in fleet.servers:
        storage = fleet.simulation.nodes[server].storage
        storage.apply_batch(WriteBatch({}, truncations={Table.LABELS: 2, Table.BLOB: 2}))
    fleet.simulation.start_peers(fleet.servers)
    fleet.advance_time(300)
    phone = fleet.create_phone(fleet.phones[0].index)
    (reply,) = fleet.send_with_failover([phone], lambda p: p.build_state_request(0, backlog=1))
    assert reply.code == "200"
    assert (reply.statement.round_number, reply.body.transfer) == (1, None)
    assert fleet.send_request(phone, 0, phone.build_state_request(0)).code == "labels_lost"


def test_backlog_passes_an_earlier_round_whose_labels_are_lost():
    fleet = Fleet(server_count=4)
    fleet.run_round(1)
    fleet.advance_time(120)
    fleet.simulation.stop_peers(fleet.servers)
    for server in fleet.servers:
        storage = fleet.simulation.nodes[server].storage
        storage.apply_batch(WriteBatch({}, truncations={Table.LABELS: 2, Table.BLOB: 2}))
    fleet.simulation.start_peers(fleet.servers)
    fleet.advance_time(300)
    holder, phones = fleet.phones[0], [fleet.create_phone(phone.index) for phone in fleet.phones]

    first_part = fleet.build_vote(holder, 2, stop=1)
    assert fleet.send_request(holder, 0, first_part).code == "unknown_base"

    fleet.run_round(2, phones)
    phone = fleet.create_phone(holder.index)
    (reply,) = fleet.send_with_failover([phone], lambda p: p.build_state_request(0, backlog=10))
    assert (reply.code, reply.statement.round_number) == ("200", 2)


def test_confirmations_of_removed_phones_do_not_count():
    fleet = Fleet(server_count=4, phone_count=36)
    fleet.submit_votes(fleet.phones, 1)
    fleet.wait_for_decision(1)
    fleet.confirm_result(fleet.phones[:14], 1)
    simulation, process = fleet.simulation, fleet.simulation.nodes[0].process
    removals = [Removal(phone.index, is_loss_confirmed=True) for phone in fleet.phones[:10]]
    signed_removals = list(map(simulation.sign_change, removals))
    process.add_event("removal", process.peer.requests.submit_removals, signed_removals)
    fleet.wait_until(lambda: len(simulation.registered) == 30, 600)
    fleet.advance_time(3)
    for phones, expected_round in ((fleet.phones[14:20], 0), (fleet.phones[20:], 1)):
        fleet.confirm_result(phones, 1)
        fleet.advance_time(30)
        assert fleet.get_peer(0).last_final_round == expected_round


def test_late_votes_keep_a_phone_from_expiring():
    fleet = Fleet(expire_after_rounds=1)
    *voters, late_phone, absent_phone = fleet.phones
    for round_number in (1, 2, 3):
        fleet.run_round(round_number, voters)
        late_vote = fleet.build_vote(late_phone, round_number)
        assert fleet.send_request(late_phone, 0, late_vote).code == "round_closed"
        fleet.advance_time(5)

    assert list(fleet.simulation.chain.epoch.registry.expired) == [absent_phone.index]
