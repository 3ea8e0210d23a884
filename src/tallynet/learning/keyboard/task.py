"""The task file: the vocabulary, public text, probe pool and network that all phones share."""

import functools
import hashlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self

import msgspec
import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.bridge import Bridge
from tallynet.learning.keyboard.masked_spelling import MaskedSpelling
from tallynet.learning.keyboard.ngrams import NgramTable
from tallynet.learning.keyboard.schedule import (
    MAXIMUM_ORDER,
    Pool,
    Schedule,
    count_useful_probes,
    create_pool,
)
from tallynet.learning.keyboard.spelling import Spelling, select_alphabet
from tallynet.learning.keyboard.tokens import (
    STORED_TOKENIZERS,
    WORD_TOKENIZER,
    Tokenizer,
    remove_empty_messages,
)
from tallynet.learning.keyboard.typed_text import count_tokens, encode_typed_lines
from tallynet.learning.learner import Array, State
from tallynet.learning.task import BaseTask, check_bridge_size
from tallynet.learning.text import (
    DEFAULT_MINIMUM_LABEL_VOTES,
    MARKERS,
    START_CLASS,
    UNKNOWN_CLASS,
    read_lines,
)
from tallynet.runtime.documents import parse_file
from tallynet.runtime.files import PUBLIC_FILE_MODE, replace_file
from tallynet.tally.accuracy import ACCURACY_PROBE_COUNT, MINIMUM_ACCURACY_CLASS_COUNT

DEFAULT_CLASS_COUNT = 32_000
MAXIMUM_CLASS_COUNT = 1_000_000
DEFAULT_PROBE_COUNT = 50_000
# Every phone holds the n-grams of this much public text, in about 60 bytes per token.
MAXIMUM_PUBLIC_TOKEN_COUNT = 2_000_000
SPELLING_PERCENT = 6  # of the probes
COUNT_DISCOUNT = 0.6  # a word that followed a context once is less likely than its count says
MAXIMUM_TASK_BYTES = 2**28


class _StoredArray(msgspec.Struct, frozen=True):
    dtype: Literal["|u1", "<u2", "<u4", "<f2"]
    shape: tuple[int, ...]
    data: bytes

    @classmethod
    def from_array(cls, array: Array) -> Self:
        """Store floats as float16, and natural numbers in as few bytes as they need."""
        dtype: Any = "<f2"
        if array.dtype.kind != "f":
            dtype = np.min_scalar_type(array.max()).newbyteorder("<").str
        return cls(dtype, array.shape, array.astype(dtype).tobytes())

    def decode_array(self) -> Array:
        array = np.frombuffer(self.data, self.dtype).reshape(self.shape)
        return array if array.dtype.kind == "f" else array.astype(np.int32)


class _Content(msgspec.Struct, frozen=True, kw_only=True):
    tokenizer_name: str
    words: tuple[str, ...]
    public_tokens: _StoredArray
    pool: tuple[_StoredArray, _StoredArray, _StoredArray]
    context_probe_count: int
    spelling_probe_count: int
    minimum_label_votes: int
    weights: dict[str, _StoredArray] = {}
    bridge: Bridge | None = None
    spelling_alphabet: str | None = None  # None in format 2, which has the masked spelling
    accuracy_probe_count: int = 0


class _TaskFile(msgspec.Struct):
    format_version: Literal[2, 3]
    content: bytes
    digest: str  # of `content`
    # Maps a word to its most common typed form, where that differs. It affects no vote, so it is
    # outside `content`: the same text in another letter case gives the same task digest.
    forms: bytes = b""
    forms_digest: str = ""


