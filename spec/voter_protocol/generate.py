"""Writes the test vectors. Each expected verdict is stated here, not computed by the checks."""

import hashlib
import zlib
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric import utils
from msgspec.structs import asdict, replace

from tallynet.tally.labels import Labels
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.access import Access, encode_authorization
from tallynet.voter_protocol.bodies import Body, Status, Transfer, encode_body
from tallynet.voter_protocol.certificates import Signature, Signed
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.fields import Record
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import (
    NO_DIGEST,
    NO_VOTE_ID,
    Confirmation,
    DecidedResult,
    FinalResult,
    Lineage,
    Participation,
    Receipt,
    Replacement,
    Server,
    ServerList,
    Task,
    TaskFile,
    Ticket,
    Vote,
)

GROUP_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551


def hash_text(text):
    return hashlib.sha256(text.encode()).digest()


def build_vector(*values):
    return np.array(values, np.int32)


KEYS = {
    name: derive_signing_key(name.encode())
    for name in ("operator", "next operator", "phone", *(f"server {i}" for i in range(6)))
}
NETWORK, OTHER_NETWORK, VOTER = hash_text("network"), hash_text("other network"), 70_000
TASK = Task(10, 300, "wörter-1")
SERVERS = [
    Server(i, KEYS[f"server {i}"].public_key, f"https://s{i}.example:8443") for i in range(6)
]
LIST = ServerList(NETWORK, 1, KEYS["operator"].public_key, 0, 4, tuple(SERVERS[:5]), b"")
NEXT_LIST = replace(
    LIST, sequence=2, operator_key=KEYS["next operator"].public_key, servers=tuple(SERVERS[1:])
)
VECTOR = build_vector(7, 299, -1, 7, 256, 0, -1, 7, 3, 3)
LABELS = Labels(
    build_vector(7, 299, 5, 7, -1, 0, -1, 7, 3, 5),
    np.array([3, 0, 1, 30, -1, 2, -1, 0, 0, 4], np.int8),
)
TICKET = Ticket(NETWORK, VOTER, KEYS["phone"].public_key, b"opaque")
VOTE = Vote(NETWORK, 1, VOTER, compute_vector_digest(VECTOR), TASK)
RECEIPT = Receipt(NETWORK, 1, 1, 2, VOTER, VOTE.vote_id)
DECIDED = DecidedResult(
    network_id=NETWORK,
    list_sequence=1,
    round_number=1,
    attempt=2,
    decision_hash=hash_text("decision 1"),
    previous_decision_hash=NO_DIGEST,
    labels_digest=compute_vector_digest(LABELS.vector),
    exponents_digest=LABELS.compute_exponents_digest(),
    participant_count=600_000,
    registered_count=1_000_000,
    task=TASK,
)
FINAL = FinalResult(**asdict(DECIDED))
CONFIRMATION = Confirmation(NETWORK, 1, VOTER, DECIDED.decision_hash)
NEXT_FILE = TaskFile(Task(20, 400, "wörter-2"), hash_text("task file"), 3_000_000)
TRAILING_FIELDS = {
    "ready_file_digest": NEXT_FILE.file_digest,
    "next_task": TaskFile(TASK, NO_DIGEST, 0),
    "announced_task": NEXT_FILE,
}
PARTICIPATION = Participation(NETWORK, 1, 1, VOTER, DECIDED.decision_hash, True, VOTE.vote_id)


def sign_as(name, statement, signer=0):
    return Signed.sign_statement(statement, signer, KEYS[name])


def certify_statement(statement, signers=(0, 1, 3, 4)):
    parts = [sign_as(f"server {signer}", statement, signer) for signer in signers]
    return Signed(parts[0].statement, tuple(part.signatures[0] for part in parts))


def list_fields(record, prefix=""):
    for name, value in asdict(record).items():
        if isinstance(value, Record):
            yield from list_fields(value, f"{prefix}{name}.")
        elif isinstance(value, tuple):
            for index, item in enumerate(value):
                yield from list_fields(item, f"{prefix}{name}.{index}.")
        elif value is not None:
            yield prefix + name, value


