"""`keyboard`, where a cell leader is killed for good in two rounds. Round 3 has no fault.

Round 4: once half of the votes are acknowledged, at the peak of the traffic.
Round 6: another leader, once every vote is acknowledged, while the cells close.

The harness has no action for a cell leader, so this workload reads the leader from a peer's status
before the round starts. It finds the peers through `--output-directory`, which is required.
"""

import argparse
import contextlib
import http.client
import json
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from _harness import build_keyboard_workload, shuffle_peers
from workload import Fault, Labels, Votes, Workload

STATUS_TIMEOUT_SECONDS = 30


def get_manifest_path() -> Path:
    parser = argparse.ArgumentParser(prog=Path(__file__).stem, add_help=False)
    parser.add_argument("--output-directory", type=Path, required=True)
    return parser.parse_known_args()[0].output_directory / "cluster" / "cluster.json"


def read_cell_leader(manifest_path: Path, peer: int) -> int | None:
    entries = json.loads(manifest_path.read_text())["peers"]
    entry = next(entry for entry in entries if entry["index"] == peer)
    address = urlsplit(entry["api_url"]).netloc
    headers = {"Authorization": f"Bearer {entry['api_token']}"}
    with contextlib.closing(
        http.client.HTTPConnection(address, timeout=STATUS_TIMEOUT_SECONDS)
    ) as api:
        api.request("GET", "/v1/status", headers=headers)
        return json.load(api.getresponse())["cell_leader"]


def build_workload(peer_count: int, seed: int) -> Workload:
    manifest_path = get_manifest_path()
    keyboard = build_keyboard_workload(peer_count, seed)
    leaders_by_round: dict[int, list[int]] = {4: [], 6: []}  # filled before each round starts

    def generate_votes(round_number: int, previous_labels: Labels | None) -> Votes:
        votes = keyboard.generate_votes(round_number, previous_labels)
        if round_number in leaders_by_round:
            killed = {leader for leaders in leaders_by_round.values() for leader in leaders}
            running = (peer for peer in shuffle_peers(peer_count, seed) if peer not in killed)
            leaders = (read_cell_leader(manifest_path, peer) for peer in running)
            leader = next((peer for peer in leaders if peer not in (None, *killed)), None)
            if leader is None:
                raise RuntimeError(f"no peer names a running cell leader in round {round_number}")
            leaders_by_round[round_number].append(leader)
        return votes

    faults = [
        Fault(4, "kill", leaders_by_round[4], "half_acknowledged"),
        Fault(6, "kill", leaders_by_round[6], "all_acknowledged"),
    ]
    return replace(keyboard, generate_votes=generate_votes, faults=faults)
