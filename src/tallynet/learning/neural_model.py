"""A next-word learner that interpolates embeddings with private bigram counts."""

import numpy as np

from tallynet.learning.bridge import Architecture, Bridge
from tallynet.learning.count_model import CountModel
from tallynet.learning.embeddings import Embeddings
from tallynet.learning.learner import Array, State
from tallynet.learning.next_word import Examples, concatenate_examples
from tallynet.learning.sparse_counts import (
    WORD_BITS,
    WORD_MASK,
    SparseCounts,
    append_words,
    select_best_keys,
)
from tallynet.tally.vector import ABSTAIN

PRIVATE_EPOCH_COUNT = 3
# The pseudo-count of the word with the maximum logit. Private counts outweigh it, so labels and
# merges cannot erase slang. See journal/decisions/learning-neural-model.md.
EMBEDDING_WEIGHT = 2


def create_neural_bridge(class_count: int, **options: int) -> Bridge:
    """Return a bridge for `NeuralModel`, whose accuracy needs only 4 bits per value."""
    return Bridge(_describe_architecture(class_count), value_bits=4, value_limit=1.75, **options)


def _describe_architecture(class_count: int) -> Architecture:
    rows = Embeddings(class_count).parameters[: 2 * class_count]  # E1 and O; E2 gains nothing
    return Architecture.from_initial_rows("NeuralModel", rows)


class NeuralModel:
    """score(word) = count(last, word) + 2 exp(logit(word) - maximum logit).

    The counts are private. Only the embeddings, which give the logits, learn from other peers.
    It votes as `CountModel` does, which gives better labels than its own predictions.
    """

    def __init__(
        self,
        class_count: int,
        examples: Examples,
        *,
        votes_on_every_probe: bool = False,  # off by default: see `CountModel`
        private_epoch_count: int = PRIVATE_EPOCH_COUNT,
    ) -> None:
        self._class_count = class_count
        self._voter = CountModel(class_count, examples, votes_on_every_probe=votes_on_every_probe)
        self.set_examples(examples)
        self.embeddings = Embeddings(class_count)
        for _ in range(private_epoch_count):
            self.embeddings.train_epoch(examples)

    def set_examples(self, examples: Examples) -> None:
        self._examples = examples
        self._voter.set_examples(examples)
        bigram_keys = append_words(examples.contexts[:, 1], examples.targets)
        self._bigrams = SparseCounts.from_keys(bigram_keys)

    def predict_vote(self, probes: Array) -> Array:
        return self._voter.predict_vote(probes)

    def distill_labels(self, probes: Array, labels: Array) -> None:
        labelled = Examples(probes, labels).select_rows(labels != ABSTAIN)
        self.embeddings.train_epoch(concatenate_examples([self._examples, labelled]))

    def get_state(self) -> State:
        return self.embeddings.get_state()

    def set_state(self, state: State) -> None:
        self.embeddings.set_state(state)

    def predict_words(self, contexts: Array) -> Array:
        seen_words = np.flatnonzero(self.embeddings.is_seen)
        words = np.empty(len(contexts), np.int32)
        for batch, logits in self.embeddings.iterate_logits(contexts):
            # Only the word with the maximum logit, or one with a count, can have the best score.
            rows, best_columns = np.arange(len(logits)), logits.argmax(axis=1)
            best = SparseCounts(append_words(rows, seen_words[best_columns]), np.zeros(len(rows)))
            keys, counts = self._select_bigrams(contexts[batch, 1]).add_counts(best)
            key_rows, columns = keys >> WORD_BITS, seen_words.searchsorted(keys & WORD_MASK)
            margins = logits[key_rows, columns] - logits[key_rows, best_columns[key_rows]]
            words[batch] = select_best_keys(keys, _compute_scores(counts, margins)) & WORD_MASK
        return words

    def score_words(self, context: Array) -> Array:
        seen_words = np.flatnonzero(self.embeddings.is_seen)
        _, (logits,) = next(self.embeddings.iterate_logits(context[None]))
        counts = self._bigrams.get_counts(append_words(context[1:], seen_words))
        scores = np.full(self._class_count, -np.inf)
        scores[seen_words] = _compute_scores(counts, logits - logits.max(initial=-np.inf))
        return scores

    def describe_architecture(self) -> Architecture:
        return _describe_architecture(self._class_count)

    def measure_row_changes(self) -> Array:
        """Count the private examples of each row. Negative samples and labels are not evidence."""
        rows = [self._examples.contexts[:, 1], self._class_count + self._examples.targets]
        return np.bincount(np.concatenate(rows), minlength=2 * self._class_count)

    def get_rows(self, indices: Array) -> Array:
        return np.asarray(self.embeddings.parameters[indices])

    def set_rows(self, indices: Array, rows: Array) -> None:
        self.embeddings.parameters[indices] = rows
        self.embeddings.is_seen[indices[indices >= self._class_count] - self._class_count] = True

    def _select_bigrams(self, last_words: Array) -> SparseCounts:
        """Return the counts that follow each of `last_words`, keyed by its index and the word."""
        keys, counts = self._bigrams
        starts = (keys >> WORD_BITS).searchsorted(last_words)
        stops = (keys >> WORD_BITS).searchsorted(last_words, "right")
        rows = np.arange(len(last_words)).repeat(stops - starts)
        entries = np.arange(len(rows)) + (stops - np.cumsum(stops - starts))[rows]
        return SparseCounts(append_words(rows, keys[entries] & WORD_MASK), counts[entries])


def _compute_scores(counts: Array, margins: Array) -> Array:
    """`margins` are logits minus the maximum logit of their context."""
    return np.asarray(counts + EMBEDDING_WEIGHT * np.exp(margins))
