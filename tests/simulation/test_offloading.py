"""Early in a long voting, a fast delegate has slower holders disperse its votes."""

from collections import Counter

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import DispersalRequest, OffloadedVote, StoreFragments
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    count_sent_messages,
    run_round,
    start_network,
    submit_votes,
)

PEER_COUNT, SERVER_COUNT, FAST_COUNT = 70, 20, 7


def start_mixed_network():
    members = [
        build_member(i, 5_000 if i < FAST_COUNT else 1_000, accepts_inbound=i < SERVER_COUNT)
        for i in range(PEER_COUNT)
    ]
    return start_network(members, FIXED_RATES)


def run_long_voting(simulation):
    for peer in range(PEER_COUNT):
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(0.25)
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == PEER_COUNT


def test_slower_holders_send_most_early_fragments_and_no_late_ones():
    simulation, voters_by_sender = start_mixed_network(), Counter()
    last_voters = range(PEER_COUNT - 5, PEER_COUNT)

    def count_fragments(process, _, frame):
        for message in frame:
            assert type(message) is not OffloadedVote or message.voter not in last_voters
            for item in message.fragments if type(message) is StoreFragments else ():
                voters_by_sender[process.index < FAST_COUNT] += item.voter >= SERVER_COUNT

    simulation.hooks.on_send.append(count_fragments)
    run_long_voting(simulation)
    assert voters_by_sender[False] > voters_by_sender[True]


def test_delegate_disperses_a_vote_that_its_helper_did_not_get():
    simulation = start_mixed_network()
    simulation.network.lost_types = {OffloadedVote}
    counts = count_sent_messages(simulation)
    run_long_voting(simulation)
    assert simulation.count_marks()[Mark.SHARE_TAKEN_OVER] >= counts[OffloadedVote] > 0
    assert not counts[DispersalRequest]


@pytest.mark.parametrize("is_mixed", [False, True])
def test_nothing_is_offloaded_in_a_burst_or_among_equal_links(is_mixed):
    members = [build_member(i, accepts_inbound=i < SERVER_COUNT) for i in range(PEER_COUNT)]
    simulation = start_mixed_network() if is_mixed else start_network(members, FIXED_RATES)
    counts = count_sent_messages(simulation)
    if is_mixed:
        run_round(simulation, range(PEER_COUNT))
    else:
        run_long_voting(simulation)
    assert counts[StoreFragments]
    assert not counts[OffloadedVote]
