"""The check under faults: each rule can fail, and a power loss drops what was not synced."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.fault_check.chain import DECISION_FIELDS
from benchmarks.fault_check.mutations import MUTATIONS, find_violated_rules
from tallynet.protocol.records.decision import Decision
from tests.operations.namespaces import can_create_namespaces

ROOT = Path(__file__).parents[2]
# Of `python -m benchmarks.fault_check.run phones_cells DIRECTORY --seconds 100`, compressed.
HISTORY = Path(__file__).with_name("fault_check_history")
VOLUME_PROGRAM = """
import asyncio, os, sys
from pathlib import Path
from benchmarks.fault_check.volumes import Volume, enter_mount_namespace

def append_text(path, text, is_synced):
    with path.open("a") as file:
        print(text, end="", file=file, flush=True)
        if is_synced:
            os.fsync(file.fileno())

async def use_volume(directory):
    (directory / "source").mkdir()
    volume = Volume(directory / "volume")
    await volume.create_file_system(directory / "source")
    append_text(path := volume.path / "file", "a", is_synced=True)
    append_text(path, "b", is_synced=False)
    append_text(volume.path / "other", "c", is_synced=False)
    await volume.lose_power(takes_snapshot=True)
    print(path.read_text(), (volume.path / "other").exists())
    volume.fill_free_space()
    try:
        (volume.path / "other").write_bytes(bytes(100_000))
    except OSError as error:
        print(error.strerror)
    volume.release_free_space()
    append_text(path, "d", is_synced=True)
    await volume.lose_power()
    print(path.read_text())
    await volume.restore_snapshot()
    print(path.read_text())

enter_mount_namespace()
asyncio.run(use_volume(Path(sys.argv[1])))
"""


def test_checker_knows_the_positions_of_the_decision_fields():
    positions = {name: index for index, name in enumerate(Decision.__struct_fields__)}
    assert DECISION_FIELDS.items() <= positions.items()


def test_recorded_history_violates_no_rule():
    assert find_violated_rules(HISTORY, lambda history: None) == set()


@pytest.mark.parametrize("rule", MUTATIONS)
def test_mutation_violates_its_rule(rule):
    assert rule in find_violated_rules(HISTORY, MUTATIONS[rule])


def test_every_rule_has_a_mutation():
    paths = ROOT.glob("benchmarks/fault_check/checks/*.py")
    rules = {rule for path in paths for rule in re.findall(r'yield "(\w+)"', path.read_text())}
    assert len(rules) > 20
    assert rules <= MUTATIONS.keys()


def test_volume_loses_power_fills_up_and_rolls_back(tmp_path):
    if not (can_create_namespaces() and Path("/dev/loop-control").exists()):
        pytest.skip("needs root and loop devices")
    command = [sys.executable, "-c", VOLUME_PROGRAM, tmp_path]
    output = subprocess.check_output(command, cwd=ROOT, text=True)
    assert output.splitlines() == ["a False", "No space left on device", "ad", "a"]
