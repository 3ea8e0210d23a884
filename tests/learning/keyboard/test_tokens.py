import numpy as np
import pytest

from tallynet.learning.keyboard.task import read_task
from tallynet.learning.keyboard.tokens import (
    STORED_TOKENIZERS,
    WORD_TOKENIZER,
    Tokenizer,
    encode_lines,
    select_contexts,
    split_words,
)
from tests.learning.keyboard.support import create_task


@pytest.mark.parametrize(
    ("line", "expected_words"),
    [
        ("Don't 'quote', 42nd!", ["don't", "quote", "42nd"]),
        ("Don\u2019t 'quote', 42nd!", ["don't", "quote", "42nd"]),
        ("it\u02bcs हिन्दी", ["it's", "हिन्दी"]),
        ("hand\u00adbook \u200eleft\u2060most\ufeff", ["handbook", "leftmost"]),
        ("\u0645\u06cc\u200c\u0631\u0648\u0645", ["\u0645\u06cc\u0631\u0648\u0645"]),
        ("\u0dc1\u0dca\u200d\u0dbb\u0dd3", ["\u0dc1\u0dca\u0dbb\u0dd3"]),
        ("zero\u200bwidth", ["zero", "width"]),
        ("\u0130yi I\u0307yi iyi", ["iyi"] * 3),
        ("cafe\u00ad\u0301", ["caf\u00e9"]),
        ("ok👍🏽😂😂 ©", ["ok", "👍🏽", "😂", "😂"]),
        ("🇧🇷🇩🇪 ❤\ufe0f\u200d🔥 👩\u200d💻", ["🇧🇷", "🇩🇪", "❤\ufe0f\u200d🔥", "👩\u200d💻"]),
    ],
)
def test_each_word_has_one_spelling(line, expected_words):
    assert split_words(line) == WORD_TOKENIZER.split_line(line) == expected_words


def test_context_ends_at_the_start_of_its_message():
    text = encode_lines(["a b c d", "b"], WORD_TOKENIZER)
    assert text.tokens.tolist() == [1, 2, 3, 4, 5, 1, 3]
    contexts = select_contexts(text.tokens, np.array([1, 2, 5, 6, 7]), 3)
    assert contexts.tolist() == [[-1, -1, 1], [-1, 1, 2], [3, 4, 5], [-1, -1, 1], [-1, 1, 3]]


@pytest.mark.parametrize(
    ("line", "expected_words"),
    [
        ("\u2764 \u2764\ufe0f \u2764\ufe0f\ufe0f \u2764\ufe0e", ["\u2764\ufe0f"] * 4),
        ("😂\ufe0f😂\u200d", ["😂"] * 2),
        ("way\u203c\ufe0f \u2049", ["way", "\u203c\ufe0f", "\u2049\ufe0f"]),
        ("a\u2139\ufe0fb 🈵", ["a", "\u2139\ufe0f", "b", "🈵"]),
        ("\u270c\ufe0f🏽 \u270c🏽", ["\u270c🏽"] * 2),
        ("\u2764\u200d🔥 🏳\u200d🌈", ["\u2764\ufe0f\u200d🔥", "🏳\ufe0f\u200d🌈"]),
        ("#\u20e3 top1\ufe0f\u20e3", ["#\ufe0f\u20e3", "top", "1\ufe0f\u20e3"]),
        ("Jetwing™ ® ©\ufe0f", ["jetwing", "©\ufe0f"]),
    ],
)
def test_each_emoji_is_one_word_with_one_spelling(line, expected_words):
    assert WORD_TOKENIZER.split_line(line) == expected_words
    assert STORED_TOKENIZERS["words and emoji"].split_line(line) == expected_words


def test_stored_task_keeps_its_tokenizer(tmp_path):
    create_task(tmp_path, tokenizer=Tokenizer("words", split_words)).write_file(tmp_path / "task")
    assert read_task(tmp_path / "task").tokenizer.split_line("\u2764 \u203c") == ["\u2764"]
