"""Real peers erase a round's votes, and keep its tally through the replacement of every disk."""

import contextlib
import shutil
import sqlite3

from tallynet.protocol.interface import Table
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    create_clients,
    read_state,
    run_command,
    submit_votes,
    wait_until,
)

PEERS = range(4)


def count_fragment_rows(state_path):
    uri = f"{(state_path / 'peer.sqlite').as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        query = f"SELECT count(*) FROM entries WHERE kind = {Table.FRAGMENT:d}"
        return connection.execute(query).fetchone()[0]


def test_tally_outlives_its_votes_and_the_blobs_of_each_server(create_running_cluster):
    cluster = create_running_cluster(len(PEERS))
    clients = create_clients(cluster)
    paths = [cluster.get_peer_directory(peer) / "state" for peer in cluster.peers]
    submit_votes(clients, 1)
    expected_digest = clients[0].get_tally(1, timeout=HANG_TIMEOUT_SECONDS).compute_digest()
    assert all(map(count_fragment_rows, paths))
    wait_until(lambda: not any(map(count_fragment_rows, paths)))

    for index in PEERS:
        run_command("cluster", "stop", cluster.directory, f"--peer={index}")
        shutil.rmtree(paths[index] / "blobs")
        run_command("cluster", "start", cluster.directory, f"--peer={index}")
        client = clients[index]
        wait_until(lambda c=client: read_state(c) and c.get_status().first_missing_round is None)
        assert list(paths[index].glob("blobs/1/*"))

    assert clients[0].get_tally(1, timeout=HANG_TIMEOUT_SECONDS).compute_digest() == expected_digest
