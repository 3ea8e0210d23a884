"""The state of a PyTorch module that a bridge does not merge."""

import msgspec
import numpy as np
import pytest

from tallynet.learning import Bridge, Task
from tests.learning.torch_learners import ROWS, adapter, create_learner, torch


def test_rows_keep_their_parameters_after_unfreezing():
    """learn-170"""
    backbone, head = torch.nn.Linear(3, 3).requires_grad_(False), torch.nn.Linear(3, 3)
    learner, indices = create_learner(torch.nn.Sequential(backbone, head)), np.arange(2)
    rows, backbone_weights = learner.get_rows(indices), backbone.weight.tolist()
    backbone.requires_grad_(True)
    np.testing.assert_array_equal(learner.get_rows(indices), rows)
    learner.set_rows(indices, np.ones_like(rows))
    assert (head.weight == 1).all()
    assert backbone.weight.tolist() == backbone_weights


@pytest.mark.parametrize("is_training", [False, True])
def test_frozen_layer_in_evaluation_mode_keeps_its_buffers(is_training):
    """learn-173"""
    layer = torch.nn.BatchNorm1d(3).requires_grad_(False).train(is_training)
    learner = create_learner(torch.nn.Sequential(layer, torch.nn.Linear(3, 3)))
    learner.predict_vote(ROWS)
    learner.distill_labels(ROWS, np.arange(3))
    assert layer.running_mean.any() == is_training
    layer.requires_grad_(True)
    learner.distill_labels(ROWS, np.arange(3))
    assert layer.running_mean.any()


def test_extra_state_is_part_of_the_architecture_and_earlier_digests_match():
    """learn-174"""

    class ScaledLinear(torch.nn.Linear):
        def get_extra_state(self):
            return torch.tensor(self.scale)

    def create_task(architecture):
        return Task(ROWS, class_names=range(3), bridge=Bridge(architecture, stripe_count=1))

    module, architectures = ScaledLinear(3, 3), []
    for scale in (1.0, -1.0):
        module.scale = scale
        architectures.append(adapter.describe_module(module))
    task, other_task = map(create_task, architectures)
    assert not task.has_digest(other_task.compute_digest())
    earlier_task = create_task(msgspec.structs.replace(architectures[0], extra_state_digest=""))
    assert task.has_digest(earlier_task.compute_digest())
    plain_architecture = adapter.describe_module(torch.nn.Linear(3, 3))
    assert b"extra_state" not in msgspec.msgpack.encode(plain_architecture)


def test_rows_keep_their_parameters_in_a_wrapped_module():
    """learn-214"""
    learner = create_learner(module := torch.nn.Linear(3, 3))
    learner.module = torch.nn.Sequential(module)
    learner.set_rows(np.arange(2), np.ones_like(learner.get_rows(np.arange(2))))
    assert (module.weight == 1).all()


@pytest.mark.parametrize("is_module_training", [False, True])
def test_layer_without_parameters_is_frozen_only_by_its_own_mode(is_module_training):
    """learn-214"""
    layer = torch.nn.BatchNorm1d(3, affine=False)
    module = torch.nn.Sequential(layer, torch.nn.Linear(3, 3)).train(is_module_training)
    layer.eval()
    create_learner(module)
    assert layer.running_mean.any() != is_module_training


def test_merge_after_pruning_names_the_renamed_parameter():
    """learn-214"""
    from torch.nn.utils import prune

    learner = create_learner(torch.nn.Linear(3, 3))
    prune.l1_unstructured(learner.module, "weight", 0.5)
    with pytest.raises(ValueError, match="no longer has the parameter weight"):
        learner.get_rows(np.array([0]))
