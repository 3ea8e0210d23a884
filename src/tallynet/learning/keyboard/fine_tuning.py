"""A keyboard that trains its base on the private text, and can merge its embedding in a bridge."""

import abc
import hashlib
from pathlib import Path

import numpy as np

from tallynet.learning.bridge import Architecture
from tallynet.learning.keyboard.learner import Keyboard, _Model
from tallynet.learning.keyboard.private_text import PrivateText
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import mask_private_words
from tallynet.learning.learner import Array, State

MAXIMUM_FINE_TUNING_TOKEN_COUNT = 100_000  # the newest ones; about 10 core-seconds for the GRU
_CHANGES_NAME = "merged_changes"


def describe_embedding(weights: State) -> Architecture:
    return Architecture.from_initial_rows("keyboard embedding", weights["embedding"])


class FineTuningKeyboard(Keyboard, abc.ABC):
    """The rows of its bridge are the differences from the initial `embedding`."""

    def __init__(
        self, task: KeyboardTask, text_path: str | Path, *, requires_text: bool = True
    ) -> None:
        self._set_task(task)
        # Fine-tuned on the present text: from the initial weights, and from the merged ones.
        self._local_weights: State | None = None
        self._merged_weights: State | None = None
        super().__init__(task, text_path, requires_text=requires_text)

    def _set_task(self, task: KeyboardTask) -> None:
        """The merged rows are differences from the old task's weights, so they do not apply."""
        self._initial_weights = self._create_initial_weights(task)
        self.task, self.merged_changes = task, np.zeros_like(self._initial_weights["embedding"])

    @abc.abstractmethod
    def _create_initial_weights(self, task: KeyboardTask) -> State: ...

    @abc.abstractmethod
    def _fine_tune(self, weights: State) -> State:
        """Return `weights` after training on `_get_training_classes()`."""

    def get_state(self) -> State:
        changes = {_CHANGES_NAME: self.merged_changes} if self.task.bridge else {}
        return {**super().get_state(), **changes}

    def set_state(self, state: State) -> None:
        super().set_state(state)
        self.merged_changes = np.array(state.get(_CHANGES_NAME, self.merged_changes))
        self._merged_weights = None
        # Format 1 stores only the newest merges, which belong to a model of the newest labels.
        is_newest = self.label_round >= self._log.rounds.max(initial=1)
        if self.task.bridge and is_newest and not self._models[0].training_inputs:
            inputs = {_CHANGES_NAME: self.merged_changes.copy()}
            self._models[0] = self._models[0]._replace(training_inputs=inputs)

    def describe_architecture(self) -> Architecture:
        return describe_embedding(self._initial_weights)

    def measure_row_changes(self) -> Array:
        """Count the class of each row in the private text. Negative samples are not evidence."""
        counts = np.bincount(self._get_training_classes(), minlength=self.task.class_count)
        return np.resize(counts, len(self.merged_changes))

    def get_rows(self, indices: Array) -> Array:
        weights = self._train_weights() if len(indices) else self._initial_weights
        initial_rows = self._initial_weights["embedding"][indices]
        return np.asarray(weights["embedding"][indices].astype(np.float32) - initial_rows)

    def set_rows(self, indices: Array, rows: Array) -> None:
        self.merged_changes[indices] = rows
        self._merged_weights = None

    def _set_text(self, text: PrivateText) -> None:
        super()._set_text(text)
        self._local_weights = self._merged_weights = None

    def _train_model(self, label_round: int) -> _Model:
        if label_round == 0 or not self.merged_changes.any():
            weights, inputs = self._train_local_weights(), self._describe_training_text()
        else:
            weights = self._train_weights()
            inputs = {**self._describe_training_text(), _CHANGES_NAME: self.merged_changes.copy()}
        return _Model(label_round, weights, training_inputs=inputs)

    def _remove_held_out_text(self, model: _Model) -> _Model:
        inputs = model.training_inputs
        prefix = self._describe_training_text(int(inputs.get("token_count", 0)))
        if not model.weights or prefix["digest"] == inputs.get("digest"):
            return model
        weights = self._train_local_weights()
        if _CHANGES_NAME in inputs:
            weights = self._fine_tune(self._get_shared_weights(inputs[_CHANGES_NAME]))
        inputs = {**inputs, **self._describe_training_text()}
        return model._replace(weights=weights, training_inputs=inputs)

    def _describe_training_text(self, token_count: int | None = None) -> State:
        """Identify the first `token_count` tokens of the training text; by default all."""
        classes = mask_private_words(
            self._text.training.tokens[:token_count], self.task.class_count
        )
        digest = hashlib.sha256(classes.astype("<i4").tobytes()).hexdigest()
        return {"token_count": np.array(len(classes)), "digest": np.array(digest)}

    def _get_current_changes(self) -> Array | None:
        """Return the merges that the current model has, which may not be the newest ones."""
        return self._models[0].training_inputs.get(_CHANGES_NAME) if self._models else None

    def _train_local_weights(self) -> State:
        """Return the weights of a base that has learned from the private text alone."""
        self._local_weights = self._local_weights or self._fine_tune(self._initial_weights)
        return self._local_weights

    def _train_weights(self) -> State:
        """Return the weights of the next model."""
        if not self.merged_changes.any():
            return self._train_local_weights()
        self._merged_weights = self._merged_weights or self._fine_tune(
            self._get_shared_weights(self.merged_changes)
        )
        return self._merged_weights

    def _get_shared_weights(self, changes: Array | None) -> State:
        weights = self._initial_weights
        if changes is None:
            return weights
        return {**weights, "embedding": weights["embedding"] + changes}

    def _get_training_classes(self) -> Array:
        tokens = self._text.training.tokens[-MAXIMUM_FINE_TUNING_TOKEN_COUNT:]
        return mask_private_words(tokens, self.task.class_count)
