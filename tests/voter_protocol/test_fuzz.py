"""Seeded mutations of the test vectors. A parser returns a valid value, or raises `FormatError`."""

import zlib
from collections import Counter
from random import Random

import numpy as np
import pytest

from tallynet.tally.labels import Labels
from tallynet.tally.vector import check_class_range
from tallynet.voter_protocol import bodies, statements
from tallynet.voter_protocol.certificates import Signed, VerificationError, verify_certificate
from tallynet.voter_protocol.codec import PayloadCodec, compute_max_payload_size
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import FinalResult, ServerList, Task
from tests.voter_protocol.support import mutate_bytes, read_cases

TYPES = vars(statements) | vars(bodies)


def fuzz_parser(cases, check_case, count):
    """`check_case` mutates one case. Both accepted and refused inputs must occur."""
    random, outcomes = Random(1), Counter()
    valid_cases = [case for case in cases if case["valid"] == "1"]
    for _ in range(count):
        try:
            check_case(random.choice(valid_cases), random)
            outcomes["accepted"] += 1
        except (FormatError, VerificationError):
            outcomes["refused"] += 1
    assert len(outcomes) == 2, outcomes


def test_mutated_records():
    def check_case(case, random):
        record_type = TYPES[case["type"]]
        record = record_type.decode_record(mutate_bytes(bytes.fromhex(case["encoded"]), random))
        assert record_type.decode_record(record.encode_record()) == record

    fuzz_parser(read_cases("records"), check_case, 20_000)


def test_mutated_bodies():
    def check_case(case, random):
        data = mutate_bytes(bytes.fromhex(case["encoded"]), random)
        body = bodies.decode_body(data, is_interrupted=random.random() < 0.5)
        assert bodies.decode_body(bodies.encode_body(body)) == body

    fuzz_parser(read_cases("bodies"), check_case, 10_000)


def test_mutated_payloads():
    def check_case(case, random):
        task = Task(int(case["probe_count"]), int(case["class_count"]), "")
        codec = PayloadCodec(
            task, np.array(case["base"].split(), np.int32) if case["base"] else None
        )
        payload = zlib.compress(mutate_bytes(bytes.fromhex(case["inflated"]), random), wbits=-15)
        if random.random() < 0.3:
            payload = mutate_bytes(payload, random)
        vector = codec.decode_payload(payload, case["has_exponents"] == "1").vector
        assert len(vector) == task.probe_count
        check_class_range(vector, task.class_count)

    fuzz_parser(read_cases("payloads"), check_case, 10_000)


def test_no_mutation_certifies_another_statement():
    def check_case(case, random):
        signed_list = Signed.decode_record(bytes.fromhex(case["server_list"]))
        data = bytes.fromhex(case["certificate"])
        mutated = Signed.decode_record(mutate_bytes(data, random))
        verify_certificate(mutated, ServerList.decode_record(signed_list.statement), FinalResult)
        assert mutated.statement == Signed.decode_record(data).statement

    fuzz_parser(read_cases("certificates"), check_case, 2_000)


@pytest.mark.parametrize("seed", range(20))
def test_random_labels_round_trip(seed):
    random = np.random.default_rng(seed)
    task = Task(int(random.integers(1, 3_000)), int(2 ** random.uniform(1, 24)), "")
    base, other = random.integers(-1, task.class_count, (2, task.probe_count), np.int32)
    vector = np.where(random.random(task.probe_count) < random.random(), base, other)
    exponents = np.where(vector == -1, -1, random.integers(0, 31, len(vector))).astype(np.int8)
    codec = PayloadCodec(task, base if seed % 2 else None)
    payload = codec.encode_payload(Labels(vector, exponents))
    assert len(payload) <= compute_max_payload_size(task)
    decoded = codec.decode_payload(payload, has_exponents=True)
    assert np.array_equal(decoded.vector, vector)
    assert np.array_equal(decoded.count_exponents, exponents)
