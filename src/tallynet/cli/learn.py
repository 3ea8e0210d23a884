"""`tallynet learn`: next-word models on text files."""

import itertools
import logging
import os
import sys
from collections.abc import Callable
from pathlib import Path

import click
import numpy as np

from tallynet.cli.learn_models import (
    check_training_text,
    create_format_1_model,
    create_keyboard,
    create_learner,
    import_torch,
    model_option,
    read_training_task,
    task_option,
    training_checkpoint_option,
    training_text_option,
)
from tallynet.cli.learn_visit import visit_and_learn
from tallynet.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_FILE,
    ROUND_NUMBER,
    ROUND_SECONDS,
    vote_on_every_probe_option,
)
from tallynet.client import Client
from tallynet.errors import OperatorError
from tallynet.learning.bridge import DEFAULT_BUDGET_BYTES, DEFAULT_STRIPE_COUNT
from tallynet.learning.checkpoint import lock_checkpoint, restore_checkpoint, save_checkpoint
from tallynet.learning.keyboard import task as keyboard_task
from tallynet.learning.keyboard.held_out import HELD_OUT_DIVISOR, MINIMUM_HELD_OUT_TEXT_COUNT
from tallynet.learning.keyboard.learner import Keyboard, Metrics
from tallynet.learning.keyboard.neural import create_embedding_bridge
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.learner import State
from tallynet.learning.task import Task
from tallynet.learning.task_tracker import select_task_path
from tallynet.learning.text import DEFAULT_MINIMUM_LABEL_VOTES, MARKERS, read_lines
from tallynet.learning.text_task import Vocabulary, read_text_task
from tallynet.learning.training_loop import RoundOutcome, TrainingLoop
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT
from tallynet.runtime.directory import KEY_NAME
from tallynet.runtime.files import is_existing_path, lock_exclusively, replace_file
from tallynet.tally.vector import ABSTAIN

text_option = click.option(
    "--text", "text_path", type=EXISTING_FILE, required=True, help="This peer's private text."
)
checkpoint_option = click.option(
    "--checkpoint",
    "checkpoint_path",
    type=EXISTING_FILE,
    help="Output of `learn train`. Without it, the model knows only the public and private text.",
)


@click.group()
def learn() -> None:
    """Train a next-word model on text. Text files are UTF-8, with one message per line."""


learn.add_command(visit_and_learn)


@learn.command("build")
@click.argument("public_text", nargs=-1, required=True, type=EXISTING_FILE)
@click.option("--output", "output_path", type=OUTPUT_FILE, required=True, help="New task file.")
@click.option(
    "--classes",
    "class_count",
    type=click.IntRange(len(MARKERS) + 1, keyboard_task.MAXIMUM_CLASS_COUNT),
    default=keyboard_task.DEFAULT_CLASS_COUNT,
    help="Maximum vocabulary size.",
)
@click.option(
    "--probes",
    "probe_count",
    type=click.IntRange(1, MAXIMUM_PROBE_COUNT),
    default=keyboard_task.DEFAULT_PROBE_COUNT,
    help="Maximum number of probes per round.",
)
@click.option(
    "--minimum-label-votes",
    type=click.IntRange(1, 1_000_000),
    default=DEFAULT_MINIMUM_LABEL_VOTES,
    help="Phones that must agree on a word. With 1, labels publish what one person typed.",
)
@click.option(
    "--rotation-percent",
    type=click.IntRange(0, 100),
    expose_value=False,
    deprecated="It has no effect: every round has new probes.",
)
@click.option("--pretrain", "has_network", is_flag=True, help="Add a pretrained neural network.")
@click.option(
    "--bridge-period",
    type=click.IntRange(min=1),
    help="Merge embeddings every this many rounds: of `pretrained` models with --pretrain, "
    "and otherwise of `neural` ones.",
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
    minimum_label_votes: int,
    has_network: bool,
    bridge_period: int | None,
    **bridge_options: int | None,
) -> None:
    """Build the vocabulary and the probes from PUBLIC_TEXT, which every phone receives.

    Prints the options of `tallynet cluster init` that create a network for them.
    """
    given_options = {name: value for name, value in bridge_options.items() if value is not None}
    if given_options and bridge_period is None:
        raise click.UsageError("--bridge-stripes and --bridge-budget need --bridge-period.")
    _check_new_file(output_path)
    if has_network:
        import_torch("--pretrain", max_thread_count=4)
    task = keyboard_task.build_task(
        public_text,
        class_count=class_count,
        probe_count=probe_count,
        minimum_label_votes=minimum_label_votes,
    )
    bridge_settings = {"period": bridge_period, **given_options} if bridge_period else None
    try:
        if has_network:
            task = _add_network(task, bridge_settings)
        elif bridge_settings:
            task = task.add_network(
                {}, create_embedding_bridge(task.class_count, **bridge_settings)
            )
    except ValueError as error:
        raise click.UsageError(str(error)) from error
    task.write_file(output_path)
    click.echo(task.format_init_options())


