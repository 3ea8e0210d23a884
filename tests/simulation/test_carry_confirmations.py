"""`first_missing_round` is set while only an old holder's disk has an acknowledged vote."""

import pytest

from tallynet.simulation.margins import wait_for_shares
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_running_peers,
    run_round,
    start_peers,
)
from tests.simulation.test_maintenance import start_servers_and_phones
from tests.simulation.test_outages import ABSENT_SERVERS, PHONES, SERVERS, VOTER, lose_disks
from tests.simulation.test_removals import submit_removals, wait_for_removal


def start_carry_over(seed=0):
    """Return a network that has just aborted the attempt in which server 0 alone has a vote."""
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES), seed)
    simulation.stop_peers(ABSENT_SERVERS)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    height = get_status(simulation, 0).height
    simulation.start_peers(ABSENT_SERVERS)
    simulation.wait_until(
        lambda: all(get_status(simulation, server).height > height for server in SERVERS),
        TIMEOUT_SECONDS,
        "the abort",
    )
    return simulation


def is_round_missing(simulation, peers):
    return any(get_status(simulation, peer).first_missing_round == 1 for peer in peers)


def check_round_stays_missing(simulation, peers, seconds):
    for _ in range(2 * seconds):
        simulation.scheduler.advance_time(0.5)
        assert is_round_missing(simulation, peers)


@pytest.mark.parametrize("seed", range(3))
def test_only_holder_stops_during_the_carry_over(seed):
    simulation = start_carry_over(seed)
    simulation.stop_peers([0])
    check_round_stays_missing(simulation, ABSENT_SERVERS, 120)
    start_peers(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, [0])
    assert VOTER in run_round(simulation, range(VOTER)).counted


@pytest.mark.parametrize("seed", range(3))
def test_only_holder_is_cut_off_during_the_carry_over(seed):
    simulation = start_carry_over(seed)
    cut = simulation.cut_off_peers([0])
    check_round_stays_missing(simulation, ABSENT_SERVERS, 60)
    simulation.network.remove_cut(cut)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, [0])
    assert VOTER in run_round(simulation, range(VOTER)).counted


@pytest.mark.parametrize("is_removed", [False, True])
def test_vote_that_is_lost_with_its_only_holder_leaves_no_round_missing(is_removed):
    simulation = start_carry_over()
    simulation.stop_peers([0])
    check_round_stays_missing(simulation, ABSENT_SERVERS, 30)
    if is_removed:
        submit_removals(simulation, 1, [0], is_loss_confirmed=True)
        wait_for_removal(simulation, [0])
    else:
        lose_disks(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_old_holder_that_stops_after_the_carry_over_leaves_no_round_missing():
    simulation = start_carry_over()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([0])
    simulation.scheduler.advance_time(60)
    assert not is_round_missing(simulation, list_running_peers(simulation))
