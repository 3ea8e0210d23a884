"""A batch of seeds, and the command that runs them."""

import os
import re
import subprocess
import sys

import pytest
from click.testing import CliRunner

from tallynet.cli.simulate import run_simulations
from tallynet.simulation import phases
from tallynet.simulation.runner import run_scenario, run_seed
from tallynet.simulation.scenario import (
    _generate_always_on_scenario,
    _generate_scenario_without_handover,
    generate_scenario,
    set_oldest_version,
)
from tests.simulation.fault_points import inject_faults
from tests.simulation.seeded_bugs import SEEDED_BUGS
from tests.simulation.seeds import SEEDS, is_affordable

FIRST_SEEDS = range(200)
CHECKED_SEEDS = sorted(
    {*SEEDS, *FIRST_SEEDS}
    | {seed for seed in range(300) if is_affordable(seed, _generate_scenario_without_handover)}
)


@pytest.mark.parametrize("seed", CHECKED_SEEDS)
def test_seed_violates_nothing(seed):
    failure = run_seed(seed).failure
    assert failure is None, f"{failure.detail}\nReplay: tallynet simulate --seed {seed} --trace"


@pytest.mark.parametrize(
    "seed", [seed for seed in CHECKED_SEEDS if generate_scenario(seed).is_handover]
)
def test_seed_violates_nothing_without_its_handover(seed):
    """A handover replaces the general faults of a seed."""
    failure = run_scenario(_generate_scenario_without_handover(seed)).failure
    assert failure is None, failure.detail


@pytest.mark.parametrize(
    "seed",
    [seed for seed in range(100) if _generate_scenario_without_handover(seed).sleep.day_seconds],
)
def test_seed_meets_the_round_timeouts_if_no_peer_sleeps(seed):
    """Sleep adds four days to each round timeout of a seed."""
    failure = run_scenario(_generate_always_on_scenario(seed)).failure
    assert failure is None, failure.detail


class AbortBudgetError(AssertionError):
    """A phase has more than `MAX_ABORT_COUNT` aborts and checkpoints."""


GUESSED_LAYOUTS = pytest.mark.xfail(
    strict=True, raises=AbortBudgetError, reason="hang-613: cluster version 7 surveys no links"
)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=GUESSED_LAYOUTS if seed == 12 else ())
        for seed in range(100)
        if (item := generate_scenario(seed)) != set_oldest_version(item)
    ],
)
def test_seed_violates_nothing_at_the_oldest_cluster_version(seed):
    """A network keeps that version until its operator orders the upgrade."""
    failure = run_scenario(set_oldest_version(generate_scenario(seed))).failure
    if failure and re.match(r"budget: the network has \d+ aborts and checkpoints", failure.detail):
        raise AbortBudgetError(failure.detail)
    assert failure is None, failure.detail


def test_seed_with_guessed_layouts_violates_only_the_abort_budget(monkeypatch):
    """hang-613. That budget ends the run of seed 12, which would hide each later check."""
    monkeypatch.setattr(phases, "MAX_ABORT_COUNT", 2 * phases.MAX_ABORT_COUNT)
    failure = run_scenario(set_oldest_version(generate_scenario(12))).failure
    assert failure is None, failure.detail


@pytest.mark.parametrize("seed", [3, 9, 10])
def test_trace_is_equal_in_every_process(seed):
    lines = []
    run_seed(seed + 1)  # fills the caches that runs of one process share
    run_seed(seed, lines.append)
    for hash_seed in ("1", "2"):
        output = subprocess.run(
            [sys.executable, "-m", "tallynet", "simulate", "--seed", str(seed), "--trace"],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        assert output.partition("Recovery branches:")[0].splitlines() == lines


def test_command_runs_a_range_on_several_processes():
    result = CliRunner().invoke(
        run_simulations, ["--seed", "5", "--count", "4", "--processes", "2"]
    )

    assert result.exit_code == 0
    assert "4 seeds, 0 failed" in result.output
    assert "PROPOSAL_REFUSED" in result.output.partition("Never ran:")[2]


def test_command_prints_a_failure_with_its_replay_command():
    with inject_faults(SEEDED_BUGS["acceptor_replies_before_fsync"].fault_points):
        result = CliRunner().invoke(run_simulations, ["--seed", "1"])

    assert result.exit_code == 1
    assert "durability: " in result.output
    assert "Replay: tallynet simulate --seed 1 --trace" in result.output


def test_command_refuses_a_trace_of_several_seeds():
    result = CliRunner().invoke(run_simulations, ["--count", "2", "--trace"])

    assert result.exit_code == 2
    assert "--trace needs a single seed" in result.output
