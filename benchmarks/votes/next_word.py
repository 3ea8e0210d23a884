"""The votes of next-word learners on the private text of a synthetic corpus."""

from collections.abc import Sequence

import numpy as np

from benchmarks.harness.workload import ABSTAIN, CLASS_COUNT, PROBE_COUNT, VoteGenerator, Votes
from benchmarks.votes.corpus import Corpus

PUBLIC_EXAMPLE_COUNT = 1_000_000
PROBE_SET_COUNT = 6
UNIGRAM_WEIGHT = 5.0
BIGRAM_WEIGHT = 20.0


def find_group_maxima(sorted_groups: np.ndarray, scores: np.ndarray) -> np.ndarray:
    """Return the index of the first highest score in each run of equal `sorted_groups`."""
    order = np.lexsort((-scores, sorted_groups))
    return order[np.diff(sorted_groups[order], prepend=-1) != 0]


def predict_words(examples: np.ndarray, contexts: np.ndarray) -> np.ndarray:
    """Return the top word for each sorted context key, `last * CLASS_COUNT + second_last`."""
    second_last, last, target = examples.astype(np.int64).T
    unigram_scores = np.bincount(target, minlength=CLASS_COUNT) * (UNIGRAM_WEIGHT / len(target))
    scale = BIGRAM_WEIGHT / np.maximum(np.bincount(last, minlength=CLASS_COUNT), 1)

    bigrams, bigram_counts = np.unique(last * CLASS_COUNT + target, return_counts=True)
    rows, words = np.divmod(bigrams, CLASS_COUNT)
    bigram_scores = (bigram_counts + unigram_scores[words]) * scale[rows]
    best = find_group_maxima(rows, bigram_scores)
    best_words, best_scores = np.full(CLASS_COUNT, ABSTAIN), np.zeros(CLASS_COUNT)
    best_words[rows[best]], best_scores[rows[best]] = words[best], bigram_scores[best]
    predictions = best_words[contexts // CLASS_COUNT]

    keys = (last * CLASS_COUNT + second_last) * CLASS_COUNT + target
    trigrams, counts = np.unique(keys, return_counts=True)
    trigram_contexts, words = np.divmod(trigrams[counts > 1], CLASS_COUNT)
    rows = trigram_contexts // CLASS_COUNT
    backoff_scores = bigram_scores[np.searchsorted(bigrams, rows * CLASS_COUNT + words)]
    scores = counts[counts > 1] - 1 + backoff_scores
    best = find_group_maxima(trigram_contexts, scores)
    best = best[
        np.isin(trigram_contexts[best], contexts) & (scores[best] > best_scores[rows[best]])
    ]
    predictions[np.searchsorted(contexts, trigram_contexts[best])] = words[best]
    return predictions


def get_context_keys(examples: np.ndarray) -> np.ndarray:
    return examples[:, 1].astype(np.int64) * CLASS_COUNT + examples[:, 0]


def build_keyboard_votes(corpus: Corpus) -> VoteGenerator:
    """Each phone runs a count model on its text, a further 10% of which arrives in each round.

    It abstains on a probe whose last word it has not seen.
    """
    phone_examples = corpus.sample_phone_examples(corpus.example_counts)
    probe_keys = get_context_keys(corpus.sample_global_examples(PROBE_COUNT))
    contexts, inverse = np.unique(probe_keys, return_inverse=True)

    def generate_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        votes = np.empty((len(peers), len(inverse[probes])), np.int32)
        for row, peer in enumerate(peers):
            examples = phone_examples[peer]
            visible_examples = examples[: len(examples) * round_number // 10]
            votes[row] = predict_words(visible_examples, contexts)[inverse[probes]]
        return votes

    return generate_votes


def build_new_probe_votes(corpus: Corpus) -> VoteGenerator:
    """The most frequent two-word contexts are dealt into six sets of probes, one for each round.

    A phone votes the word that it has typed most often after exactly that context, or abstains. So
    votes are sparse, and neither votes nor labels resemble the previous labels.
    """
    phone_examples = corpus.sample_phone_examples(corpus.example_counts)
    public_keys = get_context_keys(corpus.sample_global_examples(PUBLIC_EXAMPLE_COUNT))
    contexts, counts = np.unique(public_keys, return_counts=True)
    pool = contexts[np.lexsort((corpus.rng.random(len(counts)), -counts))]

    def generate_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        probe_set = pool[round_number % PROBE_SET_COUNT :: PROBE_SET_COUNT][:PROBE_COUNT]
        probe_keys = np.sort(probe_set)[probes]
        votes = np.full((len(peers), len(probe_keys)), ABSTAIN, np.int32)
        for vote, peer in zip(votes, peers, strict=True):
            examples = phone_examples[peer]
            keys = get_context_keys(examples) * CLASS_COUNT + examples[:, 2]
            trigrams, trigram_counts = np.unique(keys, return_counts=True)
            rows, words = np.divmod(trigrams, CLASS_COUNT)
            best = find_group_maxima(rows, trigram_counts)
            best = best[np.isin(rows[best], probe_keys)]
            vote[np.searchsorted(probe_keys, rows[best])] = words[best]
        return votes

    return generate_votes