def add_trailing_fields(record):
    """An unknown field can only follow all of the known ones."""
    fields = record.__struct_fields__
    return replace(record, **{name: v for name, v in TRAILING_FIELDS.items() if name in fields})


def replace_bytes(record, old, new):
    """Return an encoding that the record's constructor would refuse."""
    encoded = record.encode_record()
    assert encoded.count(old) == 1
    return encoded.replace(old, new)


def generate_keys():
    for name, key in KEYS.items():
        value = key.private_key.private_numbers().private_value.to_bytes(32)
        yield name, {"private_value": value, "public_key": key.public_key}


def generate_records():
    records = [TASK, SERVERS[0], Status(4, 5, 1, TASK), Transfer(3, 900, hash_text("payload"), 17)]
    records += [LIST, TICKET, VOTE, CONFIRMATION, RECEIPT, PARTICIPATION, DECIDED, FINAL]
    for record in [*records, sign_as("phone", VOTE, VOTER)]:
        name, encoded, fields = type(record).__name__, record.encode_record(), list_fields(record)
        valid = {"type": name, "encoded": encoded, "valid": True, "is_canonical": True}
        valid |= dict(fields)
        yield name, valid
        if (whole := add_trailing_fields(record)) != record:
            valid = valid | {"encoded": whole.encode_record()} | dict(list_fields(whole))
            yield f"{name} with its optional fields", valid
            case = {"type": name, "encoded": valid["encoded"][:-1], "valid": False}
            yield f"{name} with a truncated optional field", case
        appended = {"encoded": valid["encoded"] + b"new", "is_canonical": False}
        yield f"{name} with an appended field", valid | appended
        yield f"truncated {name}", {"type": name, "encoded": encoded[:-1], "valid": False}
    task = TASK.encode_record()
    encoded = VOTE.encode_record()[: -2 - len(task)] + (len(task) + 1).to_bytes(2) + task + b"\1"
    case = {"type": "Vote", "encoded": encoded, "valid": True, "is_canonical": False}
    yield "appended field in a nested record", case | dict(list_fields(VOTE))
    quorum = LIST.operator_key + bytes(4) + b"\4\5"
    invalid = {
        "other context": (Receipt, PARTICIPATION.encode_record()),
        "round 0": (Vote, replace(VOTE, round_number=0).encode_record()),
        "index above 2^31 - 1": (Vote, replace(VOTE, voter=2**31).encode_record()),
        "flag 2": (Participation, replace(PARTICIPATION, is_counted=2).encode_record()),
        "too many probes": (Task, replace(TASK, probe_count=1_000_001).encode_record()),
        "one class": (Task, replace(TASK, class_count=1).encode_record()),
        "text that is not UTF-8": (Task, replace_bytes(TASK, b"\xc3\xb6", b"\xc3(")),
        "no signature": (Signed, Signed(b"x", ()).encode_record()),
        "16 signatures": (Signed, Signed(b"x", (Signature(0, b""),) * 16).encode_record()),
        "quorum below 60%": (ServerList, replace_bytes(LIST, quorum, quorum[:-2] + b"\2\5")),
        "quorum above all": (ServerList, replace_bytes(LIST, quorum, quorum[:-2] + b"\6\5")),
        "repeated key": (ServerList, replace_bytes(LIST, *(s.public_key for s in SERVERS[:2]))),
        "repeated index": (
            ServerList,
            replace_bytes(LIST, b"\1" + SERVERS[1].public_key, b"\0" + SERVERS[1].public_key),
        ),
        "url without TLS": (ServerList, replace_bytes(LIST, b"https://s1", b"http://ss1")),
        "url with a final slash": (
            ServerList,
            replace_bytes(LIST, b"s1.example:8443", b"s1.example:443/"),
        ),
    }
    for name, (record_type, encoded) in invalid.items():
        yield name, {"type": record_type.__name__, "encoded": encoded, "valid": False}


