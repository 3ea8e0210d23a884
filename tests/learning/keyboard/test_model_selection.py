"""Selection, evaluation, prediction, rollback and export agree on one model and one baseline."""

import functools
from unittest import mock

import numpy as np
import pytest

from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.neural import NeuralKeyboard, create_embedding_bridge
from tallynet.learning.keyboard.predictor import Predictor
from tests.learning.keyboard.support import (
    create_keyboards,
    create_task,
    generate_independent_words,
    generate_text,
    learn_empty_round,
    run_rounds,
    suggest_words,
    write_file,
)


def test_phone_that_rejects_the_labels_suggests_the_elected_words(tmp_path):
    task = create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)
    texts = [generate_text(9, 300, grammar_seed=1)]
    texts += ["ye\n" * 4 + generate_text(i, 120) for i in range(6)]
    keyboards = create_keyboards(tmp_path, task, texts)
    run_rounds(keyboards, 2)
    (restarted := Keyboard(task, tmp_path / "0.txt")).set_state(keyboards[0].get_state())
    assert restarted.label_round == 0
    assert suggest_words(restarted, "", prefix="ye") == ["ye"]
    keyboards[1].roll_back()
    (tmp_path / "1.txt").write_text("")
    assert suggest_words(keyboards[1], "", prefix="ye") == []


@pytest.fixture
def task(tmp_path):
    return create_task(tmp_path, generate_independent_words(0, 5000), probe_count=5000)


def test_selection_and_prediction_use_the_baseline_that_is_reported(tmp_path, task):
    path = write_file(tmp_path, "own.txt", generate_independent_words(1, 600))
    keyboard, counts_alone = NeuralKeyboard(task, path), Keyboard(task, path).compare_models().model
    assert keyboard.compare_models() == (counts_alone, counts_alone)
    learn_empty_round(keyboard, 1)
    assert keyboard.compare_models() == (counts_alone, counts_alone)


@pytest.mark.parametrize(("old_count", "new_count"), [(90, 92), (120, 100)])
def test_model_is_not_judged_on_text_that_it_has_learned(tmp_path, old_count, new_count):
    task = create_task(tmp_path, generate_text(0, 600, 2000, grammar_seed=1), probe_count=3000)
    lines = generate_text(1, 200, 100).splitlines(True)[:50]
    lines += generate_independent_words(1, 80).splitlines(True)
    old_text, new_text = ("".join(lines[: count + 9]) for count in (old_count, new_count))
    keyboard = NeuralKeyboard(task, write_file(tmp_path, "own.txt", old_text))
    learn_empty_round(keyboard, 1)
    restarted = NeuralKeyboard(task, write_file(tmp_path, "own.txt", new_text))
    restarted.set_state(keyboard.get_state())
    baseline, metrics = restarted.compare_models()
    assert metrics.word_count == 0 or metrics.perplexity > 0.95 * baseline.perplexity
    assert (metrics.word_count > 0) == (old_count == 120)


def test_keyboard_rejects_worse_labels_after_a_reordering(tmp_path):
    """learn-213"""
    task = create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)
    texts = [generate_text(9, 300, grammar_seed=1), *(generate_text(i, 120) for i in range(6))]
    keyboards = create_keyboards(tmp_path, task, texts)
    keyboards[0].create_vote(None)
    path = write_file(tmp_path, "reversed.txt", "\n".join(texts[0].splitlines()[::-1]))
    (restarted := Keyboard(task, path)).set_state(keyboards[0].get_state())
    run_rounds([restarted, *keyboards[1:]], 1)
    test_path = write_file(tmp_path, "test.txt", generate_text(10, 300, grammar_seed=1))
    baseline, model = restarted.compare_models(test_path)
    assert model.perplexity <= baseline.perplexity


def test_offsets_are_not_fitted_to_the_words_on_which_they_are_judged(tmp_path, task, monkeypatch):
    events = []

    def record_calls(name):
        method = getattr(Predictor, name)

        def call_method(predictor, tokens, **options):
            events.append((name, {word for word in tokens.tolist() if word >= task.class_count}))
            return method(predictor, tokens, **options)

        monkeypatch.setattr(Predictor, name, call_method)

    record_calls("fit_offsets")
    record_calls("score_text")
    path = write_file(tmp_path, "own.txt", generate_independent_words(1, 100, new_word_share=1))
    Keyboard(task, path).compare_models()
    indices = [index for index, (name, _) in enumerate(events) if name == "score_text"]
    assert [events[index][1] & events[index - 1][1] for index in indices] == [set(), set()]


def test_labels_for_unknown_words_are_no_gain(tmp_path, task):
    texts = [generate_independent_words(seed, 1000, new_word_share=0.1) for seed in range(1, 5)]
    keyboards = create_keyboards(tmp_path, task, texts)
    run_rounds(keyboards, 2)
    test_path = write_file(tmp_path, "test.txt", generate_independent_words(9, 100, 0.1))
    for baseline, metrics in map(keyboards[0].compare_models, (None, test_path)):
        assert metrics.perplexity > 0.97 * baseline.perplexity


