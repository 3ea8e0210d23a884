"""Runs that once failed. CONTRIBUTING.md says how to add one."""

from pathlib import Path

import pytest

from tallynet.simulation.runner import run_scenario
from tallynet.simulation.stored_runs import read_run

PATHS = sorted(Path(__file__).with_name("regressions").glob("*.json"))


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_stored_run_violates_nothing(path):
    scenario, schedule = read_run(path)
    failure = run_scenario(scenario, schedule=schedule).failure
    assert failure is None, f"{failure.detail}\nReplay: tallynet simulate --replay {path} --trace"
