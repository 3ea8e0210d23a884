"""Finds emoji, and gives each one spelling. It is part of the task format."""

import regex

_ELEMENT = (
    # The symbols of copyright and trademarks are punctuation, unless they have the emoji selector.
    r"(?![©®™](?!\ufe0f))[\p{Extended_Pictographic}\p{Emoji_Modifier}][\ufe0e\ufe0f]*"
    r"\p{Emoji_Modifier}?[\ufe0e\ufe0f\U000e0020-\U000e007f]*"
)
# It has one group, so `split` returns the emoji at the odd indices. The last repetition is
# possessive, because Java would use a stack frame for each element otherwise.
EMOJI_PATTERN = regex.compile(
    r"(\p{Regional_Indicator}{1,2}|[#*0-9][\ufe0e\ufe0f]*\u20e3"
    rf"|{_ELEMENT}(?:\u200d{_ELEMENT})*+)"
)
_SELECTOR_PATTERN = regex.compile(r"[\ufe0e\ufe0f]")
_TEXT_STYLE_PATTERN = regex.compile(r"(?!\p{Emoji_Presentation})\p{Emoji}(?!\p{Emoji_Modifier})")


def remove_selectors(emoji: str) -> str:
    return _SELECTOR_PATTERN.sub("", emoji)


def qualify_emoji(emoji: str) -> str:
    """Return the fully qualified form: U+FE0F follows exactly the characters that need it."""
    return _TEXT_STYLE_PATTERN.sub("\\g<0>\ufe0f", remove_selectors(emoji))
