"""A recorded sum replaces its votes, and takes over their repair, redundancy and handover."""

import random

import pytest

from tallynet.protocol.chain import vote_erasure
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.genesis import Removal
from tallynet.protocol.interface import Key, Table, VoteState
from tallynet.protocol.messages.blobs import BlobReply, BlobRequest
from tallynet.protocol.messages.tallying import RestoreRequest
from tallynet.protocol.placement.keepers import MAX_WHOLE_COPY_COUNT
from tallynet.protocol.records import manifest as manifests
from tallynet.protocol.records.blob import WHOLE
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tallynet.simulation.stored_sums import read_blob_indices
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    join_peers,
    list_abort_reasons,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

ROUNDS = range(1, 4)
DETECTION_SECONDS = 60  # a new heartbeat root, and its timeout


@pytest.fixture(autouse=True)
def shrink_parts(monkeypatch):
    monkeypatch.setattr(manifests, "MAX_PART_ENTRY_COUNT", 8)


def wait_for_sums(simulation):
    def are_recorded():
        rounds = range(1, simulation.last_final_round + 1)
        return not any(simulation.chain.get_ledger(number).batches for number in rounds)

    simulation.wait_until(are_recorded, 2 * TIMEOUT_SECONDS, "the sums")
    simulation.wait_for_catch_up(list_running_peers(simulation), TIMEOUT_SECONDS)
    simulation.scheduler.advance_time(3)  # until the decision is fsynced


def start_with_sums(server_count, phone_count=0, members=None, **settings):
    indices = range(server_count + phone_count)
    members = members or [build_member(i, accepts_inbound=i < server_count) for i in indices]
    simulation = start_network(members, FIXED_RATES, **settings)
    for _ in ROUNDS:
        run_round(simulation, indices)
    wait_for_sums(simulation)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    return simulation


def read_tallies(simulation, peer):
    for round_number in ROUNDS:
        read_tally(simulation, peer, round_number)


def list_peers_with_rows(simulation, table):
    return [peer for peer, node in simulation.nodes.items() if node.storage.tables[table]]


def list_missing_rounds(simulation):
    return {get_status(simulation, p).first_missing_round for p in list_running_peers(simulation)}


def replace_disk(simulation, peer, backup=None):
    if backup is None:
        simulation.wipe_peer(peer)
    else:
        simulation.nodes[peer].replace_storage(backup)
    simulation.start_peers([peer])
    simulation.wait_until(
        lambda: get_status(simulation, peer).first_missing_round is None, TIMEOUT_SECONDS, "repair"
    )


def destroy_rows(simulation, peers, is_selected):
    for peer in peers:
        simulation.nodes[peer].stop_process()
        storage = simulation.nodes[peer].storage
        storage.destroy_rows(list(filter(is_selected, storage.list_keys())))
    start_peers(simulation, peers)


def submit_removals(simulation, submitter, peers, is_loss_confirmed=False):
    flags = {"is_loss_confirmed": is_loss_confirmed, "allows_single_server": True}
    signed = [simulation.sign_change(Removal(peer, **flags)) for peer in peers]
    process = simulation.nodes[submitter].process
    process.call_peer(process.peer.requests.submit_removals, signed)
    process.request_flush()


def wait_for_removal(simulation, peers):
    simulation.wait_until(
        lambda: not set(peers).intersection(simulation.registered), TIMEOUT_SECONDS, "the removal"
    )
    simulation.stop_peers(peers)
    simulation.wait_for_catch_up(list_running_peers(simulation), TIMEOUT_SECONDS)


# Erasure


