"""Votes whose parity is that of the whole vote's encoding, where holders are scarce."""

import numpy as np
import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.simulation.scenario import build_member
from tallynet.tally.envelope import split_envelope
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    list_abort_reasons,
    run_round,
    start_network,
    submit_votes,
)

PEER_COUNT, PROBE_COUNT, CLASS_COUNT = 50, 2_000, 500
CONTEXTS = np.random.default_rng(0).integers(60, size=PROBE_COUNT)


def start_second_round(server_count, cluster_version):
    members = [build_member(i, accepts_inbound=i < server_count) for i in range(PEER_COUNT)]
    simulation = start_network(
        members,
        FIXED_RATES,
        probe_count=PROBE_COUNT,
        class_count=CLASS_COUNT,
        cluster_version=cluster_version,
    )
    for peer, client in simulation.clients.items():
        words = np.random.default_rng(peer).integers(CLASS_COUNT, size=60, dtype=np.int32)
        client.set_vector(1, CONTEXTS.astype(np.int32))
        client.set_vector(2, words[CONTEXTS])
    run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(5)
    return simulation


@pytest.mark.parametrize(
    ("server_count", "cluster_version", "slice_count"), [(20, 8, 4), (16, 8, 3), (16, 7, 4)]
)
@pytest.mark.parametrize("loses_all_slices", [False, True])
def test_vote_is_rebuilt_without_its_voter_and_delegate(
    server_count, cluster_version, slice_count, loses_all_slices
):
    simulation = start_second_round(server_count, cluster_version)
    lost_slice_count = slice_count if loses_all_slices else 1
    (cell,) = simulation.chain.epoch.layout.cells
    assert cell.slice_count == slice_count
    voter, last_voter = cell.other_voters[-2:]
    senders, shards = set(), []

    def record_fragments(process, _, frame):
        for message in frame:
            for item in message.fragments if type(message) is StoreFragments else ():
                if item.voter == voter and item.fragment_index < cell.slice_count:
                    senders.add(process.index)
                    shards.append(split_envelope(item.data)[1])

    simulation.hooks.on_send.append(record_fragments)
    admit_votes(simulation, set(range(PEER_COUNT)) - {last_voter})
    assert shards
    assert all(shards)
    simulation.stop_peers({voter, *senders, *cell.holders[:lost_slice_count]})
    submit_votes(simulation, [last_voter])

    assert len(simulation.wait_for_round(2, TIMEOUT_SECONDS).counted) == PEER_COUNT
    assert simulation.count_marks()[Mark.VOTE_REBUILT]
    assert not list_abort_reasons(simulation)
