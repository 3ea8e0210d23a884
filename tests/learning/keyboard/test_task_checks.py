"""What a keyboard accepts as a task, a network and a checkpoint."""

import msgspec
import numpy as np
import pytest

from tallynet.errors import OperatorError
from tallynet.learning import TrainingLoop
from tallynet.learning.checkpoint import CheckpointHeader, save_checkpoint
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.tokens import STORED_TOKENIZERS, WORD_TOKENIZER, Tokenizer
from tallynet.learning.learner import LostRound
from tallynet.learning.task_check import check_task
from tallynet.learning.task_tracker import locate_task_file
from tests.learning.in_memory_peer import InMemoryPeer
from tests.learning.keyboard.support import (
    PUBLIC_TEXT,
    create_keyboards,
    create_task,
    run_rounds,
    write_file,
)

NEXT_TEXT = PUBLIC_TEXT + "tea and coffee\n" * 9


def store_next_task(directory, network_digest):
    """Return the next task, and the path of a checkpoint that has reached it."""
    task, path = create_task(directory, NEXT_TEXT), directory / "later.npz"
    task.write_file(locate_task_file(path, task.compute_digest()))
    header = CheckpointHeader("Keyboard", task.compute_digest(), network_digest, 0)
    save_checkpoint(path, Keyboard(task, write_file(directory, "own.txt", "good\n")), header)
    return task, path


def test_checkpoint_of_another_network_leaves_the_task_of_the_keyboard(tmp_path):
    _, path = store_next_task(tmp_path, "another network")
    keyboard = Keyboard(task := create_task(tmp_path), tmp_path / "own.txt")

    with pytest.raises(OperatorError, match="belongs to network another network"):
        TrainingLoop(keyboard, task, InMemoryPeer(task=task), path)

    assert keyboard.task is task


def test_checkpoint_with_an_unusable_state_leaves_the_task_of_the_keyboard(tmp_path):
    _, path = store_next_task(tmp_path, "a")
    with np.load(path) as checkpoint:
        arrays = {name: array for name, array in checkpoint.items() if name != "state.words"}
    np.savez(path, **arrays)
    keyboard = Keyboard(task := create_task(tmp_path), tmp_path / "own.txt")

    with pytest.raises(OperatorError, match="does not fit"):
        TrainingLoop(keyboard, task, InMemoryPeer(task=task), path)

    assert keyboard.task is task


def test_new_loop_gives_its_task_to_a_keyboard_that_has_another(tmp_path):
    keyboard = Keyboard(store_next_task(tmp_path, "a")[0], tmp_path / "own.txt")

    TrainingLoop(keyboard, task := create_task(tmp_path), InMemoryPeer(task=task), tmp_path / "new")

    assert keyboard.task is task


def test_keyboard_that_has_got_its_task_without_a_first_round_spells_from_round_1_on(tmp_path):
    keyboards = create_keyboards(tmp_path, create_task(tmp_path, NEXT_TEXT), ["yeet\n" * 2] * 3)
    task = create_task(tmp_path)
    for keyboard in keyboards:
        keyboard.change_task(task, None)

    run_rounds(keyboards, 4)

    assert keyboards[0].get_state()["spellings"].tolist() == ["yeet"]


def test_keyboard_that_gets_its_task_in_the_first_round_of_an_epoch_spells(tmp_path):
    keyboards = create_keyboards(tmp_path, create_task(tmp_path, NEXT_TEXT), ["yeet\n" * 2] * 3)
    task = create_task(tmp_path)
    for keyboard in keyboards:
        keyboard.change_task(task, None)

    run_rounds(keyboards, 4, LostRound.create_empty(100, task.probe_count))

    assert keyboards[0].get_state()["spellings"].tolist() == ["yeet"]


@pytest.mark.parametrize("tokenizer", [Tokenizer("characters", list), STORED_TOKENIZERS["words"]])
def test_keyboard_that_spells_nothing_refuses_a_lower_minimum(tmp_path, tokenizer):
    task = create_task(tmp_path, tokenizer=tokenizer)
    settings = msgspec.structs.replace(task.create_settings(), minimum_label_votes=2)

    with pytest.raises(OperatorError, match="minimum label votes is 2"):
        check_task(task, settings)


@pytest.mark.parametrize("name", STORED_TOKENIZERS)
def test_keyboard_with_the_tokenizer_of_an_earlier_release_accepts_a_new_task(tmp_path, name):
    old_task = create_task(tmp_path, tokenizer=STORED_TOKENIZERS[name])
    keyboard = Keyboard(old_task, write_file(tmp_path, "own.txt", "good\n"))
    create_task(tmp_path).write_file(path := tmp_path / "next.task")

    keyboard.change_task(keyboard.decode_task(path.read_bytes()), 2)

    assert keyboard.task.tokenizer is WORD_TOKENIZER