class KeyboardTask(BaseTask):
    """Create one with `build_task` or `read_task`."""

    requires_minimum_label_votes = True  # a label is a word that its voters have typed

    def __init__(
        self, encoded_content: bytes, tokenizer: Tokenizer | None, forms: Mapping[str, str]
    ) -> None:
        content = self._content = msgspec.msgpack.decode(encoded_content, type=_Content)
        if tokenizer is None:
            tokenizer = Tokenizer(content.tokenizer_name, lambda _: [])
        elif tokenizer is WORD_TOKENIZER:
            tokenizer = STORED_TOKENIZERS.get(content.tokenizer_name, tokenizer)
        if content.tokenizer_name != tokenizer.name:
            raise OperatorError(
                f"the task was built with the tokenizer {content.tokenizer_name!r}; "
                f"this learner has {tokenizer.name!r}"
            )
        self._encoded_content = encoded_content
        self._digest = hashlib.sha256(encoded_content).hexdigest()
        self.tokenizer = tokenizer
        self.words = content.words
        self.forms = forms
        self.class_count = len(content.words)
        self.minimum_label_votes = content.minimum_label_votes
        self.bridge = content.bridge
        self.public_tokens = content.public_tokens.decode_array()
        self.weights: State = {name: a.decode_array() for name, a in content.weights.items()}
        pool = Pool(*(column.decode_array() for column in content.pool))
        self.schedule = Schedule(
            self.public_tokens, pool, self.class_count, content.context_probe_count
        )
        spelling_count, alphabet = content.spelling_probe_count, content.spelling_alphabet
        self.spelling = (
            MaskedSpelling(self.class_count, spelling_count)
            if alphabet is None
            else Spelling(self.class_count, spelling_count, alphabet)
        )
        # Release 0.3.0 votes on such a task under any minimum, so running networks have lower ones.
        self.abstains_below_minimum = alphabet is None or spelling_count == 0
        word_probe_count = content.context_probe_count + spelling_count
        self.accuracy_probe_count = content.accuracy_probe_count
        self.probe_count = word_probe_count + self.accuracy_probe_count
        check_bridge_size(self.bridge, self.probe_count)
        # The spelling probes are spread evenly, so that the slices of a vote are equally dense.
        indices = np.arange(1, spelling_count + 1) * word_probe_count // max(spelling_count, 1) - 1
        self.is_spelling_probe = np.zeros(self.probe_count, np.bool_)
        self.is_spelling_probe[indices] = True
        self.is_context_probe = ~self.is_spelling_probe
        self.is_context_probe[word_probe_count:] = False

    def compute_digest(self) -> str:
        return self._digest

    @functools.cached_property
    def public_tables(self) -> list[NgramTable]:
        """The tables of the orders 1 to `MAXIMUM_ORDER`."""
        orders = range(1, MAXIMUM_ORDER + 1)
        return [NgramTable.from_tokens(n, self.public_tokens, COUNT_DISCOUNT) for n in orders]

    @functools.cached_property
    def word_frequencies(self) -> Array:
        words = self.public_tokens[self.public_tokens != START_CLASS]
        counts = np.bincount(words, minlength=self.class_count) + 0.5
        return np.asarray(counts / counts.sum(), np.float32)

    def add_network(self, weights: State, bridge: Bridge | None = None) -> "KeyboardTask":
        """Return a task that also carries a pretrained network's weights, a bridge, or both."""
        arrays = {name: _StoredArray.from_array(array) for name, array in weights.items()}
        content = msgspec.structs.replace(self._content, weights=arrays, bridge=bridge)
        return KeyboardTask(msgspec.msgpack.encode(content), self.tokenizer, self.forms)

    def write_file(self, path: Path) -> None:
        forms = msgspec.msgpack.encode(self.forms)
        forms_digest = hashlib.sha256(forms).hexdigest()
        document = _TaskFile(3, self._encoded_content, self._digest, forms, forms_digest)
        replace_file(path, msgspec.msgpack.encode(document), PUBLIC_FILE_MODE)


def read_task(path: str | Path, tokenizer: Tokenizer = WORD_TOKENIZER) -> KeyboardTask:
    return parse_file(Path(path), lambda data: decode_task(data, tokenizer), MAXIMUM_TASK_BYTES)


def decode_task(data: bytes, tokenizer: Tokenizer | None = WORD_TOKENIZER) -> KeyboardTask:
    """Without `tokenizer`, the task has its settings and its digest, but finds no words."""
    document = msgspec.msgpack.decode(data, type=_TaskFile)
    if hashlib.sha256(document.content).hexdigest() != document.digest:
        raise ValueError("it is damaged: its content does not match its digest")
    if document.format_version == 2:
        return KeyboardTask(document.content, tokenizer, {})
    if hashlib.sha256(document.forms).hexdigest() != document.forms_digest:
        raise ValueError("it is damaged: its forms do not match their digest")
    forms = msgspec.msgpack.decode(document.forms, type=dict[str, str])
    return KeyboardTask(document.content, tokenizer, forms)


