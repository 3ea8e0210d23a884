"""Everything that the fleet has elected, with the round that elected it."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self

import numpy as np

from tallynet.learning.keyboard.masked_spelling import MaskedSpelling
from tallynet.learning.keyboard.ngrams import count_context_words, hash_contexts
from tallynet.learning.keyboard.probes import Labels, Probes
from tallynet.learning.keyboard.schedule import MAXIMUM_ORDER
from tallynet.learning.keyboard.spelling import PrefixTrie
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import ABSENT
from tallynet.learning.learner import Array, LostRound, RoundLabels, State
from tallynet.learning.sparse_counts import SparseCounts, append_words

_DROPPED = -2
_PREFIX_END = "\uffff"
_VOTES_PER_MINIMUM = 7 / 6  # the mean count of a label with exponent 0, if the minimum is 3


def select_probes(task: KeyboardTask, previous: RoundLabels | None) -> Probes:
    """Return the probes of the round after `previous`, or of round 1."""
    if previous is None:
        return task.schedule.select_probes(1, None)
    return task.schedule.select_probes(previous.round + 1, _select_context_part(task, previous))


def _select_context_part(task: KeyboardTask, result: RoundLabels) -> tuple[Array, Array]:
    return result.labels[task.is_context_probe], result.count_exponents[task.is_context_probe]


def read_spellings(
    task: KeyboardTask, trie: PrefixTrie, result: RoundLabels
) -> tuple[PrefixTrie, list[tuple[str, int]]]:
    """Return the trie of the round after `result`, and its elected words with their exponents."""
    labels, exponents = (column[task.is_spelling_probe] for column in result[1:])
    if isinstance(task.spelling, MaskedSpelling):
        return trie, list(task.spelling.read_words(result.round, labels, exponents))
    if isinstance(result, LostRound):
        return PrefixTrie.create_unknown(result.round + 1), []
    if trie.round != result.round:
        trie = PrefixTrie.create_unknown(result.round)
    return task.spelling.extend_trie(trie, labels, exponents)


class FleetCounts(NamedTuple):
    """Estimated numbers of phones."""

    ngrams: list[SparseCounts]  # of the orders 1 to `MAXIMUM_ORDER`
    words: dict[str, float]  # outside the vocabulary, by key
    forms: dict[str, str]  # the spelling of each of `words` with the most votes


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
    # The newest `PrefixTrie`. Its prefixes are in UTF-8, each followed by `_PREFIX_END`.
    trie_round: Array = np.array(1)
    trie_prefixes: Array = np.frombuffer(_PREFIX_END.encode(), np.uint8)

    @classmethod
    def from_state(cls, state: State) -> Self:
        """Checkpoints of formats 1 to 3 have no trie."""
        names = cls._fields if "trie_round" in state else cls._fields[:-2]
        return cls(*(state[name] for name in names))

    def decode_trie(self) -> PrefixTrie:
        prefixes = self.trie_prefixes.tobytes().decode().split(_PREFIX_END)[:-1]
        return PrefixTrie(int(self.trie_round), prefixes)

    def derive_spelling_inputs(
        self, task: KeyboardTask, previous: RoundLabels | None
    ) -> tuple[PrefixTrie, set[str]]:
        """Return the trie and the elected words for the vote in the round after `previous`.

        The log need not have `previous`. If it lacks an earlier round too, the trie is unknown.
        """
        trie, words = self.decode_trie(), set(self.spellings.tolist())
        if previous is None:
            return PrefixTrie.create_unknown(1), words
        if trie.round != previous.round + 1:
            trie, new_words = read_spellings(task, trie, previous)
            words.update(word for word, _ in new_words)
        return trie, words

    def append_rounds(
        self, task: KeyboardTask, previous: RoundLabels | None, rounds: Iterable[RoundLabels]
    ) -> "LabelLog":
        parts, spellings = [self[:4]], list(zip(*self[4:7], strict=True))
        trie = self.decode_trie()
        known_words = set(self.spellings.tolist())
        for result in rounds:
            labels = select_probes(task, previous).decode_labels(
                *_select_context_part(task, result)
            )
            parts.append((*labels, np.full(len(labels.words), result.round, np.int32)))
            trie, elected = read_spellings(task, trie, result)
            for word, exponent in elected:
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
            np.array(trie.round),
            np.frombuffer(_PREFIX_END.join([*trie.prefixes, ""]).encode(), np.uint8),
        )

    def convert_words(self, old_words: Sequence[str], new_words: Sequence[str]) -> "LabelLog":
        """Return the labels whose word and whole context are in `new_words`, with its classes."""
        new_classes = {word: index for index, word in enumerate(new_words)}
        # `ABSENT` is -1, and so selects the last element.
        mapping = np.array([*(new_classes.get(word, _DROPPED) for word in old_words), ABSENT])
        contexts, words = (mapping[column].astype(np.int32) for column in self[:2])
        is_kept = (contexts != _DROPPED).all(axis=1) & (words != _DROPPED)
        exponents, rounds = self.exponents[is_kept], self.rounds[is_kept]
        return LabelLog(contexts[is_kept], words[is_kept], exponents, rounds, *self[4:])

    def restart_trie(self, first_round: int | None) -> "LabelLog":
        """The trie starts again in the first round of a task. Without that round, it is unknown."""
        prefixes = np.frombuffer(_PREFIX_END.encode() if first_round else b"", np.uint8)
        return self._replace(trie_round=np.array(first_round or 0), trie_prefixes=prefixes)

    def select_labels(self, last_round: int) -> Labels:
        """Return each label up to `last_round` once, with its highest count, sorted by key."""
        labels = Labels(*self[:3]).select_rows(np.flatnonzero(self.rounds <= last_round)[::-1])
        keys = append_words(hash_contexts(labels.contexts), labels.words)
        return labels.select_rows(np.unique(keys, return_index=True)[1])

    def count_votes(
        self, task: KeyboardTask, last_round: int, last_spelling_round: int | None = None
    ) -> FleetCounts:
        """`last_spelling_round` defaults to `last_round`."""
        is_known = self.spelling_rounds <= (last_spelling_round or last_round)
        counts = _estimate_votes(self.spelling_exponents[is_known], task.minimum_label_votes)
        pairs = zip(counts.tolist(), self.spellings[is_known].tolist(), strict=True)
        # A phone that capitalizes a word also votes its lower case, which therefore loses a tie.
        ranking = sorted(pairs, key=lambda pair: (pair[0], not pair[1].islower()))
        best = {task.tokenizer.normalize_word(form): (count, form) for count, form in ranking}
        return FleetCounts(
            count_ngram_votes(self.select_labels(last_round), task.minimum_label_votes),
            {word: count for word, (count, _) in best.items()},
            {word: form for word, (_, form) in best.items()},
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