def _add_network(task: KeyboardTask, bridge_settings: dict[str, int] | None) -> KeyboardTask:
    from tallynet.learning.keyboard.network import WordNetwork, pretrain_weights
    from tallynet.learning.keyboard.pretrained import create_network_bridge

    def add_weights(weights: State) -> KeyboardTask:
        bridge = create_network_bridge(weights, **bridge_settings) if bridge_settings else None
        return task.add_network(weights, bridge)

    add_weights(WordNetwork(task.class_count).get_weights())  # fails before the long training
    report_progress = _create_progress_reporter("pretraining")
    return add_weights(pretrain_weights(task.public_tokens, task.class_count, report_progress))


@learn.command("train")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@task_option
@training_text_option
@training_checkpoint_option
@click.option("--rounds", "last_round", type=ROUND_NUMBER, required=True, help="The last round.")
@model_option
@vote_on_every_probe_option
@click.option(
    "--timeout",
    type=ROUND_SECONDS,
    show_default="3600; 7 days with intermittent peers or a participation target",
    help="Longest wait for the peer, and for a round's labels.",
)
def train_model(
    peer_directory: Path,
    task_path: Path,
    text_path: Path,
    checkpoint_path: Path,
    last_round: int,
    model_name: str,
    votes_on_every_probe: bool,
    timeout: float | None,
) -> None:
    """Vote and learn through the peer of PEER_DIRECTORY. New text is read in every round."""
    check_training_text(text_path, checkpoint_path)
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    client = Client.from_peer_directory(peer_directory)
    message = f"another `learn train` uses the peer in {peer_directory}; a peer has one vote"
    target_path = checkpoint_path.resolve()  # a link may change while the lock is held
    # The key is the only file of a peer directory that no command replaces.
    with lock_exclusively(peer_directory / KEY_NAME, message), lock_checkpoint(target_path):
        task = read_training_task(task_path, target_path)
        learner, prepare_vote = create_learner(
            model_name, task, text_path, is_existing_path(target_path), votes_on_every_probe
        )
        loop = TrainingLoop(
            learner,
            task,
            client,
            target_path,
            timeout_seconds=timeout,
            prepare_vote=prepare_vote,
        )
        while loop.completed_round < last_round:
            click.echo(_format_outcome(loop.run_round(last_round), loop.task.bridge is not None))
            if isinstance(learner, Keyboard):
                _print_progress(learner, loop.completed_round, last_round)
    click.echo(f"{checkpoint_path} holds the model after round {loop.completed_round}.")


def _format_outcome(outcome: RoundOutcome, has_bridge: bool) -> str:
    record, labels, _, merged_row_count = outcome
    return (
        f"round {record.round}: {len(record.participants)} of {record.registered_count} peers "
        f"voted; {np.count_nonzero(labels != ABSTAIN)} of {len(labels)} probes have a label"
        + (f"; {merged_row_count} rows merged" if has_bridge else "")
    )


def _print_progress(keyboard: Keyboard, completed_round: int, last_round: int) -> None:
    baseline, metrics = keyboard.compare_models()
    is_new = keyboard.label_round == completed_round
    summary = "new model" if is_new else f"kept the better model of round {keyboard.label_round}"
    details = "too little text to hold some out"
    if metrics.word_count:
        details = (
            f"top-1 {metrics.top_1:.1%} ({baseline.top_1:.1%} with no network), "
            f"top-3 {metrics.top_3:.1%} ({baseline.top_3:.1%}), "
            f"perplexity {metrics.perplexity:.1f} ({baseline.perplexity:.1f})"
        )
    click.echo(f"  [{completed_round}/{last_round}] {summary}; {details}")


@learn.command("predict")
@click.argument("words", nargs=-1)
@task_option
@text_option
@checkpoint_option
@model_option
@click.option("--top", "word_count", type=click.IntRange(min=1), default=5, help="Words to print.")
@click.option("--prefix", default="", help="The letters of the next word that are already typed.")
@click.option(
    "--contexts",
    "contexts_path",
    type=EXISTING_FILE,
    help="In place of WORDS: for each line of this file, print a line of tab-separated words.",
)
def predict_words(
    words: tuple[str, ...],
    task_path: Path,
    text_path: Path,
    checkpoint_path: Path | None,
    model_name: str,
    word_count: int,
    prefix: str,
    contexts_path: Path | None,
) -> None:
    """Print the most likely words after a message that starts with WORDS, best first."""
    if words and contexts_path:
        raise click.UsageError("give WORDS or --contexts, not both.")
    task = read_text_task(select_task_path(task_path, checkpoint_path))
    messages = read_lines([contexts_path]) if contexts_path else [" ".join(words)]
    if isinstance(task, Task):
        examples = Vocabulary(task).encode_examples(read_lines([text_path]))
        model = create_format_1_model(model_name, task, examples, checkpoint_path is not None)
        if checkpoint_path is not None:
            restore_checkpoint(checkpoint_path, model, task.compute_digest())
        rows = Vocabulary(task).suggest_words(model, messages, word_count, prefix)
    else:
        keyboard = create_keyboard(model_name, task, text_path, checkpoint_path)
        rows = keyboard.suggest_words(messages, word_count, prefix)
    for line in map("\t".join, rows) if contexts_path else itertools.chain(*rows):
        click.echo(line)


