"""Each side's leader announces a heal, which then costs one wave of fragments and one ballot."""

import pytest

from tallynet.consensus.messages import Prepare
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.messages.cell_log import CellRequest
from tallynet.protocol.messages.dispersal import (
    CellView,
    DispersalRequest,
    HealNotice,
    StoreFragments,
)
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.roles.leader.heal_announcer import MIN_RETURN_COUNT
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    record_messages,
    start_network,
    submit_votes,
)

PEER_COUNT = 36
HEIGHT = 2


def start_cell(**settings):
    """Return the simulation, and the candidates for the leader of its only cell."""
    simulation = start_network(PEER_COUNT, FIXED_RATES, straggler_timeout_seconds=400, **settings)
    (cell,) = simulation.chain.epoch.layout.cells
    return simulation, list(cell.iterate_leaders(HEIGHT))


def get_peer(simulation, index):
    return simulation.nodes[index].process.peer


def split_voting_cell(simulation, leaders, seconds=30):
    """Return the cut between two halves, neither of which can admit a vote."""
    cut = simulation.cut_off_peers(leaders[1::2])
    submit_votes(simulation, leaders)
    simulation.scheduler.advance_time(seconds)
    return cut


def test_dispersers_send_each_missed_fragment_once_and_without_a_request():
    simulation, leaders = start_cell()
    simulation.network.remove_cut(split_voting_cell(simulation, leaders))
    requests = record_messages(simulation, DispersalRequest)
    messages = record_messages(simulation, StoreFragments)
    record = simulation.wait_for_round(1, TIMEOUT_SECONDS)

    assert len(record.counted) == PEER_COUNT
    assert not requests
    # A connection that only the other side has closed loses its first frame.
    missed_count = PEER_COUNT * PEER_COUNT // 2
    assert sum(len(message.fragments) for _, _, message in messages) < missed_count + PEER_COUNT


def test_no_view_names_a_returning_holder_as_absent():
    simulation, leaders = start_cell()
    cuts = [simulation.cut_off_peers([peer]) for peer in leaders[-14:]]
    submit_votes(simulation, leaders[:4])
    simulation.scheduler.advance_time(30)
    detector, views = get_peer(simulation, leaders[0])._detector, None
    for count, (peer, cut) in enumerate(zip(leaders[-14:], cuts, strict=True), 1):
        simulation.network.remove_cut(cut)
        detector.record_message(peer)
        if count == MIN_RETURN_COUNT:
            views = record_messages(simulation, CellView)
        simulation.scheduler.advance_time(0.3)

    assert {view.absent for _, _, view in views} - {None} == {NO_PEERS}


def test_peers_that_stay_cut_off_are_suspected_throughout_and_return_to_the_view():
    simulation, leaders = start_cell()
    cut = simulation.cut_off_peers(leaders[-14:-8])
    simulation.cut_off_peers(lost := PeerSet.from_indices(leaders[-8:]))
    submit_votes(simulation, leaders[:4])
    simulation.scheduler.advance_time(30)
    simulation.network.remove_cut(cut)
    notices = record_messages(simulation, HealNotice)
    for _ in range(100):
        simulation.scheduler.advance_time(0.1)
        assert lost <= get_peer(simulation, leaders[0])._detector.suspected

    assert notices and all(lost <= notice.returning for _, _, notice in notices)
    assert get_peer(simulation, leaders[2])._attempt._cell_routing.absent == lost


def test_leader_finds_the_ballot_of_the_other_side_before_its_first_entry():
    simulation, leaders = start_cell()
    simulation.scheduler.advance_time(5)
    simulation.network.lost_types.add(StoreFragments)
    simulation.network.remove_cut(split_voting_cell(simulation, leaders))
    requests = record_messages(simulation, CellRequest)
    simulation.scheduler.advance_time(FIXED_RATES.max_retry_delay_seconds)
    simulation.network.lost_types.clear()
    later_requests = record_messages(simulation, CellRequest)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    assert any(type(message.request) is Prepare for _, _, message in requests)
    assert not any(type(m.request) is Prepare and m.height == HEIGHT for _, _, m in later_requests)


