"""Run a network with an earlier release, and store it in the middle of a server's removal.

    python -m tests.formats.store_removal PROGRAM tests/formats/version_N

`PROGRAM` is that release's `tallynet`. The network has four final rounds, one with an abort, and an
open round with acknowledged votes. Releases since format 2 have decided that the server is leaving;
format 1 has the removal only in memory. The peers are killed. The keys protect nothing.
"""

import contextlib
import subprocess
import sys
import tarfile
import tempfile
from functools import partial
from pathlib import Path

from tests.cluster.support import HANG_TIMEOUT_SECONDS, wait_until
from tests.formats.networks import (
    API_PORT_OFFSET,
    CLASS_COUNT,
    FIRST_PORTS,
    PROBE_COUNT,
    REMOVAL_ANSWERS_NAME,
    REMOVAL_ARCHIVE_NAME,
    Network,
    lock_ports,
)
from tests.formats.store_networks import filter_entry, format_answers, kill_peers

PEER_COUNT = 10
LEAVING_INDEX = 0
LAST_FINAL_ROUND = 4


def store_removal(program, output_directory):
    with tempfile.TemporaryDirectory() as name, lock_ports("removal"):
        try:
            answers = run_removal_network(program, Network(Path(name, "removal")))
        finally:
            kill_peers()
        with tarfile.open(output_directory / REMOVAL_ARCHIVE_NAME, "x:xz") as archive:
            archive.add(name, ".", filter=filter_entry)
    (output_directory / REMOVAL_ANSWERS_NAME).write_text(format_answers(answers, depth=2))


def run_removal_network(program, network):
    def run_program(*arguments):
        subprocess.run([program, *map(str, arguments)], check=True, timeout=HANG_TIMEOUT_SECONDS)

    def submit_removal(index):
        path = network.directory / "removals.json"
        run_program("membership", "revoke", network.directory, index, "--output", path)
        run_program("membership", "submit", network.get_peer_directory(1), path)

    def get_status():
        return network.request_answer(1, "/v1/status")

    port, indices = FIRST_PORTS["removal"], list(range(PEER_COUNT - 1))
    options = (
        f"--peers={PEER_COUNT} --first-port={port} --first-api-port={port + API_PORT_OFFSET} "
        f"--probes={PROBE_COUNT} --classes={CLASS_COUNT} --holders-per-cell=4"
    )
    run_program("cluster", "init", network.directory, *options.split())
    for index in indices:  # the last peer never runs
        subprocess.Popen([program, "peer", "run", network.get_peer_directory(index)])
    for index in indices:
        wait_until(partial(is_ready, network, index))
    acknowledgements = []
    for round_number in range(1, LAST_FINAL_ROUND + 1):
        if round_number == LAST_FINAL_ROUND:  # an abort applies this removal
            submit_removal(PEER_COUNT - 1)
            wait_until(lambda: get_status()["registered_count"] == len(indices))
        acknowledgements += network.submit_votes(round_number, indices)
        record = network.request_answer(1, f"/v1/rounds/{round_number}")
    assert record["aborted_attempts"]
    paths = [
        f"/v1/rounds/{number}{suffix}"
        for number in range(1, LAST_FINAL_ROUND + 1)
        for suffix in ("", "/labels", "/tally")
    ]
    responses = {path: network.request_answer(1, path) for path in paths}

    submit_removal(LEAVING_INDEX)
    if is_leaving := "pending_removals" in get_status():  # format 1 has no such field
        wait_until(lambda: get_status()["attempt"] > 1)
    acknowledgements += network.submit_votes(LAST_FINAL_ROUND + 1, [LEAVING_INDEX, 1, 2])
    assert get_status()["registered_count"] == len(indices)
    return {
        "last_final_round": LAST_FINAL_ROUND,
        "peers": indices,
        "leaving_peer": LEAVING_INDEX,
        "is_removal_stored": is_leaving,
        "responses": responses,
        "acknowledgements": acknowledgements,
    }


def is_ready(network, index):
    with contextlib.suppress(OSError):
        return network.request_answer(index, "/v1/status")["state"] == "ready"


if __name__ == "__main__":
    store_removal(sys.argv[1], Path(sys.argv[2]))
