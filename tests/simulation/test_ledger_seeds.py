"""Rounds that span many heights, and seeded mistakes that the ledger's checks must catch."""

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.attempt_sequence import AttemptSequence
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.messages.blobs import StoreBlob
from tallynet.protocol.replication import ledger_checks
from tallynet.protocol.roles.holder.inventory_reporter import InventoryReporter
from tallynet.protocol.roles.proposer.decision_builder import DecisionBuilder
from tallynet.protocol.services.tallying import ledger_sums
from tallynet.simulation.runner import run_seed
from tallynet.simulation.scenario import FIRST_CHURN_SEED, build_member
from tallynet.simulation.violation import ViolationError
from tests.simulation import mistakes
from tests.simulation.fault_points import FaultPoint, inject_faults
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    recover_batch,
    request_checkpoint,
    run_round,
    start_network,
    submit_votes,
)

SEEDS = range(FIRST_CHURN_SEED, FIRST_CHURN_SEED + 16)
MAX_RUN_COUNT = 40

# By name: a part of the expected violation, and its points. Some remove the acceptors' guard.
MISTAKES = {
    "recovery_ignores_the_batch_of_its_own_decision": (
        "ledger_disjoint",
        [
            FaultPoint(
                ReleasedVotes,
                "build_batches",
                lambda original, votes, inventory, _: original(votes, inventory, NO_PEERS),
            ),
            FaultPoint(
                ledger_checks, "_remove_voters", lambda _, unlisted, batch: unlisted - batch.voters
            ),
        ],
    ),
    "inventory_of_an_earlier_height_is_reused": (
        "omits the vote",
        [FaultPoint(InventoryReporter, "build_window", mistakes.reuse_inventory_of_round)],
    ),
    "sum_that_the_last_decision_does_not_name_is_deleted": (
        "ledger_deletion",
        [FaultPoint(AttemptSequence, "apply_decisions", mistakes.delete_unnamed_sums)],
    ),
}


@pytest.mark.parametrize("seed", SEEDS)
def test_seed_violates_nothing(seed):
    failure = run_seed(seed).failure
    assert failure is None, f"{failure.detail}\nReplay: tallynet simulate --seed {seed} --trace"


@pytest.mark.parametrize("name", MISTAKES)
def test_seeded_mistake_is_caught(name):
    expected_text, points = MISTAKES[name]
    with inject_faults(points):
        for seed in range(FIRST_CHURN_SEED, FIRST_CHURN_SEED + MAX_RUN_COUNT):
            if (failure := run_seed(seed).failure) is not None and expected_text in failure.detail:
                break
        else:
            pytest.fail(f"none of {MAX_RUN_COUNT} seeds reports {expected_text!r}")

    assert run_seed(seed).failure is None  # the mistake is the cause


def release_a_batch_during_its_fold():
    """The abort keeps a later batch, which thereby becomes the first."""
    members = [build_member(index, is_intermittent=index >= 4) for index in range(8)]
    simulation = start_network(members, FIXED_RATES)
    simulation.network.lost_types = {StoreBlob}
    admit_votes(simulation, [4])
    request_checkpoint(simulation)
    admit_votes(simulation, [5])
    simulation.stop_peers([4, 5])
    simulation.request_abort(0, batch_cell=(simulation.chain.epoch.height - 1, 0))
    simulation.wait_until(lambda: simulation.chain.epoch.attempt > 1, TIMEOUT_SECONDS, "the abort")
    simulation.network.lost_types = set()
    simulation.wait_until(lambda: simulation.ledgers.rounds[1].stored, TIMEOUT_SECONDS, "a sum")
    assert run_round(simulation, range(4)).counted.keys() == set(range(6))


def test_sum_from_before_an_abort_is_caught():
    """Too few seeds expose this mistake."""
    release_a_batch_during_its_fold()
    point = FaultPoint(ledger_sums, "_Key", mistakes.keep_sums_across_aborts)
    with inject_faults([point]), pytest.raises(ViolationError, match="ledger_sum"):
        release_a_batch_during_its_fold()


def finish_a_round_while_no_sum_can_be_stored():
    members = [build_member(index, is_intermittent=index >= 4) for index in range(6)]
    simulation = start_network(members, FIXED_RATES)
    simulation.network.lost_types = {StoreBlob}
    admit_votes(simulation, [4])
    simulation.stop_peers([4])
    recover_batch(simulation)
    submit_votes(simulation, range(4))
    simulation.scheduler.advance_time(30)
    simulation.network.lost_types = set()
    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() == set(range(5))


def test_final_before_the_sum_of_its_recovered_votes_is_caught():
    """Too few seeds expose this mistake. The second point removes the acceptors' guard."""
    finish_a_round_while_no_sum_can_be_stored()
    points = [
        FaultPoint(DecisionBuilder, "_is_recovery_complete", mistakes.ignore_recovered_batch),
        FaultPoint(ledger_checks, "record_sums", mistakes.hide_recovered_batch),
    ]
    with inject_faults(points), pytest.raises(ViolationError, match="no stored sum has the rec"):
        finish_a_round_while_no_sum_can_be_stored()
