"""The work that lost or slow servers cause in a large round: rebuilds, and repeated counts.

The simulator compares each tally with its own.
"""

import itertools
from collections import defaultdict
from random import Random

import pytest

from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.tallying import (
    MAX_BATCH_VOTE_COUNT,
    FragmentBatchReply,
    FragmentBatchRequest,
    FragmentsRequest,
    RestoreRequest,
)
from tallynet.protocol.placement import delegation
from tallynet.protocol.placement.placement import DEFAULT_UPLINK_KBPS
from tallynet.protocol.placement.task_graph import iterate_sum_executors
from tallynet.protocol.services.blobs.chunks import WINDOW_SECONDS
from tallynet.protocol.services.tallying import batch_rebuilder, fragment_store
from tallynet.protocol.services.tallying.fold_driver import FoldDriver
from tallynet.protocol.services.tallying.ledger_sums import LedgerSums
from tallynet.protocol.services.tallying.slice_counter import SliceCounter
from tallynet.protocol.services.tallying.stored_sums import PendingTally
from tallynet.protocol.services.tallying.task_runner import TaskRunner
from tests.gateway.simulated import Fleet
from tests.simulation.support import (
    count_sent_messages,
    list_abort_reasons,
    read_tally,
    request_checkpoint,
    start_peers,
)

PHONE_COUNT, QUORUM, EARLY_VOTE_COUNT = 1_000, 606, 400


def lose_zone(is_listed):
    """Stop the holder of a slice, its standby, and a third server, in the middle of a round."""
    fleet = Fleet(9, PHONE_COUNT)
    fleet.submit_votes(fleet.phones[:EARLY_VOTE_COUNT], 1)
    cell = fleet.simulation.chain.epoch.layout.cells[0]
    zone = list(itertools.islice(cell.iterate_fragment_holders(0), 3))
    if is_listed:
        request_checkpoint(fleet.simulation)
    fleet.simulation.stop_peers(zone)
    return fleet, [server for server in fleet.servers if server not in zone]


def count_rebuild_requests(counts):
    return counts[RestoreRequest] + counts[FragmentsRequest] + counts[FragmentBatchRequest]


def record_counted_votes(monkeypatch):
    """Return a list that gets a vote each time that one of its slices is counted."""
    counted_votes, read_slices = [], SliceCounter._read_uncounted_slices

    def record_slices(counter, votes):
        counted_votes.extend(votes)
        return read_slices(counter, votes)

    monkeypatch.setattr(SliceCounter, "_read_uncounted_slices", record_slices)
    return counted_votes


def finish_round(fleet, servers):
    fleet.submit_votes(fleet.phones[EARLY_VOTE_COUNT:QUORUM], 1, servers)
    assert len(fleet.wait_for_decision(1).counted) == QUORUM
    fleet.confirm_result(fleet.phones[:QUORUM], 1, servers)
    read_tally(fleet.simulation, servers[0], 1)


@pytest.mark.parametrize("is_listed", [False, True])
def test_lost_slices_cost_less_than_one_request_for_each_vote(is_listed):
    fleet, servers = lose_zone(is_listed)
    counts = count_sent_messages(fleet.simulation)

    finish_round(fleet, servers)

    assert count_rebuild_requests(counts) < EARLY_VOTE_COUNT
    assert fleet.simulation.count_marks()[Mark.VOTE_BATCH_REBUILT]


def test_batches_grow_beyond_a_window_that_fits_one_vote(monkeypatch):
    """The servers have no registered rate, and the default one makes the window this small."""
    monkeypatch.setattr(batch_rebuilder, "MAX_WINDOW_COUNT", 0)
    fleet, servers = lose_zone(is_listed=True)
    counts = count_sent_messages(fleet.simulation)

    finish_round(fleet, servers)

    assert count_rebuild_requests(counts) < EARLY_VOTE_COUNT


def test_batches_decode_no_vote_while_a_spare_fragment_is_reachable(monkeypatch):
    monkeypatch.setattr(batch_rebuilder, "rebuild_slices", lambda *_: pytest.fail("decoded"))
    fleet, servers = lose_zone(is_listed=True)

    finish_round(fleet, servers)

    assert fleet.simulation.count_marks()[Mark.VOTE_BATCH_REBUILT]


def test_server_that_never_votes_sizes_its_transfers_by_its_measured_rate():
    fleet = Fleet(3, 10)
    fleet.advance_time(30)
    assert fleet.get_peer(0)._blobs.window_bytes > DEFAULT_UPLINK_KBPS * 1000 / 8 * WINDOW_SECONDS


def test_holder_with_a_new_disk_rebuilds_its_slice_in_batches():
    fleet = Fleet(9, PHONE_COUNT)
    fleet.submit_votes(fleet.phones[:EARLY_VOTE_COUNT], 1)
    holder = fleet.simulation.chain.epoch.layout.cells[0].holders[0]
    fleet.simulation.stop_peers([holder])
    fleet.simulation.wipe_peer(holder)
    counts = count_sent_messages(fleet.simulation)
    start_peers(fleet.simulation, [holder])

    finish_round(fleet, fleet.servers)

    assert count_rebuild_requests(counts) < EARLY_VOTE_COUNT
    assert fleet.simulation.count_marks()[Mark.VOTE_BATCH_REBUILT]


