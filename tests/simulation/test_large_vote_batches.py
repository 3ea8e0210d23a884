"""In a burst of large votes, fast delegates send each holder one frame for several votes."""

from collections import Counter
from dataclasses import replace

import pytest

from tallynet.protocol.environment.outbox import PeerOutbox
from tallynet.protocol.messages.dispersal import StoreFragments, Upload, UploadPart
from tallynet.protocol.placement.delegation import get_delegates
from tallynet.protocol.versions import VERSION_8
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    record_messages,
    run_round,
    start_network,
    submit_votes,
)

THIN, MEDIUM, FAST = 256, 1_000, 5_000
MOBILE_RATES = ([THIN] * 2 + [MEDIUM] * 5 + [FAST] * 3) * 4
HEIGHT, SLICE_BYTES = 2, 2_000


def start_cell(rates, probe_count=16_000, **settings):
    """The votes are incompressible, and have 15 bits for each probe."""
    members = [build_member(index, rate) for index, rate in enumerate(rates)]
    settings |= {"probe_count": probe_count, "class_count": 32_000}
    simulation = start_network(members, FIXED_RATES, **settings)
    (cell,) = simulation.chain.epoch.layout.cells
    return simulation, cell


def get_large_delegates(simulation, cell):
    return get_delegates(simulation.chain.epoch.layout, cell, HEIGHT, SLICE_BYTES)


def list_peers(rates, *selected_rates):
    return [peer for peer, rate in enumerate(rates) if rate in selected_rates]


def test_only_fast_holders_send_fragments_and_one_frame_to_each_holder():
    simulation, _ = start_cell(MOBILE_RATES)
    frames = record_messages(simulation, StoreFragments)

    admit_votes(simulation, list_peers(MOBILE_RATES, MEDIUM, FAST))

    counts = Counter((sender, holder) for sender, holder, _ in frames)
    assert {MOBILE_RATES[sender] for sender, _ in counts} == {FAST}
    assert set(counts.values()) == {1}


def test_batch_waits_for_no_voter_beyond_the_upload_time_of_the_slowest():
    simulation, cell = start_cell(MOBILE_RATES)
    delegate = get_large_delegates(simulation, cell)[list_peers(MOBILE_RATES, MEDIUM)[0]]
    frames = record_messages(simulation, StoreFragments)
    submit_votes(simulation, [delegate])

    simulation.scheduler.advance_time(0.3)
    assert not frames
    simulation.scheduler.advance_time(16_000 * 15 / 1000 / THIN - 0.3)
    assert len(frames) == len(cell.holders) - 1


def test_thin_voters_have_different_delegates():
    rates = MOBILE_RATES * 3
    simulation, cell = start_cell(rates, probe_count=100)
    delegates = get_large_delegates(simulation, cell)

    voters = list_peers(rates, THIN)
    assert len({delegates[voter] for voter in voters}) == len(voters)


def test_only_thin_voters_connect_before_the_warm_up(monkeypatch):
    connections = set()
    monkeypatch.setattr(
        PeerOutbox, "open_connection", lambda self, peer: connections.add((self._own_index, peer))
    )
    members = [build_member(index, rate) for index, rate in enumerate(MOBILE_RATES)]
    simulation = start_network(members, replace(FIXED_RATES, warm_up_delay_seconds=5))

    delegates = get_large_delegates(simulation, simulation.chain.epoch.layout.cells[0])
    assert connections == {(voter, delegates[voter]) for voter in list_peers(MOBILE_RATES, THIN)}


def test_relays_get_fewer_large_votes_than_the_other_delegates():
    simulation, cell = start_cell(MOBILE_RATES * 3, probe_count=100)
    layout = simulation.chain.epoch.layout
    counts = {True: [], False: []}
    for peer, count in Counter(get_large_delegates(simulation, cell).values()).items():
        counts[bool(layout.tree.get_child_nodes(layout.get_node(peer)))].append(count)

    assert max(counts[True]) + 2 <= min(counts[False])


def test_voters_disperse_their_own_votes_if_a_delegate_would_finish_later():
    rates = [FAST] * 4 + [MEDIUM] * 36
    simulation, _ = start_cell(rates)
    uploads = record_messages(simulation, Upload)

    admit_votes(simulation, range(len(rates)))

    assert set(Counter(delegate for _, delegate, _ in uploads).values()) == {1}


@pytest.mark.parametrize("settings", [{"probe_count": 70_000}, {"cluster_version": VERSION_8 - 1}])
def test_no_medium_voter_uploads_a_vote_that_its_delegate_would_not_batch(settings):
    simulation, _ = start_cell(MOBILE_RATES[:20], **settings)
    uploads = record_messages(simulation, Upload)
    parts = record_messages(simulation, UploadPart)

    admit_votes(simulation, range(20))

    assert {MOBILE_RATES[voter] for voter, _, _ in uploads + parts} == {THIN}


def test_delegate_that_has_measured_a_slow_link_returns_the_votes_to_their_voters():
    simulation, cell = start_cell(MOBILE_RATES)
    delegates = get_large_delegates(simulation, cell)
    ((delegate, _),) = Counter(delegates.values()).most_common(1)
    voters = [v for v in list_peers(MOBILE_RATES, MEDIUM) if delegates[v] == delegate]
    simulation.nodes[delegate].process.peer._detector.delays.record_uplink(
        MEDIUM, is_overstated=False
    )
    frames = record_messages(simulation, StoreFragments)

    admit_votes(simulation, voters)

    assert {sender for sender, _, _ in frames} == set(voters) != set()


@pytest.mark.parametrize("is_silent", [False, True])
def test_voters_of_a_lost_delegate_are_counted(is_silent):
    simulation, cell = start_cell(MOBILE_RATES)
    ((delegate, _),) = Counter(get_large_delegates(simulation, cell).values()).most_common(1)
    (simulation.cut_off_peers if is_silent else simulation.stop_peers)([delegate])
    voters = [peer for peer in range(len(MOBILE_RATES)) if peer != delegate]

    assert sorted(run_round(simulation, voters).counted) == voters