def generate_bodies():
    sections = {
        "signed": certify_statement(FINAL),
        "status": Status(1, 1, 1, TASK),
        "transfer": Transfer.describe_payload(b"payload", 0),
        "payload": b"payload",
    }
    lists = (sign_as("operator", LIST), sign_as("operator", NEXT_LIST))
    whole = encode_body(Body(server_lists=lists, **sections))
    sections |= {f"server_lists.{index}": item for index, item in enumerate(lists)}
    unknown, payload = b"\x63\0\0\0\2hi", encode_body(Body(payload=b""))
    evidence = {"evidence": certify_statement(DECIDED)}
    cases = {
        "empty": (b"", False, {}),
        "answer": (whole, False, sections),
        "evidence": (encode_body(Body(**evidence)), False, evidence),
        "empty payload": (payload, False, {"payload": b""}),
        "unknown tag, twice": (unknown * 2 + whole, False, sections),
        "64 sections": (unknown * 64, False, {}),
        "interrupted in the payload": (whole[:-4], True, sections | {"payload": b"pay"}),
        "interrupted before the payload": (whole[:-20], True, None),
        "truncated": (whole[:-4], False, None),
        "truncated header": (b"\1\0\0", False, None),
        "size of 2^32 - 1": (b"\x63\xff\xff\xff\xff", False, None),
        "repeated tag": (payload * 2, False, None),
        "65 sections": (unknown * 65, False, None),
    }
    for name, (encoded, is_interrupted, content) in cases.items():
        case = {"encoded": encoded, "is_interrupted": is_interrupted, "valid": content is not None}
        yield name, case | (content or {})


def describe_payload(task, base, has_exponents, payload, is_valid):
    return {
        "probe_count": task.probe_count,
        "class_count": task.class_count,
        "base": "" if base is None else base,
        "has_exponents": has_exponents,
        "payload": payload,
        "valid": is_valid,
    }


def deflate_bytes(data):
    return zlib.compress(data, wbits=-15)


def generate_payloads():
    wide = Task(3, 2**24, "")
    valid = {
        "vote without a base": (TASK, None, Labels(VECTOR)),
        "vote with a base": (TASK, LABELS.vector, Labels(VECTOR)),
        "vote equal to its base": (TASK, VECTOR, Labels(VECTOR)),
        "only abstentions": (TASK, None, Labels(np.full(10, -1, np.int32))),
        "exponents without a base": (TASK, None, LABELS),
        "exponents with a base": (TASK, VECTOR, LABELS),
        "256 classes": (Task(8, 256, ""), None, Labels(build_vector(255, *range(7)))),
        "257 classes": (Task(2, 257, ""), None, Labels(build_vector(256, 1))),
        "65,536 classes": (Task(2, 2**16, ""), None, Labels(build_vector(65_535, 1))),
        "three planes": (wide, build_vector(9, -1, 2), Labels(build_vector(2**24 - 1, 66_051, -1))),
    }
    for name, (task, base, labels) in valid.items():
        payload, exponents = PayloadCodec(task, base).encode_payload(labels), labels.count_exponents
        case = describe_payload(task, base, exponents is not None, payload, True)
        case |= {"inflated": zlib.decompress(payload, -15), "vector": labels.vector}
        case["vector_digest"] = compute_vector_digest(labels.vector)
        if exponents is not None:
            case |= {"exponents": exponents, "exponents_digest": labels.compute_exponents_digest()}
        yield name, case
    # With 3 probes and 5 classes, it is the vector (4, -1, -1).
    task, stream = Task(3, 5, ""), b"\1\1\4"
    invalid = {
        "empty": (b"", False),
        "zlib header": (zlib.compress(stream), False),
        "truncated stream": (deflate_bytes(stream)[:-1], False),
        "bytes after the stream": (deflate_bytes(stream) + b"\0", False),
        "missing class": (deflate_bytes(stream[:-1]), False),
        "surplus byte": (deflate_bytes(stream + b"\0"), False),
        "class out of range": (deflate_bytes(b"\1\1\5"), False),
        "padding of the first bitmap": (deflate_bytes(b"\x09\1\4"), False),
        "padding of the second bitmap": (deflate_bytes(b"\1\3\4"), False),
        "missing exponent": (deflate_bytes(stream), True),
        "exponent out of range": (deflate_bytes(stream + b"\x1f"), True),
        "100,000 inflated bytes": (deflate_bytes(bytes(100_000)), False),
    }
    for name, (payload, has_exponents) in invalid.items():
        yield name, describe_payload(task, None, has_exponents, payload, False)


