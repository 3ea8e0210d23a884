"""The next-word distribution: a base model, interpolated with three sources of n-gram counts.

The base is a network, or the public word frequencies. The sources are the public text, the fleet's
labels and the private text. From the shortest context to the longest, each table that has the
context takes a share of the probability mass. The share is a logistic function of what all three
sources know about that context, plus an offset that the phone fits to its held-out text.
"""

import functools
import importlib.resources
from collections.abc import Iterator
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from tallynet.learning.keyboard.label_log import FleetCounts
from tallynet.learning.keyboard.ngrams import NgramTable
from tallynet.learning.keyboard.task import COUNT_DISCOUNT, KeyboardTask
from tallynet.learning.keyboard.tokens import (
    Text,
    find_word_positions,
    mask_private_words,
    select_contexts,
)
from tallynet.learning.learner import Array
from tallynet.learning.text import MARKERS, UNKNOWN_CLASS

PRIVATE_ORDER = 4
SOURCES = ("public", "fleet", "private")
TABLE_KEYS = (
    ("private", 0),
    *((source, order) for order in (1, 2, 3) for source in SOURCES),
    ("private", PRIVATE_ORDER),
)
FEATURE_COUNT = 1 + 2 * len(SOURCES)
# Of the normal prior of each offset. Held-out text has learned neighbors, so a free fit would favor
# the private tables too much.
OFFSET_PRECISION = 20.0
FIT_ITERATION_COUNT = 30
# The share of the words that a phone has never typed, and that are outside the vocabulary, which it
# expects to be words that the fleet has spelled.
ELECTED_WORD_FRACTION = 0.3
BATCH_SIZE = 64
# Shared counts are multiplied by this power of how much more often the phone types their word than
# the public text does. That favors the labels of its own language and topics.
PREFERENCE_EXPONENT = 0.5
# A phone votes once for a word however often it types it, so votes are flatter than frequencies.
LABEL_EXPONENT = 1.25
# It is added after the offsets are fitted, whose likelihood punishes labels for the rare words that
# they lack. journal/decisions/learning-ranking.md has what each of these two gains.
LABEL_BIAS = 0.25
_BIASES = np.array([LABEL_BIAS * (source == "fleet") for source, _ in TABLE_KEYS])


class LanguageModel(Protocol):
    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        """Return a row with the probability of each class for each of `positions`.

        A row may depend only on the tokens before its position.
        """


class WordFrequencies:
    """The base of the count model."""

    def __init__(self, task: KeyboardTask) -> None:
        self.probabilities = task.word_frequencies

    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        return np.broadcast_to(self.probabilities, (len(positions), len(self.probabilities)))


class TruncatedModel:
    """Drops the columns beyond the classes, with which many language models pad their logits."""

    def __init__(self, model: LanguageModel, class_count: int) -> None:
        self._model, self._class_count = model, class_count

    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        rows = self._model.compute_probabilities(tokens, positions)
        if rows.shape[1] < self._class_count:
            raise ValueError(
                f"the language model has {rows.shape[1] - len(MARKERS)} tokens; "
                f"the task's vocabulary has {self._class_count - len(MARKERS)}"
            )
        rows = rows[:, : self._class_count]
        return np.asarray(rows / rows.sum(axis=1, keepdims=True).clip(min=1e-30))


class Scores(NamedTuple):
    """One value for each word of a text."""

    ranks: Array  # 0 for the first suggestion
    # All words that are outside the vocabulary and that the phone has never typed are one event.
    losses: Array


class Evidence(NamedTuple):
    """What the tables say about each word of a text. The first axis is the table."""

    features: Array
    has_context: Array
    shares: Array


@functools.cache
def read_coefficients(name: str) -> Array:
    """`python -m benchmarks.real_text fit` writes this file."""
    content = importlib.resources.files(__package__).joinpath("coefficients.json").read_bytes()
    return np.array(msgspec.json.decode(content)[name])


