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
