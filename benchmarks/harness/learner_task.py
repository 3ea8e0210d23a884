"""The task that the recording learners of a workload train on."""

import numpy as np

from benchmarks.harness.workload import Workload
from benchmarks.votes.sampled import count_value_bits
from tallynet.learning import Task
from tallynet.learning.bridge import Architecture, Bridge

MAX_ROUND_COUNT = 10_000


def build_task(workload: Workload) -> Task:
    """One probe rotates in each round, so the lowest probe is the round number."""
    probe_count = workload.probe_count - workload.averaged_probe_count
    pool = np.arange(1, probe_count + MAX_ROUND_COUNT)
    bridge = build_bridge(workload) if workload.averaged_probe_count else None
    return Task(pool, workload.class_count, probe_count, rotation_count=1, bridge=bridge)


def build_bridge(workload: Workload) -> Bridge:
    """Each averaged probe is one row, and its value is exactly its class minus `value_limit`."""
    architecture = Architecture.from_initial_rows(
        "test", np.zeros((workload.averaged_probe_count, 1))
    )
    value_bits = count_value_bits(workload.class_count)
    return Bridge(
        architecture,
        period=1,
        stripe_count=1,
        budget_bytes=10_000_000,
        value_bits=value_bits,
        value_limit=2 ** (value_bits - 1) - 1,
    )
