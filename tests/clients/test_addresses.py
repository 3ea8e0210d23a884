"""A phone connects in any network, and recovers from a server list that it cannot use."""

import asyncio
import collections
import contextlib
import random
import socket
import socketserver
import ssl
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
from cryptography import x509
from msgspec.structs import replace

from tallynet.cluster.gateway_authority import GatewayAuthority
from tallynet.phone import transport
from tallynet.phone.failover import Failover, ServerHints
from tallynet.phone.platform import HttpRequest, ServerError
from tallynet.voter_protocol.bodies import Body
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.keys import derive_signing_key
from tests.clients.java import start_command_loop
from tests.clients.mock_network import (
    SERVER_COUNT,
    TASK,
    RawAnswer,
    build_error,
    generate_vector,
    serve_mock_network,
)
from tests.clients.phones import JavaPhone, PythonPhone
from tests.cluster.support import HANG_TIMEOUT_SECONDS
from tests.gateway.certificates import create_certificate, encode_pem


def replace_urls(network, old, new):
    return tuple(replace(s, url=s.url.replace(old, new)) for s in network.server_list.servers)


def publish_shared_url(network, phone):
    servers = network.server_list.servers
    network.publish_list(servers=tuple(replace(s, url=servers[0].url) for s in servers))
    for _ in range(2):  # the first one begins at an old URL
        phone.run_visit()
    network.requests.clear()


def create_other_root(tmp_path):
    (tmp_path / "other").mkdir()
    return GatewayAuthority(tmp_path / "other").tls_root


@pytest.mark.parametrize("fault", ["other_root", "invalid_root", "invalid_url"])
@pytest.mark.parametrize("is_shipped", [False, True])
def test_phone_gets_the_list_that_corrects_an_unusable_one(
    network, phone, tmp_path, fault, is_shipped
):
    """outside-2, reports-1."""
    phone.run_visit()
    working = network.server_list
    changes = {
        "other_root": {"tls_root": create_other_root(tmp_path)},
        "invalid_root": {"tls_root": b"invalid"},
        "invalid_url": {"servers": replace_urls(network, "127.0.0.1:", "127.0.0.1:x")},
    }
    network.publish_list(**changes[fault])
    if is_shipped:
        (phone.directory / "server_list.bin").write_bytes(network.lists[-1].encode_record())
    else:
        phone.run_visit()
    phone.set_vote(1, generate_vector(50))
    network.requests.clear()
    assert phone.run_visit(timeout=1) == ["TIMED_OUT"]
    assert {request.route for request in network.requests} <= {"state"}

    network.publish_list(servers=working.servers, tls_root=working.tls_root)

    assert phone.run_visit() == ["VOTED"]


def test_visits_begin_at_different_fallback_addresses(network, phone):
    """phonetest-2. A visit may end before it has asked them all."""
    phone.run_visit()
    network.publish_list(servers=replace_urls(network, "127.0.0.1:", "127.0.0.1:x"))
    phone.run_visit()
    first_servers = set()
    for _ in range(30):
        network.requests.clear()
        phone.run_visit(timeout=1)
        first_servers |= {request.server for request in network.requests[:1]}
        if len(first_servers) > 1:
            break

    assert len(first_servers) > 1


def test_fallback_omits_the_urls_of_the_newest_list(network, phone):
    """phonetest-2. Each of them can cost a timeout, and the visit asks them anyway."""
    phone.run_visit()
    servers = network.server_list.servers

    def answer_at_server_3(request, build_answer):
        return build_answer() if request.server == 3 else build_error(404, "unknown_route")

    network.publish_list(servers=servers[:3])
    network.intercept_answers("state", answer_at_server_3, count=100)
    assert phone.run_visit() == ["NOT_VOTED"]
    network.requests.clear()
    network.clear_interceptors()
    network.intercept_answers("state", lambda *_: build_error(404, "unknown_route"), count=6)

    assert phone.run_visit() == ["NOT_VOTED"]
    assert [request.server for request in network.requests[1:6:2]] == [3, 3, 3]


