"""A recorded schedule repeats its faults, whatever else the run draws."""

import re
from dataclasses import replace
from random import Random

from click.testing import CliRunner

from tallynet.cli.simulate import run_simulations
from tallynet.protocol.genesis import Settings
from tallynet.simulation.runner import run_scenario
from tallynet.simulation.scenario import Fault, Scenario, build_genesis, build_member
from tallynet.simulation.schedule import ChoiceLog


def test_replay_on_the_same_commit_has_the_trace_of_its_seed(tmp_path):
    path = str(tmp_path / "run.json")
    recorded = CliRunner().invoke(run_simulations, ["--seed", "3", "--trace", "--record", path])
    replayed = CliRunner().invoke(run_simulations, ["--replay", path, "--trace"])

    assert (recorded.exit_code, replayed.exit_code) == (0, 0)
    # The first line describes the scenario, with 1.0 for 1.
    assert replayed.output.splitlines()[1:] == recorded.output.splitlines()[1:]


def test_faults_are_equal_if_every_other_draw_differs():
    scenario = Scenario(
        seed=1,
        genesis=build_genesis(Settings(probe_count=2, class_count=2), map(build_member, range(4))),
        fault_weights={Fault.PARTITION: 1.0, Fault.MESSAGE_TYPE_LOSS: 1.0},
        fault_interval_seconds=0.5,
    )

    def run_and_list_faults(seed, schedule):
        lines = []
        result = run_scenario(replace(scenario, seed=seed), lines.append, schedule)
        pattern = r"fault [A-Z_]+|each \w+ is lost|is_one_way.* for [\d.]+ s"
        return re.findall(pattern, "\n".join(lines)), result.schedule

    expected_faults, schedule = run_and_list_faults(1, None)

    assert len(expected_faults) >= 6
    assert run_and_list_faults(2, schedule)[0] == expected_faults
    assert run_and_list_faults(2, None)[0] != expected_faults


def test_stored_peers_are_kept_while_they_are_candidates():
    log = ChoiceLog(Random(0), [7, 9, [5, 9]])

    assert log.choice([3, 5, 7]) == 7
    assert log.choice([3]) == 3
    assert log.sample([3, 5], 2) == [5, 3]


def test_command_refuses_a_file_that_is_no_stored_run(tmp_path):
    (path := tmp_path / "run.json").write_text("[]")
    result = CliRunner().invoke(run_simulations, ["--replay", str(path)])

    assert result.exit_code == 2
    assert "is not a stored run" in result.output
