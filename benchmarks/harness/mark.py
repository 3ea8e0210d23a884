"""Record that an externally injected fault of this host's peers has begun, or is about to end.

Record `begin` after injecting the fault and `end` before removing it, so that the fault holds
throughout the interval. `cut_off` is for the smaller side of a partition, and `muted` for a host
whose outgoing packets alone are lost.
"""

import argparse
from pathlib import Path

from benchmarks.harness.recorder import Recorder, load_host
from benchmarks.harness.workload import DISK_ACTIONS

FAULT_KINDS = ("down", "paused", "cut_off", "muted", "disk_full", "clock_offset", *DISK_ACTIONS)

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("edge", choices=("begin", "end"))
    parser.add_argument("kind", choices=FAULT_KINDS)
    options = parser.parse_args()
    peers = load_host(options.history_directory).list_peers()
    recorder = Recorder(options.history_directory, "mark", is_durable=True)
    recorder.mark_fault(options.edge, options.kind, peers)
