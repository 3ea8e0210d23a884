"""Fits the predictor's coefficients to the text of many phones.

The likelihood alone gives the labels too little weight for a keyboard: it punishes them for the
rare words that they lack, which are never suggested. So the loss also has a ranking term, the
probability of the typed word among the best candidates.
"""

import json
from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy.optimize import minimize
from scipy.special import logsumexp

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
from tallynet.learning.keyboard.tokens import find_word_positions
from tallynet.learning.learner import Array

PRECISION = 10.0  # of the normal prior of each coefficient
PHONE_INTERVAL = 5
LABEL_ROUNDS = (20, 20, 20, 10, 20, 2)  # in turn, so that the result also fits fewer labels
CANDIDATE_COUNT = 10
RANKING_WEIGHT = 10.0  # journal/decisions/learning-ranking.md has the values that were tried


class Sample(NamedTuple):
    """The last axis of `base` and of `evidence.shares` is the typed word, then other candidates."""

    base: Array
    evidence: Evidence
    is_candidate: Array  # whether the typed word is among the best


def write_coefficients(fleet: Fleet, pool: Executor) -> None:
    """Replace the product's coefficients.json, and the coefficients of the rows with no cache."""
    indices = range(0, len(fleet.phones), PHONE_INTERVAL)
    phones = list(pool.map(partial(_collect_samples, fleet), indices))
    samples = ([phone[name] for phone in phones] for name in phones[0])
    results = dict(zip(phones[0], pool.map(fit_coefficients, samples), strict=True))
    _write_tables(NO_CACHE_PATH, {"no cache": results.pop("no cache")})
    _write_tables(Path(predictor_module.__file__).with_name("coefficients.json"), results)


def _collect_samples(fleet: Fleet, index: int) -> dict[str, Sample]:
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
            samples[name + suffix] = _create_sample(
                predictor, fleet.read_test(index, predictor.words)
            )
    sample = samples["network with labels"]
    return samples | {"no cache": sample._replace(evidence=remove_cache(sample.evidence))}


def _create_sample(predictor: Predictor, tokens: Array) -> Sample:
    positions = find_word_positions(tokens)
    rows, targets = predictor.iterate_probabilities(tokens, positions), tokens[positions]
    best = np.array([np.argpartition(-row, CANDIDATE_COUNT)[:CANDIDATE_COUNT] for row in rows])
    is_target = best == targets[:, None]
    others = np.take_along_axis(best, is_target.argsort(axis=1), axis=1)[:, :-1]
    columns = [targets, *others.T]
    base = np.stack([predictor.compute_base_probabilities(tokens, c) for c in columns], axis=-1)
    parts = [predictor.collect_evidence(tokens, column) for column in columns]
    shares = np.stack([part.shares for part in parts], axis=-1).astype(np.float32)
    return Sample(base, parts[0]._replace(shares=shares), is_target.any(axis=1))


def _write_tables(path: Path, tables: dict[str, Array]) -> None:
    """Write one line for each of `TABLE_KEYS`."""
    parts = (
        f'  "{name}": [\n' + ",\n".join(f"    {json.dumps(row)}" for row in table.round(2).tolist())
        for name, table in tables.items()
    )
    path.write_text("{\n" + "\n  ],\n".join(parts) + "\n  ]\n}\n")


def fit_coefficients(samples: Sequence[Sample]) -> Array:
    base = np.concatenate([sample.base for sample in samples])
    is_ranked = np.concatenate([sample.is_candidate for sample in samples])
    parts = zip(*(sample.evidence for sample in samples), strict=True)
    evidence = Evidence(*(np.concatenate(part, axis=1) for part in parts))
    # The features are nearly collinear, so the optimizer's variables are whitened.
    masked = evidence.features * evidence.has_context[:, :, None]
    curvatures = 0.05 * masked.transpose(0, 2, 1) @ masked + PRECISION * np.eye(FEATURE_COUNT)
    transforms = np.linalg.inv(np.linalg.cholesky(curvatures))
    offsets = np.zeros(len(TABLE_KEYS))
    typed = evidence._replace(shares=evidence.shares[:, :, 0].copy())
    ranked = evidence._replace(shares=evidence.shares[:, is_ranked])

    def decode_variables(variables: Array) -> Array:
        return np.einsum("tij,ti->tj", transforms, variables.reshape(-1, FEATURE_COUNT))

    def compute_loss(variables: Array) -> tuple[float, Array]:
        coefficients = decode_variables(variables)
        weights = compute_weights(evidence, coefficients, offsets)
        logarithms, slopes = _differentiate_logarithms(base[:, 0], typed, weights)
        loss, slopes = -logarithms.sum(), -slopes
        logarithms, candidate_slopes = _differentiate_logarithms(
            base[is_ranked], ranked, weights[:, is_ranked, None]
        )
        logarithms -= logsumexp(logarithms, axis=1, keepdims=True)
        loss -= RANKING_WEIGHT * logarithms[:, 0].sum()
        mean_slopes = (candidate_slopes * np.exp(logarithms)).sum(axis=2)
        slopes[:, is_ranked] += RANKING_WEIGHT * (mean_slopes - candidate_slopes[:, :, 0])
        gradient = np.einsum("tn,tnf->tf", slopes, evidence.features)
        gradient = np.einsum("tij,tj->ti", transforms, gradient + PRECISION * coefficients)
        return loss + PRECISION / 2 * np.square(coefficients).sum(), gradient.ravel()

    initial = np.zeros(len(TABLE_KEYS) * FEATURE_COUNT)
    result = minimize(compute_loss, initial, jac=True, method="L-BFGS-B", options={"maxiter": 80})
    return decode_variables(result.x)


def _differentiate_logarithms(
    base: Array, evidence: Evidence, weights: Array
) -> tuple[Array, Array]:
    """Return each word's log-probability, and its derivative by the logit of each table."""
    chosen, reached = compute_posteriors(base, evidence, weights)
    return np.log(interpolate_shares(base, evidence, weights)[-1]), chosen - weights * reached