class Predictor:
    def __init__(
        self, task: KeyboardTask, text: Text, fleet: FleetCounts, base: LanguageModel
    ) -> None:
        self._class_count = task.class_count
        self._base = base
        name = "count" if isinstance(base, WordFrequencies) else "network"
        has_labels = any(len(counts.keys) for counts in fleet.ngrams)
        self.coefficients = read_coefficients(f"{name} with labels" if has_labels else name)
        self.offsets = np.zeros(len(TABLE_KEYS))
        self.elected_forms = fleet.forms
        known_words = set(text.words)
        self.words = [*text.words, *(word for word in fleet.words if word not in known_words)]

        word_counts = np.bincount(text.tokens, minlength=len(self.words))
        self._is_own_word = np.append(word_counts > 0, False)
        self._is_own_word[: task.class_count] = False
        # How the probability of `UNKNOWN_CLASS` is divided among the words outside the vocabulary.
        own_counts = (word_counts[task.class_count :] - COUNT_DISCOUNT).clip(min=0)
        self._own_shares = own_counts / (word_counts[task.class_count :].sum() + 1)
        self._new_share = 1 - self._own_shares.sum()
        elected = np.array([fleet.words.get(word, 0.0) for word in self.words[task.class_count :]])
        elected_shares = ELECTED_WORD_FRACTION * self._new_share * elected / max(elected.sum(), 1)
        self._unknown_shares = np.maximum(self._own_shares, elected_shares).astype(np.float32)

        self.tables = {("public", table.order): table for table in task.public_tables}
        for order, counts in enumerate(fleet.ngrams, 1):
            self.tables["fleet", order] = NgramTable(order, *counts)
        class_counts = np.bincount(
            mask_private_words(text.tokens, task.class_count), minlength=task.class_count
        )
        ratios = (class_counts + 0.5) / (task.word_frequencies * len(text.tokens) + 0.5)
        preferences = (ratios**PREFERENCE_EXPONENT).astype(np.float32)
        self._shares = {
            key: table.compute_shares(preferences, LABEL_EXPONENT if key[0] == "fleet" else 1)
            for key, table in self.tables.items()
        }
        for order in range(PRIVATE_ORDER + 1):
            table = NgramTable.from_tokens(order, text.tokens, COUNT_DISCOUNT)
            self.tables["private", order] = table
            self._shares["private", order] = table.compute_shares()

    def iterate_probabilities(self, tokens: Array, positions: Array) -> Iterator[Array]:
        """Yield, for each of `positions`, the probability of each of `words`; 0 for a marker."""
        for _, probabilities, _ in self._iterate_batches(tokens, positions):
            yield from probabilities

    def score_text(self, tokens: Array, *, omits_new_words: bool = False) -> Scores:
        """A word is new if it is neither in the vocabulary nor in the private text.

        With `omits_new_words`, only the other words have a loss, given that the word is not new.
        """
        positions = find_word_positions(tokens)
        targets = tokens[positions]
        classes = mask_private_words(targets, self._class_count)
        ranks, base_probabilities = np.empty(len(targets), np.int64), np.empty(len(targets))
        new_probabilities, start = np.empty(len(targets)), 0
        for base, probabilities, unknown in self._iterate_batches(tokens, positions):
            batch, rows = slice(start, start := start + len(base)), np.arange(len(base))
            base_probabilities[batch] = base[rows, classes[batch]]
            new_probabilities[batch] = unknown * self._new_share
            columns = mask_private_words(targets[batch], len(self.words))
            ranks[batch] = _rank_targets(probabilities, columns)
        evidence = self.collect_evidence(tokens)
        weights = compute_weights(evidence, self.coefficients, self.offsets + _BIASES)
        base_probabilities *= self._get_unknown_factors(targets)
        losses = -np.log(interpolate_shares(base_probabilities, evidence, weights)[-1])
        if omits_new_words:
            is_known = (classes != UNKNOWN_CLASS) | self._is_own_word.take(targets, mode="clip")
            losses = _condition_losses(losses, new_probabilities)[is_known]
        return Scores(ranks, losses)

    def fit_offsets(self, tokens: Array) -> None:
        """Maximize the posterior of `offsets` on `tokens`, which no table may have counted."""
        evidence, base = self.collect_evidence(tokens), self.compute_base_probabilities(tokens)
        self.offsets = np.zeros(len(TABLE_KEYS))
        for _ in range(FIT_ITERATION_COUNT):  # expectation maximization, with one Newton step each
            weights = compute_weights(evidence, self.coefficients, self.offsets)
            chosen, reached = compute_posteriors(base, evidence, weights)
            gradient = (chosen - weights * reached).sum(axis=1) - OFFSET_PRECISION * self.offsets
            curvature = (weights * (1 - weights) * reached).sum(axis=1) + OFFSET_PRECISION
            self.offsets += (gradient / curvature).clip(-1, 1)

    def compute_base_probabilities(self, tokens: Array, targets: Array | None = None) -> Array:
        """`targets` has a word for each word of `tokens`; by default that word itself."""
        positions = find_word_positions(tokens)
        targets = tokens[positions] if targets is None else targets
        classes, columns = (mask_private_words(x, self._class_count) for x in (tokens, targets))
        probabilities = np.empty(len(positions))
        for start in range(0, len(positions), BATCH_SIZE):
            batch = slice(start, start + BATCH_SIZE)
            rows = self._base.compute_probabilities(classes, positions[batch])
            probabilities[batch] = rows[np.arange(len(rows)), columns[batch]]
        return np.asarray(probabilities * self._get_unknown_factors(targets))

    def collect_evidence(self, tokens: Array, targets: Array | None = None) -> Evidence:
        positions = find_word_positions(tokens)
        targets = tokens[positions] if targets is None else targets
        rows, features, has_context = self._look_up_contexts(tokens, positions)
        classes = mask_private_words(targets, self._class_count)
        factors = self._get_unknown_factors(targets)
        shares = []
        for key in TABLE_KEYS:
            words, scales = (targets, 1) if key[0] == "private" else (classes, factors)
            shares.append(
                self._shares[key][self.tables[key].find_entries(rows[key], words)] * scales
            )
        return Evidence(features, has_context, np.array(shares))

    def _get_unknown_factors(self, targets: Array) -> Array:
        """Return each target's share of the probability of its class."""
        factors = np.where(targets < self._class_count, 1, self._new_share)
        is_own = self._is_own_word.take(targets, mode="clip")
        factors[is_own] = self._own_shares[targets[is_own] - self._class_count]
        return factors

    def _look_up_contexts(
        self, tokens: Array, positions: Array
    ) -> tuple[dict[tuple[str, int], Array], Array, Array]:
        own_contexts = select_contexts(tokens, positions, PRIVATE_ORDER)
        contexts = mask_private_words(own_contexts, self._class_count)
        rows = {}
        features = np.zeros((PRIVATE_ORDER + 1, len(positions), FEATURE_COUNT))
        features[:, :, 0] = 1
        for key, table in self.tables.items():
            rows[key] = table.find_rows(own_contexts if key[0] == "private" else contexts)
            column = 1 + 2 * SOURCES.index(key[0])
            features[table.order, :, column] = np.log1p(table.totals[rows[key]])
            features[table.order, :, column + 1] = np.log1p(table.get_lengths(rows[key]))
        has_context = np.array([self.tables[key].totals[rows[key]] > 0 for key in TABLE_KEYS])
        return rows, features[[order for _, order in TABLE_KEYS]], has_context

    def _iterate_batches(
        self, tokens: Array, positions: Array
    ) -> Iterator[tuple[Array, Array, Array]]:
        """Yield the probabilities of the base, of the mixture, and of its `UNKNOWN_CLASS`."""
        rows, features, has_context = self._look_up_contexts(tokens, positions)
        evidence = Evidence(features, has_context, np.empty(0))
        weights = compute_weights(evidence, self.coefficients, self.offsets + _BIASES)
        remainders = compute_remainders(weights)
        masses = (weights * remainders[1:]).astype(np.float32)
        classes, width = mask_private_words(tokens, self._class_count), len(self.words)
        for start in range(0, len(positions), BATCH_SIZE):
            batch = slice(start, start + BATCH_SIZE)
            base = self._base.compute_probabilities(classes, positions[batch])
            mixed = np.zeros((len(base), width), np.float32)
            scales = remainders[0, batch, None].astype(np.float32)
            np.multiply(base, scales, out=mixed[:, : self._class_count])
            for key, mass in zip(TABLE_KEYS, masses[:, batch], strict=True):
                table, batch_rows = self.tables[key], rows[key][batch]
                indices, entries = table.list_entries(batch_rows)
                cells = indices * width + table.words[entries]
                np.add.at(mixed.reshape(-1), cells, self._shares[key][entries] * mass[indices])
            # Elected words must be suggested also if the base has no unknown word.
            unknown = mixed[:, UNKNOWN_CLASS].clip(min=1e-20)
            mixed[:, self._class_count :] += unknown[:, None] * self._unknown_shares
            mixed[:, : len(MARKERS)] = 0
            yield base, mixed, unknown


