"""Settings orders in a simulated network, whose checks compare every peer's settings by round."""

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.order_checks import check_verdicts
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.settings_history import Verdicts, build_settings_order
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    read_tally,
    record_order,
    run_round,
    start_fleet,
    start_network,
    start_peers,
)

PEERS = list(range(10))


def start_peer_network(members=PEERS[-1] + 1, **settings):
    return start_network(members, PROMPT_CHANGES, straggler_timeout_seconds=1.0, **settings)


def get_requests(simulation, peer=0):
    return simulation.nodes[peer].process.peer.requests


def find_refusal(simulation, changes):
    order = simulation.sign_change(build_settings_order(changes, 10**6))
    return get_requests(simulation).find_order_refusal([order])


def test_order_applies_after_a_final_and_not_after_a_checkpoint_or_an_abort():
    simulation = start_peer_network()
    admit_votes(simulation, PEERS[:3])
    record_order(simulation, minimum_label_votes=3)
    abort_attempt(simulation)
    assert simulation.chain.epoch.settings.minimum_label_votes == 1

    first, second = run_round(simulation, PEERS[3:]), run_round(simulation, PEERS)

    assert not first.decision.outcome.count_exponents_digest
    assert second.decision.outcome.count_exponents_digest
    (order,) = simulation.chain.keyring.settings.orders
    assert (order.state, order.first_round) == ("applied", 2)


def test_each_round_keeps_its_minimum_for_permissions_and_for_a_wiped_peer():
    simulation = start_peer_network(minimum_label_votes=2)
    for minimum in (1, 3):
        record_order(simulation, minimum_label_votes=minimum)
        run_round(simulation, PEERS)
    run_round(simulation, PEERS)
    simulation.stop_peers([0])
    simulation.wipe_peer(0)
    start_peers(simulation, [0])

    permitted = [get_requests(simulation).is_tally_permitted(number, None) for number in (1, 2, 3)]
    assert permitted == [False, True, False]
    for number in (1, 2, 3):
        simulation.clients[0].read_round(number)
        read_tally(simulation, 0, number)


def test_longer_retention_promises_no_deleted_tally_and_a_shorter_one_deletes_at_once():
    simulation, first_rounds = start_peer_network(retained_round_count=2), []
    for number in range(1, 8):
        if number in (4, 7):
            record_order(simulation, retained_round_count=100 if number == 4 else 1)
        if number == 7:
            read_tally(simulation, 0, 2)
        run_round(simulation, PEERS)
        first_rounds.append(get_requests(simulation).first_retained_round)

    assert first_rounds == [1, 1, 2, 2, 2, 2, 7]


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"quorum_percent": 59}, "quorum_percent is 59; expected 60 to 100"),
        ({"quorum_percent": 80}, "7 of 10 peers have voted; the quorum is 8"),
        ({"quorum_percent": "all"}, "Expected `int`"),
        ({"cohort_minimum_percent": 50}, "cohort 'es' has 1 vote; its minimum is 2"),
        ({"straggler_timeout_seconds": float("nan")}, "is nan"),
        ({"holders_per_cell": 3}, "'holders_per_cell' is no setting that an order can change"),
        ({"quorum_percent": [70]}, "no map of settings"),
    ],
)
def test_order_is_refused_at_its_submission_and_at_the_final(changes, cause):
    simulation = start_peer_network([build_member(i, cohort="es" * (i > 5)) for i in PEERS])
    run_round(simulation, PEERS[:7])
    assert cause in find_refusal(simulation, changes)
    assert not find_refusal(simulation, {"quorum_percent": 70})

    record_order(simulation, **changes)
    record_order(simulation, retained_round_count=5)
    run_round(simulation, PEERS[:7])

    refused, applied = simulation.chain.keyring.settings.orders
    assert (refused.state, applied.state) == ("refused", "applied")
    assert cause in refused.reason
    expected = replace(simulation.scenario.genesis.settings, retained_round_count=5)
    assert simulation.chain.epoch.settings == expected


def test_quorum_is_refused_if_too_few_servers_are_reachable_for_a_decision():
    simulation, servers, phones = start_fleet(7, 21, straggler_timeout_seconds=5.0)
    simulation.stop_peers(servers[-2:])
    record_order(simulation, quorum_percent=75)
    run_round(simulation, servers[:-2] + phones)

    (order,) = simulation.chain.keyring.settings.orders
    assert "5 of 7 always-on peers were reachable; a decision would need 6" in order.reason


def test_raised_quorum_holds_from_the_next_round_on():
    simulation = start_peer_network()
    record_order(simulation, quorum_percent=90)
    run_round(simulation, PEERS)
    admit_votes(simulation, PEERS[:8])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert simulation.last_final_round == 1
    assert len(run_round(simulation, PEERS[8:9]).counted) == 9


def test_acceptor_refuses_verdicts_that_no_correct_proposer_gives():
    simulation = start_peer_network()
    sequence = record_order(simulation, quorum_percent=90)
    chain = simulation.chain
    keyring, registry, checkpoint = chain.keyring, chain.epoch.registry, chain.decisions[-1]
    final = run_round(simulation, PEERS).decision
    check_verdicts(keyring, registry, final)

    small_outcome = replace(final.outcome, participants=PeerSet.from_indices(PEERS[:8]))
    for decision, message in [
        (replace(final, outcome=small_outcome), "the quorum is 9"),
        (replace(final, outcome=checkpoint.outcome), "is no `Final`"),
        (replace(final, order_verdicts=Verdicts((sequence + 1,)).encode_verdicts()), "not pending"),
    ]:
        with pytest.raises(RemoteProtocolError, match=message):
            check_verdicts(keyring, registry, decision)


@pytest.mark.parametrize("first_count", [0, 1])
def test_longer_expiry_counts_no_round_whose_confirmations_were_not_kept(first_count):
    simulation, servers, phones = start_fleet(
        4, 16, expire_after_rounds=first_count, straggler_timeout_seconds=2.0
    )
    voters, expired = servers + phones[:-1], []
    for number in range(1, 10):
        if number == 5:  # until now, it has confirmed each round without voting
            record_order(simulation, expire_after_rounds=3)
            simulation.stop_peers(phones[-1:])
        simulation.scheduler.advance_time(5)
        expired += [number] * len(run_round(simulation, voters).decision.expired_phones)

    assert expired == [9]


def test_peer_that_has_missed_an_order_catches_up_with_labels_of_the_new_minimum():
    simulation = start_peer_network()
    simulation.stop_peers(PEERS[-1:])
    record_order(simulation, minimum_label_votes=2)
    run_round(simulation, PEERS[:-1])
    run_round(simulation, PEERS[:-1])

    start_peers(simulation, PEERS[-1:])

    assert len(run_round(simulation, PEERS).counted) == len(PEERS)
