"""Output is complete or absent, whatever happens while it is written."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from tallynet.errors import OperatorError
from tallynet.runtime.documents import parse_file, read_document
from tallynet.runtime.files import replace_file, stage_directory
from tallynet.runtime.signals import interrupt_on_termination

KILL_WHILE_STAGING = """
import os, pathlib, sys
from tallynet.runtime.files import stage_directory
with stage_directory(pathlib.Path(sys.argv[1])) as path:
    (path / "old.key").touch()
    os._exit(0)
"""


def list_files(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*"))


def test_signals_during_the_clean_up_do_not_end_it(tmp_path, monkeypatch):
    remove_tree, steps = shutil.rmtree, []

    def interrupt_and_remove(*arguments, **options):
        signal.raise_signal(signal.SIGTERM)
        remove_tree(*arguments, **options)

    monkeypatch.setattr(shutil, "rmtree", interrupt_and_remove)
    staging = stage_directory(tmp_path / "new")
    with pytest.raises(KeyboardInterrupt), interrupt_on_termination(), staging as path:
        (path / "peer.key").touch()
        try:
            signal.raise_signal(signal.SIGTERM)
        finally:
            signal.raise_signal(signal.SIGTERM)
            steps.append("finished")
    assert (steps, list_files(tmp_path)) == (["finished"], [])


@pytest.mark.parametrize("exists", [False, True])
def test_retry_removes_what_a_killed_process_has_staged(tmp_path, exists):
    if exists:
        (tmp_path / "new[1]").mkdir()
    subprocess.run([sys.executable, "-c", KILL_WHILE_STAGING, tmp_path / "new[1]"], check=True)
    assert any(tmp_path.rglob("old.key"))
    with stage_directory(tmp_path / "new[1]") as path:
        (path / "new.key").touch()
    assert list_files(tmp_path) == ["new[1]", "new[1]/new.key"]


def test_existing_directory_is_filled_in_place_by_one_process(tmp_path):
    (tmp_path / "lost+found").mkdir()
    inode = tmp_path.stat().st_ino
    with stage_directory(tmp_path) as path:
        (path / "key").touch()
        with pytest.raises(OperatorError, match="not an empty"), stage_directory(tmp_path):
            pass
    assert (list_files(tmp_path), tmp_path.stat().st_ino) == (["key", "lost+found"], inode)


def test_full_disk_keeps_the_old_file_and_names_it(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(28, "No space left on device")

    replace_file(tmp_path / "labels", b"old")
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match=f"No space left on device: '{tmp_path}/labels'"):
        replace_file(tmp_path / "labels", b"new")
    assert (list_files(tmp_path), (tmp_path / "labels").read_bytes()) == (["labels"], b"old")


def test_link_and_pipe_are_written_through(tmp_path):
    (tmp_path / "link").symlink_to("file")
    os.mkfifo(tmp_path / "pipe")
    with open(os.open(tmp_path / "pipe", os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
        for name in ("link", "pipe"):
            replace_file(tmp_path / name, b"content")
        assert pipe.read() == (tmp_path / "file").read_bytes() == b"content"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_document_is_read_in_each_encoding_of_json(tmp_path, encoding):
    (tmp_path / "file").write_text('["é"]\r\n', encoding)
    assert read_document(tmp_path / "file", list[str]) == ["é"]


def test_oversized_input_is_refused(tmp_path):
    with (tmp_path / "large").open("wb") as file:
        file.truncate(2**40)
    (tmp_path / "endless").symlink_to("/dev/zero")
    for name in ("large", "endless"):
        with pytest.raises(OperatorError, match=f"{name}: the file exceeds 10 bytes"):
            parse_file(tmp_path / name, bytes, 10)
    (tmp_path / "nested").write_text("[" * 100_000)
    with pytest.raises(OperatorError, match="cannot use"):
        read_document(tmp_path / "nested", list)


def test_kill_between_two_moves_is_completed_by_the_next_run(tmp_path):
    program = """
import os, pathlib, sys
from tallynet.runtime.files import stage_directory
pathlib.Path.rename = lambda source, target: (os.rename(source, target), os._exit(9))
with stage_directory(pathlib.Path(sys.argv[1])) as path:
    for name in "abc":
        (path / name).write_text(name)
"""
    assert subprocess.run([sys.executable, "-c", program, tmp_path]).returncode == 9
    with pytest.raises(OperatorError, match="now complete"), stage_directory(tmp_path):
        pass
    assert sorted(path.read_text() for path in tmp_path.iterdir()) == ["a", "b", "c"]


def test_forked_worker_does_not_keep_a_lock(tmp_path):
    program = """
import multiprocessing, pathlib, sys
from tallynet.runtime.files import lock_exclusively
path = pathlib.Path(sys.argv[1])
with lock_exclusively(path, "locked"):
    pool = multiprocessing.get_context("fork").Pool(1)
    pool.apply(int)
with pool, lock_exclusively(path, "locked"):
    pass
"""
    assert subprocess.run([sys.executable, "-c", program, tmp_path]).returncode == 0


# Python reports these for a native handler from before its start, and for a later one.
@pytest.mark.parametrize("handler", [None, signal.SIG_DFL])
def test_file_is_replaced_under_the_signal_handler_of_a_native_host(tmp_path, monkeypatch, handler):
    replaced_signals = []
    monkeypatch.setattr(signal, "getsignal", lambda number: handler)
    monkeypatch.setattr(signal, "signal", lambda number, handler: replaced_signals.append(number))
    replace_file(tmp_path / "model", b"new")
    assert ((tmp_path / "model").read_bytes(), replaced_signals) == (b"new", [])