def score_base(base: LanguageModel, classes: Array, *, omits_new_words: bool = False) -> Scores:
    """Score a model without any table. `UNKNOWN_CLASS` has a loss, but is never suggested.

    With `omits_new_words`, only the other classes have a loss, given that the class is known.
    """
    positions = find_word_positions(classes)
    new_probabilities = np.empty(len(positions))
    ranks, probabilities = np.empty(len(positions), np.int64), np.empty(len(positions))
    for start in range(0, len(positions), BATCH_SIZE):
        batch = slice(start, start + BATCH_SIZE)
        rows, targets = (
            base.compute_probabilities(classes, positions[batch]),
            classes[positions[batch]],
        )
        probabilities[batch] = rows[np.arange(len(rows)), targets]
        new_probabilities[batch] = rows[:, UNKNOWN_CLASS]
        ranks[batch] = _rank_targets(rows, targets)
    losses = -np.log(probabilities.clip(min=1e-30))
    if omits_new_words:
        losses = _condition_losses(losses, new_probabilities)[classes[positions] != UNKNOWN_CLASS]
    return Scores(ranks, losses)


def _condition_losses(losses: Array, new_probabilities: Array) -> Array:
    """The probability of a new word changes no suggestion, so it must not change a comparison."""
    return np.asarray(losses + np.log((1 - new_probabilities).clip(min=1e-7))).clip(min=0)


