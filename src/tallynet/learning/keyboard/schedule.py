"""The contexts that each round asks about.

`Schedule` is integer arithmetic on the task and on the previous round's labels, so every peer
derives the same probes. It is part of the task format. journal/decisions/learning-real-text.md has
the alternatives.
"""

import functools
from typing import NamedTuple

import numpy as np

from tallynet.learning.keyboard.ngrams import hash_contexts
from tallynet.learning.keyboard.probes import PROBE_SIZE, Probes, count_probes
from tallynet.learning.keyboard.tokens import ABSENT, find_word_positions, select_contexts
from tallynet.learning.learner import Array
from tallynet.learning.sparse_counts import look_up_values

MAXIMUM_ORDER = 3
STATIC_PERCENT = 83  # of the probes from round 2 on. The rest extend the previous round's labels.
POOL_ROUND_COUNT = 19
# A context with n occurrences in a million public words has
# SIZE_FACTOR * (n - the discount of its order) ** SIZE_EXPONENT probes.
SIZE_FACTOR = 0.97
SIZE_EXPONENT = 0.8
ORDER_DISCOUNTS = np.array([0, 0.0, 0.87, 0.97])
REFERENCE_WORD_COUNT = 1_000_000
# By the count exponent of the label that a context ends with.
EXTENSION_SIZES = np.array(
    [2, 8, *(PROBE_SIZE * n for n in (1, 2, 4, 7, 13, 22, 38, 66, 116))], np.int64
)
# With fewer classes, a part of a probe would accept too few words.
MINIMUM_SHARED_CLASS_COUNT = 4_000


class Pool(NamedTuple):
    """Public contexts, the most frequent first. Each is the `order` tokens before its position."""

    positions: Array
    orders: Array
    sizes: Array


def create_pool(tokens: Array, class_count: int, probe_count: int) -> Pool:
    all_positions = find_word_positions(tokens).astype(np.int32)
    windows = select_contexts(tokens, all_positions, MAXIMUM_ORDER)
    # Among equally frequent contexts, those of frequent words are likelier in private text.
    word_counts = np.bincount(tokens, minlength=class_count).clip(min=1)
    word_rarities = np.log(len(tokens) / word_counts).astype(np.float32)
    parts = []
    for order in range(1, MAXIMUM_ORDER + 1):
        rows = np.flatnonzero(windows[:, -order] != ABSENT)
        _, first, counts = np.unique(
            hash_contexts(windows[rows, -order:]), return_index=True, return_counts=True
        )
        rarities = word_rarities[windows[rows[first], -order:]].sum(axis=1)
        orders = np.full(len(first), order, np.int8)
        parts.append((all_positions[rows[first]], orders, counts.astype(np.float32), rarities))
    positions, orders, counts, rarities = map(np.concatenate, zip(*parts, strict=True))
    del parts, windows
    ranking = np.lexsort((rarities, ORDER_DISCOUNTS[orders] - counts))
    scale = min(1, REFERENCE_WORD_COUNT / len(all_positions))
    counts = (counts[ranking] - ORDER_DISCOUNTS[orders[ranking]]) * scale
    probe_counts = SIZE_FACTOR * counts**SIZE_EXPONENT
    static_count = _count_static_probes(probe_count)
    sizes = _round_sizes(probe_counts.clip(max=min(class_count, static_count)), class_count)
    pool_size = POOL_ROUND_COUNT * static_count * PROBE_SIZE
    length = max(probe_count, sizes.cumsum().searchsorted(pool_size))
    return Pool(positions[ranking[:length]], orders[ranking[:length]], sizes[:length])


