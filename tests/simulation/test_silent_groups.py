"""Many peers fall silent at once. Finding them costs one wait, and not one for each step."""

from random import Random

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    SUSPICION_SECONDS,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    start_network,
    submit_votes,
)


def count_marks(simulation, mark):
    return sum(process.peer.marks[mark] for process in simulation.list_processes())


@pytest.mark.parametrize("seed", range(2))
def test_attempt_after_an_abort_does_not_wait_again_for_the_peers_that_it_lists_as_absent(seed):
    settings = {"holders_per_cell": 5, "merge_radix": 3, "gather_radix": 3, "relay_fanout": 3}
    simulation = start_network(80, FIXED_RATES, seed, **settings)
    voters = Random(seed).sample(range(80), get_status(simulation, 0).decision_quorum)
    simulation.cut_off_peers(sorted(set(range(80)) - set(voters)))
    submit_votes(simulation, voters)
    simulation.wait_until(lambda: simulation.chain.epoch.attempt > 1, TIMEOUT_SECONDS, "the abort")

    assert simulation.wait_for_round(1, SUSPICION_SECONDS).counted.keys() == set(voters)


def cut_off_last_voters(simulation):
    """Admit the votes of 28 of the 40 peers, and cut off the others, which lead nothing."""
    epoch = simulation.chain.epoch
    status = get_status(simulation, 0)
    leaders = [status.proposer, *epoch.layout.cells[0].list_connected_leaders(epoch.height)]
    silent = [peer for peer in range(40) if peer not in leaders][-12:]
    admit_votes(simulation, sorted(set(range(40)) - set(silent)))
    return silent, simulation.cut_off_peers(silent)


def test_leader_finds_an_outage_before_the_ping_timeout():
    simulation = start_network(40, FIXED_RATES)
    leader = simulation.nodes[get_status(simulation, 0).cell_leader].process.peer
    silent, _ = cut_off_last_voters(simulation)
    simulation.scheduler.advance_time(FIXED_RATES.ping_timeout_seconds)

    assert list(leader._detector.suspected) == silent


def test_cell_waits_for_the_votes_of_a_group_whose_outage_is_shorter_than_the_ping_timeout():
    simulation = start_network(40, FIXED_RATES)
    silent, cut = cut_off_last_voters(simulation)
    simulation.wait_until(
        lambda: count_marks(simulation, Mark.PEER_MISSING), FIXED_RATES.ping_timeout_seconds, "it"
    )
    simulation.scheduler.advance_time(0.3)
    simulation.network.remove_cut(cut)
    submit_votes(simulation, silent)

    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 40


def test_decision_after_an_outage_lists_the_admitted_voters_that_hold_nothing_as_absent():
    members = [build_member(index, 256 if index >= 40 else 5_000) for index in range(50)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=40)
    epoch = simulation.chain.epoch
    (cell,) = epoch.layout.cells
    proposer = get_status(simulation, 0).proposer
    leaders = [proposer, *cell.list_connected_leaders(epoch.height)]
    holders = [peer for peer in cell.holders if peer not in leaders][-12:]
    silent = sorted([*holders, *cell.other_voters[:2]])
    admit_votes(simulation, silent)
    simulation.cut_off_peers(silent)
    for peer in sorted(set(range(50)) - set(silent)):  # the voting never stalls
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(0.3)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    assert list(simulation.chain.epoch.layout.absent) == silent
