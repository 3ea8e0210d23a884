"""The abstention rules: vote only on probes that resemble the private data."""

import math

import numpy as np

from tallynet.learning.learner import Array
from tallynet.learning.neighbors import estimate_median_spacing, has_neighbor

DEFAULT_EVIDENCE_RADIUS = 1.5
# Lower values admit more labels of other languages, and higher values leave more probes without a
# label. See journal/decisions/learning-abstention.md.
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


class EvidenceRule:
    """The rule for feature vectors: a probe must be near a private row.

    `radius` is in multiples of the median distance between neighboring private rows.
    """

    def __init__(self, features: Array, radius: float) -> None:
        if not radius > 0:
            raise ValueError(f"evidence_radius is {radius}; expected a positive number")
        self._has_rows = len(features) > 0
        self._rows: Array | None = None  # None if the distance has no effect
        self._latest_probes = self._latest_result = np.zeros(0)
        if self._has_rows and radius < math.inf:
            self._rows = np.unique(_flatten_rows("features", features), axis=0)
            self._maximum_distance = radius * estimate_median_spacing(self._rows)

    def has_evidence(self, probes: Array) -> Array:
        if self._rows is None or len(probes) == 0:
            return np.full(len(probes), self._has_rows)
        if not np.array_equal(probes, self._latest_probes):  # most tasks repeat their probes
            queries = _flatten_rows("probes", probes)
            self._latest_result = has_neighbor(queries, self._rows, self._maximum_distance)
            self._latest_probes = probes.copy()
        return self._latest_result


def _flatten_rows(name: str, array: Array) -> Array:
    rows = array.reshape(len(array), -1).astype(np.float64, copy=False)
    if not (is_finite := np.isfinite(rows).all(axis=1)).all():
        raise ValueError(
            f"{name}[{is_finite.argmin()}] contains NaN or infinity, so it has no distance; "
            "impute the value, or set evidence_radius=math.inf"
        )
    return rows
