"""The files of one seed. Each is computed once, so an interrupted run resumes."""

import functools
import io
import json
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.real_text.corpus import Phone, write_fleet
from tallynet.learning.keyboard.network import pretrain_weights
from tallynet.learning.keyboard.private_text import PrivateText, read_private_text
from tallynet.learning.keyboard.task import KeyboardTask, build_task, read_task
from tallynet.learning.keyboard.tokens import encode_lines, mask_private_words
from tallynet.learning.learner import Array, State
from tallynet.learning.text import read_lines
from tallynet.runtime.files import replace_file

MAXIMUM_TEST_TOKEN_COUNT = 2_000


class Fleet(NamedTuple):
    directory: Path

    def create_files(self, corpora: Path, seed: int) -> None:
        """Write the texts, and the task of `tallynet learn build --pretrain`."""
        self.directory.mkdir(parents=True, exist_ok=True)
        if not (path := self.directory / "phones.json").exists():
            replace_file(path, json.dumps(write_fleet(corpora, self.directory, seed)).encode())
        if not (path := self.directory / "shared.task").exists():
            task = build_task([self.directory / "public.txt"])
            weights = self.get_arrays(
                "pretrained", lambda: pretrain_weights(task.public_tokens, task.class_count)
            )
            task.add_network(weights).write_file(path)

    @property
    def task(self) -> KeyboardTask:
        return _read_cached_task(self.directory / "shared.task")

    @property
    def phones(self) -> list[Phone]:
        return [Phone(*row) for row in json.loads((self.directory / "phones.json").read_text())]

    def read_text(self, index: int) -> PrivateText:
        return read_private_text(self.task, self.directory / f"private-{index}.txt")

    def read_test(self, index: int, words: list[str]) -> Array:
        lines = read_lines([self.directory / f"test-{index}.txt"])
        return encode_lines(lines, self.task.tokenizer, words).tokens[:MAXIMUM_TEST_TOKEN_COUNT]

    def read_training_classes(self) -> list[Array]:
        texts = (self.read_text(index).training for index in range(len(self.phones)))
        return [mask_private_words(text.tokens, self.task.class_count) for text in texts]

    def get_arrays(self, name: str, compute: Callable[[], State]) -> State:
        """Return the arrays of NAME.npz, after writing `compute()` there if it does not exist."""
        if not (path := self.directory / f"{name}.npz").exists():
            np.savez(buffer := io.BytesIO(), **compute())
            replace_file(path, buffer.getvalue())
        with np.load(path) as archive:
            return dict(archive)


_read_cached_task = functools.lru_cache(maxsize=1)(read_task)
