"""The time of a round's quorum outlives a proposer that did not see it."""

import pytest

from tallynet.protocol.messages.dispersal import AdmitRequest, CellView
from tallynet.protocol.messages.reports import CloseRequest
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    count_sent_messages,
    deliver_message,
    get_status,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

TARGET_TIMEOUT_SECONDS = 120


def test_target_timeout_does_not_restart_when_the_first_proposer_returns(monkeypatch):
    simulation = start_network(
        5,
        FIXED_RATES,
        target_participation_percent=100,
        target_timeout_seconds=TARGET_TIMEOUT_SECONDS,
    )
    synchronize_unix_clocks(simulation, monkeypatch)
    proposer = get_status(simulation, 0).proposer
    simulation.stop_peers([proposer])
    admit_votes(simulation, set(range(5)) - {proposer})
    quorum_time = simulation.scheduler.now
    simulation.scheduler.advance_time(TARGET_TIMEOUT_SECONDS - 30)
    start_peers(simulation, [proposer])
    simulation.wait_for_round(1, 70)

    assert simulation.chain.decisions[-1].quorum_time == pytest.approx(quorum_time, abs=5)


@pytest.mark.parametrize(
    ("peer_count", "cell_size"), [(7, 7), (24, 5)], ids=["one_cell", "forwarders"]
)
@pytest.mark.parametrize("is_restarted", [False, True])
def test_other_servers_supply_the_quorum_time(monkeypatch, peer_count, cell_size, is_restarted):
    """Each peer that has set or relayed the time is gone, and its successors have missed it."""
    settings = {
        "holders_per_cell": cell_size,
        "merge_radix": 2,
        "target_participation_percent": 100,
    }
    simulation = start_network(
        peer_count, FIXED_RATES, target_timeout_seconds=TARGET_TIMEOUT_SECONDS, **settings
    )
    synchronize_unix_clocks(simulation, monkeypatch)
    statuses = [get_status(simulation, peer) for peer in range(peer_count)]
    absent = {statuses[0].proposer, *(status.cell_leader for status in statuses)}
    voters = sorted(set(range(peer_count)) - absent)
    simulation.stop_peers(absent)
    admit_votes(simulation, voters)
    quorum_time = simulation.scheduler.now
    simulation.scheduler.advance_time(TARGET_TIMEOUT_SECONDS - 40)
    roles = get_status(simulation, voters[0])
    lost = {roles.proposer, roles.cell_leader}
    simulation.stop_peers(voters if is_restarted else lost)
    start_peers(
        simulation, sorted(set(range(peer_count)) - lost - set(() if is_restarted else voters))
    )
    simulation.wait_for_round(1, 80)

    assert simulation.chain.decisions[-1].quorum_time == pytest.approx(quorum_time, abs=5)


@pytest.mark.parametrize(("quorum_time", "expected_view_count"), [(None, 1), (1e9, 0)])
def test_leader_answers_no_correction_with_its_outdated_view(quorum_time, expected_view_count):
    """That view would cause the next correction, until the proposer has announced the time."""
    simulation = start_network(5, FIXED_RATES)
    leader = get_status(simulation, 0).cell_leader
    admit_votes(simulation, [leader])
    simulation.scheduler.advance_time(20)
    simulation.network.lost_types = {CloseRequest, CellView}
    counts = count_sent_messages(simulation)
    request = AdmitRequest(simulation.chain.epoch.height, None, quorum_time=quorum_time)
    deliver_message(simulation, (leader + 1) % 5, leader, request)
    simulation.scheduler.advance_time(1)

    assert counts[CellView] == expected_view_count
