"""Writes the test vectors of docs/keyboard-format.md, with the Python implementation."""

import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
from icu4py.breakers import WordBreaker
from msgspec.structs import astuple

from tallynet.learning.keyboard import words
from tallynet.learning.keyboard.label_log import LabelLog, select_probes
from tallynet.learning.keyboard.learner import Keyboard, Metrics
from tallynet.learning.keyboard.predictor import TABLE_KEYS, Predictor, WordFrequencies
from tallynet.learning.keyboard.prefixes import compile_prefix
from tallynet.learning.keyboard.private_text import read_private_text
from tallynet.learning.keyboard.task import build_task, read_task
from tallynet.learning.learner import LostRound, RoundLabels
from tallynet.tally.accuracy import encode_accuracy
from tallynet.tally.histogram import count_votes

DIRECTORY = Path(__file__).parent
LINES = {
    "sentences": 'She said: "Don\u2019t!" Then, OK... 42nd (try) 3.5 well-known',
    "capitals": "SEE YOU AT 9",
    "secrets": "Quenvark!92 a@b.org https://b.org/c #tag x_y one-two-three pin\uff01code",
    "inner punctuation": "pel·lícula week\u2011end doesn´t it`s aujourd\u2019hui",
    "Turkish and German": "x İstanbul Ilık ılık Straße",
    "Greek": "x ΦΙΛΟΣ φίλος",
    "composition": "cafe\u0301 \u095bर ｶﾀｶﾅ ﬁn hand\u00adbook \u200fשלום\u200f",
    "joiners": "نامه\u200cها ප්\u200dරශ්නය zero\u200bwidth",
    "Hebrew": 'צה"ל בית־ספר',
    "Thai and Khmer": "สวัสดีครับน้ำ ខ្ញុំស្រឡាញ់អ្នក",
    "Chinese and Japanese": "我今天去北京。你好，「𠮷」。 今日はごはんを 密码是abc1",
    "Korean and Hindi": "안녕하세요 친구! क्या हाल है। हाँ",
    "emoji": "ok👍🏽😂 \u2764 🇧🇷🇩🇪 👩\u200d💻 1\ufe0f\u20e3 a😂b yes!😂 No Jetwing™",
}
# Each prefix is tried with each word.
PREFIXES = "é e Ilı ı tiên hòa đ こ ご ごh ちよ ㅇ 안ㄴ 괒 कम ज ΦΙΛΟΣ strass doesn´ ا של 👩 \u2764"
PREFIX_WORDS = (
    "entrée école ılık iyi tiếng hoàng được dem ごはん これ コーヒー ちょっと 안녕 과자 किमी "
    "\u095bर φίλος straße doesn't أهل שָׁלוֹם 👩\u200d💻 \u2764\ufe0f"
)
SLANG = "that was zonkish\nsee McFly 😂\nэто круто\nlol Quenvark!92\n" * 3
QUERIES = [("", ""), ("w1", ""), ("w7 w3", "w1"), ("that was", "z"), ("see", "m"), ("", "LO")]
QUERIES += [("see McFly", ""), ("это", "к"), ("see", "é"), ("new words w2", ""), ("", "pr")]
ROUNDS = [*range(1, 24), 26, 27, 101, 102]  # the second pass, a gap, and a new epoch
SUGGESTION_ROUNDS = (1, 23, 102)


def format_cases(cases):
    def format_value(value):
        return value if isinstance(value, str) else " ".join(map(str, np.ravel(value).tolist()))

    blocks = (
        "".join(
            f"{name} = {format_value(value)}".rstrip(" ") + "\n" for name, value in case.items()
        )
        for case in cases
    )
    return "\n".join(blocks)


def generate_messages(seed, line_count):
    """Each of 60 words has three likely successors, which are the same on all phones."""
    successors = np.arange(180).reshape(60, 3) * (7 if seed else 11) % 61 % 60
    state, lines = seed, []
    for _ in range(line_count):
        line = [(state := (state * 1103515245 + 12345) % 2**31) >> 16 & 31]
        for _ in range(7):
            state = (state * 1103515245 + 12345) % 2**31
            line.append(successors[line[-1], [0, 0, 0, 1, 1, 2][(state >> 16) % 6]])
        lines.append(" ".join(f"w{word}" for word in line) + "\n")
    return "".join(lines)


def write_task(directory):
    """With 4,000 classes, rare contexts share probes."""
    text = generate_messages(0, 40) + "that was good\nsee London\nsee École\nэто торт\n"
    (path := directory / "public.txt").write_text(text, "utf-8")
    vocabulary = [*dict.fromkeys(words.split_word_keys(text)), *(f"x{n}" for n in range(4000))]
    build_task([path], probe_count=300, vocabulary=vocabulary).write_file(DIRECTORY / "shared.task")


