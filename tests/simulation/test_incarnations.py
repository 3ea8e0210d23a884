"""One incarnation of each key counts as fresh, and what no peer can detect."""

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.simulation.violation import ViolationError
from tests.simulation.boot_records import start_with_boot_records
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    get_status,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def finish_round_without(simulation, stopped_peers):
    """Return once only the other peers have round 2, and all are stopped."""
    simulation.stop_peers(stopped_peers)
    run_round(simulation, set(simulation.nodes) - set(stopped_peers))
    simulation.scheduler.advance_time(3)
    simulation.stop_peers(simulation.nodes)


def check_round_stays_final(simulation, peers):
    """The simulator raises `ViolationError` if `peers` take round 2 for open, or decide it."""
    simulation.start_peers(peers)
    submit_votes(simulation, peers)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert {get_status(simulation, peer).state for peer in peers} == {"catching_up"}


@pytest.mark.parametrize(("peer_count", "running_count"), [(3, 2), (4, 3), (5, 4), (7, 5), (10, 6)])
def test_decision_quorum_continues_after_all_of_them_restart(peer_count, running_count):
    simulation = start_with_boot_records(peer_count)
    for _ in range(2):
        simulation.stop_peers(range(peer_count))
        start_peers(simulation, range(running_count))
        run_round(simulation, range(running_count))


def test_next_proposer_names_a_process_that_only_its_predecessor_has_heard():
    simulation = start_network(7)
    epoch = simulation.chain.epoch
    proposer = next(epoch.layout.iterate_proposers(epoch.height))
    simulation.stop_peers([proposer])
    start_peers(simulation, [proposer])
    simulation.scheduler.advance_time(1)
    simulation.cut_off_peers([proposer])
    decision = run_round(simulation, set(range(7)) - {proposer}).decision
    assert dict(decision.incarnations)[proposer] != epoch.incarnations[proposer]


def test_original_does_not_count_as_fresh_once_its_copy_has_taken_over():
    simulation = start_with_boot_records(3)
    node = simulation.nodes[0]
    node.stop_process()
    original, copy = node.storage, node.storage.copy_contents()
    copy.origin = DiskOrigin.RESTORED
    node.replace_storage(copy)
    start_peers(simulation, [0])
    run_round(simulation, range(3))
    simulation.scheduler.advance_time(3)
    finish_round_without(simulation, [2])

    assert original.origin is DiskOrigin.CURRENT  # its own host knows of no later commit
    node.replace_storage(original)
    simulation.invariants._starts.pop(0)  # so its earlier answers are not taken for its own
    check_round_stays_final(simulation, [0, 2])


def roll_back_two_peers(peer_count, origin):
    """The other peers that have round 2 stay down."""
    simulation, uninformed = start_with_boot_records(peer_count), range(4, peer_count)
    backups = {peer: simulation.nodes[peer].storage.copy_contents() for peer in (0, 1)}
    finish_round_without(simulation, uninformed)
    for peer, backup in backups.items():
        backup.origin = origin
        simulation.nodes[peer].replace_storage(backup)
    check_round_stays_final(simulation, [0, 1, *uninformed])


@pytest.mark.parametrize(
    ("peer_count", "origin"),
    [(5, DiskOrigin.RESTORED), (6, DiskOrigin.RESTORED), (5, DiskOrigin.UNVERIFIED)],
)
def test_two_peers_are_rolled_back_while_those_that_remember_are_down(peer_count, origin):
    roll_back_two_peers(peer_count, origin)


def test_simulator_detects_two_rollbacks_of_six_volumes():
    """They look like two reboots, and exceed the bound."""
    with pytest.raises(ViolationError, match="catch_up"):
        roll_back_two_peers(6, DiskOrigin.UNVERIFIED)


def test_all_directories_are_restored_on_other_hosts():
    simulation = start_with_boot_records(3)
    backups = {peer: node.storage.copy_contents() for peer, node in simulation.nodes.items()}
    finish_round_without(simulation, [])
    for peer, backup in backups.items():
        backup.origin = DiskOrigin.RESTORED
        simulation.nodes[peer].replace_storage(backup)
    check_round_stays_final(simulation, range(3))


@pytest.mark.parametrize("peer_count", [4, 5, 6, 7])
def test_machine_snapshot_is_resumed_while_the_peers_that_remember_are_down(peer_count):
    """disk-5. Three peers cannot tolerate this and also the failure of one."""
    simulation = start_with_boot_records(peer_count)
    snapshot = simulation.nodes[0].storage.copy_contents()
    snapshot.origin = DiskOrigin.CURRENT  # the boot record is in the snapshot too
    uninformed = range(get_status(simulation, 0).decision_quorum, peer_count)
    finish_round_without(simulation, uninformed)
    simulation.nodes[0].replace_storage(snapshot)
    # The peer cannot know of its earlier answers, so only the check of its status is waived.
    simulation.invariants._starts.pop(0)
    simulation.invariants._earlier_heights.pop(0)
    check_round_stays_final(simulation, [0, *uninformed])


@pytest.mark.parametrize(("peer_count", "running_count"), [(4, 3), (5, 4), (6, 4), (7, 5), (10, 6)])
@pytest.mark.parametrize("reboots_all", [False, True])
def test_decision_quorum_continues_after_reboots(peer_count, running_count, reboots_all):
    """disk-8"""
    simulation = start_with_boot_records(peer_count)
    rebooted = range(running_count if reboots_all else 1)
    simulation.stop_peers([*rebooted, *range(running_count, peer_count)])
    for peer in rebooted:
        simulation.nodes[peer].storage.origin = DiskOrigin.UNVERIFIED
    start_peers(simulation, rebooted)
    assert len(run_round(simulation, range(running_count)).counted) == running_count