def negate_signature(signature):
    r, s = utils.decode_dss_signature(signature.value)
    return replace(signature, value=utils.encode_dss_signature(r, GROUP_ORDER - s))


def generate_certificates():
    final, three = certify_statement(FINAL), certify_statement(FINAL, (0, 1, 3))
    fourth, invalid = final.signatures[3], Signature(2, b"not DER")

    def add_signatures(certificate, *signatures):
        return replace(certificate, signatures=(*certificate.signatures, *signatures))

    statements = (RECEIPT, PARTICIPATION, DECIDED, FINAL)
    cases = {type(s).__name__: (type(s), certify_statement(s), True) for s in statements}
    altered = replace(FINAL, labels_digest=hash_text("other")).encode_record()
    finals = {
        "all servers, in any order": (certify_statement(FINAL, (4, 2, 0, 1, 3)), True),
        "surplus invalid signature": (add_signatures(final, invalid), True),
        "surplus unlisted signer": (certify_statement(FINAL, (5, 0, 1, 2, 3)), True),
        "other value of s": (add_signatures(three, negate_signature(fourth)), True),
        "appended field": (
            certify_statement(add_trailing_fields(FINAL).encode_record() + b"new"),
            True,
        ),
        "one signature too few": (three, False),
        "repeated signer": (certify_statement(FINAL, (0, 1, 3, 3)), False),
        "unlisted signer": (certify_statement(FINAL, (0, 1, 3, 5)), False),
        "invalid signature": (add_signatures(three, invalid), False),
        "signature under another index": (add_signatures(three, replace(fourth, signer=2)), False),
        "valid signature after an invalid one": (
            add_signatures(three, replace(invalid, signer=4), fourth),
            False,
        ),
        "r and s of 0": (
            add_signatures(three, Signature(4, utils.encode_dss_signature(0, 0))),
            False,
        ),
        "altered statement": (replace(final, statement=altered), False),
        "unsigned appended field": (replace(final, statement=final.statement + b"new"), False),
        "decided result": (certify_statement(DECIDED), False),
        "signatures of the decided result": (
            replace(certify_statement(DECIDED), statement=final.statement),
            False,
        ),
        "other network": (certify_statement(replace(FINAL, network_id=OTHER_NETWORK)), False),
        "later list": (certify_statement(replace(FINAL, list_sequence=2)), False),
    }
    cases |= {name: (FinalResult, *case) for name, case in finals.items()}
    for name, (statement_type, certificate, is_valid) in cases.items():
        case = {"server_list": sign_as("operator", LIST), "type": statement_type.__name__}
        yield name, case | {"certificate": certificate, "valid": is_valid}
    case = {"server_list": sign_as("operator", NEXT_LIST), "type": "FinalResult"}
    stale = certify_statement(FINAL, (1, 2, 3, 4))
    yield "earlier list", case | {"certificate": stale, "valid": False}


def generate_server_lists():
    third = replace(NEXT_LIST, sequence=3, first_replaced_round=7, tls_root=b"DER")
    foreign = replace(NEXT_LIST, network_id=OTHER_NETWORK)
    cases = {
        "successor": (LIST, sign_as("operator", NEXT_LIST), True),
        "successor after a rotation": (NEXT_LIST, sign_as("next operator", third), True),
        "signed by the rotated key": (NEXT_LIST, sign_as("operator", third), False),
        "signed by its own key": (LIST, sign_as("next operator", NEXT_LIST), False),
        "signed by servers": (LIST, certify_statement(NEXT_LIST), False),
        "same sequence": (LIST, sign_as("operator", LIST), False),
        "skipped sequence": (LIST, sign_as("operator", third), False),
        "other network": (LIST, sign_as("operator", foreign), False),
    }
    for name, (previous, signed, is_valid) in cases.items():
        yield name, {"previous": sign_as("operator", previous), "next": signed, "valid": is_valid}


