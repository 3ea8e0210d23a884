"""A catch-up of many pages keeps what it has fetched."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.history import HistoryPage, LabelsReply
from tallynet.protocol.records.decision import Abort, Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.roles.maintenance import catch_up
from tallynet.runtime.keys import generate_operator_key
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    get_status,
    run_round,
    start_network,
    start_peers,
)

SERVERS, PHONE = range(3), 3
ROUND_COUNT = 12
PAGE_SECONDS = 1.0


def limit_pages(simulation, monkeypatch, peer):
    """Give each page one decision, and each frame to or from `peer` half of `PAGE_SECONDS`."""
    monkeypatch.setattr(catch_up, "DECISIONS_PER_PAGE", 1)
    simulation.network.transports[peer].link.delay = PAGE_SECONDS / 2


def start_with_missed_rounds():
    members = [build_member(i, accepts_inbound=i != PHONE) for i in range(4)]
    simulation = start_network(members, FIXED_RATES)
    simulation.stop_peers([PHONE])
    for _ in range(ROUND_COUNT):
        run_round(simulation, SERVERS)
    return simulation


def store_fetched_decisions(simulation, decisions):
    rows = {Key(Table.FETCHED_DECISION, item.height): item.encoded for item in decisions}
    simulation.nodes[PHONE].storage.apply_batch(WriteBatch(rows, {}))


def record_pages(simulation):
    """Return a list of the pages that are sent from now on."""
    pages = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: pages.extend(m for m in frame if type(m) is HistoryPage)
    )
    return pages


@pytest.mark.parametrize("interruption", ["restart", "reset"])
def test_phone_catches_up_over_several_short_visits(monkeypatch, interruption):
    simulation = start_with_missed_rounds()
    limit_pages(simulation, monkeypatch, PHONE)
    for _ in range(5):
        if interruption == "restart":
            simulation.stop_peers([PHONE])
        for server in SERVERS:
            simulation.network.fail_connection(PHONE, server)
        simulation.start_peers([PHONE])
        simulation.scheduler.advance_time(10 * PAGE_SECONDS)

    assert simulation.is_caught_up(PHONE)


def test_joined_peer_with_an_empty_disk_catches_up_after_a_key_rotation(monkeypatch):
    simulation = start_network(1, FIXED_RATES)
    simulation.add_node(build_member(1, accepts_inbound=False))
    simulation.start_peers([1])
    simulation.wait_for_catch_up([1], TIMEOUT_SECONDS)
    process = simulation.nodes[0].process
    order = simulation.sign_change(KeyOrder(1, "rotate", generate_operator_key().public_key))
    process.call_peer(process.peer.requests.submit_key_orders, [order])
    process.request_flush()
    simulation.wait_until(lambda: process.peer.keyring.sequence, TIMEOUT_SECONDS, "the rotation")
    for _ in range(ROUND_COUNT):
        run_round(simulation, range(2))
    simulation.wipe_peer(1)
    limit_pages(simulation, monkeypatch, 1)
    simulation.start_peers([1])
    simulation.wait_for_catch_up([1], 3 * ROUND_COUNT * PAGE_SECONDS)


def test_fetched_decisions_are_neither_applied_nor_served_without_a_source():
    simulation = start_with_missed_rounds()
    storage = simulation.nodes[PHONE].storage
    height = storage.get_height()
    store_fetched_decisions(simulation, simulation.chain.decisions[height - 1 :])
    simulation.stop_peers(SERVERS)
    simulation.start_peers([PHONE])
    simulation.scheduler.advance_time(30)

    assert get_status(simulation, PHONE).undecided_height == height
    assert simulation.nodes[PHONE].process.peer.requests.read_decision(height) is None

    pages = record_pages(simulation)
    start_peers(simulation, [*SERVERS, PHONE])
    simulation.scheduler.advance_time(30)
    assert {len(page.decisions) for page in pages} == {1}
    assert not storage.tables[Table.FETCHED_DECISION]


@pytest.mark.parametrize("count", [3, ROUND_COUNT, 2 * ROUND_COUNT])
def test_fetched_decisions_of_another_chain_are_discarded(count):
    simulation = start_with_missed_rounds()
    storage = simulation.nodes[PHONE].storage
    decisions = [simulation.chain.decisions[storage.get_height() - 2]]
    for _ in range(count):
        position = decisions[-1].compute_next_position()
        decisions.append(Decision(*position, Abort("another chain"), decisions[0].reachable))
    store_fetched_decisions(simulation, decisions[1:])

    start_peers(simulation, [PHONE])

    assert PHONE in run_round(simulation, range(4)).counted
    assert not storage.tables[Table.FETCHED_DECISION]


def test_page_of_large_decisions_is_limited_by_its_size(monkeypatch):
    simulation = start_with_missed_rounds()
    monkeypatch.setattr(catch_up, "MAX_PAGE_BYTES", 1)
    pages = record_pages(simulation)

    start_peers(simulation, [PHONE])

    assert {len(page.decisions) for page in pages} == {1}


def test_source_without_the_last_labels_is_replaced():
    simulation = start_with_missed_rounds()
    sources = []

    def lose_labels(sender, _, frame):
        if any(type(message) in (HistoryPage, LabelsReply) for message in frame):
            sources.append(sender)
        if sources[:1] == [sender]:
            frame[:] = [replace(m, labels=None) if type(m) is HistoryPage else m for m in frame]
            frame[:] = [replace(m, page=[]) if type(m) is LabelsReply else m for m in frame]

    simulation.hooks.on_send.insert(0, lose_labels)
    start_peers(simulation, [PHONE])

    assert len(set(sources)) > 1
