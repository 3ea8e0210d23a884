"""Run a whole network under random faults on this machine, then read every round back.

Its hosts must be loopback addresses other than 127.0.0.1. Run it as root, under `unshare --net`.
"""

import argparse
import asyncio

from benchmarks.hosts.load import build_load_parser
from benchmarks.hosts.random_faults import RandomFaults, prepare_namespace
from benchmarks.hosts.read_back import read_back
from benchmarks.hosts.supervisor import Supervisor

RECOVERY_SECONDS = 45  # of load after the last fault, in which each peer must get a vote counted
SETTLING_SECONDS = 15  # after the load, for the open round; above the network's straggler timeout


async def run_soak(options: argparse.Namespace) -> None:
    supervisor = Supervisor(options)
    async with supervisor.run_peers():
        async with supervisor.run_load():
            async with asyncio.timeout(options.timeout):
                await RandomFaults(supervisor).inject_faults(options.rounds, options.fault_gap)
            await asyncio.sleep(RECOVERY_SECONDS)
        await asyncio.sleep(SETTLING_SECONDS)
        await read_back(options.share_directory, options.history_directory)


if __name__ == "__main__":
    parser = build_load_parser(__doc__)
    add = parser.add_argument
    add("--rounds", type=int, default=300, help="faults end once this round is final")
    add("--fault-gap", type=float, default=6.0, help="mean seconds between the starts of faults")
    add("--timeout", type=float, default=3600.0, help="seconds for --rounds")
    arguments = parser.parse_args()
    prepare_namespace()
    asyncio.run(run_soak(arguments))
