"""A new server, or one with a new disk, does not stop the next step of maintenance in its round."""

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.boot_records import start_with_boot_records
from tests.simulation.maintenance import replace_disk
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    list_abort_reasons,
    list_checkpoints,
    run_round,
    start_peers,
)


def join_server(simulation):
    index = len(simulation.nodes)
    simulation.add_node(build_member(index)).has_boot_record = True
    start_peers(simulation, [index])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    return index


def move_directories(simulation):
    """Move them in turn, as docs/operations.md says."""
    for index, node in simulation.nodes.items():
        simulation.scheduler.advance_time(3)  # a clean stop fsyncs the last decision
        simulation.stop_peers([index])
        node.storage.origin = DiskOrigin.RESTORED
        start_peers(simulation, [index])
        wait_for_shares(simulation, TIMEOUT_SECONDS)


@pytest.mark.parametrize("peer_count", [3, 7, 10, 30])
def test_servers_are_moved_after_a_disk_replacement(peer_count):
    simulation = start_with_boot_records(peer_count)
    replace_disk(simulation, 0)
    move_directories(simulation)
    run_round(simulation, range(peer_count))


@pytest.mark.parametrize("peer_count", [1, 2, 7, 12])
def test_servers_are_moved_after_a_join(peer_count):
    simulation = start_with_boot_records(peer_count)
    join_server(simulation)
    move_directories(simulation)
    run_round(simulation, range(peer_count + 1))


@pytest.mark.parametrize(
    ("peer_count", "stopped_count"), [(1, 0), (2, 1), (3, 1), (4, 1), (6, 2), (9, 4)]
)
def test_new_server_restarts_while_a_decision_quorum_runs(peer_count, stopped_count):
    simulation = start_with_boot_records(peer_count)
    server = join_server(simulation)
    simulation.stop_peers([*range(stopped_count), server])
    start_peers(simulation, [server])
    run_round(simulation, range(stopped_count, peer_count + 1))


def test_server_that_keeps_losing_its_disk_causes_ever_fewer_checkpoints():
    simulation = start_with_boot_records(10)
    admit_votes(simulation, [1])
    for _ in range(60):
        simulation.wipe_peer(0)
        simulation.start_peers([0])
        simulation.scheduler.advance_time(15)
    assert 1 <= len(list_checkpoints(simulation)) <= 6 and not list_abort_reasons(simulation)
    assert 1 in run_round(simulation, range(2, 10)).counted
