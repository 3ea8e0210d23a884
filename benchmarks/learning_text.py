"""Real peers and `tallynet learn` on quotations in seven languages.

The text is that of Debian's packages fortunes and fortunes-{cs,de,es,it,pl,ru}. A random 20% of
the distinct quotations is public. Each peer holds a consecutive share of one language's other
quotations, and thus its own topics; a random 10% of that share is held out.

The table of absent languages is computed in this process, with the exact tally.
"""

import contextlib
import random
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np

from tallynet.learning.checkpoint import restore_checkpoint
from tallynet.learning.count_model import CountModel
from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples, concatenate_examples
from tallynet.learning.task import Task
from tallynet.learning.text import MARKERS, Vocabulary, read_messages, split_words
from tallynet.learning.text_task import read_text_task
from tallynet.tally.histogram import count_votes
from tallynet.tally.vector import ABSTAIN

LANGUAGE_DIRECTORIES = {"en": "."} | {code: code for code in ("cs", "de", "es", "it", "pl", "ru")}
TALLYNET = [sys.executable, "-m", "tallynet"]


def read_quotations(directory: Path) -> list[str]:
    """Return the distinct quotations without their attribution lines, in file order."""
    paths = [p for p in directory.iterdir() if p.is_file() and not p.is_symlink()]
    texts = (path.read_text(encoding="utf-8") for path in sorted(paths) if path.suffix != ".dat")
    entries = (entry for text in texts for entry in text.split("\n%\n"))
    quotations = (" ".join(split_words(re.sub(r"(?m)^\s+--.*$", "", entry))) for entry in entries)
    return list(filter(None, dict.fromkeys(quotations)))


def write_texts(source: Path, output: Path, peers_per_language: int, seed: int) -> list[str]:
    """Write public.txt, private-N.txt and test-N.txt. Return the language of each peer."""
    generator = random.Random(seed)
    lines: dict[str, list[str]] = {}
    languages: list[str] = []
    for language, directory in LANGUAGE_DIRECTORIES.items():
        quotations = read_quotations(source / directory)
        for position, quotation in enumerate(quotations):
            index = len(languages) + position * peers_per_language // len(quotations)
            names = ("public", f"private-{index}", f"test-{index}")
            lines.setdefault(generator.choices(names, (20, 72, 8))[0], []).append(quotation)
        languages += [language] * peers_per_language
    for name, content in lines.items():
        (output / f"{name}.txt").write_text("\n".join(content), encoding="utf-8")
    return languages


def run_tallynet(*arguments: object) -> str:
    return subprocess.check_output([*TALLYNET, *map(str, arguments)], text=True)


@contextlib.contextmanager
def run_network(peer_count: int, first_port: int, task_options: str) -> Iterator[None]:
    ports = f"--first-port {first_port} --first-api-port {first_port + peer_count}"
    options = f"--peers {peer_count} --straggler-timeout 600 {ports} {task_options}"
    run_tallynet("cluster", "init", "cluster", *options.split())
    run_tallynet("cluster", "start", "cluster")
    try:
        yield
    finally:
        run_tallynet("cluster", "stop", "cluster")


def train_peers(peer_count: int, round_count: int) -> None:
    with contextlib.ExitStack() as stack:
        processes = []
        for index in range(peer_count):
            arguments = (
                f"learn train cluster/peers/{index:04} --task shared.task --rounds {round_count} "
                f"--text private-{index}.txt --checkpoint model-{index}.npz"
            )
            output = subprocess.DEVNULL if index else None
            process = subprocess.Popen([*TALLYNET, *arguments.split()], stdout=output)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        if any(process.wait() for process in processes):
            raise click.ClickException("a learner failed")


def read_examples(task: Task, name: str, peer_count: int) -> list[Examples]:
    vocabulary = Vocabulary(task.class_names)
    paths = (Path(f"{name}-{index}.txt") for index in range(peer_count))
    return [vocabulary.encode_examples(read_messages([path])) for path in paths]


