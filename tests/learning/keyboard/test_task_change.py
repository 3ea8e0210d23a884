"""A keyboard keeps what it has learned when the task changes."""

import numpy as np
import pytest

from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.neural import NeuralKeyboard
from tallynet.learning.learner import LostRound
from tests.learning.keyboard.support import (
    PUBLIC_TEXT,
    create_keyboards,
    create_task,
    generate_text,
    run_rounds,
    suggest_words,
    write_file,
)

# Its words have other classes, and "swordfish" is not among them.
NEXT_TEXT = PUBLIC_TEXT.replace("swordfish", "tea") + "tea and good dinner\n" * 9


def test_labels_keep_their_words_and_those_of_a_dropped_word_are_forgotten(tmp_path):
    texts = ["see you at dinner\nthat was swordfish\nbonkers\n" * 2] * 3 + ["good\n"]
    keyboards = create_keyboards(tmp_path, create_task(tmp_path), texts)
    run_rounds(keyboards, 8)
    keyboard, task = keyboards[-1], create_task(tmp_path, NEXT_TEXT)
    assert suggest_words(keyboard, "that was") == ["swordfish"]
    assert task.words.index("dinner") != keyboard.task.words.index("dinner")

    keyboard.change_task(task, 9)
    restored = Keyboard(task, tmp_path / "3.txt")
    restored.set_state(keyboard.get_state())

    for item in (keyboard, restored):
        assert suggest_words(item, "see you at") == ["dinner"]
        assert suggest_words(item, "that was") == ["good"]
        assert suggest_words(item, "", prefix="bon") == ["bonkers"]


def test_spelling_begins_again_in_the_first_round_of_the_task(tmp_path):
    keyboards = create_keyboards(tmp_path, create_task(tmp_path), ["yeet\n" * 2] * 3 + ["good\n"])
    run_rounds(keyboards, 2)
    task = create_task(tmp_path, NEXT_TEXT)
    for keyboard in keyboards:
        keyboard.change_task(task, 3)

    run_rounds(keyboards, 4, LostRound.create_empty(2, task.probe_count))

    assert suggest_words(keyboards[-1], "", prefix="ye") == ["yeet"]


def test_keyboard_that_has_missed_the_first_round_of_the_task_spells_nothing(tmp_path):
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path), ["yeet\n" * 2])
    keyboard.change_task(task := create_task(tmp_path, NEXT_TEXT), None)

    vote = keyboard.create_vote(LostRound.create_empty(6, task.probe_count))

    assert np.all(vote[task.is_spelling_probe] == -1)


# The neural model is trained again, and each word then begins with another random row.
@pytest.mark.parametrize(("keyboard_type", "tolerance"), [(Keyboard, 0), (NeuralKeyboard, 0.01)])
def test_held_out_accuracy_does_not_fall(tmp_path, keyboard_type, tolerance):
    public = generate_text(100, 300, grammar_seed=1)
    texts = [generate_text(seed, 150) for seed in range(12)]
    keyboards = create_keyboards(tmp_path, create_task(tmp_path, public), texts)
    keyboard = keyboard_type(keyboards[0].task, tmp_path / "0.txt")
    keyboard.learn_rounds(None, run_rounds(keyboards, 3))
    test_path = write_file(tmp_path, "test.txt", generate_text(200, 300))
    before = keyboard.compare_models(test_path).model
    held_out_count = keyboard.compare_models().model.word_count
    task = create_task(tmp_path, public, vocabulary=["new", "words", *keyboard.task.words[2:]])

    keyboard.change_task(task, 4)

    baseline, after = keyboard.compare_models(test_path)
    assert after.top_1 >= before.top_1 - tolerance
    assert after.top_1 > baseline.top_1 + 0.03
    assert keyboard.compare_models().model.word_count == held_out_count


def test_keyboard_with_a_language_model_refuses_another_vocabulary(tmp_path):
    create_task(tmp_path, NEXT_TEXT).write_file(path := tmp_path / "next.task")
    keyboard = Keyboard(create_task(tmp_path), write_file(tmp_path, "own.txt", "good\n"), object())

    with pytest.raises(ValueError, match="another vocabulary"):
        keyboard.decode_task(path.read_bytes())
