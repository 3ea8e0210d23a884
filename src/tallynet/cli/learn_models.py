"""Creates the model that the options of `tallynet learn` name. PyTorch is imported on demand."""

import contextlib
import importlib.util
import os
from collections.abc import Callable
from pathlib import Path

import click

from tallynet.cli.options import EXISTING_FILE, OUTPUT_FILE
from tallynet.errors import OperatorError
from tallynet.learning.checkpoint import restore_checkpoint
from tallynet.learning.count_model import CountModel
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.neural import NeuralKeyboard
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.neural_model import PRIVATE_EPOCH_COUNT, NeuralModel
from tallynet.learning.next_word import Examples, NextWordModel
from tallynet.learning.task import Task
from tallynet.learning.task_tracker import select_task_path
from tallynet.learning.text import TextWatcher, read_lines
from tallynet.learning.text_task import Vocabulary, read_text_task

task_option = click.option(
    "--task", "task_path", type=EXISTING_FILE, required=True, help="Output of `learn build`."
)
model_option = click.option(
    "--model",
    "model_name",
    type=click.Choice(["count", "pretrained", "neural"]),
    default="count",
    help="`pretrained` needs a task built with --pretrain.",
)
training_text_option = click.option(
    "--text",
    "text_path",
    type=click.Path(dir_okay=False, readable=False, path_type=Path),
    required=True,
    help="This peer's private text. It must be readable until the checkpoint exists.",
)
training_checkpoint_option = click.option(
    "--checkpoint",
    "checkpoint_path",
    type=OUTPUT_FILE,
    required=True,
    help="Written after each round. Training resumes from it.",
)


def check_training_text(text_path: Path, checkpoint_path: Path) -> None:
    if not (os.path.exists(text_path) or os.path.exists(checkpoint_path)):
        raise click.BadParameter(f"File '{text_path}' does not exist.", param_hint="'--text'")


def read_training_task(task_path: Path, checkpoint_path: Path) -> KeyboardTask | Task:
    """If the file of the checkpoint's task is damaged, the learner begins with `task_path`.

    It reports the damage, and downloads that file before it loads the checkpoint.
    """
    if (path := select_task_path(task_path, checkpoint_path)) != task_path:
        with contextlib.suppress(OperatorError):
            return read_text_task(path)
    return read_text_task(task_path)


def create_learner(
    model_name: str,
    task: KeyboardTask | Task,
    text_path: Path,
    has_checkpoint: bool,
    votes_on_every_probe: bool,
) -> tuple[Keyboard | NextWordModel, Callable[[], None]]:
    """Return the model to train, and the function to call before each of its votes."""
    if isinstance(task, Task):
        model, watcher = watch_format_1_text(
            model_name, task, text_path, has_checkpoint, votes_on_every_probe
        )
        return model, watcher.reload_text
    if votes_on_every_probe:
        raise click.UsageError("--vote-on-every-probe is only for tasks of release 0.1.")
    keyboard = create_keyboard(model_name, task, text_path, requires_text=not has_checkpoint)
    return keyboard, lambda: None


def create_keyboard(
    model_name: str,
    task: KeyboardTask | Task,
    text_path: Path,
    checkpoint_path: Path | None = None,
    requires_text: bool = True,
) -> Keyboard:
    if isinstance(task, Task):
        raise OperatorError("this needs a new task: the task file is of release 0.1")
    if model_name != "pretrained":
        keyboard_type = Keyboard if model_name == "count" else NeuralKeyboard
        keyboard = keyboard_type(task, text_path, requires_text=requires_text)
    else:
        import_torch("--model pretrained")
        from tallynet.learning.keyboard.pretrained import PretrainedKeyboard

        keyboard = PretrainedKeyboard(task, text_path, requires_text=requires_text)
    if checkpoint_path is not None:
        restore_checkpoint(checkpoint_path, keyboard, task.compute_digest())
    return keyboard


def create_format_1_model(
    model_name: str,
    task: Task,
    examples: Examples,
    has_checkpoint: bool,
    votes_on_every_probe: bool = False,
) -> NextWordModel:
    if model_name == "pretrained":
        raise OperatorError("the task has no pretrained network; build it with --pretrain")
    if model_name == "count":
        return CountModel(task.class_count, examples, votes_on_every_probe=votes_on_every_probe)
    return NeuralModel(
        task.class_count,
        examples,
        votes_on_every_probe=votes_on_every_probe,
        private_epoch_count=0 if has_checkpoint else PRIVATE_EPOCH_COUNT,
    )


def watch_format_1_text(
    model_name: str, task: Task, text_path: Path, has_checkpoint: bool, votes_on_every_probe: bool
) -> tuple[NextWordModel, TextWatcher]:
    """Return the model, and the watcher that replaces its examples."""
    model: NextWordModel | None = None

    def load_text(path: Path | None) -> None:
        nonlocal model
        examples = Vocabulary(task).encode_examples(read_lines([path] if path else []))
        if model is None:
            model = create_format_1_model(
                model_name, task, examples, has_checkpoint, votes_on_every_probe
            )
        else:
            model.set_examples(examples)

    watcher = TextWatcher(text_path, load_text, requires_text=not has_checkpoint)
    assert model is not None
    return model, watcher


def import_torch(
    feature: str,
    module_name: str = "torch",
    extra_name: str = "torch",
    *,
    max_thread_count: int = 1,
) -> None:
    if not all(map(importlib.util.find_spec, ("torch", module_name))):
        raise OperatorError(f'{feature} needs an extra: pip install ".[{extra_name}]" in a clone')
    import torch

    # The matrices are small, so more threads would mostly wait for each other.
    torch.set_num_threads(min(torch.get_num_threads(), max_thread_count))
