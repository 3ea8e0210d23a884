"""Builds learners around small PyTorch modules."""

import math

import numpy as np
import pytest

from tallynet.learning.task import Task

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("tallynet.learning.torch_adapter")
ROWS = np.eye(3, dtype=np.int64)


def create_learner(module, dtype="f4", probe_dtype="f4", row_count=3):
    task = Task(ROWS.astype(probe_dtype), class_names=range(3))
    features, targets = ROWS[:row_count].astype(dtype), np.arange(row_count)
    return adapter.TorchLearner(module, features, targets, task=task, evidence_radius=math.inf)
