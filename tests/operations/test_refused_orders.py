"""A settings order that a peer or a `Final` refuses leaves no effect behind."""

import pytest
from msgspec.structs import replace

from tallynet.client import ApiError, Client
from tallynet.cluster import server_lists
from tallynet.cluster.key_orders import append_order, submit_orders
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.signer import open_signer
from tallynet.errors import OperatorError
from tallynet.protocol.records.settings_history import SettingsHistory, build_settings_order
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command

TASK_SETTINGS = {"minimum_label_votes": 3, "task_minimum_label_votes": 3}


def change_settings(network, option, exit_code=0):
    arguments = ("settings", "set", network.directory, network.peer_path, option)
    return " ".join(run_command(*arguments, exit_code=exit_code).split())


def sign_order(network, **changes):
    with open_signer(network.directory, network.client) as signer:
        return append_order(signer, build_settings_order(changes))


def test_interrupted_order_below_the_task_minimum_publishes_no_list(start_network, monkeypatch):
    """ops4-1."""

    def fail_request(*_):
        raise OperatorError("the peer has stopped")

    network = start_network(1, 1, **TASK_SETTINGS)
    assert "the task's learners need 3" in change_settings(network, "--minimum-label-votes=2", 1)
    with monkeypatch.context() as patch:
        patch.setattr(Client, "submit_key_orders", fail_request)
        change_settings(network, "--minimum-label-votes=2", exit_code=1)

    change_settings(network, "--straggler-timeout=5")

    assert [item.minimum_label_votes for item in network.read_lists()] == [3]


def test_list_of_a_recovery_suits_the_open_task(start_network, monkeypatch):
    """ops4-2. The ledger has a list and an order that were valid for a later task."""
    network = start_network(1, 1, **TASK_SETTINGS)
    network.back_up_servers("backup")
    with monkeypatch.context() as patch:
        patch.setattr(SettingsHistory, "get_task_minimum", lambda *_: 2)
        settings = replace(network.client.get_settings().settings, minimum_label_votes=2)
        server_lists.sign_server_list(network.directory, network.client, next_settings=settings)
    sequence = sign_order(network, minimum_label_votes=2)[-1].sequence
    with open_signer(network.directory, network.client) as signer:
        signer.ledger.effective_sequences.add(sequence)
    network.restore_servers("backup")

    network.run_recovery(0)

    assert [item.minimum_label_votes for item in network.read_lists()] == [3, 2, 3]


def test_list_that_a_lower_minimum_has_preceded_fails_its_command(start_network, monkeypatch):
    """ops4-2: a `Final` that does not check the task can come between signature and decision."""
    network = start_network(1, minimum_label_votes=3)
    change_settings(network, "--minimum-label-votes=2")
    with monkeypatch.context() as patch:
        patch.setattr(SettingsHistory, "get_task_minimum", lambda *_: 3)
        orders = server_lists.sign_server_list(network.directory, network.client)
    network.run_round(1, 1)

    with pytest.raises(OperatorError, match="`tallynet gateway publish` again"):
        server_lists.submit_server_list(
            network.directory, network.client, orders, HANG_TIMEOUT_SECONDS
        )


@pytest.mark.parametrize("is_recorded_first", [False, True])
def test_refused_retry_reports_what_became_of_the_first_copy(
    start_network, monkeypatch, is_recorded_first
):
    """ops4-3. Another peer has accepted the order from a command that has timed out."""
    network = start_network(1)
    orders = sign_order(network, retained_round_count=50)

    def refuse_order(*_):
        monkeypatch.undo()
        if is_recorded_first:
            submit_orders(network.client, orders, HANG_TIMEOUT_SECONDS)
        raise ApiError(422, "invalid_order", "the order is invalid")

    monkeypatch.setattr(Client, "submit_key_orders", refuse_order)

    output = change_settings(network, "--retained-rounds=50", exit_code=1 - is_recorded_first)

    assert ("is recorded" if is_recorded_first else "nothing changes") in output
    if not is_recorded_first:
        with pytest.raises(ApiError, match="is stale"):
            network.client.submit_key_orders(orders)


def test_retry_at_a_peer_that_is_not_ready_keeps_the_order(start_network, monkeypatch):
    """ops4-3."""

    def refuse_request(*_):
        raise ApiError(503, "catching_up", "the peer is catching up")

    network = start_network(1)
    orders = sign_order(network, retained_round_count=50)
    monkeypatch.setattr(Client, "submit_key_orders", refuse_request)

    assert "nothing changes" not in change_settings(network, "--retained-rounds=50", exit_code=1)
    assert read_ledger(network.directory).pending_orders == orders
