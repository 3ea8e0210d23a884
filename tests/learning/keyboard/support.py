import numpy as np

from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.task import build_task
from tallynet.learning.learner import RoundLabels
from tallynet.tally.histogram import count_votes

PUBLIC_TEXT = """see you at noon
see you at home
that was good
my password is long
dinner and swordfish
"""


def write_file(directory, name, text):
    (path := directory / name).write_text(text, encoding="utf-8")
    return path


def create_task(directory, text=PUBLIC_TEXT, **options):
    return build_task([write_file(directory, "public.txt", text)], **options)


def create_keyboards(directory, task, texts, keyboard_type=Keyboard):
    paths = (write_file(directory, f"{index}.txt", text) for index, text in enumerate(texts))
    return [keyboard_type(task, path) for path in paths]


def run_rounds(keyboards, round_count, previous=None, report_votes=lambda votes: None):
    """Return the labels of each round, which every keyboard has learned."""
    results, minimum = [], keyboards[0].task.minimum_label_votes
    for _ in range(round_count):
        report_votes(votes := np.stack([keyboard.create_vote(previous) for keyboard in keyboards]))
        tally = count_votes(votes, 0)
        result = RoundLabels(
            previous.round + 1 if previous else 1,
            tally.compute_labels(minimum_votes=minimum),
            tally.compute_count_exponents(minimum_votes=minimum),
        )
        for keyboard in keyboards:
            keyboard.learn_rounds(previous, [result])
        results.append(previous := result)
    return results


def suggest_words(keyboard, message, word_count=1, prefix=""):
    return next(keyboard.suggest_words([message], word_count, prefix))


def generate_text(seed, line_count, word_count=300, grammar_seed=0):
    """Return lines in which each word has three likely successors."""
    successors = np.random.default_rng(grammar_seed).integers(word_count, size=(word_count, 3))
    random = np.random.default_rng(seed)
    columns = [random.integers(word_count, size=line_count)]
    for _ in range(7):
        choices = random.choice(3, line_count, p=[0.7, 0.2, 0.1])
        columns.append(successors[columns[-1], choices])
    return "".join(" ".join(f"w{word}" for word in row) + "\n" for row in np.transpose(columns))


def generate_independent_words(seed, line_count, new_word_share=0):
    """Return lines of 10 Zipf-distributed words, from which other phones can learn nothing."""
    random, weights = np.random.default_rng(seed), 1 / np.arange(1, 2001)
    words = random.choice(2000, (line_count, 10), p=weights / weights.sum())
    is_new = random.random(words.shape) < new_word_share
    words[is_new] = random.integers(2000, 10**9, is_new.sum())
    return "".join(" ".join(f"w{word}" for word in row) + "\n" for row in words)


def learn_empty_round(keyboard, round_number):
    no_labels = np.full(keyboard.task.probe_count, -1, np.int8)
    previous = RoundLabels(round_number - 1, no_labels, no_labels) if round_number > 1 else None
    keyboard.learn_rounds(previous, [RoundLabels(round_number, no_labels, no_labels)])
