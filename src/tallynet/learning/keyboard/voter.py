"""A phone's vote. It comes from private counts only, or it would repeat what the fleet knows."""

from collections.abc import Container, Sequence

import numpy as np

from tallynet.learning.keyboard.ngrams import NgramTable, count_context_words
from tallynet.learning.keyboard.probes import Probes
from tallynet.learning.keyboard.schedule import MAXIMUM_ORDER
from tallynet.learning.keyboard.spelling import PrefixTrie, Spelling, list_spellings
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import Text, mask_private_words
from tallynet.learning.keyboard.words import TypedWord
from tallynet.learning.learner import Array
from tallynet.tally.vector import ABSTAIN


class Voter:
    def __init__(self, task: KeyboardTask, text: Text, own_words: Sequence[TypedWord]) -> None:
        """`own_words` are those that it may spell, the most frequent first."""
        self._task = task
        tokens = mask_private_words(text.tokens, task.class_count)
        self._tables = [NgramTable.from_tokens(n, tokens) for n in range(1, MAXIMUM_ORDER + 1)]
        self._spellings = [spelling for word in own_words for spelling in list_spellings(word)]

    def create_vote(self, probes: Probes, trie: PrefixTrie, elected_words: Container[str]) -> Array:
        task = self._task
        vote = np.full(task.probe_count, ABSTAIN, np.int32)
        if isinstance(task.spelling, Spelling):
            words = (word for word in self._spellings if word not in elected_words)
            vote[task.is_spelling_probe] = task.spelling.create_vote(trie, words)
        vote[task.is_context_probe] = self._select_words(probes)
        return vote

    def _select_words(self, probes: Probes) -> Array:
        """Return each probe's most typed word after exactly its context; the lowest on a tie."""
        orders = count_context_words(probes.contexts)
        parts = []
        for table in self._tables:
            indices = np.flatnonzero(orders == table.order)
            rows, entries = table.list_entries(table.find_rows(probes.contexts[indices]))
            parts.append((indices[rows], table.words[entries], table.counts[entries]))
        indices, words, counts = map(np.concatenate, zip(*parts, strict=True))
        ranking = np.lexsort((words, -counts))
        probe_indices, classes = probes.encode_words(indices[ranking], words[ranking])
        probe_indices, first = np.unique(probe_indices, return_index=True)
        is_accepted = probe_indices != ABSTAIN
        vote = np.full(self._task.schedule.probe_count, ABSTAIN, np.int32)
        vote[probe_indices[is_accepted]] = classes[first[is_accepted]]
        return vote
