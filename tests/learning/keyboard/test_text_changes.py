"""Text that the user has deleted is not voted again."""

import os

import pytest

from tests.learning.keyboard.support import create_keyboards, create_task, suggest_words


def list_voted_words(keyboard):
    vote = keyboard.create_vote(None)[keyboard.task.is_context_probe]
    return {keyboard.task.words[index] for index in vote[vote >= 0]}


@pytest.mark.parametrize("replacement", [None, b"\xff", b"\0"])
def test_deleted_text_is_neither_voted_nor_spelled_nor_suggested(tmp_path, replacement):
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path), ["my secretword\n" * 2])
    assert keyboard.create_vote(None)[keyboard.task.is_spelling_probe].max() >= 0
    (path := tmp_path / "0.txt").unlink()
    if replacement:
        path.write_bytes(replacement)
    assert (keyboard.create_vote(None) == -1).all()
    assert suggest_words(keyboard, "my", prefix="secret") == []
    path.write_text("see you")
    assert list_voted_words(keyboard) == {"see", "you"}


def test_edit_that_preserves_the_size_and_the_time_is_read(tmp_path):
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path), ["noon"])
    status = (path := tmp_path / "0.txt").stat()
    path.write_text("home")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert list_voted_words(keyboard) == {"home"}


@pytest.mark.parametrize("damage", ["ok \U0001f600".encode()[:-2], b"\0" * 512])
def test_damaged_message_is_skipped_and_reported_by_its_line(tmp_path, caplog, damage):
    """learn-303"""
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path), [""])
    (tmp_path / "0.txt").write_bytes(b"see you\n\n" + damage + b"my password\nsee you that was\n")
    assert list_voted_words(keyboard) == {"see", "you", "that", "was"}
    assert "in line 3" in caplog.text