def create_fleet_with_batches(batch_count):
    """The first batch is in the stored sum, and has too many votes for another fold."""
    fleet, size = Fleet(9, PHONE_COUNT), 100 // batch_count
    for start, stop in itertools.pairwise([0, *range(300, EARLY_VOTE_COUNT + 1, size)]):
        fleet.submit_votes(fleet.phones[start:stop], 1)
        request_checkpoint(fleet.simulation)
        fleet.advance_time(30)
    assert len(fleet.simulation.chain.epoch.ledger.batches) == batch_count
    return fleet


@pytest.mark.parametrize("holder_index", [0, -1])  # with a slice, and with only parity
def test_lost_server_causes_no_recount_of_the_slices_of_other_servers(monkeypatch, holder_index):
    fleet = create_fleet_with_batches(1)
    lost_server = fleet.simulation.chain.epoch.layout.cells[0].holders[holder_index]
    counted_votes = record_counted_votes(monkeypatch)
    fleet.simulation.stop_peers([lost_server])

    finish_round(fleet, [server for server in fleet.servers if server != lost_server])

    assert sum(voter < fleet.phones[EARLY_VOTE_COUNT].index for voter, _ in counted_votes) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="limits-11: a sum has two copies")
def test_lost_zone_causes_no_recount_of_the_slices_of_other_servers(monkeypatch):
    fleet = create_fleet_with_batches(1)
    zone = list(itertools.islice(iterate_sum_executors(fleet.simulation.chain.epoch.layout, 0), 2))
    counted_votes = record_counted_votes(monkeypatch)
    fleet.simulation.stop_peers(zone)

    finish_round(fleet, [server for server in fleet.servers if server not in zone])

    assert sum(voter < fleet.phones[EARLY_VOTE_COUNT].index for voter, _ in counted_votes) == 0


def test_layout_without_a_lost_server_causes_no_recount(monkeypatch):
    fleet = create_fleet_with_batches(5)
    lost_server = fleet.simulation.chain.epoch.layout.cells[0].holders[1]
    counted_votes = record_counted_votes(monkeypatch)
    fleet.simulation.stop_peers([lost_server])
    fleet.advance_time(20)
    request_checkpoint(fleet.simulation)
    assert lost_server in fleet.simulation.chain.epoch.layout.absent

    finish_round(fleet, [server for server in fleet.servers if server != lost_server])

    assert sum(voter < fleet.phones[EARLY_VOTE_COUNT].index for voter, _ in counted_votes) == 0


@pytest.mark.parametrize("is_folded", [False, True])
def test_server_with_a_new_disk_causes_no_recount(monkeypatch, is_folded):
    fleet = create_fleet_with_batches(5)
    simulation, counted_votes = fleet.simulation, record_counted_votes(monkeypatch)
    if not is_folded:
        monkeypatch.setattr(FoldDriver, "demand_open_sum", lambda _: None)
    holder = simulation.chain.epoch.layout.cells[0].holders[1]
    simulation.stop_peers([holder])
    simulation.wipe_peer(holder)
    start_peers(simulation, [holder])
    fleet.advance_time(90)
    assert (not simulation.chain.epoch.ledger.batches) == is_folded

    fleet.submit_votes(fleet.phones[EARLY_VOTE_COUNT:QUORUM], 1)

    assert len(fleet.wait_for_decision(1).counted) == QUORUM
    assert sum(voter < fleet.phones[EARLY_VOTE_COUNT].index for voter, _ in counted_votes) == 0


def test_round_ends_after_a_returned_zone_has_lost_both_copies_of_a_sum(monkeypatch):
    fleet = create_fleet_with_batches(5)
    monkeypatch.setattr(FoldDriver, "demand_open_sum", lambda _: None)
    fleet.simulation.stop_peers([0, 3, 6])
    fleet.advance_time(20)
    request_checkpoint(fleet.simulation, operator=1)
    start_peers(fleet.simulation, [0, 3, 6])
    fleet.advance_time(60)

    finish_round(fleet, fleet.servers)

    assert not list_abort_reasons(fleet.simulation)


def test_round_ends_without_the_running_sums_of_a_slow_server(monkeypatch):
    slow_servers, demand_tally = set(), LedgerSums.demand_tally
    monkeypatch.setattr(
        LedgerSums,
        "demand_tally",
        lambda s, *rest: PendingTally() if s._index in slow_servers else demand_tally(s, *rest),
    )
    fleet = create_fleet_with_batches(1)
    slow_servers.add(fleet.simulation.chain.epoch.layout.cells[0].holders[1])

    fleet.submit_votes(fleet.phones[EARLY_VOTE_COUNT:QUORUM], 1)

    assert len(fleet.wait_for_decision(1).counted) == QUORUM
    assert not list_abort_reasons(fleet.simulation)


