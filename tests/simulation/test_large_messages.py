"""Data that exceeds the frame limit. The limits are scaled down with the task."""

from collections import Counter

import pytest

from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.protocol.messages.frames import encode_messages
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.task_graph import TaskKind
from tallynet.protocol.services.dispersal import fragment_sender
from tallynet.protocol.services.membership import requested_batches
from tallynet.protocol.services.membership.removal_batches import RemovalBatches
from tallynet.protocol.services.tallying import tally_pages
from tallynet.protocol.services.tallying.task_runner import TaskRunner
from tallynet.simulation.runner import run_seed
from tallynet.simulation.scenario import build_member, generate_scenario
from tests.simulation.seeds import SEEDS
from tests.simulation.support import FIXED_RATES, TIMEOUT_SECONDS, run_round, start_network

PROBE_COUNT, CLASS_COUNT = 2_000, 32_000
MAX_FRAME_BYTES = 40_000  # 10 votes
PEER_COUNT = 50


@pytest.fixture(autouse=True)
def scale_limits(monkeypatch):
    monkeypatch.setattr(tally_pages, "MAX_PAGE_ENTRY_COUNT", MAX_FRAME_BYTES // 8)
    monkeypatch.setattr(fragment_sender, "MAX_MESSAGE_BYTES", MAX_FRAME_BYTES // 8)


def start_fleet(server_count, uplink_kbps=0, outbound_only_index=None, **settings):
    members = [
        build_member(index, uplink_kbps, accepts_inbound=False)
        if index == outbound_only_index
        else build_member(index, uplink_kbps, is_intermittent=index >= server_count)
        for index in range(PEER_COUNT)
    ]
    simulation = start_network(
        members, FIXED_RATES, probe_count=PROBE_COUNT, class_count=CLASS_COUNT, **settings
    )
    simulation.network.max_frame_bytes = MAX_FRAME_BYTES
    return simulation


def run_staggered_round(simulation):
    for peer in range(PEER_COUNT - 1):
        simulation.clients[peer].submit_vote(1)
        simulation.scheduler.advance_time(0.25)
    return run_round(simulation, [PEER_COUNT - 1])


def test_tally_above_the_frame_limit_is_readable():
    simulation = start_fleet(5)
    run_staggered_round(simulation)
    simulation.clients[PEER_COUNT - 1].read_tally(1, range(PROBE_COUNT))
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def test_partial_tallies_above_the_frame_limit_are_merged():
    simulation = start_fleet(6, holders_per_cell=3)
    assert len(simulation.chain.epoch.layout.cells) == 2
    assert len(run_staggered_round(simulation).counted) == PEER_COUNT


def test_read_continues_with_another_executor_after_the_pages_that_have_arrived():
    simulation, reader, pages = (
        start_fleet(5, outbound_only_index=PEER_COUNT - 1),
        PEER_COUNT - 1,
        [],
    )
    run_staggered_round(simulation)
    simulation.hooks.on_receive.append(
        lambda process, sender, frame: pages.extend(
            (sender, m.page) for m in frame if type(m) is TaskResult and process.index == reader
        )
    )
    simulation.clients[reader].read_tally(1, range(PROBE_COUNT))
    simulation.wait_until(lambda: len(pages) > 2, TIMEOUT_SECONDS, "the third page")
    simulation.stop_peers([pages[0][0]])
    simulation.wait_for_answers(TIMEOUT_SECONDS)

    assert pages[0][0] != pages[-1][0]
    assert len({page for _, page in pages}) == len(pages)


@pytest.mark.usefixtures("unrecorded_sums")
def test_parallel_reads_count_each_slice_once(monkeypatch):
    simulation, round_numbers, counts = start_fleet(3), range(1, 9), Counter()
    for _ in round_numbers:
        run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)  # the servers unload their counts
    finish_job = TaskRunner._finish_job

    def record_count(runner, job, output):
        if job.kind is TaskKind.COUNT:
            counts[runner._index, runner._epoch.height, job.task] += 1
        finish_job(runner, job, output)

    monkeypatch.setattr(TaskRunner, "_finish_job", record_count)
    for round_number in round_numbers:
        simulation.clients[0].read_tally(round_number, range(PROBE_COUNT))
    simulation.wait_for_answers(TIMEOUT_SECONDS)

    assert set(counts.values()) == {1}


def test_fragments_that_queue_for_a_holder_are_split_into_messages():
    simulation, sizes = start_fleet(3, uplink_kbps=600), []
    simulation.hooks.on_send.append(
        lambda _, __, frame: sizes.extend(
            len(encode_messages([m])) for m in frame if type(m) is StoreFragments
        )
    )
    assert len(run_round(simulation, range(PEER_COUNT)).counted) == PEER_COUNT
    assert max(sizes) < MAX_FRAME_BYTES


@pytest.mark.parametrize("seed", SEEDS[:12])
def test_seed_passes_with_a_few_pages_for_each_tally(monkeypatch, seed):
    probe_count = generate_scenario(seed).genesis.settings.probe_count
    monkeypatch.setattr(tally_pages, "MAX_PAGE_ENTRY_COUNT", probe_count // 4)
    assert run_seed(seed).failure is None


def test_pending_removals_of_ten_full_requests_fit_in_a_frame():
    """The sizes are not scaled, so the test omits the signing of the 500,000 removals."""
    peer = start_network(3).nodes[0].process.peer
    batches = RemovalBatches(peer._clock, peer._identity.timing, peer._history)
    for start in range(100_000, 600_000, 50_000):
        batches.add_batch([Removal(i, bytes(64), bytes(32)) for i in range(start, start + 50_000)])
    request = requested_batches.attach_batches(ChangeRequest(1, [], []), batches.prepare_request())
    assert request.removals
    assert len(encode_messages([request])) <= 48 * 2**20


@pytest.mark.parametrize("submitter_count", [1, 10])
def test_batches_that_together_exceed_the_frame_limit_are_all_applied(monkeypatch, submitter_count):
    monkeypatch.setattr(requested_batches, "MAX_BATCH_LIST_BYTES", MAX_FRAME_BYTES // 3)
    simulation = start_network(10, FIXED_RATES)
    simulation.network.max_frame_bytes = MAX_FRAME_BYTES
    for number in range(10):
        process = simulation.nodes[number % submitter_count].process
        simulation.request_removal(process, range(100 * (number + 1), 100 * (number + 2)))

    def are_all_removed():
        return simulation.chain.epoch.registry.removed == set(range(100, 1_100))

    simulation.wait_until(are_all_removed, 2 * TIMEOUT_SECONDS, "the removals")
    assert max(len(decision.encoded) for decision in simulation.chain.decisions) < MAX_FRAME_BYTES
