"""The votes in `state/damaged-N/` are deleted after their retention."""

from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tests.cluster.support import HANG_TIMEOUT_SECONDS, PROBE_COUNT, create_clients, wait_until


def test_archive_is_deleted_after_the_retained_rounds_although_its_peer_restarts(
    create_running_cluster,
):
    cluster = create_running_cluster(1, retained_round_count=2)
    client, state_path = create_clients(cluster)[0], cluster.get_peer_directory(cluster.peers[0])
    archive_path, other_path = (state_path / f"state/damaged-{name}" for name in ("1", "notes"))

    def run_round(round_number):
        client.submit_vote(round_number, [1] * PROBE_COUNT, HANG_TIMEOUT_SECONDS)
        client.get_labels(round_number, HANG_TIMEOUT_SECONDS)

    run_round(1)
    for path in (archive_path, other_path):
        path.mkdir()
        (path / "peer.sqlite").write_bytes(b"a vote of round 2")
    for round_number in (2, 3, 4):
        stop_cluster(cluster)
        assert (archive_path / "peer.sqlite").exists()
        start_cluster(cluster, timeout_seconds=HANG_TIMEOUT_SECONDS)
        run_round(round_number)

    wait_until(lambda: not archive_path.exists())
    assert (other_path / "peer.sqlite").exists()
