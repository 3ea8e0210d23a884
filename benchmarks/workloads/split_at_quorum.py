"""Partitions whose larger side has exactly the quorum, so it needs every one of its peers.

Round 1: 60/40 from the start, and healed later.
Round 2: voting starts after that heal; another 40% are cut off half-way through.
Round 3: the same partition. It lasts until the final re-read, so the 60% must finalize alone.
"""

import numpy as np
from _harness import build_close_vote_generator, shuffle_peers
from numpy.typing import NDArray
from workload import Fault, Workload, generate_mobile_links

FIRST_PARTITION_SECONDS = 45.0
RECOVERY_SECONDS = 15.0
UNTIL_END_SECONDS = 86_400.0  # the harness undoes a fault with a duration before the final re-read


def build_workload(peer_count: int, seed: int) -> Workload:
    peers, quorum = shuffle_peers(peer_count, seed), (3 * peer_count + 4) // 5

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        return np.full(
            peer_count, FIRST_PARTITION_SECONDS + RECOVERY_SECONDS if round_number == 2 else 0.0
        )

    return Workload(
        links=generate_mobile_links(peer_count, seed),
        round_count=3,
        generate_votes=build_close_vote_generator(peer_count, seed),
        generate_submit_times=generate_submit_times,
        faults=[
            Fault(1, "partition", peers[: peer_count - quorum], duration_s=FIRST_PARTITION_SECONDS),
            Fault(
                2, "partition", peers[quorum:], "half_acknowledged", duration_s=UNTIL_END_SECONDS
            ),
        ],
        repeat_rate=0.2,
    )
