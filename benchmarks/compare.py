"""Run workloads on builds of tallynet and on the baselines, in turn, and print a table.

Each run is appended to the results file as one JSON line, so `benchmarks.plot` can print and draw
them later. A failed run of tallynet keeps its directory. The exit status is 1 if any run fails.
"""

import argparse
import itertools
import json
import subprocess
import sys
from pathlib import Path

from benchmarks.harness.figures import Summary
from benchmarks.harness.run import DEFAULT_EXECUTABLE
from benchmarks.results_table import format_table
from benchmarks.workloads import WORKLOADS

ROOT = Path(__file__).resolve().parents[1]
BASELINES = ("bare_server", "flower", "full_mesh", "hivemind_average")
# A server does not notice dropouts, so it runs the control of these workloads.
CONTROLS = {"live_fleet": "live_fleet_control"}


def run_system(system: str, workload: str, arguments: list[object]) -> Summary:
    name, _, executable = system.partition("=")
    if name in BASELINES:
        command = [ROOT / "benchmarks/baselines/run", name]
    else:
        command = [sys.executable, "-m", "benchmarks.harness.run"]
        arguments = [*arguments, "--tallynet", Path(executable or DEFAULT_EXECUTABLE).absolute()]
    process = subprocess.run(
        list(map(str, [*command, workload, *arguments])),
        stdout=subprocess.PIPE,
        text=True,
        cwd=ROOT,
    )
    *lines, last_line = process.stdout.splitlines() or [""]
    print(*lines, sep="\n", file=sys.stderr)
    return json.loads(last_line) if last_line.startswith("{") else {"passed": False, "rounds": []}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("results_file", type=Path)
    add("--workloads", nargs="+", choices=WORKLOADS, required=True, metavar="WORKLOAD")
    add(
        "--systems",
        nargs="+",
        default=["tallynet"],
        help=f"tallynet (this build; the default), NAME=EXECUTABLE, {', '.join(BASELINES)}",
    )
    add("--peers", type=int, nargs="+", default=[1_000])
    add("--seeds", type=int, nargs="+", default=[1, 2, 3], help="each is one run of every system")
    add("--set", nargs="+", default=[], metavar="NAME=VALUE", help="parameters of the workloads")
    add("--time-limit", type=float, default=300, help="seconds for each round")
    options = parser.parse_args()
    for system in options.systems:
        if system not in ("tallynet", *BASELINES) and not Path(system.partition("=")[2]).is_file():
            parser.error(f"--systems {system} is neither a known name nor NAME=EXECUTABLE")
    return options


def main() -> int:
    options, results = parse_arguments(), {}
    command = ["git", "describe", "--always", "--dirty"]
    commit = subprocess.run(command, capture_output=True, text=True, cwd=ROOT).stdout.strip()
    for peer_count, seed, workload, system in itertools.product(
        options.peers, options.seeds, options.workloads, options.systems
    ):
        if system in BASELINES:
            workload = CONTROLS.get(workload, workload)
        name = system.partition("=")[0]
        fields = {"system": name, "workload": workload, "peer_count": peer_count, "seed": seed}
        if (key := tuple(fields.values())) in results:
            continue
        print(*key, file=sys.stderr)
        arguments = ["--peers", peer_count, "--seed", seed, "--time-limit", options.time_limit]
        arguments += ["--set", *options.set] if options.set else []
        fields |= {"commit": commit} if system == "tallynet" else {}
        results[key] = fields | run_system(system, workload, arguments)
        with options.results_file.open("a") as file:
            print(json.dumps(results[key], separators=(",", ":")), file=file)
    print(format_table(results.values()))
    return int(not all(result["passed"] for result in results.values()))


if __name__ == "__main__":
    sys.exit(main())
