"""Enrollment keys and the rotation of the operator key, in a simulated network."""

import pytest

from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages import history
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.records.decision import Abort, Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.signatures import sign_change
from tallynet.protocol.roles.maintenance import catch_up
from tallynet.runtime.keys import generate_operator_key
from tallynet.simulation.scenario import OPERATOR_PRIVATE_KEY, build_member
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    deliver_message,
    get_status,
    run_round,
    start_network,
    start_peers,
)

PEER_COUNT = 5
ENROLLMENT_KEY, NEW_OPERATOR_KEY = generate_operator_key(), generate_operator_key()
ENROLL = KeyOrder(10, "enroll", ENROLLMENT_KEY.public_key, PEER_COUNT, PEER_COUNT + 2)
REVOKE = KeyOrder(20, "revoke", ENROLLMENT_KEY.public_key)
ROTATE = KeyOrder(30, "rotate", NEW_OPERATOR_KEY.public_key)


@pytest.fixture
def simulation():
    return start_network(PEER_COUNT)


def sign_with(simulation, change, private_key=OPERATOR_PRIVATE_KEY):
    return sign_change(change, private_key, simulation.scenario.genesis.compute_digest())


def submit_orders(simulation, *orders):
    process = simulation.nodes[0].process
    process.peer.requests.submit_key_orders(
        [sign_with(simulation, o) for o in orders], process.clock.read_time()
    )
    process.request_flush()


def apply_orders(simulation, *orders):
    submit_orders(simulation, *orders)
    simulation.wait_until(
        lambda: (
            {p.peer.keyring.sequence for p in simulation.list_processes()} == {orders[-1].sequence}
        ),
        TIMEOUT_SECONDS,
        "the key order",
    )


def add_device(simulation, index):
    node = simulation.add_node(build_member(index))
    node.member = sign_with(simulation, build_member(index), ENROLLMENT_KEY.private_key)


def assert_refused(simulation, joins=(), removals=(), key_orders=()):
    """Neither a request nor a decision in the history can make the changes."""
    epoch = simulation.chain.epoch
    decision = Decision(
        *epoch.position, Abort(""), epoch.registry.indices, joins, removals, key_orders=key_orders
    )
    for message in (
        ChangeRequest(epoch.height, list(joins), list(removals), key_orders=key_orders),
        HistoryPage(epoch.height + 1, [decision.encoded], None),
    ):
        proposer = get_status(simulation, 0).proposer
        with pytest.raises(RemoteProtocolError, match="is not signed"):
            deliver_message(simulation, (proposer + 1) % PEER_COUNT, proposer, message)


def test_enrollment_key_signs_only_joins_in_its_range_and_only_until_it_is_revoked(simulation):
    def sign_as_enroller(change):
        return (sign_with(simulation, change, ENROLLMENT_KEY.private_key),)

    assert_refused(simulation, joins=sign_as_enroller(build_member(5)))
    apply_orders(simulation, ENROLL)
    assert_refused(simulation, joins=sign_as_enroller(build_member(7)))
    assert_refused(simulation, removals=sign_as_enroller(Removal(1)))
    assert_refused(simulation, key_orders=sign_as_enroller(ROTATE))
    add_device(simulation, 5)
    start_peers(simulation, [5])

    apply_orders(simulation, REVOKE)
    assert_refused(simulation, joins=sign_as_enroller(build_member(6)))
    assert_refused(simulation, key_orders=(sign_with(simulation, ENROLL),))
    assert sorted(run_round(simulation, range(6)).counted) == list(range(6))


def test_rotation_ends_the_old_key_and_keeps_the_enrollment_keys(simulation):
    apply_orders(simulation, ENROLL, ROTATE)
    assert_refused(simulation, joins=(sign_with(simulation, build_member(9)),))
    assert_refused(simulation, removals=(sign_with(simulation, Removal(1)),))
    later_order = KeyOrder(40, "revoke", ENROLLMENT_KEY.public_key)
    assert_refused(simulation, key_orders=(sign_with(simulation, later_order),))

    add_device(simulation, 5)
    start_peers(simulation, [5])
    process = simulation.nodes[0].process
    removal = sign_with(simulation, Removal(4), NEW_OPERATOR_KEY.private_key)
    process.peer.requests.submit_removals([removal], process.clock.read_time())
    process.request_flush()
    simulation.wait_until(lambda: 4 not in simulation.registered, TIMEOUT_SECONDS, "the removal")


@pytest.mark.parametrize("page_size", [1, history.DECISIONS_PER_PAGE])
def test_wiped_peer_verifies_each_decision_with_the_keys_of_its_height(
    simulation, monkeypatch, page_size
):
    monkeypatch.setattr(catch_up, "DECISIONS_PER_PAGE", page_size)
    apply_orders(simulation, ENROLL)
    add_device(simulation, 5)
    start_peers(simulation, [5])
    apply_orders(simulation, REVOKE, ROTATE)

    simulation.stop_peers([1])
    simulation.wipe_peer(1)
    start_peers(simulation, [1])
    peer = simulation.nodes[1].process.peer
    assert (5 in peer.registry.members, peer.keyring.sequence) == (True, ROTATE.sequence)
    assert peer.keyring.enrollment_orders == ()


def test_pending_removal_of_the_old_key_does_not_block_later_changes(simulation):
    simulation.request_removal(simulation.nodes[0].process, range(PEER_COUNT))  # always refused
    apply_orders(simulation, ROTATE)
    process = simulation.nodes[0].process
    order = sign_with(
        simulation,
        KeyOrder(40, "enroll", ENROLLMENT_KEY.public_key, 5, 6),
        NEW_OPERATOR_KEY.private_key,
    )
    process.peer.requests.submit_key_orders([order], process.clock.read_time())
    process.request_flush()
    simulation.wait_until(lambda: process.peer.keyring.sequence == 40, TIMEOUT_SECONDS, "the order")
    assert len(simulation.registered) == PEER_COUNT