def test_phone_forgets_old_addresses_once_a_new_one_has_answered(network, phone):
    phone.run_visit()
    network.publish_list(
        servers=tuple(
            replace(s, url=f"{s.url[:-1]}1{s.index}") for s in network.server_list.servers
        )
    )
    for _ in range(2):
        phone.run_visit()
    network.requests.clear()
    network.intercept_answers("state", lambda *_: build_error(404, "unknown_route"), count=2)

    assert phone.run_visit() == ["NOT_VOTED"]
    assert min(request.server for request in network.requests) >= 10


def test_phone_that_has_lost_its_state_finds_the_newest_addresses(network, phone, tmp_path):
    """reports-5. The shipped list has an authority that no gateway has any more."""
    working_root = network.server_list.tls_root
    phone.run_visit()
    network.publish_list()
    phone.run_visit()
    later_lists, network.lists = network.lists[1:], []
    network.publish_list(tls_root=create_other_root(tmp_path))
    network.enroll_phone(phone)
    network.lists += later_lists
    network.server_list = replace(network.server_list, tls_root=working_root)
    phone.state_path.unlink()
    phone.state_copy_path.unlink()

    assert phone.run_visit(timeout=30) == ["NOT_VOTED"]


@pytest.mark.parametrize("name", ["server_list.bin", "newest_server_list.bin"])
def test_damaged_list_file_does_not_pin_its_addresses(network, tmp_path, name):
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    phone.run_visit()
    damaged = replace(network.server_list, sequence=65, tls_root=create_other_root(tmp_path))
    signed = Signed(damaged.encode_record(), network.lists[0].signatures)
    record = signed if name == "server_list.bin" else damaged
    (phone.directory / name).write_bytes(record.encode_record())

    assert phone.run_visit(timeout=30) == ["NOT_VOTED"]


def test_refusal_behind_one_url_is_reported(network, phone):
    """reports-6."""
    publish_shared_url(network, phone)
    network.intercept_answers("state", lambda *_: build_error(403, "revoked"), count=2)

    assert phone.run_visit() == ["REFUSED revoked"]


@pytest.mark.parametrize("answer", [build_error(404, "unknown_route"), Body()])
def test_each_failure_behind_one_url_is_followed_by_a_new_connection(network, phone, answer):
    """A load balancer chooses the server for each connection."""
    publish_shared_url(network, phone)
    network.intercept_answers("state", lambda *_: answer, count=SERVER_COUNT - 1)

    assert phone.run_visit() == ["NOT_VOTED"]
    assert len({request.client_port for request in network.requests}) == SERVER_COUNT


def test_evidence_behind_one_url_takes_a_connection_for_each_server(network, phone):
    """devices-3."""
    network.decide_round(1, is_final=True)
    publish_shared_url(network, phone)
    network.decide_round(1, is_final=True, seed=7)

    assert phone.run_visit()[-1] == "FORKED"
    ports = {request.client_port for request in network.requests if request.body.evidence}
    assert len(ports) == SERVER_COUNT


def test_request_without_an_answer_closes_the_idle_connections(network):
    """devices-2. After a change of the phone's address, they are all dead."""
    barrier, url = threading.Barrier(3), network.server_list.servers[0].url
    request = HttpRequest(url, "state", {}, None, network.server_list.tls_root, 60)

    def answer_together(*_):
        barrier.wait(HANG_TIMEOUT_SECONDS)
        return RawAnswer(200, b"")

    network.intercept_answers("state", answer_together, count=3)
    network.intercept_answers("task", lambda *_: network.is_closed.wait() and RawAnswer(200, b""))
    network.intercept_answers("read", lambda *_: RawAnswer(200, b""))
    with contextlib.closing(transport.HttpsTransport()) as link, ThreadPoolExecutor(3) as executor:
        list(executor.map(link.send_request, [request] * 3))
        with pytest.raises(ServerError, match="no_answer"):
            link.send_request(request._replace(route="task", socket_timeout_seconds=0.1))
        link.send_request(request._replace(route="read"))

    (last,) = network.list_requests("read")
    assert last.client_port not in {item.client_port for item in network.list_requests("state")}