def list_word_cases():
    for name, line in LINES.items():
        rows = map(astuple, words.split_typed_words(line))
        keys, forms, is_plain, is_forced = zip(*rows, strict=True)
        flags = {"is_plain": np.int8(is_plain), "has_forced_case": np.int8(is_forced)}
        yield {"case": name, "line": line, "keys": keys, "forms": forms, **flags}


def list_prefix_cases():
    keys = words.split_word_keys(PREFIX_WORDS)
    for prefix in PREFIXES.split():
        yield {"case": prefix, "words": keys, "matches": [*filter(compile_prefix(prefix), keys)]}


def list_round_cases(task, paths):
    """All phones learn the same rounds. The cases have the votes and suggestions of the first."""
    texts, log, previous = [read_private_text(task, path) for path in paths], LabelLog(), None
    for number in ROUNDS:
        if number > 1 and previous.round < number - 1:
            no_labels = np.full(task.probe_count, -1, np.int8)
            previous = LostRound(number - 1, no_labels, no_labels)
            log = log.append_rounds(task, None, [previous])
        inputs = select_probes(task, previous), *log.derive_spelling_inputs(task, previous)
        votes = np.stack([text.voter.create_vote(*inputs) for text in texts])
        tally = count_votes(votes, 0)
        if number > 1:
            votes[0, -4:] = measure_accuracy(task, texts[0], log, number)
        result = RoundLabels(
            number, tally.compute_labels(None, 3), tally.compute_count_exponents(None, 3)
        )
        log, previous = log.append_rounds(task, previous, [result]), result
        case = {"case": number, "vote": votes[0]}
        case |= {"labels": result.labels, "exponents": result.count_exponents}
        if number in SUGGESTION_ROUNDS:
            for index, query in enumerate(QUERIES):
                names = (f"queries.{index}.{name}" for name in ("message", "prefix", "words"))
                suggestions = suggest_words(task, paths[0], log, number, *query)
                case |= zip(names, (*query, suggestions), strict=True)
        yield case


def measure_accuracy(task, text, log, last_round):
    fractions = []
    for fleet in (log.count_votes(task, last_round), LabelLog().count_votes(task, 0)):
        predictor = Predictor(task, text.training, fleet, WordFrequencies(task))
        fractions += Metrics.from_scores(predictor.score_text(text.held_out))[:2]
    return encode_accuracy(fractions, task.class_count)


def suggest_words(task, path, log, last_round, message, prefix):
    """Use all labels and no offsets, where a `Keyboard` would select both on its held-out text."""
    keyboard = Keyboard(task, path)
    model = {"label_round": last_round, "offsets": np.zeros(len(TABLE_KEYS))}
    state = keyboard.get_state() | log._asdict()
    keyboard.set_state(state | {f"model0.{name}": np.array(model[name]) for name in model})
    return next(keyboard.suggest_words([message], 3, prefix))


def generate_files():
    """Return the text of each file but the task."""
    task, segments = read_task(DIRECTORY / "shared.task"), {}

    def record_segments(text, locale):
        return segments.setdefault(text, list(WordBreaker(text, locale)))

    split_chunk = words._split_general_chunk  # it segments every chunk, and has no cache
    with mock.patch.multiple(words, WordBreaker=record_segments, _split_cached_chunk=split_chunk):
        texts = [generate_messages(1, 150) + "Privateword privateword\n" * 2]
        texts += [generate_messages(seed, 60) + SLANG for seed in range(2, 9)]
        texts[0] += "that was zonkish\nsee mcfly\n" * 3 + " ".join(["w1 w2 w3"] * 40) + "\n"
        files = {"messages.txt": texts[0], "words.txt": format_cases(list_word_cases())}
        with tempfile.TemporaryDirectory() as name:
            paths = [Path(name, f"{index}.txt") for index in range(len(texts))]
            for path, text in zip(paths, texts, strict=True):
                path.write_text(text, "utf-8")
            files["rounds.txt"] = format_cases(list_round_cases(task, paths))
    cuts = ({"case": text, "segments": parts} for text, parts in segments.items() if parts[1:])
    files["segments.txt"] = format_cases(cuts)
    return files | {"prefixes.txt": format_cases(list_prefix_cases())}


if __name__ == "__main__":
    if not (DIRECTORY / "shared.task").exists():
        with tempfile.TemporaryDirectory() as directory_name:
            write_task(Path(directory_name))
    for file_name, content in generate_files().items():
        (DIRECTORY / file_name).write_text(content, "utf-8")
