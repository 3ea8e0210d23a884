"""Old holders that no other server reaches supply their votes through other peers."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.holder_tunnel import MAX_DIALLING_PEER_COUNT
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import CellView
from tallynet.protocol.messages.inventory import SealedMessage
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.roles.maintenance.heartbeat_servers import INTERMEDIARY_COUNT
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tallynet.tally.packing import compute_packed_size
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    begin_checkpoint,
    cut_links,
    get_status,
    list_abort_reasons,
    record_messages,
    remove_lost_servers,
    run_round,
    start_fleet,
    start_peers,
    submit_votes,
)

PEER_COUNT = 17
HEAL_SECONDS = 30  # in which the peers notice a heal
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


def heal_links(simulation):
    for cut in list(simulation.network.cuts):
        simulation.network.remove_cut(cut)


def check_offline_votes(simulation, running_voters, offline_voters, is_healed, round_number=2):
    """The remaining voters vote, after a heal or without one. The abort is on record."""
    if is_healed:
        heal_links(simulation)
        simulation.scheduler.advance_time(HEAL_SECONDS)
    submit_votes(simulation, running_voters)
    participants = wait_for_participants(simulation, round_number)
    assert participants >= {*running_voters, *offline_voters} and list_abort_reasons(simulation)


@pytest.mark.parametrize("is_healed", [False, True])
def test_round_that_needs_the_offline_votes_of_an_omitted_holder_counts_them(is_healed):
    simulation, phones = start_split_servers([4], range(4))
    admit_offline_votes(simulation)
    submit_votes(simulation, voters := {*range(4), *phones[:4]})
    wait_for_abort(simulation)
    if is_healed:
        simulation.scheduler.advance_time(180)
        heal_links(simulation)

    assert wait_for_participants(simulation) == voters | OFFLINE_VOTERS


@pytest.mark.parametrize("is_healed", [False, True])
@pytest.mark.parametrize(("holders", "omitted"), [([0], [1, 2]), ([0, 1], [2])])
def test_abort_before_any_phone_knows_of_the_offline_votes(holders, omitted, is_healed):
    simulation, phones = start_split_servers(holders, omitted)
    simulation.network.lost_types = {SealedMessage}  # or one server's vote would need no abort
    submit_votes(simulation, omitted)
    simulation.scheduler.advance_time(20)
    simulation.network.lost_types.add(CellView)  # it announces the vote count
    admit_offline_votes(simulation)
    wait_for_abort(simulation)
    simulation.network.lost_types = set()

    check_offline_votes(simulation, phones, OFFLINE_VOTERS, is_healed)


@pytest.mark.parametrize("is_healed", [False, True])
@pytest.mark.parametrize("fault", ["all_phones_reach_it", "one_phone_reaches_it", "away", "stops"])
def test_only_holder_is_cut_off_from_the_other_servers(fault, is_healed):
    simulation, phones = start_split_servers([4], range(4))
    admit_offline_votes(simulation)
    cut = simulation.cut_off_peers([4]) if fault == "away" else None
    submit_votes(simulation, range(4))
    wait_for_abort(simulation)
    if fault == "one_phone_reaches_it":
        cut_links(simulation, [4], phones[:-1])
    elif fault == "away":
        simulation.scheduler.advance_time(300)
        simulation.network.remove_cut(cut)
    elif fault == "stops":
        simulation.stop_peers([4])
        simulation.start_peers([4] if is_healed else [])

    has_holder = is_healed or fault != "stops"
    check_offline_votes(simulation, phones, OFFLINE_VOTERS if has_holder else (), is_healed)


def abort_without_old_holders(is_requested):
    """Return the simulation, the offline voter, the cut of its old holders, and its new cell."""
    simulation, servers, phones = start_fleet(12, 3, holders_per_cell=3)
    voter = phones.pop(1)  # its next cell has no relay, so the polls reach its old holders
    old_holders = simulation.chain.epoch.layout.get_cell(voter).holders
    others = set(servers) - set(old_holders)
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, *phones])
    cut = cut_links(simulation, old_holders, others)
    if is_requested:
        abort_attempt(simulation, min(others))
    submit_votes(simulation, others)
    wait_for_abort(simulation)
    return simulation, voter, cut, simulation.chain.epoch.layout.get_cell(voter)


@pytest.mark.parametrize("is_requested", [False, True])
def test_server_of_another_cell_counts_the_votes_of_the_old_holders(is_requested):
    simulation, voter, cut, cell = abort_without_old_holders(is_requested)
    cut.destinations &= cell.voters

    assert voter in wait_for_participants(simulation, 1)


def test_holders_that_are_three_hops_away_supply_their_vote():
    simulation, voter, cut, cell = abort_without_old_holders(is_requested=False)
    forwarder = max(cut.destinations - cell.voters)
    cut.destinations -= PeerSet.from_indices([forwarder])
    cut_links(simulation, [forwarder], cell.holders)

    assert wait_for_participants(simulation, 1) >= {voter, *cut.destinations}


@pytest.mark.parametrize("forwarder_index", [30, 60])
def test_holders_that_reach_one_peer_of_a_large_fleet_supply_their_vote(forwarder_index):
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

    assert wait_for_participants(simulation, 1) >= {voter, *others}


def test_half_of_the_old_holders_supply_all_votes():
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
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([forwarder])
    remove_lost_servers(simulation, servers[0], holders)

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() == connected | set(voters)


def test_holder_that_has_rolled_back_does_not_hide_the_vote_of_the_other():
    simulation, _, (voter,) = start_fleet(2, 1, outbound_only_count=12)
    node, phones = simulation.nodes[0], range(2, voter)
    snapshot = node.storage.copy_contents()
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, 0])
    node.replace_storage(snapshot)
    cut_links(simulation, [0], [1])
    cut_links(simulation, [1], phones)
    start_peers(simulation, [0])
    submit_votes(simulation, [0, *phones[:4]])
    wait_for_abort(simulation)

    check_offline_votes(simulation, phones, [voter], is_healed=True, round_number=1)


def test_partly_connected_holder_supplies_the_offline_votes():
    simulation, (holder, *servers), _ = start_fleet(3, 0, outbound_only_count=18)
    phones = list(range(7, 21))
    simulation.stop_peers(servers)
    cut_links(simulation, [holder], servers + phones[8:])
    admit_votes(simulation, [holder, 3, 4, 5, 6, *phones[:6]])
    simulation.stop_peers(phones[:6])
    start_peers(simulation, servers)
    submit_votes(simulation, servers + phones[6:])

    assert wait_for_participants(simulation, 1) >= {holder, *servers, *phones}


def start_behind_slow_phone(uplink_kbps, holder, phone_count):
    """Return the simulation, the only phone that reaches `holder`, and the offline voters."""
    omitted, phones = range(holder), range(holder + 1, holder + 1 + phone_count)
    voters = range(phones.stop, phones.stop + len(omitted))
    rates = [uplink_kbps if index in phones else 20_000 for index in range(voters.stop)]
    members = [
        build_member(index, rate, accepts_inbound=index <= holder)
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
    ("uplink_kbps", "holder", "phone_count"), [(32, 4, 6), (64, 4, 6), (32, 8, 11)]
)
def test_votes_behind_a_slow_phone_are_counted(uplink_kbps, holder, phone_count):
    simulation, phone, voters = start_behind_slow_phone(uplink_kbps, holder, phone_count)

    vote_bytes = len(voters) * compute_packed_size(50_000, 15)
    timeout = TIMEOUT_SECONDS + vote_bytes / (125 * uplink_kbps)

    assert simulation.wait_for_round(1, timeout).counted.keys() >= {*range(holder), phone, *voters}
    assert simulation.network.transports[phone].link.sent_bytes < 3 * vote_bytes  # two executors


@pytest.mark.parametrize(
    ("server_count", "holder_count", "phone_count"),
    [
        (5, 3, 4),
        (5, 4, 6),
        (12, 11, 16),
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


@pytest.mark.parametrize("lost_leader_count", [0, 2])
def test_server_that_reaches_only_the_outbound_only_peers_of_a_large_fleet_can_vote(
    lost_leader_count,
):
    """hang-90"""
    simulation, (*holders, omitted), _ = start_fleet(12, 0, MAX_DIALLING_PEER_COUNT + 1)
    outbound_only = list(simulation.nodes)[omitted + 1 :]
    simulation.stop_peers([omitted])
    cut_links(simulation, [omitted], holders)
    run_round(simulation, [*holders, *outbound_only])
    simulation.scheduler.advance_time(30)
    pings, epoch = record_messages(simulation, Ping), simulation.chain.epoch
    simulation.start_peers([omitted])
    other_count = get_status(simulation, 0).progress.quorum - 1
    admit_votes(simulation, outbound_only[:other_count])
    leaders = epoch.layout.get_cell(omitted).list_connected_leaders(epoch.height)
    simulation.stop_peers(leaders[:lost_leader_count])

    submit_votes(simulation, [omitted])

    assert omitted in wait_for_participants(simulation)
    dialling_peers = {sender for sender, destination, _ in pings if destination == omitted}
    assert len(dialling_peers.intersection(outbound_only)) <= 2 * INTERMEDIARY_COUNT


@pytest.mark.parametrize("is_aborted", [False, True])
def test_listed_quorum_of_votes_does_not_wait_for_a_holder_that_cannot_decide(is_aborted):
    """hang-942: no voter asks for an admission. hang-941: an abort opens a tunnel.."""
    simulation, (holder, *omitted), _ = start_fleet(4, 0, 8, straggler_timeout_seconds=20.0)
    outbound_only, chain = list(range(4, 12)), simulation.chain
    simulation.stop_peers(omitted)
    run_round(simulation, [holder, *outbound_only])
    cut_links(simulation, [holder], omitted)
    if is_aborted:
        abort_attempt(simulation, holder)
    admit_votes(simulation, voters := {holder, *outbound_only[:-1]})
    begin_checkpoint(simulation)
    simulation.wait_until(lambda: chain.epoch.ledger.batches, TIMEOUT_SECONDS, "the checkpoint")

    cut_links(simulation, [holder], outbound_only[2:])
    start_peers(simulation, omitted)

    assert wait_for_participants(simulation) == voters
