"""Euclidean neighbor searches over finite float64 matrices, in memory that is linear in them."""

import numpy as np

from tallynet.learning.learner import Array

_BLOCK_SIZE = 512  # the distances between two blocks fit the CPU's cache
_SAMPLE_SIZE = 1_024
# Below this share of a query's squared norm, cancellation leaves a squared distance too few digits.
_MINIMUM_DISTANCE_RATIO = 1e-6


def estimate_median_spacing(rows: Array) -> float:
    """Return the median distance from a row to the nearest other row, over a sample of `rows`."""
    if len(rows) < 2:
        return 0.0
    indices = _sample_indices(len(rows))
    nearest = np.full(len(indices), np.inf)
    for start in range(0, len(rows), _BLOCK_SIZE):
        distances = _compute_squared_distances(rows[indices], rows[start : start + _BLOCK_SIZE])
        is_in_block = (start <= indices) & (indices < start + _BLOCK_SIZE)
        distances[is_in_block, indices[is_in_block] - start] = np.inf
        nearest = np.minimum(nearest, distances.min(axis=1))
    return float(np.median(np.sqrt(nearest.clip(min=0))))


def has_neighbor(queries: Array, rows: Array, radius: float) -> Array:
    """Return exactly whether each query is within `radius` of a row.

    A sample of the rows settles most queries that have a neighbor. The rest descend a k-d tree,
    and skip each subtree whose bounding box is too far.
    """
    is_near = np.zeros(len(queries), bool)

    def compare_rows(indices: Array, block: Array) -> None:
        for start in range(0, len(indices), _BLOCK_SIZE):
            batch = indices[start : start + _BLOCK_SIZE]
            distances = _compute_squared_distances(queries[batch], block)
            is_near[batch] = distances.min(axis=1) <= radius**2

    def search_subtree(indices: Array, subtree: Array) -> None:
        indices = indices[~is_near[indices]]
        if len(subtree) <= _BLOCK_SIZE or len(indices) == 0:
            compare_rows(indices, subtree)
            return
        lower, upper = subtree.min(axis=0), subtree.max(axis=0)
        gaps = queries[indices]
        gaps -= gaps.clip(lower, upper)
        indices = indices[np.einsum("ij,ij->i", gaps, gaps) <= radius**2]
        del gaps
        order = np.argsort(subtree[:, (upper - lower).argmax()])
        for half in np.array_split(order, 2):
            search_subtree(indices, subtree[half])

    compare_rows(np.arange(len(queries)), rows[_sample_indices(len(rows))])
    if len(rows) > _SAMPLE_SIZE:
        search_subtree(np.arange(len(queries)), rows)
    return is_near


def _sample_indices(row_count: int) -> Array:
    return np.random.default_rng(0).permutation(row_count)[:_SAMPLE_SIZE]


@np.errstate(over="ignore", invalid="ignore")
def _compute_squared_distances(queries: Array, rows: Array) -> Array:
    """One matrix product. Centering keeps it precise for values such as timestamps.

    A query that is far from the center and near a row is compared by subtraction.
    """
    center = np.median(rows, axis=0)
    query_offsets, row_offsets = queries - center, rows - center
    norms = np.square(query_offsets).sum(axis=1)
    left = np.column_stack([query_offsets, np.ones(len(queries)), norms])
    row_norms = np.square(row_offsets).sum(axis=1)
    distances: Array = left @ np.column_stack([-2 * row_offsets, row_norms, np.ones(len(rows))]).T
    for index in np.flatnonzero(~(distances.min(axis=1) > _MINIMUM_DISTANCE_RATIO * norms)):
        distances[index] = np.square(rows - queries[index]).sum(axis=1)
    return distances
