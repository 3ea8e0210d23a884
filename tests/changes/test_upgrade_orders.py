"""The order that raises the cluster version, in a simulated network."""

import pytest

from tallynet.protocol.chain.order_checks import check_submitted_orders
from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.versions import NEWEST_VERSION, VERSION_8
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    admit_votes,
    record_order,
    run_round,
    start_network,
    start_peers,
)

NEXT_VERSION = NEWEST_VERSION + 1
PEERS = list(range(40))


@pytest.fixture
def simulation():
    """Every peer is upgraded until its next start. Half of them accept no connections."""
    members = [build_member(index, accepts_inbound=index < 20) for index in PEERS]
    simulation = start_network(members, PROMPT_CHANGES, holders_per_cell=5, relay_fanout=2)
    for process in simulation.list_processes():
        process.peer.versions.newest_version = NEXT_VERSION
    return simulation


def roll_back_peer(simulation, peer):
    simulation.stop_peers([peer])
    start_peers(simulation, [peer])


def fetch_versions(simulation, peer):
    process, replies = simulation.nodes[peer].process, []

    def request_versions():
        replies.append(process.peer.requests.fetch_versions(process.clock.read_time()))
        process.request_flush()
        return replies[-1] is not None

    simulation.wait_until(request_versions, TIMEOUT_SECONDS, "the versions")
    return replies[-1]


def test_any_peer_learns_the_release_of_every_other_one(simulation):
    roll_back_peer(simulation, 39)
    simulation.stop_peers([7])
    reporter = simulation.nodes[12].process
    reporter.call_peer(reporter.peer.handle_too_old_peer, 7)

    reply = fetch_versions(simulation, 30)

    assert set(PEERS) - set(reply.responders) == set(reply.versions.too_old) == {7}
    assert set(PEERS) - set(reply.versions.upgraded) == {7, 39}


@pytest.mark.parametrize("peer", [3, 39])
def test_rollback_after_the_order_was_recorded_cancels_it(simulation, peer):
    record_order(simulation, cluster_version=NEXT_VERSION)
    admit_votes(simulation, PEERS[10:20])
    roll_back_peer(simulation, peer)
    run_round(simulation, PEERS[:10] + PEERS[20:])

    (order,) = simulation.chain.keyring.settings.orders
    assert f"the release on peer {peer} does not speak" in order.reason
    assert simulation.chain.epoch.settings.cluster_version == NEWEST_VERSION


def test_version_rises_by_one_although_a_peer_is_down(simulation):
    for version in (NEXT_VERSION + 1, NEXT_VERSION, NEXT_VERSION):
        record_order(simulation, cluster_version=version, allows_unreachable=True)
    simulation.stop_peers([7])
    run_round(simulation, [peer for peer in PEERS if peer != 7])

    orders = simulation.chain.keyring.settings.orders
    assert [order.state for order in orders] == ["refused", "applied", "refused"]
    assert simulation.chain.epoch.settings.cluster_version == NEXT_VERSION


def stop_peer_before_round(simulation):
    simulation.stop_peers([39])
    run_round(simulation, PEERS[:39])


def stop_peer_during_tally(simulation):
    """The tally takes so long that a poll at the cells' closing has been answered."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Supervisor, "build_final", lambda _: None)
        admit_votes(simulation, PEERS)
        simulation.scheduler.advance_time(3)
        simulation.stop_peers([39])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up(PEERS[:39], TIMEOUT_SECONDS)


@pytest.mark.parametrize("stop_peer", [stop_peer_before_round, stop_peer_during_tally])
def test_order_waits_for_a_peer_that_was_stopped_for_its_rollback(simulation, stop_peer):
    record_order(simulation, cluster_version=NEXT_VERSION)
    stop_peer(simulation)

    (order,) = simulation.chain.keyring.settings.orders
    assert order.state == "pending"
    assert "the release on peer 39 is unknown" in order.reason

    start_peers(simulation, [39])
    run_round(simulation, PEERS)
    assert simulation.chain.keyring.settings.orders[0].state == "refused"


def test_order_waits_for_a_server_that_joins_with_the_final(simulation):
    record_order(simulation, cluster_version=NEXT_VERSION)
    admit_votes(simulation, PEERS[:39])
    simulation.add_node(build_member(40)).start_process()
    simulation.scheduler.advance_time(3)
    run_round(simulation, PEERS[39:])

    (order,) = simulation.chain.keyring.settings.orders
    assert [member.index for member in simulation.chain.decisions[-1].joins] == [40]
    assert order.state == "pending"

    simulation.wait_for_catch_up([40], TIMEOUT_SECONDS)
    run_round(simulation, [*PEERS, 40])
    assert "the release on peer 40 does not" in simulation.chain.keyring.settings.orders[0].reason


def test_signed_reads_wait_for_the_deferred_upgrade_that_they_need():
    """admin-5, and retest-21 for the order of the two retentions."""
    members = [build_member(index, accepts_inbound=index < 20) for index in PEERS]
    simulation = start_network(members, PROMPT_CHANGES, cluster_version=VERSION_8 - 1)
    record_order(simulation, cluster_version=VERSION_8)
    record_order(simulation, requires_signed_reads=True, retained_round_count=2)
    record_order(simulation, retained_round_count=200)
    record_order(simulation, straggler_timeout_seconds=7.0)
    stop_peer_before_round(simulation)
    states = [order.state for order in simulation.chain.keyring.settings.orders]
    assert states == ["pending", "pending", "pending", "applied"]

    start_peers(simulation, [39])
    run_round(simulation, PEERS)

    assert simulation.chain.epoch.settings.requires_signed_reads
    assert simulation.chain.epoch.settings.retained_round_count == 200


def test_upgrade_that_allows_unreachable_peers_overtakes_a_deferred_one():
    """retest-23 and retest-42."""
    members = [build_member(index, accepts_inbound=index < 20) for index in PEERS]
    simulation = start_network(members, PROMPT_CHANGES, cluster_version=VERSION_8 - 1)
    record_order(simulation, cluster_version=VERSION_8)
    sequence = record_order(simulation, requires_signed_reads=True)
    stop_peer_before_round(simulation)
    changes = {"cluster_version": VERSION_8, "allows_unreachable": True}

    history = simulation.nodes[0].process.peer._history
    check_submitted_orders(history, [build_settings_order(changes, sequence + 1)])

    record_order(simulation, **changes)
    for _ in range(2):
        run_round(simulation, PEERS[:39])
    assert simulation.chain.epoch.settings.requires_signed_reads
    assert simulation.chain.keyring.settings.orders[0].reason == "cluster_version is 8; expected 9"


def test_deferred_order_applies_once_the_peer_has_returned(simulation):
    record_order(simulation, cluster_version=NEXT_VERSION)
    stop_peer_before_round(simulation)
    start_peers(simulation, [39])
    simulation.nodes[39].process.peer.versions.newest_version = NEXT_VERSION
    run_round(simulation, PEERS)

    assert simulation.chain.keyring.settings.orders[0].first_round == 3