def print_accuracies(
    task: Task, languages: list[str], private: list[Examples], tests: list[Examples]
) -> None:
    centralized = CountModel(task.class_count, concatenate_examples(private))
    global_test = concatenate_examples(tests)
    rows: dict[str, list[list[float]]] = {}
    for index, language in enumerate(languages):
        model = CountModel(task.class_count, private[index])
        restore_checkpoint(Path(f"model-{index}.npz"), model, task.compute_digest())
        methods = (model.predict_local_words, model.predict_words, centralized.predict_local_words)
        for name, test in (
            ("global", global_test),
            ("own", tests[index]),
            (language, tests[index]),
        ):
            accuracies = [np.mean(predict(test.contexts) == test.targets) for predict in methods]
            rows.setdefault(name, []).append(accuracies)
    word_count = sum(map(len, read_messages(Path().glob("test-*.txt"))))
    click.echo(
        f"{sum(len(examples.targets) for examples in private)} private examples; "
        f"{len(global_test.targets)} of {word_count} test words are in the vocabulary"
    )
    click.echo("test    local voting centralized (top-1, %)")
    for name, values in rows.items():
        click.echo(f"{name:6}" + "".join(f"{100 * mean:7.2f}" for mean in np.mean(values, axis=0)))


def classify_words(class_count: int, languages: list[str], private: list[Examples]) -> Array:
    """Return whether each language (row) has each word (column).

    It has a word that it uses at least a tenth as often as the language that uses it most.
    """
    counts = np.array(
        [np.bincount(examples.targets, minlength=class_count) for examples in private]
    )
    totals = np.array(
        [counts[np.isin(languages, code)].sum(axis=0) for code in LANGUAGE_DIRECTORIES]
    )
    frequencies = totals / totals.sum(axis=1, keepdims=True)
    has_word = frequencies >= 0.1 * frequencies.max(axis=0)
    has_word[:, : len(MARKERS)] = True
    return np.asarray(has_word)


def print_absences(
    task: Task, languages: list[str], private: list[Examples], tests: list[Examples]
) -> None:
    """A probe belongs to a language if no other language has both of its words."""
    has_word = classify_words(task.class_count, languages, private)
    probes = task.select_probes(1)
    has_probe = has_word[:, probes].all(axis=2)
    has_probe &= has_probe.sum(axis=0) == 1
    models = [CountModel(task.class_count, examples) for examples in private]
    votes = np.stack([model.predict_vote(probes) for model in models])
    click.echo("absent  foreign labels, % of its probes / own top-1, %: before, absent, returned")
    for row, language in enumerate(LANGUAGE_DIRECTORIES):
        is_absent = np.isin(languages, language)
        columns = []
        for phase_votes in (votes, votes[~is_absent], votes):
            labels = count_votes(phase_votes, 0).compute_labels()
            is_foreign = (labels != ABSTAIN) & ~has_word[row, labels]
            accuracies = []
            for index in np.flatnonzero(is_absent):
                models[index].distill_labels(probes, labels)
                words = models[index].predict_words(tests[index].contexts)
                accuracies.append(np.mean(words == tests[index].targets))
            foreign_share = is_foreign[has_probe[row]].mean()
            columns.append(f"{100 * foreign_share:6.1f} /{100 * np.mean(accuracies):6.2f}")
        click.echo(f"{language:6}" + "".join(columns))


@click.command()
@click.argument("output_directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option(
    "--source",
    type=click.Path(exists=True, path_type=Path, resolve_path=True),
    default="/usr/share/games/fortunes",
)
@click.option("--peers-per-language", default=10)
@click.option("--rounds", "round_count", default=10)
@click.option("--rotation-percent", default=0)
@click.option("--first-port", default=7000)
@click.option("--seed", default=11)
def main(
    output_directory: Path,
    source: Path,
    peers_per_language: int,
    round_count: int,
    rotation_percent: int,
    first_port: int,
    seed: int,
) -> None:
    output_directory.mkdir(parents=True)
    languages = write_texts(source, output_directory, peers_per_language, seed)
    with contextlib.chdir(output_directory):
        arguments = f"public.txt --output shared.task --rotation-percent {rotation_percent}"
        task_options = run_tallynet("learn", "build", *arguments.split())
        click.echo(task_options, nl=False)
        with run_network(len(languages), first_port, task_options):
            train_peers(len(languages), round_count)
        task = read_text_task(Path("shared.task"))
        private, tests = (read_examples(task, name, len(languages)) for name in ("private", "test"))
        print_accuracies(task, languages, private, tests)
        print_absences(task, languages, private, tests)


if __name__ == "__main__":
    main()
