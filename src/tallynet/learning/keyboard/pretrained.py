"""The keyboard whose base is the task's pretrained network. It needs the `torch` extra."""

import logging
import warnings
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch

from tallynet.errors import OperatorError
from tallynet.learning.bridge import Architecture, Bridge
from tallynet.learning.keyboard.distillation import distill_labels
from tallynet.learning.keyboard.learner import Keyboard, Metrics, PrivateText
from tallynet.learning.keyboard.network import (
    CONTEXT_LENGTH,
    NetworkModel,
    ProgressCallback,
    WordNetwork,
    fine_tune_weights,
)
from tallynet.learning.keyboard.predictor import LanguageModel, score_base
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import mask_private_words
from tallynet.learning.learner import Array, State

MAXIMUM_FINE_TUNING_TOKEN_COUNT = 100_000  # the newest ones; about 10 core-seconds
_CHANGES_NAME = "merged_changes"


def create_network_bridge(weights: State, **options: int) -> Bridge:
    """Return a bridge that merges the changes of the embedding."""
    return Bridge(_describe_embedding(weights), value_bits=5, value_limit=0.15, **options)


def _describe_embedding(weights: State) -> Architecture:
    return Architecture.from_initial_rows("WordNetwork", weights["embedding"])


class DistilledNetwork(NamedTuple):
    """Metrics are of a network alone, without tables, on the held-out text."""

    weights: State  # of the better one
    is_distilled: bool
    local_metrics: Metrics
    distilled_metrics: Metrics


class PretrainedKeyboard(Keyboard):
    """It fine-tunes the task's network on the private text, and can take part in a bridge."""

    def __init__(self, task: KeyboardTask, text_path: str | Path) -> None:
        if not task.weights:
            raise OperatorError("the task has no pretrained network; build it with --pretrain")
        self.merged_changes = np.zeros_like(task.weights["embedding"])
        # Fine-tuned on the present text: from the task's weights, and from the merged ones.
        self._local_weights: State | None = None
        self._merged_weights: State | None = None
        super().__init__(task, text_path)

    def distill_network(
        self, report_progress: ProgressCallback = lambda *_: None
    ) -> DistilledNetwork:
        """Train a network that needs no table on the current model's labels, then on the text."""
        labels = self._log.select_labels(self.label_round)
        local = distilled = self._train_local_weights()
        if len(labels.words):
            shared = distill_labels(self.task, self._get_shared_weights(), labels, report_progress)
            distilled = self._fine_tune(shared)
        held_out = mask_private_words(self._text.held_out, self.task.class_count)
        local_metrics, metrics = (
            Metrics.from_scores(score_base(NetworkModel(weights), held_out))
            for weights in (local, distilled)
        )
        weights = local if metrics.perplexity > local_metrics.perplexity else distilled
        return DistilledNetwork(weights, weights is not local, local_metrics, metrics)

    def get_state(self) -> State:
        changes = {_CHANGES_NAME: self.merged_changes} if self.task.bridge else {}
        return {**super().get_state(), **changes}

    def set_state(self, state: State) -> None:
        super().set_state(state)
        self.merged_changes = np.array(state.get(_CHANGES_NAME, self.merged_changes))
        self._merged_weights = None

    def describe_architecture(self) -> Architecture:
        return _describe_embedding(self.task.weights)

    def measure_row_changes(self) -> Array:
        """Count each class in the private text. Negative samples are not evidence."""
        return np.bincount(self._get_training_classes(), minlength=self.task.class_count)

    def get_rows(self, indices: Array) -> Array:
        weights = self._train_weights() if len(indices) else self.task.weights
        initial_rows = self.task.weights["embedding"][indices]
        return np.asarray(weights["embedding"][indices].astype(np.float32) - initial_rows)

    def set_rows(self, indices: Array, rows: Array) -> None:
        self.merged_changes[indices] = rows
        self._merged_weights = None

    def _set_text(self, text: PrivateText) -> None:
        super()._set_text(text)
        self._local_weights = self._merged_weights = None

    def _train_local_weights(self) -> State:
        self._local_weights = self._local_weights or self._fine_tune(self.task.weights)
        return self._local_weights

    def _train_weights(self) -> State:
        if not self.merged_changes.any():
            return self._train_local_weights()
        self._merged_weights = self._merged_weights or self._fine_tune(self._get_shared_weights())
        return self._merged_weights

    def _create_base(self, weights: State) -> LanguageModel:
        return NetworkModel(weights) if weights else super()._create_base(weights)

    def _get_shared_weights(self) -> State:
        weights = self.task.weights
        return {**weights, "embedding": weights["embedding"] + self.merged_changes}

    def _get_training_classes(self) -> Array:
        tokens = self._text.training.tokens[-MAXIMUM_FINE_TUNING_TOKEN_COUNT:]
        return mask_private_words(tokens, self.task.class_count)

    def _fine_tune(self, weights: State) -> State:
        return fine_tune_weights(weights, self._get_training_classes())


def export_onnx(task: KeyboardTask, weights: State) -> bytes:
    """Return a model from `contexts` (int64, batch by `CONTEXT_LENGTH`) to `logits`.

    Its metadata `words` has the word of each class, one per line. It needs the `onnx` extra.
    """
    logging.getLogger("torch.onnx").setLevel(logging.ERROR)  # it warns that torchvision is missing
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        program = torch.onnx.export(
            WordNetwork.from_weights(weights).eval(),
            (torch.ones(2, CONTEXT_LENGTH, dtype=torch.int64),),
            input_names=["contexts"],
            output_names=["logits"],
            dynamic_shapes=({0: torch.export.Dim("batch")},),
            verbose=False,
        )
    assert program is not None
    program.model.metadata_props["words"] = "\n".join(task.words)
    return bytes(program.model_proto.SerializeToString())
