"""Synthetic keyboard text: six disjoint languages, bilingual phones and private slang.

Every sample is a pure function of the seed, a `Stream` and the phone's index, so one process can
generate one phone's data without the data of any other.

The languages have Zipf vocabularies, and the next word depends on the last two. A phone has 2,000
to 50,000 examples, on average a sixth of them in a second language. This favors the count model.
"""

import enum
from typing import NamedTuple

import numpy as np

from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples, concatenate_examples, select_distinct_contexts
from tallynet.learning.task import Task
from tallynet.learning.text import DEFAULT_MINIMUM_LABEL_VOTES

CLASS_COUNT = 32_000
PROBE_COUNT = 50_000
LANGUAGE_NAMES = ("A", "B", "C", "D", "E", "F")
PHONE_FRACTIONS = np.array([0.5, 0.25, 0.13, 0.07, 0.035, 0.015])
WORD_COUNTS = (8000, 6000, 5000, 4000, 3000, 2000)
FIRST_SLANG_WORD = sum(WORD_COUNTS)
SLANG_RULE_COUNT = 30
CLUSTER_COUNT = 48
CLUSTER_GROUP_COUNT = 4
SUCCESSOR_PROBABILITIES = (0.60, 0.20, 0.12, 0.08)
COMPONENT_CONCENTRATIONS = (2.0, 2.0, 1.5, 2.5)
EXAMPLES_PER_SENTENCE = 10


class Stream(enum.IntEnum):
    """Independent random streams. Renumbering changes the data of every seed."""

    LANGUAGES = 0
    PROFILE = 1
    PRIVATE = 2
    OWN_TEST = 3
    GLOBAL_TEST = 4
    PROBES = 5


class PhoneProfile(NamedTuple):
    language: int
    second_language: int
    second_language_probability: float
    example_count: int
    slang_triggers: Array
    slang_words: Array


def assign_language(phone_index: int) -> int:
    """Return the first language of a phone.

    Adams's apportionment keeps every prefix of the phones close to `PHONE_FRACTIONS`, and gives
    each language a phone before any language gets a second one.
    """
    phone_counts = np.zeros(len(PHONE_FRACTIONS))
    language = 0
    # The shares are multiples of 1/200, so the sequence repeats after 200 phones.
    for _ in range(phone_index % 200 + 1):
        language = int(np.argmin(phone_counts / PHONE_FRACTIONS))
        phone_counts[language] += 1
    return language


