"""Votes are carried over from holders that the new holders reach only through other peers."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import CellView
from tallynet.protocol.messages.links import Pong, RouteReply, RouteRequest, TunnelFrame
from tallynet.protocol.messages.tallying import FragmentsRequest
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tallynet.tally.packing import compute_packed_size
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    run_round,
    start_peers,
    submit_votes,
)
from tests.simulation.test_carry_over import abort_attempt, cut_links, start_fleet
from tests.simulation.test_removals import submit_removals

PEER_COUNT = 17
OFFLINE_VOTERS = {14, 15, 16}


def start_split_servers(holders, omitted):
    """Return a simulation whose layout has only `holders`, and the phones that stay online."""
    server_count = len(holders) + len(omitted)
    simulation, _, _ = start_fleet(server_count, 0, PEER_COUNT - server_count)
    simulation.stop_peers(omitted)
    run_round(simulation, [*holders, *range(server_count, PEER_COUNT)])
    cut_links(simulation, omitted, holders)
    start_peers(simulation, omitted)
    return simulation, list(range(server_count, min(OFFLINE_VOTERS)))


def admit_offline_votes(simulation):
    def is_acknowledged():
        return not any(simulation.clients[voter].is_waiting for voter in OFFLINE_VOTERS)

    submit_votes(simulation, OFFLINE_VOTERS)
    simulation.wait_until(is_acknowledged, TIMEOUT_SECONDS, "the acknowledgements")
    simulation.stop_peers(OFFLINE_VOTERS)
    assert simulation.chain.epoch.attempt == 1


def wait_for_abort(simulation):
    simulation.wait_until(lambda: simulation.chain.epoch.attempt > 1, TIMEOUT_SECONDS, "the abort")


def wait_for_participants(simulation, round_number=2):
    return set(simulation.wait_for_round(round_number, 180).counted)


@pytest.mark.parametrize("phone_count", [4, 9], ids=["needs_offline_votes", "has_running_quorum"])
def test_quorum_that_needs_the_omitted_servers_keeps_the_offline_votes(phone_count):
    simulation, phones = start_split_servers([4], range(4))
    admit_offline_votes(simulation)
    submit_votes(simulation, voters := {*range(4), *phones[:phone_count]})

    assert wait_for_participants(simulation) == voters | OFFLINE_VOTERS


@pytest.mark.parametrize(("holders", "omitted"), [([0], [1, 2]), ([0, 1], [2])])
def test_abort_before_any_phone_knows_of_the_offline_votes_keeps_them(holders, omitted):
    simulation, phones = start_split_servers(holders, omitted)
    submit_votes(simulation, omitted)
    simulation.scheduler.advance_time(20)
    simulation.network.lost_types = {CellView}  # it announces the vote count
    admit_offline_votes(simulation)
    wait_for_abort(simulation)
    simulation.network.lost_types = set()
    submit_votes(simulation, phones)

    assert wait_for_participants(simulation) >= OFFLINE_VOTERS


def test_carry_over_finds_the_only_phone_that_reaches_the_holder():
    simulation, phones = start_split_servers([4], range(4))
    admit_offline_votes(simulation)
    submit_votes(simulation, range(4))
    wait_for_abort(simulation)
    cut_links(simulation, [4], phones[:-1])
    submit_votes(simulation, phones)

    assert wait_for_participants(simulation) >= OFFLINE_VOTERS


def test_holder_that_returns_behind_partial_links_before_the_close_supplies_its_votes():
    simulation, phones = start_split_servers([4], range(4))
    admit_offline_votes(simulation)
    cut = simulation.cut_off_peers([4])
    submit_votes(simulation, range(4))
    wait_for_abort(simulation)
    simulation.scheduler.advance_time(300)
    simulation.network.remove_cut(cut)
    submit_votes(simulation, phones)

    assert wait_for_participants(simulation) >= OFFLINE_VOTERS


def abort_without_old_holders(is_for_membership):
    """Return the simulation, the offline voter, the cut of its old holders, and its new cell."""
    simulation, servers, (voter, *phones) = start_fleet(12, 3, holders_per_cell=3)
    old_holders = simulation.chain.epoch.layout.get_cell(voter).holders
    others = set(servers) - set(old_holders)
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, *phones])
    cut = cut_links(simulation, old_holders, others)
    if is_for_membership:
        abort_attempt(simulation, min(others))
    submit_votes(simulation, others)
    wait_for_abort(simulation)
    return simulation, voter, cut, simulation.chain.epoch.layout.get_cell(voter)


@pytest.mark.parametrize("is_for_membership", [False, True])
def test_server_of_another_cell_forwards_the_votes_of_the_old_holders(is_for_membership):
    simulation, voter, cut, cell = abort_without_old_holders(is_for_membership)
    cut.destinations &= cell.voters

    assert voter in wait_for_participants(simulation, 1)


def test_vote_is_carried_over_from_holders_that_are_three_hops_away():
    simulation, voter, cut, cell = abort_without_old_holders(is_for_membership=False)
    forwarder = max(cut.destinations - cell.voters)
    cut.destinations -= PeerSet.from_indices([forwarder])
    cut_links(simulation, [forwarder], cell.holders)

    assert voter in wait_for_participants(simulation, 1)


@pytest.mark.parametrize("forwarder_index", [30, 60])
def test_vote_is_carried_over_from_holders_that_reach_one_peer_of_a_large_fleet(forwarder_index):
    simulation, _, (voter,) = start_fleet(30, 1, outbound_only_count=90, holders_per_cell=3)
    old_holders = simulation.chain.epoch.layout.get_cell(voter).holders
    others = set(range(voter)) - set(old_holders)
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    cut = cut_links(simulation, old_holders, others)
    submit_votes(simulation, others)
    wait_for_abort(simulation)
    candidates = list(cut.destinations - simulation.chain.epoch.layout.get_cell(voter).voters)
    cut.destinations -= PeerSet.from_indices([candidates[forwarder_index]])

    assert voter in wait_for_participants(simulation, 1)


def test_round_becomes_final_if_the_holder_behind_a_tunnel_stops():
    simulation, phones = start_split_servers([4], range(4))
    admit_offline_votes(simulation)
    submit_votes(simulation, range(4))

    def stop_holder(process, _destination, frame):
        if process.index != 4 and any(type(m) is TunnelFrame and m.source == 4 for m in frame):
            simulation.scheduler.call_later(0, simulation.stop_peers, [4])

    simulation.hooks.on_send.append(stop_holder)
    wait_for_abort(simulation)
    submit_votes(simulation, phones)

    assert simulation.wait_for_round(2, 480).counted.keys() == {*range(4), *phones}


def test_cell_waits_for_no_tunnel_if_half_of_the_old_holders_have_answered():
    simulation, servers, voters = start_fleet(
        6, 3, outbound_only_count=9, probe_count=50_000, class_count=32_000
    )
    forwarder, holders = voters[0] - 1, servers[3:]
    connected = set(range(forwarder)) - set(holders)
    admit_votes(simulation, voters)
    simulation.stop_peers(voters)
    cut_links(simulation, holders, connected)
    cut_links(simulation, holders[1:], [forwarder])
    submit_votes(simulation, connected)
    wait_for_abort(simulation)
    simulation.scheduler.advance_time(3)  # a search verifies its tunnels within that time
    simulation.stop_peers([forwarder])

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() == connected | set(voters)


def test_half_of_the_old_holders_prove_no_absence_if_one_has_rolled_back():
    simulation, _, (voter,) = start_fleet(2, 1, outbound_only_count=12)
    node, phones = simulation.nodes[0], range(2, voter)
    snapshot = node.storage.copy_contents()
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, 0])
    node.replace_storage(snapshot)
    cut_links(simulation, [0], [1])
    cut = cut_links(simulation, [1], phones)
    start_peers(simulation, [0])
    submit_votes(simulation, [0, *phones])
    wait_for_abort(simulation)
    simulation.network.remove_cut(cut)

    assert voter in wait_for_participants(simulation, 1)


def test_quorum_is_completed_by_the_offline_voters_of_a_partly_connected_holder():
    simulation, (holder, *servers), phones = start_fleet(3, 14, outbound_only_count=4)
    simulation.stop_peers(servers)
    cut_links(simulation, [holder], servers + phones[6:])
    admit_votes(simulation, [holder, 3, 4, 5, 6, *phones[:6]])
    simulation.stop_peers(phones[:6])
    start_peers(simulation, servers)
    submit_votes(simulation, servers + phones[6:])

    assert wait_for_participants(simulation, 1) >= {holder, *phones[:6]}


def start_slow_carry_over(uplink_kbps, holder, phone_count):
    """Return the simulation, the only phone that reaches `holder`, and the offline voters."""
    omitted, phones = range(holder), range(holder + 1, holder + 1 + phone_count)
    voters = range(phones.stop, phones.stop + len(omitted))
    rates = [uplink_kbps if index in phones else 20_000 for index in range(voters.stop)]
    members = [
        build_member(index, rate, accepts_inbound=index <= holder, is_intermittent=index in voters)
        for index, rate in enumerate(rates)
    ]
    genesis = build_genesis(Settings(probe_count=50_000, class_count=32_000), members)
    links = tuple(LinkClass(1, rate, 20_000, 10) for rate in rates)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=FIXED_RATES, links=links))
    start_peers(simulation, [holder, *phones, *voters])
    admit_votes(simulation, voters)
    simulation.stop_peers(voters)
    cut_links(simulation, [holder], omitted)
    start_peers(simulation, omitted)
    for peer in (*omitted, *phones):
        simulation.clients[peer].set_vector(1, [-1] * 50_000)
    submit_votes(simulation, omitted)
    wait_for_abort(simulation)
    cut_links(simulation, [holder], phones[1:])
    submit_votes(simulation, phones)
    return simulation, phones[0], voters


@pytest.mark.parametrize(
    ("uplink_kbps", "holder", "phone_count"),
    [
        (32, 4, 6),
        (64, 4, 6),
        (32, 8, 11),
    ],
)
def test_votes_are_awaited_while_they_queue_at_a_slow_forwarder(uplink_kbps, holder, phone_count):
    simulation, _, voters = start_slow_carry_over(uplink_kbps, holder, phone_count)

    assert simulation.wait_for_round(1, 900).counted.keys() >= set(voters)


def test_votes_are_carried_over_if_their_only_forwarder_is_down_for_100_seconds():
    simulation, forwarder, voters = start_slow_carry_over(64, holder=4, phone_count=6)
    simulation.scheduler.advance_time(10)  # one vote takes 12 s
    simulation.stop_peers([forwarder])
    simulation.scheduler.advance_time(100)
    simulation.start_peers([forwarder])

    assert simulation.wait_for_round(1, 900).counted.keys() >= set(voters)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="vote-50: queued votes are resent")
def test_slow_forwarder_sends_each_vote_once():
    simulation, forwarder, voters = start_slow_carry_over(32, holder=4, phone_count=6)
    simulation.wait_for_round(1, 900)

    vote_bytes = len(voters) * compute_packed_size(50_000, 15)
    assert simulation.network.transports[forwarder].link.sent_bytes < 1.5 * vote_bytes


@pytest.mark.parametrize(
    ("server_count", "holder_count", "phone_count"),
    [
        (5, 3, 4),
        (5, 4, 6),
        pytest.param(12, 11, 16, marks=pytest.mark.xfail(strict=True, reason="hang-90")),
    ],
)
def test_phones_dial_omitted_servers_that_rank_behind_their_backups(
    server_count, holder_count, phone_count
):
    simulation, servers, _ = start_fleet(server_count, 0, phone_count)
    holders, omitted = servers[:holder_count], servers[holder_count:]
    phones = range(server_count, server_count + phone_count)
    simulation.stop_peers(omitted)
    cut_links(simulation, omitted, holders)
    run_round(simulation, [*holders, *phones])
    simulation.scheduler.advance_time(30)
    simulation.start_peers(omitted)
    submit_votes(simulation, voters := {*omitted, *phones})

    assert wait_for_participants(simulation) == voters


def test_replayed_tunnel_frames_change_no_result():
    simulation, phones = start_split_servers([4], range(4))
    replayed = []

    def replay_frame(frame):
        replayed.append(frame)
        deliver_message(simulation, phones[0], frame.destination, frame)

    def schedule_replays(process, _destination, frame):
        for item in frame:
            if type(item) is TunnelFrame and item.source == process.index and item not in replayed:
                for delay in (0, 1, 10):
                    simulation.scheduler.call_later(delay, replay_frame, item)

    simulation.hooks.on_send.append(schedule_replays)
    admit_offline_votes(simulation)
    submit_votes(simulation, voters := {*range(4), *phones[:4]})

    assert wait_for_participants(simulation) == voters | OFFLINE_VOTERS
    assert {frame.source == 4 for frame in replayed} == {False, True}


def list_forwarders(message_type, seconds):
    """Return the forwarder of each tunneled `message_type` within `seconds` after an abort."""
    simulation, _ = start_split_servers([0, 1], [2])
    forwarders = []

    def record_forwarders(process, destination, frame):
        for item in frame:
            is_own = type(item) is TunnelFrame and item.source == process.index
            if is_own and {item.source, item.destination} == {0, 2}:
                message = process.peer._tunnels._cipher.decrypt_frame(b"", item)
                forwarders.extend([destination] if type(message) is message_type else [])

    simulation.hooks.on_send.append(record_forwarders)
    admit_offline_votes(simulation)
    submit_votes(simulation, [2])
    wait_for_abort(simulation)
    simulation.stop_peers([1])
    simulation.scheduler.advance_time(seconds)
    return forwarders


def test_holder_answers_only_some_copies_of_a_ping():
    assert 0 < len(set(list_forwarders(Pong, seconds=10))) <= 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="vote-50: no rotation of forwarders")
def test_carried_votes_are_spread_over_the_forwarders():
    assert len(set(list_forwarders(FragmentsRequest, seconds=30))) > 1


@pytest.mark.parametrize("removed_server", range(4))
def test_late_route_to_a_removed_server_is_ignored(removed_server):
    simulation, servers, _ = start_fleet(4, 0, PEER_COUNT - 4)
    phones, height = range(4, min(OFFLINE_VOTERS)), simulation.chain.epoch.height
    admit_offline_votes(simulation)
    simulation.stop_peers([removed_server])
    servers.remove(removed_server)
    request = RouteRequest(height, PeerSet.from_indices([removed_server]), hop_limit=1)
    for server in servers:
        deliver_message(simulation, phones[0], server, request)
    submit_removals(simulation, servers[0], [removed_server], is_loss_confirmed=True)
    deadline, pending_servers = simulation.scheduler.now + TIMEOUT_SECONDS, set(servers)
    while pending_servers:  # each reply arrives between the removal and the carry-over
        assert simulation.scheduler.now < deadline
        simulation.scheduler.advance_time(0.001)
        for server in sorted(pending_servers):
            if removed_server not in simulation.nodes[server].process.peer.registry.members:
                reply = RouteReply(height, removed_server, ())
                deliver_message(simulation, phones[1], server, reply)
                pending_servers.remove(server)
    submit_votes(simulation, voters := {*servers, *phones})

    assert wait_for_participants(simulation, 1) == voters | OFFLINE_VOTERS
