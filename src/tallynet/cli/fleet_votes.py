"""The kinds of votes that `tallynet simulate-fleet` can submit."""

import functools
from collections.abc import Callable

import numpy as np

from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples
from tallynet.learning.synthetic import CLASS_COUNT, Stream, SyntheticCorpus
from tallynet.simulation.sizing.model import VoteGenerator
from tallynet.tally.vector import ABSTAIN, Vector

_PROBE_AUTHOR_COUNT = 200  # one period of the corpus's language assignment
_PROBE_SET_COUNT = 6
_PUBLIC_EXAMPLES_PER_PROBE = 20


def _encode_contexts(examples: Examples) -> Array:
    contexts = examples.contexts.astype(np.int64)
    return np.asarray(contexts[:, 1] * CLASS_COUNT + contexts[:, 0])


def _predict_successors(keys: Array, targets: Array, queries: Array) -> Vector:
    """Return the most frequent target of each query among `keys`, or ABSTAIN if it has none."""
    pairs, counts = np.unique(keys * CLASS_COUNT + targets, return_counts=True)
    pair_keys, words = np.divmod(pairs[np.lexsort((-counts, pairs // CLASS_COUNT))], CLASS_COUNT)
    positions = np.minimum(np.searchsorted(pair_keys, queries), len(pairs) - 1)
    return np.where(pair_keys[positions] == queries, words[positions], ABSTAIN).astype(np.int32)


def build_keyboard_votes(probe_count: int, seed: int) -> VoteGenerator:
    """Each phone votes the word that it has typed most often after the probe's last word.

    It has typed a further 10% of its text in each round.
    """
    corpus = SyntheticCorpus(seed)
    probes = corpus.generate_fleet_examples(Stream.PROBES, _PROBE_AUTHOR_COUNT, probe_count)
    get_examples = functools.cache(corpus.generate_private_examples)
    last_words, inverse = np.unique(probes.contexts[:, 1], return_inverse=True)

    def generate_vote(round_number: int, phone_index: int) -> Vector:
        examples = get_examples(phone_index)
        visible = examples.select_rows(slice(len(examples.targets) * round_number // 10))
        keys = visible.contexts[:, 1].astype(np.int64)
        return _predict_successors(keys, visible.targets, last_words)[inverse]

    return generate_vote


def build_new_probe_votes(probe_count: int, seed: int) -> VoteGenerator:
    """Each round has other probes, and a phone votes only on the contexts that it has typed."""
    corpus = SyntheticCorpus(seed)
    example_count = _PUBLIC_EXAMPLES_PER_PROBE * probe_count
    text = corpus.generate_fleet_examples(Stream.PROBES, _PROBE_AUTHOR_COUNT, example_count)
    contexts, counts = np.unique(_encode_contexts(text), return_counts=True)
    pool = np.resize(contexts[np.argsort(-counts, kind="stable")], (probe_count, _PROBE_SET_COUNT))
    probe_sets = np.sort(pool.T)
    get_examples = functools.cache(corpus.generate_private_examples)

    def generate_vote(round_number: int, phone_index: int) -> Vector:
        examples, probes = get_examples(phone_index), probe_sets[round_number % _PROBE_SET_COUNT]
        return _predict_successors(_encode_contexts(examples), examples.targets, probes)

    return generate_vote


def build_close_votes(probe_count: int, seed: int) -> VoteGenerator:
    """On each probe, two classes get 45% of the votes each; 2% abstain, and 8% are uniform."""

    @functools.lru_cache(maxsize=1)
    def draw_candidates(round_number: int) -> Vector:
        random = np.random.default_rng([seed, round_number])
        return random.integers(CLASS_COUNT, size=(2, probe_count), dtype=np.int32)

    generate_random_vote = build_random_votes(probe_count, seed)

    def generate_vote(round_number: int, index: int) -> Vector:
        draws = np.random.default_rng([seed, round_number, index, 2]).random(probe_count)
        choices = [*draw_candidates(round_number), np.int32(ABSTAIN)]
        conditions = [draws < 0.45, draws < 0.9, draws < 0.92]
        return np.select(conditions, choices, generate_random_vote(round_number, index))

    return generate_vote


def build_sparse_votes(probe_count: int, seed: int) -> VoteGenerator:
    """60% of a vote abstains, 28% is the probe's usual class, and 12% is the peer's own.

    Another 1% changes in each round, and each 50th probe has two classes that tie.
    """

    def draw_words(*key: int) -> tuple[Vector, Array]:
        ranks, draws = np.random.default_rng([seed, *key]).random((2, probe_count))
        return (CLASS_COUNT**ranks).astype(np.int32) - 1, draws

    usual_words, _ = draw_words()

    def generate_vote(round_number: int, index: int) -> Vector:
        own_words, draws = draw_words(1, index)
        new_words, changes = draw_words(2, index, round_number)
        vote = np.where(draws < 0.6, ABSTAIN, np.where(draws < 0.88, usual_words, own_words))
        vote = np.where(changes < 0.01, new_words, vote)
        vote[::50] = (usual_words + (changes < 0.5))[::50]
        return vote

    return generate_vote


def build_random_votes(probe_count: int, seed: int) -> VoteGenerator:
    def generate_vote(round_number: int, index: int) -> Vector:
        random = np.random.default_rng([seed, round_number, index, 1])
        return random.integers(CLASS_COUNT, size=probe_count, dtype=np.int32)

    return generate_vote


VOTE_KINDS: dict[str, Callable[[int, int], VoteGenerator]] = {
    "keyboard": build_keyboard_votes,
    "new-probes": build_new_probe_votes,
    "close": build_close_votes,
    "sparse": build_sparse_votes,
    "random": build_random_votes,
}