@pytest.mark.parametrize("holders_per_cell", [96, 4])
def test_votes_are_erased_from_every_disk_once_their_holder_has_the_decision(holders_per_cell):
    simulation = start_network(12, FIXED_RATES, holders_per_cell=holders_per_cell)
    run_round(simulation, range(12))
    simulation.stop_peers([0])
    wait_for_sums(simulation)
    assert list_peers_with_rows(simulation, Table.FRAGMENT) == [0]

    start_peers(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    read_tally(simulation, 0, 1)
    simulation.scheduler.advance_time(60)
    assert not list_peers_with_rows(simulation, Table.FRAGMENT)


def test_delegates_forget_the_votes_of_a_final_round():
    members = [build_member(i, 64 if i >= 5 else 8000, accepts_inbound=i < 5) for i in range(8)]
    simulation = start_network(members, FIXED_RATES, probe_count=2000)

    def count_bases():
        return sum(len(process.peer._bases._bases) for process in simulation.list_processes())

    run_round(simulation, range(8))
    wait_for_sums(simulation)
    assert count_bases()  # the checkpoint has left them for the next round
    simulation.scheduler.advance_time(DEFAULT_TIMING.submission_lifetime_seconds)
    assert not count_bases()


@pytest.mark.parametrize("server_count", [5, 12])
def test_sum_is_not_recorded_on_the_receipts_of_replaced_disks(server_count):
    simulation = start_network(server_count, FIXED_RATES)
    run_round(simulation, range(server_count))
    simulation.scheduler.advance_time(0.5)
    backups = {peer: node.storage.copy_contents() for peer, node in simulation.nodes.items()}
    simulation.scheduler.advance_time(5)
    assert len(list_peers_with_rows(simulation, Table.BLOB)) == server_count
    proposer = get_status(simulation, 0).proposer
    for peer in backups.keys() - {proposer}:
        replace_disk(simulation, peer, backups[peer])

    simulation.network.lost_types = {BlobReply}  # no repair hides what the decision has recorded
    wait_for_sums(simulation)
    stored = simulation.chain.get_ledger(1).sum
    assert read_blob_indices(simulation, stored, backups.keys() - {proposer})


def test_voter_without_its_disk_learns_its_vote_after_all_holders_are_replaced():
    simulation = start_with_sums(3, 4)
    vote, _ = simulation.clients[6].votes[2]
    join_peers(simulation, 3)
    submit_removals(simulation, 9, range(1, 3))
    wait_for_removal(simulation, range(1, 3))
    replace_disk(simulation, 0)
    replace_disk(simulation, 6)

    simulation.clients[6].answer_times.clear()
    simulation.clients[6].set_vector(2, vote.vector)
    simulation.clients[6].submit_vote(2)
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    assert list(simulation.clients[6].answer_times) == [(2, VoteState.ACKNOWLEDGED.value)]


def test_fold_waits_for_an_executor_that_drops_out_briefly():
    simulation = start_network(20, FIXED_RATES)
    run_round(simulation, range(20))
    proposer, cell = (
        get_status(simulation, 0).proposer,
        simulation.chain.get_epoch(2).layout.cells[0],
    )
    cut = simulation.cut_off_peers([min(set(cell.holders[: cell.slice_count]) - {proposer})])
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(30)
    simulation.network.remove_cut(cut)

    wait_for_sums(simulation)
    assert not counts[RestoreRequest]


# Redundancy and repair


@pytest.mark.parametrize("loss", ["random", "cohort", "fastest"])
@pytest.mark.parametrize("peer_count", [10, 60])
def test_tallies_survive_the_loss_of_30_percent_of_the_peers(peer_count, loss):
    lost_count, generator = peer_count * 3 // 10, random.Random(0)
    fastest, cohort = (set(generator.sample(range(peer_count), lost_count)) for _ in range(2))
    members = [
        build_member(i, 8000 if i in fastest else 1000, cohort="a" if i in cohort else "b")
        for i in range(peer_count)
    ]
    simulation = start_with_sums(peer_count, members=members)
    sample = generator.sample(range(peer_count), lost_count)
    simulation.stop_peers({"random": sample, "cohort": cohort, "fastest": fastest}[loss])

    read_tallies(simulation, list_running_peers(simulation)[0])


@pytest.mark.parametrize("server_count", [3, 7, 12])
def test_tallies_stay_readable_after_every_disk_is_replaced_in_turn(server_count):
    simulation = start_with_sums(server_count, 2)
    for peer in range(server_count):
        replace_disk(simulation, peer)

    check_redundancy(simulation)
    read_tallies(simulation, server_count)


def test_status_names_a_round_until_its_blobs_are_on_the_disk():
    simulation = start_with_sums(10)
    simulation.network.lost_types = {BlobReply}
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, 0).first_missing_round == 1

    simulation.network.lost_types = set()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert sorted(simulation.nodes[0].storage.tables[Table.BLOB]) == list(ROUNDS)


def test_repair_of_small_blobs_is_not_paced_by_slow_round_trips():
    simulation, counts = start_with_sums(5), []
    simulation.hooks.on_send.append(
        lambda _, __, frame: counts.append(sum(type(m) is BlobRequest for m in frame))
    )
    replace_disk(simulation, 0)
    assert max(counts) > 1


def test_decisions_in_quick_succession_starve_neither_repair_nor_folds():
    simulation = start_with_sums(5, retained_round_count=1000)
    simulation.nodes[0].stop_process()
    simulation.nodes[0].storage.tables[Table.BLOB] = {}
    simulation.start_peers([0])
    end_time = simulation.scheduler.now + 100
    while simulation.scheduler.now < end_time:
        run_round(simulation, range(5))

    assert simulation.last_final_round > 100
    assert set(ROUNDS) <= simulation.nodes[0].storage.tables[Table.BLOB].keys()
    recorded = [item for decision in simulation.chain.decisions for item in decision.stored]
    assert len(recorded) > len(ROUNDS)


