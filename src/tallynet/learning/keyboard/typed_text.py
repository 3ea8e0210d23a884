"""A text that remembers how each of its words was typed."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from tallynet.learning.keyboard.tokens import Text, Tokenizer, encode_lines, index_words
from tallynet.learning.keyboard.words import TypedWord
from tallynet.learning.learner import Array
from tallynet.learning.text import MARKERS

# One use may be a typing error, or a secret that was sent once.
MINIMUM_SPELLING_COUNT = 2
_BATCH_TOKEN_COUNT = 2**20


class TypedText(NamedTuple):
    words: Sequence[str]  # the keys, by token
    variants: Sequence[TypedWord]  # empty if the tokenizer knows only keys
    variant_tokens: Array  # the token of each variant
    indices: Array  # the variant of each word; a marker has its class

    def convert_to_text(self) -> Text:
        return Text(self.words, self.variant_tokens[self.indices])

    def select_forms(self) -> dict[str, TypedWord]:
        """Return the most common form of each key. Forms with a forced case count last."""
        totals: dict[tuple[str, str, bool], int] = {}
        for word, count in self._count_variants():
            form = (word.key, word.form, word.has_forced_case)
            totals[form] = totals.get(form, 0) + count
        # The best form comes last. On a tie that is the highest string, so the lower case.
        ranking = sorted(totals, key=lambda form: (not form[2], totals[form], form[1]))
        return {key: TypedWord(key, form, True, is_forced) for key, form, is_forced in ranking}

    def list_spellable_words(self, vocabulary_size: int) -> list[TypedWord]:
        """Return the recurring plain words outside the vocabulary, the most frequent first."""
        is_plain = np.array([word.is_plain for word in self.variants], np.bool_)
        if not is_plain.any():
            return []
        plain = self._replace(indices=self.indices[is_plain[self.indices]])
        counts = np.bincount(plain.convert_to_text().tokens, minlength=len(self.words))
        counts[:vocabulary_size] = 0
        ranking = np.argsort(-counts, kind="stable")[: np.sum(counts >= MINIMUM_SPELLING_COUNT)]
        forms = plain.select_forms()
        return [forms[self.words[token]] for token in ranking]

    def _count_variants(self) -> list[tuple[TypedWord, int]]:
        counts = count_tokens(self.indices, len(self.variant_tokens)).tolist()
        pairs = list(zip(self.variants, counts, strict=False))[len(MARKERS) :]
        return [(word, count) for word, count in pairs if count]


def encode_typed_lines(
    lines: Iterable[str], tokenizer: Tokenizer, words: Sequence[str] = MARKERS
) -> TypedText:
    """Return one message per line. A key that is not in `words` gets the next free token."""
    if tokenizer.split_typed_line is None:
        text = encode_lines(lines, tokenizer, words)
        return TypedText(text.words, [], np.arange(len(text.words), dtype=np.int32), text.tokens)
    markers = [TypedWord(marker, marker, False, False) for marker in MARKERS]
    variants, indices = index_words(map(tokenizer.split_typed_line, lines), markers)
    keys, tokens = index_words([[variant.key for variant in variants]], words)
    return TypedText(keys, variants, tokens[1:], indices)


def count_tokens(tokens: Array, word_count: int) -> Array:
    """Count in batches, because `bincount` converts its input to int64."""
    batches = np.array_split(tokens, len(tokens) // _BATCH_TOKEN_COUNT + 1)
    return np.asarray(sum(np.bincount(batch, minlength=word_count) for batch in batches))
