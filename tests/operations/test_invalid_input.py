"""Invalid and repeated input from an enrolled peer, and the limits that docs/security.md states."""

import subprocess
import sys
from pathlib import Path

import pytest

from tallynet.protocol.messages.dispersal import Fragment, StoreFragments
from tallynet.protocol.messages.frames import decode_messages, encode_messages
from tests.simulation.support import (
    PROBE_COUNT,
    admit_votes,
    deliver_message,
    read_tally,
    run_round,
    start_network,
)

PEER_COUNT = 8
ABSTENTIONS = [-1] * PROBE_COUNT


def test_fragments_in_the_name_of_another_peer_are_no_vote():
    simulation = start_network(PEER_COUNT, straggler_timeout_seconds=5)
    epoch, sender, absent_voter = simulation.chain.epoch, 0, PEER_COUNT - 1
    admit_votes(simulation, [sender])
    for fragment_index, holder in enumerate(epoch.layout.cells[0].holders):
        fragment = Fragment(absent_voter, bytes(8), fragment_index, bytes(8))
        deliver_message(simulation, sender, holder, StoreFragments(epoch.height, [fragment]))

    assert sorted(run_round(simulation, range(absent_voter)).counted) == list(range(absent_voter))


def test_replayed_messages_change_no_round():
    simulation = start_network(PEER_COUNT, holders_per_cell=4)
    recorded_frames = []
    simulation.hooks.on_send.append(
        lambda process, destination, frame: recorded_frames.append(
            (process.index, destination, encode_messages(frame))
        )
    )
    run_round(simulation, range(PEER_COUNT))
    admit_votes(simulation, [0, 1])

    for sender, destination, frame in list(recorded_frames):
        simulation.nodes[destination].process.receive_frame(sender, decode_messages(frame))
    simulation.scheduler.advance_time(60)

    assert simulation.last_final_round == 1
    assert sorted(run_round(simulation, range(6)).counted) == list(range(6))
    for round_number in (1, 2):
        read_tally(simulation, 0, round_number)


@pytest.mark.skipif(sys.platform != "linux", reason="needs RLIMIT_AS")
def test_parsers_stay_within_a_memory_limit():
    command = [sys.executable, "-m", "tests.operations.fuzz_parsers"]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
