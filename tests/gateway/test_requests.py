"""Invalid, partial and excessive requests, against gateways in the simulator."""

import contextlib
from collections import Counter
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.messages.dispersal import Receipts
from tallynet.protocol.roles.gateway import collector, phone_votes, uploads
from tallynet.protocol.roles.gateway.answers import STATUS_CODES, RefusalError
from tallynet.protocol.roles.gateway.rate_limiter import RateLimiter
from tallynet.protocol.roles.gateway.routes import PHONE_REQUEST_BURST
from tallynet.runtime.api.exchange import ApiError
from tallynet.runtime.gateway import reads
from tallynet.simulation.server_lists import derive_simulated_key
from tallynet.voter_protocol.bodies import Transfer, decode_body, encode_body
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import Inquiry, Presence, Read
from tests.gateway.simulated import TASK, Fleet, build_phone_member, sign_certificate, sign_list
from tests.voter_protocol.support import mutate_bytes


@pytest.fixture(scope="module")
def open_fleet():
    """Round 1 is final, and no request of this module may change round 2."""
    fleet = Fleet()
    fleet.run_round(1)
    yield fleet
    fleet.advance_time(30)
    assert fleet.get_peer(0).requests.get_status().progress.vote_count == 0
    assert fleet.simulation.chain.epoch.attempt == 1
    assert len(fleet.simulation.registered) == 27


def edit_body(request, **changes):
    """A change is a value, or a function of the old one."""
    body = decode_body(request.body)
    values = {k: v(getattr(body, k)) if callable(v) else v for k, v in changes.items()}
    return request._replace(body=encode_body(replace(body, **values)))


def edit_query(request, **parameters):
    return request._replace(query=request.query | parameters)


def list_invalid_requests(fleet):
    phone, other = fleet.phones[:2]
    vote, state = fleet.build_vote(phone, 2), phone.build_state_request(0)
    other_vote, ticket = decode_body(fleet.build_vote(other, 2).body), fleet.build_ticket(100)
    newcomer, server = fleet.create_phone(100), fleet.create_phone(0)

    def enroll(signer=newcomer, **changes):
        return signer.build_signed_request("enrollment", replace(ticket, **changes))

    def change_transfer(**changes):
        return edit_body(vote, transfer=lambda transfer: replace(transfer, **changes))

    def extend_statement(byte_count):
        suffix = b"x" * byte_count
        return edit_body(vote, signed=lambda old: Signed(old.statement + suffix, old.signatures))

    unsigned = msgspec.msgpack.encode(build_phone_member(100))
    usurper = fleet.create_phone(phone.index)
    usurper.key = derive_simulated_key(100)
    return {
        "invalid_request": [
            state._replace(query={}),
            *(edit_query(state, after=text) for text in ("-1", "x", "", "2147483648", "9" * 5_000)),
            edit_query(state, backlog="0"),
            edit_query(state, base="2"),
            vote._replace(body=vote.body[:-1]),
            vote._replace(route="PUT /v1/confirmation"),
            *(edit_body(vote, **{name: None}) for name in ("signed", "transfer", "payload")),
            edit_body(vote, transfer=other_vote.transfer, payload=other_vote.payload),
            edit_body(vote, transfer=Transfer.describe_payload(b"xyz", 0), payload=b"xyz"),
            change_transfer(base_round=7),
            change_transfer(payload_digest=bytes(32)),
            change_transfer(offset=1),
            extend_statement(1),
            phone.build_confirmation(1, evidence=sign_certificate(phone.results[1], range(4))),
        ],
        "wrong_network": [
            fleet.build_vote(phone, 2, network_id=bytes(32)),
            enroll(network_id=bytes(32)),
        ],
        "invalid_signature": [
            fleet.build_vote(phone, 2, voter=other.index),
            fleet.build_vote(usurper, 2),
            extend_statement(32),  # a well-formed `ready_file_digest`
            enroll(phone),
        ],
        "invalid_ticket": [
            enroll(authorization=b""),
            enroll(authorization=unsigned),
            enroll(authorization=fleet.build_ticket(101).authorization),
        ],
        "other_key": [enroll(usurper, voter=phone.index)],
        "not_registered": [
            fleet.build_vote(newcomer, 2),
            fleet.build_vote(server, 2),
            fleet.build_vote(phone, 2, voter=2**31 - 1),
        ],
        "unknown_route": [vote._replace(route="GET /v1/vote"), state._replace(route="GET /")],
        "round_not_open": [fleet.build_vote(phone, 3)],
        "wrong_task": [fleet.build_vote(phone, 2, task=replace(TASK, task_digest="other"))],
        "other_result": [phone.build_confirmation(1, bytes(32))],
        "too_large": [
            change_transfer(size=2**30),
            extend_statement(4_096),
        ],
        "unavailable": [edit_query(state, list="2"), phone.build_confirmation(2, bytes(32))],
    }


def test_invalid_request_gets_its_error_code(open_fleet):
    for expected_code, requests in list_invalid_requests(open_fleet).items():
        replies = [open_fleet.send_request(open_fleet.phones[0], 0, item) for item in requests]
        assert [reply.code for reply in replies] == [expected_code] * len(requests), replies