class SyntheticCorpus:
    """The public language tables of one seed.

    Internally a word is its position in the concatenated frequency rankings of the languages,
    followed by the slang words. Public methods take and return shuffled class indices.
    """

    def __init__(self, seed: int) -> None:
        self._seed = seed
        random = self._create_random(Stream.LANGUAGES)
        self._classes = random.permutation(CLASS_COUNT).astype(np.int32)
        self._first_words = np.cumsum((0, *WORD_COUNTS))
        # Language i occupies the interval (i, i + 1], so one search samples any mix of languages.
        weights = [np.cumsum(1 / (np.arange(count) + 2.7)) for count in WORD_COUNTS]
        self._unigram_cdf = np.concatenate([i + cdf / cdf[-1] for i, cdf in enumerate(weights)])

        languages = np.arange(len(WORD_COUNTS))
        word_languages = np.repeat(languages, WORD_COUNTS)
        self._clusters = np.zeros(CLASS_COUNT, np.int64)
        self._clusters[:FIRST_SLANG_WORD] = word_languages * CLUSTER_COUNT + random.integers(
            CLUSTER_COUNT, size=FIRST_SLANG_WORD
        )
        self._component_cdf = np.zeros((CLASS_COUNT, 3))  # zero: the unigram law follows slang
        self._component_cdf[:FIRST_SLANG_WORD] = random.dirichlet(
            COMPONENT_CONCENTRATIONS, FIRST_SLANG_WORD
        ).cumsum(axis=1)[:, :3]

        def draw_successors(row_languages: Array) -> Array:
            columns = [self._draw_unigrams(random, row_languages) for _ in SUCCESSOR_PROBABILITIES]
            return np.stack(columns, axis=1)

        self._word_successors = draw_successors(np.resize(word_languages, CLASS_COUNT))
        self._cluster_successors = draw_successors(np.repeat(languages, CLUSTER_COUNT))
        self._pair_successors = draw_successors(
            np.repeat(languages, CLUSTER_COUNT * CLUSTER_GROUP_COUNT)
        )
        # The language of each class; -1 for slang.
        self.class_languages = np.full(CLASS_COUNT, -1)
        self.class_languages[self._classes[:FIRST_SLANG_WORD]] = word_languages

    def create_task(self, phone_count: int, round_count: int, rotation_percent: int) -> Task:
        """Return distinct probes from public text, enough for `round_count` rounds."""
        rotation_count = PROBE_COUNT * rotation_percent // 100
        pool_size = PROBE_COUNT + (round_count - 1) * rotation_count
        # Contexts repeat: 500,000 distinct ones take about 1,400,000 examples.
        text = self.generate_fleet_examples(Stream.PROBES, phone_count, 4 * pool_size)
        probe_pool = select_distinct_contexts(text.contexts, pool_size)
        if rotation_count == 0:  # by last word, so that a slice of a vote reveals few others
            probe_pool = probe_pool[np.lexsort(probe_pool.T)]
        sizes = (CLASS_COUNT, PROBE_COUNT, rotation_count)
        return Task(probe_pool, *sizes, minimum_label_votes=DEFAULT_MINIMUM_LABEL_VOTES)

    def generate_private_examples(self, phone_index: int) -> Examples:
        """Return everything that one phone types, in typing order."""
        example_count = self._create_profile(phone_index).example_count
        return self.generate_examples(Stream.PRIVATE, phone_index, example_count)

    def generate_fleet_examples(
        self, stream: Stream, phone_count: int, example_count: int
    ) -> Examples:
        """Return new text of uniformly drawn phones, shuffled."""
        random = self._create_random(stream)
        counts = random.multinomial(example_count, np.full(phone_count, 1 / phone_count))
        examples = concatenate_examples(
            self.generate_examples(stream, index, int(count)) for index, count in enumerate(counts)
        )
        return examples.select_rows(random.permutation(example_count))

    def generate_examples(self, stream: Stream, phone_index: int, example_count: int) -> Examples:
        """Return text with the language mix and the slang of one phone."""
        profile = self._create_profile(phone_index)
        random = self._create_random(stream, phone_index)
        sentence_count = -(-example_count // EXAMPLES_PER_SENTENCE)
        is_second = random.random(sentence_count) < profile.second_language_probability
        languages = np.where(is_second, profile.second_language, profile.language)
        slang_by_trigger = np.zeros(CLASS_COUNT, np.int32)
        slang_by_trigger[profile.slang_triggers] = profile.slang_words

        words = [self._draw_unigrams(random, languages) for _ in range(2)]
        for _ in range(EXAMPLES_PER_SENTENCE):
            regular = self._draw_next_words(random, languages, words[-2], words[-1])
            slang = slang_by_trigger[words[-1]]
            is_slang = (slang > 0) & (random.random(sentence_count) < 0.5)
            words.append(np.where(is_slang, slang, regular))
        sentences = self._classes[np.stack(words, axis=1)]
        windows = np.lib.stride_tricks.sliding_window_view(sentences, 3, axis=1).reshape(-1, 3)
        return Examples(windows[:example_count, :2], windows[:example_count, 2])

    def _create_random(self, stream: Stream, phone_index: int = -1) -> np.random.Generator:
        return np.random.default_rng([self._seed, stream, phone_index + 1])

    def _create_profile(self, phone_index: int) -> PhoneProfile:
        random = self._create_random(Stream.PROFILE, phone_index)
        language = assign_language(phone_index)
        other_shares = np.where(np.arange(len(PHONE_FRACTIONS)) == language, 0, PHONE_FRACTIONS)
        trigger_ranks = random.choice(np.arange(10, 301), SLANG_RULE_COUNT, replace=False)
        return PhoneProfile(
            language=language,
            second_language=random.choice(
                len(PHONE_FRACTIONS), p=other_shares / other_shares.sum()
            ),
            second_language_probability=random.beta(1, 5),
            example_count=int(np.clip(random.lognormal(np.log(8000), 0.7), 2000, 50_000)),
            slang_triggers=self._first_words[language] + trigger_ranks,
            slang_words=random.integers(FIRST_SLANG_WORD, CLASS_COUNT, SLANG_RULE_COUNT),
        )

    def _draw_unigrams(self, random: np.random.Generator, languages: Array) -> Array:
        return np.searchsorted(self._unigram_cdf, languages + random.random(len(languages)))

    def _draw_next_words(
        self, random: np.random.Generator, languages: Array, second_last: Array, last: Array
    ) -> Array:
        components = (random.random((len(last), 1)) >= self._component_cdf[last]).sum(axis=1)
        ranks = random.choice(len(SUCCESSOR_PROBABILITIES), len(last), p=SUCCESSOR_PROBABILITIES)
        clusters = self._clusters[last]
        pairs = clusters * CLUSTER_GROUP_COUNT + self._clusters[second_last] % CLUSTER_GROUP_COUNT
        candidates = (
            self._word_successors[last, ranks],
            self._cluster_successors[clusters, ranks],
            self._pair_successors[pairs, ranks],
            self._draw_unigrams(random, languages),
        )
        return np.asarray(np.choose(components, candidates))
