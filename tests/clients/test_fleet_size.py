"""A phone's memory and bytes do not depend on the number of registered phones.

Each implementation visits simulated gateways over HTTPS, in a process of its own.
"""

import sys
from functools import partial
from typing import NamedTuple

import msgspec
import pytest
from msgspec.structs import replace

from tallynet.voter_protocol.bodies import decode_body, encode_body
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signature, Signed
from tallynet.voter_protocol.statements import ServerList, Ticket
from tests.clients.java import run_program
from tests.clients.mock_network import RawAnswer, serve_mock_network
from tests.clients.phones import JavaPhone, PythonPhone
from tests.gateway import simulated
from tests.gateway.phone import Request
from tests.gateway.simulated import LIST_KEY, NETWORK_ID, Fleet, build_phone_member

TASK = replace(simulated.TASK, task_digest="")  # as the command-line phones have it
# The peak of a child includes the memory of the process that has forked it, so that one is small.
MEASURE_CHILD = (
    "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True);"
    "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
)
REGISTRATION_TIMEOUT_SECONDS = 1_000  # simulated; a large fleet spaces its checkpoints
INDEX_DIGIT_COUNT = 3  # by which a phone's index grows, in its ticket and in an error message
MAX_SIGNATURE_VARIATION_BYTES = 100  # of all DER signatures in a state file


class Cost(NamedTuple):
    exchanges: list  # the route, and the bytes of the request and of the answer
    state_bytes: int
    peak_memory_kib: int


def count_fixed_bytes(body):
    """The size of a DER signature is random."""
    if body.signed is not None:
        signatures = tuple(Signature(item.signer, b"") for item in body.signed.signatures)
        body = replace(body, signed=replace(body.signed, signatures=signatures))
    return len(encode_body(body))


def start_fleet(mock_list, registered_count, monkeypatch):
    """Return one with a final round, whose server list has the addresses of the mock."""
    content = ServerList.decode_record(
        Signed.decode_record(simulated.sign_list(1, range(7))).statement
    )
    base_url = mock_list.servers[0].url.rpartition("/")[0]
    servers = tuple(replace(item, url=f"{base_url}/{item.index}") for item in content.servers)
    content = replace(content, servers=servers, tls_root=mock_list.tls_root)
    with monkeypatch.context() as patch:
        encoded = Signed.sign_statement(content, OPERATOR_SIGNER, LIST_KEY).encode_record()
        patch.setattr(simulated, "sign_list", lambda *_: encoded)
        patch.setattr(simulated, "TASK", TASK)
        fleet = Fleet()
    fleet.run_round(1)
    fleet.import_phones(registered_count - len(fleet.simulation.registered))
    return fleet


def forward_request(fleet, exchanges, request):
    route = f"{'GET' if request.route == 'state' else 'PUT'} /v1/{request.route}"
    answers = fleet.start_request(
        request.server, Request(route, request.query, encode_body(request.body))
    )
    fleet.wait_until(lambda: answers)
    ((status_code, content, *_),) = answers
    answer_bytes = count_fixed_bytes(decode_body(content)) if status_code < 400 else len(content)
    exchanges.append((route, count_fixed_bytes(request.body), answer_bytes))
    return RawAnswer(status_code, content)


def measure_phone(phone, fleet, network):
    """The phone enrolls, downloads the labels of round 1, and votes in round 2."""
    index, exchanges = fleet.simulation.registered.index_limit, []
    member = replace(build_phone_member(index), signing_key=phone.public_key)
    authorization = msgspec.msgpack.encode(fleet.simulation.sign_change(member))
    ticket = Ticket(NETWORK_ID, index, phone.public_key, authorization)
    (phone.directory / "ticket.bin").write_bytes(ticket.encode_record())
    (phone.directory / "server_list.bin").write_bytes(fleet.first_list)
    phone.set_vote(2, simulated.generate_vector(2, 0))
    network.handle_request = partial(forward_request, fleet, exchanges)
    command = [sys.executable, "-c", MEASURE_CHILD, *phone.build_visit_command()]

    *first_lines, first_peak = run_program(command).splitlines()
    fleet.wait_until(lambda: index in fleet.simulation.registered, REGISTRATION_TIMEOUT_SECONDS)
    fleet.advance_time(5)
    *second_lines, second_peak = run_program(command).splitlines()

    assert first_lines + second_lines == ["labels 1 20", "ENROLLING", "VOTED"]
    return Cost(exchanges, phone.state_path.stat().st_size, max(int(first_peak), int(second_peak)))


@pytest.mark.parametrize("kind", ["python", "java"])
def test_phone_has_the_same_cost_among_a_thousand_and_a_million(
    kind, request, tmp_path, monkeypatch
):
    costs = []
    with serve_mock_network(tmp_path) as network:
        for count in (1_000, 1_000_000):
            path = tmp_path / str(count)
            if kind == "java":
                runners = map(request.getfixturevalue, ["java_command", "run_java_phone"])
                phone = JavaPhone(path, TASK, *runners)
            else:
                phone = PythonPhone(path, TASK)
            fleet = start_fleet(network.server_list, count, monkeypatch)
            costs.append(measure_phone(phone, fleet, network))
            assert len(fleet.simulation.registered) == count + 1
    small, large = costs
    print(kind, *costs, sep="\n")

    for (route, *sizes), (small_route, *small_sizes) in zip(
        large.exchanges, small.exchanges, strict=True
    ):
        assert (route, sizes) == (small_route, pytest.approx(small_sizes, abs=INDEX_DIGIT_COUNT))
    assert abs(large.state_bytes - small.state_bytes) < MAX_SIGNATURE_VARIATION_BYTES
    assert large.peak_memory_kib < 1.1 * small.peak_memory_kib
