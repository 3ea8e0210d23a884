"""The tables of docs/protocol.md against the code."""

import importlib
import pkgutil
import re
from pathlib import Path

from tallynet import protocol
from tallynet.protocol.environment.health import TRANSITIONS, HealthState
from tallynet.protocol.environment.request import Outcome
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.frames import MESSAGE_TYPES

ROOT = Path(__file__).parents[2]
MAX_TIMEOUT_COUNT = 28


def read_table(first_column):
    """Return the cells of each row of the tables whose header begins with `first_column`."""
    text = (ROOT / "docs/protocol.md").read_text(encoding="utf-8")
    tables = [block for block in text.split("\n\n") if block.startswith(f"| {first_column} |")]
    lines = [line for table in tables for line in table.replace("`", "").splitlines()[2:]]
    return [[cell.strip() for cell in line.split("|")[1:-1]] for line in lines]


def list_timeouts():
    return [name for name in dir(Timing()) if name.endswith("_seconds")]


def test_tables_list_each_message_type_once():
    rows = read_table("message")

    assert sorted(row[0] for row in rows) == sorted(item.__name__ for item in MESSAGE_TYPES)
    assert [row for row in rows if len(row) != 4 or not all(row)] == []


def test_table_lists_each_timeout_with_its_value():
    documented = sorted((f"{name}_seconds", float(value)) for name, value, *_ in read_table("name"))

    assert documented == [(name, getattr(Timing(), name)) for name in list_timeouts()]
    assert len(documented) <= MAX_TIMEOUT_COUNT


def test_protocol_uses_each_timeout():
    paths = (path for path in (ROOT / "src/tallynet/protocol").rglob("*.py"))
    source = "".join(p.read_text(encoding="utf-8") for p in paths if p.name != "timing.py")

    assert set(list_timeouts()) <= set(re.findall(r"timing\.(\w+)", source))


def test_table_lists_each_transition():
    documented = {
        (state, event, target)
        for event, states, target, _ in read_table("event")
        for state in states.split(", ")
    }

    assert documented == {
        (state.name, event.name, target.name)
        for state, targets in TRANSITIONS.items()
        for event, target in targets.items()
    }


def test_tables_list_each_state_and_outcome():
    assert [row[0] for row in read_table("state")] == [state.name for state in HealthState]
    assert [row[0] for row in read_table("outcome")] == [outcome.name for outcome in Outcome]


def test_no_timeout_is_a_module_constant():
    pattern = re.compile(
        r"\w*(TIMEOUT|LEASE|LIFETIME|RETENTION|RENEWAL|HOLD|RETRY|BACKOFF)\w*_SECONDS"
    )
    modules = pkgutil.walk_packages(protocol.__path__, f"{protocol.__name__}.")
    constants = {
        (name, value)
        for module in modules
        for name, value in vars(importlib.import_module(module.name)).items()
        if pattern.fullmatch(name)
    }

    assert constants == set()
