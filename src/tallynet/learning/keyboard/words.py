"""Splits a message into words by Unicode's rules (UAX #29), with ICU's dictionaries.

A word has a *key*, by which it is counted and looked up, and a *form*, in which it was typed. The
keys are part of the task format. The Java library has generated copies of the patterns, whose
lookbehinds must therefore be bounded.
"""

import functools
import re
import unicodedata
from collections.abc import Iterator

import regex
from icu4py.breakers import WordBreaker
from msgspec import Struct

from tallynet.learning.keyboard.emoji import EMOJI_PATTERN, qualify_emoji

_CACHE_SIZE = 2**16
_MAXIMUM_CACHED_LENGTH = 64
# People type all of these for an apostrophe: two quotation marks, a modifier letter, two accents.
_APOSTROPHES = "\u2018\u2019\u02bc\u00b4`"
_HYPHENS = "-\u2010\u2011\u058a\u05be"  # the last two are Armenian and Hebrew
APOSTROPHE_TABLE = str.maketrans(dict.fromkeys(_APOSTROPHES, "'"))
_KEY_TABLE = APOSTROPHE_TABLE | str.maketrans(dict.fromkeys(_HYPHENS, "-"))
# The tailoring that UAX #29 suggests: between letters, these join like an apostrophe.
_JOINER_PATTERN = regex.compile(rf"(?<=\p{{L}}\p{{M}}{{0,8}})[{_HYPHENS}\u00b4`](?=\p{{L}})")
_IGNORABLE_PATTERN = regex.compile(r"\p{Default_Ignorable_Code_Point}")
# Soft hyphens and direction marks belong to the layout, unlike joiners and variation selectors.
_LAYOUT_PATTERN = regex.compile(r"[\u00ad\u2060\ufeff\p{Bidi_Control}]")
_WORD_CHARACTER_PATTERN = regex.compile(r"[\p{L}\p{N}]")
_SENTENCE_END_PATTERN = regex.compile(r"[\p{Sentence_Terminal}…][\p{Pe}\p{Quotation_Mark}]*$")

_LETTERS = r"\p{L}[\p{L}\p{M}\u200c\u200d\u180e]*+"
_PLAIN_WORD = rf"{_LETTERS}(?:[{_HYPHENS}{_APOSTROPHES}'\u00b7\u05f3\u05f4]{_LETTERS})*+"
# These scripts have no space after punctuation. Tibetan and Ethiopic separate words with it.
_UNSPACED_LETTER = (
    r"[\p{scx=Han}\p{scx=Hiragana}\p{scx=Katakana}\p{Line_Break=SA}\p{Tibetan}\p{Ethiopic}\p{Yi}]"
)
_OPENING = r"\p{Ps}\p{Quotation_Mark}¿¡\u200b"
_CLOSING = r"\p{Pe}\p{Quotation_Mark}\p{Terminal_Punctuation}…\u05f3\u0f0b\u0f0c\u200b"
# A chunk in which each emoji has been replaced with U+200B. Hebrew abbreviations have a `"`.
_PLAIN_CHUNK_PATTERN = regex.compile(
    rf"[{_OPENING}]*+(?:{_PLAIN_WORD}"
    rf"(?:(?:(?<={_UNSPACED_LETTER})(?:,|(?!\p{{ASCII}})[{_OPENING}{_CLOSING}])++"
    rf'|(?<=\p{{Hebrew}})"){_PLAIN_WORD})*+)?[{_CLOSING}]*+'
)
# One plain word and its punctuation, which need no segmentation.
_SIMPLE_CHUNK_PATTERN = re.compile(r"""["(]*([A-Za-z]+(?:'[A-Za-z]+)?)([.!?,;:")]{0,4})""")
_PASSPHRASE_PATTERN = regex.compile(rf"[{_HYPHENS}][^{_HYPHENS}]*+[{_HYPHENS}]")


