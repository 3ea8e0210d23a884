"""Modules with equal `state_dict`s that compute different functions are not merged."""

import pytest

torch = pytest.importorskip("torch")
describe_module = pytest.importorskip("tallynet.learning.torch_adapter").describe_module


def describe_attention(head_count=1, buffer_value=0.0):
    torch.manual_seed(0)
    module = torch.nn.MultiheadAttention(8, head_count)
    module.register_buffer("projection", torch.tensor([buffer_value]), persistent=False)
    return describe_module(module)


@pytest.mark.parametrize("change", [{"head_count": 8}, {"buffer_value": 1.0}])
def test_setting_or_unsaved_buffer_changes_the_architecture(change):
    assert describe_attention() == describe_attention() != describe_attention(**change)