def test_shared_url_fails_once_for_each_server_before_the_backoff():
    """devices-2."""
    delays, urls = [], ["https://shared"] * 3

    async def sleep(seconds):
        delays.append(seconds)

    platform = Mock(random=random.Random(0), read_time=lambda: 0.0, sleep=sleep)
    failover, delay_counts = Failover(platform, ServerHints(), 100), []
    for _ in range(4):
        url = asyncio.run(failover.select_server(urls))
        failover.record_failure(url, ServerError("no_answer", "timeout"), urls)
        delay_counts.append(len(delays))

    assert delay_counts == [0, 0, 0, 1]


def test_upload_stays_with_the_server_at_which_it_advances(network, phone):
    """devices-4. The link cuts each connection after one part."""
    part_counts = collections.Counter()

    def cut_connection(request, build_answer):
        part_counts[request.client_port] += bool(request.body.payload)
        is_whole = len(request.body.payload) == request.body.transfer.size
        if is_whole or part_counts[request.client_port] > 1:
            return RawAnswer(200, b"cut", missing_size=3)
        return build_answer()

    phone.set_vote(1, generate_vector(50))
    network.intercept_answers("vote", cut_connection, count=100)

    assert phone.run_visit() == ["VOTED"]
    first, *retries = network.list_requests("vote")
    assert len({request.client_port for request in retries}) == 3
    assert len({request.server for request in retries} - {first.server}) == 1


def test_upload_leaves_a_server_at_which_it_has_stopped_advancing(network, phone):
    def accept_first_part(request, build_answer):
        servers = list(dict.fromkeys(item.server for item in network.list_requests("vote")))
        if len(servers) == 1 or (len(servers) == 2 and request.body.transfer.offset):
            return RawAnswer(200, b"cut", missing_size=3)
        return build_answer()

    phone.set_vote(1, generate_vector(50))
    network.intercept_answers("vote", accept_first_part, count=100)

    assert phone.run_visit() == ["VOTED"]
    assert len([item for item in network.list_requests("vote") if item.body.transfer.offset]) == 4


def test_vote_is_sent_whole_if_each_part_reaches_another_server(network, phone):
    """outside-6."""

    def discard_parts(request, build_answer):
        transfer, part = request.body.transfer, request.body.payload
        is_whole, offset = len(part) == transfer.size, 0 if transfer.offset else len(part)
        return build_answer() if is_whole else Body(transfer=replace(transfer, offset=offset))

    phone.set_vote(1, generate_vector(50))
    network.intercept_answers("vote", lambda *_: build_error(503, "unavailable"))
    network.intercept_answers("vote", discard_parts, count=SERVER_COUNT * 3)

    assert phone.run_visit() == ["VOTED"]
    assert len(network.list_requests("vote")) == 5


def test_source_address_is_chosen_for_each_address_of_a_name(monkeypatch):
    """outside-1."""
    attempts = []

    def refuse_ipv4(address, _, source):
        attempts.append((address[0], source))
        if ":" not in address[0]:
            raise OSError("Network is unreachable")

    monkeypatch.setattr(socket, "create_connection", refuse_ipv4)

    transport.connect_socket("0.0.0.0", ["127.0.0.1", "::1"], 443, 1)

    assert attempts == [("127.0.0.1", ("0.0.0.0", 0)), ("::1", None)]


@pytest.mark.parametrize(
    ("addresses", "host", "certified_host", "expected"),
    [
        (["127.0.0.2", "127.0.0.1"], "gateway.test", "gateway.test", "VOTED"),
        (["127.0.0.1"], "gate_way.test", "gate_way.test", "VOTED"),
        (["127.0.0.1"], "gate_way.test", "other_name.test", "TIMED_OUT"),
    ],
)
def test_java_phone_connects_by_name(
    tmp_path, java_command, addresses, host, certified_host, expected
):
    """reports-8, outside-9."""
    (hosts_path := tmp_path / "hosts").write_text("".join(f"{a} {host}\n" for a in addresses))
    command = [*java_command, f"-Djdk.net.hosts.file={hosts_path}"]
    with (
        serve_mock_network(tmp_path, certified_host) as network,
        start_command_loop(command) as run,
    ):
        network.lists.clear()
        network.publish_list(servers=replace_urls(network, "127.0.0.1", host))
        network.enroll_phone(phone := JavaPhone(tmp_path / "phone", TASK, command, run))
        phone.set_vote(1, generate_vector(50))

        assert phone.run_visit(timeout=30 if expected == "VOTED" else 3) == [expected]


