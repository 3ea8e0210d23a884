"""An interpolated trigram model that distills labels as capped pseudo-counts."""

import numpy as np

from tallynet.learning.evidence import has_word_evidence
from tallynet.learning.learner import Array, State
from tallynet.learning.next_word import Examples, encode_contexts
from tallynet.learning.sparse_counts import (
    WORD_BITS,
    WORD_MASK,
    SparseCounts,
    append_words,
    look_up_values,
    select_best_keys,
)
from tallynet.tally.vector import ABSTAIN

UNIGRAM_WEIGHT = 5
BIGRAM_WEIGHT = 20
TRIGRAM_DISCOUNT = 1
# The total pseudo-count that labels add to one context. A weight per probe would erase slang,
# because a frequent word has many probes. See journal/decisions/learning-count-model.md.
BIGRAM_LABEL_CAP = 1.5
TRIGRAM_LABEL_CAP = 2.0
BIGRAM_MASK = (1 << 2 * WORD_BITS) - 1


def _count_trigrams(examples: Examples) -> SparseCounts:
    keys = append_words(encode_contexts(examples.contexts), examples.targets)
    return SparseCounts.from_keys(keys)


def _count_bigrams(trigrams: SparseCounts) -> SparseCounts:
    return SparseCounts.from_keys(trigrams.keys & BIGRAM_MASK, trigrams.counts)


class _Predictor:
    """The scores of one fixed set of counts, with the best word of each context precomputed."""

    def __init__(self, unigrams: Array, bigrams: SparseCounts, trigrams: SparseCounts) -> None:
        self.unigrams = unigrams
        self.bigrams = bigrams
        self.trigrams = trigrams
        self._last_word_counts = np.bincount(
            bigrams.keys >> WORD_BITS, bigrams.counts, len(unigrams)
        )

        # A word without a count at one order cannot outscore the best word of the order below.
        self._best_words = np.full(len(unigrams), unigrams.argmax(), np.int32)
        best_keys = self._select_best(bigrams.keys, order=2)
        self._best_words[best_keys >> WORD_BITS] = best_keys & WORD_MASK
        best_keys = self._select_best(trigrams.keys[trigrams.counts > TRIGRAM_DISCOUNT], order=3)
        self._contexts, self._context_words = best_keys >> WORD_BITS, best_keys & WORD_MASK

    def predict_words(self, contexts: Array) -> Array:
        defaults = self._best_words[contexts[:, 1]]
        keys = encode_contexts(contexts)
        return look_up_values(self._contexts, self._context_words, keys, defaults).astype(np.int32)

    def score_keys(self, keys: Array, order: int) -> Array:
        bigram_keys = keys & BIGRAM_MASK
        scores: Array = self.bigrams.get_counts(bigram_keys)
        scores += UNIGRAM_WEIGHT * self.unigrams[keys & WORD_MASK]
        if order == 3:
            last_word_counts = self._last_word_counts[bigram_keys >> WORD_BITS]
            scores *= BIGRAM_WEIGHT / np.where(last_word_counts > 0, last_word_counts, 1)
            scores += np.maximum(self.trigrams.get_counts(keys) - TRIGRAM_DISCOUNT, 0)
        return scores

    def _select_best(self, keys: Array, order: int) -> Array:
        """Return each context's best key among `keys` and the best word of the order below."""
        best_keys = select_best_keys(keys, self.score_keys(keys, order))
        contexts = best_keys >> WORD_BITS
        backoff_keys = append_words(contexts, self._best_words[contexts & WORD_MASK])
        is_better = self.score_keys(backoff_keys, order) > self.score_keys(best_keys, order)
        return np.where(is_better, backoff_keys, best_keys)


class CountModel:
    """The default next-word model.

    It votes from private counts only: a vote from distilled counts repeats the previous labels,
    which then never improve.
    """

    def __init__(
        self,
        class_count: int,
        examples: Examples,
        *,
        # Off by default: peers without evidence outvote those with it, and the largest language
        # takes the labels of all others. Turn it on only if all peers' data is alike.
        # See journal/decisions/learning-count-model.md.
        votes_on_every_probe: bool = False,
    ) -> None:
        if class_count > WORD_MASK + 1:
            raise ValueError(f"class_count is {class_count}; expected at most {WORD_MASK + 1}")
        self._class_count = class_count
        self._votes_on_every_probe = votes_on_every_probe
        self._labels = SparseCounts.from_keys(np.empty(0, np.int64))
        self.set_examples(examples)

    def set_examples(self, examples: Examples) -> None:
        """Replace the private data, and keep the distilled labels."""
        self._contexts = examples.contexts
        unigrams = np.bincount(examples.targets, minlength=self._class_count)
        trigrams = _count_trigrams(examples)
        self._private = _Predictor(
            unigrams / max(len(examples.targets), 1), _count_bigrams(trigrams), trigrams
        )
        self._distilled: _Predictor | None = None

    def predict_vote(self, probes: Array) -> Array:
        vote = self._private.predict_words(probes)
        if not self._votes_on_every_probe:
            vote[~has_word_evidence(self._contexts, probes, self._class_count)] = ABSTAIN
        return vote

    def distill_labels(self, probes: Array, labels: Array) -> None:
        """Replace the labels of the contexts that have a new one, and keep all others."""
        latest = _count_trigrams(Examples(probes, labels).select_rows(labels != ABSTAIN))
        contexts = self._labels.keys >> WORD_BITS
        is_kept = look_up_values(latest.keys >> WORD_BITS, latest.counts, contexts, 0) == 0
        self._labels = self._labels.select_entries(is_kept).add_counts(latest)
        self._distilled = None

    def get_state(self) -> State:
        return {"label_keys": self._labels.keys, "label_counts": self._labels.counts}

    def set_state(self, state: State) -> None:
        self._labels = SparseCounts(state["label_keys"], state["label_counts"])
        self._distilled = None

    def predict_words(self, contexts: Array) -> Array:
        return self._get_distilled().predict_words(contexts)

    def predict_local_words(self, contexts: Array) -> Array:
        """Return what `predict_words` would without any distilled label."""
        return self._private.predict_words(contexts)

    def score_words(self, context: Array) -> Array:
        keys = append_words(encode_contexts(context[None]), np.arange(self._class_count))
        scores = self._get_distilled().score_keys(keys, order=3)
        return np.where(scores > 0, scores, -np.inf)

    def _get_distilled(self) -> _Predictor:
        if self._distilled is None:
            bigrams = _count_bigrams(self._labels).normalize_contexts(BIGRAM_LABEL_CAP)
            trigrams = self._labels.normalize_contexts(TRIGRAM_LABEL_CAP)
            self._distilled = _Predictor(
                self._private.unigrams,
                self._private.bigrams.add_counts(bigrams),
                self._private.trigrams.add_counts(trigrams),
            )
        return self._distilled
