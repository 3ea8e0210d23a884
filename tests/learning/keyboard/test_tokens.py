import numpy as np
import pytest

from tallynet.learning.keyboard.tokens import (
    WORD_TOKENIZER,
    encode_lines,
    select_contexts,
    split_held_out,
    split_words,
)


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
    assert split_words(line) == expected_words


def test_context_ends_at_the_start_of_its_message():
    text = encode_lines(["a b c d", "b"], WORD_TOKENIZER)
    assert text.tokens.tolist() == [1, 2, 3, 4, 5, 1, 3]
    contexts = select_contexts(text.tokens, np.array([1, 2, 5, 6, 7]), 3)
    assert contexts.tolist() == [[-1, -1, 1], [-1, 1, 2], [3, 4, 5], [-1, -1, 1], [-1, 1, 3]]


@pytest.mark.parametrize(("size", "held_out_count"), [(999, 0), (1000, 100), (50_000, 2000)])
def test_the_newest_tenth_is_held_out(size, held_out_count):
    training, held_out = split_held_out(tokens := np.arange(1, size + 1))
    assert [*training, *held_out[1:]] == tokens.tolist()
    assert len(training) == size - held_out_count
