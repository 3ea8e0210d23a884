"""The published test vectors against the Python implementation."""

import contextlib
import zlib

import numpy as np
import pytest

from tallynet.voter_protocol import bodies, certificates, statements
from tallynet.voter_protocol.access import Access, decode_authorization, encode_authorization
from tallynet.voter_protocol.bodies import decode_body
from tallynet.voter_protocol.certificates import Signed, VerificationError
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.keys import SigningKey, derive_signing_key
from tallynet.voter_protocol.statements import DecidedResult, FinalResult, ServerList, Task
from tests.voter_protocol.support import read_cases

TYPES = vars(statements) | vars(bodies)


def parametrize_cases(name):
    return pytest.mark.parametrize("case", read_cases(name), ids=lambda case: case["case"])


def expect_verdict(case, error_type):
    return contextlib.nullcontext() if case["valid"] == "1" else pytest.raises(error_type)


def parse_vector(text):
    return np.array(text.split(), np.int32)


def parse_signed(text):
    return Signed.decode_record(bytes.fromhex(text))


def parse_list(text):
    return ServerList.decode_record(parse_signed(text).statement)


def parse_result(text):
    return statements.decode_statement(bytes.fromhex(text), DecidedResult, FinalResult)


def get_field(value, path):
    for name in path.split("."):
        value = value[int(name)] if name.isdigit() else getattr(value, name)
    return value


@parametrize_cases("keys")
def test_key_derivation_is_stable(case):
    assert SigningKey(int(case["private_value"], 16)).public_key.hex() == case["public_key"]
    assert derive_signing_key(case["case"].encode()).public_key.hex() == case["public_key"]


@parametrize_cases("records")
def test_record(case):
    with expect_verdict(case, FormatError):
        record = TYPES[case["type"]].decode_record(bytes.fromhex(case["encoded"]))
    if case["valid"] == "1":
        assert (record.encode_record().hex() == case["encoded"]) == (case["is_canonical"] == "1")
        for path in list(case)[5:]:
            value = get_field(record, path)
            value = int(value) if isinstance(value, bool) else value
            assert (value.hex() if isinstance(value, bytes) else str(value)) == case[path]


@parametrize_cases("authorizations")
def test_authorization(case):
    server_list, voter = parse_list(case["server_list"]), int(case["voter"])
    fields = server_list.network_id, server_list.sequence, voter, bytes.fromhex(case["ticket"])
    signed = decode_authorization(case["header"])
    assert Access(*fields).encode_record().hex() == case["statement"] == signed.statement.hex()
    assert encode_authorization(parse_signed(case["signed"])) == case["header"]
    assert signed.is_signed_by(voter, derive_signing_key(b"phone").public_key)


@parametrize_cases("bodies")
def test_body(case):
    with expect_verdict(case, FormatError):
        body = decode_body(bytes.fromhex(case["encoded"]), case["is_interrupted"] == "1")
    if case["valid"] == "1":
        names = [name for name in body.__struct_fields__[1:] if getattr(body, name) is not None]
        names += [f"server_lists.{index}" for index in range(len(body.server_lists))]
        values = {name: get_field(body, name) for name in names}
        assert {
            name: (value if name == "payload" else value.encode_record()).hex()
            for name, value in values.items()
        } == dict(list(case.items())[4:])


