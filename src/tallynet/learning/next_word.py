"""The data and the interface that all next-word models share."""

from collections.abc import Iterable
from typing import NamedTuple, Protocol

import numpy as np

from tallynet.learning.learner import Array, Learner
from tallynet.learning.sparse_counts import append_words


class Examples(NamedTuple):
    contexts: Array  # shape (n, 2): the second-last and the last word
    targets: Array  # shape (n,): the next word

    def select_rows(self, rows: Array | slice) -> "Examples":
        return Examples(self.contexts[rows], self.targets[rows])


def concatenate_examples(parts: Iterable[Examples]) -> Examples:
    contexts, targets = zip(*parts, strict=True)
    return Examples(np.concatenate(contexts), np.concatenate(targets))


class NextWordModel(Learner, Protocol):
    """A learner whose probes are two-word contexts."""

    def set_examples(self, examples: Examples) -> None:
        """Replace the private data, and keep what the labels have taught."""

    def predict_words(self, contexts: Array) -> Array:
        """Return the most likely next word for each context, without abstaining."""

    def score_words(self, context: Array) -> Array:
        """Return a score per class for one context; -inf for a class that is never predicted."""


def select_distinct_contexts(contexts: Array, maximum_count: int) -> Array:
    """Return the first `maximum_count` distinct rows of `contexts`, in order.

    A repeated probe gets the same label again, so it would cost bytes and teach nothing.
    """
    _, first_rows = np.unique(encode_contexts(contexts), return_index=True)
    return np.asarray(contexts[np.sort(first_rows)[:maximum_count]])


def encode_contexts(contexts: Array) -> Array:
    """Return one integer key per context."""
    return append_words(contexts[:, 0], contexts[:, 1])
