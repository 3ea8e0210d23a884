"""A restore from backups of different ages keeps each tally that the disks can still yield."""

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.blobs import BlobInventoryRequest, ShareChunk, StoreBlob, SumReport
from tallynet.protocol.records.blob import BLOB_HASH_BYTES, WHOLE, hash_blob
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.lost_rounds import poll_tally
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    deliver_message,
    get_status,
    read_tally,
    record_order,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
    submit_recovery,
    submit_votes,
)


def back_up_servers(simulation, servers):
    backups = {peer: simulation.nodes[peer].storage.copy_contents() for peer in servers}
    for backup in backups.values():
        backup.origin = DiskOrigin.RESTORED
    return backups


def wait_for_sum(simulation, is_final=True):
    def is_recorded():
        ledger = simulation.chain.get_ledger(1)
        return ledger.sum and not ledger.batches and ledger.is_final == is_final

    simulation.wait_until(is_recorded, TIMEOUT_SECONDS, "the sum")
    simulation.scheduler.advance_time(5)


def restore_servers(simulation, servers, backups):
    """The others get empty disks. Return a set that gets each peer which lists round 1 as lost."""
    for server in servers:
        if server in backups:
            simulation.nodes[server].replace_storage(backups[server])
        else:
            simulation.wipe_peer(server)
    simulation.start_peers(servers)
    reporters = set()

    def record_reporter(process, *_):
        if 1 in process.peer.requests.list_lost_rounds()[1]:
            reporters.add(process.index)

    simulation.hooks.on_send.append(record_reporter)
    simulation.scheduler.advance_time(30)
    for _ in range(TIMEOUT_SECONDS):
        if all(simulation.nodes[peer].process.peer.is_ready for peer in servers):
            return reporters
        submit_recovery(simulation, servers[0])
        simulation.scheduler.advance_time(1)
    raise AssertionError("the servers are not ready")


def has_votes(simulation, peer):
    heights = range(simulation.chain.finals[1].height + 1)
    return any(simulation.nodes[peer].storage.read_rows(Table.FRAGMENT, h) for h in heights)


def check_tally_is_stored(simulation, servers):
    wait_for_shares(simulation, 2 * TIMEOUT_SECONDS)
    read_tally(simulation, servers[-1], 1)
    simulation.wait_until(
        lambda: not any(has_votes(simulation, peer) for peer in servers), TIMEOUT_SECONDS, "erasure"
    )
    check_redundancy(simulation)
    read_tally(simulation, servers[0], 1)


def start_servers(server_count, outbound_count=0, seed=0, **settings):
    indices = range(server_count + outbound_count)
    members = [build_member(index, accepts_inbound=index < server_count) for index in indices]
    simulation = start_network(members, FIXED_RATES, seed, straggler_timeout_seconds=20, **settings)
    return simulation, list(range(server_count)), list(indices)


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize(
    ("server_count", "outbound_count", "newer_count"), [(8, 0, 1), (8, 3, 0), (3, 6, 0), (40, 0, 1)]
)
def test_votes_of_older_backups_replace_a_recorded_sum_that_is_lost(
    server_count, outbound_count, newer_count, has_checkpoint
):
    """leads-1. A newer backup or an outbound-only peer has the decision that records the sum."""
    simulation, servers, peers = start_servers(server_count, outbound_count)
    admit_votes(simulation, peers[1:3])
    if has_checkpoint:
        request_checkpoint(simulation)
    admit_votes(simulation, peers[3:])
    simulation.scheduler.advance_time(3)
    backups = back_up_servers(simulation, servers)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    wait_for_sum(simulation)
    backups |= back_up_servers(simulation, servers[:newer_count])

    reporters = restore_servers(simulation, servers, backups)

    check_tally_is_stored(simulation, servers)
    assert not reporters


@pytest.mark.parametrize(("server_count", "backup_count"), [(7, 1), (7, 2), (12, 3)])
def test_unrecorded_sum_of_a_backup_replaces_votes_that_are_lost(server_count, backup_count):
    """leads-2."""
    simulation, servers, _ = start_servers(server_count)
    run_round(simulation, servers)
    simulation.scheduler.advance_time(15)
    assert simulation.chain.get_ledger(1).sum is None
    backups = back_up_servers(simulation, servers[-backup_count:])

    reporters = restore_servers(simulation, servers, backups)

    check_tally_is_stored(simulation, servers)
    assert not reporters