def generate_list_changes():
    def build_list(sequence, issue_time, first_round=0, replacements=()):
        entries = [*replacements, *([(issue_time, first_round)] if first_round else [])]
        lineage = Lineage(issue_time, tuple(Replacement(*entry) for entry in entries))
        return replace(LIST, sequence=sequence, first_replaced_round=first_round, lineage=lineage)

    held, plain = build_list(4, 2_000, 0, [(1_000, 5)]), replace(LIST, sequence=4)
    cases = {
        "successor": (held, build_list(5, 3_000, 0, [(1_000, 5)]), True, 0),
        "successor with an earlier time": (held, build_list(5, 1_500, 0, [(1_000, 5)]), True, 0),
        "successor without a lineage": (held, replace(LIST, sequence=5), True, 0),
        "shared replacement": (held, build_list(3, 3_000, 9, [(1_000, 5)]), True, 9),
        "lost replacement": (held, build_list(2, 3_000, 9), True, 5),
        "skipped replacement": (held, build_list(7, 3_000, 0, [(1_000, 5), (2_500, 3)]), True, 3),
        "earlier time": (held, build_list(9, 1_999, 1), False, 0),
        "same list": (held, held, False, 0),
        "first lineage": (plain, build_list(5, 3_000, 0, [(2, 1)]), True, 0),
        "first lineage, same sequence": (plain, build_list(4, 3_000, 8, [(2, 1)]), True, 8),
        "first lineage, lower sequence": (plain, build_list(3, 3_000, 8), False, 0),
    }
    for name, (previous, content, is_adopted, first_round) in cases.items():
        lists = {"previous": sign_as("operator", previous), "next": sign_as("operator", content)}
        verdict = {"valid": True, "is_adopted": is_adopted, "first_discarded_round": first_round}
        yield name, lists | verdict
    for name, signed in {
        "signed by servers": certify_statement(build_list(2, 3_000)),
        "other network": sign_as(
            "operator", replace(build_list(2, 3_000), network_id=OTHER_NETWORK)
        ),
        "gap without a lineage": sign_as("operator", replace(LIST, sequence=6)),
    }.items():
        yield name, {"previous": sign_as("operator", held), "next": signed, "valid": False}


def generate_contradictions():
    other = replace(FINAL, decision_hash=hash_text("other"))
    second = replace(other, round_number=2, previous_decision_hash=DECIDED.decision_hash)
    unlinked = replace(second, previous_decision_hash=hash_text("fork"))
    cases = {
        "same result, now final": (FINAL, False),
        "same result under a later list": (replace(FINAL, list_sequence=2), False),
        "other result": (other, True),
        "next round": (second, False),
        "next round of another chain": (unlinked, True),
        "later round": (replace(unlinked, round_number=3), False),
    }
    for name, (received, expected) in cases.items():
        yield name, {"held": DECIDED, "received": received, "is_contradiction": expected}


def generate_receipts():
    uncounted = replace(PARTICIPATION, is_counted=False, vote_id=NO_VOTE_ID)
    other, aborted = replace(PARTICIPATION, vote_id=b"\1" * 20), replace(RECEIPT, attempt=1)
    cases = {
        "counted": (RECEIPT, PARTICIPATION, False),
        "counted, id no longer stored": (RECEIPT, replace(other, vote_id=NO_VOTE_ID), False),
        "not counted": (RECEIPT, uncounted, True),
        "other vote counted": (RECEIPT, other, True),
        "aborted and not counted": (aborted, uncounted, False),
        "aborted and other vote counted": (aborted, other, False),
    }
    for name, (receipt, participation, expected) in cases.items():
        case = {"receipt": receipt, "result": FINAL, "participation": participation}
        yield name, case | {"is_violated": expected}


def generate_authorizations():
    ticket = TICKET.encode_record()
    cases = {"with a ticket": (LIST, ticket), "under a later list": (NEXT_LIST, ticket)}
    for name, (server_list, content) in (cases | {"without a ticket": (LIST, b"")}).items():
        access = Access(NETWORK, server_list.sequence, VOTER, content)
        signed = sign_as("phone", access, VOTER)
        values = {
            "server_list": sign_as("operator", server_list),
            "voter": VOTER,
            "ticket": content,
        }
        yield (
            name,
            values
            | {"statement": access, "signed": signed, "header": encode_authorization(signed)},
        )


