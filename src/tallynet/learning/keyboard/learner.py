"""One phone's keyboard: it votes, keeps its best model, and suggests words."""

import math
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.keyboard.held_out import HeldOutRule, count_positionally_voted_tokens
from tallynet.learning.keyboard.label_log import LabelLog, select_probes
from tallynet.learning.keyboard.predictor import (
    TABLE_KEYS,
    LanguageModel,
    Predictor,
    Scores,
    TruncatedModel,
    WordFrequencies,
)
from tallynet.learning.keyboard.private_text import PrivateText, read_private_text
from tallynet.learning.keyboard.task import KeyboardTask, decode_task
from tallynet.learning.keyboard.tokens import (
    STORED_TOKENIZERS,
    WORD_TOKENIZER,
    Text,
    encode_lines,
    split_tokens,
)
from tallynet.learning.learner import Array, RoundLabels, State, batch_rounds
from tallynet.learning.text import START_CLASS, TextWatcher, read_lines
from tallynet.tally.accuracy import encode_accuracy

_CONTEXT_BATCH_SIZE = 4096
_NO_WEIGHTS: State = {}


class Metrics(NamedTuple):
    top_1: float
    top_3: float
    perplexity: float  # of the words that are in the vocabulary or in the private text
    word_count: int

    @classmethod
    def from_scores(cls, scores: Scores) -> "Metrics":
        if len(scores.ranks) == 0:
            return cls(math.nan, math.nan, math.nan, 0)
        top_1, top_3 = (float(np.mean(scores.ranks < count)) for count in (1, 3))
        perplexity = math.exp(scores.losses.mean()) if len(scores.losses) else math.nan
        return cls(top_1, top_3, perplexity, len(scores.ranks))


class Comparison(NamedTuple):
    baseline: Metrics  # of the best model that needs no network
    model: Metrics


class _Model(NamedTuple):
    label_round: int
    weights: State  # of the base; empty unless the keyboard trains it
    offsets: Array = np.zeros(len(TABLE_KEYS))
    # The last round whose elected words it suggests. They have no effect on the perplexity.
    spelling_round: int = 0
    training_inputs: State = _NO_WEIGHTS  # what `weights` were trained from


