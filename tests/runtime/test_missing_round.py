"""On real processes, `first_missing_round` is null only when the next disk may be replaced."""

import resource
import shutil
import sys

import pytest
from msgspec.structs import replace

from tallynet.client import Client
from tallynet.dashboard.snapshot import SnapshotReader
from tallynet.protocol.interface import Table
from tests.cluster.support import wait_until
from tests.runtime.databases import execute_statement
from tests.runtime.processes import (
    WAIT,
    generate_vote,
    run_round,
    run_round_with_stragglers,
    start_peers,
)

DAMAGE = "checksum = checksum + 1"
SHORT_FETCH_CODE = "from tallynet.runtime.api import routes; routes.MINIMUM_FETCH_SECONDS = 0.2"


def wait_for_shares(peers):
    wait_until(lambda: all(peer.get_status()["first_missing_round"] is None for peer in peers))


def replace_disk(peer):
    peer.kill()
    shutil.rmtree(peer.path / "state")
    start_peers([peer])


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_peer_that_cannot_write_has_a_missing_round(prepare_network):
    _, peers = prepare_network(3, straggler_timeout_seconds=1.0)
    start_peers(peers)
    run_round_with_stragglers(peers, 1, 1.0)
    wait_for_shares(peers)

    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(peers[2].process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    run_round(peers[:2], 2)
    wait_until(lambda: peers[2].get_status()["storage_error"])

    assert peers[2].get_status()["first_missing_round"] is not None


def test_disks_that_are_replaced_after_null_lose_no_round(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    labels = [run_round(peers, round_number) for round_number in (1, 2, 3)]
    tally = peers[0].get_resource(f"/v1/rounds/1/tally{WAIT}")
    for peer in peers:
        replace_disk(peer)
        wait_for_shares(peers)
        peer.kill()  # the share must be on its disk
        start_peers([peer])

    assert tally.status == 200
    assert peers[0].get_resource(f"/v1/rounds/1/tally{WAIT}") == tally
    assert peers[0].get_resource(f"/v1/rounds/2/labels{WAIT}").body == labels[1]


def test_lost_rounds_are_reported_and_are_not_missing(prepare_network):
    """Round 16 is stored whole, so no later labels need those of round 15.

    That round loses its votes too, since its labels would be elected again from their sum.
    """
    _, peers = prepare_network(3)
    start_peers(peers)
    for round_number in range(1, 19):
        run_round(peers, round_number)
    heights = tuple(
        peers[0].get_resource(f"/v1/rounds/{n}").parse_json()["height"] for n in (15, 17)
    )
    wait_for_shares(peers)
    for peer in peers:
        peer.process.terminate()
    for peer in peers:
        assert peer.wait_for_exit() == 0
        for condition in (
            f"kind = {Table.LABELS:d} AND number = 15",
            f"kind IN ({Table.FRAGMENT:d}, {Table.CLOSED_SET:d}) AND number IN {heights}",
            f"kind = {Table.VOTE:d} AND number IN (15, 17)",
        ):
            execute_statement(peer.path / "state", f"UPDATE entries SET {DAMAGE} WHERE {condition}")
        peer.start(SHORT_FETCH_CODE)
    for peer in peers:
        peer.wait_for_state()

    wait_for_shares(peers)
    status = peers[0].get_status()
    assert (status["lost_label_rounds"], status["lost_tally_rounds"]) == ([15], [15, 16, 17])
    for resource_path in ("15/labels", "16/tally", "17/tally"):
        assert peers[0].get_resource(f"/v1/rounds/{resource_path}").get_error() == (410, "lost")
    assert peers[0].get_resource(f"/v1/rounds/18/tally{WAIT}").status == 200

    reader = SnapshotReader(Client.from_peer_directory(peers[0].path))

    def has_oldest_share():
        reader.update_snapshot()
        return any(
            item.record.round == 1 and item.labeled_fraction is not None
            for item in reader.last_snapshot.final_rounds
        )

    wait_until(has_oldest_share)
    final_rounds = reader.last_snapshot.final_rounds
    assert [item.record.round for item in final_rounds if item.labeled_fraction is None] == [15]
    assert [item.record.round for item in final_rounds if item.changed_fraction is None] == [
        16,
        15,
        1,
    ]


def test_dashboard_reads_rounds_again_that_are_of_another_chain(prepare_network, monkeypatch):
    _, peers = prepare_network(3)
    start_peers(peers)
    for round_number in (1, 2):
        run_round(peers, round_number)
    client = Client.from_peer_directory(peers[0].path)
    reader, get_record = SnapshotReader(client), client.get_record

    def read_hashes():
        reader.update_snapshot()
        return [item.record.decision_hash for item in reader.last_snapshot.final_rounds]

    with monkeypatch.context() as patch:
        patch.setattr(client, "get_record", lambda n: replace(get_record(n), decision_hash="old"))
        wait_until(lambda: read_hashes() == ["old", "old"])
    wait_until(lambda: read_hashes() == [get_record(n).decision_hash for n in (2, 1)])


def test_status_names_the_cause_of_a_round_below_its_participation_target(prepare_network):
    _, peers = prepare_network(5, target_participation_percent=100, straggler_timeout_seconds=0.0)
    start_peers(peers)
    for peer in peers[:4]:
        assert peer.put_vote(1, generate_vote(0)).status == 200
    wait_until(lambda: peers[0].get_status()["progress"]["vote_count"] == 4)

    status = peers[0].get_status()
    assert (status["cause"], status["target_vote_count"]) == ("waiting_for_votes", 5)
    assert peers[4].put_vote(1, generate_vote(0)).status == 200
    record = peers[0].get_resource(f"/v1/rounds/1{WAIT}").parse_json()
    assert record["participants"] == list(range(5))


def test_deleted_blobs_are_missing_until_they_are_fetched_again(prepare_network):
    """leads-3."""
    _, peers = prepare_network(2)
    start_peers(peers)
    for round_number in (1, 2, 3):
        run_round(peers, round_number)
    wait_until(lambda: all(peer.get_status()["last_erased_round"] == 3 for peer in peers))
    wait_for_shares(peers)
    blob_path = peers[0].path / "state/blobs"
    file_count = len(list(blob_path.glob("*/*")))

    shutil.rmtree(blob_path)

    wait_for_shares(peers)
    assert len(list(blob_path.glob("*/*"))) == file_count
