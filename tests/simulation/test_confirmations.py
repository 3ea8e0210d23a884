"""With intermittent peers, a round is final only once a majority of all peers has its result."""

from collections import defaultdict

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.history import ConfirmationReply, ConfirmationRequest
from tallynet.protocol.replication.finality import Finality
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tallynet.simulation.violation import ViolationError
from tests.simulation.mixed_fleets import prefer_gateway
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    join_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

SERVERS, PHONES = range(5), range(5, 15)  # a round needs 9 votes and 9 confirmations


def start_fleet(peer_count=PHONES.stop, server_count=SERVERS.stop, **settings):
    members = [build_member(i, is_intermittent=i >= server_count) for i in range(peer_count)]
    return start_network(members, FIXED_RATES, **settings)


def decide_round(simulation, server_count=SERVERS.stop):
    """Only the servers have the result, since the phones sleep before the last votes."""
    phones = range(server_count, len(simulation.nodes))
    admit_votes(simulation, phones[: get_status(simulation, 0).progress.quorum - server_count])
    simulation.stop_peers(phones)
    run_round(simulation, range(server_count))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    return simulation


def visit_until_ready(simulation, phones):
    """Kill each phone in the step in which it becomes ready."""

    def stop_ready_phone(process):
        if process.index in phones and process.peer.is_ready:
            process.node.stop_process()

    simulation.hooks.on_progress.append(stop_ready_phone)
    for phone in phones:
        (node := simulation.nodes[phone]).start_process()
        simulation.wait_until(lambda node=node: node.process is None, TIMEOUT_SECONDS, "a visit")
    simulation.hooks.on_progress.remove(stop_ready_phone)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)


def list_final_rounds(simulation):
    return {process.peer.last_final_round for process in simulation.list_processes()}


def decide_in_minority(simulation):
    admit_votes(simulation, PHONES[:8])
    cut = simulation.cut_off_peers(SERVERS[:4])
    run_round(simulation, SERVERS[:4])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    return cut


def test_cut_off_quorum_of_the_acceptors_finalizes_nothing_until_the_partition_heals():
    cut = decide_in_minority(simulation := start_fleet())
    assert list_final_rounds(simulation) == {0}

    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {1}


def test_simulator_detects_a_round_that_a_minority_has_confirmed(monkeypatch):
    monkeypatch.setattr(Finality, "_compute_required_count", lambda _: 4)
    with pytest.raises(ViolationError, match="calls round 1 final"):
        decide_in_minority(start_fleet())


def test_confirmations_of_separate_visits_count_once_for_each_phone():
    simulation = decide_round(start_fleet())
    visit_until_ready(simulation, [5, 14, 7, 5, 14])
    status = get_status(simulation, 0)
    assert (status.cause, status.last_final_round) == ("waiting_for_confirmations", 0)
    assert (status.progress.confirmation_count, status.progress.confirmation_quorum) == (8, 9)

    visit_until_ready(simulation, [6])
    assert list_final_rounds(simulation) == {1}


def test_confirmations_survive_a_restart_of_all_servers():
    simulation = decide_round(start_fleet())
    visit_until_ready(simulation, PHONES[:3])
    simulation.stop_peers(SERVERS)
    start_peers(simulation, SERVERS)
    visit_until_ready(simulation, PHONES[3:4])
    assert list_final_rounds(simulation) == {1}


@pytest.mark.parametrize("lost_servers", [(0, 1), (2, 3), (4, 0)])
def test_confirmations_survive_the_loss_of_two_servers(lost_servers):
    simulation = decide_round(start_fleet(17, 7), 7)
    visit_until_ready(simulation, range(7, 10))  # 10 of the 11 confirmations
    simulation.stop_peers(lost_servers)
    visit_until_ready(simulation, [10])
    assert list_final_rounds(simulation) == {1}


def test_confirmations_survive_a_join():
    simulation = decide_round(start_fleet())
    visit_until_ready(simulation, PHONES[:3])
    join_peers(simulation, 1)
    assert list_final_rounds(simulation) == {0}  # 9 of 16
    visit_until_ready(simulation, PHONES[3:4])
    assert list_final_rounds(simulation) == {1}


def test_phone_whose_gateway_reaches_no_server_is_ready_only_with_the_final_round():
    simulation = decide_round(start_fleet())
    prefer_gateway(simulation, PHONES[-1:], gateway := simulation.chain.epoch.layout.ranked[0])
    others = PeerSet.from_indices(set(range(PHONES[-1])) - {gateway})
    simulation.network.cuts.append(Cut(PeerSet.from_indices([gateway]), others))
    visit_until_ready(simulation, PHONES[:4])
    assert list_final_rounds(simulation) == {0, 1}

    start_peers(simulation, PHONES[-1:])
    assert get_status(simulation, PHONES[-1]).last_final_round == 1


