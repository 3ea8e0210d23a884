"""`tallynet learn`: next-word models on text files."""

import dataclasses
import logging
import math
from collections.abc import Callable
from pathlib import Path

import click
import numpy as np

from tallynet.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_FILE,
    ROUND_NUMBER,
    SECONDS,
    rotation_option,
    vote_on_every_probe_option,
)
from tallynet.client import Client
from tallynet.errors import OperatorError
from tallynet.learning.bridge import DEFAULT_BUDGET_BYTES, DEFAULT_STRIPE_COUNT
from tallynet.learning.checkpoint import restore_checkpoint
from tallynet.learning.count_model import CountModel
from tallynet.learning.neural_model import NeuralModel, create_neural_bridge
from tallynet.learning.next_word import NextWordModel
from tallynet.learning.synthetic import CLASS_COUNT, PROBE_COUNT
from tallynet.learning.task import Task
from tallynet.learning.text import MARKERS, Vocabulary, read_messages, split_words
from tallynet.learning.text_task import build_text_task, read_text_task, write_text_task
from tallynet.learning.training_loop import DEFAULT_TIMEOUT_SECONDS, TrainingLoop
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT
from tallynet.tally.vector import ABSTAIN

MODEL_TYPES: dict[str, Callable[..., NextWordModel]] = {"count": CountModel, "neural": NeuralModel}

task_option = click.option(
    "--task", "task_path", type=EXISTING_FILE, required=True, help="Output of `learn build`."
)
text_option = click.option(
    "--text", "text_path", type=EXISTING_FILE, required=True, help="This peer's private text."
)
model_option = click.option(
    "--model", "model_name", type=click.Choice(list(MODEL_TYPES)), default="count"
)


@click.group()
def learn() -> None:
    """Train a next-word model on text. Text files are UTF-8, with one message per line."""


@learn.command("build")
@click.argument("public_text", nargs=-1, required=True, type=EXISTING_FILE)
@click.option("--output", "output_path", type=OUTPUT_FILE, required=True, help="New task file.")
@click.option(
    "--classes",
    "class_count",
    type=click.IntRange(len(MARKERS) + 1, 1_000_000),
    default=CLASS_COUNT,
    help="Maximum vocabulary size.",
)
@click.option(
    "--probes",
    "probe_count",
    type=click.IntRange(1, MAXIMUM_PROBE_COUNT),
    default=PROBE_COUNT,
    help="Maximum number of probes per round.",
)
@rotation_option
@click.option(
    "--bridge-period",
    type=click.IntRange(min=1),
    help="Merge parameters of the neural models every this many rounds. Helps with few probes.",
)
@click.option(
    "--bridge-stripes",
    "stripe_count",
    type=int,
    show_default=str(DEFAULT_STRIPE_COUNT),
    help="Merges that cover all parameters once. More stripes make each download smaller.",
)
@click.option(
    "--bridge-budget",
    "budget_bytes",
    type=int,
    show_default=str(DEFAULT_BUDGET_BYTES),
    help="Bytes of parameters that one peer votes in one merge.",
)
def build_task(
    public_text: tuple[Path, ...],
    output_path: Path,
    class_count: int,
    probe_count: int,
    rotation_percent: int,
    bridge_period: int | None,
    **bridge_options: int | None,
) -> None:
    """Build the vocabulary and the probes from PUBLIC_TEXT.

    Prints the options of `tallynet cluster init` that create a network for them.
    """
    given_options = {name: value for name, value in bridge_options.items() if value is not None}
    if given_options and bridge_period is None:
        raise click.UsageError("--bridge-stripes and --bridge-budget need --bridge-period.")
    task = build_text_task(public_text, class_count, probe_count, rotation_percent)
    if bridge_period is not None:
        try:
            bridge = create_neural_bridge(task.class_count, period=bridge_period, **given_options)
            task = dataclasses.replace(task, bridge=bridge)
        except ValueError as error:
            raise click.UsageError(str(error)) from error
    write_text_task(output_path, task)
    click.echo(task.format_init_options())


@learn.command("train")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@task_option
@text_option
@click.option(
    "--checkpoint",
    "checkpoint_path",
    type=OUTPUT_FILE,
    required=True,
    help="Written after each round. Training resumes from it.",
)
@click.option("--rounds", "last_round", type=ROUND_NUMBER, required=True, help="The last round.")
@model_option
@vote_on_every_probe_option
@click.option(
    "--timeout",
    type=SECONDS,
    default=DEFAULT_TIMEOUT_SECONDS,
    help="Longest wait for a round's labels.",
)
def train_model(
    peer_directory: Path,
    task_path: Path,
    text_path: Path,
    checkpoint_path: Path,
    last_round: int,
    model_name: str,
    votes_on_every_probe: bool,
    timeout: float,
) -> None:
    """Vote and distill through the running peer of PEER_DIRECTORY."""
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    task = read_text_task(task_path)
    model = _create_model(model_name, task, text_path, votes_on_every_probe)
    client = Client.from_peer_directory(peer_directory)
    loop = TrainingLoop(model, task, client, checkpoint_path, timeout_seconds=timeout)
    while loop.completed_round < last_round:
        record, labels, _, merged_row_count = loop.run_round()
        click.echo(
            f"round {record.round}: {len(record.participants)} of {record.registered_count} peers "
            f"voted; {np.count_nonzero(labels != ABSTAIN)} of {len(labels)} probes have a label"
            + (f"; {merged_row_count} rows merged" if task.bridge else "")
        )
    click.echo(f"{checkpoint_path} holds the model after round {loop.completed_round}.")


@learn.command("predict")
@click.argument("words", nargs=-1)
@task_option
@text_option
@click.option(
    "--checkpoint",
    "checkpoint_path",
    type=EXISTING_FILE,
    help="Output of `learn train`. Without it, the model knows only the private text.",
)
@model_option
@click.option("--top", "word_count", type=click.IntRange(min=1), default=5, help="Words to print.")
def predict_words(
    words: tuple[str, ...],
    task_path: Path,
    text_path: Path,
    checkpoint_path: Path | None,
    model_name: str,
    word_count: int,
) -> None:
    """Print the most likely words after a message that starts with WORDS, best first."""
    task = read_text_task(task_path)
    model = _create_model(model_name, task, text_path)
    if checkpoint_path is not None:
        restore_checkpoint(checkpoint_path, model, task.compute_digest())
    context = Vocabulary(task.class_names).encode_context(split_words(" ".join(words)))
    scores = model.score_words(context)
    for index in np.argsort(-scores, kind="stable")[:word_count]:
        if math.isfinite(scores[index]):
            click.echo(task.class_names[index])


def _create_model(
    model_name: str, task: Task, text_path: Path, votes_on_every_probe: bool = False
) -> NextWordModel:
    examples = Vocabulary(task.class_names).encode_examples(read_messages([text_path]))
    if len(examples.targets) == 0:
        raise OperatorError(f"{text_path} has no word of the task's vocabulary")
    create_model = MODEL_TYPES[model_name]
    return create_model(task.class_count, examples, votes_on_every_probe=votes_on_every_probe)
