"""Uplinks on which one vote takes longer than the failure detector's timeout."""

from collections import Counter

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import StoreFragments, Upload
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import count_sent_messages, get_status, start_peers, submit_votes

PEER_COUNT = 8
VOTE_BYTES = 94_000


def test_round_on_thin_uplinks_repeats_no_transfer():
    genesis = build_genesis(Settings(), map(build_member, range(PEER_COUNT)))
    links = (LinkClass(1, 128, 100_000, 1),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links))
    start_peers(simulation, range(PEER_COUNT))
    submit_votes(simulation, range(PEER_COUNT))
    transports = simulation.network.transports.values()

    def is_final():
        sent_bytes = sum(transport.link.sent_bytes for transport in transports)
        assert sent_bytes < 15 * VOTE_BYTES * PEER_COUNT
        return all(process.peer.last_final_round for process in simulation.list_processes())

    simulation.wait_until(is_final, 600, "round 1")


def start_thin_network(peer_count, server_count, stated_kbps=0):
    members = [build_member(i, stated_kbps) for i in range(server_count)]
    members += [build_member(i, accepts_inbound=False) for i in range(server_count, peer_count)]
    links = (LinkClass(1, 128, 100_000, 1),)
    genesis = build_genesis(Settings(straggler_timeout_seconds=300), members)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links))
    start_peers(simulation, range(peer_count))
    return simulation


@pytest.mark.parametrize(("peer_count", "server_count"), [(5, 5), (8, 8), (12, 5)])
def test_thin_uplinks_carry_each_fragment_once_and_keep_their_quorum(peer_count, server_count):
    simulation, peers = start_thin_network(peer_count, server_count), range(peer_count)
    copy_counts = Counter()

    def count_fragments(_process, _sender, frame):
        for message in frame:
            if type(message) in (StoreFragments, FragmentsReply):
                copy_counts.update((voter, index) for voter, _, index, _ in message.fragments)

    def is_final():
        statuses = [get_status(simulation, peer) for peer in peers]
        assert "no_quorum" not in [status.cause for status in statuses]
        return all(status.last_final_round for status in statuses)

    simulation.hooks.on_receive.append(count_fragments)
    submit_votes(simulation, peers)
    simulation.wait_until(is_final, 600, "round 1")

    assert set(copy_counts.values()) == {1}
    assert simulation.wait_for_round(1, 1).counted.keys() == set(peers)


@pytest.mark.parametrize("stated_kbps", [128, 2_000, 100_000])
def test_each_voter_uploads_once_to_thin_servers_with_a_stated_rate(stated_kbps):
    simulation = start_thin_network(12, 5, stated_kbps)
    counts = count_sent_messages(simulation)

    submit_votes(simulation, range(12))
    simulation.wait_for_round(1, 600)

    assert counts[Upload] <= 12


def test_round_on_thin_uplinks_replaces_a_leader_that_pauses_during_its_transfers():
    simulation = start_thin_network(PEER_COUNT, PEER_COUNT)
    leader = get_status(simulation, 0).cell_leader
    submit_votes(simulation, range(PEER_COUNT))
    simulation.scheduler.call_later(5, simulation.nodes[leader].process.pause)

    assert simulation.wait_for_round(1, 600).counted.keys() >= set(range(PEER_COUNT)) - {leader}


def submit_votes_to_thin_delegates():
    members = [build_member(i, 128, is_intermittent=i >= 5) for i in range(25)]
    links = tuple(LinkClass(1, 128 if i < 5 else 100_000, 100_000, 1) for i in range(25))
    genesis = build_genesis(Settings(straggler_timeout_seconds=300), members)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links))
    start_peers(simulation, range(25))
    counts = count_sent_messages(simulation)
    submit_votes(simulation, range(25))
    return simulation, counts


def test_round_finishes_although_thin_delegates_have_minutes_of_fragments():
    simulation, _ = submit_votes_to_thin_delegates()

    assert len(simulation.wait_for_round(1, 900).counted) == 25


def test_fast_voter_keeps_its_thin_delegate():
    simulation, counts = submit_votes_to_thin_delegates()
    simulation.scheduler.advance_time(30)

    assert counts[Upload] <= 25