def generate_visit():
    def build_exchange(request_line, request, status_code, **answer):
        case = {"request_line": request_line, "request_body": encode_body(request)}
        return case | {"status": status_code, "answer_body": encode_body(Body(**answer))}

    def build_request(statement, **sections):
        return Body(signed=sign_as("phone", statement, VOTER), **sections)

    vote, labels = (PayloadCodec(TASK).encode_payload(item) for item in (Labels(VECTOR), LABELS))
    upload, download = (Transfer.describe_payload(item, 0) for item in (vote, labels))
    enrollment = build_exchange("PUT /v1/enrollment?list=1", build_request(TICKET), 202)
    yield "enrollment", {"server_list": sign_as("operator", LIST)} | enrollment
    state = "GET /v1/state?list=1&after=0"
    yield "round 1 is open", build_exchange(state, Body(), 200, status=Status(0, 0, 2, TASK))
    line, rest = "PUT /v1/vote?list=1", replace(upload, offset=5)
    request = build_request(VOTE, transfer=upload, payload=vote[:5])
    yield "first part of the vote", build_exchange(line, request, 202, transfer=rest)
    request = build_request(VOTE, transfer=rest, payload=vote[5:])
    yield "last part", build_exchange(line, request, 200, signed=certify_statement(RECEIPT))
    answer = {"signed": certify_statement(DECIDED), "status": Status(0, 1, 1, TASK)}
    exchange = build_exchange(state, Body(), 200, transfer=download, payload=labels, **answer)
    yield "round 1 is decided", exchange
    answer |= {"transfer": replace(download, offset=9), "payload": labels[9:]}
    line = f"{state}&payload={download.payload_digest.hex()}&offset=9"
    yield "the same download, resumed", build_exchange(line, Body(), 200, **answer)
    line, signed = "PUT /v1/confirmation?list=1", certify_statement(PARTICIPATION)
    yield "confirmation", build_exchange(line, build_request(CONFIRMATION), 200, signed=signed)
    answer = {
        "server_lists": (sign_as("operator", NEXT_LIST),),
        "signed": certify_statement(replace(FINAL, list_sequence=2), (1, 2, 4, 5)),
        "status": Status(1, 1, 1, TASK),
    }
    yield "final, under a new list", build_exchange(f"{state}&decided=1", Body(), 200, **answer)
    payload = PayloadCodec(TASK, LABELS.vector).encode_payload(Labels(VECTOR))
    transfer = Transfer.describe_payload(payload, 1)
    request = build_request(replace(VOTE, round_number=2), transfer=transfer, payload=payload)
    receipt = replace(RECEIPT, list_sequence=2, round_number=2, attempt=1)
    signed = certify_statement(receipt, (2, 3, 4, 5))
    yield "vote with a base", build_exchange("PUT /v1/vote?list=2", request, 200, signed=signed)


def format_value(value):
    if isinstance(value, Record):
        value = value.encode_record()
    if isinstance(value, np.ndarray):
        return " ".join(map(str, value))
    if isinstance(value, bytes):
        return value.hex()
    return str(int(value) if isinstance(value, bool) else value)


def format_case(name, values):
    items = ({"case": name} | values).items()
    return "".join(f"{key} = {format_value(value)}".rstrip() + "\n" for key, value in items)


def write_files(output_directory):
    for generate_cases in (
        generate_keys,
        generate_records,
        generate_bodies,
        generate_payloads,
        generate_certificates,
        generate_server_lists,
        generate_list_changes,
        generate_contradictions,
        generate_receipts,
        generate_authorizations,
        generate_visit,
    ):
        path = output_directory / f"{generate_cases.__name__.removeprefix('generate_')}.txt"
        path.write_text("\n".join(format_case(*case) for case in generate_cases()), "utf-8")


if __name__ == "__main__":
    write_files(Path(__file__).parent)