@learn.command("evaluate")
@task_option
@text_option
@checkpoint_option
@model_option
@click.option(
    "--test",
    "test_path",
    type=EXISTING_FILE,
    show_default="the held-out messages of --text",
    help="Messages to predict.",
)
def evaluate_model(
    task_path: Path,
    text_path: Path,
    checkpoint_path: Path | None,
    model_name: str,
    test_path: Path | None,
) -> None:
    """Compare the model with the best one that needs no network."""
    task = read_text_task(select_task_path(task_path, checkpoint_path))
    keyboard = create_keyboard(model_name, task, text_path, checkpoint_path)
    baseline, metrics = keyboard.compare_models(test_path)
    if metrics.word_count == 0:
        raise OperatorError(
            f"{test_path} has no words"
            if test_path
            else f"{text_path} has too little text to hold some out; "
            f"expected {MINIMUM_HELD_OUT_TEXT_COUNT} words that were not voted yet, of which one "
            f"message in {HELD_OUT_DIVISOR} is held out, or --test"
        )
    rows = {"no network": baseline}
    if checkpoint_path:
        rows[f"labels to round {keyboard.label_round}"] = metrics
    _print_metrics(rows)
    if test_path is None:
        click.echo(
            "Held-out messages lie between learned ones, so all rows are higher than on new text. "
            "Give later messages with --test to measure that.",
            err=True,
        )


@learn.command("rollback")
@task_option
@text_option
@click.option(
    "--checkpoint", "checkpoint_path", type=EXISTING_FILE, required=True, help="File to change."
)
@model_option
def roll_back_model(
    task_path: Path, text_path: Path, checkpoint_path: Path, model_name: str
) -> None:
    """Return to the model before the current one, until a later round has a better one."""
    task = read_text_task(select_task_path(task_path, checkpoint_path))
    keyboard = create_keyboard(model_name, task, text_path)
    target_path = checkpoint_path.resolve()
    with lock_checkpoint(target_path):
        header = restore_checkpoint(target_path, keyboard, keyboard.task.compute_digest())
        keyboard.roll_back()
        save_checkpoint(target_path, keyboard, header)
    click.echo(f"{checkpoint_path} now uses the labels to round {keyboard.label_round}.")


@learn.command("export")
@task_option
@text_option
@checkpoint_option
@click.option("--output", "output_path", type=OUTPUT_FILE, required=True, help="New ONNX file.")
def export_network(
    task_path: Path, text_path: Path, checkpoint_path: Path | None, output_path: Path
) -> None:
    """Distill the labels of a `pretrained` model into its network, and write that as ONNX.

    The network needs no table. If it is worse on the held-out text, the local one is written.
    """
    _check_new_file(output_path)
    import_torch("`learn export`", "onnxscript", "onnx")
    from tallynet.learning.keyboard.pretrained import PretrainedKeyboard, export_onnx

    task = read_text_task(select_task_path(task_path, checkpoint_path))
    keyboard = create_keyboard("pretrained", task, text_path, checkpoint_path)
    assert isinstance(keyboard, PretrainedKeyboard)
    network = keyboard.distill_network(_create_progress_reporter("distillation"))
    replace_file(output_path, export_onnx(keyboard.task, network.weights))
    if network.local_metrics.word_count:
        rows = {"local": network.local_metrics, "distilled": network.distilled_metrics}
        _print_metrics({name: metrics for name, metrics in rows.items() if metrics is not None})
    click.echo(f"{output_path} has the {'distilled' if network.is_distilled else 'local'} network.")


def _check_new_file(path: Path) -> None:
    if is_existing_path(path):
        raise OperatorError(f"{path} already exists")
    if not os.access(path.parent, os.W_OK):
        raise OperatorError(f"cannot write {path}: {path.parent} is not a writable directory")


def _create_progress_reporter(name: str) -> Callable[[int, int], None]:
    def report_progress(step: int, step_count: int) -> None:
        if 10 * step // step_count > 10 * (step - 1) // step_count and sys.stderr.isatty():
            click.echo(f"{name}: {100 * step // step_count}%", err=True)

    return report_progress


def _print_metrics(rows: dict[str, Metrics]) -> None:
    title = f"{next(iter(rows.values())).word_count} words"
    click.echo(f"{title:24}{'top-1':>8}{'top-3':>8}{'perplexity':>12}")
    for name, metrics in rows.items():
        click.echo(f"{name:24}{metrics.top_1:8.2%}{metrics.top_3:8.2%}{metrics.perplexity:12.1f}")
