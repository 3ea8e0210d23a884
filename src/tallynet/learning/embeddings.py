"""A small log-bilinear next-word network, trained with sampled softmax and row-wise Adagrad."""

from collections.abc import Iterator

import numpy as np

from tallynet.learning.learner import Array, State
from tallynet.learning.next_word import Examples

DIMENSION = 32  # the last one is constant in the hidden vector, so it holds the output bias
SECOND_LAST_WEIGHT = 0.3
BATCH_SIZE = 512
NEGATIVE_COUNT = 256
LEARNING_RATE = 0.1
PREDICTION_BATCH_SIZE = 256


class Embeddings:
    """logit(word) = (E1[last] + 0.3 E2[second_last]) . O[word], over the words that it has seen.

    `parameters` stacks the rows of E1, O and E2. Its initial value is equal on all peers.
    """

    def __init__(self, class_count: int) -> None:
        self._class_count = class_count
        shape = (3 * class_count, DIMENSION)
        self.parameters = 0.1 * np.random.default_rng(0).standard_normal(shape, np.float32)
        self.is_seen = np.zeros(class_count, np.bool_)
        self._squared_gradients = np.zeros(len(self.parameters), np.float32)
        self._epoch_count = 0

    def get_state(self) -> State:
        return {
            "parameters": self.parameters,
            "squared_gradients": self._squared_gradients,
            "is_seen": self.is_seen,
            "epoch_count": np.array(self._epoch_count),
        }

    def set_state(self, state: State) -> None:
        self.parameters = state["parameters"].copy()
        self._squared_gradients = state["squared_gradients"].copy()
        self.is_seen = state["is_seen"].copy()
        self._epoch_count = int(state["epoch_count"])

    def iterate_logits(self, contexts: Array) -> Iterator[tuple[slice, Array]]:
        """Yield batches of `contexts` and their logits, with one column per seen word."""
        outputs = self.parameters[self._class_count + np.flatnonzero(self.is_seen)].T
        for start in range(0, len(contexts), PREDICTION_BATCH_SIZE):
            batch = slice(start, start + PREDICTION_BATCH_SIZE)
            yield batch, self._embed_contexts(contexts[batch]) @ outputs

    def predict_words(self, contexts: Array) -> Array:
        columns = [logits.argmax(axis=1) for _, logits in self.iterate_logits(contexts)]
        return np.asarray(np.flatnonzero(self.is_seen)[np.concatenate(columns)])

    def train_epoch(self, examples: Examples) -> None:
        """Make one pass over `examples`. The result is a pure function of the state and them."""
        if len(examples.targets) == 0:
            return
        self._epoch_count += 1
        random = np.random.default_rng([self._epoch_count, len(examples.targets)])
        self.is_seen[examples.targets] = True
        frequencies = np.bincount(examples.targets, minlength=self._class_count) ** 0.75
        proposal = 0.8 * frequencies / frequencies.sum() + 0.2 / self._class_count
        log_proposal = np.log(proposal).astype(np.float32)
        order = random.permutation(len(examples.targets))
        batches = np.array_split(order, -(-len(order) // BATCH_SIZE))
        negatives = random.choice(self._class_count, (len(batches), NEGATIVE_COUNT), p=proposal)
        for rows, batch_negatives in zip(batches, negatives, strict=True):
            self._train_batch(examples.select_rows(rows), batch_negatives, log_proposal)

    def _embed_contexts(self, contexts: Array) -> Array:
        hidden: Array = self.parameters[contexts[:, 1]]
        hidden += SECOND_LAST_WEIGHT * self.parameters[2 * self._class_count + contexts[:, 0]]
        hidden[:, -1] = 1
        return hidden

    def _train_batch(self, batch: Examples, negatives: Array, log_proposal: Array) -> None:
        hidden = self._embed_contexts(batch.contexts)
        target_rows = self._class_count + batch.targets
        negative_rows = self._class_count + negatives
        target_outputs = self.parameters[target_rows]
        negative_outputs = self.parameters[negative_rows]

        # Column 0 is the target. A negative that equals the target is excluded.
        logits = np.empty((len(hidden), 1 + NEGATIVE_COUNT), np.float32)
        logits[:, 0] = (hidden * target_outputs).sum(axis=1) - log_proposal[batch.targets]
        logits[:, 1:] = hidden @ negative_outputs.T - log_proposal[negatives]
        logits[:, 1:][batch.targets[:, None] == negatives] = -np.inf
        errors = np.exp(logits - logits.max(axis=1, keepdims=True))
        errors /= errors.sum(axis=1, keepdims=True)
        errors[:, 0] -= 1

        hidden_gradients = errors[:, :1] * target_outputs + errors[:, 1:] @ negative_outputs
        hidden_gradients[:, -1] = 0
        updates = (
            (batch.contexts[:, 1], hidden_gradients),
            (2 * self._class_count + batch.contexts[:, 0], SECOND_LAST_WEIGHT * hidden_gradients),
            (target_rows, errors[:, :1] * hidden),
            (negative_rows, errors[:, 1:].T @ hidden),
        )
        self._apply_gradients(*map(np.concatenate, zip(*updates, strict=True)))

    def _apply_gradients(self, rows: Array, gradients: Array) -> None:
        unique_rows, inverse = np.unique(rows, return_inverse=True)
        elements = inverse[:, None] * DIMENSION + np.arange(DIMENSION)
        sums = np.bincount(elements.ravel(), gradients.ravel()).reshape(-1, DIMENSION)
        self._squared_gradients[unique_rows] += np.square(sums).mean(axis=1)
        step_sizes = LEARNING_RATE / np.sqrt(self._squared_gradients[unique_rows] + 1e-8)
        self.parameters[unique_rows] -= step_sizes[:, None] * sums
