"""The learners whose tasks and checkpoints are stored, used as the documentation shows."""

import numpy as np

from tallynet.learning import Task
from tests.cluster.support import run_command
from tests.formats.networks import CLASS_COUNT, PROBE_COUNT

PROBES = np.stack([np.arange(PROBE_COUNT) % CLASS_COUNT, np.arange(PROBE_COUNT) % 7], 1) / 8
FEATURE_LEARNER_NAMES = ("sklearn", "torch")
# With a soft hyphen, U+0130, U+02BC and emoji, so that the stored tasks pin their tokenizer.
SHARED_TEXT = """see you at noon
good morning to you all
the co\u00adoperative opens at nine
\u0130stanbul is far from here
we don\u02bct know yet
no way \u203c\ufe0f \u2764
"""
# The model and the private text of each peer. Those of peers 0 and 1 lack the shared messages.
TEXT_LEARNERS = {
    0: ("count", "you all know the morning\n"),
    1: ("neural", "you all know the morning\n"),
    2: ("count", SHARED_TEXT * 5),
    3: ("count", SHARED_TEXT * 5),
    4: ("neural", SHARED_TEXT * 5),
}
CONTEXTS = ("you at", "good morning", "the co\u00adoperative", "\u0130stanbul is", "we don\u02bct")
CONTEXTS += ("no way", "no way \u203c")  # from version 4 on


def create_feature_task():
    return Task(PROBES, class_count=CLASS_COUNT, probe_count=PROBE_COUNT)


def create_feature_learner(name, task=None):
    """Return a learner whose private rows have two classes, so that all else comes from labels."""
    features, targets = PROBES[:4], np.array([0, 0, 1, 1])
    if name == "sklearn":
        from sklearn.neighbors import KNeighborsClassifier

        from tallynet.learning.sklearn_adapter import SklearnLearner

        return SklearnLearner(KNeighborsClassifier(1), features, targets, task=task)
    import torch

    from tallynet.learning.torch_adapter import TorchLearner

    return TorchLearner(
        torch.nn.Linear(2, CLASS_COUNT), features, targets, task=task, epoch_count=2
    )


def list_learner_options(directory, task_name, index):
    return [
        f"--task={directory / task_name}.task",
        f"--text={directory / str(index)}.txt",
        f"--checkpoint={directory / task_name}-{index}.npz",
        f"--model={TEXT_LEARNERS[index][0]}",
    ]


def predict_words(directory, task_name, index, contexts=CONTEXTS):
    options = list_learner_options(directory, task_name, index)
    return [run_command("learn", "predict", *options, "--top=1", text).strip() for text in contexts]
