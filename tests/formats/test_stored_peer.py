"""Every release opens the peer directories of all earlier ones. Never change or delete one."""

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
from tests.formats.stored_peer import RETAINED_ROUND_COUNT, ROUND_COUNT, compute_vote
from tests.runtime.processes import WAIT, PeerProcess

FORMAT_VERSIONS = [1]


@pytest.fixture(params=FORMAT_VERSIONS)
def stored_directory(request):
    return Path(__file__).with_name(f"version_{request.param}")


@pytest.fixture
def peer(stored_directory, tmp_path, free_ports):
    """A running copy of the stored peer, on free ports."""
    path = shutil.copytree(stored_directory / "peer", tmp_path / "peer")
    document = json.loads((path / "peer.json").read_text())
    document |= {"api_port": free_ports[0], "listen_port": free_ports[1]}
    (path / "peer.json").write_text(json.dumps(document))
    process = PeerProcess(path, msgspec.json.decode(json.dumps(document), type=PeerConfig))
    with contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        process.start()
        process.wait_for_state()
        yield process


def test_stored_peer_serves_its_rounds_and_continues(peer, stored_directory):
    records = (stored_directory / "records.jsonl").read_text().splitlines()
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
