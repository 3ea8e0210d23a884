"""A server that has measured 128 kbit/s, where the roster says 5,000, does no work for others."""

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import StoreFragments, Upload
from tallynet.protocol.messages.relay import RelayChunk
from tallynet.protocol.placement.delegation import get_delegates
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import admit_votes, record_messages, start_peers, submit_votes

SERVER_COUNT, PEER_COUNT = 14, 40
FAST_LINK, THIN_LINK = LinkClass(1, 5_000, 20_000, 10), LinkClass(1, 128, 20_000, 50)


def start_network_with(thin_peers, probe_count=15_000):
    """By default, votes and labels have 28 KB."""
    members = [build_member(i, 5_000, accepts_inbound=i < SERVER_COUNT) for i in range(PEER_COUNT)]
    links = tuple(THIN_LINK if i in thin_peers else FAST_LINK for i in range(PEER_COUNT))
    genesis = build_genesis(Settings(probe_count=probe_count), members)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links))
    start_peers(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(10)
    return simulation


def find_relay_with_voters():
    epoch = start_network_with(thin_peers=()).chain.epoch
    layout = epoch.layout
    delegates = get_delegates(layout, layout.cells[0], epoch.height).values()
    return next(peer for peer in layout.ranked[: layout.tree.inner_count] if peer in delegates)


def test_votes_and_labels_bypass_an_overstated_delegate_and_relay():
    server = find_relay_with_voters()
    simulation = start_network_with([server])
    chunks = record_messages(simulation, RelayChunk)
    submit_votes(simulation, range(PEER_COUNT))

    final_round = simulation.wait_for_round(1, 12)

    assert len(final_round.counted) == PEER_COUNT
    assert sum(len(chunk.data) for sender, _, chunk in chunks if sender == server) < 30_000
    assert simulation.chain.epoch.registry.members[server].uplink_kbps <= 128


def test_overstated_server_gives_its_own_vote_to_a_delegate():
    server = find_relay_with_voters()
    simulation = start_network_with([server])
    messages = record_messages(simulation, StoreFragments)
    submit_votes(simulation, [server])
    simulation.scheduler.advance_time(5)

    senders = {sender for sender, _, _ in messages}
    assert senders and server not in senders


def test_overstated_server_uploads_no_large_vote_that_a_delegate_may_decline():
    """speedtest-1."""
    simulation = start_network_with(range(SERVER_COUNT), probe_count=50_000)
    simulation.scheduler.advance_time(20)
    uploads = record_messages(simulation, Upload)
    fragments = record_messages(simulation, StoreFragments)
    submit_votes(simulation, [0])
    simulation.scheduler.advance_time(5)

    assert [receiver for _, receiver, _ in uploads if receiver != 0] == []
    assert {sender for sender, _, _ in fragments} == {0}


def test_round_counts_every_vote_if_all_delegates_are_overstated():
    simulation = start_network_with(range(SERVER_COUNT))
    submit_votes(simulation, range(PEER_COUNT))

    assert len(simulation.wait_for_round(1, 300).counted) == PEER_COUNT


def test_rate_that_is_measured_after_the_admission_is_registered_with_that_round():
    simulation = start_network_with(thin_peers=())
    simulation.scheduler.advance_time(10)  # until the first measurements have ended
    voter = PEER_COUNT - 1
    admit_votes(simulation, [voter])
    simulation.network.transports[voter].link.uplink_seconds_per_byte = 8 / 128_000
    process = simulation.nodes[voter].process
    process.peer._meter._schedule_step(0)
    process.request_flush()
    simulation.scheduler.advance_time(8)
    submit_votes(simulation, range(voter))

    simulation.wait_for_round(1, 12)

    assert simulation.chain.epoch.registry.members[voter].uplink_kbps <= 128
