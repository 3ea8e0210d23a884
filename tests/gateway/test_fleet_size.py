"""What a phone sends, receives and stores does not depend on the number of registered phones."""

from msgspec.structs import replace

from tallynet.voter_protocol.bodies import encode_body
from tallynet.voter_protocol.certificates import Signature
from tests.gateway.simulated import Fleet


def count_fixed_bytes(body):
    """The size of a DER signature is random."""
    if body.signed is not None:
        signatures = tuple(Signature(item.signer, b"") for item in body.signed.signatures)
        body = replace(body, signed=replace(body.signed, signatures=signatures))
    return len(encode_body(body))


def measure_visit(registered_count):
    """Return the sizes of the answers to the last phone's state request and to its vote."""
    fleet = Fleet(phone_count=1, absent_count=registered_count - 8)
    (phone,) = fleet.phones
    (state,) = fleet.send_with_failover([phone], lambda _: phone.build_state_request(0))
    (receipt,) = fleet.send_with_failover([phone], lambda _: fleet.build_vote(phone, 1))
    assert receipt.statement.voter == registered_count - 1
    return count_fixed_bytes(state.body), count_fixed_bytes(receipt.body)


def test_answers_have_the_same_size_in_a_large_fleet():
    assert measure_visit(1_000) == measure_visit(100_000)
