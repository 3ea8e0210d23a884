"""Held-out top-1 accuracy on the synthetic corpus."""

from collections.abc import Callable, Mapping

import numpy as np
from msgspec import Struct

from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples
from tallynet.learning.synthetic import LANGUAGE_NAMES, Stream, SyntheticCorpus, assign_language

GLOBAL_TEST_SIZE = 10_000
OWN_TEST_SIZE = 2_000

Predict = Callable[[Array], Array]


class PhoneAccuracy(Struct, frozen=True):
    """One model's accuracy on one phone's tests. None: the test has no example."""

    global_text: float
    own_text: float
    first_language: float | None  # own text in the phone's first language
    slang: float | None


class FleetAccuracy(Struct, frozen=True):
    """Means over phones. `smallest` is `languages` at the smallest language that has a phone."""

    tests: dict[str, float]  # global, own, smallest, slang
    languages: dict[str, float]


def generate_global_test(corpus: SyntheticCorpus, phone_count: int) -> Examples:
    return corpus.generate_fleet_examples(Stream.GLOBAL_TEST, phone_count, GLOBAL_TEST_SIZE)


class PhoneEvaluator:
    def __init__(self, corpus: SyntheticCorpus, phone_index: int, global_test: Examples) -> None:
        self._global_test = global_test
        self._own_test = corpus.generate_examples(Stream.OWN_TEST, phone_index, OWN_TEST_SIZE)
        # Slang is never followed by slang and occurs only in first-language sentences.
        languages = corpus.class_languages[self._own_test.targets]
        self._is_slang = languages == -1
        self._is_first_language = self._is_slang | (languages == assign_language(phone_index))

    def measure_accuracy(self, predict: Predict) -> PhoneAccuracy:
        is_global_correct = predict(self._global_test.contexts) == self._global_test.targets
        is_own_correct = predict(self._own_test.contexts) == self._own_test.targets

        def average_subset(mask: Array) -> float | None:
            return float(is_own_correct[mask].mean()) if mask.any() else None

        return PhoneAccuracy(
            global_text=float(is_global_correct.mean()),
            own_text=float(is_own_correct.mean()),
            first_language=average_subset(self._is_first_language),
            slang=average_subset(self._is_slang),
        )


def average_accuracies(accuracies: Mapping[int, PhoneAccuracy]) -> FleetAccuracy:
    """Average `accuracies`, which is keyed by phone index."""
    by_language: dict[int, list[float]] = {}
    for phone_index, accuracy in accuracies.items():
        if accuracy.first_language is not None:
            by_language.setdefault(assign_language(phone_index), []).append(accuracy.first_language)
    languages = {LANGUAGE_NAMES[i]: float(np.mean(by_language[i])) for i in sorted(by_language)}
    phones = accuracies.values()
    tests = {
        "global": float(np.mean([phone.global_text for phone in phones])),
        "own": float(np.mean([phone.own_text for phone in phones])),
        "smallest": languages[LANGUAGE_NAMES[max(by_language)]],
        "slang": float(np.mean([phone.slang for phone in phones if phone.slang is not None])),
    }
    return FleetAccuracy(tests, languages)
