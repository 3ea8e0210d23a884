"""A batch of seeds, and the command that runs them."""

import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from tallynet.cli.simulate import run_simulations
from tallynet.simulation.runner import run_seed
from tallynet.simulation.scenario import generate_scenario
from tests.simulation.patches import apply_patches
from tests.simulation.seeded_bugs import SEEDED_BUGS


def is_affordable(seed):
    """The cost of a seed grows with its peers and votes. `tallynet simulate` runs all of them."""
    scenario = generate_scenario(seed)
    peer_count, probe_count = len(scenario.genesis.members), scenario.genesis.settings.probe_count
    if seed < 100:
        return peer_count <= 20
    return 3 <= peer_count <= 5 and probe_count <= 300 and not scenario.is_maintenance


SEEDS = list(filter(is_affordable, range(300)))


@pytest.mark.parametrize("seed", SEEDS)
def test_seed_violates_nothing(seed):
    failure = run_seed(seed).failure
    assert failure is None, f"{failure.detail}\nReplay: tallynet simulate --seed {seed} --trace"


@pytest.mark.parametrize("seed", [9, 10])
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
    with apply_patches(SEEDED_BUGS["acceptor_replies_before_fsync"].patches):
        result = CliRunner().invoke(run_simulations, ["--seed", "1"])

    assert result.exit_code == 1
    assert "durability: " in result.output
    assert "Replay: tallynet simulate --seed 1 --trace" in result.output


def test_command_refuses_a_trace_of_several_seeds():
    result = CliRunner().invoke(run_simulations, ["--count", "2", "--trace"])

    assert result.exit_code == 2
    assert "--trace needs a single seed" in result.output
