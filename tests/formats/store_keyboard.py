"""Store a task, its labels and a checkpoint with an elected word, using the installed release.

python -m tests.formats.store_keyboard tests/formats/keyboard/task_N
"""

import sys
from pathlib import Path

import numpy as np

from tallynet.learning.checkpoint import CheckpointHeader, save_checkpoint
from tests.learning.keyboard.support import PUBLIC_TEXT, create_keyboards, create_task, run_rounds

SHARED_TEXT = "see you at dinner\nthat was lol\n" * 2
ROUND_COUNT = 3


def store_keyboard(directory):
    directory.mkdir(parents=True)
    task = create_task(directory, PUBLIC_TEXT + "see London\n", probe_count=3000)
    task.write_file(directory / "shared.task")
    keyboards = create_keyboards(directory, task, ["", *[SHARED_TEXT] * 3])
    _, labels, exponents = zip(*run_rounds(keyboards, ROUND_COUNT), strict=True)
    np.savez_compressed(directory / "labels.npz", labels=labels, exponents=exponents)
    header = CheckpointHeader("Keyboard", task.compute_digest(), "", ROUND_COUNT)
    save_checkpoint(directory / "checkpoint.npz", keyboards[0], header)
    for path in directory.glob("*.txt"):
        path.unlink()


if __name__ == "__main__":
    store_keyboard(Path(sys.argv[1]))
