"""A retained tally that the servers have lost is recomputed from its voters."""

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.messages.reports import InputLost
from tallynet.protocol.messages.tallying import ClosedSetReply, FragmentsReply, FragmentsRequest
from tallynet.protocol.services.tallying import vote_store
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.lost_rounds import list_lost_rounds, poll_tally
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    count_sent_messages,
    deliver_message,
    get_status,
    join_peers,
    list_abort_reasons,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
)


def start_with_phone_votes(server_count, phone_count, **settings):
    """Return the simulation, its servers and its phones. Only the phones have voted in round 1."""
    peers = range(server_count + phone_count)
    members = [build_member(index, accepts_inbound=index < server_count) for index in peers]
    simulation = start_network(members, FIXED_RATES, **settings)
    run_round(simulation, peers[server_count:])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.scheduler.advance_time(3)
    return simulation, peers[:server_count], peers[server_count:]


def destroy_tables(simulation, peers, tables=(Table.FRAGMENT, Table.CLOSED_SET)):
    """Restart `peers` without their rows of `tables` for round 1."""
    height = simulation.nodes[0].process.peer.requests.get_record(1).height
    simulation.stop_peers(peers)
    for peer in peers:
        storage = simulation.nodes[peer].storage
        storage.destroy_rows(
            [Key(t, height, name) for t in tables for name in storage.read_rows(t, height)]
        )
    start_peers(simulation, peers)


def wait_for_recovery(simulation, servers):
    def is_recovered():
        return not any(
            simulation.nodes[peer].process.peer.requests.list_lost_rounds()[1]
            or get_status(simulation, peer).first_missing_round
            for peer in servers
        )

    simulation.wait_until(is_recovered, 4 * TIMEOUT_SECONDS, "the repair of round 1")


@pytest.mark.parametrize(
    "tables", [(Table.FRAGMENT, Table.CLOSED_SET), (Table.FRAGMENT,)], ids=["all", "fragments"]
)
@pytest.mark.parametrize(("server_count", "holders_per_cell"), [(1, 96), (3, 96), (12, 96), (8, 4)])
def test_tally_is_recomputed_from_connected_voters(server_count, holders_per_cell, tables):
    simulation, servers, phones = start_with_phone_votes(
        server_count, 2 * server_count + 4, holders_per_cell=holders_per_cell
    )
    destroy_tables(simulation, servers, tables)
    read_tally(simulation, phones[0], 1)
    wait_for_recovery(simulation, servers)

    simulation.stop_peers(phones)
    read_tally(simulation, servers[-1], 1)


@pytest.mark.parametrize(("server_count", "join_count"), [(8, 4), (16, 8), (24, 1)])
def test_voters_connect_to_the_holders_of_their_earlier_cell(server_count, join_count):
    simulation, _, phones = start_with_phone_votes(
        server_count, 2 * server_count + 4, holders_per_cell=4
    )
    join_peers(simulation, join_count)  # the new placement has other cells
    run_round(simulation, list_running_peers(simulation))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    servers = [peer for peer in list_running_peers(simulation) if peer not in phones]
    destroy_tables(simulation, servers)

    read_tally(simulation, phones[0], 1)
    wait_for_recovery(simulation, servers)


@pytest.mark.parametrize("server_count", [1, 12])
def test_lost_tally_is_repaired_when_its_last_voter_returns(server_count):
    simulation, servers, phones = start_with_phone_votes(server_count, 2 * server_count + 4)
    simulation.stop_peers(phones[-1:])
    destroy_tables(simulation, servers)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    for _ in range(120):  # the further searches do not change the status
        assert list_lost_rounds(simulation) == ([], [1])
        assert get_status(simulation, 0).first_missing_round is None
        simulation.scheduler.advance_time(0.5)

    start_peers(simulation, phones[-1:])
    wait_for_recovery(simulation, servers)
    simulation.stop_peers(phones)
    read_tally(simulation, 0, 1)


def test_large_reply_has_no_more_fragments_than_its_vote_has_slices(monkeypatch):
    monkeypatch.setattr(vote_store, "MAX_REDUNDANT_REPLY_BYTES", 0)
    simulation, servers, _ = start_with_phone_votes(12, 28)
    fragment_counts = []

    def record_fragment_counts(_, __, frame):
        fragment_counts.extend(len(m.fragments) for m in frame if type(m) is FragmentsReply)

    simulation.hooks.on_send.append(record_fragment_counts)
    destroy_tables(simulation, servers)
    wait_for_recovery(simulation, servers)
    height = simulation.nodes[0].process.peer.requests.get_record(1).height
    layout = simulation.chain.get_epoch(height).layout
    holder, voter = layout.cells[0].holders[0], len(servers)
    for peer in servers:  # some have the slices and a parity fragment
        vote_id = simulation.nodes[voter].storage.read_row(Key(Table.ADMISSION, height))
        request = FragmentsRequest(get_status(simulation, peer).height, height, voter, vote_id)
        deliver_message(simulation, holder, peer, request)
    simulation.scheduler.advance_time(1)

    assert max(fragment_counts) == layout.slice_count


