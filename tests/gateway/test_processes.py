"""Phones and ordinary peers vote in the same rounds, through real processes and TLS."""

import io
import shutil
import subprocess
import sys

import numpy as np
import scipy.sparse

from tallynet.cluster.processes import stop_cluster
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import Ticket
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    compute_expected_counts,
    run_command,
    submit_votes,
    wait_until,
)
from tests.gateway.processes import (
    create_network,
    finish_round,
    send_from_all,
    send_request,
    send_with_failover,
    submit_phone_votes,
)


def run_round(network, round_number, servers, phones, between=lambda: None):
    """`between` runs once a few votes are acknowledged. Servers vote last, which ends the round."""
    submit_phone_votes(phones[:3], round_number)
    between()
    submit_phone_votes(phones, round_number)
    submit_votes({index: network.clients[index] for index in servers}, round_number)
    participants = [*servers, *(phone.index for phone in phones)]
    finish_round(network.phones, round_number, participants)
    client = network.clients[servers[0]]
    assert client.get_record(round_number, HANG_TIMEOUT_SECONDS).participants == participants
    tally = client.get_tally_npz(round_number, timeout=HANG_TIMEOUT_SECONDS)
    actual = scipy.sparse.load_npz(io.BytesIO(tally)).toarray()
    assert np.array_equal(actual, compute_expected_counts(round_number, participants))


def test_rounds_are_exact_while_servers_are_killed_cut_off_and_wiped(tmp_path):
    with create_network(tmp_path, server_count=7, phone_count=20, minority=[6]) as network:
        servers, phones = network.servers, network.phones
        network.start_servers(servers)
        run_round(network, 1, servers, phones[1:])

        killed = network.clients[0].get_status().cell_leader % 6
        running = [index for index in servers if index not in (killed, 6)]

        def fail_servers():
            network.kill_server(killed)
            network.proxies.cut_network()

        run_round(network, 2, running, phones, fail_servers)
        phone = phones[0]
        reply = send_request(phone, phone.server_list.servers[6], phone.build_confirmation(1))
        assert reply.code == "unavailable"
        network.proxies.heal_network()
        shutil.rmtree(network.get_path(killed) / "state")
        run_round(network, 3, servers, phones, lambda: network.start_servers([killed]))
        wait_until(lambda: "tallynet_gateway_signing 1" in network.clients[killed].get_metrics())
        metrics = network.clients[running[0]].get_metrics()
        assert 'gateway_request_seconds_count{route="PUT /v1/vote",status="200"}' in metrics


def test_listed_server_that_has_lost_its_gateway_files_says_so(tmp_path):
    """outside-3."""
    with create_network(tmp_path, server_count=3, phone_count=1) as network:
        (network.get_path(2) / "gateway.json").unlink()
        network.start_servers(network.servers)
        wait_until(lambda: network.clients[0].get_status().first_missing_round is None)

        assert "tallynet_gateway_signing 0" in network.clients[2].get_metrics()
        assert network.clients[2].get_status().first_missing_round == 1


def enroll_phones(network, signing_directory, count):
    phones, tickets = [], {}
    for number in range(count):
        key, path = derive_signing_key(bytes([number])), network.directory / "ticket.bin"
        run_command("gateway", "ticket", signing_directory, key.public_key.hex(), "--output", path)
        ticket = Ticket.decode_record(path.read_bytes())
        phones.append(network.create_phone(ticket.voter, key))
        tickets[ticket.voter] = path.read_bytes()

    def build_enrollment(phone):
        return phone.build_signed_request("enrollment", tickets[phone.index])

    assert {reply.code for reply in send_from_all(phones, build_enrollment)} <= {"200", "202"}
    expected_count = len(network.cluster.peers) + count
    for client in network.clients.values():
        wait_until(lambda c=client: c.get_status().registered_count == expected_count)
    return phones


def test_running_network_gains_gateways_and_phones_and_changes_its_list(tmp_path):
    with create_network(tmp_path / "network", 4, 0, has_gateways=False) as network:
        directory, servers, requests = network.directory, network.servers, []
        network.start_servers(servers)
        submit_votes(network.clients, 1)
        for index, port in zip(servers, network.spare_ports, strict=False):
            path = network.get_path(index)
            run_command("gateway", "enable", path, "--port", port)
            requests += ["--add", path / "gateway-request.json"]
            run_command(
                "gateway", "certify", directory, requests[-1], "--output", path / "gateway.crt"
            )
            stop_cluster(network.cluster.select_peers([index]))
            network.start_servers([index])
        output = run_command("gateway", "publish", directory, network.get_path(0), *requests[:6])
        assert "Server list 1 has peers 0" in output
        backend, orders = tmp_path / "backend", tmp_path / "orders.json"
        run_command("keys", "add", directory, backend, "--output", orders)
        run_command("keys", "submit", network.get_path(0), orders)
        network.phones = enroll_phones(network, backend, 6)
        run_round(network, 2, servers, network.phones)

        run_command(
            "gateway", "publish", directory, network.get_path(0), *requests[6:], "--remove", 0
        )
        run_round(network, 3, servers, network.phones)
        assert {tuple(s.index for s in p.server_list.servers) for p in network.phones} == {
            (1, 2, 3)
        }


def test_recovery_publishes_a_list_that_names_its_round(tmp_path):
    with create_network(tmp_path, server_count=4, phone_count=10) as network:
        network.start_servers(network.servers)
        run_round(network, 1, network.servers, network.phones)
        phone, path = network.phones[0], network.get_path(0)
        network.kill_server(2)
        network.kill_server(3)
        run_command("cluster", "recover", tmp_path, path, "--lost=2", "--lost=3", "--after-round=1")
        assert send_with_failover(phone, lambda p: p.build_confirmation(1)).code == "200"
        assert (phone.server_list.sequence, phone.server_list.first_replaced_round) == (2, 2)
        assert [server.index for server in phone.server_list.servers] == [0, 1]
        run_round(network, 2, [0, 1], network.phones)


def test_peer_without_a_gateway_imports_no_http_server():
    script = "import sys, tallynet.runtime.service; print('httptools' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"
