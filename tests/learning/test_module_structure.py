"""Modules with equal `state_dict`s that compute different functions are not merged."""

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.learning.bridge import Bridge
from tallynet.learning.task import Task

torch = pytest.importorskip("torch")
torch_adapter = pytest.importorskip("tallynet.learning.torch_adapter")
describe_module = torch_adapter.describe_module


def describe_attention(head_count=1, buffer_value=0.0):
    torch.manual_seed(0)
    module = torch.nn.MultiheadAttention(8, head_count)
    module.register_buffer("projection", torch.tensor([buffer_value]), persistent=False)
    return describe_module(module)


@pytest.mark.parametrize("change", [{"head_count": 8}, {"buffer_value": 1.0}])
def test_setting_or_unsaved_buffer_changes_the_architecture(change):
    assert describe_attention() == describe_attention() != describe_attention(**change)


def test_activation_function_changes_the_architecture_of_new_tasks():
    def create_task(activation, **changes):
        torch.manual_seed(0)
        layer = torch.nn.TransformerEncoderLayer(4, 1, 4, activation=activation)
        return Task([0], 2, bridge=Bridge(replace(describe_module(layer), **changes), 1, 1))

    task = create_task("gelu")
    assert not task.has_digest(create_task("relu").compute_digest())
    for stored in (
        create_task("gelu", function_names=()),
        create_task("gelu", function_names=(), structure_digest=""),
    ):
        assert task.has_digest(stored.compute_digest())


@pytest.mark.parametrize("is_reset", [False, True])
def test_learner_keeps_its_bridge_if_it_is_constructed_again_with_its_module(is_reset):
    """devices-7. That is the documented way to a task with other class names."""

    def create_task(class_names, architecture):
        return Task(np.eye(2), class_names=class_names, bridge=Bridge(architecture, 1, 1))

    expected = describe_module(module := torch.nn.Linear(2, 3))
    task = create_task(["a", "b", "c"], expected)
    learner = torch_adapter.TorchLearner(module, np.eye(2), ["a", "b"], task=task, epoch_count=1)
    if is_reset:
        module.reset_parameters()
        expected = describe_module(module)

    task = create_task(["a", "b", "d"], expected)
    learner.__init__(module, np.eye(2), ["a", "b"], task=task, epoch_count=1)

    assert learner.describe_architecture() == expected