def test_notice_restarts_the_delay_of_a_backup_that_has_never_led():
    simulation, (leader, backup, *others) = start_cell()
    peer = get_peer(simulation, backup)
    election = peer._attempt.cell_leader._election
    for second in range(20):
        simulation.scheduler.advance_time(1)
        if second == 10:
            notice = HealNotice(HEIGHT, PeerSet.from_indices(others[-8:]), NO_PEERS)
            deliver_message(simulation, leader, backup, notice)
        peer.handle_timeout(simulation.nodes[backup].process.clock.read_time())
        election.add_request(others[0])
        assert not election.should_lead()


def test_notices_about_flapping_holders_become_rare():
    simulation, leaders = start_cell()
    submit_votes(simulation, leaders[:4])
    notices = record_messages(simulation, HealNotice)
    for _ in range(12):
        cut = simulation.cut_off_peers(leaders[-12:])
        simulation.scheduler.advance_time(14)
        simulation.network.remove_cut(cut)
        simulation.scheduler.advance_time(4)

    assert 2 <= sum(receiver == leaders[1] for _, receiver, _ in notices) <= 7


@pytest.mark.parametrize("cluster_version", [7, 8])
def test_only_version_8_has_notices(cluster_version):
    simulation, leaders = start_cell(cluster_version=cluster_version)
    simulation.network.remove_cut(split_voting_cell(simulation, leaders))
    notices = record_messages(simulation, HealNotice)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    assert bool(notices) == (cluster_version == 8)


@pytest.mark.parametrize("has_notice", [False, True])
def test_first_reset_after_a_notice_loses_no_message_and_causes_no_suspicion(has_notice):
    simulation, (leader, *_, sender, receiver) = start_cell()
    if has_notice:
        notice = HealNotice(HEIGHT, PeerSet.from_index(receiver), NO_PEERS)
        deliver_message(simulation, leader, sender, notice)
    simulation.scheduler.advance_time(1)
    peer, clock = get_peer(simulation, sender), simulation.nodes[sender].process.clock
    peer._outbox.send_message(receiver, message := Pong(HEIGHT, request_id=7))
    peer.collect_effects()
    outcomes = []
    for _ in range(2):
        peer.handle_connection_failure(receiver, clock.read_time())
        is_repeated = (receiver, peer.tag_message(message)) in peer.collect_effects().messages
        outcomes.append((is_repeated, receiver in peer._detector.suspected))

    assert outcomes == [(has_notice, not has_notice), (False, True)]


def test_background_transfers_yield_to_the_round_after_a_notice():
    simulation, (leader, *_, peer) = start_cell()
    simulation.scheduler.advance_time(10)
    gate = get_peer(simulation, peer)._blobs.gate
    assert gate.check_gate()
    deliver_message(simulation, leader, peer, HealNotice(HEIGHT, NO_PEERS, NO_PEERS))
    simulation.scheduler.advance_time(1)

    assert not gate.check_gate()


def test_checkpoint_that_the_other_side_has_begun_waits_for_no_timeout():
    simulation, (leader, *_) = start_cell()
    proposer = next(simulation.chain.epoch.layout.iterate_proposers(HEIGHT))
    supervisor = get_peer(simulation, proposer)._attempt._proposer.supervisor
    cells = PeerSet.from_index(0)
    supervisor.handle_report(
        CellReport(HEIGHT, level=1, cells=cells, closed_set_checksums={0: 0}, is_checkpoint=True)
    )
    assert supervisor.build_checkpoint(NO_PEERS) is None
    deliver_message(simulation, leader, proposer, HealNotice(HEIGHT, NO_PEERS, NO_PEERS))

    assert supervisor.build_checkpoint(NO_PEERS) is not None


def test_notice_covers_a_vote_of_which_another_fragment_is_queued():
    simulation, (leader, *_, voter) = start_cell()
    admit_votes(simulation, [voter])
    simulation.scheduler.advance_time(5)
    disperser = get_peer(simulation, voter)._attempt._disperser
    holders = disperser._cell.holders
    disperser._sender.queue_fragment(disperser._dispersals[voter], 0, holders[0])
    returning = PeerSet.from_indices(holders[1:9]) - PeerSet.from_index(voter)
    messages = record_messages(simulation, StoreFragments)
    disperser.resend_fragments(returning, admitted=NO_PEERS)
    deliver_message(simulation, leader, voter, Pong(HEIGHT))
    simulation.scheduler.advance_time(1)

    assert returning <= PeerSet.from_indices(receiver for _, receiver, _ in messages)
