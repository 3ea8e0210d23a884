"""The simulator must be able to fail: each seeded bug has to violate one of its checks."""

import inspect
import itertools
import keyword
import re

import pytest

from tallynet.simulation.runner import run_scenario
from tallynet.simulation.scenario import generate_scenario
from tests.simulation.patches import NAME, apply_patches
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
    with apply_patches(bug.patches):
        for scenario in itertools.islice(scenarios, MAX_RUN_COUNT):
            failure = run_scenario(scenario).failure
            if failure is not None and failure.check in bug.expected_checks:
                break
        else:
            pytest.fail(f"none of {MAX_RUN_COUNT} seeds violates any of {bug.expected_checks}")

    assert run_scenario(scenario).failure is None  # the patch is the cause


@pytest.mark.parametrize("name", SEEDED_BUGS)
def test_patch_survives_the_rename_of_any_name_that_it_matches(name):
    for patch in SEEDED_BUGS[name].patches:
        source = inspect.getsource(patch.function)
        for old_name in set(NAME.findall(patch.old_text)).difference(keyword.kwlist, ["self"]):
            pattern = re.compile(rf"\b{old_name}\b")
            expected_source = pattern.sub("renamed", patch.edit_source(source))
            assert patch.edit_source(pattern.sub("renamed", source)) == expected_source