def test_removal_of_silent_phones_does_not_make_a_minority_a_majority():
    simulation = start_fleet(peer_count=21)
    admit_votes(simulation, range(10, 19))
    simulation.cut_off_peers(range(10))
    run_round(simulation, range(10))
    simulation.request_removal(simulation.nodes[0].process, [19, 20])
    simulation.wait_until(lambda: len(simulation.registered) == 19, TIMEOUT_SECONDS, "removal")
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {0}


def join_phones(simulation, phones):
    for phone in phones:
        simulation.add_node(build_member(phone, is_intermittent=True))
    start_peers(simulation, phones)


def remove_peers(simulation, peers):
    process = simulation.nodes[0].process
    simulation.request_removal(process, peers)
    simulation.wait_until(
        lambda: process.peer.registry.removed.issuperset(peers), TIMEOUT_SECONDS, "removal"
    )


def test_majority_counts_removed_phones_that_joined_recently_but_no_unused_index():
    simulation = start_fleet(peer_count=19)
    join_phones(simulation, [19, 20])
    admit_votes(simulation, range(10, 19))
    simulation.cut_off_peers(range(10))
    run_round(simulation, range(10))
    remove_peers(simulation, [19, 20, 30, 31])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {0}
    assert get_status(simulation, 0).progress.confirmation_quorum == 12


def test_join_after_removals_does_not_let_half_of_the_peers_finalize():
    """The quorum of votes is 8 with 12 and with 13 registered peers."""
    simulation = start_fleet()
    cut = simulation.cut_off_peers(range(7, 15))
    remove_peers(simulation, [12, 13, 14])
    join_phones(simulation, [15])
    run_round(simulation, [*range(7), 15])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {0}

    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert get_status(simulation, 0).last_final_round == 1


def decide_with_joins(simulation):
    """Only 7 of the 15 peers that the round opened with have the result, but 13 of all 21."""
    join_phones(simulation, range(15, 21))
    simulation.stop_peers(range(7, 15))
    run_round(simulation, [*range(7), *range(15, 21)])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {0}
    return simulation


def test_joins_do_not_replace_the_majority_with_which_the_round_opened():
    """gateway-2: the sleeping phones may have confirmed another result before a rollback."""
    simulation = decide_with_joins(start_fleet())
    reason = get_status(simulation, 0).progress.reason
    assert "13 of 21" in reason and "2 more of the peers that were registered" in reason
    visit_until_ready(simulation, [7])
    assert list_final_rounds(simulation) == {0}
    visit_until_ready(simulation, [8])
    assert list_final_rounds(simulation) == {1}


@pytest.mark.parametrize("is_loss_confirmed", [False, True])
def test_only_a_confirmed_loss_lowers_the_opening_majority(is_loss_confirmed):
    simulation = decide_with_joins(start_fleet())
    process = simulation.nodes[0].process
    removals = [Removal(index, is_loss_confirmed=is_loss_confirmed) for index in range(11, 15)]
    process.call_peer(
        process.peer.requests.submit_removals, list(map(simulation.sign_change, removals))
    )
    process.request_flush()
    simulation.wait_until(lambda: len(simulation.registered) == 17, TIMEOUT_SECONDS, "removal")
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {int(is_loss_confirmed)}


def test_final_round_stays_final_if_an_upgrade_raises_the_required_count(monkeypatch):
    simulation = decide_round(start_fleet())
    visit_until_ready(simulation, PHONES[:4])
    simulation.stop_peers(SERVERS)
    monkeypatch.setattr(Finality, "_compute_required_count", lambda _: PHONES.stop)
    start_peers(simulation, SERVERS)
    assert list_final_rounds(simulation) == {1}


def test_confirmed_loss_of_most_phones_ends_the_wait():
    simulation = decide_round(start_fleet())
    process = simulation.nodes[0].process
    removals = [simulation.sign_change(Removal(i, is_loss_confirmed=True)) for i in PHONES]
    process.call_peer(process.peer.requests.submit_removals, removals)
    process.request_flush()
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_final_rounds(simulation) == {1}
    run_round(simulation, SERVERS)
    assert list_final_rounds(simulation) == {2}


def test_unconfirmed_round_displaces_no_retained_tally():
    simulation = decide_round(start_fleet(retained_round_count=1))
    start_peers(simulation, PHONES)
    decide_round(simulation)
    assert list_final_rounds(simulation) == {1}
    assert simulation.nodes[0].process.peer.requests.is_retained(1)
    read_tally(simulation, 0, 1)


