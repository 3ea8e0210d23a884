"""A catch-up of many pages keeps what it has fetched."""

import pytest

from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.roles.maintenance import catch_up
from tallynet.runtime.keys import generate_operator_key
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    run_round,
    start_network,
)

SERVERS, PHONE = range(3), 3
ROUND_COUNT = 12
PAGE_SECONDS = 1.0


def limit_pages(simulation, monkeypatch, peer):
    """Give each page one decision, and each frame to or from `peer` half of `PAGE_SECONDS`."""
    monkeypatch.setattr(catch_up, "DECISIONS_PER_PAGE", 1)
    simulation.network.transports[peer].link.delay = PAGE_SECONDS / 2


@pytest.mark.xfail(strict=True, reason="hang-10: pages are kept in memory until the last")
@pytest.mark.parametrize("interruption", ["restart", "reset"])
def test_phone_catches_up_over_several_short_visits(monkeypatch, interruption):
    members = [build_member(i, is_intermittent=i == PHONE) for i in range(4)]
    simulation = start_network(members, FIXED_RATES)
    simulation.stop_peers([PHONE])
    for _ in range(ROUND_COUNT):
        run_round(simulation, SERVERS)
    limit_pages(simulation, monkeypatch, PHONE)
    for _ in range(5):
        if interruption == "restart":
            simulation.stop_peers([PHONE])
        for server in SERVERS:
            simulation.network.fail_connection(PHONE, server)
        simulation.start_peers([PHONE])
        simulation.scheduler.advance_time(10 * PAGE_SECONDS)

    assert simulation.is_caught_up(PHONE)


@pytest.mark.xfail(strict=True, reason="hang-11: an outdated certificate closes the connection")
def test_joined_peer_with_an_empty_disk_catches_up_after_a_key_rotation(monkeypatch):
    simulation = start_network(1, FIXED_RATES)
    simulation.add_node(build_member(1, is_intermittent=True))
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