def test_tally_is_lost_if_neither_its_sum_nor_its_votes_suffice():
    simulation, servers, _ = start_servers(12)
    admit_votes(simulation, servers[1:])
    backups = back_up_servers(simulation, [1])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    wait_for_sum(simulation)
    backups |= back_up_servers(simulation, [0])
    backups[0].destroy_rows([k for k in backups[0].list_keys() if is_whole_part(simulation, k)])

    restore_servers(simulation, servers, backups)

    wait_for_shares(simulation, 2 * TIMEOUT_SECONDS)
    assert poll_tally(simulation, 5, 10) == (None, True)
    height = simulation.chain.epoch.height
    simulation.scheduler.advance_time(300)
    assert simulation.chain.epoch.height == height


def is_whole_part(simulation, key):
    is_manifest = key.name.startswith(simulation.chain.get_ledger(1).sum.manifest_hash)
    return key.table is Table.BLOB and key.name[BLOB_HASH_BYTES:] == WHOLE and not is_manifest


def test_only_a_restored_server_checks_a_sum_before_it_erases():
    simulation, servers, _ = start_servers(8)
    counts = count_sent_messages(simulation)
    admit_votes(simulation, servers[1:])
    backups = back_up_servers(simulation, [7])
    simulation.stop_peers([6])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    wait_for_sum(simulation)
    start_peers(simulation, [6])
    simulation.scheduler.advance_time(1)
    assert not (has_votes(simulation, 6) or counts[BlobInventoryRequest] or counts[SumReport])

    restore_servers(simulation, [7], backups)

    assert counts[BlobInventoryRequest] and not has_votes(simulation, 7)
    assert not any(decision.voided_sums for decision in simulation.chain.decisions)


def list_superseded_blobs(simulation):
    """Return the peers and names of the rows of round 1 that are no part of its final sum."""
    manifest_hash = simulation.chain.get_ledger(1).sum.manifest_hash
    encoded = simulation.nodes[0].storage.read_row(Key(Table.BLOB, 1, manifest_hash + WHOLE))
    kept = {manifest_hash, *decode_value(encoded, Manifest).list_blob_hashes()}
    return [
        (peer, name)
        for peer, node in simulation.nodes.items()
        for name in node.storage.read_rows(Table.BLOB, 1)
        if name[:BLOB_HASH_BYTES] not in kept
    ]


def fold_open_round(simulation, server):
    """The return of a holder without a proven disk has the votes so far summed."""
    simulation.stop_peers([server])
    simulation.nodes[server].storage.origin = DiskOrigin.UNVERIFIED
    start_peers(simulation, [server])
    wait_for_shares(simulation, 2 * TIMEOUT_SECONDS)
    wait_for_sum(simulation, is_final=False)


def find_last_erased_round(simulation, peer):
    requests = simulation.nodes[peer].process.peer.requests
    return requests.find_last_erased_round(simulation.chain.finals[1].height)


def test_sum_of_one_vote_is_erased_if_the_final_adds_no_vote():
    """core-3."""
    simulation = start_network(
        6, FIXED_RATES, target_participation_percent=100, target_timeout_seconds=300
    )
    admit_votes(simulation, [0])
    fold_open_round(simulation, 5)
    admit_votes(simulation, [1, 2, 3])
    fold_open_round(simulation, 5)
    assert list_superseded_blobs(simulation)

    def check_erased_round(process, *_):
        if 1 in simulation.chain.finals and find_last_erased_round(simulation, process.index):
            assert process.index not in dict(list_superseded_blobs(simulation))

    simulation.hooks.on_send.append(check_erased_round)
    simulation.wait_for_round(1, 600)
    simulation.scheduler.advance_time(10)

    assert not list_superseded_blobs(simulation)
    assert all(find_last_erased_round(simulation, peer) == 1 for peer in range(6))


def test_every_peer_reports_the_erasure_of_a_round_with_a_checkpoint_once_it_has_its_sum():
    simulation, _, peers = start_servers(3, 2)
    admit_votes(simulation, [0])
    request_checkpoint(simulation)
    run_round(simulation, peers)
    assert not any(find_last_erased_round(simulation, peer) for peer in peers)
    wait_for_sum(simulation)
    assert all(find_last_erased_round(simulation, peer) == 1 for peer in peers)


def test_share_that_arrives_after_the_erasure_is_erased_also_by_a_server_that_is_no_keeper():
    simulation, servers, _ = start_servers(100)
    admit_votes(simulation, [0])
    request_checkpoint(simulation)
    run_round(simulation, servers)
    wait_for_sum(simulation)
    keepers = simulation.chain.get_keeper_shares()
    other = next(peer for peer in servers if peer not in keepers)

    chunk, height = ShareChunk(WHOLE, 3, 0, b"sum"), simulation.chain.epoch.height
    for peer in (other, min(keepers)):
        deliver_message(simulation, 1, peer, StoreBlob(height, 1, hash_blob(b"sum"), chunk))
    simulation.scheduler.advance_time(10)

    key = Key(Table.BLOB, 1, hash_blob(b"sum") + WHOLE)
    assert not any(node.storage.read_row(key) for node in simulation.nodes.values())


