"""`tallynet settings` and its routes, with real peers."""

import json

import pytest
from msgspec.structs import replace

from tallynet.client import ApiError, ExpiredError, NoCountsError, PermissionRequiredError
from tallynet.cluster.key_orders import append_order
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.server_lists import sign_server_list
from tallynet.cluster.signer import open_signer, sign_as_operator
from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.keys import generate_operator_key
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import ServerList
from tests.cluster.support import HANG_TIMEOUT_SECONDS, create_clients, run_command, submit_votes
from tests.gateway.processes import create_network


def set_settings(cluster, *options, exit_code=0):
    peer_directory = cluster.get_peer_directory(cluster.peers[0])
    arguments = ("settings", "set", cluster.directory, peer_directory, *options)
    return run_command(*arguments, exit_code=exit_code)


def run_round(clients, round_number):
    submit_votes(clients, round_number)
    for client in clients.values():
        client.get_labels(round_number, HANG_TIMEOUT_SECONDS)


def test_each_round_is_read_and_audited_under_its_own_settings(create_running_cluster):
    cluster = create_running_cluster(4, minimum_label_votes=2, retained_round_count=2)
    clients, peer_directory = create_clients(cluster), cluster.get_peer_directory(cluster.peers[3])
    run_round(clients, 1)
    run_round(clients, 2)
    run_round(clients, 3)

    output = set_settings(cluster, "--minimum-label-votes=1", "--retained-rounds=50")
    assert output.startswith("Waiting up to ")
    assert "is recorded, and applies once the open round is final" in output
    assert clients[0].get_status().minimum_label_votes == 2
    run_round(clients, 4)
    run_round(clients, 5)

    client = clients[3]
    assert client.get_status().minimum_label_votes == 1
    assert client.get_tally(5).counts.sum() > 0
    assert len(client.get_count_exponents(4))
    with pytest.raises(NoCountsError):
        client.get_count_exponents(5)
    with pytest.raises(PermissionRequiredError):
        client.get_tally(4)
    permission = run_command("round", "permit", cluster.directory, 1, 3)
    with pytest.raises(ExpiredError, match="the first retained round is 2"):
        client.get_tally(1, permission=permission.strip())
    for number in (4, 5):
        assert "labels: each is" in run_command("audit", cluster.directory, f"--round={number}")
    shown = json.loads(run_command("settings", "show", peer_directory, "--json", "--round=4"))
    assert (shown["round"], shown["settings"]["minimum_label_votes"]) == (4, 2)
    output = run_command("settings", "show", peer_directory)
    assert "retained_round_count = 50 (--retained-rounds)" in output
    assert "applies from round 5 on" in output
    assert "not open" in run_command("settings", "show", peer_directory, "--round=7", exit_code=1)


def test_refused_order_names_its_cause_and_changes_nothing(create_running_cluster, tmp_path):
    cluster = create_running_cluster(5, straggler_timeout_seconds=0)
    clients, directory = create_clients(cluster), cluster.directory
    run_round({index: clients[index] for index in range(3)}, 1)

    assert "at least one setting" in set_settings(cluster, exit_code=2)
    assert "expected 60 to 100" in set_settings(cluster, "--quorum-percent=59", exit_code=1)
    output = set_settings(cluster, "--quorum-percent=80", exit_code=1)
    assert "round 1 would not be final under the new settings: 3 of 5 peers" in output
    set_settings(cluster, "--straggler-timeout=5")
    (applied,) = read_ledger(directory).pending_orders

    order = build_settings_order({"retained_round_count": 1}, applied.sequence + 1)
    stale = build_settings_order({"retained_round_count": 1}, applied.sequence - 1)
    digest = clients[0].get_genesis().compute_digest()
    for signed, cause in [
        (applied, "is replayed"),
        (sign_as_operator(directory, stale), "is stale"),
        (sign_change(order, generate_operator_key().private_key, digest), "is not signed"),
    ]:
        with pytest.raises(ApiError, match=cause):
            clients[0].submit_key_orders([signed])
    run_round(clients, 2)
    for client in clients.values():
        (order,) = client.get_settings().orders
        assert (order.changes, order.first_round) == ({"straggler_timeout_seconds": 5.0}, 3)

    orders_path = tmp_path / "orders.json"
    output = run_command("keys", "list", directory, "--output", orders_path)
    assert "settings straggler_timeout_seconds = 5.0" in output
    run_command("keys", "submit", cluster.get_peer_directory(cluster.peers[1]), orders_path)


def test_lower_minimum_needs_a_server_list_that_tells_the_phones(tmp_path):
    with create_network(tmp_path / "n", 4, 2, minimum_label_votes=3, quorum_percent=100) as network:
        network.start_servers(network.servers)
        order = build_settings_order({"minimum_label_votes": 2}, 1)
        with pytest.raises(ApiError, match="the newest server list promises 3"):
            network.clients[0].submit_key_orders([sign_as_operator(network.directory, order)])

        set_settings(network.cluster, "--minimum-label-votes=2", "--quorum-percent=60")

        signed = Signed.decode_record((network.directory / "server_list.bin").read_bytes())
        content = ServerList.decode_record(signed.statement)
        assert (content.sequence, content.minimum_label_votes, content.quorum) == (2, 2, 3)


def test_server_list_holds_under_the_orders_that_no_decision_has_recorded(tmp_path):
    """The list can be recorded rounds after such an order, if its own submission fails."""
    with create_network(tmp_path / "n", 1, 2, minimum_label_votes=3) as network:
        network.start_servers(network.servers)
        directory, client = network.directory, network.clients[0]
        settings = replace(client.get_settings().settings, minimum_label_votes=1)
        sign_server_list(directory, client, next_settings=settings)
        with open_signer(directory, client) as signer:
            append_order(signer, build_settings_order({"minimum_label_votes": 1}))

        signed = Signed.decode_record(sign_server_list(directory, client)[-1].server_list)

        assert ServerList.decode_record(signed.statement).minimum_label_votes == 1
