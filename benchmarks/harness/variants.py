"""The different vectors that one peer can submit in one round, and how a tally tells them apart.

Every vector abstains on the first probes, but for one class that names the peer and the variant if
that is not `SCHEDULED`. So the first rows of a tally show which other variants were counted.
"""

import hashlib
from collections.abc import Mapping

import numpy as np

from benchmarks.harness.workload import ABSTAIN, ALL_PROBES, Votes, Workload

SCHEDULED = 0  # the workload's vote
REPLACEMENT = 1  # submitted after a wipe or a rollback
PREMATURE = 2  # submitted before the round is open
CONFLICTING = 3  # submitted after another vector was acknowledged
VARIANT_COUNT = 4
IDENTIFIER_ROW_COUNT = 8


def generate_variants(
    workload: Workload, round_number: int, variants: Mapping[int, int], probes: slice = ALL_PROBES
) -> Votes:
    """Return one row for each peer of `variants`, in its order."""
    votes = workload.generate_votes(round_number, list(variants), probes).astype("<i4")
    votes[:, : max(0, IDENTIFIER_ROW_COUNT - (probes.start or 0))] = ABSTAIN
    for row, (peer, variant) in enumerate(variants.items()):
        if variant != SCHEDULED:
            votes[row] = _generate_other_vote(workload, round_number, peer, variant)[probes]
    return votes


def _generate_other_vote(workload: Workload, round_number: int, peer: int, variant: int) -> Votes:
    probe, class_index = divmod(peer * VARIANT_COUNT + variant, workload.class_count)
    if probe >= IDENTIFIER_ROW_COUNT:
        raise ValueError(f"class_count {workload.class_count} is too small to identify peer {peer}")
    vote = generate_variants(workload, round_number, {peer: SCHEDULED})[0]
    shifted = slice(IDENTIFIER_ROW_COUNT, workload.probe_count - workload.averaged_probe_count)
    vote[shifted] = np.roll(vote[shifted], variant)
    vote[probe] = class_index
    return vote


def compute_vector_digest(vector: np.ndarray) -> str:
    return hashlib.sha256(vector.astype("<i4").tobytes()).hexdigest()


def extend_chain(chain: str, labels_digest: str) -> str:
    """Return a learner's state after it has trained on the labels. The first state is empty."""
    return hashlib.sha256((chain + labels_digest).encode()).hexdigest()