def test_unreadable_text_keeps_the_stored_models_and_the_new_labels(tmp_path):
    task = create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)
    keyboards = create_keyboards(tmp_path, task, [generate_text(i, 130) for i in range(6)])
    results = run_rounds(keyboards, 5)
    keyboard = NeuralKeyboard(task, path := tmp_path / "0.txt")
    keyboard.learn_rounds(None, results[:2])
    expected = {name: array for name, array in keyboard.get_state().items() if "model" in name}
    moved_path = path.rename(tmp_path / "moved.txt")
    for index in (2, 3):
        keyboard.learn_rounds(results[index - 1], [results[index]])
    np.testing.assert_equal({name: keyboard.get_state().get(name) for name in expected}, expected)
    moved_path.rename(path)
    keyboard.learn_rounds(results[3], results[4:])
    assert keyboard.label_round == 5
    np.testing.assert_array_equal(keyboard.get_state()["words"], keyboards[0].get_state()["words"])


def remove_training_inputs(state):
    """Return `state` as in a checkpoint of format 1."""
    return {name: array for name, array in state.items() if "training_inputs" not in name}


def create_merged_keyboard(directory):
    """Return a keyboard whose current model has a merge, and is older than its labels."""
    task = create_task(directory, generate_text(0, 600, 60, grammar_seed=1), probe_count=3000)
    task.bridge = create_embedding_bridge(task.class_count)
    texts = [generate_text(i, 130, 60) for i in range(4)]
    run_rounds(keyboards := create_keyboards(directory, task, texts), 2)
    keyboard = NeuralKeyboard(task, directory / "0.txt")
    keyboard.set_state(keyboards[0].get_state())
    keyboard.set_rows(np.arange(len(keyboard.merged_changes)), keyboard.merged_changes + 0.25)
    keyboard._models = [keyboard._train_model(1)]
    return keyboard


def list_bases(keyboard, function):
    """Return the embedding of each base that `function` creates."""
    with mock.patch.object(keyboard, "_create_base", wraps=keyboard._create_base) as create_base:
        function()
    return [call.args[0].get("embedding") for call in create_base.call_args_list]


def check_one_model_is_used(keyboard, test_path):
    """Return the embedding that the prediction and both kinds of evaluation use."""
    (predicting,) = list_bases(keyboard, lambda: suggest_words(keyboard, ""))
    for path in (None, test_path):
        judged = list_bases(keyboard, functools.partial(keyboard.compare_models, path))[-1]
        np.testing.assert_array_equal(predicting, judged)
    return predicting


def test_prediction_after_an_edit_uses_the_model_that_is_judged(tmp_path):
    keyboard = create_merged_keyboard(tmp_path)
    test_path, text = tmp_path / "1.txt", (tmp_path / "0.txt").read_text()
    original = check_one_model_is_used(keyboard, test_path)
    write_file(tmp_path, "0.txt", "".join(text.splitlines(True)[5:]))
    assert not np.array_equal(check_one_model_is_used(keyboard, test_path), original)
    (tmp_path / "0.txt").unlink()
    suggest_words(keyboard, "")
    write_file(tmp_path, "0.txt", text)
    np.testing.assert_array_equal(check_one_model_is_used(keyboard, test_path), original)


def test_older_model_of_format_1_is_judged_as_it_predicts(tmp_path):
    keyboard = create_merged_keyboard(tmp_path)
    keyboard.set_rows(np.arange(len(keyboard.merged_changes)), -keyboard.merged_changes)
    keyboard.set_state(remove_training_inputs(keyboard.get_state()))
    check_one_model_is_used(keyboard, tmp_path / "1.txt")


def test_comparison_without_held_out_text_shows_no_gain_without_labels(tmp_path, task):
    """learn-251"""
    lines = generate_independent_words(1, 300).splitlines(True)
    keyboard = Keyboard(task, path := write_file(tmp_path, "own.txt", "".join(lines)))
    keyboard.create_vote(None)
    learn_empty_round(keyboard, 1)
    path.write_text("".join(lines[:80]))
    (restarted := Keyboard(task, path)).set_state(keyboard.get_state())
    test_path = write_file(tmp_path, "test.txt", generate_independent_words(2, 100))
    baseline, model = restarted.compare_models(test_path)
    assert baseline.perplexity == pytest.approx(model.perplexity)


def test_baseline_is_independent_of_the_labels_after_a_reordering(tmp_path):
    """learn-254"""
    task = create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)
    texts = [generate_text(seed, 300) for seed in range(4)]
    keyboards = create_keyboards(tmp_path, task, texts)
    run_rounds(keyboards, 1)
    unlabeled = Keyboard(task, write_file(tmp_path, "unlabeled.txt", texts[0]))
    unlabeled.create_vote(None)
    learn_empty_round(unlabeled, 1)
    path = write_file(tmp_path, "reversed.txt", "\n".join(texts[0].splitlines()[::-1]))
    test_path, perplexities = write_file(tmp_path, "test.txt", generate_text(10, 300)), []
    for keyboard in (keyboards[0], unlabeled):
        (restarted := Keyboard(task, path)).set_state(keyboard.get_state())
        perplexities.append(restarted.compare_models(test_path).baseline.perplexity)
    assert perplexities[0] == pytest.approx(perplexities[1])
