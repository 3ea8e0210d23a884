"""The baseline that ships weights: FedAdam, with or without quantization."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch

from tallynet.learning.keyboard.network import (
    Trainer,
    TrainingOptions,
    WordNetwork,
    iterate_batches,
)
from tallynet.learning.learner import Array, State


class FedAdamOptions(NamedTuple):
    round_count: int
    cohort_size: int = 2
    server_rate: float = 0.015
    server_momentum: float = 0.5
    server_epsilon: float = 1e-6
    client_rate: float = 0.5
    # The quantization steps, in multiples of a tensor's root mean square. 0 sends float16.
    upload_step: float = 0.0
    download_step: float = 0.0


def train_fedadam(
    pretrained: State, texts: Sequence[Array], options: FedAdamOptions
) -> tuple[State, float]:
    """Return the weights that every phone finally downloads, and a phone's mean bytes both ways."""
    initial, server, client = (WordNetwork.from_weights(pretrained) for _ in range(3))
    betas = (options.server_momentum, 0.99)
    optimizer = torch.optim.Adam(server.parameters(), 1, betas, options.server_epsilon, fused=True)
    client_optimizer = torch.optim.SGD(client.parameters(), options.client_rate)
    client_options = TrainingOptions(1, options.client_rate, 32)
    random = np.random.default_rng(0)
    client_count = options.round_count * options.cohort_size
    passes = [random.permutation(len(texts)) for _ in range(client_count // len(texts) + 1)]
    cohorts = np.concatenate(passes)[:client_count].reshape(-1, options.cohort_size)

    def download_weights() -> tuple[dict[str, torch.Tensor], float]:
        start = initial.state_dict()
        changes, size = _send_changes(server.state_dict(), start, options.download_step)
        return {name: start[name] + change for name, change in changes.items()}, size

    byte_count = 0.0
    for round_index, cohort in enumerate(cohorts):
        weights, download_size = download_weights()
        for parameter in server.parameters():
            parameter.grad = torch.zeros_like(parameter)
        for index in cohort:
            client.load_state_dict(weights)
            trainer = Trainer(client, texts[index], seed=int(random.integers(2**31)))
            for batch in iterate_batches(texts[index], client_options, trainer.random)[0]:
                client_optimizer.zero_grad()
                trainer.compute_loss(batch, dropout=0).backward()
                torch.nn.utils.clip_grad_norm_(client.cell.parameters(), 1)
                torch.nn.utils.clip_grad_norm_(client.projection.parameters(), 1)
                client_optimizer.step()
            changes, upload_size = _send_changes(client.state_dict(), weights, options.upload_step)
            for name, parameter in server.named_parameters():
                parameter.grad -= changes[name] / len(cohort)
            byte_count += download_size + upload_size
        optimizer.param_groups[0]["lr"] = options.server_rate * (1 - round_index / len(cohorts))
        optimizer.step()
    weights, download_size = download_weights()
    client.load_state_dict(weights)
    return client.get_weights(), byte_count / len(texts) + download_size


def _send_changes(
    weights: dict[str, torch.Tensor], reference: dict[str, torch.Tensor], step: float
) -> tuple[dict[str, torch.Tensor], float]:
    """Return the received differences, and their bytes with an ideal entropy coder."""
    changes, byte_count = {name: weights[name] - reference[name] for name in weights}, 0.0
    for name, change in changes.items():
        if step == 0:
            byte_count += 2 * int(change.count_nonzero())
            continue
        size = step * float(change.square().mean().sqrt()) + 1e-12
        levels = (change / size).round()
        changes[name] = levels * size
        rows = levels.view(len(levels), -1)
        is_sent = rows.any(dim=1)  # a flag for each row skips those that are 0
        byte_count += _count_bytes(is_sent) + _count_bytes(rows[is_sent])
    return changes, byte_count


def _count_bytes(symbols: torch.Tensor) -> float:
    values = symbols.flatten().numpy().astype(np.int64)
    counts = np.bincount(values - values.min(initial=0))
    counts = counts[counts > 0]
    return float(-(counts * np.log2(counts / len(values))).sum() / 8)