def test_fan_in_is_that_of_the_relay_tree():
    simulation, senders = start_fleet(peer_count=120, server_count=24), defaultdict(set)

    def record_sender(process, destination, frame):
        if ConfirmationRequest in map(type, frame):
            senders[destination].add(process.index)

    simulation.hooks.on_send.append(record_sender)
    submit_votes(simulation, simulation.nodes)
    simulation.wait_until(lambda: list_final_rounds(simulation) == {1}, TIMEOUT_SECONDS, "round 1")
    fanout = simulation.chain.epoch.layout.placement.relay_fanout
    assert max(map(len, senders.values())) <= 2 * fanout < 60  # the root also has its own node


@pytest.mark.parametrize("server_count", [5, 15])
@pytest.mark.usefixtures("unrecorded_sums")  # a checkpoint repeats the exchange once
def test_no_confirmation_is_sent_after_the_final_round_or_without_intermittent_peers(server_count):
    simulation = start_fleet(server_count=server_count)
    counts = count_sent_messages(simulation)
    run_round(simulation, simulation.nodes)
    simulation.scheduler.advance_time(5)
    assert bool(counts[ConfirmationRequest]) == (server_count == 5)
    counts.clear()
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert counts[ConfirmationRequest] == counts[ConfirmationReply] == 0


def test_confirmations_do_not_stay_on_a_relay_that_reaches_no_other_server():
    servers, phones = range(3), range(3, 12)
    simulation = start_fleet(phones.stop, servers.stop)
    admit_votes(simulation, phones[:5])
    simulation.stop_peers(phones)
    run_round(simulation, servers)
    status = get_status(simulation, 0)
    relay = min(set(servers) - {status.proposer, status.cell_leader})
    prefer_gateway(simulation, phones, relay)
    others = PeerSet.from_indices(set(servers) - {relay})
    relays = PeerSet.from_indices([relay])
    simulation.network.cuts += [Cut(relays, others), Cut(others, relays)]
    simulation.scheduler.advance_time(30)

    visit_until_ready(simulation, phones)

    assert {simulation.nodes[peer].process.peer.last_final_round for peer in others} == {1}


def test_server_learns_of_finality_although_its_root_reaches_no_other_server():
    """min-52: a backup's count of a quorum hid that the server's own tree was separate."""
    simulation = decide_round(start_fleet())
    epoch = simulation.chain.epoch
    root, *others, child = dict.fromkeys(
        peer for peer in epoch.layout.iterate_proposers(epoch.height) if peer in SERVERS
    )
    connected = PeerSet.from_indices([*others, *PHONES])
    simulation.network.cuts.append(Cut(PeerSet.from_indices([root]), connected))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    simulation.start_peers(PHONES)

    peer = simulation.nodes[child].process.peer
    simulation.wait_until(lambda: peer.last_final_round == 1, TIMEOUT_SECONDS, "round 1")


def test_lost_disks_are_reported_while_a_round_waits_for_confirmations():
    simulation = decide_round(start_fleet())
    simulation.stop_peers(SERVERS[2:])
    for peer in SERVERS[2:]:
        simulation.wipe_peer(peer)
    simulation.start_peers(SERVERS[2:])
    simulation.scheduler.advance_time(90)

    assert {get_status(simulation, peer).cause for peer in SERVERS[:2]} == {"no_quorum"}


def start_mixed_fleet(server_count, outbound_only_count, intermittent_count):
    """Return a simulation, its outbound-only acceptors and its intermittent peers."""
    outbound_only = range(server_count, server_count + outbound_only_count)
    intermittent = range(outbound_only.stop, outbound_only.stop + intermittent_count)
    members = [
        build_member(i, accepts_inbound=i < server_count, is_intermittent=i in intermittent)
        for i in range(intermittent.stop)
    ]
    simulation = start_network(members, FIXED_RATES)
    return simulation, outbound_only, intermittent


def list_proposers(simulation):
    epoch = simulation.chain.epoch
    return list(
        dict.fromkeys(filter(epoch.is_server, epoch.layout.iterate_proposers(epoch.height)))
    )


def cut_both_ways(simulation, first_peers, second_peers):
    first, second = PeerSet.from_indices(first_peers), PeerSet.from_indices(second_peers)
    simulation.network.cuts += [Cut(first, second), Cut(second, first)]


@pytest.mark.parametrize(("outbound_only_count", "visitor_count"), [(5, 12), (7, 4)])
def test_round_becomes_final_while_the_root_reaches_only_outbound_only_phones(
    outbound_only_count, visitor_count
):
    """hang-131. With 4 visitors, neither side's servers have a majority from their children."""
    simulation, outbound_only, intermittent = start_mixed_fleet(3, outbound_only_count, 12)
    admit_votes(simulation, intermittent[:8])
    simulation.stop_peers(intermittent)
    run_round(simulation, range(outbound_only.stop))
    simulation.scheduler.advance_time(5)
    root, *others = list_proposers(simulation)
    cut_both_ways(simulation, [root], [*others, *intermittent])
    simulation.scheduler.advance_time(30)

    simulation.start_peers(intermittent[:visitor_count])

    simulation.wait_until(lambda: list_final_rounds(simulation) == {1}, TIMEOUT_SECONDS, "round 1")


