"""Jobs count most slices in a cell with phones. The simulator compares each tally with its own."""

import itertools
import pickle

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Job
from tallynet.protocol.messages.dispersal import Fragment, StoreFragments
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.protocol.records.manifest import encode_part
from tallynet.protocol.services.tallying import slice_counter
from tallynet.simulation.node import Process
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.tally import steps
from tallynet.tally.accumulator import sum_page
from tallynet.tally.vector import compute_vector_digest
from tests.gateway.simulated import Fleet, generate_vector
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    deliver_message,
    read_tally,
    request_checkpoint,
)


@pytest.fixture
def job_sizes(monkeypatch):
    """Each job has about three slices."""
    sizes, count_slices = [], slice_counter.count_job_slices

    def record_job(codec, slices, *bounds):
        sizes.append(len(slices))
        return count_slices(codec, slices, *bounds)

    monkeypatch.setattr(slice_counter, "JOB_NANOSECONDS", 8_000)
    monkeypatch.setattr(slice_counter, "count_job_slices", record_job)
    return sizes


def finish_round(fleet):
    assert len(fleet.run_round(1).counted) == len(fleet.phones)
    read_tally(fleet.simulation, 0, 1)


def send_first_slice(fleet, voter, vote_id, data):
    epoch = fleet.simulation.chain.epoch
    executor, sender = epoch.layout.cells[0].holders[:2]
    message = StoreFragments(epoch.height, [Fragment(voter, vote_id, 0, data)])
    deliver_message(fleet.simulation, sender, executor, message)


@pytest.mark.parametrize("delay_seconds", [0, 3])
def test_round_is_exact_although_jobs_outlast_their_height(job_sizes, monkeypatch, delay_seconds):
    start_job = Process._start_job

    def delay_job(process, job, callback):
        delay = delay_seconds * (job.function is slice_counter.count_job_slices)
        process.node.environment.scheduler.call_later(delay, start_job, process, job, callback)

    monkeypatch.setattr(Process, "_start_job", delay_job)
    fleet = Fleet(9, 40)
    fleet.submit_votes(fleet.phones[:15], 1)
    request_checkpoint(fleet.simulation)

    finish_round(fleet)
    assert sum(job_sizes) >= len(fleet.phones)


@pytest.mark.parametrize("max_lost_count", [1, 100])
def test_slices_of_a_lost_job_are_counted_once(job_sizes, monkeypatch, max_lost_count):
    monkeypatch.setattr(slice_counter, "MAX_LOST_JOB_COUNT", max_lost_count)
    numbers, count_slices = itertools.count(), slice_counter.count_job_slices
    monkeypatch.setattr(
        slice_counter,
        "count_job_slices",
        lambda *arguments: None if next(numbers) % 3 == 2 else count_slices(*arguments),
    )

    finish_round(Fleet(9, 40))
    assert job_sizes and next(numbers) > 3


def test_unadmitted_vote_of_a_job_is_subtracted(job_sizes):
    fleet = Fleet(9, 40)
    fleet.submit_votes(fleet.phones[:2], 1)
    voter, peer = fleet.phones[-1].index, fleet.get_peer(0)
    codec, vector = peer._labels.fetch_codec(peer._history.epoch), generate_vector(1, voter, 1)
    slices = codec.encode_slices(vector, peer._history.epoch.layout.slice_count)
    send_first_slice(fleet, voter, get_vote_id(compute_vector_digest(vector)), slices[0])

    finish_round(fleet)
    assert job_sizes and fleet.simulation.count_marks()[Mark.UNADMITTED_VOTE_SUBTRACTED]


def test_corrupt_slice_of_a_job_is_restored(job_sizes):
    fleet = Fleet(9, 40)
    fleet.submit_votes(fleet.phones[:2], 1)
    voter = fleet.phones[2].index
    vote_id = get_vote_id(compute_vector_digest(generate_vector(1, voter)))
    send_first_slice(fleet, voter, vote_id, b"\x7f")

    finish_round(fleet)
    assert job_sizes and fleet.simulation.count_marks()[Mark.SLICE_UNDECODABLE]


def test_pages_are_merged_and_encoded_by_jobs_or_else_by_the_peer(monkeypatch):
    """The simulator declines half of the optional jobs."""
    functions, compute_result = set(), Job.compute_result

    def compute_in_worker(job):
        functions.add(job.function)
        return pickle.loads(pickle.dumps(compute_result(pickle.loads(pickle.dumps(job)))))

    monkeypatch.setattr(Job, "compute_result", compute_in_worker)
    monkeypatch.setattr(steps, "MIN_REMOTE_NANOSECONDS", 0)
    monkeypatch.setattr(steps, "MAX_STEP_ENTRY_COUNT", 4)
    fleet = Fleet(9, 40)
    fleet.submit_votes(fleet.phones[:15], 1)
    request_checkpoint(fleet.simulation)

    finish_round(fleet)
    wait_for_shares(fleet.simulation, TIMEOUT_SECONDS)
    read_tally(fleet.simulation, 1, 1)
    assert {sum_page, encode_part} <= functions
