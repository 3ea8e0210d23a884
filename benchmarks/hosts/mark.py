"""Record that a fault of this host's peers has begun, or is about to end.

Record `begin` after injecting the fault and `end` before removing it, so that the fault holds
throughout the interval. For `cut_off`, mark the smaller side, whose outgoing packets are lost.
"""

import asyncio

from benchmarks.hosts.api import build_argument_parser
from benchmarks.hosts.manifest import read_manifest
from benchmarks.hosts.recorder import Recorder

FAULT_KINDS = ("down", "paused", "cut_off", "disk_full", "clock_offset", "wipe")

if __name__ == "__main__":
    parser = build_argument_parser(__doc__)
    parser.add_argument("edge", choices=("begin", "end"))
    parser.add_argument("kind", choices=FAULT_KINDS)
    options = parser.parse_args()
    peers = [entry.index for entry in read_manifest(options.share_directory).peers]
    recorder = Recorder(options.history_directory, "mark")
    asyncio.run(recorder.mark_fault(options.edge, options.kind, peers))
