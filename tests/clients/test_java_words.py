"""On a desktop JDK, the Java keyboard finds the words that ICU finds for the Python one."""

import random
import string

import pytest

from tallynet.learning.keyboard.words import split_typed_words
from tests.clients.java import run_program

ENGLISH_LINES = [
    "I don\u2019t owe $5, or 50% of 1,000.50\u20ac",
    "well\u2014maybe at 10:30, e.g. in the U.S.A.",
    "mail a_b@example.org #tag c++ 3rd and/or rock\u2019n\u2019roll R&D x\u00b2",
]
# Each class of UAX #29 outside the scripts that need a dictionary.
ALPHABET = [
    *string.punctuation,
    *"abcXY019'.,:_" * 3,
    *"\u00e9\u00df\u0436\u03a3\u05d0\u05d1\u05f3\u05f4\u0628\u0663\u066b\u066c\u0915\u093f\u0967",
    *"\ud55c\uae00\u3131\u1100\u0301\u200b\u200c\u200d\u00ad\ufe0f\u2019\u2018\u2014\u2011\u00b7",
    *"\u00b4\u00a9\u2122\u20ac\u00bd\u00b2\u203f\uff11\uff21\U0001f600\U0001f3fd\U0001d400",
]


def generate_lines(seed, line_count):
    generator = random.Random(seed)
    sizes = (generator.randint(1, 8) for _ in range(line_count))
    return ["".join(generator.choices(ALPHABET, k=size)) for size in sizes]


@pytest.mark.parametrize(
    "lines",
    [
        pytest.param(ENGLISH_LINES, id="English"),
        pytest.param(generate_lines(0, 20_000), id="random"),
        pytest.param(
            [
                part * 5_000 + "z"
                for part in ("\U0001f600\u200d", "a'", "a-", "\U0001f600", "a\u0301")
            ],
            id="long runs",
        ),
    ],
)
def test_keyboards_find_equal_words(tmp_path, java_command, lines):
    (input_path := tmp_path / "messages.txt").write_text("\n".join(lines) + "\n", "utf-8")
    output_path = tmp_path / "words.txt"

    run_program([*java_command, "org.tallynet.keyboard.WordPrinter", input_path, output_path])

    for line, actual in zip(lines, output_path.read_text("utf-8").split("\n")[:-1], strict=True):
        expected = "\t".join(f"{word.key}={word.is_plain:d}" for word in split_typed_words(line))
        assert actual == expected, ascii(line[:80])
