"""Partitions whose larger side is one peer short of the quorum, so it must wait for the heal.

Round 1: from the start.
Round 2: with a different minority, once half of the votes are acknowledged.
Round 3: once every vote is acknowledged.
"""

from _harness import build_close_vote_generator, shuffle_peers
from workload import Fault, Workload, generate_mobile_links

PARTITION_SECONDS = 40.0  # longer than the straggler timeout


def build_workload(peer_count: int, seed: int) -> Workload:
    quorum = (3 * peer_count + 4) // 5
    faults = [
        Fault(
            round_number,
            "partition",
            shuffle_peers(peer_count, seed + round_number)[quorum - 1 :],
            trigger,
            duration_s=PARTITION_SECONDS,
        )
        for round_number, trigger in enumerate(
            ("start", "half_acknowledged", "all_acknowledged"), start=1
        )
    ]
    return Workload(
        links=generate_mobile_links(peer_count, seed),
        round_count=3,
        generate_votes=build_close_vote_generator(peer_count, seed),
        faults=faults,
        repeat_rate=0.2,
    )