def restore_older_backups_of_a_folded_round(has_earlier_sum, is_final):
    """Only server 0 has the last sum of the open round. Return the simulation and the voters."""
    simulation = start_network(
        8, FIXED_RATES, target_participation_percent=100, target_timeout_seconds=900
    )
    servers, voters = list(range(8)), list(range(1, 7))
    admit_votes(simulation, voters[:2])
    if has_earlier_sum:
        fold_open_round(simulation, 7)
    admit_votes(simulation, voters[2:])
    simulation.scheduler.advance_time(3)
    backups = back_up_servers(simulation, servers[1:])
    fold_open_round(simulation, 7)
    if is_final:
        simulation.wait_for_round(1, 1000)
        simulation.scheduler.advance_time(5)
    backups |= back_up_servers(simulation, [0])
    for backup in backups.values():  # as if they were phones, no voter sends its vote again
        backup.destroy_rows([key for key in backup.list_keys() if key.table is Table.VOTE])
    restore_servers(simulation, servers, backups)
    return simulation, voters


@pytest.mark.parametrize("has_earlier_sum", [False, True])
def test_votes_of_older_backups_replace_a_lost_sum_from_before_the_final(has_earlier_sum):
    simulation, _ = restore_older_backups_of_a_folded_round(has_earlier_sum, is_final=True)
    check_tally_is_stored(simulation, list(range(8)))


@pytest.mark.parametrize("has_earlier_sum", [False, True])
def test_open_round_counts_the_votes_of_older_backups_in_place_of_its_lost_sum(has_earlier_sum):
    simulation, voters = restore_older_backups_of_a_folded_round(has_earlier_sum, is_final=False)
    submit_votes(simulation, [0, 7])
    assert set(voters) <= set(simulation.wait_for_round(1, 1500).counted)


def test_keepers_of_cluster_version_7_keep_the_votes_until_the_upgrade():
    simulation = start_network(8, FIXED_RATES, straggler_timeout_seconds=20, cluster_version=7)
    servers, counts = list(range(8)), count_sent_messages(simulation)
    admit_votes(simulation, servers[1:])
    simulation.scheduler.advance_time(3)
    backups = back_up_servers(simulation, servers[1:])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    wait_for_sum(simulation)
    restore_servers(simulation, servers, backups | back_up_servers(simulation, [0]))
    simulation.scheduler.advance_time(60)
    assert not (counts[BlobInventoryRequest] or counts[SumReport])

    record_order(simulation, cluster_version=8)
    while simulation.chain.epoch.settings.cluster_version < 8:
        run_round(simulation, servers)
    simulation.scheduler.advance_time(30)

    check_tally_is_stored(simulation, servers)


def test_voided_sum_is_restored_from_its_remaining_blobs_and_a_later_backup():
    """The votes do not suffice, and the first restore lacks one blob on every server."""
    simulation, servers, _ = start_servers(12)
    admit_votes(simulation, servers[1:])
    simulation.scheduler.advance_time(3)
    old_backups = back_up_servers(simulation, servers[:1])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    wait_for_sum(simulation)
    backups = back_up_servers(simulation, servers) | old_backups
    manifest_hash, removed_rows = simulation.chain.get_ledger(1).sum.manifest_hash, {}
    blob_hash = min(
        name[:BLOB_HASH_BYTES]
        for name in backups[1].list_names(Table.BLOB, 1)
        if not name.startswith(manifest_hash)
    )
    for server, backup in backups.items():
        backup.destroy_rows([Key(Table.VOTE, 1)])
        rows = backup.read_rows(Table.BLOB, 1).items()
        removed_rows[server] = {
            Key(Table.BLOB, 1, n): r for n, r in rows if n.startswith(blob_hash)
        }
        backup.destroy_rows(list(removed_rows[server]))
    restore_servers(simulation, servers, backups)
    assert poll_tally(simulation, servers[0], 120)[1]
    assert any(decision.voided_sums for decision in simulation.chain.decisions)

    for server in servers:
        simulation.nodes[server].stop_process()
        simulation.nodes[server].storage.apply_batch(WriteBatch(removed_rows[server], {}))
        start_peers(simulation, [server])

    simulation.wait_until(lambda: simulation.chain.get_ledger(1).sum, 600, "the restored sum")
    check_tally_is_stored(simulation, servers)


