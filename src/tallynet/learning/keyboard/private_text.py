"""A phone's own messages."""

import functools
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.learning.keyboard.held_out import (
    HeldOutRule,
    select_scored_tokens,
    split_long_messages,
)
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import Text, remove_empty_messages
from tallynet.learning.keyboard.typed_text import TypedText, encode_typed_lines
from tallynet.learning.keyboard.voter import Voter
from tallynet.learning.keyboard.words import TypedWord
from tallynet.learning.sparse_counts import WORD_MASK
from tallynet.learning.text import read_lines


def read_private_text(
    task: KeyboardTask, path: Path | None, rule: HeldOutRule | None = None
) -> "PrivateText":
    """Read a file with one message per line. The default `rule` is that of a new phone."""
    text = encode_typed_lines(read_lines([path] if path else []), task.tokenizer, task.words)
    if len(text.words) > WORD_MASK:
        raise OperatorError(f"{path} has too many distinct words; the limit is {WORD_MASK}")
    indices = split_long_messages(remove_empty_messages(text.indices))
    return PrivateText(task, text._replace(indices=indices), rule or HeldOutRule())


class PrivateText:
    """Votes and training use only `training`. Models are compared on `held_out`."""

    def __init__(self, task: KeyboardTask, typed: TypedText, rule: HeldOutRule) -> None:
        self._task = task
        self.typed = typed
        self.whole = typed.convert_to_text()
        self._is_held_out = rule.mask_tokens(self.whole)
        self.training = Text(typed.words, self.whole.tokens[~self._is_held_out])
        self.held_out = select_scored_tokens(self.whole.tokens[self._is_held_out])

    @functools.cached_property
    def voter(self) -> Voter:
        training = self.typed._replace(indices=self.typed.indices[~self._is_held_out])
        words = training.list_spellable_words(self._task.class_count)
        return Voter(self._task, self.training, words)

    @functools.cached_property
    def forms(self) -> dict[str, TypedWord]:
        return self.typed.select_forms()
