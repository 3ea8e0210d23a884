"""Peers that cannot reach some of the others: broken routes, and outbound-only voters."""

import dataclasses
from random import Random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.cell_log import CellClosed
from tallynet.protocol.placement.delegation import get_delegates
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    SUSPICION_SECONDS,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


@pytest.mark.parametrize("seed", range(8))
def test_peers_that_reach_a_fifth_of_the_others_cause_no_abort(seed):
    simulation, random = start_network(40, FIXED_RATES, seed=seed), Random(seed)
    status = get_status(simulation, 0)
    peers = [peer for peer in range(40) if peer not in (status.proposer, status.cell_leader)]
    random.shuffle(peers)
    for peer in peers[:12]:
        blocked = PeerSet.from_indices(random.sample(peers[12:], 4 * len(peers[12:]) // 5))
        simulation.network.cuts.append(Cut(PeerSet.from_indices([peer]), blocked))
    message_counts = count_sent_messages(simulation)
    submit_votes(simulation, range(40))
    simulation.wait_until(lambda: message_counts[CellClosed], TIMEOUT_SECONDS, "the Close")

    assert set(peers[12:]) <= simulation.wait_for_round(1, 30).counted.keys()
    assert count_interruptions(simulation) == 0


def test_backup_admits_the_voters_of_a_leader_that_reaches_too_few_holders():
    simulation = start_network(15, FIXED_RATES)  # the quorum is 9
    epoch = simulation.chain.epoch
    leader, backup, *others = epoch.layout.cells[0].iterate_leaders(epoch.height)
    others.sort(key=lambda peer: peer != get_status(simulation, 0).proposer)
    # The leader reaches the proposer and 5 others, so only 8 voters ask the backup by themselves.
    blocked = PeerSet.from_indices([backup, *others[6:]])
    simulation.network.cuts.append(Cut(PeerSet.from_indices([leader]), blocked))

    assert {backup, *others} <= run_round(simulation, range(15)).counted.keys()
    assert count_interruptions(simulation) == 0


@pytest.mark.parametrize("reaches_leader", [False, True])
def test_voter_leaves_a_delegate_that_reaches_too_few_holders(reaches_leader):
    members = [build_member(index, accepts_inbound=index < 5) for index in range(10)]
    simulation = start_network(members, FIXED_RATES)
    epoch = simulation.chain.epoch
    cell = epoch.layout.cells[0]
    delegates = get_delegates(epoch.layout, cell, epoch.height)
    leader = cell.get_first_leader(epoch.height)
    voter = next(peer for peer in range(5, 10) if delegates[peer] != leader)
    others = cell.voters - PeerSet.from_indices([voter, delegates[voter]])
    blocked = others - PeerSet.from_indices([leader] if reaches_leader else [])
    simulation.network.cuts.append(Cut(PeerSet.from_indices([delegates[voter]]), blocked))
    admit_votes(simulation, [voter])

    assert voter in run_round(simulation, others).counted


@pytest.mark.parametrize("failure_report_probability", [0, 1])
def test_round_counts_a_fully_connected_voter_whose_delegate_reaches_only_the_leader(
    failure_report_probability, monkeypatch
):
    """vote-178"""
    members = [build_member(index, accepts_inbound=index < 5) for index in range(10)]
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=5)
    scenario = dataclasses.replace(
        simulation.scenario, failure_report_probability=failure_report_probability
    )
    monkeypatch.setattr(simulation.network, "_scenario", scenario)
    epoch = simulation.chain.epoch
    cell = epoch.layout.cells[0]
    delegates = get_delegates(epoch.layout, cell, epoch.height)
    leader = cell.get_first_leader(epoch.height)
    voter = next(peer for peer in range(5, 10) if delegates[peer] != leader)
    delegate = PeerSet.from_index(delegates[voter])
    blocked = cell.rule.members - delegate - PeerSet.from_index(leader)
    simulation.network.cuts.append(Cut(delegate, blocked))

    assert voter in run_round(simulation, cell.voters - delegate).counted


@pytest.mark.parametrize("fault", ["restart", "silent loss", "silent loss of the standby too"])
def test_new_leader_waits_for_outbound_only_voters(fault):
    members = [build_member(index, accepts_inbound=index < 12) for index in range(20)]
    simulation = start_network(members, FIXED_RATES)
    epoch = simulation.chain.epoch
    leader, standby, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    lost_peers = {"restart": [], "silent loss": [leader]}.get(fault, [leader, standby])
    admit_votes(simulation, range(16))
    if lost_peers:
        simulation.cut_off_peers(lost_peers)
    else:
        simulation.stop_peers([leader])
        start_peers(simulation, [leader])
    simulation.scheduler.advance_time(20)

    assert simulation.last_final_round == 0
    submit_votes(simulation, range(16, 20))
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 20


def test_round_does_not_wait_for_a_stopped_outbound_only_voter():
    members = [build_member(index, accepts_inbound=index < 12) for index in range(20)]
    simulation = start_network(members, FIXED_RATES)
    simulation.stop_peers([19])
    start_time = simulation.scheduler.now
    run_round(simulation, range(19))

    assert simulation.scheduler.now - start_time < SUSPICION_SECONDS
