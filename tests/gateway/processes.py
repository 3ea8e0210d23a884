"""Real peer processes with gateways, and phones that reach them over HTTPS."""

import contextlib
import http.client
import ssl
import time
import types
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from cryptography.hazmat.primitives import serialization
from msgspec.structs import replace

from tallynet.cluster import creation
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import ANY_HOST, RosterEntry, build_loopback_roster
from tallynet.demo.network import MINORITY_HOST, move_listener
from tallynet.demo.proxy import run_proxies
from tallynet.protocol.genesis import Settings
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import FinalResult, Task
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    compute_expected_labels,
    generate_vote,
    get_processes,
    reserve_ports,
)
from tests.gateway.phone import Phone, Reply

TASK = Task(PROBE_COUNT, CLASS_COUNT, "")
NO_GATEWAYS = types.SimpleNamespace(server_list=b"", write_peer_files=lambda *_: None)
RETRIED_CODES = ("no_answer", "unavailable", "overloaded", "rate_limited", "round_not_open")


def write_tls_files(directory, authority):
    key = derive_signing_key(b"tls").private_key
    certificate = authority.issue_certificate("127.0.0.1", key.public_key())
    (directory / "gateway.crt").write_bytes(certificate)
    formats = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    encoded_key = key.private_bytes(*formats, serialization.NoEncryption())
    (directory / "gateway.key").write_bytes(encoded_key)


def open_connection(server_list, server, timeout=15):
    context = ssl.create_default_context(cadata=server_list.tls_root)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    address = urllib.parse.urlsplit(server.url).netloc
    return http.client.HTTPSConnection(address, timeout=timeout, context=context)


def send_request(phone, server, request):
    method, path = request.route.split()
    query = dict(request.query)
    headers = {"Authorization": query.pop("authorization", "")}
    with contextlib.closing(open_connection(phone.server_list, server)) as connection:
        try:
            target = f"{path}?{urllib.parse.urlencode(query)}"
            connection.request(method, target, request.body, headers)
            response = connection.getresponse()
            content = response.read()
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException) as error:
            return Reply("no_answer", text=repr(error))
    return phone.read_answer(response.status, content)


def send_with_failover(phone, build_request, is_done=lambda _: True):
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    while True:
        servers = phone.server_list.servers
        reply = send_request(
            phone, servers[phone.server_offset % len(servers)], build_request(phone)
        )
        is_repeated = reply.body is not None and reply.body.repeat is not None
        if reply.code not in RETRIED_CODES and not is_repeated and is_done(reply):
            return reply
        assert time.monotonic() < deadline, reply
        phone.server_offset += reply.code in RETRIED_CODES
        time.sleep(0.1)


def send_from_all(phones, build_request, is_done=lambda _: True):
    with ThreadPoolExecutor(len(phones)) as executor:
        return list(executor.map(lambda p: send_with_failover(p, build_request, is_done), phones))


def submit_phone_votes(phones, round_number):
    replies = send_from_all(
        phones,
        lambda phone: phone.build_vote(round_number, generate_vote(round_number, phone.index)),
    )
    assert {reply.code for reply in replies} == {"200"}, replies
    return [reply.statement for reply in replies]


def finish_round(phones, round_number, participants):
    """Confirm the result, wait until it is final, and compare it with `participants`' votes."""

    def build_state_request(phone):
        base = int(round_number - 1 in phone.labels)
        return phone.build_state_request(round_number - 1, base=base)

    send_from_all(phones, build_state_request, lambda reply: reply.statement is not None)
    replies = send_from_all(phones, lambda phone: phone.build_confirmation(round_number))
    send_from_all(phones, build_state_request, lambda reply: type(reply.statement) is FinalResult)
    expected = compute_expected_labels(round_number, participants)
    for phone, reply in zip(phones, replies, strict=True):
        assert reply.statement.is_counted == (phone.index in participants)
        assert phone.results[round_number].participant_count == len(participants)
        assert np.array_equal(phone.labels[round_number].vector, expected)


class Network:
    def __init__(self, cluster, server_count, spare_ports):
        self.cluster, self.directory, self.spare_ports = cluster, cluster.directory, spare_ports
        self.servers = list(range(server_count))
        self.clients = {i: cluster.peers[i].create_client() for i in self.servers}
        keys = (self.get_path(p.index) / "peer.key" for p in cluster.peers[server_count:])
        self.phones = [
            self.create_phone(index, derive_signing_key(path.read_bytes()))
            for index, path in enumerate(keys, server_count)
        ]

    def create_phone(self, index, key):
        return Phone(index, key, (self.directory / "server_list.bin").read_bytes(), TASK)

    def get_path(self, index):
        return self.cluster.get_peer_directory(self.cluster.peers[index])

    def start_servers(self, indices):
        start_cluster(self.cluster.select_peers(indices), timeout_seconds=HANG_TIMEOUT_SECONDS)

    def get_process(self, index):
        (process,) = get_processes(self.cluster.select_peers([index])).values()
        return process

    def kill_server(self, index):
        (process := self.get_process(index)).kill()
        process.wait(HANG_TIMEOUT_SECONDS)


@contextlib.contextmanager
def create_network(
    directory,
    server_count,
    phone_count,
    has_gateways=True,
    minority=(),
    has_own_ports=True,
    phone_api_port=1,  # give a free one if a phone keeps running
    **settings,
):
    """No server runs yet. Each takes three ports of 31, and a fourth if there is a `minority`.

    `Network.proxies` can cut the servers of `minority` off from the others, but not from phones.
    """
    defaults = {"probe_count": PROBE_COUNT, "class_count": CLASS_COUNT}
    defaults["straggler_timeout_seconds"] = HANG_TIMEOUT_SECONDS
    with reserve_ports() as ports, contextlib.ExitStack() as resources:
        roster = build_loopback_roster(server_count, ports[0], ports[server_count])
        for index in minority:
            roster[index] = replace(roster[index], host=MINORITY_HOST)
        roster += [RosterEntry(ANY_HOST, 1, phone_api_port, intermittent=True)] * phone_count
        gateway_ports = ports[2 * server_count :]
        first_port = gateway_ports[0] if has_gateways and has_own_ports else None
        with pytest.MonkeyPatch.context() as patch:
            if not has_gateways:  # as release 0.2.0 created it
                patch.setattr(creation, "InitialGateways", lambda *_: NO_GATEWAYS)
            cluster = create_cluster(directory, roster, Settings(**defaults | settings), first_port)
        network = Network(cluster, server_count, gateway_ports[server_count * has_gateways :])
        if minority:
            paths = map(network.get_path, network.servers)
            routes = list(map(move_listener, paths, network.spare_ports))
            network.proxies = resources.enter_context(run_proxies(routes))
        resources.callback(stop_cluster, cluster)
        yield network
