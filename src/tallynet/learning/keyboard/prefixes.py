"""Matches the beginning of a word while an input method is still composing it.

A diacritic may be typed after its letter or syllable, or be left to the completion. So a prefix
matches a word that has its base letters and at least its diacritics.
"""

import unicodedata
from collections import Counter
from collections.abc import Callable

import regex

from tallynet.learning.keyboard.emoji import EMOJI_PATTERN, remove_selectors
from tallynet.learning.keyboard.hangul import decompose_hangul
from tallynet.learning.keyboard.words import normalize_word

# Accents, kana voicing marks, Arabic and Hebrew points, and the nukta, but no Indic or Thai vowel.
_DIACRITIC_PATTERN = regex.compile(r"(?=\p{Mn})[\p{Inherited}\p{Hebrew}\p{ccc=Nukta}]")
# A dead key, or the Latin letters after a kana that have not become the next kana yet.
_PENDING_PATTERN = regex.compile(
    r"(?<=\p{L}\p{M}{0,8})[`´^¨~ˆ˜]$|(?<=[\p{scx=Hiragana}])[a-zａ-ｚ]+$"
)
# Keyboards derive these letters from others, although Unicode does not decompose them.
_VARIANT_MARK = "\N{COMBINING SHORT STROKE OVERLAY}"
_VARIANTS = zip("ıđłøħぁぃぅぇぉっゃゅょゎ", "idlohあいうえおつやゆよわ", strict=True)
_VARIANT_TABLE = str.maketrans({variant: base + _VARIANT_MARK for variant, base in _VARIANTS})
# Katakana is typed as hiragana, and then converted.
_KANA_TABLE = {code: code - ord("ァ") + ord("ぁ") for code in range(ord("ァ"), ord("ヶ") + 1)}
# Persian and Arabic keyboards have different code points for yeh and kaf.
_ARABIC_TABLE = {0x06CC: 0x064A, 0x06A9: 0x0643}
_VOWELS = "aeiouy"


def compile_prefix(prefix: str) -> Callable[[str], bool]:
    """Return a function that tells whether a word completes `prefix`."""
    letters, diacritics = _decompose_word(_PENDING_PATTERN.sub("", prefix))
    required_counts = Counter(mark for _, mark in diacritics)

    def match_word(word: str) -> bool:
        word_letters, word_diacritics = _decompose_word(word)
        if not word_letters.startswith(letters):
            return False
        # A Vietnamese tone mark moves to a later vowel while its syllable grows.
        stop = len(word_letters) - len(word_letters[len(letters) :].lstrip(_VOWELS))
        start = len(word_letters[: diacritics[0][0]].rstrip(_VOWELS)) if diacritics else 0
        marks = (mark for index, mark in word_diacritics if start <= index <= stop)
        return not diacritics or required_counts <= Counter(marks)

    return match_word


def fold_letters(text: str) -> str:
    """Replace each character of `text`, which is in NFD, with the keys that type it."""
    text = decompose_hangul(text.casefold()).translate(_KANA_TABLE).translate(_ARABIC_TABLE)
    return text.translate(_VARIANT_TABLE)


def _decompose_word(text: str) -> tuple[str, list[tuple[int, str]]]:
    """Return the base letters, and each diacritic with the number of letters before it."""
    if text.isascii():
        return normalize_word(text), []
    if EMOJI_PATTERN.match(text):
        return remove_selectors(text), []
    text = fold_letters(unicodedata.normalize("NFD", normalize_word(text)))
    matches = enumerate(_DIACRITIC_PATTERN.finditer(text))
    diacritics = [(match.start() - index, match[0]) for index, match in matches]
    return _DIACRITIC_PATTERN.sub("", text), diacritics
