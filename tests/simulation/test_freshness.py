"""How a new process proves that it has the newest decision, and what that costs the fleet."""

from collections import Counter

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.interface import Table
from tallynet.protocol.messages.history import FreshnessReply, FreshnessRequest
from tallynet.protocol.messages.relay import RelayReply
from tallynet.simulation.network import Cut
from tests.simulation.support import (
    FIXED_RATES,
    get_status,
    list_abort_reasons,
    list_checkpoints,
    run_round,
    start_network,
    start_peers,
)


def find_peer_without_role(simulation):
    return simulation.chain.epoch.layout.ranked[-1]


def restart_peers(simulation, peers):
    simulation.stop_peers(peers)
    start_peers(simulation, peers)


def test_restart_writes_to_no_acceptor():
    simulation = start_network(12, FIXED_RATES)
    tables = []
    simulation.hooks.on_write.append(lambda _, batch: tables.extend(k.table for k in batch.rows))

    restart_peers(simulation, [find_peer_without_role(simulation)])
    simulation.scheduler.advance_time(10)

    assert Table.ACCEPTOR not in tables


def test_requests_are_merged_at_each_level():
    simulation = start_network(64, FIXED_RATES, holders_per_cell=8, merge_radix=2)
    status = get_status(simulation, 0)
    senders = Counter()

    def count_requests(process, sender, frame):
        requests = (item for item in frame if isinstance(item, FreshnessRequest))
        senders.update(sender for item in requests if item.level == 3)

    simulation.hooks.on_receive.append(count_requests)
    layout = simulation.chain.epoch.layout
    restart_peers(simulation, [peer for cell in layout.cells for peer in cell.holders[-5:]])

    assert get_status(simulation, 0).proposer == status.proposer
    assert 1 <= len(senders) <= 2  # 40 processes, 8 cell leaders, 4 and 2 forwarders
    assert senders.total() <= 10


@pytest.mark.parametrize("message_type", [RelayReply, FreshnessReply])
def test_replayed_answers_confirm_no_later_process(message_type):
    simulation = start_network(5, FIXED_RATES)
    peer, frames = find_peer_without_role(simulation), []

    def record_frame(process, sender, frame):
        frames.append((process.index, sender, [m for m in frame if type(m) is message_type]))

    simulation.hooks.on_receive.append(record_frame)
    restart_peers(simulation, [peer])
    simulation.hooks.on_receive.remove(record_frame)
    simulation.network.lost_types.add(RelayReply)
    simulation.stop_peers([peer])
    simulation.start_peers([peer])
    simulation.scheduler.advance_time(3)
    assert any(frame for *_, frame in frames)
    for destination, sender, frame in frames:
        simulation.nodes[destination].process.receive_frame(sender, frame)
    simulation.scheduler.advance_time(3)

    assert get_status(simulation, peer).state == "catching_up"


def test_backup_confirms_a_process_if_the_proposer_reaches_no_quorum():
    simulation = start_network(20, FIXED_RATES)
    peer, status = find_peer_without_role(simulation), get_status(simulation, 0)
    others = simulation.registered - PeerSet.from_indices([status.proposer, status.cell_leader])
    layout = simulation.chain.epoch.layout
    simulation.network.cuts.append(Cut(PeerSet.from_indices([status.proposer]), others))
    assert peer not in (status.proposer, status.cell_leader) and len(layout.cells) == 1

    restart_peers(simulation, [peer])


@pytest.mark.parametrize("seed", range(4))
def test_attempt_is_renewed_once_a_fifth_of_the_peers_are_wiped(seed):
    simulation = start_network(30, FIXED_RATES, seed)
    run_round(simulation, range(30))
    wiped_peers = simulation.random.sample(range(30), 6)
    for peer in wiped_peers:
        simulation.wipe_peer(peer)
    for peer in wiped_peers:
        simulation.start_peers([peer])
        simulation.scheduler.advance_time(simulation.random.random())
    simulation.scheduler.advance_time(60)

    assert (len(list_checkpoints(simulation)), list_abort_reasons(simulation)) == (1, [])
