import numpy as np
import pytest

from tallynet.errors import OperatorError
from tallynet.learning.checkpoint import CheckpointHeader, restore_checkpoint, save_checkpoint

HEADER = CheckpointHeader("StateHolder", "task", "network", 3)


class StateHolder:
    def __init__(self, **state):
        self.state = state

    def get_state(self):
        return self.state

    def set_state(self, state):
        self.state = {name: state[name] for name in self.state}


def test_damaged_checkpoint_is_refused_or_restores_the_saved_state(tmp_path):
    path, values = tmp_path / "checkpoint.npz", np.arange(9_000, dtype=np.int16)
    save_checkpoint(path, StateHolder(values=values), HEADER)
    content = path.read_bytes()
    variants = [content[:size] for size in (0, 100, len(content) - 1)]
    for offset in [*range(200), *range(len(content) - 480, len(content))]:
        flipped_byte = content[offset] ^ (1 << offset % 4)
        variants.append(content[:offset] + bytes([flipped_byte]) + content[offset + 1 :])
    variants.append(content.replace(b"(9000,)", b"(1000,)"))
    for variant in variants:
        path.write_bytes(variant)
        learner = StateHolder(values=None)
        try:
            header = restore_checkpoint(path, learner, "task")
        except OperatorError as error:
            assert "is not a readable checkpoint" in str(error)
        else:
            assert header == HEADER
            np.testing.assert_array_equal(learner.state["values"], values)


def test_state_of_another_model_is_refused(tmp_path):
    save_checkpoint(tmp_path / "saved.npz", StateHolder(old=np.zeros(1)), HEADER)
    with pytest.raises(OperatorError, match="does not fit this StateHolder: KeyError: 'new'"):
        restore_checkpoint(tmp_path / "saved.npz", StateHolder(new=None), "task")