class Keyboard:
    """A `ScheduledLearner` and a `MigratingLearner`; without `language_model`, the count model.

    It reads `text_path` again whenever that file has changed. After each round it compares the new
    model, the current one and one without labels on its held-out text, and keeps the best.
    """

    def __init__(
        self,
        task: KeyboardTask,
        text_path: str | Path,
        language_model: LanguageModel | None = None,
        *,
        requires_text: bool = True,
    ) -> None:
        """Without `requires_text`, `text_path` may be unreadable from the start."""
        self.task = task
        self._language_model = language_model and TruncatedModel(language_model, task.class_count)
        self._log = LabelLog()
        self._models: list[_Model] = []  # the current one, then the one before it
        self._assessments: list[tuple[_Model, Metrics]] = []  # on the present text
        self._prepared: tuple[_Model, _Model] | None = None  # as stored, and for the present text
        self._held_out_rule = HeldOutRule()
        # What the next votes report. It is stored, so that a vote never waits for an assessment.
        self._accuracy: list[float] = []
        self._text_path = Path(text_path)
        self._watcher = TextWatcher(self._text_path, self._load_text, requires_text)

    @property
    def label_round(self) -> int:
        """The last round whose labels the current model uses."""
        return self._models[0].label_round if self._models else 0

    def create_vote(self, previous: RoundLabels | None) -> Array:
        self._prepare_training_text()
        trie, elected_words = self._log.derive_spelling_inputs(self.task, previous)
        vote = self._text.voter.create_vote(select_probes(self.task, previous), trie, elected_words)
        if self.task.accuracy_probe_count and self._accuracy and len(self._text.held_out):
            class_count = self.task.create_settings().class_count
            vote[-self.task.accuracy_probe_count :] = encode_accuracy(self._accuracy, class_count)
        return vote

    def learn_rounds(self, previous: RoundLabels | None, rounds: Iterable[RoundLabels]) -> None:
        for results in batch_rounds(rounds):
            self._log = self._log.append_rounds(self.task, previous, results)
            previous = results[-1]
        last_round = previous.round if previous else 0
        self._prepare_training_text()
        if self._models and not self._watcher.is_readable:
            return  # a comparison needs the text; the next candidate gets these labels from the log
        self._select_model(self._train_model(last_round)._replace(spelling_round=last_round))

    def decode_task(self, content: bytes) -> KeyboardTask:
        is_own = self.task.tokenizer not in STORED_TOKENIZERS.values()
        task = decode_task(content, self.task.tokenizer if is_own else WORD_TOKENIZER)
        if self._language_model is not None and task.words != self.task.words:
            raise ValueError("it has another vocabulary than the keyboard's language model")
        return task

    def change_task(self, task: KeyboardTask, first_round: int | None) -> None:
        """It keeps the labels whose words remain, the elected words, and the held-out messages."""
        is_same_task = task.compute_digest() == self.task.compute_digest()
        if first_round or not is_same_task:
            self._log = self._log.restart_trie(first_round)
        if is_same_task:
            return
        self._log = self._log.convert_words(self.task.words, task.words)
        previous_models, self._models = self._models, []  # their weights are of the old classes
        self._set_task(task)
        self._watcher = TextWatcher(self._text_path, self._load_text, requires_text=False)
        for model in previous_models[:1]:
            self._prepare_training_text()
            converted = self._train_model(model.label_round)
            self._select_model(converted._replace(spelling_round=model.spelling_round))

    def _set_task(self, task: KeyboardTask) -> None:
        self.task = task

    def _select_model(self, candidate: _Model) -> None:
        """Make the best of `candidate`, the current model and the baseline the current one."""
        stored, last_round = self._get_current_model(), candidate.spelling_round
        options = [*map(self._assess_model, (candidate, stored)), self._assess_baseline()]
        # Without held-out text every perplexity is NaN, and `min` returns the candidate.
        best, best_metrics = min(options, key=lambda option: option[1].perplexity)
        (current, _), (_, baseline_metrics) = options[1:]
        fractions = [*best_metrics[:2], *baseline_metrics[:2]]
        self._accuracy = fractions if best_metrics.word_count else []
        earlier_models = self._models[1:] if best is current else [stored]
        self._models = [best._replace(spelling_round=last_round), *earlier_models]
        self._assessments = [
            (model, metrics)
            for model, metrics in self._assessments
            if model is best or model.label_round == 0
        ]

    def roll_back(self) -> None:
        """Return to the model before the current one."""
        if len(self._models) < 2:
            raise OperatorError("the checkpoint has no earlier model")
        del self._models[0]
        self._accuracy = []

    def get_state(self) -> State:
        state = self._log._asdict()
        state["held_out_key"], state["voted_checksums"] = self._held_out_rule
        state["accuracy"] = np.array(self._accuracy)
        for index, model in enumerate(self._models):
            state[f"model{index}.label_round"] = np.array(model.label_round)
            state[f"model{index}.spelling_round"] = np.array(model.spelling_round)
            state[f"model{index}.offsets"] = model.offsets
            state |= _add_prefix(f"model{index}.weights.", model.weights)
            state |= _add_prefix(f"model{index}.training_inputs.", model.training_inputs)
        return state

    def set_state(self, state: State) -> None:
        self._log = LabelLog.from_state(state)
        self._accuracy = state.get("accuracy", np.zeros(0)).tolist()
        self._held_out_rule = self._read_held_out_rule(state)
        self._set_text(PrivateText(self.task, self._text.typed, self._held_out_rule))
        newest_round = self._log.spelling_rounds.max(initial=0)  # for checkpoints of format 1
        self._models = [
            _Model(
                int(part["label_round"]),
                _select_prefix("weights.", part) or _NO_WEIGHTS,
                part["offsets"],
                int(part.get("spelling_round", part["label_round"] if index else newest_round)),
                _select_prefix("training_inputs.", part),
            )
            for index in (0, 1)
            if (part := _select_prefix(f"model{index}.", state))
        ]

    def suggest_words(
        self, messages: Iterable[str], word_count: int, prefix: str = ""
    ) -> Iterator[list[str]]:
        """Yield the likeliest next words of each message that start with `prefix`, best first."""
        self._watcher.reload_text()
        predictor = self._create_predictor(self._prepare_current_model(), self._text.whole)
        candidates = np.flatnonzero(self.task.tokenizer.match_prefix(predictor.words, prefix))
        tokens = encode_lines([*messages, ""], self.task.tokenizer, predictor.words).tokens
        positions = np.flatnonzero(tokens == START_CLASS)[1:]
        for start in range(0, len(positions), _CONTEXT_BATCH_SIZE):
            batch = positions[start : start + _CONTEXT_BATCH_SIZE]
            for row in predictor.iterate_probabilities(tokens, batch):
                best = _select_highest(row[candidates] if prefix else row, word_count)
                yield [self._select_form(predictor, index) for index in candidates[best]]

    def compare_models(self, test_path: Path | None = None) -> Comparison:
        """Measure on the messages of `test_path`, or on the held-out text."""

        def measure_model(model: _Model) -> Metrics:
            if test_path is None:
                return self._assess_model(model)[1]
            predictor = self._create_predictor(model, self._text.whole)
            test = encode_lines(read_lines([test_path]), self.task.tokenizer, predictor.words)
            return Metrics.from_scores(predictor.score_text(test.tokens, omits_new_words=True))

        baseline, current = self._assess_baseline()[0], self._prepare_current_model()
        return Comparison(measure_model(baseline), measure_model(current))

    def _select_form(self, predictor: Predictor, token: int) -> str:
        """Prefer the phone's own form, unless it has typed the word only with a forced case."""
        word = predictor.words[token]
        own = self._text.forms.get(word)
        is_public = token < self.task.class_count
        shared = self.task.forms.get(word, word) if is_public else predictor.elected_forms.get(word)
        if own is None or (own.has_forced_case and shared and not own.form.islower()):
            return shared or word
        return own.form

    def _prepare_training_text(self) -> None:
        """Read the text again, and record what must never be held out after its use."""
        self._watcher.reload_text()
        self._held_out_rule = self._held_out_rule.update_for_text(self._text.whole)

    def _read_held_out_rule(self, state: State) -> HeldOutRule:
        if "held_out_key" in state:
            return HeldOutRule(state["held_out_key"], state["voted_checksums"])
        rule = HeldOutRule(voted_checksums=state.get("voted_checksums", np.zeros(0, np.uint16)))
        text = self._text.whole
        return rule.add_voted_messages(text, count_positionally_voted_tokens(text))

    def _train_model(self, label_round: int) -> _Model:
        """Return a model with the labels and the merges so far, or with none for round 0."""
        return _Model(label_round, _NO_WEIGHTS)

    def _remove_held_out_text(self, model: _Model) -> _Model:
        """Return `model`, trained again if its weights may have learned the held-out text."""
        return model

    def _create_base(self, weights: State) -> LanguageModel:
        return self._language_model or WordFrequencies(self.task)

    def _get_current_model(self) -> _Model:
        if self._models:
            return self._models[0]
        return self._assess_baseline()[0]

    def _prepare_current_model(self) -> _Model:
        """Return the model that an assessment judges. The stored one outlasts a missing text."""
        stored = self._get_current_model()
        if self._prepared is None or self._prepared[0] is not stored:
            model = self._remove_held_out_text(stored)
            if not len(self._text.held_out):  # as for the baseline, which has no text to fit them
                model = model._replace(offsets=np.zeros(len(TABLE_KEYS)))
            self._prepared = stored, model
        return self._prepared[1]

    def _assess_baseline(self) -> tuple[_Model, Metrics]:
        """Return the best model that needs no network: with the trained base, or counts alone."""
        options = map(self._assess_model, (self._train_model(0), _Model(0, _NO_WEIGHTS)))
        return min(options, key=lambda option: option[1].perplexity)

    def _assess_model(self, model: _Model) -> tuple[_Model, Metrics]:
        """Return `model` with offsets that fit the held-out text, and its metrics on that text."""
        model = self._remove_held_out_text(model)
        for known, metrics in self._assessments:
            is_same_round = known.label_round == model.label_round
            has_same_words = known.spelling_round == model.spelling_round
            if is_same_round and has_same_words and known.weights is model.weights:
                return known, metrics
        predictor, held_out = (
            self._create_predictor(model, self._text.training),
            self._text.held_out,
        )
        # Each half is scored with offsets that were fitted to the other.
        halves, scores = split_tokens(held_out, len(held_out) // 2), []
        for fitted_half, scored_half in (halves, halves[::-1]):
            predictor.fit_offsets(fitted_half)
            scores.append(predictor.score_text(scored_half, omits_new_words=True))
        metrics = Metrics.from_scores(Scores(*map(np.concatenate, zip(*scores, strict=True))))
        predictor.fit_offsets(held_out)
        self._assessments.append((model._replace(offsets=predictor.offsets), metrics))
        return self._assessments[-1]

    def _create_predictor(self, model: _Model, text: Text) -> Predictor:
        fleet = self._log.count_votes(self.task, model.label_round, model.spelling_round)
        predictor = Predictor(self.task, text, fleet, self._create_base(model.weights))
        predictor.offsets = model.offsets
        return predictor

    def _load_text(self, path: Path | None) -> None:
        self._set_text(read_private_text(self.task, path, self._held_out_rule))

    def _set_text(self, text: PrivateText) -> None:
        self._text = text
        self._assessments, self._prepared = [], None


def _add_prefix(prefix: str, state: State) -> dict[str, Array]:
    return {prefix + name: array for name, array in state.items()}


def _select_prefix(prefix: str, state: State) -> State:
    return {name[len(prefix) :]: array for name, array in state.items() if name.startswith(prefix)}


def _select_highest(values: Array, count: int) -> Array:
    """Return the indices of the highest positive values; the lowest index first on a tie."""
    threshold = np.partition(values, -count)[-count] if count < len(values) else 0
    indices = np.flatnonzero((values >= threshold) & (values > 0))
    return indices[np.argsort(-values[indices], kind="stable")[:count]]
