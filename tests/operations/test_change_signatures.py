"""No message of an enrolled peer changes a registry without the operator's signature."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tallynet.consensus.messages import Accept, Ballot
from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.change_verifier import CHANGES_PER_STEP
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Removal, Settings
from tallynet.protocol.messages.history import Decided, HistoryPage
from tallynet.protocol.messages.membership import ChangeRequest, JoinRequest
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.records import keyring
from tallynet.protocol.records.decision import Abort, Decision, Proposal, encode_proposal
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.signatures import sign_change, verify_change
from tallynet.simulation.scenario import OPERATOR_PRIVATE_KEY, Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation import support
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    get_status,
    run_round,
    start_peers,
)

PEERS = range(5)
SENDER, UNSIGNED_REMOVAL = 0, Removal(4)
GENESIS = build_genesis(Settings(probe_count=PROBE_COUNT, class_count=5), map(build_member, PEERS))
LARGE_COUNT = 5 * CHANGES_PER_STEP


def sign_as_operator(change):
    return sign_change(change, OPERATOR_PRIVATE_KEY, GENESIS.compute_digest())


def sign_unused_removals(count):
    return [sign_as_operator(Removal(100 + number)) for number in range(count)]


@pytest.fixture
def simulation():
    simulation = Simulation(Scenario(seed=0, genesis=GENESIS))
    start_peers(simulation, PEERS)
    simulation.scheduler.advance_time(3)
    return simulation


def get_peer(simulation, index):
    return simulation.nodes[index].process.peer


def deliver_message(simulation, destination, message, sender=SENDER):
    support.deliver_message(simulation, sender, destination, message)


def build_decision(simulation, removals):
    epoch = simulation.chain.epoch
    return Decision(*epoch.position, Abort("test"), epoch.registry.indices, (), tuple(removals))


def assert_registry_is_unchanged(simulation):
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert sorted(run_round(simulation, PEERS).counted) == list(PEERS)
    for index in PEERS:
        registry = get_peer(simulation, index).registry
        assert (list(registry.members), registry.removed) == (list(PEERS), frozenset())


@pytest.mark.parametrize("message_type", ["join", "removal", "join_request", "history"])
def test_unsigned_change_is_a_protocol_error(simulation, message_type):
    height = simulation.chain.epoch.height
    altered_member = replace(sign_as_operator(build_member(9)), cohort="altered")
    decision = build_decision(simulation, [UNSIGNED_REMOVAL])
    sender, message = {
        "join": (SENDER, ChangeRequest(height, [altered_member], [])),
        "removal": (SENDER, ChangeRequest(height, [], [UNSIGNED_REMOVAL])),
        "join_request": (9, JoinRequest(height, altered_member)),
        "history": (SENDER, HistoryPage(height + 1, [decision.encoded], None)),
    }[message_type]

    with pytest.raises(RemoteProtocolError, match="is not signed"):
        deliver_message(simulation, get_status(simulation, 0).proposer, message, sender)

    assert_registry_is_unchanged(simulation)


@pytest.mark.parametrize("public_key", [b"", bytes(31)])
def test_genesis_without_a_valid_operator_key_accepts_no_change(public_key):
    simulation = Simulation(
        Scenario(seed=0, genesis=replace(GENESIS, operator_public_key=public_key))
    )
    start_peers(simulation, PEERS)
    request = ChangeRequest(simulation.chain.epoch.height, [], [UNSIGNED_REMOVAL])

    with pytest.raises(RemoteProtocolError, match="is not signed"):
        deliver_message(simulation, get_status(simulation, 0).proposer, request)


def test_large_request_with_one_unsigned_change_is_discarded(simulation):
    removals = [*sign_unused_removals(LARGE_COUNT), UNSIGNED_REMOVAL]
    request = ChangeRequest(simulation.chain.epoch.height, [], removals)

    reasons = []
    simulation.hooks.on_violation[:] = [reasons.append]

    deliver_message(simulation, get_status(simulation, 0).proposer, request)

    assert_registry_is_unchanged(simulation)
    assert "the change of peer 4 is not signed" in reasons[0]


@pytest.mark.parametrize("signed_count", [0, LARGE_COUNT])
def test_proposal_with_an_unsigned_change_is_refused_and_not_applied(simulation, signed_count):
    epoch = simulation.chain.epoch
    decision = build_decision(simulation, [*sign_unused_removals(signed_count), UNSIGNED_REMOVAL])
    accept = Accept(Ballot(1_000, SENDER, 0), 0, (encode_proposal(Proposal(decision)),))
    reasons = []
    simulation.hooks.on_violation[:] = [reasons.append]

    for peer in PEERS[1:]:
        node = epoch.layout.get_node(peer)
        deliver_message(simulation, peer, RelayRequest(epoch.height, node, accept, NO_PEERS))
    simulation.scheduler.advance_time(1)
    for peer in PEERS[1:]:
        deliver_message(simulation, peer, Decided(epoch.height + 1, decision.compute_hash()))

    assert simulation.count_marks()[Mark.PROPOSAL_REFUSED] == len(PEERS[1:])
    assert reasons and all("is not signed" in reason for reason in reasons), reasons
    assert_registry_is_unchanged(simulation)


def test_large_batch_is_verified_in_steps_and_once_by_each_peer(simulation, monkeypatch):
    counts_by_time = Counter()

    def count_and_verify(*arguments):
        counts_by_time[simulation.scheduler.now] += 1
        return verify_change(*arguments)

    monkeypatch.setattr(keyring, "verify_change", count_and_verify)
    proposer = get_status(simulation, 0).proposer
    absent_peer = next(peer for peer in PEERS[1:] if peer != proposer)
    simulation.stop_peers([absent_peer])
    removals = sign_unused_removals(LARGE_COUNT)
    request = ChangeRequest(simulation.chain.epoch.height, [], removals)

    for _ in range(10):
        deliver_message(simulation, proposer, request)
        simulation.scheduler.advance_time(0.001)
    simulation.wait_until(
        lambda: simulation.chain.epoch.registry.removed, TIMEOUT_SECONDS, "the removal"
    )
    start_peers(simulation, PEERS)  # the absent peer gets the decision in a `HistoryPage`

    assert {len(get_peer(simulation, peer).registry.removed) for peer in PEERS} == {LARGE_COUNT}
    assert counts_by_time.total() == len(PEERS) * LARGE_COUNT
    # A timer and a retransmission can coincide, with one step each.
    assert max(counts_by_time.values()) <= 2 * CHANGES_PER_STEP


def test_signed_certificate_joins(simulation):
    simulation.add_node(sign_as_operator(build_member(5)))
    start_peers(simulation, [5])

    assert len(run_round(simulation, range(6)).counted) == 6
