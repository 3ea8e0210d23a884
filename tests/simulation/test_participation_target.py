"""A round with a quorum stays open for the participation target, until a timeout."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.reports import CloseRequest, ClosingStage
from tallynet.protocol.records.progress import Progress
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    deliver_message,
    get_status,
    list_abort_reasons,
    list_checkpoints,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

ALWAYS_ON, INTERMITTENT = range(6), range(6, 20)
QUORUM, TARGET = 12, 16
TARGET_TIMEOUT_SECONDS = 300  # virtual, as are the others
CLOSING_SECONDS = 20


@pytest.fixture
def reach_quorum(monkeypatch):
    def reach_quorum(**settings):
        """Return a simulation whose first round has just reached its quorum."""
        settings = {
            "target_participation_percent": 80,
            "target_timeout_seconds": TARGET_TIMEOUT_SECONDS,
        } | settings
        members = [build_member(i, is_intermittent=i in INTERMITTENT) for i in range(20)]
        simulation = start_network(members, FIXED_RATES, **settings)
        synchronize_unix_clocks(simulation, monkeypatch)
        simulation.stop_peers(range(QUORUM, 20))
        admit_votes(simulation, range(QUORUM))
        simulation.stop_peers(range(INTERMITTENT.start, QUORUM))
        return simulation

    return reach_quorum


def visit_peers(simulation, peers):
    start_peers(simulation, peers)
    admit_votes(simulation, peers)
    simulation.stop_peers(peers)


def check_round_ends_at_timeout(simulation, quorum_time):
    deadline = quorum_time + TARGET_TIMEOUT_SECONDS
    simulation.scheduler.advance_time(deadline - 5 - simulation.scheduler.now)
    assert simulation.last_final_round == 0
    return simulation.wait_for_round(1, 5 + CLOSING_SECONDS)


def test_default_target_closes_the_round_at_the_quorum(reach_quorum):
    simulation = reach_quorum(target_participation_percent=60)
    assert len(simulation.wait_for_round(1, CLOSING_SECONDS).counted) == QUORUM


def test_round_stays_open_until_the_target_has_voted(reach_quorum):
    simulation = reach_quorum()
    visit_peers(simulation, range(QUORUM, TARGET - 1))
    simulation.scheduler.advance_time(100)
    for peer in ALWAYS_ON:
        record = simulation.nodes[peer].process.peer.requests.get_record(1)
        assert record.state == "open"
        assert record.progress.reason == (
            "15 of 20 peers have voted; the round stays open for 16, at most 5 min after its quorum"
        )
        assert get_status(simulation, peer).cause == "waiting_for_intermittent_peers"
    visit_peers(simulation, [TARGET - 1])
    assert len(simulation.wait_for_round(1, CLOSING_SECONDS).counted) == TARGET


def test_proposer_names_the_target_before_it_announces_it(reach_quorum):
    simulation = reach_quorum()
    simulation.scheduler.advance_time(1)
    status = get_status(simulation, get_status(simulation, 0).proposer)
    assert status.progress.reason.endswith(f"stays open for the target of {TARGET} votes")


def test_timeout_closes_the_round_and_starts_again_in_the_next_one(reach_quorum):
    simulation = reach_quorum()
    quorum_time = simulation.scheduler.now
    assert len(check_round_ends_at_timeout(simulation, quorum_time).counted) == QUORUM
    start_peers(simulation, range(INTERMITTENT.start, QUORUM))
    admit_votes(simulation, range(QUORUM))
    simulation.scheduler.advance_time(60)
    assert simulation.last_final_round == 1
    record = simulation.nodes[0].process.peer.requests.get_record(1)
    assert record.quorum_time == pytest.approx(quorum_time, abs=3)


def test_timeout_never_closes_a_round_below_the_quorum(reach_quorum):
    simulation = reach_quorum(quorum_percent=70, target_timeout_seconds=10)
    simulation.scheduler.advance_time(60)
    assert simulation.last_final_round == 0


def test_straggler_timeout_starts_when_the_target_is_reached(reach_quorum):
    simulation = reach_quorum(straggler_timeout_seconds=30)
    simulation.scheduler.advance_time(60)
    start_peers(simulation, range(QUORUM, TARGET + 1))
    admit_votes(simulation, range(QUORUM, TARGET))
    simulation.scheduler.advance_time(15)
    assert len(run_round(simulation, [TARGET]).counted) == TARGET + 1


def test_timeout_continues_after_restarts_of_all_peers(reach_quorum):
    simulation = reach_quorum()
    quorum_time = simulation.scheduler.now
    for _ in range(2):
        simulation.scheduler.advance_time(80)
        simulation.stop_peers(ALWAYS_ON)
        start_peers(simulation, ALWAYS_ON)
    check_round_ends_at_timeout(simulation, quorum_time)


def test_timeout_continues_at_a_backup_proposer(reach_quorum):
    simulation = reach_quorum()
    quorum_time = simulation.scheduler.now
    simulation.scheduler.advance_time(150)
    simulation.stop_peers([get_status(simulation, 0).proposer])
    check_round_ends_at_timeout(simulation, quorum_time)


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("loss_seconds", [-20, 80])
def test_backup_proposer_continues_the_straggler_wait_that_follows_the_timeout(
    reach_quorum, loss_seconds, has_checkpoint
):
    """`loss_seconds` counts from the target's timeout."""
    simulation = reach_quorum(straggler_timeout_seconds=120)
    loss_time = simulation.scheduler.now + TARGET_TIMEOUT_SECONDS + loss_seconds
    start_peers(simulation, [QUORUM])
    if has_checkpoint:
        request_checkpoint(simulation)
    simulation.scheduler.advance_time(loss_time - simulation.scheduler.now)
    simulation.stop_peers([get_status(simulation, 0).proposer])
    simulation.scheduler.advance_time(110 - loss_seconds)

    assert simulation.last_final_round == 0
    simulation.wait_for_round(1, 10 + CLOSING_SECONDS)