def test_running_sums_that_were_behind_cause_no_recount(monkeypatch):
    fleet = Fleet(9, PHONE_COUNT)
    monkeypatch.setattr(TaskRunner, "demand_batch_rows", lambda *_: PendingTally())
    for start in range(0, EARLY_VOTE_COUNT, 80):
        fleet.submit_votes(fleet.phones[start : start + 80], 1)
        request_checkpoint(fleet.simulation)
    fleet.advance_time(60)
    monkeypatch.undo()
    counted_votes = record_counted_votes(monkeypatch)

    finish_round(fleet, fleet.servers)

    assert sum(voter < fleet.phones[EARLY_VOTE_COUNT].index for voter, _ in counted_votes) == 0


def test_running_sums_stay_abreast_although_a_holder_counts_too_slowly(monkeypatch):
    fleet, has_work = Fleet(9, PHONE_COUNT), SliceCounter._has_work
    slow_holder, *others = fleet.simulation.chain.epoch.layout.cells[0].holders
    monkeypatch.setattr(
        SliceCounter, "_has_work", lambda c: c._outbox._own_index != slow_holder and has_work(c)
    )
    for start in range(0, EARLY_VOTE_COUNT, 100):
        fleet.submit_votes(fleet.phones[start : start + 100], 1)
        request_checkpoint(fleet.simulation)

    sums = [fleet.get_peer(server)._height_states._ledger_sums for server in others]
    assert max(len(item.list_awaited_heights()) for item in sums) <= 2


@pytest.mark.parametrize("has_standby", [False, True])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_round_ends_without_the_counts_of_a_slow_holder(monkeypatch, has_standby, has_checkpoint):
    if not has_standby:
        monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)
    fleet, has_work = Fleet(9, PHONE_COUNT), SliceCounter._has_work
    slow_holder = fleet.simulation.chain.epoch.layout.cells[0].holders[0]
    monkeypatch.setattr(
        SliceCounter, "_has_work", lambda c: c._outbox._own_index != slow_holder and has_work(c)
    )
    fleet.submit_votes(fleet.phones[:EARLY_VOTE_COUNT], 1)
    if has_checkpoint:
        request_checkpoint(fleet.simulation)

    finish_round(fleet, fleet.servers)

    assert not list_abort_reasons(fleet.simulation)


def test_requests_without_an_answer_are_for_a_bounded_number_of_votes(monkeypatch):
    monkeypatch.setattr(batch_rebuilder, "MAX_BATCH_COUNT", 2)
    (fleet, servers), voters = lose_zone(is_listed=False), defaultdict(set)

    def record_requests(process, _, frame):
        for item in frame:
            if type(item) is FragmentBatchRequest:
                voters[process.index].update(item.votes)

    fleet.simulation.hooks.on_send.append(record_requests)
    fleet.simulation.network.lost_types.add(FragmentBatchReply)
    fleet.start_request(servers[0], fleet.build_vote(fleet.phones[EARLY_VOTE_COUNT], 1))
    fleet.wait_until(lambda: voters)
    fleet.advance_time(5)

    assert max(map(len, voters.values())) == 2 * MAX_BATCH_VOTE_COUNT


@pytest.mark.parametrize("fault", ["lost replies", "lost jobs", "corrupt fragments"])
def test_votes_of_a_failed_batch_are_rebuilt_singly(monkeypatch, fault):
    rebuild_fragments = batch_rebuilder.rebuild_job_fragments

    def run_faulty_job(codec, cell, index, fragments):
        if fault == "lost jobs":
            return None
        for stored in list(fragments.values())[::2]:
            stored |= {key: data[::-1] + b"\x01" for key, data in stored.items()}
        return rebuild_fragments(codec, cell, index, fragments)

    fleet, servers = lose_zone(is_listed=False)
    if fault == "lost replies":
        fleet.simulation.network.lost_types.add(FragmentBatchReply)
    else:
        monkeypatch.setattr(batch_rebuilder, "rebuild_job_fragments", run_faulty_job)
    counts = count_sent_messages(fleet.simulation)

    finish_round(fleet, servers)

    assert counts[FragmentBatchRequest] and counts[RestoreRequest] >= EARLY_VOTE_COUNT // 4


def test_read_of_one_fragment_decodes_a_bounded_row(monkeypatch):
    disk, sizes = Disk(EmptyStorage()), []
    fragments = [Fragment(voter, bytes(20), 0, voter.to_bytes(3_000)) for voter in range(1_000)]
    writer = fragment_store.FragmentStore(disk, Random(0), 1)
    writer.add_fragments(fragments)
    writer.save_fragments()
    reader, read_row = fragment_store.FragmentStore(disk, Random(1), 1), disk.read_row
    monkeypatch.setattr(
        disk, "read_row", lambda key: sizes.append(len(row := read_row(key))) or row
    )

    for voter, vote_id, index, data in fragments:
        assert reader.read_fragment((voter, vote_id), index) == data

    assert max(sizes) < 100_000