def test_tally_is_repaired_from_voters_that_never_run_together():
    simulation, servers, phones = start_with_phone_votes(1, 9)
    simulation.stop_peers(phones[:1])
    destroy_tables(simulation, servers)
    simulation.scheduler.advance_time(60)
    for running, stopped in ((phones[0], phones[1]), (phones[1], phones[0])):
        assert list_lost_rounds(simulation) == ([], [1])
        simulation.stop_peers([stopped])
        start_peers(simulation, [running])
        simulation.scheduler.advance_time(60)

    wait_for_recovery(simulation, servers)
    read_tally(simulation, 0, 1)


def test_voter_without_its_admission_supplies_the_id_of_its_saved_vote():
    simulation, servers, phones = start_with_phone_votes(1, 4)
    destroy_tables(simulation, phones[:1], [Table.ADMISSION])
    destroy_tables(simulation, servers)
    read_tally(simulation, 0, 1)


def test_phone_supplies_no_fragments_and_no_vote_of_another_voter():
    simulation, _, phones = start_with_phone_votes(1, 4)
    peer = simulation.nodes[0].process.peer
    heights = (get_status(simulation, 0).height, peer.requests.get_record(1).height)
    reply = FragmentsReply(*heights, phones[0], [], has_vote=True, slices=[b""])
    with_fragment = replace(reply, fragments=[Fragment(phones[0], bytes(8), 0, b"")])

    assert peer._authorizer.is_authorized(phones[0], reply)
    assert not peer._authorizer.is_authorized(phones[1], reply)
    assert not peer._authorizer.is_authorized(phones[0], with_fragment)


def test_wrong_vote_id_fails_the_checksum():
    simulation, servers, phones = start_with_phone_votes(1, 4)

    def replace_vote_id(process, _, frame):
        for position, message in enumerate(frame):
            if type(message) is ClosedSetReply and process.index == phones[0]:
                frame[position] = replace(message, own_vote_id=bytes(8))

    simulation.hooks.on_send.insert(0, replace_vote_id)
    destroy_tables(simulation, servers)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert poll_tally(simulation, 0, 30) == (None, True)
    assert not simulation.count_marks()[Mark.CLOSED_SET_REBUILT]

    simulation.hooks.on_send.remove(replace_vote_id)
    wait_for_recovery(simulation, servers)
    assert simulation.count_marks()[Mark.CLOSED_SET_REBUILT]
    read_tally(simulation, 0, 1)


def list_first_holders(simulation):
    height = simulation.nodes[0].process.peer.requests.get_record(1).height
    return simulation.chain.get_epoch(height).layout.cells[0].holders


@pytest.mark.parametrize("is_cut", [False, True], ids=["stopped", "cut_off"])
@pytest.mark.parametrize("is_reader_a_phone", [False, True], ids=["server", "phone"])
@pytest.mark.parametrize("server_count", [6, 12])
@pytest.mark.usefixtures("unreported_small_cells")
def test_tally_is_recomputed_while_all_holders_of_a_cell_are_down(
    server_count, is_reader_a_phone, is_cut
):
    simulation, servers, phones = start_with_phone_votes(
        server_count, 2 * server_count, holders_per_cell=3
    )
    holders = list_first_holders(simulation)
    (simulation.cut_off_peers if is_cut else simulation.stop_peers)(holders)
    simulation.scheduler.advance_time(30)
    assert count_interruptions(simulation) == 0

    read_tally(simulation, phones[0] if is_reader_a_phone else min({*servers} - {*holders}), 1)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert len(list_abort_reasons(simulation)) == 1


@pytest.mark.usefixtures("unrecorded_sums")
@pytest.mark.usefixtures("unreported_small_cells")
def test_reads_of_an_unavailable_tally_cause_one_checkpoint():
    simulation, servers, phones = start_with_phone_votes(6, 12, holders_per_cell=3)
    holders = list_first_holders(simulation)
    voters = simulation.chain.get_epoch(2).layout.get_cell(holders[0]).voters
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)  # the servers unload the round's tally
    simulation.stop_peers([*holders, min({*voters} & {*phones})])

    assert poll_tally(simulation, min({*servers} - {*holders}), 200) == (None, False)
    assert len(simulation.chain.decisions) == 3


def test_report_of_running_holders_causes_no_abort():
    simulation, _, phones = start_with_phone_votes(6, 12, holders_per_cell=3)
    holders = PeerSet.from_indices(list_first_holders(simulation))
    report = InputLost(get_status(simulation, 0).height, 0, 0, None, holders, is_final=True)
    counts = count_sent_messages(simulation)
    for _ in range(30):
        deliver_message(simulation, phones[0], phones[0], report)
        simulation.scheduler.advance_time(1)

    assert counts[RelayRequest] and count_interruptions(simulation) == 0
