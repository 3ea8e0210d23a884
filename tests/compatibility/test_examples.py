"""The examples of release 0.1.0, started as their README says."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest

EXAMPLES_DIRECTORY = Path(__file__).parent / "examples"


def test_own_model_completes_three_rounds(run_script, tmp_path):
    shutil.copy(EXAMPLES_DIRECTORY / "own_model.py", tmp_path)
    features = np.array([[0.0, 0.0], [0.0, 1.0], [9.0, 9.0], [9.0, 8.0]])
    np.save(tmp_path / "probes.npy", features[[0, 2]] + 0.1)
    np.savez(tmp_path / "private.npz", features=features, targets=np.array([3, 3, 8, 8]))
    run_script("""
        tallynet cluster init network --peers 1 $(python -c "
import numpy as np
from tallynet.learning import Task
probes = np.load('probes.npy')
print(Task(probes, 10, len(probes)).format_init_options())")
        tallynet cluster start network
        ln -s network/peers/0000 peer
        python own_model.py
        tallynet round labels peer 3 labels.npy
    """)
    assert np.load(tmp_path / "labels.npy").tolist() == [3, 8]


@pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")
def test_http_client_prints_the_labels(run_script, tmp_path):
    shutil.copy(EXAMPLES_DIRECTORY / "http_client.mjs", tmp_path)
    output = run_script("""
        tallynet cluster init network --peers 1 --probes 4 --classes 10
        tallynet cluster start network
        node http_client.mjs network/cluster.json 0 7 1 -1 9
    """)
    assert json.loads(output.splitlines()[-1]) == {"round": 1, "labels": [7, 1, -1, 9]}
