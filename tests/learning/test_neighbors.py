import numpy as np
import pytest
from scipy.spatial import KDTree

from tallynet.learning.neighbors import estimate_median_spacing, has_neighbor


@pytest.mark.parametrize(("row_count", "column_count"), [(700, 3), (3_000, 2), (3_000, 12)])
@pytest.mark.parametrize("offset", [0, 1.7e9])
def test_search_equals_a_reference(row_count, column_count, offset):
    random = np.random.default_rng(0)
    rows = offset + random.normal(0, 1, (row_count, column_count))
    queries = offset + random.normal(0, 1.5, (1_500, column_count))
    tree = KDTree(rows)
    spacing = np.median(tree.query(rows, 2)[0][:, 1])
    assert estimate_median_spacing(rows) == pytest.approx(spacing, 1e-6 if row_count < 1e3 else 0.1)
    expected = tree.query(queries)[0] <= 1.5 * spacing
    assert 0.1 < expected.mean() < 0.9
    np.testing.assert_array_equal(has_neighbor(queries, rows, 1.5 * spacing), expected)


@pytest.mark.parametrize("outlier", [2**31 - 1, 1e20, -1e200])
@pytest.mark.parametrize("outlier_count", [1, 60])
def test_huge_values_change_no_other_distance(outlier, outlier_count):
    random = np.random.default_rng(0)
    rows, queries = random.normal(0, 1, (100, 3)), random.normal(0, 2, (500, 3))
    rows[:outlier_count, 0] = queries[:100, 0] = outlier
    with np.errstate(over="ignore"):
        expected = np.linalg.norm(queries[:, None] - rows, axis=2).min(axis=1) <= 0.7
        spacings = np.sort(np.linalg.norm(rows[:, None] - rows, axis=2), axis=1)[:, 1]
    np.testing.assert_array_equal(has_neighbor(queries, rows, 0.7), expected)
    assert estimate_median_spacing(rows) == pytest.approx(np.median(spacings))