def test_row_that_is_damaged_while_its_keeper_runs_is_found_without_a_read(monkeypatch):
    simulation = start_with_sums(5)
    storage = simulation.nodes[0].storage
    damaged = [key for key in storage.list_keys() if key[:2] == (Table.BLOB, 2)][-1]
    read_row = storage.read_row

    def read_damaged_row(key):
        if key == damaged and not simulation.count_marks()[Mark.BLOB_REPAIRED]:
            storage.destroy_rows([key])
        return read_row(key)

    assert not simulation.count_marks()[Mark.BLOB_REPAIRED]
    monkeypatch.setattr(storage, "read_row", read_damaged_row)
    simulation.wait_until(lambda: simulation.count_marks()[Mark.BLOB_REPAIRED], 900, "the repair")
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert read_row(damaged) is not None


@pytest.mark.parametrize(("absence_seconds", "is_moved"), [(60, False), (700, True)])
def test_only_a_long_absence_moves_shares(absence_seconds, is_moved, monkeypatch):
    synchronize_unix_clocks(simulation := start_with_sums(40), monkeypatch)
    run_round(simulation, range(40))
    simulation.stop_peers(range(10))
    counts = {
        peer: len(simulation.nodes[peer].storage.list_names(Table.BLOB, 1)) for peer in range(40)
    }
    simulation.scheduler.advance_time(absence_seconds)
    run_round(simulation, range(10, 40))
    simulation.scheduler.advance_time(60)

    has_grown = any(
        len(simulation.nodes[peer].storage.list_names(Table.BLOB, 1)) > count + 1  # the manifest
        for peer, count in counts.items()
    )
    assert has_grown == is_moved
    if is_moved:
        simulation.stop_peers(range(10, 31))
        read_tallies(simulation, 39)


@pytest.mark.parametrize(("server_count", "permitted_count"), [(2, 1), (5, 2), (12, 6)])
def test_disks_of_stopped_keepers_are_replaced_while_the_status_permits(
    server_count, permitted_count
):
    simulation, wiped = start_with_sums(server_count, 16 - server_count), []
    while 1 not in list_missing_rounds(simulation):
        simulation.wipe_peer(len(wiped))
        wiped.append(len(wiped))
        simulation.scheduler.advance_time(DETECTION_SECONDS)
    assert len(wiped) == permitted_count
    if server_count <= MAX_WHOLE_COPY_COUNT:  # the last keeper alone must suffice for repair
        for keeper in range(permitted_count, server_count - 1):
            simulation.wipe_peer(keeper)
            wiped.append(keeper)
            simulation.scheduler.advance_time(DETECTION_SECONDS)
            assert 1 in list_missing_rounds(simulation)

    start_peers(simulation, wiped)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)
    read_tallies(simulation, 15)


def test_keeper_that_fails_during_its_repair_leaves_the_round_missing():
    simulation = start_with_sums(2, 10)
    simulation.network.lost_types = {BlobReply}
    simulation.wipe_peer(1)
    start_peers(simulation, [1])
    simulation.stop_peers([1])
    simulation.network.lost_types = set()
    for _ in range(120):
        simulation.scheduler.advance_time(0.5)
        assert get_status(simulation, 0).first_missing_round == 1

    start_peers(simulation, [1])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)


@pytest.mark.parametrize("server_count", [3, 12])
def test_sum_is_missing_while_a_server_is_silent_and_lost_once_all_have_answered(server_count):
    simulation, last = start_with_sums(server_count, 2), server_count - 1
    simulation.stop_peers([last])
    for peer in range(server_count):
        simulation.nodes[peer].stop_process()
        storage = simulation.nodes[peer].storage
        storage.destroy_rows([key for key in storage.list_keys() if key[:2] == (Table.BLOB, 2)])
    start_peers(simulation, range(last))
    simulation.scheduler.advance_time(60)
    requests = simulation.nodes[0].process.peer.requests
    assert (requests.find_unrepaired_round(), requests.list_lost_rounds()) == (2, ([], []))

    start_peers(simulation, [last])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert requests.list_lost_rounds() == ([], [2])
    simulation.clients[server_count].read_tally(2, range(PROBE_COUNT), timeout=10)
    simulation.scheduler.advance_time(8)
    assert simulation.nodes[server_count].process.peer.requests.list_lost_rounds() == ([], [2])
    read_tally(simulation, server_count, 3)


