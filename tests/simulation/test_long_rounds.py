"""A round that stays open is quiet, and still reacts to a failure."""

from collections import Counter

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import FIXED_RATES, admit_votes, start_network

PEER_COUNT = 30
HOLDER_COUNT = 14
AGE_SECONDS = 900  # pings have reached their longest interval


def start_long_round():
    members = [build_member(i, accepts_inbound=i < HOLDER_COUNT) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES)
    admit_votes(simulation, [0, PEER_COUNT - 1])
    simulation.scheduler.advance_time(AGE_SECONDS)
    return simulation


def test_admitted_voter_sends_only_heartbeats_and_reminders():
    simulation, counts = start_long_round(), Counter()
    simulation.hooks.on_send.append(lambda p, _, frame: counts.update({p.index: len(frame)}))
    for voter in range(HOLDER_COUNT, HOLDER_COUNT + 5):
        admit_votes(simulation, [voter])
        simulation.scheduler.advance_time(60)

    seconds = 5 * 62
    rate = 1 / FIXED_RATES.heartbeat_interval_seconds + 2 / FIXED_RATES.reminder_interval_seconds
    assert 0 < counts[PEER_COUNT - 1] <= seconds * rate


def test_vote_in_a_long_round_does_not_wait_for_the_next_ping_of_silent_holders():
    simulation = start_long_round()
    cell = simulation.chain.epoch.layout.cells[0]
    admit_votes(simulation, [HOLDER_COUNT + 1])  # the leader has just heard every holder
    simulation.cut_off_peers(cell.holders[-3:])
    start_time = simulation.scheduler.now
    admit_votes(simulation, [HOLDER_COUNT])

    assert simulation.scheduler.now - start_time < 3 * FIXED_RATES.ping_timeout_seconds


@pytest.mark.parametrize("cut_seconds", [40, 43, 46])
def test_backup_stops_leading_once_no_peer_asks_for_it(cut_seconds):
    """hang-73: the proposer's answers to its reports kept the backup in a duel with the leader."""
    members = [build_member(index, accepts_inbound=index < 3) for index in range(9)]
    simulation = start_network(members, FIXED_RATES)
    admit_votes(simulation, [8])
    simulation.scheduler.advance_time(60)
    epoch = simulation.chain.epoch
    leader, _, holder, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    cut = Cut(PeerSet.from_indices([holder]), PeerSet.from_indices([leader]))
    simulation.network.cuts.append(cut)
    simulation.scheduler.advance_time(cut_seconds)
    assert simulation.count_marks()[Mark.BACKUP_LEADS]
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(60)
    marks = simulation.count_marks()
    simulation.scheduler.advance_time(120)

    new_marks = simulation.count_marks() - marks
    assert (new_marks[Mark.BACKUP_LEADS], new_marks[Mark.CELL_LEADER_PREEMPTED]) == (0, 0)
