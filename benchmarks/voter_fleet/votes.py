"""A new `keyboard` vote for each phone and round, in 0.1 ms, and a linear hash of their tally.

A count model takes 9 ms for a vote, so only `model_count` of them run. In each round, a phone takes
the vote of a random one of its language, and draws its own words for the predictions that no other
model shares. So all votes differ, and the tally keeps gaining entries as the fleet grows.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from benchmarks.harness.workload import ABSTAIN, CLASS_COUNT
from benchmarks.voter_fleet.schedule import Plan
from benchmarks.votes.corpus import Corpus
from benchmarks.votes.next_word import build_keyboard_votes
from tallynet.tally.vector import Vector

# The rounds cycle through these tenths of each model's text.
TEXT_TENTHS = (5, 6, 7)


class _Model(NamedTuple):
    vote: np.ndarray
    rare_probes: np.ndarray  # no other model has its prediction on these
    word_indices: np.ndarray  # by rare probe, into `rare_words`
    rare_words: np.ndarray


def _describe_models(votes: np.ndarray) -> list[_Model]:
    order = np.argsort(votes, axis=0, kind="stable")
    is_boundary = np.diff(np.take_along_axis(votes, order, 0), axis=0, prepend=-2, append=-2) != 0
    is_unique = np.empty(votes.shape, bool)
    np.put_along_axis(is_unique, order, is_boundary[:-1] & is_boundary[1:], 0)
    models = []
    for vote, is_rare in zip(votes, is_unique & (votes != ABSTAIN), strict=True):
        words, word_indices = np.unique(vote[is_rare], return_inverse=True)
        models.append(_Model(vote, np.flatnonzero(is_rare), word_indices, words))
    return models


class FleetVotes:
    def __init__(self, plan: Plan) -> None:
        self._plan, self._task = plan, plan.task
        if self._task.class_count != CLASS_COUNT:
            raise ValueError(f"class_count is {self._task.class_count}; expected {CLASS_COUNT}")
        corpus = Corpus(plan.schedule.model_count, plan.seed)
        generate_votes, probes = build_keyboard_votes(corpus), slice(self._task.probe_count)
        # By text stage and language: the models, and all their rare words.
        self._pools: list[dict[int, tuple[list[_Model], np.ndarray]]] = []
        for tenths in TEXT_TENTHS[: plan.schedule.round_count]:
            votes = generate_votes(tenths, range(corpus.phone_count), probes)
            models, pool = _describe_models(votes.astype(np.int16)), {}
            for language in np.unique(corpus.primary_language):
                members = [models[i] for i in np.flatnonzero(corpus.primary_language == language)]
                pool[language] = members, np.concatenate([model.rare_words for model in members])
            self._pools.append(pool)

    def generate_vote(self, round_number: int, voter: int) -> Vector:
        rng = np.random.default_rng([self._plan.seed, round_number, voter])
        if self._plan.schedule.has_random_votes:
            return rng.integers(CLASS_COUNT, size=self._task.probe_count, dtype=np.int32)
        models, words = self._pools[(round_number - 1) % len(TEXT_TENTHS)][
            self._plan.get_language(voter)
        ]
        model = models[rng.integers(len(models))]
        own_words = words[rng.integers(max(1, len(words)), size=len(model.rare_words))]
        vote = model.vote.astype(np.int32)
        vote[model.rare_probes] = own_words[model.word_indices]
        return vote


class RowHasher:
    """The hash of a tally's row is the sum of count times a random weight of the class, mod 2^64.

    It is linear, so the sum over the votes gives it without the tally. A row with a count that is
    wrong by d keeps its hash with a probability of at most d / 2^64.
    """

    def __init__(self, plan: Plan) -> None:
        self._probe_count = plan.task.probe_count
        rng = np.random.default_rng([plan.seed, 0, 0, 1])
        self._weights = rng.integers(2**64, size=plan.task.class_count + 1, dtype=np.uint64)
        self._weights[ABSTAIN] = 0

    def hash_votes(self, votes: Iterable[Vector]) -> np.ndarray:
        hashes = np.zeros(self._probe_count, np.uint64)
        for vote in votes:
            hashes += self._weights.take(vote)
        return hashes

    def hash_rows(self, row_starts: np.ndarray, classes: np.ndarray, counts: np.ndarray):
        """The arguments are those of a CSR matrix."""
        sums = np.zeros(len(classes) + 1, np.uint64)
        np.cumsum(self._weights[classes] * counts.astype(np.uint64), out=sums[1:])
        return np.diff(sums[row_starts])
