"""The cached state of a cell's log equals the state that its entries give."""

from random import Random

from tallynet.protocol.records.cell_log import CellEntry, CellState, CellStateCache
from tallynet.protocol.records.serialization import encode_value


def test_cached_state_follows_a_log_that_grows_and_is_replaced():
    random, cache, entries = Random(0), CellStateCache(), ()
    for _ in range(500):
        if random.random() < 0.3:  # a new leader's log
            entries = entries[: random.randint(0, len(entries))]
        for _ in range(random.randrange(3)):
            entry = CellEntry({random.randrange(8): random.randbytes(8)}, random.random() < 0.1)
            entries += (encode_value(entry),)

        actual, expected = cache.compute_state(entries), CellState(entries)

        assert (actual.admissions, actual.is_closed) == (expected.admissions, expected.is_closed)
