"""The pretrained next-word network and its training. It needs the `torch` extra."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
import torch
from torch.nn import functional

from tallynet.learning.keyboard.tokens import find_word_positions, select_padded_contexts
from tallynet.learning.learner import Array, State
from tallynet.learning.text import START_CLASS

CONTEXT_LENGTH = 8
EMBEDDING_WIDTH = 64
HIDDEN_WIDTH = 128
# The last element of each hidden vector. It makes the last column of the embedding an output bias.
BIAS_SCALE = 4.0
NEGATIVE_COUNT = 512

ProgressCallback = Callable[[int, int], None]  # the completed and the total number of steps


class TrainingOptions(NamedTuple):
    epoch_count: int
    learning_rate: float
    batch_size: int  # sequences
    dropout: float = 0.0
    weight_decay: float = 0.0
    momentum: float = 0.9
    epsilon: float = 1e-8


# journal/decisions/learning-real-text.md has the values that were tried.
PRETRAINING = TrainingOptions(5, 0.01, 128, dropout=0.1, weight_decay=0.1)
MINIMUM_PRETRAINING_STEP_COUNT = 50
FINE_TUNING = TrainingOptions(2, 0.004, 32, dropout=0.05, momentum=0.8, epsilon=1e-4)


class WordNetwork(torch.nn.Module):  # type: ignore[misc, unused-ignore]
    """A GRU that restarts at each message. Input and output share one embedding."""

    def __init__(self, class_count: int) -> None:
        super().__init__()
        self.embedding = torch.nn.Parameter(torch.zeros(class_count, EMBEDDING_WIDTH))
        self.cell = torch.nn.GRUCell(EMBEDDING_WIDTH, HIDDEN_WIDTH)
        self.projection = torch.nn.Linear(HIDDEN_WIDTH, EMBEDDING_WIDTH - 1)

    @classmethod
    def from_weights(cls, weights: State) -> "WordNetwork":
        network = cls(len(weights["embedding"]))
        network.load_state_dict({name: torch.tensor(value) for name, value in weights.items()})
        return network

    def get_weights(self) -> State:
        """Return the parameters as float16, the type in which tasks and checkpoints store them."""
        return {name: value.half().numpy() for name, value in self.state_dict().items()}

    def forward(self, contexts: torch.Tensor) -> torch.Tensor:
        """Return the logit of each class after each row of `contexts`."""
        states = self._run_cell(contexts, functional.embedding(contexts, self.embedding))
        return self._project_states(states[-1]) @ self.embedding.T

    def compute_sampled_logits(
        self, inputs: torch.Tensor, classes: torch.Tensor, dropout: float = 0.0
    ) -> torch.Tensor:
        """Return a row for each element of `inputs`: its own class, then those that all share."""
        indices = torch.cat([inputs.flatten(), classes])
        rows = functional.embedding(indices, self.embedding, sparse=True)
        count = inputs.numel()
        embedded, own_rows, shared_rows = torch.split(rows, [count, count, len(classes) - count])
        embedded = functional.dropout(embedded, dropout).view(*inputs.shape, -1)
        states = torch.stack(self._run_cell(inputs, embedded), 1).flatten(0, 1)
        hidden = self._project_states(functional.dropout(states, dropout))
        return torch.cat([(hidden * own_rows).sum(1, keepdim=True), hidden @ shared_rows.T], 1)

    def _run_cell(self, inputs: torch.Tensor, embedded: torch.Tensor) -> list[torch.Tensor]:
        states = [embedded.new_zeros(inputs.shape[0], HIDDEN_WIDTH)]
        is_word = (inputs != START_CLASS).unsqueeze(2).to(embedded.dtype)
        for values, mask in zip(embedded.unbind(1), is_word.unbind(1), strict=True):
            states.append(self.cell(values, states[-1] * mask))
        return states[1:]

    def _project_states(self, states: torch.Tensor) -> torch.Tensor:
        return functional.pad(self.projection(states), (0, 1), value=BIAS_SCALE)


class NetworkModel:
    """A `WordNetwork` as the `LanguageModel` of a predictor."""

    def __init__(self, weights: State) -> None:
        self.weights = weights
        self._network = WordNetwork.from_weights(weights)

    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        contexts = select_padded_contexts(tokens, positions, CONTEXT_LENGTH)
        inputs = torch.from_numpy(contexts).long()
        with torch.no_grad():
            return np.asarray(self._network(inputs).softmax(1).numpy())


class Sequences(NamedTuple):
    """Arrays of equal shape. `targets[i, j]` follows `inputs[i, : j + 1]`."""

    inputs: Array
    targets: Array  # `START_CLASS` where there is nothing to learn
    # The share of each loss that the target has. The rest is a teacher's distribution.
    target_weights: Array | None = None


def iterate_batches(
    tokens: Array, options: TrainingOptions, random: np.random.Generator
) -> tuple[Iterator[Sequences], int]:
    """Return the batches of all epochs, and their number. Each epoch cuts `tokens` elsewhere."""
    sequence_count = len(tokens) // CONTEXT_LENGTH + 2
    batch_count = math.ceil(sequence_count / options.batch_size)
    padded = np.pad(tokens, (CONTEXT_LENGTH, 2 * CONTEXT_LENGTH), constant_values=START_CLASS)

    def generate_batches() -> Iterator[Sequences]:
        for _ in range(options.epoch_count):
            shift = random.integers(CONTEXT_LENGTH)
            starts = random.permutation(sequence_count) * CONTEXT_LENGTH + shift
            for batch in np.array_split(starts, batch_count):
                positions = batch[:, None] + np.arange(CONTEXT_LENGTH)
                yield Sequences(padded[positions], padded[positions + 1])

    return generate_batches(), options.epoch_count * batch_count


def pretrain_weights(
    tokens: Array, class_count: int, report_progress: ProgressCallback = lambda *_: None
) -> State:
    log_counts = np.log(np.bincount(tokens[find_word_positions(tokens)], None, class_count) + 0.5)
    with torch.random.fork_rng(), torch.no_grad():
        torch.manual_seed(0)
        network = WordNetwork(class_count)
        network.embedding.normal_(std=0.05)
        network.embedding[:, -1] = torch.from_numpy(log_counts - log_counts.mean()) / BIAS_SCALE
    batch_count = math.ceil(len(tokens) / (PRETRAINING.batch_size * CONTEXT_LENGTH))
    epoch_count = max(PRETRAINING.epoch_count, MINIMUM_PRETRAINING_STEP_COUNT // batch_count)
    options = PRETRAINING._replace(epoch_count=epoch_count)
    Trainer(network, tokens).train_on_text(tokens, options, report_progress)
    return network.get_weights()


def fine_tune_weights(
    weights: State, tokens: Array, options: TrainingOptions = FINE_TUNING
) -> State:
    """Return `weights` after training on `tokens`, which are classes."""
    if len(tokens) == 0:
        return weights
    network = WordNetwork.from_weights(weights)
    Trainer(network, tokens).train_on_text(tokens, options)
    return network.get_weights()


class Trainer:
    """Minimizes a sampled softmax loss, whose gradient touches few rows of the embedding."""

    def __init__(
        self,
        network: WordNetwork,
        targets: Array,
        teacher: WordNetwork | None = None,
        seed: int = 0,
    ) -> None:
        self._network, self._teacher = network, teacher
        self.random = np.random.default_rng(seed)
        # Half of the negative classes follow the network's bias, so that fine-tuning also lowers
        # the words that the network expects and `targets` do not have.
        biases = network.embedding[:, -1].detach().double().numpy() * BIAS_SCALE
        counts = np.bincount(targets[targets != START_CLASS], minlength=len(biases))
        parts = (np.exp(biases - biases.max()) ** 0.75, counts**0.75)
        self._proposal = np.mean([part / part.sum() for part in parts], axis=0)
        self._cumulative_proposal = self._proposal.cumsum()[:-1]

    def train_on_text(
        self,
        tokens: Array,
        options: TrainingOptions,
        report_progress: ProgressCallback = lambda *_: None,
    ) -> None:
        self.train_on_batches(
            *iterate_batches(tokens, options, self.random), options, report_progress
        )

    def train_on_batches(
        self,
        batches: Iterator[Sequences],
        batch_count: int,
        options: TrainingOptions,
        report_progress: ProgressCallback = lambda *_: None,
    ) -> None:
        """Run AdamW with a learning rate that falls linearly to 0."""
        optimizer = torch.optim.AdamW(
            self._network.parameters(),
            betas=(options.momentum, 0.999),
            eps=options.epsilon,
            weight_decay=options.weight_decay,
            fused=True,
        )
        # AdamW needs a dense gradient. Adding the sparse one to it saves an allocation per step.
        self._network.embedding.grad = torch.zeros_like(self._network.embedding)
        with torch.random.fork_rng():
            torch.manual_seed(int(self.random.integers(2**31)))
            for step, batch in enumerate(batches):
                optimizer.param_groups[0]["lr"] = options.learning_rate * (1 - step / batch_count)
                optimizer.zero_grad(set_to_none=False)
                torch.autograd.backward(self.compute_loss(batch, options.dropout))
                optimizer.step()
                report_progress(step + 1, batch_count)

    def compute_loss(self, batch: Sequences, dropout: float) -> torch.Tensor:
        inputs, targets = torch.from_numpy(batch.inputs).long(), batch.targets.ravel()
        # Systematic sampling: each class is drawn as nearly as possible its expected count.
        points = (np.arange(NEGATIVE_COUNT) + self.random.random()) / NEGATIVE_COUNT
        negatives, counts = np.unique(
            self._cumulative_proposal.searchsorted(points), return_counts=True
        )
        log_weights = np.log(counts / (NEGATIVE_COUNT * self._proposal[negatives]))
        corrections = np.tile(np.append(0, log_weights).astype(np.float32), (len(targets), 1))
        columns = negatives.searchsorted(targets).clip(max=len(negatives) - 1)
        rows = np.flatnonzero(negatives[columns] == targets)
        corrections[rows, 1 + columns[rows]] = -1e4  # the target has its own column
        classes = torch.from_numpy(np.concatenate([targets, negatives]))

        logits = self._network.compute_sampled_logits(inputs, classes, dropout)
        log_probabilities = (logits + torch.from_numpy(corrections)).log_softmax(1)
        losses = -log_probabilities[:, 0]
        if self._teacher is not None and batch.target_weights is not None:
            with torch.no_grad():
                logits = self._teacher.compute_sampled_logits(inputs, classes)
                expected = (logits + torch.from_numpy(corrections)).softmax(1)
            teacher_losses = -(expected * log_probabilities).sum(1)
            losses = teacher_losses.lerp(losses, torch.from_numpy(batch.target_weights.ravel()))
        return (losses * torch.from_numpy(targets != START_CLASS)).mean()
