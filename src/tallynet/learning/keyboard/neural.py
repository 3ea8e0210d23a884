"""The keyboard whose base has small embeddings, which it trains in NumPy from random values."""

import numpy as np

from tallynet.learning.bridge import Bridge
from tallynet.learning.embeddings import Embeddings
from tallynet.learning.keyboard.fine_tuning import FineTuningKeyboard, describe_embedding
from tallynet.learning.keyboard.predictor import LanguageModel, WordFrequencies
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import find_word_positions, select_padded_contexts
from tallynet.learning.learner import Array, State
from tallynet.learning.neural_model import PRIVATE_EPOCH_COUNT
from tallynet.learning.next_word import Examples


def create_embedding_bridge(class_count: int, **options: int) -> Bridge:
    architecture = describe_embedding(_create_weights(class_count))
    return Bridge(architecture, value_bits=4, value_limit=1.75, **options)


def _create_weights(class_count: int) -> State:
    return {"embedding": Embeddings(class_count).parameters.astype(np.float16)}


def _load_embeddings(class_count: int, weights: State) -> Embeddings:
    embeddings = Embeddings(class_count)
    embeddings.parameters = weights["embedding"].astype(np.float32)
    return embeddings


class _EmbeddingModel(WordFrequencies):
    """The embeddings know only the words of their training, so the public frequencies get half."""

    def __init__(self, task: KeyboardTask, weights: State) -> None:
        super().__init__(task)
        self._embeddings = _load_embeddings(task.class_count, weights)
        self._embeddings.is_seen = weights["is_seen"]

    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        probabilities = super().compute_probabilities(tokens, positions) / 2
        contexts = select_padded_contexts(tokens, positions, 2)
        for batch, logits in self._embeddings.iterate_logits(contexts):
            odds = np.exp(logits - logits.max(axis=1, keepdims=True))
            probabilities[batch, self._embeddings.is_seen] += odds / odds.sum(1, keepdims=True) / 2
        return probabilities


class NeuralKeyboard(FineTuningKeyboard):
    def _create_initial_weights(self, task: KeyboardTask) -> State:
        return _create_weights(task.class_count)

    def _fine_tune(self, weights: State) -> State:
        class_count, tokens = self.task.class_count, self._get_training_classes()
        embeddings, positions = _load_embeddings(class_count, weights), find_word_positions(tokens)
        outputs = slice(class_count, 2 * class_count)
        is_merged = weights["embedding"][outputs] != self._initial_weights["embedding"][outputs]
        embeddings.is_seen = is_merged.any(axis=1)
        examples = Examples(select_padded_contexts(tokens, positions, 2), tokens[positions])
        for _ in range(PRIVATE_EPOCH_COUNT):
            embeddings.train_epoch(examples)
        return {
            "embedding": embeddings.parameters.astype(np.float16),
            "is_seen": embeddings.is_seen,
        }

    def _create_base(self, weights: State) -> LanguageModel:
        if weights and weights["is_seen"].any():
            return _EmbeddingModel(self.task, weights)
        return WordFrequencies(self.task)
