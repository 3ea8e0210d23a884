"""A stored network of one peer, with enough rounds for both encodings of stored labels."""

import contextlib
import io
import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest
import scipy.sparse

from tallynet.runtime.directory import PeerConfig
from tests.formats.stamps import restamp_peers
from tests.runtime.processes import WAIT, PeerProcess

STORED_DIRECTORY = Path(__file__).with_name("version_1")
PROBE_COUNT = 400
CLASS_COUNT = 500
ROUND_COUNT = 18  # labels are stored whole in round 16, and as deltas in the others
RETAINED_ROUND_COUNT = 4


def compute_vote(round_number):
    """Return the stored peer's vote, which mostly repeats the previous one."""
    probes = np.arange(PROBE_COUNT, dtype=np.int32)
    vote = np.where(probes % 7 == round_number % 7, probes * round_number, probes**2) % CLASS_COUNT
    return np.where(probes % 11 == round_number % 11, -1, vote)


@pytest.fixture
def peer(tmp_path, free_ports):
    """A running copy of the stored peer, on free ports."""
    path = shutil.copytree(STORED_DIRECTORY / "peer", tmp_path / "peer")
    restamp_peers(path)
    document = json.loads((path / "peer.json").read_text())
    document |= {"api_port": free_ports[0], "listen_port": free_ports[1]}
    (path / "peer.json").write_text(json.dumps(document))
    process = PeerProcess(path, msgspec.json.decode(json.dumps(document), type=PeerConfig))
    with contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        process.start()
        process.wait_for_state()
        yield process


def test_stored_peer_serves_its_rounds_and_continues(peer):
    records = (STORED_DIRECTORY / "records.jsonl").read_text().splitlines()
    assert peer.get_status()["last_final_round"] == len(records) == ROUND_COUNT
    for expected_record in map(json.loads, records):
        actual_record = peer.get_resource(f"/v1/rounds/{expected_record['round']}").parse_json()
        assert {name: actual_record[name] for name in expected_record} == expected_record

    for round_number in range(ROUND_COUNT - RETAINED_ROUND_COUNT + 1, ROUND_COUNT + 1):
        reply = peer.get_resource(f"/v1/rounds/{round_number}/tally{WAIT}")
        counts = scipy.sparse.load_npz(io.BytesIO(reply.body)).toarray()
        expected_counts = compute_vote(round_number)[:, None] == np.arange(counts.shape[1])
        assert np.array_equal(counts, expected_counts)

    votes = [compute_vote(number).astype("<i4").tobytes() for number in range(1, ROUND_COUNT + 2)]
    assert peer.put_vote(ROUND_COUNT + 1, votes[-1]).status == 200
    for round_number, vote in enumerate(votes, 1):
        assert peer.get_resource(f"/v1/rounds/{round_number}/labels{WAIT}").body == vote
