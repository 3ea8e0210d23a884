"""The workloads by name. Each `build_NAME(peer_count, seed, ...)` of these modules is one."""

import inspect
from collections.abc import Mapping
from dataclasses import replace

from benchmarks.harness.workload import Workload
from benchmarks.workloads import calm, faults, live, nat, sleeping, soak, stragglers

WORKLOADS = {
    name.removeprefix("build_"): function
    for module in (calm, live, faults, soak, sleeping, nat, stragglers)
    for name, function in vars(module).items()
    if name.startswith("build_") and inspect.getmodule(function) is module
}


def load_workload(
    name: str, peer_count: int, seed: int, parameters: Mapping[str, float] | None = None
) -> Workload:
    """`parameters` are keyword arguments of the workload's function, or `round_count`."""
    function, arguments = WORKLOADS[name], dict(parameters or {})
    names = list(inspect.signature(function).parameters)[2:]
    round_count = None if "round_count" in names else arguments.pop("round_count", None)
    if unknown_names := sorted(arguments.keys() - names):
        raise ValueError(f"workload {name} has no parameter {unknown_names[0]}; it has {names}")
    workload = function(peer_count, seed, **arguments)
    return replace(workload, round_count=round_count or workload.round_count)
