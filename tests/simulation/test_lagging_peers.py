"""Peers that answer pings, but are behind or receive no full-sized packet."""

import pytest

from tallynet.protocol.messages.history import HistoryPage
from tests.simulation.support import (
    FIXED_RATES,
    get_status,
    join_peers,
    list_abort_reasons,
    run_round,
    start_network,
    submit_votes,
)

PATH_MTU = 1_400
LARGE_TASK = {"probe_count": 8_000, "class_count": 32_000, "straggler_timeout_seconds": 3}


def start_lagging_peer(simulation, peer, others):
    """Leave `peer` running one height behind `others`: no `HistoryPage` reaches it."""

    def discard_pages(_, destination, messages):
        if destination == peer:
            messages[:] = [message for message in messages if type(message) is not HistoryPage]

    simulation.stop_peers([peer])
    run_round(simulation, others)
    simulation.hooks.on_send.insert(0, discard_pages)
    simulation.start_peers([peer])
    simulation.scheduler.advance_time(15)


@pytest.mark.xfail(strict=True, reason="hang-2: a message of a lower height is a sign of life")
def test_proposer_that_cannot_receive_the_labels_loses_its_role():
    simulation = start_network(5, FIXED_RATES, **LARGE_TASK)
    run_round(simulation, range(5))
    proposer = get_status(simulation, 0).proposer
    simulation.network.path_mtus[proposer] = PATH_MTU
    for round_number in range(2, 5):
        submit_votes(simulation, range(5))
        simulation.wait_for_round(round_number, 120)
        simulation.wait_for_catch_up(set(range(5)) - {proposer}, 30)
    assert list_abort_reasons(simulation) == []


@pytest.mark.xfail(strict=True, reason="hang-3: each redial clears the suspicion of an executor")
def test_counting_holder_that_receives_no_fragment_loses_its_task():
    simulation = start_network(10, FIXED_RATES, **LARGE_TASK)
    status = get_status(simulation, 0)
    cell = simulation.chain.epoch.layout.cells[0]
    counters = set(cell.holders[: cell.slice_count]) - {status.proposer, status.cell_leader}
    simulation.network.path_mtus[holder := min(counters)] = PATH_MTU
    submit_votes(simulation, range(10))

    assert set(range(10)) - {holder} <= simulation.wait_for_round(1, 110).counted.keys()
    assert list_abort_reasons(simulation) == []


@pytest.mark.xfail(strict=True, reason="hang-9: a poll waits for a peer that is behind")
def test_server_that_is_behind_blocks_no_join():
    simulation = start_network(10, FIXED_RATES)
    start_lagging_peer(simulation, 9, range(9))
    join_peers(simulation, 1)
    assert not simulation.is_caught_up(9)
