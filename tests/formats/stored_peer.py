"""The history of the stored peer directories. As a script, it writes one for the current format.

    python -m tests.formats.stored_peer tests/formats/version_N

The directory is the only peer of its network, so it can serve and decide rounds by itself. Its keys
protect nothing.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from tallynet.cluster.launcher import run_cluster
from tests.cluster.support import HANG_TIMEOUT_SECONDS, create_test_cluster

PROBE_COUNT = 400
CLASS_COUNT = 500
ROUND_COUNT = 18  # labels are stored whole in round 16, and as deltas in the others
RETAINED_ROUND_COUNT = 4


def compute_vote(round_number):
    """Return a vote that mostly repeats the previous one. It uses no random generator."""
    probes = np.arange(PROBE_COUNT, dtype=np.int32)
    vote = np.where(probes % 7 == round_number % 7, probes * round_number, probes**2) % CLASS_COUNT
    return np.where(probes % 11 == round_number % 11, -1, vote)


def write_stored_peer(output_directory):
    settings = {
        "probe_count": PROBE_COUNT,
        "class_count": CLASS_COUNT,
        "averaged_probe_count": 10,
        "retained_round_count": RETAINED_ROUND_COUNT,
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        create_test_cluster(Path(directory), 1, **settings) as cluster,
    ):
        records = []
        with run_cluster(cluster):
            client = cluster.peers[0].create_client()
            for round_number in range(1, ROUND_COUNT + 1):
                client.submit_vote(round_number, compute_vote(round_number))
                record = client.get_record(round_number, HANG_TIMEOUT_SECONDS)
                records.append(msgspec.to_builtins(record))
        shutil.copytree(
            Path(directory, "peers", "0000"),
            output_directory / "peer",
            ignore=shutil.ignore_patterns("*.log", "*.pid"),
        )
    lines = [json.dumps(record) + "\n" for record in records]
    (output_directory / "records.jsonl").write_text("".join(lines))


if __name__ == "__main__":
    write_stored_peer(Path(sys.argv[1]))