def build_optional_request(phone, random):
    network_id = phone.server_list.network_id
    if (draw := random.random()) < 0.3:
        return phone.build_signed_request("read", Read(network_id, phone.index, "/v1/status"))
    if draw < 0.5:
        return phone.build_signed_request("inquiry", Inquiry(network_id, 1, phone.index, bytes(20)))
    presence = Presence(network_id, phone.index, 1, random.choice([bytes(32), b"n" * 32]))
    return phone.build_signed_request("presence", presence)


def test_mutated_read_targets_are_parsed_or_refused():
    random, target = Random(1), b"/v1/rounds/1/tally?start=0&stop=2&timeout=9&permission=1.2.AA"
    for _ in range(3_000):
        text = mutate_bytes(target, random).decode(errors="replace")
        with contextlib.suppress(ApiError):
            assert "timeout" not in reads._build_request(Read(bytes(32), 3, text)).query


def test_mutated_requests_get_documented_answers():
    """Statements are also mutated before they are signed, so that they pass that check."""
    fleet, random, codes = Fleet(), Random(1), Counter()
    fleet.run_round(1)
    newcomer = fleet.create_phone(100)
    for _ in range(30):
        pending = []
        for _ in range(100):
            phone = random.choice(fleet.phones[:8])  # too few to decide the round
            evidence = sign_certificate(phone.results[1], range(5))
            phone, request = random.choice(
                [
                    (phone, fleet.build_vote(phone, 2)),
                    (phone, phone.build_confirmation(1, evidence=evidence)),
                    (
                        newcomer,
                        newcomer.build_signed_request("enrollment", fleet.build_ticket(100)),
                    ),
                    (phone, phone.build_state_request(0, base=1, backlog=1, offset=3, payload="")),
                    (phone, build_optional_request(phone, random)),
                ]
            )
            if not request.body:
                name = random.choice(list(request.query))
                text = mutate_bytes(request.query[name].encode(), random)
                request = edit_query(request, **{name: text.decode(errors="surrogateescape")})
            elif random.random() < 0.5:
                request = request._replace(body=mutate_bytes(request.body, random))
            else:
                statement = mutate_bytes(decode_body(request.body).signed.statement, random)
                signed = Signed.sign_statement(statement, phone.index, phone.key)
                request = edit_body(request, signed=signed)
            pending.append((phone, fleet.start_request(random.choice(fleet.servers), request)))
        fleet.advance_time(11)
        codes.update(fleet.read_answer(*item).code for item in pending)
    assert {"200", "202", "invalid_request", "invalid_ticket", "wrong_task"} <= set(codes)
    assert set(codes) <= {"200", "202", *STATUS_CODES}
    assert len(fleet.run_round(2).counted) == len(fleet.phones)


def test_vote_arrives_in_parts():
    fleet = Fleet()
    phone = fleet.phones[0]

    def send_part(start, stop, server=0, variant=0):
        request = fleet.build_vote(phone, 1, variant, start=start, stop=stop)
        reply = fleet.send_request(phone, server, request)
        return reply.body.transfer.offset if reply.code == "202" else reply.code

    assert [send_part(0, 5), send_part(0, 0), send_part(0, 5), send_part(7, 9)] == [5] * 4
    assert send_part(5, 9, server=1) == 0
    assert [send_part(5, 9), send_part(9, 12, variant=1), send_part(9, 12)] == [9, 0, 0]
    assert send_part(0, 5) == 5
    fleet.advance_time(DEFAULT_TIMING.submission_lifetime_seconds + 1)
    assert [send_part(5, 9), send_part(0, 9), send_part(9, None)] == [0, 9, "200"]


def test_partial_uploads_are_bounded(monkeypatch):
    monkeypatch.setattr(uploads, "MAX_STORED_BYTES", 10_000)
    store, transfer = (
        uploads.PartialUploads(DEFAULT_TIMING),
        Transfer.describe_payload(bytes(5_000), 0),
    )
    for voter in range(10):
        store.add_part(voter, transfer, bytes(4_000), now=0)
    offsets = [store.add_part(voter, transfer, b"", now=0).offset for voter in (9, 8, 0)]
    assert offsets == [4_000, 4_000, 0]


def test_download_resumes_on_any_server_that_has_the_same_payload(open_fleet):
    phone = open_fleet.phones[0]

    def fetch_body(server, **parameters):
        request = phone.build_state_request(0, **parameters)
        return open_fleet.send_request(phone, server, request).body

    whole = fetch_body(0)
    rest = fetch_body(1, payload=whole.transfer.payload_digest.hex(), offset=7)
    assert (rest.transfer, rest.payload) == (replace(whole.transfer, offset=7), whole.payload[7:])
    assert fetch_body(1, payload="00" * 32, offset=7).payload == whole.payload
    assert fetch_body(2, decided=1).payload is None


