"""The abstention rules: vote only on probes that resemble the private data."""

import numpy as np

from tallynet.learning.learner import Array

DEFAULT_EVIDENCE_RADIUS = 1.5
DISTANCE_BATCH_SIZE = 256
# Lower values admit more labels of other languages, and higher values leave more probes without a
# label. See journal/learning-abstention.md.
MINIMUM_RELATIVE_FREQUENCY = 0.15


def has_word_evidence(contexts: Array, probes: Array, class_count: int) -> Array:
    """Return whether both words of each probe are in the language of the private `contexts`.

    Presence is not sufficient, because languages share short words and quote each other. A word's
    ratio of private count to count in `probes` must also exceed `MINIMUM_RELATIVE_FREQUENCY` times
    the median ratio of the private text, which corrects for that language's share of `probes`.
    """
    if len(contexts) == 0:
        return np.zeros(len(probes), bool)
    private_counts = np.bincount(contexts.ravel(), minlength=class_count)
    public_counts = np.bincount(probes.ravel(), minlength=class_count)
    last_words = contexts[:, 1]
    median_ratio = np.median(private_counts[last_words] / public_counts[last_words].clip(min=1))
    # The probe under test is not an independent sample, so its own occurrence is subtracted.
    expected_counts = median_ratio * (public_counts - 1).clip(min=0)
    is_frequent = private_counts > MINIMUM_RELATIVE_FREQUENCY * expected_counts
    has_successor = np.bincount(last_words, minlength=class_count) > 0
    return np.asarray(is_frequent[probes[:, 0]] & (is_frequent & has_successor)[probes[:, 1]])


def compute_nearest_distances(queries: Array, rows: Array, rank: int = 0) -> Array:
    """Return the Euclidean distance from each query to its `rank`-th nearest row, from 0."""
    queries, rows = (array.reshape(len(array), -1).astype(np.float64) for array in (queries, rows))
    row_norms = np.square(rows).sum(axis=1)
    distances = np.square(queries).sum(axis=1)
    for start in range(0, len(queries), DISTANCE_BATCH_SIZE):
        batch = slice(start, start + DISTANCE_BATCH_SIZE)
        distances[batch] += np.partition(row_norms - 2 * queries[batch] @ rows.T, rank)[:, rank]
    return np.asarray(np.sqrt(distances.clip(min=0)))


class EvidenceRule:
    """The rule for feature vectors: a probe must be near a private row.

    `radius` is in multiples of the median distance between neighboring private rows.
    """

    def __init__(self, features: Array, radius: float) -> None:
        if not radius > 0:
            raise ValueError(f"evidence_radius is {radius}; expected a positive number")
        self._rows = np.unique(features, axis=0)
        if len(self._rows) < 2:
            raise ValueError(f"features has {len(self._rows)} distinct rows; expected at least 2")
        neighbor_distances = compute_nearest_distances(self._rows, self._rows, rank=1)
        self._maximum_distance = radius * float(np.median(neighbor_distances))

    def has_evidence(self, probes: Array) -> Array:
        return compute_nearest_distances(probes, self._rows) <= self._maximum_distance
