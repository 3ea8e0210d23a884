"""Fits the predictor's coefficients to the text of many phones."""

import json
from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial
from pathlib import Path

import numpy as np
from scipy.optimize import minimize

from benchmarks.real_text.evaluation import NO_CACHE_PATH, fine_tune_network, remove_cache
from benchmarks.real_text.fleet import Fleet
from benchmarks.real_text.methods import get_fleet_counts
from tallynet.learning.keyboard import predictor as predictor_module
from tallynet.learning.keyboard.predictor import (
    FEATURE_COUNT,
    TABLE_KEYS,
    Evidence,
    Predictor,
    WordFrequencies,
    compute_posteriors,
    compute_weights,
    interpolate_shares,
)
from tallynet.learning.learner import Array

PRECISION = 10.0  # of the normal prior of each coefficient
PHONE_INTERVAL = 5
LABEL_ROUNDS = (20, 20, 20, 10, 20, 2)  # in turn, so that the result also fits fewer labels


def write_coefficients(fleet: Fleet, pool: Executor) -> None:
    """Replace the product's coefficients.json, and the coefficients of the rows with no cache."""
    indices = range(0, len(fleet.phones), PHONE_INTERVAL)
    phones = list(pool.map(partial(_collect_samples, fleet), indices))
    samples = ([phone[name] for phone in phones] for name in phones[0])
    results = dict(zip(phones[0], pool.map(fit_coefficients, samples), strict=True))
    _write_tables(NO_CACHE_PATH, {"no cache": results.pop("no cache")})
    _write_tables(Path(predictor_module.__file__).with_name("coefficients.json"), results)


def _collect_samples(fleet: Fleet, index: int) -> dict[str, tuple[Array, Evidence]]:
    task, text = fleet.task, fleet.read_text(index)
    label_round = LABEL_ROUNDS[index // PHONE_INTERVAL % len(LABEL_ROUNDS)]
    bases = {
        "count": WordFrequencies(task),
        "network": fine_tune_network(fleet, task.weights, text),
    }
    samples = {}
    for name, base in bases.items():
        for suffix, last_round in (("", 0), (" with labels", label_round)):
            counts = get_fleet_counts(fleet, "voting", last_round)
            predictor = Predictor(task, text.whole, counts, base)
            test = fleet.read_test(index, predictor.words)
            evidence = predictor.collect_evidence(test)
            samples[name + suffix] = predictor.compute_base_probabilities(test), evidence
    probabilities, evidence = samples["network with labels"]
    return samples | {"no cache": (probabilities, remove_cache(evidence))}


def _write_tables(path: Path, tables: dict[str, Array]) -> None:
    """Write one line for each of `TABLE_KEYS`."""
    parts = (
        f'  "{name}": [\n' + ",\n".join(f"    {json.dumps(row)}" for row in table.round(2).tolist())
        for name, table in tables.items()
    )
    path.write_text("{\n" + "\n  ],\n".join(parts) + "\n  ]\n}\n")


def fit_coefficients(samples: Sequence[tuple[Array, Evidence]]) -> Array:
    """Maximize the likelihood. A sample has the base's probabilities and the tables' evidence."""
    base = np.concatenate([probabilities for probabilities, _ in samples])
    parts = zip(*(evidence for _, evidence in samples), strict=True)
    evidence = Evidence(*(np.concatenate(part, axis=1) for part in parts))
    # The features are nearly collinear, so the optimizer's variables are whitened.
    masked = evidence.features * evidence.has_context[:, :, None]
    curvatures = 0.05 * masked.transpose(0, 2, 1) @ masked + PRECISION * np.eye(FEATURE_COUNT)
    transforms = np.linalg.inv(np.linalg.cholesky(curvatures))
    offsets = np.zeros(len(TABLE_KEYS))

    def decode_variables(variables: Array) -> Array:
        return np.einsum("tij,ti->tj", transforms, variables.reshape(-1, FEATURE_COUNT))

    def compute_loss(variables: Array) -> tuple[float, Array]:
        coefficients = decode_variables(variables)
        weights = compute_weights(evidence, coefficients, offsets)
        loss = -np.log(interpolate_shares(base, evidence, weights)[-1]).sum()
        chosen, reached = compute_posteriors(base, evidence, weights)
        gradient = np.einsum("tn,tnf->tf", weights * reached - chosen, evidence.features)
        gradient = np.einsum("tij,tj->ti", transforms, gradient + PRECISION * coefficients)
        return loss + PRECISION / 2 * np.square(coefficients).sum(), gradient.ravel()

    initial = np.zeros(len(TABLE_KEYS) * FEATURE_COUNT)
    result = minimize(compute_loss, initial, jac=True, method="L-BFGS-B", options={"maxiter": 80})
    return decode_variables(result.x)