@pytest.mark.parametrize("fault", ["stop", "cut"])
@pytest.mark.parametrize(
    ("server_count", "outbound_count", "absent_count"), [(3, 9, 1), (8, 22, 2)]
)
def test_absent_server_keeps_its_votes_if_the_sum_is_lost_with_the_other_disks(
    server_count, outbound_count, absent_count, fault
):
    """The loss is a tolerated one, and the outbound-only peers have the decision of the sum."""
    simulation, servers, peers = start_servers(server_count, outbound_count)
    status = get_status(simulation, 0)
    absent = [p for p in servers if p not in (status.proposer, status.cell_leader)][:absent_count]
    run_round(simulation, peers)
    simulation.scheduler.advance_time(1.5)  # the decision is fsynced, and the fold has not begun
    (simulation.stop_peers if fault == "stop" else simulation.cut_off_peers)(absent)
    wait_for_sum(simulation)
    lost = sorted(set(servers) - set(absent))
    for server in lost:
        simulation.wipe_peer(server)

    simulation.network.cuts.clear()
    simulation.start_peers(servers)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    check_tally_is_stored(simulation, servers)


@pytest.mark.parametrize("version", [7, 8])
def test_server_that_is_no_longer_a_keeper_keeps_the_last_votes(version):
    """retest-41, and keepers-2 at cluster version 7, which voids no sum before the upgrade."""
    simulation, servers, peers = start_servers(8, 9, cluster_version=version)
    status = get_status(simulation, 0)
    absent = [p for p in servers if p not in (status.proposer, status.cell_leader)][:3]
    run_round(simulation, peers)
    simulation.scheduler.advance_time(1.5)
    simulation.stop_peers(absent)
    for _ in range(2):
        run_round(simulation, sorted(set(peers) - set(absent)))
        simulation.scheduler.advance_time(660)
    wait_for_sum(simulation)
    for server in sorted(set(servers) - set(absent)):
        simulation.wipe_peer(server)

    simulation.start_peers(servers)
    simulation.scheduler.advance_time(3 * TIMEOUT_SECONDS)
    if version == 7:
        assert all(has_votes(simulation, server) for server in absent)
        return

    read_tally(simulation, absent[0], 1)  # only the lost disks had the later rounds
    assert 1 not in simulation.nodes[absent[0]].process.peer.requests.list_lost_rounds()[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="keepers-3: only servers store it")
def test_tally_survives_the_loss_of_every_server_that_was_reachable():
    """The loss takes 30% of the 17 peers, and 5 of the 8 servers."""
    simulation, servers, peers = start_servers(8, 9)
    simulation.stop_peers(absent := servers[5:])
    run_round(simulation, sorted(set(peers) - set(absent)))
    wait_for_sum(simulation)
    for server in servers[:5]:
        simulation.wipe_peer(server)

    simulation.start_peers(servers)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    tally, is_lost = poll_tally(simulation, absent[0], 60)
    assert tally is not None and not is_lost


@pytest.mark.parametrize("absence_seconds", [0, 660])
@pytest.mark.parametrize(
    ("server_count", "outbound_count", "absent_count"), [(8, 14, 3), (3, 9, 1)]
)
def test_voters_restore_the_tallies_of_an_outage_if_no_lost_server_has_voted(
    server_count, outbound_count, absent_count, absence_seconds
):
    """keepers-3. The loss is a tolerated one, and takes every server that was reachable."""
    simulation, servers, peers = start_servers(server_count, outbound_count)
    simulation.stop_peers(servers[-absent_count:])
    for _ in range(3):
        run_round(simulation, peers[server_count:])
        simulation.scheduler.advance_time(absence_seconds)
    simulation.wait_until(
        lambda: simulation.chain.get_ledger(3).sum, TIMEOUT_SECONDS, "the last sum"
    )
    for server in servers[:-absent_count]:
        simulation.wipe_peer(server)

    simulation.start_peers(servers)
    simulation.scheduler.advance_time(2 * TIMEOUT_SECONDS)

    check_tally_is_stored(simulation, servers)
    simulation.stop_peers(peers[-2:])
    for round_number in (1, 2, 3):
        read_tally(simulation, servers[0], round_number)


def test_restored_server_of_a_large_fleet_erases_at_cluster_version_7_without_a_share():
    """retest6-1."""
    simulation, servers, _ = start_servers(34, cluster_version=7)
    admit_votes(simulation, servers[1:])
    simulation.scheduler.advance_time(3)
    backups = back_up_servers(simulation, servers)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    wait_for_sum(simulation)
    server = min(set(servers) - simulation.chain.get_keeper_shares().keys())
    assert backups[server].read_rows(Table.FRAGMENT, simulation.chain.finals[1].height)

    simulation.nodes[server].replace_storage(backups[server])
    start_peers(simulation, [server])

    simulation.wait_until(lambda: not has_votes(simulation, server), TIMEOUT_SECONDS, "erasure")
