"""A server's work for one phone does not grow with the fleet, or with the votes so far.

The tests count the chunks of peer sets that are computed, and the decisions that are read.
"""

from collections import Counter

import pytest

from tallynet.consensus import peer_set
from tallynet.consensus.peer_set import CHUNK_BITS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.ledger_snapshots import HEIGHTS_PER_SNAPSHOT
from tallynet.protocol.chain.round_records import build_final_record
from tallynet.protocol.environment import recent_members
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.messages.tallying import ClosedSetRequest
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.protocol.roles.gateway import vote_id_index
from tallynet.protocol.roles.maintenance import repair_vote_ids
from tallynet.protocol.services.membership.pending_changes import URGENT_PHONE_COUNT
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.simulation.server_lists import derive_simulated_key
from tests.gateway.simulated import Fleet
from tests.simulation.support import PROBE_COUNT, start_peers

PHONE_COUNT, CHUNK_COUNT = 480, 120  # as many chunks as 1,000,000 phones have
REQUEST_COUNT = 20


def count_unshared_chunks(left, right):
    return sum(left[number] is not right[number] for number in left.keys() & right.keys())


@pytest.fixture
def work(monkeypatch):
    counts = Counter()

    def count_calls(owner, name, unit, compute_cost):
        function = getattr(owner, name)

        def call_function(*arguments):
            counts[unit] += compute_cost(*arguments)
            return function(*arguments)

        monkeypatch.setattr(owner, name, call_function)

    for name in ("_unite_chunks", "_subtract_chunks"):
        count_calls(peer_set, name, "chunks", count_unshared_chunks)
    count_calls(peer_set, "_intersect_chunks", "chunks", lambda a, b: min(len(a), len(b)))
    count_calls(peer_set, "_is_subset", "chunks", lambda left, _: len(left))
    count_calls(peer_set, "_split_bitmap", "chunks", lambda bitmap: 8 * len(bitmap) // CHUNK_BITS)
    for name in ("_list_chunks", "build_array", "build_mask"):
        count_calls(PeerSet, name, "chunks", lambda peers, *_: len(peers._high))
    count_calls(
        PeerSet, "__len__", "chunks", lambda p: 0 if hasattr(p, "_high_count") else len(p._high)
    )
    count_calls(History, "read_decision", "decisions", lambda *_: 1)
    count_calls(HeightStates, "get_store", "vote stores", lambda s, height: height not in s._stores)
    count_calls(repair_vote_ids, "read_vote_ids", "archived rows", lambda *_: 1)
    return counts


def import_phones(fleet, indices):
    process = fleet.simulation.nodes[0].process
    keys = b"".join(derive_simulated_key(index).public_key for index in indices)
    batch = fleet.simulation.sign_change(PhoneBatch(indices.start, keys))
    process.add_event("phones", process.peer.requests.submit_phone_batch, batch)
    fleet.wait_until(lambda: indices.start in process.peer.registry.members)


def create_fleet(chunk_count):
    """Each chunk has some phones. Consecutive ones of `Fleet.phones` are in different chunks."""
    fleet, size = Fleet(server_count=3, phone_count=0), PHONE_COUNT // chunk_count
    starts = range(CHUNK_BITS, (chunk_count + 1) * CHUNK_BITS, CHUNK_BITS)
    for start in starts:
        import_phones(fleet, range(start, start + size))
    fleet.phones = [fleet.create_phone(start + i) for i in range(size) for start in starts]
    fleet.advance_time(3)
    return fleet


def measure_work(work, action):
    work.clear()
    action()
    return Counter(work)


def measure_phases(work, chunk_count):
    """Return the work of the requests that come late in the round, one after the other."""
    fleet = create_fleet(chunk_count)
    phones = fleet.phones

    def send_each(send_requests, first):
        for start in range(first, first + REQUEST_COUNT):
            send_requests(phones[start : start + 1], 1)

    def read_statuses():
        for _ in range(REQUEST_COUNT):
            fleet.get_peer(0).requests.get_status()
            fleet.advance_time(0.5)

    fleet.submit_votes(phones[:120], 1)
    import_phones(fleet, range(100, 101))
    fleet.submit_votes(phones[120:240], 1)
    fleet.advance_time(20)
    phases = {"votes": measure_work(work, lambda: send_each(fleet.submit_votes, 240))}
    phases["statuses"] = measure_work(work, read_statuses)
    fleet.submit_votes(phones[260:300], 1)
    fleet.wait_for_decision(1)
    fleet.confirm_result(phones[:130] + phones[299:300], 1)
    fleet.advance_time(60)
    phases["confirmations"] = measure_work(work, lambda: send_each(fleet.confirm_result, 130))
    return phases


def test_no_visit_and_no_status_makes_a_pass_over_the_fleet(work):
    """Only the repetition of a report or of the confirmations does, every few seconds."""
    small, large = measure_phases(work, 1), measure_phases(work, CHUNK_COUNT)
    for phase, counts in large.items():
        assert counts["chunks"] - small[phase]["chunks"] < REQUEST_COUNT * CHUNK_COUNT, phase
        assert not counts["decisions"], phase


@pytest.mark.parametrize("is_ascending", [False, True])
def test_ledger_of_an_earlier_height_replays_few_decisions(work, is_ascending):
    fleet = create_fleet(CHUNK_COUNT)
    history = fleet.get_peer(0)._history
    assert history.height > CHUNK_COUNT
    for height in range(2, history.height)[:: 1 if is_ascending else -1]:
        work.clear()
        epoch = history.build_epoch(height)
        assert epoch.ledger.round_number == 1 and len(epoch.registry.phones) == 4 * (height - 2)
        assert work["decisions"] <= (2 if is_ascending else HEIGHTS_PER_SNAPSHOT + 1)


def test_round_ends_although_reports_with_new_voters_were_lost():
    fleet = create_fleet(4)
    fleet.submit_votes(fleet.phones[:200], 1)
    fleet.simulation.network.lost_types.add(CellReport)
    fleet.submit_votes(fleet.phones[200:280], 1)
    fleet.simulation.network.lost_types.clear()
    fleet.submit_votes(fleet.phones[280:300], 1)
    fleet.wait_for_decision(1)
    assert fleet.get_peer(0)._history.get_ledger(1).voters == PeerSet.from_indices(
        phone.index for phone in fleet.phones[:300]
    )


def test_confirmations_beside_a_large_set_survive_a_restart_of_all_servers(monkeypatch):
    monkeypatch.setattr(recent_members, "MAX_RECENT_COUNT", 30)
    fleet = create_fleet(4)
    fleet.submit_votes(fleet.phones, 1)
    fleet.wait_for_decision(1)
    for start in range(0, 100, 10):
        fleet.confirm_result(fleet.phones[start : start + 10], 1)
        fleet.simulation.stop_peers(fleet.servers)
        start_peers(fleet.simulation, fleet.servers)
        fleet.advance_time(5)
        progress = fleet.get_peer(0).requests.get_status().progress
        assert progress.confirmation_count == len(fleet.servers) + start + 10


def run_round_of_many_heights():
    fleet = create_fleet(4)
    for number in range(10):
        fleet.submit_votes(fleet.phones[28 * number :][:28], 1)
        import_phones(fleet, range(100 + number, 101 + number))
    fleet.submit_votes(fleet.phones[280:300], 1)
    fleet.wait_for_decision(1)
    fleet.advance_time(90)
    assert fleet.get_peer(0)._history.find_final_sum(1)
    return fleet


def test_first_confirmations_load_no_closed_set(work, monkeypatch):
    monkeypatch.setattr(vote_id_index, "MIN_PRELOADED_ID_COUNT", 20)
    fleet = run_round_of_many_heights()
    counts = measure_work(work, lambda: fleet.confirm_result(fleet.phones[:300:10], 1))
    assert not counts["vote stores"]


@pytest.fixture
def load_counts(monkeypatch):
    """The vote stores that each server has loaded, by the time of the event."""
    counts, add_store = Counter(), HeightStates._add_store

    def count_store(states, *arguments):
        counts[states, states._clock.now] += 1
        add_store(states, *arguments)

    monkeypatch.setattr(HeightStates, "_add_store", count_store)
    return counts


def test_confirmations_of_many_small_batches_load_a_few_in_each_event(load_counts, monkeypatch):
    monkeypatch.setattr(vote_id_index, "MAX_LOADED_BATCH_COUNT", 2)
    fleet = run_round_of_many_heights()
    load_counts.clear()

    participations = fleet.confirm_result(fleet.phones[:300:10], 1)

    assert all(any(item.vote_id) for item in participations)
    assert max(load_counts.values()) == 2


def test_repair_of_vote_ids_loads_a_few_heights_in_each_event(load_counts, monkeypatch):
    monkeypatch.setattr(repair_vote_ids, "LOADED_HEIGHTS_PER_STEP", 2)
    fleet = run_round_of_many_heights()
    expected = dict(fleet.simulation.nodes[0].storage.tables[Table.VOTE_IDS])
    fleet.simulation.stop_peers([0])
    fleet.simulation.wipe_peer(0)
    load_counts.clear()

    start_peers(fleet.simulation, [0])
    fleet.advance_time(60)

    states = fleet.get_peer(0)._height_states
    assert fleet.simulation.nodes[0].storage.tables[Table.VOTE_IDS] == expected
    assert max(count for key, count in load_counts.items() if key[0] is states) <= 5


def test_repair_of_vote_ids_requests_a_bounded_number_at_once(monkeypatch):
    monkeypatch.setattr(repair_vote_ids, "IDS_PER_STEP", 1)
    fleet, request_counts = run_round_of_many_heights(), []
    expected = dict(fleet.simulation.nodes[0].storage.tables[Table.VOTE_IDS])
    fleet.simulation.stop_peers([0])
    fleet.simulation.wipe_peer(0)
    fleet.simulation.hooks.on_send.append(
        lambda _, __, frame: request_counts.append(sum(type(m) is ClosedSetRequest for m in frame))
    )

    start_peers(fleet.simulation, [0])
    fleet.advance_time(60)

    assert fleet.simulation.nodes[0].storage.tables[Table.VOTE_IDS] == expected
    assert 0 < max(request_counts) <= 2


def test_replay_computes_the_retention_a_fixed_number_of_times_for_each_decision(monkeypatch):
    fleet, counts = Fleet(server_count=3, phone_count=6), Counter()
    for round_number in range(1, 9):
        fleet.run_round(round_number)
        fleet.advance_time(40)
    peer, get_round = fleet.get_peer(0), History.first_retained_round.fget
    assert len(peer._history.recorded_sums) == 8
    counter = property(lambda history: counts.update([history.height]) or get_round(history))
    monkeypatch.setattr(History, "first_retained_round", counter)

    History(peer._history._genesis, peer._disk)

    assert len(set(counts.values())) == 1


@pytest.mark.parametrize("is_vote", [False, True])
def test_request_of_an_old_round_reads_a_bounded_number_of_decisions_at_once(is_vote, monkeypatch):
    fleet, read_counts = Fleet(server_count=3, phone_count=120), Counter()
    for index in range(4 * HEIGHTS_PER_SNAPSHOT):
        import_phones(fleet, range(200 + index, 201 + index))
    for round_number in range(1, 6):
        fleet.run_round(round_number)
    history, read_decision = fleet.get_peer(0)._history, History.read_decision
    history._get_final_ledger.cache_clear()

    def count_read(reader, height):
        read_counts[reader, fleet.simulation.scheduler.now] += 1
        return read_decision(reader, height)

    monkeypatch.setattr(History, "read_decision", count_read)
    phone = fleet.phones[0]
    request = fleet.build_vote(phone, 1) if is_vote else phone.build_confirmation(1)
    reply = fleet.send_request(phone, 0, request)

    assert (is_vote or reply.statement.is_counted) and any(reply.statement.vote_id)
    assert max(read_counts.values()) <= 2 * HEIGHTS_PER_SNAPSHOT


def test_start_reads_no_archived_vote_ids_unless_a_row_is_lost(work):
    fleet = run_round_of_many_heights()
    rows = fleet.simulation.nodes[0].storage.tables[Table.VOTE_IDS]
    expected = dict(rows)
    assert len(expected) == 11

    def restart_server(lost_height=None):
        fleet.simulation.stop_peers([0])
        rows.pop(lost_height, None)
        start_peers(fleet.simulation, [0])
        fleet.advance_time(30)

    assert not measure_work(work, restart_server)["archived rows"]
    assert measure_work(work, lambda: restart_server(min(rows)))["archived rows"]
    assert rows == expected


def enroll_phones(fleet, indices, interval_seconds):
    """Return the number of decisions until all are registered."""
    height = fleet.simulation.chain.epoch.height
    for index in indices:
        request = fleet.create_phone(index).build_signed_request(
            "enrollment", fleet.build_ticket(index)
        )
        fleet.start_request(index % len(fleet.servers), request)
        fleet.advance_time(interval_seconds)
    fleet.wait_until(lambda: PeerSet.from_indices(indices) <= fleet.simulation.registered, 400)
    return fleet.simulation.chain.epoch.height - height


def test_trickle_of_installs_causes_few_decisions_in_a_large_fleet():
    fleet = Fleet(server_count=3, phone_count=0, absent_count=100_000)
    assert enroll_phones(fleet, range(200_000, 200_030), interval_seconds=4) <= 3


def test_many_installs_are_registered_without_the_delay_of_a_trickle():
    fleet = Fleet(server_count=3, phone_count=1, absent_count=100_000)
    fleet.submit_votes(fleet.phones, 1)
    start_time = fleet.simulation.scheduler.now
    assert enroll_phones(fleet, range(200_000, 200_000 + URGENT_PHONE_COUNT), 0.001) == 1
    assert fleet.simulation.scheduler.now < start_time + Timing().membership_delay_seconds / 4


def run_rounds_after_many_heights():
    fleet = Fleet(server_count=3, phone_count=120)
    for index in range(4 * HEIGHTS_PER_SNAPSHOT):
        import_phones(fleet, range(200 + index, 201 + index))
    for round_number in range(1, 6):
        fleet.run_round(round_number)
    return fleet


def test_record_of_an_old_round_reads_a_bounded_number_of_decisions_at_once(work):
    history = run_rounds_after_many_heights().get_peer(0)._history
    history._get_final_ledger.cache_clear()

    counts = measure_work(work, lambda: build_final_record(history, 1))

    assert counts["decisions"] <= 2 * HEIGHTS_PER_SNAPSHOT


def test_read_of_an_old_tally_replays_its_round_on_no_server(work):
    fleet = run_rounds_after_many_heights()
    fleet.advance_time(120)
    for server in fleet.servers:
        fleet.get_peer(server)._history._get_final_ledger.cache_clear()

    def read_tally():
        fleet.simulation.clients[0].read_tally(1, range(PROBE_COUNT))
        fleet.wait_until(lambda: not fleet.simulation.clients[0].is_waiting)

    counts = measure_work(work, read_tally)

    assert counts["decisions"] <= HEIGHTS_PER_SNAPSHOT


def test_listing_of_a_height_scans_no_unsynced_rows_of_other_tables():
    class CountedRows(dict):
        scan_count = 0

        def __iter__(self):
            self.scan_count += 1
            return super().__iter__()

        def items(self):
            self.scan_count += 1
            return super().items()

    disk = Disk(EmptyStorage())
    disk._next = WriteBatch(rows := CountedRows(), {})
    for height in range(100):
        disk.write_row(Key(Table.DECISION, height), b"decision")
    disk.write_row(Key(Table.FRAGMENT, 7, b"name"), b"fragment")

    names = {height: disk.list_names(Table.FRAGMENT, height) for height in range(100)}

    assert {height: item for height, item in names.items() if item} == {7: {b"name"}}
    assert rows.scan_count == 1