def decide_round_with_split_servers(server_count, cut_count, step):
    """Return the simulation and its intermittent phone."""
    simulation, _, (phone,) = start_mixed_fleet(server_count, 6, 1)
    servers = list_proposers(simulation)[::step]
    cut_both_ways(simulation, servers[:cut_count], servers[cut_count:])
    submit_votes(simulation, simulation.nodes)
    simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS)
    return simulation, phone


@pytest.mark.parametrize(("server_count", "cut_count"), [(3, 1), (4, 2), (5, 2), (6, 1)])
@pytest.mark.parametrize("step", [1, -1])
def test_servers_that_reach_only_phones_learn_that_a_round_is_final(server_count, cut_count, step):
    """hang-131"""
    simulation, phone = decide_round_with_split_servers(server_count, cut_count, step)
    peers = set(simulation.nodes) - {phone}

    simulation.wait_until(
        lambda: {get_status(simulation, peer).last_final_round for peer in peers} == {1},
        TIMEOUT_SECONDS,
        "round 1",
    )


@pytest.mark.parametrize(("server_count", "cut_count"), [(3, 1), (6, 1), (4, 2), (5, 2)])
@pytest.mark.parametrize("step", [1, -1])
def test_phone_of_split_servers_learns_that_a_round_is_final(server_count, cut_count, step):
    simulation, _ = decide_round_with_split_servers(server_count, cut_count, step)

    simulation.wait_until(lambda: list_final_rounds(simulation) == {1}, TIMEOUT_SECONDS, "round 1")


@pytest.mark.parametrize(("server_count", "cut_count"), [(4, 2), (5, 2), (7, 3)])
@pytest.mark.parametrize("step", [1, -1])
def test_rounds_that_need_the_phones_of_split_servers_become_final(server_count, cut_count, step):
    """hang-600. The phones start after the split."""
    simulation, outbound_only, phones = start_mixed_fleet(server_count, 10, 14)
    simulation.stop_peers(phones)
    servers = list_proposers(simulation)[::step]
    cut_both_ways(simulation, servers[:cut_count], servers[cut_count:])
    simulation.scheduler.advance_time(30)
    start_peers(simulation, phones)

    for round_number in (1, 2):
        submit_votes(simulation, range(outbound_only.stop))
        admit_votes(simulation, phones)
        simulation.wait_until(
            lambda number=round_number: list_final_rounds(simulation) == {number},
            2 * TIMEOUT_SECONDS,
            "the round",
        )


@pytest.mark.parametrize("is_proposer_cut", [False, True])
def test_confirmations_do_not_stay_on_a_leader_that_reaches_no_quorum(is_proposer_cut):
    simulation, phones = decide_round(start_fleet(25, 7), 7), range(7, 25)
    status, visitors = get_status(simulation, 0), phones[2:8]
    prefer_gateway(simulation, visitors, status.cell_leader)
    visit_until_ready(simulation, phones[:2])  # the round needs 8 phones
    isolated = {status.cell_leader, status.proposer} if is_proposer_cut else {status.cell_leader}
    cut_both_ways(simulation, isolated, connected := set(range(7)) - isolated)

    visit_until_ready(simulation, visitors)

    assert {get_status(simulation, peer).last_final_round for peer in connected} == {1}


def test_phone_that_the_final_decision_registers_is_ready_only_after_its_confirmation():
    simulation, phone = start_fleet(), PHONES.stop
    admit_votes(simulation, PHONES[:4])
    simulation.stop_peers(PHONES)
    (node := simulation.add_node(build_member(phone, is_intermittent=True))).start_process()

    def stop_ready_phone(process):
        if process.index == phone and process.peer.is_ready:
            node.stop_process()

    simulation.hooks.on_progress.append(stop_ready_phone)
    simulation.scheduler.advance_time(20)
    run_round(simulation, SERVERS)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert simulation.chain.finals[1].joins == (node.member,)
    assert node.process is None
    assert get_status(simulation, 0).progress.confirmation_count == len(SERVERS) + 1


def test_phones_without_the_first_result_cannot_confirm_a_second_one():
    """disk-1. The second simulation is the history after a rollback of every server."""
    first, uninformed = decide_round(start_fleet(16, 3), 3), list(range(3, 16))
    while list_final_rounds(first) == {0}:
        visit_until_ready(first, [uninformed.pop()])

    second = decide_round(start_fleet(16, 3), 3)
    visit_until_ready(second, uninformed)

    assert list_final_rounds(second) == {0}