# Handover


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 1), (3, 12), (10, 40)])
def test_tallies_outlive_all_of_their_first_keepers(old_count, new_count):
    simulation = start_with_sums(old_count)
    join_peers(simulation, new_count)
    submit_removals(simulation, old_count, range(old_count))
    wait_for_removal(simulation, range(old_count))

    read_tallies(simulation, old_count)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)
    assert not list_abort_reasons(simulation)


@pytest.mark.parametrize("is_loss_confirmed", [False, True])
def test_running_server_leaves_only_once_its_successors_have_their_blobs(is_loss_confirmed):
    simulation = start_with_sums(1)
    simulation.network.lost_types = {BlobReply}
    join_peers(simulation, 3)
    submit_removals(simulation, 1, [0], is_loss_confirmed)
    simulation.scheduler.advance_time(FIXED_RATES.repair_delay_seconds + TIMEOUT_SECONDS)
    assert list(simulation.chain.epoch.layout.leaving) == [0]

    simulation.network.lost_types = set()
    wait_for_removal(simulation, [0])
    read_tallies(simulation, 1)


def test_dead_server_with_the_only_copy_is_removed_only_with_a_confirmation():
    simulation = start_with_sums(1)
    simulation.network.lost_types = {BlobReply}
    join_peers(simulation, 4)
    run_round(simulation, range(5))  # the new servers count in full
    simulation.stop_peers([0])
    simulation.network.lost_types = set()
    submit_removals(simulation, 1, [0])
    simulation.scheduler.advance_time(3 * FIXED_RATES.repair_delay_seconds)
    assert 0 in simulation.registered
    assert "the tallies of rounds 1 to 3" in get_status(simulation, 1).pending_removals.reason

    submit_removals(simulation, 2, [0], is_loss_confirmed=True)
    wait_for_removal(simulation, [0])


def test_removal_waits_for_the_keepers_in_a_large_fleet():
    """Three are under a twelfth of all servers, and over a twelfth of the keepers."""
    simulation = start_with_sums(50)
    group = list(simulation.chain.get_keeper_shares())
    simulation.network.lost_types = {BlobReply}
    destroy_rows(simulation, group[:3], lambda key: key.table is Table.BLOB)
    submit_removals(simulation, group[0], group[-1:])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert group[-1] in simulation.registered


# Permissions and labels


def test_only_keepers_get_a_blob_without_the_tally_permission():
    simulation = start_with_sums(40, 1, minimum_label_votes=2)
    stored, keepers = simulation.chain.get_ledger(1).sum, simulation.chain.get_keeper_shares()
    authorizer = simulation.nodes[0].process.peer._authorizer

    def list_readers(blob_hash):
        request = BlobRequest(simulation.chain.epoch.height, 1, blob_hash, WHOLE)
        return {peer for peer in range(41) if authorizer.is_authorized(peer, request)}

    assert list_readers(bytes([1] * 32)) == set(keepers) != set(range(40))
    assert list_readers(stored.manifest_hash) == set(range(41))
    read_tally(simulation, 40, 1)


@pytest.mark.parametrize("minimum_label_votes", [1, 2])
@pytest.mark.parametrize(("server_count", "lost_round"), [(3, 1), (3, 3), (12, 2)])
def test_lost_labels_are_elected_again_from_the_sum(server_count, lost_round, minimum_label_votes):
    simulation = start_with_sums(server_count, 2, minimum_label_votes=minimum_label_votes)
    peers = range(server_count + 2)
    destroy_rows(simulation, peers, lambda key: key == Key(Table.LABELS, lost_round))

    for round_number in ROUNDS:
        simulation.clients[server_count].read_labels(round_number)
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    assert run_round(simulation, peers).decision.attempt == 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_each_commit_erases_a_limited_part_of_the_votes(monkeypatch, is_restarted):
    monkeypatch.setattr(vote_erasure, "ERASED_BYTES_PER_COMMIT", 1)
    monkeypatch.setattr(vote_erasure, "STEP_INTERVAL_SECONDS", 2)
    simulation = start_network(5, FIXED_RATES)
    for voter in range(5):
        admit_votes(simulation, [voter])
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    height = simulation.chain.decisions[-1].height

    def count_rows():
        return len(simulation.nodes[0].storage.list_names(Table.FRAGMENT, height))

    row_count = count_rows()
    simulation.wait_until(lambda: count_rows() < row_count, TIMEOUT_SECONDS, "the first erasure")
    assert count_rows() == row_count - 1 > 0

    if is_restarted:
        simulation.stop_peers([0])
        simulation.start_peers([0])
    simulation.wait_until(lambda: not count_rows(), TIMEOUT_SECONDS, "the last erasure")
