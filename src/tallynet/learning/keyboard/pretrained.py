"""The keyboard whose base is the task's pretrained network. It needs the `torch` extra."""

import logging
import warnings
from typing import NamedTuple

import torch

from tallynet.errors import OperatorError
from tallynet.learning.bridge import Bridge
from tallynet.learning.keyboard.distillation import distill_labels
from tallynet.learning.keyboard.fine_tuning import FineTuningKeyboard, describe_embedding
from tallynet.learning.keyboard.learner import Metrics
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
from tallynet.learning.learner import State
from tallynet.learning.text import MARKERS

_MARKER_LOGIT = -10_000.0  # finite also in float16


def create_network_bridge(weights: State, **options: int) -> Bridge:
    """Return a bridge that merges the changes of the embedding."""
    return Bridge(describe_embedding(weights), value_bits=5, value_limit=0.15, **options)


class DistilledNetwork(NamedTuple):
    """Metrics are of a network alone, without tables, on the held-out text."""

    weights: State  # of the better one
    is_distilled: bool
    local_metrics: Metrics
    distilled_metrics: Metrics | None  # None if there was nothing to distill


class PretrainedKeyboard(FineTuningKeyboard):
    """Its base is the task's network."""

    def decode_task(self, content: bytes) -> KeyboardTask:
        self._create_initial_weights(task := super().decode_task(content))
        return task

    def distill_network(
        self, report_progress: ProgressCallback = lambda *_: None
    ) -> DistilledNetwork:
        """Train a network that needs no table on the current model's labels, then on the text."""
        labels = self._log.select_labels(self.label_round)
        local = distilled = self._train_local_weights()
        changes = self._get_current_changes()
        if len(labels.words) or changes is not None:
            shared = self._get_shared_weights(changes)
            distilled = self._fine_tune(distill_labels(self.task, shared, labels, report_progress))
        held_out = mask_private_words(self._text.held_out, self.task.class_count)
        local_metrics, metrics = (
            Metrics.from_scores(score_base(NetworkModel(weights), held_out, omits_new_words=True))
            for weights in (local, distilled)
        )
        weights = local if metrics.perplexity > local_metrics.perplexity else distilled
        distilled_metrics = None if distilled is local else metrics
        return DistilledNetwork(weights, weights is not local, local_metrics, distilled_metrics)

    def _create_initial_weights(self, task: KeyboardTask) -> State:
        if not task.weights:
            raise OperatorError("the task has no pretrained network; build it with --pretrain")
        return task.weights

    def _create_base(self, weights: State) -> LanguageModel:
        return NetworkModel(weights) if weights else super()._create_base(weights)

    def _fine_tune(self, weights: State) -> State:
        return fine_tune_weights(weights, self._get_training_classes())


class _SuggestionNetwork(WordNetwork):
    """The markers are never suggested, so they get logits below those of every word."""

    def forward(self, contexts: torch.Tensor) -> torch.Tensor:
        logits = super().forward(contexts)[:, len(MARKERS) :]
        return torch.nn.functional.pad(logits, (len(MARKERS), 0), value=_MARKER_LOGIT)


def export_onnx(task: KeyboardTask, weights: State) -> bytes:
    """Return a model from `contexts` (int64, batch by `CONTEXT_LENGTH`) to `logits`.

    Its metadata `words` has the key of each class, one per line, and `forms` the spelling to
    suggest. It needs the `onnx` extra.
    """
    logging.getLogger("torch.onnx").setLevel(logging.ERROR)  # it warns that torchvision is missing
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        program = torch.onnx.export(
            _SuggestionNetwork.from_weights(weights).eval(),
            (torch.ones(2, CONTEXT_LENGTH, dtype=torch.int64),),
            input_names=["contexts"],
            output_names=["logits"],
            dynamic_shapes=({0: torch.export.Dim("batch")},),
            verbose=False,
        )
    assert program is not None
    program.model.metadata_props["words"] = "\n".join(task.words)
    program.model.metadata_props["forms"] = "\n".join(map(task.forms.get, task.words, task.words))
    return bytes(program.model_proto.SerializeToString())
