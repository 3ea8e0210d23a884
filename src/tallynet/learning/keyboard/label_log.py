"""Everything that the fleet has elected, with the round that elected it."""

from collections.abc import Iterable
from typing import NamedTuple, Self

import numpy as np

from tallynet.learning.keyboard.ngrams import count_context_words, hash_contexts
from tallynet.learning.keyboard.probes import Labels, Probes
from tallynet.learning.keyboard.schedule import MAXIMUM_ORDER
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.learner import Array, RoundLabels, State
from tallynet.learning.sparse_counts import SparseCounts, append_words

_VOTES_PER_MINIMUM = 7 / 6  # the mean count of a label with exponent 0, if the minimum is 3


def select_probes(task: KeyboardTask, previous: RoundLabels | None) -> Probes:
    """Return the probes of the round after `previous`, or of round 1."""
    if previous is None:
        return task.schedule.select_probes(1, None)
    return task.schedule.select_probes(previous.round + 1, _select_context_part(task, previous))


def _select_context_part(task: KeyboardTask, result: RoundLabels) -> tuple[Array, Array]:
    return result.labels[~task.is_spelling_probe], result.count_exponents[~task.is_spelling_probe]


class FleetCounts(NamedTuple):
    """Estimated numbers of phones."""

    ngrams: list[SparseCounts]  # of the orders 1 to `MAXIMUM_ORDER`
    words: dict[str, float]  # outside the vocabulary


class LabelLog(NamedTuple):
    """A repeated label is appended only if its count rose, so the log grows with distinct labels.

    The entries up to a round are the model of that round, so a rollback needs no copy.
    """

    contexts: Array = np.empty((0, MAXIMUM_ORDER), np.int32)
    words: Array = np.empty(0, np.int32)
    exponents: Array = np.empty(0, np.int8)
    rounds: Array = np.empty(0, np.int32)
    spellings: Array = np.empty(0, np.str_)
    spelling_exponents: Array = np.empty(0, np.int8)
    spelling_rounds: Array = np.empty(0, np.int32)

    @classmethod
    def from_state(cls, state: State) -> Self:
        return cls(*(state[name] for name in cls._fields))

    def append_rounds(
        self, task: KeyboardTask, previous: RoundLabels | None, rounds: Iterable[RoundLabels]
    ) -> "LabelLog":
        parts, spellings = [self[:4]], list(zip(*self[4:], strict=True))
        known_words = set(self.spellings.tolist())
        for result in rounds:
            labels = select_probes(task, previous).decode_labels(
                *_select_context_part(task, result)
            )
            parts.append((*labels, np.full(len(labels.words), result.round, np.int32)))
            columns = (column[task.is_spelling_probe] for column in result[1:])
            for word, exponent in task.spelling.read_words(result.round, *columns):
                if word not in known_words:
                    known_words.add(word)
                    spellings.append((word, exponent, result.round))
            previous = result
        contexts, words, exponents, numbers = map(np.concatenate, zip(*parts, strict=True))
        is_new = _find_rising_counts(append_words(hash_contexts(contexts), words), exponents)
        return LabelLog(
            contexts[is_new],
            words[is_new],
            exponents[is_new],
            numbers[is_new],
            np.array([word for word, _, _ in spellings], np.str_),
            np.array([exponent for _, exponent, _ in spellings], np.int8),
            np.array([number for _, _, number in spellings], np.int32),
        )

    def select_labels(self, last_round: int) -> Labels:
        """Return each label up to `last_round` once, with its highest count, sorted by key."""
        labels = Labels(*self[:3]).select_rows(np.flatnonzero(self.rounds <= last_round)[::-1])
        keys = append_words(hash_contexts(labels.contexts), labels.words)
        return labels.select_rows(np.unique(keys, return_index=True)[1])

    def count_votes(
        self, last_round: int, minimum_label_votes: int, last_spelling_round: int | None = None
    ) -> FleetCounts:
        """`last_spelling_round` defaults to `last_round`."""
        is_known = self.spelling_rounds <= (last_spelling_round or last_round)
        word_counts = _estimate_votes(self.spelling_exponents[is_known], minimum_label_votes)
        return FleetCounts(
            count_ngram_votes(self.select_labels(last_round), minimum_label_votes),
            dict(zip(self.spellings[is_known].tolist(), word_counts.tolist(), strict=True)),
        )


def count_ngram_votes(labels: Labels, minimum_label_votes: int) -> list[SparseCounts]:
    """Return the counts of the orders 1 to `MAXIMUM_ORDER`, for a result of `select_labels`."""
    keys = append_words(hash_contexts(labels.contexts), labels.words)
    counts = SparseCounts(keys, _estimate_votes(labels.exponents, minimum_label_votes))
    orders = count_context_words(labels.contexts)
    return [counts.select_entries(orders == order) for order in range(1, MAXIMUM_ORDER + 1)]


def _estimate_votes(exponents: Array, minimum_label_votes: int) -> Array:
    return np.asarray(_VOTES_PER_MINIMUM * minimum_label_votes * 2.0**exponents)


def _find_rising_counts(keys: Array, exponents: Array) -> Array:
    """Return whether each entry has a higher exponent than every earlier entry with its key."""
    order = np.argsort(keys, kind="stable")
    values = np.cumsum(np.diff(keys[order], prepend=-1) != 0) * 128 + exponents[order]
    is_rising = np.empty(len(keys), np.bool_)
    is_rising[order] = np.diff(np.maximum.accumulate(values), prepend=-1) > 0
    return is_rising
