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


# Not strict: a change of timing makes this schedule pass or fail, without a fix.
@pytest.mark.xfail(raises=AssertionError, reason="hang-801: renewals have no backoff")
def test_partial_links_of_many_servers_cause_few_checkpoints():
    scenario, schedule = read_run(Path(__file__).with_name("known_issues") / "hang_801.json")
    failure = run_scenario(scenario, schedule=schedule).failure
    if failure is not None and failure.check != "budget":
        pytest.fail(failure.detail)
    assert failure is None, failure.detail