class TypedWord(Struct, frozen=True, gc=False, cache_hash=True):
    """A text has many of these, and each occurrence is hashed. A `NamedTuple` is slower."""

    key: str
    form: str
    # Whether the text between the spaces around it has only letters, emoji, and the punctuation of
    # a sentence. Otherwise it may be a part of a password, an address or a link.
    is_plain: bool
    # At the start of a sentence, or in a message in capitals, the form says little about the word.
    has_forced_case: bool


def normalize_word(form: str) -> str:
    """Return the key of a word."""
    if form.isascii() and "`" not in form:
        return form.lower()
    if EMOJI_PATTERN.fullmatch(form):
        return qualify_emoji(form)
    # NFKC would turn an acute accent into a space and a combining mark.
    text = _IGNORABLE_PATTERN.sub("", form).translate(_KEY_TABLE)
    return convert_to_lower_case(unicodedata.normalize("NFKC", text))


def convert_to_lower_case(text: str) -> str:
    return text.lower().replace("i\N{COMBINING DOT ABOVE}", "i")  # from the Turkish İ


def split_typed_words(line: str) -> list[TypedWord]:
    """Return the words and emoji of `line`. A *chunk* is the text between two spaces."""
    words: list[TypedWord] = []
    has_forced_case, is_upper_case = True, line.isupper()
    for chunk in line.split():
        split_chunk = _split_cached_chunk if len(chunk) <= _MAXIMUM_CACHED_LENGTH else _split_chunk
        chunk_words, has_forced_case = split_chunk(chunk, has_forced_case or is_upper_case)
        words += chunk_words
    return words


def split_word_keys(line: str) -> list[str]:
    return [word.key for word in split_typed_words(line)]


def _split_chunk(chunk: str, starts_sentence: bool) -> tuple[tuple[TypedWord, ...], bool]:
    """Return the words of `chunk`, and whether the next chunk starts a sentence."""
    if (match := _SIMPLE_CHUNK_PATTERN.fullmatch(chunk)) is None:
        return _split_general_chunk(chunk, starts_sentence)
    form, closing = match.groups()  # the same result, faster
    ends_sentence = closing.rstrip('")').endswith((".", "!", "?"))
    return (TypedWord(form.lower(), form, True, starts_sentence),), ends_sentence


def _split_general_chunk(chunk: str, starts_sentence: bool) -> tuple[tuple[TypedWord, ...], bool]:
    parts = EMOJI_PATTERN.split(_LAYOUT_PATTERN.sub("", chunk))  # emoji have the odd indices
    text = "\u200b".join(parts[::2])
    is_plain = (
        _PLAIN_CHUNK_PATTERN.fullmatch(text) is not None
        and not _PASSPHRASE_PATTERN.search(text)
        and "\N{COMBINING ENCLOSING KEYCAP}" not in chunk
    )
    words = []
    for index, part in enumerate(parts):
        for form in [part] if index % 2 else _segment_words(part):
            if key := normalize_word(form):
                # NFC also takes apart letters that keyboards type as one, such as U+09DF.
                composed = min(form, unicodedata.normalize("NFC", form), key=len)
                words.append(TypedWord(key, composed, is_plain, starts_sentence and not index % 2))
                starts_sentence = starts_sentence and bool(index % 2)
    ends_sentence = _SENTENCE_END_PATTERN.search(text[-8:].rstrip("\u200b")) is not None
    return tuple(words), starts_sentence or ends_sentence


_split_cached_chunk = functools.lru_cache(_CACHE_SIZE)(_split_chunk)


def _segment_words(text: str) -> Iterator[str]:
    start = 0
    # ICU refuses a lone surrogate, which an invalid byte in a command's argument becomes.
    tailored = _JOINER_PATTERN.sub("'", text).encode(errors="replace").decode()
    for segment in WordBreaker(tailored, ""):
        if _WORD_CHARACTER_PATTERN.search(segment):
            yield text[start : start + len(segment)]
        start += len(segment)
