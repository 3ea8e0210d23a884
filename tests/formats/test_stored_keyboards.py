"""Keyboard tasks and checkpoints of every format open, and their labels keep their meaning."""

from pathlib import Path

import numpy as np
import pytest

from tallynet.learning.checkpoint import restore_checkpoint
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.task import read_task
from tallynet.learning.learner import RoundLabels
from tests.formats.store_keyboard import SHARED_TEXT
from tests.learning.keyboard.support import create_keyboards, suggest_words

DIRECTORY = Path(__file__).with_name("keyboard")


def read_results(directory):
    with np.load(directory / "labels.npz") as arrays:
        rows = zip(arrays["labels"], arrays["exponents"], strict=True)
        return [RoundLabels(number, *row) for number, row in enumerate(rows, 1)]


@pytest.mark.parametrize(("name", "city"), [("task_2", "london"), ("task_3", "London")])
def test_checkpoint_and_labels_give_the_same_suggestions(tmp_path, name, city):
    task = read_task(DIRECTORY / name / "shared.task")
    restored, trained = create_keyboards(tmp_path, task, ["", ""])
    restore_checkpoint(DIRECTORY / name / "checkpoint.npz", restored, task.compute_digest())
    trained.learn_rounds(None, read_results(DIRECTORY / name))
    for keyboard in (restored, trained):
        assert suggest_words(keyboard, "see you at") == ["dinner"]
        assert set(suggest_words(keyboard, "that was", 9, "lo")) == {"lol", "long", city}


@pytest.mark.parametrize(("name", "is_spelled"), [("task_2", False), ("task_3", True)])
def test_vote_equals_the_stored_labels_but_has_no_masked_spelling(tmp_path, name, is_spelled):
    """learn-300. Three phones with this text have elected the labels."""
    task, expected = read_task(DIRECTORY / name / "shared.task"), read_results(DIRECTORY / name)[0]
    assert expected.labels[task.is_spelling_probe].max() >= 0
    if not is_spelled:
        expected.labels[task.is_spelling_probe] = -1
    (path := tmp_path / "own.txt").write_text(SHARED_TEXT)
    np.testing.assert_array_equal(Keyboard(task, path).create_vote(None), expected.labels)