def test_join_does_not_wait_for_the_target_or_restart_its_timeout(reach_quorum):
    simulation = reach_quorum(target_participation_percent=90)
    quorum_time = simulation.scheduler.now
    visit_peers(simulation, [QUORUM])  # the join raises the quorum
    simulation.scheduler.advance_time(30)
    proposer = get_status(simulation, 0).proposer
    simulation.add_node(build_member(20))
    simulation.start_peers([20])
    simulation.wait_until(lambda: list_checkpoints(simulation), 90, "a checkpoint")
    assert not list_abort_reasons(simulation)
    simulation.stop_peers([proposer])  # only its disk and the decision have the quorum time
    simulation.wait_for_catch_up([20], 90)
    admit_votes(simulation, [20])
    assert len(check_round_ends_at_timeout(simulation, quorum_time).counted) == QUORUM + 2


def test_cell_that_an_earlier_proposer_has_closed_opens_again(reach_quorum):
    simulation = reach_quorum(holders_per_cell=3, target_participation_percent=100)
    epoch, quorum_time = simulation.chain.epoch, simulation.scheduler.now
    cell = epoch.layout.cells[0]
    assert len(epoch.layout.cells) > 1
    progress = Progress(QUORUM, QUORUM, len(ALWAYS_ON), "")
    cells = PeerSet.from_indices([cell.index])
    request = CloseRequest(epoch.height, 0, cells, ClosingStage.FORCED, progress)
    proposer = get_status(simulation, 0).proposer
    deliver_message(simulation, proposer, cell.get_first_leader(epoch.height), request)
    simulation.wait_until(lambda: list_checkpoints(simulation), CLOSING_SECONDS, "a checkpoint")
    visit_peers(simulation, [QUORUM])
    assert len(check_round_ends_at_timeout(simulation, quorum_time).counted) == QUORUM + 1


def test_complete_cell_closes_without_ending_the_wait():
    simulation = start_network(20, holders_per_cell=10, target_participation_percent=90)
    _, second_cell = simulation.chain.epoch.layout.cells
    late_voters = list(second_cell.voters)[:4]
    admit_votes(simulation, sorted(set(range(20)) - set(late_voters)))
    simulation.scheduler.advance_time(60)
    assert simulation.last_final_round == 0
    assert len(run_round(simulation, late_voters).counted) == 20
