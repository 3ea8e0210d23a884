"""limits-1: a tally can have more parts than one blob of 256 KiB lists."""

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records import manifest as manifests
from tallynet.protocol.records.blob import MAX_BLOB_BYTES
from tallynet.protocol.versions import VERSION_8
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    read_tally,
    record_order,
    run_round,
    start_peers,
)

PEERS = range(4)


@pytest.fixture(autouse=True)
def enlarge_manifests(monkeypatch):
    """Each part lists 8,000 empty blobs too, which are all the same one."""
    encode_part = manifests.encode_part

    def encode_padded_part(tally, writer):
        part, blobs = encode_part(tally, writer)
        padding = (manifests.hash_blob(b""),) * (MAX_BLOB_BYTES // 32 // PROBE_COUNT + 1)
        hashes = part.blob_hashes + padding * (part.stop - part.start)
        return manifests.TallyPart(part.start, part.stop, hashes, writer), [*blobs, b""]

    module = "tallynet.protocol.services.tallying.stored_sums"
    monkeypatch.setattr(f"{module}.encode_part", encode_padded_part)


def run_first_round(cluster_version):
    settings, members = Settings(probe_count=PROBE_COUNT, class_count=5), map(build_member, PEERS)
    genesis = build_genesis(settings, members, cluster_version=cluster_version)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=FIXED_RATES))
    start_peers(simulation, PEERS)
    run_round(simulation, PEERS)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    return simulation


def list_stored_rounds(simulation):
    return [
        item.round_number for decision in simulation.chain.decisions for item in decision.stored
    ]


def test_large_manifest_is_stored_repaired_and_read():
    simulation = run_first_round(VERSION_8)
    assert list_stored_rounds(simulation) == [1]

    simulation.wipe_peer(3)
    start_peers(simulation, [3])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    read_tally(simulation, 3, 1)


def test_round_keeps_its_votes_until_every_server_accepts_a_large_manifest():
    simulation = run_first_round(VERSION_8 - 1)
    assert not list_stored_rounds(simulation) and simulation.count_marks()[Mark.MANIFEST_TOO_LARGE]
    read_tally(simulation, 3, 1)

    record_order(simulation, cluster_version=VERSION_8)
    run_round(simulation, PEERS)
    simulation.scheduler.advance_time(2 * TIMEOUT_SECONDS)
    assert sorted(list_stored_rounds(simulation)) == [1, 2]
