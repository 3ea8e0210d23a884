"""Trains the pretrained network on the fleet's labels. It needs the `torch` extra.

Hard labels alone would erase every word that won no election. So each target starts as the
pretrained network's own distribution, and the labels replace a share of it that grows with their
votes. journal/decisions/learning-distillation.md has the values that were tried.
"""

from collections.abc import Iterator

import numpy as np

from tallynet.learning.keyboard.label_log import count_ngram_votes
from tallynet.learning.keyboard.network import (
    ProgressCallback,
    Sequences,
    Trainer,
    TrainingOptions,
    WordNetwork,
)
from tallynet.learning.keyboard.ngrams import NgramTable, count_context_words, hash_contexts
from tallynet.learning.keyboard.probes import Labels
from tallynet.learning.keyboard.schedule import MAXIMUM_ORDER
from tallynet.learning.keyboard.task import COUNT_DISCOUNT, KeyboardTask
from tallynet.learning.keyboard.tokens import ABSENT
from tallynet.learning.learner import Array, State
from tallynet.learning.text import START_CLASS

DISTILLATION = TrainingOptions(epoch_count=3, learning_rate=0.004, batch_size=256)
MINIMUM_BATCH_COUNT, MAXIMUM_BATCH_COUNT = 30, 1200
# The labels of a context replace this share of its distribution:
# votes / (votes + PRIOR_VOTES + VOTES_PER_LABEL * labels + PUBLIC_WEIGHT * public occurrences).
PRIOR_VOTES = 8.0
VOTES_PER_LABEL = 1.0
PUBLIC_WEIGHT = 3.0
# A phone votes once for a word however often it types it, so votes are flatter than frequencies.
VOTE_EXPONENT = 2.5
CONTEXT_EXPONENT = 0.5  # a context is drawn in proportion to this power of its votes
_CHUNK_BATCH_COUNT = 32


def distill_labels(
    task: KeyboardTask,
    weights: State,
    labels: Labels,
    report_progress: ProgressCallback = lambda *_: None,
) -> State:
    """`labels` is a result of `LabelLog.select_labels`."""
    if len(labels.words) == 0:
        return weights
    batch_count = DISTILLATION.epoch_count * len(labels.words) // DISTILLATION.batch_size
    batch_count = min(max(batch_count, MINIMUM_BATCH_COUNT), MAXIMUM_BATCH_COUNT)
    student = WordNetwork.from_weights(weights)
    trainer = Trainer(student, task.public_tokens, teacher=WordNetwork.from_weights(weights))
    batches = _LabelSampler(task, labels, trainer.random).iterate_batches(batch_count)
    trainer.train_on_batches(batches, batch_count, DISTILLATION, report_progress)
    return student.get_weights()


class _LabelSampler:
    """Each sequence ends with a label's context and word. Public text fills the columns before."""

    def __init__(self, task: KeyboardTask, labels: Labels, random: np.random.Generator) -> None:
        self._task, self._labels, self._random = task, labels, random
        ngrams = count_ngram_votes(labels, task.minimum_label_votes)
        self._tables = [NgramTable(order, *counts) for order, counts in enumerate(ngrams, 1)]
        self._shares = [self._compute_label_shares(table) for table in self._tables]
        self._cumulative_weights = [
            np.append(0, table.compute_shares(exponent=VOTE_EXPONENT).cumsum(dtype=np.float64))
            for table in self._tables
        ]
        votes = 2.0**labels.exponents
        _, rows = np.unique(hash_contexts(labels.contexts), return_inverse=True)
        weights = votes * np.bincount(rows, votes)[rows] ** (CONTEXT_EXPONENT - 1)
        self._label_probabilities = weights / weights.sum()
        self._public_positions = np.argsort(task.public_tokens).astype(np.int32)
        counts = np.bincount(task.public_tokens, minlength=task.class_count)
        self._public_offsets = np.append(0, counts.cumsum())

    def _compute_label_shares(self, table: NgramTable) -> Array:
        """Return the share of each row. It holds one public table at a time, to save memory."""
        public = NgramTable.from_tokens(table.order, self._task.public_tokens, COUNT_DISCOUNT)
        contexts = self._labels.contexts[count_context_words(self._labels.contexts) == table.order]
        rows = table.find_rows(contexts)
        priors = PRIOR_VOTES + VOTES_PER_LABEL * table.get_lengths(rows)
        priors += PUBLIC_WEIGHT * public.totals[public.find_rows(contexts)]
        shares = np.zeros(len(table.totals))
        shares[rows] = table.totals[rows] / (table.totals[rows] + priors)
        return shares

    def iterate_batches(self, batch_count: int) -> Iterator[Sequences]:
        for start in range(0, batch_count, _CHUNK_BATCH_COUNT):
            count = min(_CHUNK_BATCH_COUNT, batch_count - start)
            inputs = self._draw_inputs(count * DISTILLATION.batch_size)
            contexts = np.full((len(inputs), MAXIMUM_ORDER), ABSENT, np.int32)
            steps = []
            for words in inputs.T:
                contexts = np.column_stack([contexts[:, 1:], words])
                contexts[words == START_CLASS, :-1] = ABSENT
                steps.append(self._draw_targets(contexts))
            columns = (inputs, *(np.stack(part, 1) for part in zip(*steps, strict=True)))
            yield from map(Sequences, *(np.split(column, count) for column in columns))

    def _draw_inputs(self, count: int) -> Array:
        rows = self._random.choice(len(self._labels.words), count, p=self._label_probabilities)
        inputs = np.column_stack([self._labels.contexts[rows], self._labels.words[rows]])
        first_columns = np.count_nonzero(inputs == ABSENT, axis=1)
        first_words = inputs[np.arange(count), first_columns]
        low, high = (self._public_offsets[first_words + end] for end in (0, 1))
        indices = self._random.uniform(low, high).astype(np.int64)
        starts = self._public_positions.take(indices, mode="clip") - first_columns
        windows = starts[:, None] + np.arange(inputs.shape[1])
        return np.where(
            inputs == ABSENT, self._task.public_tokens.take(windows, mode="wrap"), inputs
        )

    def _draw_targets(self, contexts: Array) -> tuple[Array, Array]:
        """Return a label of each context or of one of its suffixes, and the labels' total share."""
        targets = self._random.choice(self._task.public_tokens, len(contexts))
        total_shares = np.zeros(len(contexts), np.float32)
        for table, cumulative, row_shares in zip(
            self._tables, self._cumulative_weights, self._shares, strict=True
        ):
            rows = table.find_rows(contexts)
            shares = row_shares[rows]
            total_shares += shares * (1 - total_shares)
            is_drawn = self._random.random(len(contexts)) * total_shares < shares
            low, high = (cumulative[table.offsets[rows[is_drawn] + end]] for end in (0, 1))
            entries = cumulative.searchsorted(self._random.uniform(low, high), "right") - 1
            targets[is_drawn] = table.words.take(entries, mode="clip")
        return targets, total_shares
