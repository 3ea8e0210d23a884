"""`tallynet gateway import` and the signer's ledger of phones, with real servers."""

import shutil

import pytest

from tallynet.client import ApiError
from tallynet.cluster import tickets
from tallynet.cluster.signer import open_signer
from tallynet.cluster.tickets import import_phones, issue_tickets
from tallynet.errors import OperatorError
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import Ticket
from tests.cluster.support import run_command, submit_votes
from tests.gateway.processes import (
    create_network,
    finish_round,
    send_with_failover,
    submit_phone_votes,
)

KEYS = [derive_signing_key(bytes([number])) for number in range(12)]
PUBLIC_KEYS = [key.public_key for key in KEYS]


def issue_indices(directory, public_keys, cohort=""):
    issued = issue_tickets(directory, public_keys, cohort)
    return [Ticket.decode_record(ticket).voter for ticket in issued]


def test_imported_phones_vote_after_a_server_has_lost_its_disk(tmp_path, monkeypatch):
    with create_network(tmp_path / "network", 3, 0) as network:
        network.start_servers(network.servers)
        directory, client, path = network.directory, network.clients[0], network.get_path(0)
        backend, orders = tmp_path / "backend", tmp_path / "orders.json"
        run_command("keys", "add", directory, backend, "--capacity", 5_000_000, "--output", orders)
        run_command("keys", "submit", path, orders)
        monkeypatch.setattr(tickets, "MAX_BATCH_PHONE_COUNT", 2)
        assert issue_indices(backend, PUBLIC_KEYS[:2]) == [3, 4]
        assert import_phones(backend, client, PUBLIC_KEYS[1:6]) == [4, 5, 6, 7, 8]

        lines = ["Public key", "", *(f' "{key.hex().upper()}",' for key in PUBLIC_KEYS[6:] * 2), ""]
        (tmp_path / "keys.txt").write_bytes("\r\n".join(lines).encode("utf-8-sig"))
        arguments = ("gateway", "import", directory, path, tmp_path / "keys.txt", "--cohort", "es")
        for _ in range(2):
            run_command(*arguments, "--output", tmp_path / "voters.csv")
        rows = (tmp_path / "voters.csv").read_text().split()[1:7]
        indices = [*range(4, 9), *(int(row.split(",")[1]) for row in rows)]
        assert indices[5:] == list(range(5_000_003, 5_000_009))
        assert client.get_status().registered_count == 14

        with open_signer(backend, needs_operator=False) as signer:
            foreign = signer.sign_change(PhoneBatch(5_000_002, PUBLIC_KEYS[0] * 2))
        with pytest.raises(ApiError, match="may issue its indices"):
            client.submit_phones(foreign)

        network.kill_server(2)
        shutil.rmtree(network.get_path(2) / "state")
        network.start_servers([2])
        phones = list(map(network.create_phone, indices, KEYS[1:]))
        network.kill_server(0)
        network.start_servers([0])
        submit_phone_votes(phones, 1)
        submit_votes(network.clients, 1)
        finish_round(phones, 1, [*network.servers, *indices])
        assert network.clients[2].get_record(1).cohorts["es"].participant_count == 6


def test_ledger_gives_each_key_one_index(tmp_path):
    with create_network(tmp_path / "network", 1, 0) as network:
        directory = network.directory
        first = issue_tickets(directory, PUBLIC_KEYS[:2], "es")
        ledger_size = (directory / "ledger.json").stat().st_size
        assert issue_indices(directory, PUBLIC_KEYS[1:5] * 2, "es") == [2, 3, 4, 5] * 2
        assert issue_tickets(directory, PUBLIC_KEYS[:2], "es") == first
        assert (directory / "ledger.json").stat().st_size == ledger_size
        with pytest.raises(OperatorError, match="whose cohort is 'es'"):
            issue_tickets(directory, [PUBLIC_KEYS[5], PUBLIC_KEYS[0]], "el")
        with pytest.raises(OperatorError, match="expected one spelling"):
            issue_tickets(directory, PUBLIC_KEYS[5:], "ES")
        assert issue_indices(directory, PUBLIC_KEYS[6:7]) == [6]


def test_restored_ledger_learns_the_phones_from_the_chain(tmp_path):
    with create_network(tmp_path / "network", 1, 0) as network:
        network.start_servers(network.servers)
        backup, client = tmp_path / "backup", network.clients[0]
        shutil.copytree(network.directory, backup, ignore=shutil.ignore_patterns("peers"))
        assert issue_indices(backup, PUBLIC_KEYS[3:4]) == [1]
        assert import_phones(network.directory, client, PUBLIC_KEYS[:3]) == [1, 2, 3]
        assert import_phones(backup, client, [PUBLIC_KEYS[4], PUBLIC_KEYS[1]]) == [4, 2]
        with pytest.raises(OperatorError, match="index 1, which was issued twice"):
            issue_tickets(backup, PUBLIC_KEYS[3:4])


def test_directory_without_its_phone_file_registers_no_phone_twice(tmp_path):
    """operator-1."""
    with create_network(tmp_path / "network", 1, 0) as network:
        network.start_servers(network.servers)
        directory, client = network.directory, network.clients[0]
        backend, orders = tmp_path / "backend", tmp_path / "orders.json"
        assert import_phones(directory, client, PUBLIC_KEYS[:3]) == [1, 2, 3]
        run_command("keys", "add", directory, backend, "--output", orders)
        run_command("keys", "submit", network.get_path(0), orders)
        with pytest.raises(OperatorError, match="has index 1 from another signing key"):
            import_phones(backend, client, PUBLIC_KEYS[:3])
        (directory / "phones.sqlite").unlink()
        assert import_phones(directory, client, PUBLIC_KEYS[:3]) == [1, 2, 3]
        assert client.get_status().registered_count == 4


def test_index_of_two_tickets_is_not_removed_without_force(tmp_path):
    """operator-4."""
    with create_network(tmp_path / "network", 1, 6) as network:
        network.start_servers(network.servers)
        directory, copy, removals = network.directory, tmp_path / "copy", tmp_path / "removals.json"
        shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("peers"))
        (ticket,) = issue_tickets(copy, PUBLIC_KEYS[1:2])
        assert import_phones(directory, network.clients[0], PUBLIC_KEYS[:1]) == [7]
        reply = send_with_failover(
            network.create_phone(7, KEYS[1]),
            lambda phone: phone.build_signed_request("enrollment", ticket),
        )
        assert reply.code == "other_key"

        run_command("membership", "revoke", directory, 7, "--confirm-loss", "--output", removals)
        output = run_command("membership", "submit", network.get_path(0), removals, exit_code=1)

        assert "issued twice" in " ".join(output.split())
        assert network.clients[0].get_members().removed == []


def test_removal_that_no_decision_has_revokes_no_key(tmp_path):
    """operator-28."""
    with create_network(tmp_path / "network", 1, 0) as network:
        network.start_servers(network.servers)
        directory, client = network.directory, network.clients[0]
        import_phones(directory, client, PUBLIC_KEYS[:2])
        run_command("membership", "revoke", directory, 1, "--output", tmp_path / "removals.json")

        assert import_phones(directory, client, PUBLIC_KEYS[:3]) == [1, 2, 3]
        network.kill_server(0)
        with pytest.raises(OperatorError, match="unless the network has not accepted that removal"):
            issue_tickets(directory, PUBLIC_KEYS[:1])
