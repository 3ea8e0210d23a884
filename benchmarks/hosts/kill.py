"""Send SIGKILL to a random share of this host's peers at a given time, and record it."""

import asyncio
import json
import os
import random
import signal
import subprocess
import time

from benchmarks.hosts.api import TALLYNET_COMMAND, build_argument_parser
from benchmarks.hosts.recorder import Recorder

if __name__ == "__main__":
    parser = build_argument_parser(__doc__)
    parser.add_argument("--time", type=float, required=True, help="Unix time")
    parser.add_argument("--percent", type=int, default=30, help="share of the peers")
    parser.add_argument("--seed", type=int, default=1, help="selects the peers")
    options = parser.parse_args()
    command = [*TALLYNET_COMMAND, "cluster", "status", "--json"]
    output = subprocess.run([*command, options.share_directory], stdout=subprocess.PIPE).stdout
    reports = json.loads(output)["peers"]
    pids = {report["index"]: report["pid"] for report in reports}
    generator = random.Random(f"{options.seed} {reports[0]['index']}")
    peers = generator.sample(sorted(pids), len(pids) * options.percent // 100)
    recorder = Recorder(options.history_directory, "mark")
    time.sleep(max(0, options.time - recorder.get_time()))
    for peer in peers:
        os.kill(pids[peer], signal.SIGKILL)
    asyncio.run(recorder.mark_fault("begin", "down", peers))
