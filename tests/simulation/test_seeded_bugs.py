"""The simulator must be able to fail: each seeded bug has to violate one of its checks."""

import itertools

import pytest

from tallynet.simulation.runner import run_scenario
from tallynet.simulation.scenario import generate_scenario
from tests.simulation.fault_points import inject_faults
from tests.simulation.seeded_bugs import SEEDED_BUGS

MAX_RUN_COUNT = 300
MAX_PEER_COUNT = 6


@pytest.mark.parametrize("name", SEEDED_BUGS)
def test_seeded_bug_is_caught(name):
    bug = SEEDED_BUGS[name]
    scenarios = (
        scenario
        for scenario in map(generate_scenario, itertools.count())
        if len(scenario.genesis.members) <= MAX_PEER_COUNT and bug.is_relevant(scenario)
        if not scenario.is_maintenance
    )
    with inject_faults(bug.fault_points):
        for scenario in itertools.islice(scenarios, MAX_RUN_COUNT):
            failure = run_scenario(scenario).failure
            if failure is not None and failure.check in bug.expected_checks:
                break
        else:
            pytest.fail(f"none of {MAX_RUN_COUNT} seeds violates any of {bug.expected_checks}")

    assert run_scenario(scenario).failure is None  # the bug is the cause
