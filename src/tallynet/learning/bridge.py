"""Merges parameter rows through the averaged probes at the end of a vote.

A merge covers one stripe of the rows, which depends only on the round number. A peer votes the
fixed-point values of the rows that it changed most and abstains on the others, so the labels are
each row's mean over the peers that changed it. Labels are values, not differences: a peer needs no
earlier merge to apply one. journal/decisions/bridge.md compares the alternatives.
"""

import bisect
import hashlib
import math
from typing import NamedTuple, Protocol, Self, runtime_checkable

import numpy as np
from msgspec import Struct, structs

from tallynet.learning.learner import Array
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import ABSTAIN
from tallynet.validation import check_field_ranges

DEFAULT_STRIPE_COUNT = 10
DEFAULT_BUDGET_BYTES = 16_000


class Architecture(Struct, frozen=True, omit_defaults=True):
    """A model's mergeable parameters, as a matrix. Only peers with equal values merge."""

    name: str
    row_count: int
    row_width: int
    # Rows are comparable only between models that were trained from the same values.
    initial_digest: str
    # Of what is not merged, but gives the rows their meaning: layer types and frozen values.
    structure_digest: str = ""
    function_names: tuple[str, ...] = ()  # of the functions that layers hold, such as activations
    extra_state_digest: str = ""  # of initial state that is neither a parameter nor a buffer

    @classmethod
    def from_initial_rows(cls, name: str, rows: Array) -> Self:
        digest = hashlib.sha256(rows.astype("<f4").tobytes()).hexdigest()
        return cls(name, len(rows), rows.shape[1], digest)


@runtime_checkable
class Mergeable(Protocol):
    """The methods that a `Learner` adds to take part in a bridge."""

    def describe_architecture(self) -> Architecture: ...

    def measure_row_changes(self) -> Array:
        """Return, for each row, how much the private data changed it. 0 abstains on that row."""

    def get_rows(self, indices: Array) -> Array:
        """Return an array of shape (`len(indices)`, `row_width`)."""

    def set_rows(self, indices: Array, rows: Array) -> None:
        """Replace those rows. `get_state` must include the change."""


class VoteLayout(NamedTuple):
    """The peer encodes the bridge's values together with the task's, which changes their size."""

    task_vote: Array
    class_count: int  # of the network
    slice_count: int


class Bridge(Struct, frozen=True):
    """The part of a `Task` that says which rows are merged, when and how precisely."""

    architecture: Architecture
    period: int = 1  # rounds per merge
    stripe_count: int = DEFAULT_STRIPE_COUNT  # merges that cover every row once
    budget_bytes: int = DEFAULT_BUDGET_BYTES  # for the encoded values of one peer in one merge
    # A merged value is a multiple of value_limit / (2^(value_bits - 1) - 1), clipped to that limit.
    value_bits: int = 8
    value_limit: float = 4.0

    def __post_init__(self) -> None:
        limits = {
            "period": (1, 1_000_000),
            "stripe_count": (1, self.architecture.row_count),
            "budget_bytes": (1, 10_000_000),
            "value_bits": (2, 16),
        }
        check_field_ranges(self, limits)
        if not 0 < self.value_limit < math.inf:
            raise ValueError(f"value_limit is {self.value_limit}; expected a positive number")
        # An integer would have another encoding, and so another digest, than the equal float.
        structs.force_setattr(self, "value_limit", float(self.value_limit))

    @property
    def probe_count(self) -> int:
        """The number of averaged probes: one for each value of the longest stripe."""
        return -(-self.architecture.row_count // self.stripe_count) * self.architecture.row_width

    @property
    def class_count(self) -> int:
        return 2 * self._zero_class + 1

    @property
    def _zero_class(self) -> int:
        return (1 << (self.value_bits - 1)) - 1

    def select_stripe(self, round_number: int) -> Array:
        """Return the indices of the rows that a round merges, in the order of their probes."""
        merge_number, remainder = divmod(round_number, self.period)
        if remainder:
            return np.arange(0)
        first_row = (merge_number - 1) % self.stripe_count
        return np.arange(first_row, self.architecture.row_count, self.stripe_count)

    def create_vote(
        self,
        learner: Mergeable,
        round_number: int,
        previous_labels: Array | None = None,
        layout: VoteLayout | None = None,
    ) -> Array:
        """Return the values of as many of the stripe's most changed rows as fit the budget.

        The peer encodes a vote against `previous_labels`, so they determine its size. They
        include the task's probes if there is a `layout`.
        """
        stripe = self.select_stripe(round_number)
        changes = learner.measure_row_changes()
        _check_shape("measure_row_changes", changes, (self.architecture.row_count,))
        offsets = np.flatnonzero(changes[stripe] > 0)
        offsets = offsets[np.argsort(-changes[stripe[offsets]], kind="stable")]
        rows = learner.get_rows(stripe[offsets])
        _check_shape("get_rows", rows, (len(offsets), self.architecture.row_width))
        classes = self._quantize_rows(rows)
        task_vote, class_count, slice_count = layout or (np.zeros(0, np.int32), self.class_count, 1)
        codec = VectorCodec(len(task_vote) + self.probe_count, class_count, previous_labels)

        def build_vote(row_count: int) -> Array:
            vote = np.full(self.probe_count, ABSTAIN, np.int32)
            vote.reshape(-1, self.architecture.row_width)[offsets[:row_count]] = classes[:row_count]
            return vote

        def measure_vote(row_count: int) -> int:
            vote = np.concatenate([task_vote, build_vote(row_count)])
            return sum(map(len, codec.encode_slices(vote, slice_count)))

        if len(offsets) == 0:
            return build_vote(0)
        maximum_bytes = self.budget_bytes + (measure_vote(0) if layout else 0)
        row_counts = range(1, len(offsets) + 1)
        return build_vote(bisect.bisect_right(row_counts, maximum_bytes, key=measure_vote))

    def apply_labels(self, learner: Mergeable, round_number: int, labels: Array) -> int:
        """Replace the rows that have a label for each value, and return their number."""
        stripe = self.select_stripe(round_number)
        classes = labels.reshape(-1, self.architecture.row_width)[: len(stripe)]
        is_merged = (classes != ABSTAIN).all(axis=1)
        if is_merged.any():
            rows = (classes[is_merged] - self._zero_class) * (self.value_limit / self._zero_class)
            learner.set_rows(stripe[is_merged], rows.astype(np.float32))
        return int(is_merged.sum())

    def _quantize_rows(self, rows: Array) -> Array:
        if not np.isfinite(rows).all():
            raise ValueError("get_rows returned NaN or infinity; expected finite values")
        steps = np.clip(rows / self.value_limit, -1, 1) * self._zero_class
        return np.asarray(np.rint(steps) + self._zero_class, np.int32)


def _check_shape(method_name: str, result: Array, expected_shape: tuple[int, ...]) -> None:
    if result.shape != expected_shape:
        raise ValueError(f"{method_name} returned shape {result.shape}; expected {expected_shape}")
