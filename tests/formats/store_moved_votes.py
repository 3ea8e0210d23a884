"""Store two networks of format 6 whose votes are not with their first holders.

    python -m tests.formats.store_moved_votes tests/formats/version_6

It needs the release c73fe01, the last one that moved votes. In both networks the phones are
intermittent, and their `state/` is not stored, so only the servers have their votes.

`aborted` has two aborts in its open round. The votes of attempt 1 were carried into attempt 2, and
the servers were killed before they had carried all votes of attempt 2 into attempt 3.

`repaired` has replaced all of its first servers, so only repairers hold its retained votes.
"""

import contextlib
import shutil
import sqlite3
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.cluster.support import run_command, wait_until
from tests.formats.networks import (
    API_PORT_OFFSET,
    CLASS_COUNT,
    FIRST_PORTS,
    MOVED_ANSWERS_NAME,
    MOVED_ARCHIVE_NAME,
    PROBE_COUNT,
    Network,
    lock_ports,
)
from tests.formats.store_networks import (
    collect_responses,
    create_network,
    filter_entry,
    format_answers,
    kill_peers,
)

DECISION_KIND, FRAGMENT_KIND = 1, 5


def store_networks(output_directory):
    with tempfile.TemporaryDirectory() as name, lock_ports("aborted"), lock_ports("repaired"):
        (directory := Path(name, "stored")).mkdir()
        try:
            answers = {
                "aborted": run_aborted_network(directory),
                "repaired": run_repaired_network(directory),
            }
        finally:
            kill_peers()
        with tarfile.open(output_directory / MOVED_ARCHIVE_NAME, "x:xz") as archive:
            archive.add(directory, ".", filter=filter_entry)
    (output_directory / MOVED_ANSWERS_NAME).write_text(format_answers(answers))


def start_network(directory, server_count, phone_count):
    """Return the network and the acknowledgements, once rounds 1 and 2 are final."""
    network, port = Network(directory), FIRST_PORTS[directory.name]
    rows = [
        f"127.0.0.1,{port + i},{port + i + API_PORT_OFFSET},{int(i >= server_count)}"
        for i in range(server_count + phone_count)
    ]
    roster_path = directory.parent.parent / "roster.csv"
    roster_path.write_text("\n".join(["host,port,api_port,intermittent", *rows]))
    create_network(
        network, f"--roster={roster_path} --probes={PROBE_COUNT} --classes={CLASS_COUNT}"
    )
    indices, acknowledgements = range(len(rows)), []
    network.start_peers(indices)
    for round_number in (1, 2):
        acknowledgements += network.submit_votes(round_number, indices)
        assert network.request_answer(0, f"/v1/rounds/{round_number}")["state"] == "final"
    run_command("cluster", "stop", directory, *(f"--peer={i}" for i in indices[server_count:]))
    return network, acknowledgements


def run_aborted_network(directory):
    """Peers 0 to 6 are servers, 7 to 10 have voted, and 11 to 13 have not."""
    servers = list(range(7))
    network, acknowledgements = start_network(directory / "aborted", len(servers), 7)
    responses, client = collect_responses(network, 2), network.create_client(0)
    for attempt, phones, wiped_server in ((1, [7, 8], 5), (2, [9, 10], 6)):
        wait_for_shares(network, servers)
        acknowledgements += [network.visit_peer(3, index) for index in phones]
        assert acknowledgements[-1]["attempt"] == attempt
        height = client.get_status().height
        run_command("cluster", "stop", network.directory, f"--peer={wiped_server}")
        shutil.rmtree(network.get_peer_directory(wiped_server) / "state")
        run_command("cluster", "start", network.directory, f"--peer={wiped_server}", "--no-wait")
        while client.get_status().height == height:
            pass
    kill_peers()
    directories = list(map(network.get_peer_directory, servers))
    assert any(count_rows(path, DECISION_KIND, height) for path in directories)
    old_count, new_count = (
        sum(count_rows(path, FRAGMENT_KIND, number) for path in directories)
        for number in (height, height + 1)
    )
    assert new_count < old_count / 2, (old_count, new_count)
    delete_states(network, range(7, 11))
    return {
        "last_final_round": 2,
        "peers": servers,
        "responses": responses,
        "acknowledgements": acknowledgements,
    }


def run_repaired_network(directory):
    """Peers 0 to 2 were the servers, 3 to 8 are phones, and 9 to 15 are the servers now."""
    network, acknowledgements = start_network(directory / "repaired", 3, 6)
    servers, port = list(range(9, 16)), FIRST_PORTS["repaired"]
    certificates_path = directory.parent / "certificates.json"
    for index in servers:
        peer_directory = network.directory / "joined" / str(index)
        ports = (f"--port={port + index}", f"--api-port={port + index + API_PORT_OFFSET}")
        run_command("membership", "request", peer_directory, "--host=127.0.0.1", *ports)
        arguments = (peer_directory / "request.json", "--output", certificates_path)
        run_command("membership", "sign", network.directory, *arguments)
        run_command("membership", "install", peer_directory, certificates_path)
        network.start_peers([index])
    wait_for_shares(network, [0, 1, 2, *servers])
    responses, removals_path = collect_responses(network, 2), directory.parent / "removals.json"
    run_command("membership", "revoke", network.directory, 0, 1, 2, "--output", removals_path)
    run_command("membership", "submit", network.get_peer_directory(9), removals_path)
    wait_until(lambda: network.create_client(9).get_members().removed == [0, 1, 2])
    run_command("cluster", "stop", network.directory)
    wait_for_shares(network, servers)
    kill_peers()
    delete_states(network, range(9))
    return {
        "last_final_round": 2,
        "peers": servers,
        "responses": responses,
        "acknowledgements": acknowledgements,
    }


def wait_for_shares(network, indices):
    clients = list(map(network.create_client, indices))
    wait_until(lambda: all(c.get_status().first_missing_round is None for c in clients))


def delete_states(network, indices):
    for index in indices:
        shutil.rmtree(network.get_peer_directory(index) / "state")


def count_rows(peer_directory, kind, number):
    with tempfile.TemporaryDirectory() as name:  # opening the original would checkpoint its WAL
        state_path = shutil.copytree(peer_directory / "state", Path(name, "state"))
        with contextlib.closing(sqlite3.connect(state_path / "peer.sqlite")) as connection:
            query = "SELECT count(*) FROM entries WHERE kind = ? AND number = ?"
            return connection.execute(query, [kind, number]).fetchone()[0]


if __name__ == "__main__":
    store_networks(Path(sys.argv[1]))
