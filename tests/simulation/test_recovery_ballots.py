"""leads-4: the ballots of peers without a quorum do not starve the operator's recovery."""

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.environment.marks import Mark
from tests.simulation.support import FIXED_RATES, run_round, start_network, submit_recovery

SERVERS, RESTORED = range(7), range(3)


def restore_accepted_round(seed):
    """Three backups have round 2 only as an accepted proposal. The other disks are empty."""
    simulation, backups = start_network(len(SERVERS), FIXED_RATES, seed=seed), {}
    run_round(simulation, SERVERS)
    simulation.scheduler.advance_time(5)

    def back_up_disk(process, _):
        if process.index in RESTORED and process.peer.last_decided_round < 2:
            backups[process.index] = process.node.storage.copy_contents()

    simulation.hooks.on_sync.append(back_up_disk)
    run_round(simulation, SERVERS)
    simulation.hooks.on_sync.remove(back_up_disk)
    simulation.stop_peers(SERVERS)
    for index in SERVERS:
        simulation.wipe_peer(index)
    for index, storage in backups.items():
        storage.origin = DiskOrigin.RESTORED
        storage.lost_height = simulation.nodes[index].storage.lost_height
        simulation.nodes[index].replace_storage(storage)
    simulation.chain.is_decision_quorum = lambda *_: True  # a recovery has none
    simulation.start_peers(SERVERS)
    return simulation


@pytest.mark.parametrize("stall_seconds", [0, 3])
@pytest.mark.parametrize("server", RESTORED)
def test_recovery_adopts_the_round_although_another_proposer_polls(server, stall_seconds):
    """With a slow disk, each phase lasts longer than the other proposer's interval of polls."""
    simulation = restore_accepted_round(seed=server)
    simulation.scheduler.advance_time(10)
    peer, slow_node = simulation.nodes[server].process.peer, simulation.nodes[SERVERS[-1]]

    def stall_disk(process, _):
        if process.node is slow_node:
            slow_node.disk_stall_end_time = simulation.scheduler.now + stall_seconds

    simulation.hooks.on_sync.append(stall_disk)
    for _ in range(120):
        if peer.last_decided_round < 2:
            submit_recovery(simulation, server)
            simulation.scheduler.advance_time(0.5)

    assert peer.last_decided_round == 2
    assert peer.marks[Mark.PROPOSER_PREEMPTED] <= 2
