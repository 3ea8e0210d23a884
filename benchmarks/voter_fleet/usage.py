"""What each server's machine is busy with. Servers on one machine all report its totals."""

import time
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
import psutil


class Usage(NamedTuple):
    """Cumulative counters. The table has their rates, in cores and in MB a second."""

    unix_time: float
    event_loop: float  # CPU seconds of the main thread of the server's main process
    computing: float  # of all processes, in user and kernel mode
    interrupts: float  # mostly the network stack
    io_wait: float
    idle: float
    disk_busy: float
    written_mb: float
    sent_mb: float


def measure_usage(event_loop_seconds: float) -> Usage:
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    interfaces = psutil.net_io_counters(pernic=True).values()
    return Usage(
        time.time(),
        event_loop_seconds,
        cpu.user + cpu.nice + cpu.system,
        cpu.irq + cpu.softirq,
        cpu.iowait,
        cpu.idle,
        disk.busy_time / 1e3 if disk else 0.0,
        disk.write_bytes / 1e6 if disk else 0.0,
        max(item.bytes_sent for item in interfaces) / 1e6,  # a tunnel's bytes pass two of them
    )


def compute_rates(samples: list[Usage], start_time: float, end_time: float) -> list[float]:
    times, *columns = np.array(samples).T
    differences = (np.ptp(np.interp([start_time, end_time], times, column)) for column in columns)
    return [difference / max(end_time - start_time, 1e-3) for difference in differences]


def format_usage(servers: Iterable[tuple[int, Mapping[int, float], list[Usage]]]) -> str:
    """Return a row for each server and each stage that it has finished."""
    lines = ["\t".join(["server", "round", "stage", "end_time", "seconds", *Usage._fields[1:]])]
    for index, stage_times, samples in servers:
        for stage in sorted(stage_times)[:-1] if samples else ():
            start, end = stage_times[stage], stage_times[stage + 1]
            figures = (f"{x:.2f}" for x in (end, end - start, *compute_rates(samples, start, end)))
            name = "confirming" if stage % 2 else "voting"
            lines.append("\t".join([str(index), str(stage // 2), name, *figures]))
    return "\n".join(lines) + "\n"