def build_task(
    paths: Sequence[Path],
    *,
    class_count: int = DEFAULT_CLASS_COUNT,
    probe_count: int = DEFAULT_PROBE_COUNT,
    minimum_label_votes: int = DEFAULT_MINIMUM_LABEL_VOTES,
    tokenizer: Tokenizer = WORD_TOKENIZER,
    vocabulary: Sequence[str] | None = None,
) -> KeyboardTask:
    """Build a task from public text. Both counts are reduced to what the text supplies.

    The classes are `MARKERS`, then `vocabulary`: by default the most frequent words.
    """
    typed = encode_typed_lines(read_lines(paths), tokenizer)
    text, typed_forms = typed.convert_to_text(), typed.select_forms()
    del typed
    if len(text.words) == len(MARKERS):
        raise OperatorError(f"no probe can be built from {', '.join(map(str, paths))}: no words")
    if vocabulary is None:
        vocabulary = _rank_words(text.words, text.tokens)[: class_count - len(MARKERS)]
    words = (*MARKERS, *vocabulary)
    classes = {word: index for index, word in enumerate(words)}
    if not len(words) == len(classes) <= MAXIMUM_CLASS_COUNT:
        raise ValueError(
            f"vocabulary and {MARKERS} have {len(words)} words, of which {len(classes)} are "
            f"distinct; expected at most {MAXIMUM_CLASS_COUNT}, and no repetition"
        )
    token_classes = np.array([classes.get(word, UNKNOWN_CLASS) for word in text.words], np.int32)
    tokens = token_classes[_sample_messages(remove_empty_messages(text.tokens))]
    del text

    forms = {word: typed_forms[word].form for word in words if word in typed_forms}
    # With a minimum of 1, one phone's votes would make each prefix of its words public.
    can_spell = minimum_label_votes > 1 and tokenizer.split_typed_line is not None
    spelling_probe_count = probe_count * SPELLING_PERCENT // 100 if can_spell else 0
    can_report = len(words) >= MINIMUM_ACCURACY_CLASS_COUNT and probe_count > ACCURACY_PROBE_COUNT
    accuracy_probe_count = ACCURACY_PROBE_COUNT if can_report else 0
    context_probe_count = probe_count - spelling_probe_count - accuracy_probe_count
    pool = create_pool(tokens, len(words), context_probe_count)
    positions, orders, sizes = map(_StoredArray.from_array, pool)
    content = _Content(
        tokenizer_name=tokenizer.name,
        words=words,
        public_tokens=_StoredArray.from_array(tokens),
        pool=(positions, orders, sizes),
        context_probe_count=min(context_probe_count, count_useful_probes(pool)),
        spelling_probe_count=spelling_probe_count,
        minimum_label_votes=minimum_label_votes,
        spelling_alphabet=select_alphabet(vocabulary),
        accuracy_probe_count=accuracy_probe_count,
    )
    forms = {word: form for word, form in forms.items() if form != word}
    return KeyboardTask(msgspec.msgpack.encode(content), tokenizer, forms)


def _rank_words(words: Sequence[str], tokens: Array) -> list[str]:
    """Sort by descending count; ties go to the first in code point order."""
    counts = count_tokens(tokens, len(words))
    indices = np.array(sorted(range(len(MARKERS), len(words)), key=words.__getitem__))
    return [words[i] for i in indices[np.argsort(-np.take(counts, indices), kind="stable")]]


def _sample_messages(tokens: Array) -> Array:
    """Return a random sample of the messages, of at most `MAXIMUM_PUBLIC_TOKEN_COUNT` tokens."""
    lengths = np.diff(np.flatnonzero(tokens == START_CLASS), append=len(tokens))
    fraction = MAXIMUM_PUBLIC_TOKEN_COUNT / len(tokens)
    draws = np.random.default_rng(0).random(len(lengths))
    is_kept = (draws < fraction) | (draws == draws.min())
    return np.asarray(tokens[is_kept.repeat(lengths)][:MAXIMUM_PUBLIC_TOKEN_COUNT])