def build_reference_stream(case):
    """Follow the specification's text, without the codec."""
    vector = parse_vector(case["vector"]).tolist()
    base = parse_vector(case["base"]).tolist() or [-1] * len(vector)
    order = sorted(range(len(vector)), key=lambda probe: (base[probe], probe))
    changes = [vector[probe] for probe in order if vector[probe] != base[probe]]
    stream = b""
    for bits in ([vector[p] != base[p] for p in order], [value != -1 for value in changes]):
        bitmap = sum(bit << index for index, bit in enumerate(bits))
        stream += bitmap.to_bytes((len(bits) + 7) // 8, "little")
    class_count = int(case["class_count"])
    for shift in (0, 8, 16)[: 1 + (class_count > 256) + (class_count > 65_536)]:
        stream += bytes(value >> shift & 255 for value in changes if value != -1)
    return stream + bytes(v for v in parse_vector(case.get("exponents", "")).tolist() if v != -1)


@parametrize_cases("payloads")
def test_payload(case):
    task = Task(int(case["probe_count"]), int(case["class_count"]), "")
    codec = PayloadCodec(task, parse_vector(case["base"]) if case["base"] else None)
    with expect_verdict(case, FormatError):
        labels = codec.decode_payload(bytes.fromhex(case["payload"]), case["has_exponents"] == "1")
    if case["valid"] == "1":
        assert labels.vector.tolist() == parse_vector(case["vector"]).tolist()
        assert labels.compute_exponents_digest().hex() == case.get("exponents_digest", "")
        inflated = zlib.decompress(codec.encode_payload(labels), -15)
        assert inflated == bytes.fromhex(case["inflated"]) == build_reference_stream(case)


@parametrize_cases("certificates")
def test_certificate(case):
    certificate, server_list = parse_signed(case["certificate"]), parse_list(case["server_list"])
    with expect_verdict(case, (FormatError, VerificationError)):
        statement = certificates.verify_certificate(certificate, server_list, TYPES[case["type"]])
        assert certificate.statement.startswith(statement.encode_record())


@parametrize_cases("server_lists")
def test_server_list(case):
    with expect_verdict(case, VerificationError):
        actual = certificates.verify_next_list(
            parse_signed(case["next"]), parse_list(case["previous"])
        )
        assert actual == parse_list(case["next"])


@parametrize_cases("list_changes")
def test_list_change(case):
    with expect_verdict(case, VerificationError):
        held = parse_list(case["previous"])
        actual, first_round = certificates.follow_lists(held, [parse_signed(case["next"])])
        assert (actual is not held) == (case["is_adopted"] == "1")
        assert first_round == int(case["first_discarded_round"])


@parametrize_cases("contradictions")
def test_contradiction(case):
    held, received = parse_result(case["held"]), parse_result(case["received"])
    assert certificates.is_contradiction(held, received) == (case["is_contradiction"] == "1")


@parametrize_cases("receipts")
def test_receipt(case):
    receipt = statements.Receipt.decode_record(bytes.fromhex(case["receipt"]))
    participation = statements.Participation.decode_record(bytes.fromhex(case["participation"]))
    actual = certificates.is_receipt_violated(receipt, parse_result(case["result"]), participation)
    assert actual == (case["is_violated"] == "1")


def test_answers_of_the_visit_verify():
    cases = read_cases("visit")
    server_list, verified_types = parse_list(cases[0]["server_list"]), []
    types = (statements.Receipt, statements.Participation, DecidedResult, FinalResult)
    for answer in (decode_body(bytes.fromhex(case["answer_body"])) for case in cases):
        for signed in answer.server_lists:
            server_list = certificates.verify_next_list(signed, server_list)
        if answer.signed is not None:
            statement = certificates.verify_certificate(answer.signed, server_list, *types)
            verified_types.append(type(statement))
            if answer.payload and not answer.transfer.offset:
                PayloadCodec(statement.task).decode_result(answer.payload, statement)
    assert set(verified_types) == set(types)


def test_labels_with_another_digest_are_refused():
    answer = decode_body(bytes.fromhex(read_cases("visit")[4]["answer_body"]))
    result = DecidedResult.decode_record(answer.signed.statement)
    codec = PayloadCodec(result.task)
    for field_index in range(2):  # the vector, then the exponents
        labels = codec.decode_payload(answer.payload, has_exponents=True)
        labels[field_index][0] += 1
        with pytest.raises(VerificationError, match="other digests"):
            codec.decode_result(codec.encode_payload(labels), result)