@pytest.mark.parametrize("is_java", [False, True])
def test_phone_leaves_an_address_that_accepts_connections_and_does_not_answer(
    tmp_path, java_command, monkeypatch, is_java
):
    """phonetest-1. All servers share a name."""
    host, addresses = "gateway.test", ["127.0.0.2", "127.0.0.1"]
    (hosts_path := tmp_path / "hosts").write_text("".join(f"{a} {host}\n" for a in addresses))
    command = [*java_command, f"-Djdk.net.hosts.file={hosts_path}"]
    monkeypatch.setattr(transport, "resolve_host", lambda name: addresses if name == host else [])
    with serve_mock_network(tmp_path, host) as network, start_command_loop(command) as run:
        network.lists.clear()
        network.publish_list(servers=replace_urls(network, "127.0.0.1", host))
        path = tmp_path / "phone"
        phone = JavaPhone(path, TASK, command, run) if is_java else PythonPhone(path, TASK)
        network.enroll_phone(phone)
        phone.set_vote(1, generate_vector(50))
        port = urllib.parse.urlsplit(network.server_list.servers[0].url).port
        with socketserver.TCPServer(
            (addresses[0], port), socketserver.BaseRequestHandler
        ) as server:
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            try:
                for _ in range(8):  # each begins at a random address
                    assert phone.run_visit(timeout=30) == ["VOTED"]
            finally:
                server.shutdown()


@pytest.mark.parametrize("is_intermediate", [False, True])
def test_both_clients_accept_the_same_authorities(tmp_path, phone, monkeypatch, is_intermediate):
    """outside-2. The authority has no keyUsage, and Python has the stricter default of 3.13."""
    create_context = ssl.create_default_context

    def create_strict_context(**options):
        (context := create_context(**options)).verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", create_strict_context)
    authority = create_certificate("authority", issuer="root" if is_intermediate else "authority")
    (directory := tmp_path / "own").mkdir()
    monkeypatch.setattr(GatewayAuthority, "__init__", lambda *_: None)
    monkeypatch.setattr(
        GatewayAuthority,
        "tls_root",
        ssl.PEM_cert_to_DER_cert(encode_pem(authority).decode()),
        raising=False,
    )
    gateway = create_certificate("TLS", issuer="authority", is_authority=False)
    monkeypatch.setattr(GatewayAuthority, "issue_certificate", lambda *_: encode_pem(gateway))
    with serve_mock_network(directory) as network:
        network.enroll_phone(phone)

        assert phone.run_visit(timeout=30) == ["NOT_VOTED"]


def test_certificates_are_valid_at_any_time_of_a_phone_clock(tmp_path):
    """outside-8."""
    authority, key = GatewayAuthority(tmp_path), derive_signing_key(b"TLS").private_key
    issued = x509.load_pem_x509_certificate(authority.issue_certificate("a.test", key.public_key()))
    for certificate in (issued, x509.load_der_x509_certificate(authority.tls_root)):
        assert certificate.not_valid_before_utc.year < 1970
        assert certificate.not_valid_after_utc.year > 2106


def test_both_clients_accept_an_expired_authority(tmp_path, phone, monkeypatch):
    """devices-6. A list cannot replace it on a phone that no longer connects."""
    authority = create_certificate("authority", issuer="authority", remaining_days=-1)
    root = ssl.PEM_cert_to_DER_cert(encode_pem(authority).decode())
    gateway = create_certificate("TLS", issuer="authority", is_authority=False)
    (directory := tmp_path / "own").mkdir()
    monkeypatch.setattr(GatewayAuthority, "__init__", lambda *_: None)
    monkeypatch.setattr(GatewayAuthority, "tls_root", root, raising=False)
    monkeypatch.setattr(GatewayAuthority, "issue_certificate", lambda *_: encode_pem(gateway))
    with serve_mock_network(directory) as network:
        network.enroll_phone(phone)

        assert phone.run_visit(timeout=10) == ["NOT_VOTED"]
        with pytest.raises(ssl.SSLCertVerificationError):  # as a Python phone of 0.3.0 does
            transport.verify_server_certificate(network.server_list.servers[0].url, root)
