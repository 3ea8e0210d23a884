"""Hangul as keystrokes. A syllable changes its code point with each letter that is typed."""

import functools
import unicodedata

import regex

_HANGUL_PATTERN = regex.compile(r"\p{Hangul}")
_COMPOUND_VOWELS = {
    "WA": "O-A",
    "WAE": "O-AE",
    "OE": "O-I",
    "WEO": "U-EO",
    "WE": "U-E",
    "WI": "U-I",
    "YI": "EU-I",
}


def decompose_hangul(text: str) -> str:
    """Replace each Hangul letter with its name, which is the same at both ends of a syllable."""
    return _HANGUL_PATTERN.sub(lambda match: _name_letters(match[0]), text)


@functools.cache
def _name_letters(character: str) -> str:
    letters = unicodedata.normalize("NFKD", character)
    names = (unicodedata.name(letter, letter).split()[-1] for letter in letters)
    return "".join(
        f"<{part}>" for name in names for part in _COMPOUND_VOWELS.get(name, name).split("-")
    )
