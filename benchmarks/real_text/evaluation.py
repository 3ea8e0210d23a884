"""One phone's metrics with each method. Every network ends with local fine-tuning."""

import json
from pathlib import Path

import numpy as np

from benchmarks.real_text.fleet import Fleet
from benchmarks.real_text.methods import SAMPLE_INTERVAL, get_fleet_counts, get_network
from benchmarks.real_text.voting import ROUND_COUNT
from tallynet.learning.keyboard.network import FINE_TUNING, NetworkModel, fine_tune_weights
from tallynet.learning.keyboard.predictor import (
    TABLE_KEYS,
    Evidence,
    LanguageModel,
    Predictor,
    Scores,
    WordFrequencies,
    score_base,
)
from tallynet.learning.keyboard.private_text import PrivateText
from tallynet.learning.keyboard.tokens import find_word_positions, mask_private_words
from tallynet.learning.learner import Array, State

NO_CACHE_PATH = Path(__file__).with_name("no_cache_coefficients.json")
# The first three count only test words of the vocabulary, which a network can predict.
METRIC_NAMES = ("top_1", "top_3", "loss", "all_words_top_1", "held_out_loss")
# A network that has seen the fleet's text is best fine-tuned more gently.
FINE_TUNING_RATES = {"fedadam": 0.002, "quantized": 0.003}
EARLY_ROUNDS = (1, 5, 10)
_IS_FLEET_TABLE = np.array([source == "fleet" for source, _ in TABLE_KEYS])


class CachedNetwork(NetworkModel):
    """Several methods score the same texts with the same network."""

    def __init__(self, weights: State) -> None:
        super().__init__(weights)
        self._results: dict[bytes, Array] = {}

    def compute_probabilities(self, tokens: Array, positions: Array) -> Array:
        if (key := tokens.tobytes() + positions.tobytes()) not in self._results:
            self._results[key] = super().compute_probabilities(tokens, positions)
        return self._results[key]


def fine_tune_network(
    fleet: Fleet, weights: State, text: PrivateText, name: str = ""
) -> CachedNetwork:
    rate = FINE_TUNING_RATES.get(name, FINE_TUNING.learning_rate)
    classes = mask_private_words(text.training.tokens, fleet.task.class_count)
    return CachedNetwork(
        fine_tune_weights(weights, classes, FINE_TUNING._replace(learning_rate=rate))
    )


def remove_cache(evidence: Evidence) -> Evidence:
    return evidence._replace(has_context=evidence.has_context & _IS_FLEET_TABLE[:, None])


class PhoneEvaluation:
    def __init__(self, fleet: Fleet, index: int) -> None:
        self._fleet, self._index = fleet, index
        self._text = fleet.read_text(index)

    def measure_labels(self) -> dict[str, Array]:
        network = fine_tune_network(self._fleet, self._fleet.task.weights, self._text)
        frequencies = WordFrequencies(self._fleet.task)
        results = {
            "control": self._measure_alone(network),
            "control, cache": self._measure_mixture(network, last_round=0, has_gate=True),
            "labels": self._measure_mixture(network, has_cache=False),
            "labels, cache": self._measure_mixture(network, has_gate=True),
            "count": self._measure_mixture(frequencies, last_round=0),
            "count, labels": self._measure_mixture(frequencies),
        }
        if self._index % SAMPLE_INTERVAL == 0:
            results["placebo"] = self._measure_mixture(network, "placebo", has_cache=False)
            results["placebo, cache"] = self._measure_mixture(network, "placebo")
            for number in EARLY_ROUNDS:
                results[f"round {number}, cache"] = self._measure_mixture(
                    network, last_round=number
                )
        return results

    def measure_network(self, name: str) -> dict[str, Array]:
        network = fine_tune_network(
            self._fleet, get_network(self._fleet, name)[0], self._text, name
        )
        results = {name: self._measure_alone(network)}
        if name == "bridge":
            results["bridge, labels"] = self._measure_mixture(network, has_cache=False)
            results["bridge, labels, cache"] = self._measure_mixture(network)
        elif name != "distilled":
            results[f"{name}, cache"] = self._measure_mixture(network, last_round=0)
        return results

    def _measure_alone(self, network: LanguageModel) -> Array:
        task = self._fleet.task
        test = self._fleet.read_test(self._index, list(task.words))
        return self._summarize(
            test, score_base(network, mask_private_words(test, task.class_count))
        )

    def _measure_mixture(
        self,
        base: LanguageModel,
        label_name: str = "voting",
        last_round: int = ROUND_COUNT,
        has_cache: bool = True,
        has_gate: bool = False,
    ) -> Array:
        """As `Keyboard` does: fit on the held-out text, then predict from the whole text."""
        text, counts = self._text, get_fleet_counts(self._fleet, label_name, last_round)
        fitted, deployed = (
            Predictor(self._fleet.task, part, counts, base) for part in (text.training, text.whole)
        )
        if not has_cache:
            coefficients = np.array(json.loads(NO_CACHE_PATH.read_text())["no cache"])
            coefficients[~_IS_FLEET_TABLE, 0] = -1000
            fitted.coefficients = deployed.coefficients = coefficients
        fitted.fit_offsets(text.held_out)
        deployed.offsets = fitted.offsets
        test = self._fleet.read_test(self._index, deployed.words)
        held_out_loss = fitted.score_text(text.held_out).losses.mean() if has_gate else np.nan
        return self._summarize(test, deployed.score_text(test), held_out_loss)

    def _summarize(self, test: Array, scores: Scores, held_out_loss: float = np.nan) -> Array:
        is_known = test[find_word_positions(test)] < self._fleet.task.class_count
        ranks, losses = scores.ranks[is_known], scores.losses[is_known]
        means = [np.mean(values) for values in (ranks < 1, ranks < 3, losses, scores.ranks < 1)]
        return np.array([*means, held_out_loss])


def measure_phone(fleet: Fleet, name: str, index: int) -> State:
    """`name` is `labels`, or that of a network."""

    def compute_metrics() -> State:
        evaluation = PhoneEvaluation(fleet, index)
        return evaluation.measure_labels() if name == "labels" else evaluation.measure_network(name)

    return fleet.get_arrays(f"metrics-{name}-{index}", compute_metrics)
