import hashlib
from collections import Counter

import numpy as np
import pytest

from tallynet.learning.keyboard.label_log import LabelLog, select_probes
from tallynet.learning.keyboard.probes import Probes
from tallynet.learning.keyboard.schedule import Pool, Schedule
from tallynet.learning.keyboard.spelling import PrefixTrie, Spelling
from tests.learning.keyboard.support import (
    create_keyboards,
    create_task,
    generate_text,
    run_rounds,
)


@pytest.mark.parametrize(("class_count", "pass_index"), [(32, 0), (37, 1), (101, 5)])
def test_each_accepted_word_has_its_own_cell_and_decodes(class_count, pass_index):
    sizes = np.array([48, 3, 16, 7, 1, 9, 32, 15])
    contexts = np.column_stack([np.arange(8), np.arange(8)[::-1]])
    groups = [(contexts[:6], sizes[:6]), (contexts[6:], sizes[6:])]
    probes = Probes(groups, class_count, pass_index)
    cells = set()
    for index, context in enumerate(probes.contexts):
        words = np.arange(class_count)
        indices, classes = probes.encode_words(np.full(class_count, index), words)
        accepted_count = min(class_count, sizes[context[0]] * class_count // 16)
        assert np.flatnonzero(indices >= 0).tolist() == list(range(accepted_count))
        for word in range(accepted_count):
            cells.add((indices[word], classes[word]))
            labels = np.full(9, -1)
            labels[indices[word]] = classes[word]
            decoded = probes.decode_labels(labels, np.zeros(9))
            assert (decoded.contexts.tolist(), decoded.words.tolist()) == ([list(context)], [word])
    assert len(cells) == (sizes * class_count // 16).clip(max=class_count).sum()


def test_label_that_its_probe_does_not_accept_is_ignored():
    probes = Probes([(np.array([[5]]), np.array([32]))], 10, 0)
    assert probes.decode_labels(np.array([3, 3, 3]), np.zeros(3)).words.tolist() == [3]


def test_schedule_of_a_stored_task_never_changes():
    """Peers with different releases of this code would count votes for the wrong words."""
    tokens = np.arange(4000) ** 2 % 4999 + 1
    sizes = np.concatenate([np.arange(50, 0, -1) * 16, np.arange(1950) % 15 + 1])
    pool = Pool(np.arange(2000) + 10, np.arange(2000) % 3 + 1, sizes)
    schedule, digest, previous = Schedule(tokens, pool, 5000, 600), hashlib.sha256(), None
    for number in range(1, 9):
        probes = schedule.select_probes(number, previous)
        indices = np.arange(len(probes.contexts))
        for array in (probes.contexts, *probes.encode_words(indices, indices % 300 + 100)):
            digest.update(array.astype("<i8").tobytes())
        previous = (np.arange(600) * 7 % 5000, np.arange(600) % 4)
    assert digest.hexdigest()[:16] == "fdd1b1236958f204"
    trie = PrefixTrie(3, ["", chr(2 * ord("l"))])
    digest.update(
        Spelling(5000, 190, "é").create_vote(trie, ["lol", "😂", "été"]).astype("<i8").tobytes()
    )
    assert digest.hexdigest()[:16] == "1a3b9103188a7c25"


def test_probes_change_are_sorted_by_last_word_and_repeat_with_other_buckets(tmp_path):
    task = create_task(tmp_path, generate_text(0, 200), probe_count=500)
    rounds = [task.schedule.select_probes(number, None) for number in range(1, 12)]
    assert len({probes.contexts.tobytes() for probes in rounds[:9]}) == 9
    assert all((np.diff(probes.contexts[:, -1]) >= 0).all() for probes in rounds)
    first, repeated = (p for p in rounds if np.array_equal(p.contexts, rounds[1].contexts))
    arguments = (np.zeros(100, int), np.arange(100))
    assert (first.encode_words(*arguments)[0] != repeated.encode_words(*arguments)[0]).any()


def test_votes_and_labels_match_a_naive_count(tmp_path):
    # With 4,000 classes, rare contexts share probes.
    rare_words = "\n".join(f"x{index}" for index in range(4000))
    task = create_task(tmp_path, generate_text(0, 100) + rare_words, probe_count=6000)
    texts = [generate_text(seed, 100) for seed in range(1, 7)]
    keyboards = create_keyboards(tmp_path, task, texts)
    results = run_rounds(keyboards, 3)
    classes = {word: index for index, word in enumerate(task.words)}
    counts = [Counter() for _ in texts]
    for counter, text in zip(counts, texts, strict=True):
        for line in text.splitlines():
            tokens = [1, *(classes.get(word, 0) for word in line.split())]
            for order in (1, 2, 3):
                ngrams = (tokens[i : i + order + 1] for i in range(len(tokens) - order))
                counter.update((*[-1] * (3 - order), *ngram) for ngram in ngrams)

    probes, expected_counts = select_probes(task, results[0]), Counter()
    for ngram, count in counts[0].items():
        indices = np.flatnonzero((probes.contexts == ngram[:3]).all(axis=1))
        for probe in probes.encode_words(indices, np.full(len(indices), ngram[3]))[0].tolist():
            expected_counts[probe] = max(expected_counts[probe], count)
    vote = keyboards[0].create_vote(results[0])[task.is_context_probe]
    contexts, words, voted_probes = probes.decode_labels(vote, np.arange(len(vote)))
    ngrams = map(tuple, np.column_stack([contexts, words]).tolist())
    del expected_counts[-1]
    assert (
        dict(zip(voted_probes.tolist(), map(counts[0].get, ngrams), strict=True)) == expected_counts
    )

    contexts, words, exponents = LabelLog().append_rounds(task, None, results).select_labels(3)
    ngrams = list(map(tuple, np.column_stack([contexts, words]).tolist()))
    phone_counts = np.array([sum(ngram in counter for counter in counts) for ngram in ngrams])
    assert len(set(ngrams)) == len(ngrams) > 300
    assert (phone_counts >= 3 << exponents).all()


def test_labels_decode_where_indices_have_32_bits(monkeypatch):
    probes = Probes([(np.arange(50_000)[:, None], np.full(50_000, 16))], 100_000, 0)
    labels, find_indices = np.full(50_000, 7, np.int32), np.flatnonzero
    monkeypatch.setattr(np, "flatnonzero", lambda mask: find_indices(mask).astype(np.int32))
    assert probes.decode_labels(labels, np.zeros(50_000, np.int8)).words.tolist() == [7] * 50_000
