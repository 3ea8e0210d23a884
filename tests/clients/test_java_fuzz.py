"""The Java parsers accept exactly those mutations of the test vectors that the Python ones accept.

`VectorCheck` fails on another verdict, and on any exception but `FormatException`.
"""

import zlib
from random import Random

import numpy as np
import pytest

from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol import bodies, statements
from tallynet.voter_protocol.certificates import (
    Signed,
    VerificationError,
    verify_certificate,
    verify_next_list,
)
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import ServerList, Task
from tests.clients.java import run_program
from tests.voter_protocol.support import mutate_bytes, read_cases

TYPES = vars(statements) | vars(bodies)


def mutate_field(case, name, random):
    case[name] = (data := mutate_bytes(bytes.fromhex(case[name]), random)).hex()
    return data


def parse_list(text):
    return ServerList.decode_record(Signed.decode_record(bytes.fromhex(text)).statement)


def mutate_record(case, random):
    for name in set(case) - {"case", "type", "encoded"}:
        del case[name]
    TYPES[case["type"]].decode_record(mutate_field(case, "encoded", random))


def mutate_body(case, random):
    """A Java phone decodes a section only when it needs it, so only the framing is compared."""
    for name in set(case) - {"case", "encoded", "is_interrupted"}:
        del case[name]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bodies, "_RECORD_TYPES", {})
        patch.setattr(Signed, "decode_record", bytes)
        data = mutate_field(case, "encoded", random)
        body = bodies.decode_body(data, case["is_interrupted"] == "1")
    sections = {name: getattr(body, name) for name in body.__struct_fields__[1:]}
    sections |= {f"server_lists.{index}": item for index, item in enumerate(body.server_lists)}
    case |= {name: content.hex() for name, content in sections.items() if content is not None}


def mutate_payload(case, random):
    task = Task(int(case["probe_count"]), int(case["class_count"]), "")
    codec = PayloadCodec(task, np.array(case["base"].split(), np.int32) if case["base"] else None)
    case["payload"] = zlib.compress(mutate_field(case, "inflated", random), wbits=-15).hex()
    payload = bytes.fromhex(case["payload"])
    if random.random() < 0.3:
        payload = mutate_field(case, "payload", random)
    labels = codec.decode_payload(payload, case["has_exponents"] == "1")
    case["vector"] = " ".join(map(str, labels.vector))
    case["vector_digest"] = compute_vector_digest(labels.vector).hex()
    case["inflated"] = zlib.decompress(codec.encode_payload(labels), -15).hex()
    if labels.count_exponents is not None:
        case["exponents_digest"] = labels.compute_exponents_digest().hex()


def mutate_certificate(case, random):
    certificate = Signed.decode_record(mutate_field(case, "certificate", random))
    verify_certificate(certificate, parse_list(case["server_list"]), TYPES[case["type"]])


def mutate_list(case, random):
    signed = Signed.decode_record(mutate_field(case, "next", random))
    verify_next_list(signed, parse_list(case["previous"]))


@pytest.mark.parametrize(
    ("name", "mutate_case", "count"),
    [
        ("records", mutate_record, 10_000),
        ("bodies", mutate_body, 2_000),
        ("payloads", mutate_payload, 5_000),
        ("certificates", mutate_certificate, 500),
        ("server_lists", mutate_list, 500),
    ],
)
def test_java_agrees_with_python_on_mutated_input(java_command, tmp_path, name, mutate_case, count):
    random, cases = Random(1), []
    # A Java phone has no decoder for its own statements.
    originals = [c for c in read_cases(name) if c.get("type") not in ("Vote", "Confirmation")]
    for case in map(dict, random.choices([c for c in originals if c["valid"] == "1"], k=count)):
        try:
            mutate_case(case, random)
            cases.append(case | {"case": len(cases), "valid": 1})
        except (FormatError, VerificationError):
            cases.append(case | {"case": len(cases), "valid": 0})
    blocks = ("\n".join(f"{key} = {value}" for key, value in case.items()) for case in cases)
    (path := tmp_path / f"{name}.txt").write_text("\n\n".join(blocks), "utf-8")

    assert {case["valid"] for case in cases} == {0, 1}
    assert int(run_program([*java_command, "org.tallynet.voter.VectorCheck", path])) == count
