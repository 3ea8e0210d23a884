from collections import Counter

import numpy as np
import pytest

from tallynet.learning.count_model import BIGRAM_LABEL_CAP, TRIGRAM_LABEL_CAP, CountModel
from tallynet.learning.next_word import Examples

CLASS_COUNT = 12
ALL_CONTEXTS = np.array([(a, b) for a in range(CLASS_COUNT) for b in range(CLASS_COUNT)])


def create_examples(rows):
    array = np.array(rows).reshape(-1, 3)
    return Examples(array[:, :2], array[:, 2])


def compute_reference_scores(private_rows, label_rows, context):
    def count_successors(suffix_length, cap):
        def select_words(rows):
            start = 2 - suffix_length
            return [row[2] for row in rows if list(row[start:2]) == list(context[start:])]

        counts, labels = Counter(select_words(private_rows)), select_words(label_rows)
        for label in labels:
            counts[label] += cap / len(labels)
        return counts

    unigrams = count_successors(0, 0)
    bigrams = count_successors(1, BIGRAM_LABEL_CAP)
    trigrams = count_successors(2, TRIGRAM_LABEL_CAP)
    return np.array(
        [
            max(trigrams[word] - 1, 0)
            + 20 * (bigrams[word] + 5 * unigrams[word] / len(private_rows)) / (bigrams.total() or 1)
            for word in range(CLASS_COUNT)
        ]
    )


@pytest.mark.parametrize("seed", range(8))
def test_scores_and_predictions_match_a_naive_reference(seed):
    random = np.random.default_rng(seed)
    private_rows = random.zipf(1.5, (random.integers(1, 300), 3)) % CLASS_COUNT
    label_rows = random.integers(CLASS_COUNT, size=(60, 3))
    model = CountModel(CLASS_COUNT, create_examples(private_rows))
    model.distill_labels(*create_examples(label_rows))
    for context, word in zip(ALL_CONTEXTS, model.predict_words(ALL_CONTEXTS), strict=True):
        expected = compute_reference_scores(private_rows.tolist(), label_rows.tolist(), context)
        np.testing.assert_allclose(model.score_words(context).clip(min=0), expected)
        assert expected[word] == pytest.approx(expected.max())


@pytest.mark.parametrize(
    ("votes_on_every_probe", "expected"), [(False, [3, -1, -1, -1]), (True, [3, 3, 3, 3])]
)
def test_vote_abstains_on_an_unknown_word_unless_disabled(votes_on_every_probe, expected):
    examples = create_examples([(1, 2, 3)])
    model = CountModel(CLASS_COUNT, examples, votes_on_every_probe=votes_on_every_probe)
    assert model.predict_vote(np.array([(1, 2), (0, 2), (2, 5), (2, 1)])).tolist() == expected


@pytest.mark.parametrize("foreign_probe_count", [10, 1000])
def test_vote_abstains_on_a_shared_word_after_a_quoted_foreign_word(foreign_probe_count):
    own_word, shared_word, foreign_word = 1, 2, 3
    rows = [(own_word, shared_word, 4)] * 100 + [(5, own_word, 4)] * 200 + [(foreign_word, 6, 7)]
    probes = [(own_word, shared_word)] * 10 + [(foreign_word, shared_word)] * 10
    probes += [(8, 9)] * foreign_probe_count
    vote = CountModel(CLASS_COUNT, create_examples(rows)).predict_vote(np.array(probes))
    assert vote[:20].tolist() == [4] * 10 + [-1] * 10


def test_labels_change_predictions_but_not_votes():
    model = CountModel(CLASS_COUNT, create_examples([(1, 2, word) for word in range(8)]))
    probes = np.array([(4, 5)])
    model.distill_labels(probes, np.array([9]))
    assert model.predict_words(probes).tolist() == [9]
    assert model.predict_vote(probes).tolist() == [-1]


def test_many_labels_for_one_word_do_not_erase_slang():
    model = CountModel(CLASS_COUNT, create_examples([(1, 2, 11), (3, 2, 11), (4, 2, 11)]))
    probes = np.array([(word, 2) for word in range(CLASS_COUNT)] * 50)
    model.distill_labels(probes, np.full(len(probes), 7))
    assert (model.predict_words(probes) == 11).all()


def test_new_label_replaces_the_old_one_and_abstention_keeps_it():
    examples = create_examples([(1, 2, word) for word in range(8)])
    model, restored = CountModel(CLASS_COUNT, examples), CountModel(CLASS_COUNT, examples)
    probes = np.array([(4, 5), (4, 6)])
    for labels in ([-1, -1], [8, 9], [8, 9], [10, -1]):
        model.distill_labels(probes, np.array(labels))
    restored.set_state(model.get_state())
    assert model.predict_words(probes).tolist() == [10, 9]
    assert restored.predict_words(probes).tolist() == [10, 9]


def test_model_without_examples_abstains_on_every_probe():
    model = CountModel(CLASS_COUNT, create_examples(np.empty(0, np.int32)))
    assert (model.predict_vote(ALL_CONTEXTS) == -1).all()
