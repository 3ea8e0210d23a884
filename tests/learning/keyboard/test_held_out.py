"""No held-out message is voted or trained on, however the text is edited."""

import zlib

import numpy as np
import pytest

from tallynet.learning.keyboard.label_log import select_probes
from tallynet.learning.keyboard.learner import Keyboard
from tests.learning.keyboard.support import (
    create_task,
    generate_independent_words,
    learn_empty_round,
    write_file,
)

LINES = generate_independent_words(1, 400).splitlines()
NEW_LINES = generate_independent_words(2, 200).splitlines()


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    directory = tmp_path_factory.mktemp("task")
    return create_task(directory, generate_independent_words(0, 500), probe_count=1000)


def list_messages(keyboard, tokens):
    text = " ".join(keyboard._text.whole.words[token] for token in tokens)
    return [message.strip() for message in text.split("<start>")[1:]]


def restart_with_lines(task, directory, lines, state=None):
    """Return the state after a vote, the messages that it came from, and the held-out ones."""
    keyboard = Keyboard(task, write_file(directory, "own.txt", "\n".join(lines)))
    if state:
        keyboard.set_state(state)
    keyboard.create_vote(None)
    parts = (keyboard._text.training.tokens, keyboard._text.held_out)
    return keyboard.get_state(), *(list_messages(keyboard, part) for part in parts)


def test_vote_has_only_words_of_the_training_messages(tmp_path):
    lines = [f"a{index} b{index}" for index in range(500)]
    task = create_task(tmp_path, "\n".join(lines))
    _, training, held_out = restart_with_lines(task, tmp_path, lines)
    vote = Keyboard(task, tmp_path / "own.txt").create_vote(None)[task.is_context_probe]
    labels = select_probes(task, None).decode_labels(vote, vote)
    voted_words = {task.words[word] for word in labels.words}
    assert voted_words >= {message.split()[1] for message in training}
    assert voted_words.isdisjoint(" ".join(held_out).split())
    assert 30 < len(held_out) < 70


def test_held_out_uses_of_a_word_do_not_make_it_spellable(tmp_path, task):
    words = [f"slang{first}{second}" for first in "abcdefghij" for second in "abcdefghij"]
    _, training, _ = restart_with_lines(task, tmp_path, [*LINES, *words, *words])
    spellings = Keyboard(task, tmp_path / "own.txt")._text.voter._spellings
    assert set(spellings) == {word for word in words if training.count(word) == 2} < set(words)


EDITS = {
    "move block": lambda lines: lines[40:] + lines[:40],
    "move one": lambda lines: lines[1:] + lines[:1],
    "sort": sorted,
    "reverse": lambda lines: lines[::-1],
    "delete alternate": lambda lines: lines[::2],
    "delete end": lambda lines: lines[:250],
    "delete start": lambda lines: lines[150:],
}


@pytest.mark.parametrize("edit_name", EDITS)
def test_edit_changes_no_assignment(tmp_path, task, edit_name):
    """learn-53, learn-100 and learn-110"""
    state, _, held_out = restart_with_lines(task, tmp_path, LINES)
    edited = EDITS[edit_name](LINES)
    _, _, actual_held_out = restart_with_lines(task, tmp_path, edited, state)
    assert actual_held_out == [line for line in edited if line in held_out] != []


def test_moved_message_with_the_checksum_of_another_is_not_held_out(tmp_path, task):
    """learn-100"""
    checksum = zlib.crc32(f"<start> {LINES[0]}".encode()) & 0xFFFF
    numbers = (n for n in range(10**6) if zlib.crc32(b"<start> w%d" % n) & 0xFFFF == checksum)
    lines = [*LINES[:200], f"w{next(numbers)}", *LINES[200:]]
    state, voted, _ = restart_with_lines(task, tmp_path, lines)
    _, _, held_out = restart_with_lines(task, tmp_path, [*lines[200:], lines[0]], state)
    assert lines[0] in voted and held_out and set(held_out).isdisjoint(voted)


def test_messages_that_were_voted_in_a_short_text_are_never_held_out(tmp_path, task):
    state, voted = None, set()
    for lines in (LINES[:80], LINES, [], LINES[100:180], LINES[::-1], NEW_LINES + LINES):
        state, training, held_out = restart_with_lines(task, tmp_path, lines, state)
        voted.update(training)
        assert voted.isdisjoint(held_out)
        assert (training == lines, bool(held_out)) == (len(lines) <= 80, len(lines) > 80)


def test_sliding_window_holds_out_a_tenth_at_every_vote(tmp_path, task):
    """learn-110"""
    lines = generate_independent_words(1, 4000).splitlines()
    lines[::3] = generate_independent_words(2, 134).split()[: len(lines[::3])]
    state = None
    for start in range(0, 3001, 500):
        state, _, held_out = restart_with_lines(task, tmp_path, lines[start : start + 1000], state)
        assert 70 < len(held_out) < 130


def test_frequent_phrase_is_on_both_sides(tmp_path, task):
    _, training, held_out = restart_with_lines(task, tmp_path, ["w1 w2"] * 1000)
    assert len(training) + len(held_out) == 1000 and 70 < len(held_out) < 130


def test_phones_hold_out_different_messages(tmp_path, task):
    first, second = (restart_with_lines(task, tmp_path, [*LINES, end])[2] for end in "ab")
    assert len(set(first) & set(second)) < len(first) / 2


def test_growing_text_without_line_ends_holds_out_no_voted_part(tmp_path, task):
    words = " ".join(LINES).split()
    state, voted, _ = restart_with_lines(task, tmp_path, [" ".join(words[:2000])])
    _, _, held_out = restart_with_lines(task, tmp_path, [" ".join(words)], state)
    assert held_out and set(held_out).isdisjoint(voted)


def test_keyboard_without_held_out_text_uses_new_labels(tmp_path, task):
    """learn-212"""
    keyboard = Keyboard(task, write_file(tmp_path, "own.txt", "\n".join(LINES[:80])))
    for round_number in (1, 2):
        learn_empty_round(keyboard, round_number)
        assert keyboard.compare_models().model.word_count == 0
        assert keyboard.label_round == round_number


@pytest.mark.parametrize("has_checksums", [False, True])
def test_text_that_an_earlier_release_voted_is_not_held_out(tmp_path, task, has_checksums):
    state = Keyboard(task, write_file(tmp_path, "own.txt", "")).get_state()
    state = {name: state[name] for name in state if not name.startswith(("held", "voted", "trie"))}
    if has_checksums:  # format 3, and voted messages that were deleted before the upgrade
        checksums = [zlib.crc32(f"<start> {line}".encode()) & 0xFFFF for line in NEW_LINES]
        state["voted_checksums"] = np.array(checksums, np.uint16)
    state, _, _ = restart_with_lines(task, tmp_path, LINES, state)
    _, _, held_out = restart_with_lines(task, tmp_path, LINES + NEW_LINES, state)
    assert set(held_out).isdisjoint(LINES[:360])
    assert set(held_out).isdisjoint(NEW_LINES) == has_checksums