def count_useful_probes(pool: Pool) -> int:
    """Return the number of probes that covers `pool` in one round."""
    return max(len(pool.sizes), -(-count_probes(pool.sizes) * 100 // STATIC_PERCENT))


class Schedule:
    """Round 1 asks once for each of the most frequent contexts. Later rounds pass through the pool.

    When the pool is exhausted, the next pass assigns the words to other buckets, so it elects
    words that lost before, and words of newer text.
    """

    def __init__(self, tokens: Array, pool: Pool, class_count: int, probe_count: int) -> None:
        self.probe_count = probe_count
        self._tokens, self._pool, self._class_count = tokens, pool, class_count
        offsets = np.append(0, pool.sizes.cumsum())
        round_size = _count_static_probes(probe_count) * PROBE_SIZE
        self._boundaries = [0]
        for _ in range(POOL_ROUND_COUNT):
            if (start := self._boundaries[-1]) < len(pool.sizes):
                stop = offsets.searchsorted(offsets[start] + round_size, "right") - 1
                self._boundaries.append(int(stop))

    def select_probes(self, round_number: int, previous: tuple[Array, Array] | None) -> Probes:
        """`previous` has the labels and the count exponents of the previous round, if any."""
        pass_index, static = self._select_static_contexts(round_number)
        if previous is None:
            return Probes([static], self._class_count, pass_index)
        # Only static probes are extended, so a peer needs no labels but the newest.
        parents = self.select_probes(round_number - 1, None).decode_labels(*previous)
        longest = np.column_stack([parents.contexts[:, 1:], parents.words])
        pairs = np.pad(longest[:, -2:], ((0, 0), (MAXIMUM_ORDER - 2, 0)), constant_values=ABSENT)
        contexts = np.concatenate([longest, pairs])
        exponents = np.tile(parents.exponents.astype(np.int64), 2)
        # The most votes first, then the most frequent words, which have the lowest classes.
        order = np.lexsort((contexts.sum(axis=1), -exponents))
        keys = hash_contexts(contexts[order])
        first = np.sort(np.unique(keys, return_index=True)[1])
        sizes = EXTENSION_SIZES.take(exponents[order[first]], mode="clip")
        if self._class_count < MINIMUM_SHARED_CLASS_COUNT:
            sizes = sizes.clip(min=PROBE_SIZE)
        # A context of the pool is repeated only if its size there is much too small.
        pool_sizes = look_up_values(*self._pool_sizes, keys[first], 0)
        is_new = 2 * pool_sizes <= sizes.clip(max=PROBE_SIZE)
        rows, sizes = order[first[is_new]], sizes[is_new]
        free_size = (self.probe_count - count_probes(static[1])) * PROBE_SIZE
        length = sizes.cumsum().searchsorted(free_size, "right")
        extended = (contexts[rows[:length]], sizes[:length])
        return Probes([static, extended], self._class_count, pass_index)

    def _select_static_contexts(self, round_number: int) -> tuple[int, tuple[Array, Array]]:
        """Return the number of completed passes, and the contexts with their sizes."""
        if round_number == 1:
            contexts = self._get_contexts(slice(self.probe_count))
            return 0, (contexts, np.full(len(contexts), PROBE_SIZE))
        pass_index, part = divmod(round_number - 2, len(self._boundaries) - 1)
        rows = slice(*self._boundaries[part : part + 2])
        return pass_index, (self._get_contexts(rows), self._pool.sizes[rows])

    def _get_contexts(self, rows: slice) -> Array:
        contexts = select_contexts(self._tokens, self._pool.positions[rows], MAXIMUM_ORDER)
        contexts[np.arange(MAXIMUM_ORDER, 0, -1) > self._pool.orders[rows, None]] = ABSENT
        return contexts

    @functools.cached_property
    def _pool_sizes(self) -> tuple[Array, Array]:
        """The sorted keys of the contexts that a pass covers, and their sizes."""
        keys = hash_contexts(self._get_contexts(slice(self._boundaries[-1])))
        order = np.argsort(keys)
        return keys[order], self._pool.sizes[order]


def _count_static_probes(probe_count: int) -> int:
    return -(-probe_count * STATIC_PERCENT // 100)


def _round_sizes(probe_counts: Array, class_count: int) -> Array:
    sizes = np.rint(probe_counts).clip(min=1) * PROBE_SIZE
    if class_count >= MINIMUM_SHARED_CLASS_COUNT:
        sizes = np.where(probe_counts < 1, np.rint(probe_counts * PROBE_SIZE).clip(min=1), sizes)
    return np.asarray(sizes, np.int32)
