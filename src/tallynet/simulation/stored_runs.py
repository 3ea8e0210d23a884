"""A scenario and its fault schedule as a JSON file, which is independent of the seed generator."""

import json
from collections.abc import Mapping
from dataclasses import asdict
from pathlib import Path
from typing import Any, NamedTuple, get_type_hints

import msgspec

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Settings
from tallynet.simulation.scenario import DiskModel, Fault, Scenario, build_genesis, build_member
from tallynet.simulation.schedule import Schedule


class StoredRun(NamedTuple):
    scenario: Scenario
    schedule: Schedule


def write_run(path: Path, run: StoredRun) -> None:
    """Default values are omitted, so that they follow later changes of the defaults."""
    scenario, genesis = run.scenario, run.scenario.genesis
    fields = _omit_defaults(vars(scenario), vars(Scenario(seed=-1, genesis=genesis))) | {
        "timing": _omit_defaults(asdict(scenario.timing), asdict(Timing())),
        "fault_weights": {fault.name: weight for fault, weight in scenario.fault_weights.items()},
        "disk_model": scenario.disk_model.name,
        "settings": _omit_defaults(*map(msgspec.structs.asdict, (genesis.settings, Settings()))),
        "members": [
            (m.index, m.uplink_kbps, m.cohort, m.accepts_inbound, m.is_intermittent)
            for m in genesis.members
        ],
    }
    logs = {name: choices for name, choices in run.schedule.logs.items() if choices}
    path.write_text(
        f'{{"scenario": {_format_object(msgspec.to_builtins(fields))},\n'
        f'"schedule": {{"safety_seconds": {json.dumps(run.schedule.safety_seconds)},'
        f' "logs": {_format_object(logs)}}}}}\n'
    )


def read_run(path: Path) -> StoredRun:
    """Raise `ValueError` if `path` is not a file of `write_run`."""
    try:
        document = json.loads(path.read_bytes())
        fields = document["scenario"]
        members = [build_member(*member) for member in fields.pop("members")]
        # Converting a setting from 20 to 20.0 would change the digest of the genesis.
        settings = Settings(**fields.pop("settings"))
        genesis = build_genesis(settings, members, cluster_version=settings.cluster_version)
        weights = {Fault[name]: weight for name, weight in fields.pop("fault_weights").items()}
        disk_model, types = DiskModel[fields.pop("disk_model")], get_type_hints(Scenario)
        values = {name: msgspec.convert(value, types[name]) for name, value in fields.items()}
        scenario = Scenario(genesis=genesis, fault_weights=weights, disk_model=disk_model, **values)
        return StoredRun(scenario, msgspec.convert(document["schedule"], Schedule))
    except (LookupError, TypeError, AttributeError, ValueError) as error:
        raise ValueError(f"{path} is not a stored run: {error!r}") from error


def _omit_defaults(values: Mapping[str, Any], defaults: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in values.items() if value != defaults[name]}


def _format_object(values: Mapping[str, Any]) -> str:
    """Return a JSON object with one line for each key."""
    lines = (f"  {json.dumps(name)}: {json.dumps(value)}" for name, value in values.items())
    return "{\n" + ",\n".join(lines) + "\n}"
