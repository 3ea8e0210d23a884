"""The tasks that store a tally as blobs. All peers share one dictionary in place of the keepers."""

import pytest

from tallynet.protocol import peer as peer_module
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.task_graph import FOLD_KINDS
from tallynet.protocol.records import manifest as manifests
from tallynet.protocol.records.manifest import hash_blob
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.tallying import task_output
from tallynet.tally.paged_tally import PagedTally
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    run_round,
    start_network,
)

PEERS = range(12)


class SharedBlobs(dict):
    is_writable = True

    def attach(self, service):
        for name in ("store_blob", "fetch_blob", "get_silent_sources"):
            setattr(service, name, getattr(self, name))
        return service

    def store_blob(self, round_number, data):
        if self.is_writable:
            self[round_number, hash_blob(data)] = data
        return self.is_writable

    def fetch_blob(self, round_number, blob_hash):
        return self.get((round_number, blob_hash))

    def get_silent_sources(self, round_number, blob_hash):
        return None


@pytest.fixture
def blobs(monkeypatch):
    shared = SharedBlobs()
    monkeypatch.setattr(
        peer_module, "BlobService", lambda *arguments: shared.attach(BlobService(*arguments))
    )
    monkeypatch.setattr(manifests, "MAX_PART_ENTRY_COUNT", 6)
    monkeypatch.setattr(manifests, "MAX_BLOB_BYTES", 8)
    return shared


def poll_peer(simulation, peer, poll, seconds=TIMEOUT_SECONDS):
    """Return the first true result of `poll(height_states)`, or None after `seconds`."""
    process = simulation.nodes[peer].process
    for _ in range(round(10 * seconds)):
        process.peer._clock.advance_time(process.clock.read_time())
        result = poll(process.peer._height_states)
        process.request_flush()
        if result:
            return result
        simulation.scheduler.advance_time(0.1)
    return None


def fold_height(simulation, peer, height, seconds=TIMEOUT_SECONDS):
    return poll_peer(simulation, peer, lambda states: states.demand_fold(height), seconds)


def read_stored_rows(simulation, peer, blobs, manifest, rows):
    blobs.store_blob(manifest.round_number, encode_value(manifest))

    def poll_rows(states):
        tally = states.stored_sums.demand_rows(manifest.build_sum(), rows.start, rows.stop)
        return isinstance(tally, PagedTally) and tally.join_pages()

    return poll_peer(simulation, peer, poll_rows)


@pytest.mark.parametrize("minimum_label_votes", [1, 2])
@pytest.mark.parametrize("holders_per_cell", [96, 4])
@pytest.mark.parametrize("is_delayed", [False, True])
def test_fold_stores_the_final_tally(blobs, is_delayed, holders_per_cell, minimum_label_votes):
    simulation = start_network(
        len(PEERS),
        FIXED_RATES,
        holders_per_cell=holders_per_cell,
        minimum_label_votes=minimum_label_votes,
        gather_radix=2,
    )
    run_round(simulation, PEERS)
    graph = simulation.chain.get_epoch(2).graph
    holders, kinds = simulation.chain.get_epoch(2).layout.cells[0].holders, set()
    if is_delayed:  # nothing is in memory any more, and an executor is gone
        simulation.scheduler.advance_time(TIMEOUT_SECONDS)
        simulation.stop_peers(holders[:1])
    simulation.hooks.on_send.append(
        lambda _, __, frame: kinds.update(
            graph.get_kind(m.edge.task) for m in frame if type(m) is TaskResult
        )
    )

    manifest = fold_height(simulation, holders[-1], 2)

    assert (manifest.batch_count, manifest.voter_count) == (1, len(PEERS))
    assert is_delayed or kinds <= set(FOLD_KINDS)  # no tally is merged again
    for rows in (range(PROBE_COUNT), range(3, 8)):
        tally = read_stored_rows(simulation, holders[1], blobs, manifest, rows)
        simulation.promises.check_tally(simulation.nodes[holders[1]].process, 1, rows, tally)


def test_fold_has_no_manifest_until_its_blobs_are_stored(blobs):
    simulation, blobs.is_writable = start_network(5), False
    run_round(simulation, range(5))
    assert fold_height(simulation, 0, 2, seconds=30) is None
    blobs.is_writable = True
    assert fold_height(simulation, 0, 2, seconds=2) is not None


def test_fold_of_another_tally_than_the_final_one_has_no_manifest(blobs, monkeypatch):
    simulation = start_network(5)
    run_round(simulation, range(5))
    monkeypatch.setattr(task_output, "hash_digests", lambda digests: digests[0])
    assert fold_height(simulation, 0, 2, seconds=5) is None
    assert blobs and simulation.count_marks()[Mark.TALLY_DIGEST_MISMATCH]