def test_state_version_changes_whenever_a_reusable_answer_does():
    fleet, cache = Fleet(), {}
    routes = fleet.get_peer(0).gateway.routes
    requests = [
        fleet.phones[0].build_state_request(after, base=flag, decided=flag)
        for after in range(3)
        for flag in range(2)
    ]

    def compare_answers():
        """Return the number of reusable ones."""
        fleet.advance_time(1)
        for _ in range(2):  # the first pass may collect certificates
            pending = [fleet.start_request(0, request) for request in requests]
            fleet.wait_until(lambda pending=pending: all(pending))
            version = routes.get_state_version()
            for index, (answer,) in enumerate(pending):
                assert answer.state_version in (0, version)
                assert answer == cache.get((version, index), answer)
                if answer.state_version:
                    cache[version, index] = answer
        return sum(answer.state_version > 0 for (answer,) in pending)

    for round_number in (1, 2):
        fleet.submit_votes(fleet.phones, round_number)
        assert compare_answers() == len(requests)
        fleet.wait_for_decision(round_number)
        assert compare_answers() == len(requests)
        fleet.confirm_result(fleet.phones, round_number)
        assert compare_answers() == len(requests)
    fleet.publish_list(sign_list(2, fleet.listed))
    assert compare_answers() == len(requests)
    fleet.simulation.cut_off_peers([0])
    fleet.wait_until(lambda: fleet.get_peer(0).lacks_quorum)
    assert routes.get_state_version() == compare_answers() == 0


def test_backlog_skips_old_rounds():
    fleet = Fleet()
    for round_number in (1, 2, 3):
        fleet.run_round(round_number)
    phone = fleet.create_phone(100)
    for backlog, expected_round in ((1, 3), (2, 2), (9, 1)):
        request = phone.build_state_request(0, backlog=backlog, base=1, decided=int(backlog < 9))
        reply = fleet.send_request(phone, 0, request)
        assert (reply.statement.round_number, reply.body.transfer.base_round) == (expected_round, 0)


def test_rate_limit_of_one_phone_spares_the_others(open_fleet):
    phone, other = open_fleet.phones[-2:]
    requests = [(phone, 6, phone.build_confirmation(1))] * (PHONE_REQUEST_BURST + 3)
    replies = open_fleet.send_requests([*requests, (other, 6, other.build_confirmation(1))])
    expected = ["200"] * PHONE_REQUEST_BURST + ["rate_limited"] * 3 + ["200"]
    assert [reply.code for reply in replies] == expected
    open_fleet.advance_time(1)
    assert open_fleet.send_requests(requests[:1])[0].code == "200"


def test_retry_after_is_the_time_until_the_next_token():
    limiter = RateLimiter("requests", rate=0.1, burst=2)
    limiter.take_token("a", 0)
    limiter.take_token("a", 0)
    with pytest.raises(RefusalError) as error:
        limiter.take_token("a", 3)
    assert error.value.answer.retry_after_seconds == 7
    limiter.take_token("a", 10)


def test_overloaded_gateway_refuses_at_once_and_recovers(monkeypatch):
    monkeypatch.setattr(collector, "MAX_WAITING_COUNT", 5)
    fleet = Fleet()
    pending = [fleet.start_request(0, fleet.build_vote(phone, 1)) for phone in fleet.phones[:8]]
    assert [len(answers) for answers in pending] == [0] * 5 + [1] * 3
    fleet.wait_until(lambda: all(pending))
    codes = [fleet.read_answer(*item).code for item in zip(fleet.phones, pending, strict=False)]
    assert codes == ["200"] * 5 + ["overloaded"] * 3
    fleet.submit_votes(fleet.phones[5:8], 1, [0])


def test_gateway_whose_requests_are_late_refuses_further_ones(monkeypatch):
    monkeypatch.setattr(collector, "MAX_LATE_COUNT", 3)
    fleet = Fleet()
    fleet.simulation.network.lost_types = {Receipts}
    pending = [fleet.start_request(0, fleet.build_vote(phone, 1)) for phone in fleet.phones[:4]]
    fleet.advance_time(collector.LATE_SECONDS + 0.1)
    assert not any(pending)

    phone = fleet.phones[4]
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "overloaded"
    fleet.simulation.network.lost_types = set()
    fleet.wait_until(lambda: all(pending))
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "200"


def test_vote_is_refused_before_its_transcoding_if_workers_are_behind(monkeypatch):
    monkeypatch.setattr(phone_votes, "MAX_TRANSCODING_COUNT", 0)
    fleet = Fleet()
    phone = fleet.phones[0]
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "overloaded"
    assert fleet.send_request(phone, 0, phone.build_state_request(0)).code == "200"


def test_lost_job_fails_only_its_request(monkeypatch):
    monkeypatch.setattr(phone_votes, "MAX_TRANSCODING_COUNT", 1)  # a lost job must free its slot
    fleet = Fleet()
    phone = fleet.phones[0]
    with monkeypatch.context() as patch:
        patch.setattr(phone_votes, "transcode_vote", lambda *_: None)
        assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "unavailable"
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 1)).code == "200"
