"""Makes the last vote of each round decisive, so that no earlier tally has the final labels."""

from collections.abc import Sequence
from dataclasses import replace
from functools import cache

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import ABSTAIN, Votes, Workload

TIED_PROBE_STRIDE = 50


def flip_labels_by_last_vote(workload: Workload, seed: int) -> Workload:
    """Tie every 50th probe between two random classes, until the last vote selects the higher.

    The peers of the faults up to a round abstain on those probes, since they may not be counted.
    """
    is_tied = np.arange(workload.probe_count) % TIED_PROBE_STRIDE == 0

    @cache
    def assign_choices(round_number: int) -> NDArray[np.int32]:
        """Return for each peer 0 for the lower class, which wins a tie, 1, or `ABSTAIN`."""
        faults = (fault for fault in workload.faults if fault.round_number <= round_number)
        faulty_peers = {peer for fault in faults for peer in fault.peers}
        order = np.argsort(workload.get_submit_times(round_number), kind="stable")
        *voters, last_voter = [peer for peer in order if peer not in faulty_peers] or [0]
        choices = np.full(workload.peer_count, ABSTAIN, np.int32)
        pair_count = len(voters) // 2
        choices[voters[: 2 * pair_count]] = np.tile([0, 1], pair_count)
        choices[last_voter] = 1
        return choices

    def generate_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        votes = workload.generate_votes(round_number, peers, probes).copy()
        generator = np.random.default_rng([seed, 7, round_number])
        lower_classes = generator.integers(workload.class_count - 1, size=workload.probe_count)
        choices = assign_choices(round_number)[np.asarray(peers, int), None]
        classes = lower_classes[probes][is_tied[probes]] + choices
        votes[:, is_tied[probes]] = np.where(choices == ABSTAIN, ABSTAIN, classes)
        return votes

    return replace(workload, generate_votes=generate_votes)
