"""The key index against a set of keys."""

import itertools
import random

import pytest

from tallynet.runtime.key_index import IntervalSet, KeyIndex


@pytest.mark.parametrize("seed", range(5))
def test_key_index_matches_a_set(seed):
    generator, index, expected = random.Random(seed), KeyIndex(), set()
    groups = list(itertools.product(range(2), range(12)))
    keys = [(*group, name) for group in groups for name in (b"", b"a")]
    for _ in range(300):
        table, number, _ = key = generator.choice(keys)
        if generator.random() < 0.1:
            index.truncate_table(table, number)
            expected = {key for key in expected if key[0] != table or key[1] >= number}
        elif key not in expected:
            index.add_key(*key)
            expected.add(key)
        assert {key for key in keys if index.has_key(*key)} == expected
        assert index.key_count == len(expected)
        for group in groups:
            assert index.count_names(*group) == sum(key[:2] == group for key in expected)


def test_consecutive_numbers_form_one_interval_in_any_order():
    numbers = IntervalSet()
    for number in random.Random(0).sample(range(1, 1_000), 999):
        numbers.add_number(number)
    assert list(numbers._bounds) == [1, 1_000]
