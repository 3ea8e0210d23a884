"""Counting in steps. They are scaled down, so that a few small votes take many of them."""

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import Fragment, StoreFragments
from tallynet.protocol.messages.tallying import FragmentsRequest, RestoreRequest, TaskResult
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.protocol.services.tallying import fragment_store, slice_counter, work_queue
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.runner import run_seed
from tallynet.simulation.scenario import build_member
from tallynet.tally import steps
from tallynet.tally.codec import VectorCodec
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    admit_votes,
    count_sent_messages,
    deliver_message,
    list_abort_reasons,
    read_tally,
    run_round,
    start_network,
    start_peers,
)

SERVER_COUNT, PEER_COUNT = 7, 40
PHONES = range(SERVER_COUNT, PEER_COUNT)


@pytest.fixture(autouse=True)
def shrink_steps(monkeypatch):
    monkeypatch.setattr(steps, "MAX_STEP_ENTRY_COUNT", 16)
    monkeypatch.setattr(slice_counter, "STEP_NANOSECONDS", 6_000)  # two small slices
    monkeypatch.setattr(work_queue, "EVENT_BUDGET_SECONDS", 2e-6)
    monkeypatch.setattr(fragment_store, "MAX_CACHED_BYTES", 0)


@pytest.fixture
def slice_counts(monkeypatch):
    """The number of slices in each call that counts some."""
    counts, buffer_slices = [], VectorCodec.buffer_slices

    def record_call(codec, buffer, slices):
        counts.append(len(slices))
        buffer_slices(codec, buffer, slices)

    monkeypatch.setattr(VectorCodec, "buffer_slices", record_call)
    return counts


def start_fleet():
    members = [build_member(i, is_intermittent=i >= SERVER_COUNT) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=5)
    cell = simulation.chain.epoch.layout.cells[0]
    assert cell.slice_count == 1
    return simulation, cell


@pytest.mark.parametrize("is_first_holder_lost", [False, True])
def test_close_leaves_only_the_last_votes_to_count(slice_counts, is_first_holder_lost):
    simulation, cell = start_fleet()
    sent_counts = count_sent_messages(simulation)
    admit_votes(simulation, PHONES[:20])
    simulation.scheduler.advance_time(5)
    assert not sent_counts[TaskResult]
    assert max(slice_counts) == 2
    slice_counts.clear()
    simulation.stop_peers(cell.holders[:is_first_holder_lost])

    final_round = run_round(simulation, cell.holders[2:6])

    assert len(final_round.counted) == 24
    assert sum(slice_counts) <= 3 * (4 + 1) + 20 * is_first_holder_lost  # for a new standby
    assert not list_abort_reasons(simulation)


def test_counted_vote_that_is_not_admitted_is_subtracted(slice_counts):
    simulation, cell = start_fleet()
    voter, vector = PHONES[0], [3] * PROBE_COUNT
    for sender, stray_vector in ((voter, [4] * PROBE_COUNT), (PHONES[-1], vector)):
        payload = (
            b"\0" + sum((c + 1) << 3 * i for i, c in enumerate(stray_vector)).to_bytes(5)[::-1]
        )
        fragment = Fragment(sender, get_vote_id(hash_integers(stray_vector)), 0, payload)
        delegate = cell.holders[1]
        deliver_message(simulation, delegate, cell.holders[0], StoreFragments(2, [fragment]))
    simulation.clients[voter].set_vector(1, vector)
    admit_votes(simulation, PHONES[:20])

    assert len(run_round(simulation, PHONES[20:30]).counted) == 30
    marks = simulation.count_marks()
    assert marks[Mark.UNADMITTED_VOTE_SUBTRACTED] and not marks[Mark.SLICE_UNDECODABLE]
    assert sum(slice_counts) <= 2 * 30 + 2 * 2  # on the holder and its standby
    read_tally(simulation, PHONES[0], 1)


def test_any_holder_of_whole_votes_counts_them_without_fetching_one():
    simulation, cell = start_fleet()
    run_round(simulation, range(PEER_COUNT))
    simulation.stop_peers(cell.holders)
    start_peers(simulation, cell.holders[2:])
    sent_counts = count_sent_messages(simulation)

    read_tally(simulation, cell.holders[-1], 1)

    assert not sent_counts[RestoreRequest] and not sent_counts[FragmentsRequest]


@pytest.mark.parametrize("seed", range(4))
def test_seed_passes_with_many_steps_for_each_task(seed):
    assert run_seed(seed).failure is None
