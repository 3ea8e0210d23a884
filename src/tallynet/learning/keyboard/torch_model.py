"""Any causal PyTorch language model as the base of a `Keyboard`. It needs the `torch` extra."""

from collections.abc import Callable

import numpy as np
import torch

from tallynet.learning.learner import Array
from tallynet.learning.text import MARKERS, START_CLASS


class TorchLanguageModel:
    """`compute_logits` maps token ids of shape (1, length) to logits of shape (1, length, ids).

    The task's `vocabulary` must list the tokens in the order of their ids. `start_id` is the token
    that precedes each message. The keyboard does not train the model.
    """

    def __init__(
        self,
        compute_logits: Callable[[torch.Tensor], torch.Tensor],
        start_id: int,
        context_length: int = 64,
    ) -> None:
        self._compute_logits = compute_logits
        self._start_id = start_id
        self._context_length = context_length

    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        message_starts = np.flatnonzero(tokens[: positions.max()] == START_CLASS)
        starts = message_starts[message_starts.searchsorted(positions) - 1]
        # In a long message the window advances by half of its length, so positions share a pass.
        stride = max(self._context_length // 2, 1)
        starts += -((starts + self._context_length - positions).clip(max=0) // stride) * stride
        parts: dict[int, Array] = {}
        for start in np.unique(starts):
            rows = np.flatnonzero(starts == start)
            classes = tokens[start : positions[rows].max()]
            ids = np.where(classes < len(MARKERS), self._start_id, classes - len(MARKERS))
            with torch.no_grad():
                logits = self._compute_logits(torch.from_numpy(ids).long()[None])
            probabilities = logits[0, positions[rows] - start - 1].float().softmax(1).cpu().numpy()
            if not np.isfinite(probabilities).all():
                raise ValueError("the language model returned NaN or infinite logits")
            parts.update(zip(rows.tolist(), probabilities, strict=True))
        ordered = np.stack([parts[row] for row in range(len(positions))])
        return np.pad(ordered, ((0, 0), (len(MARKERS), 0)))