def _rank_targets(probabilities: Array, targets: Array) -> list[int]:
    """A tie counts against the target. A marker or a word with probability 0 is never suggested."""
    return [
        int(np.count_nonzero(row[len(MARKERS) :] >= row[target])) - 1
        if target >= len(MARKERS) and row[target]
        else np.iinfo(np.int32).max
        for row, target in zip(probabilities, targets, strict=True)
    ]


def compute_weights(evidence: Evidence, coefficients: Array, offsets: Array) -> Array:
    """Return the share of the mass so far that each table takes."""
    logits = np.einsum("tnf,tf->tn", evidence.features, coefficients) + offsets[:, None]
    return np.asarray(evidence.has_context / (1 + np.exp(-logits.clip(-12, 12))))


def compute_remainders(weights: Array) -> Array:
    """Return the mass that the tables from each index on leave, and a last row of ones."""
    remainders = np.cumprod(1 - weights[::-1], axis=0)[::-1]
    return np.concatenate([remainders, np.ones_like(weights[:1])])


def interpolate_shares(base: Array, evidence: Evidence, weights: Array) -> Array:
    """Return the probability of each target after each table."""
    results = [base.clip(min=1e-30)]
    for shares, table_weights in zip(evidence.shares, weights, strict=True):
        results.append(results[-1] + table_weights * (shares - results[-1]))
    return np.array(results[1:])


def compute_posteriors(base: Array, evidence: Evidence, weights: Array) -> tuple[Array, Array]:
    """Return the probability that each table gave the target, and that no later table did."""
    probabilities = interpolate_shares(base, evidence, weights)
    scales = compute_remainders(weights)[1:] / probabilities[-1]
    return weights * evidence.shares * scales, probabilities * scales
