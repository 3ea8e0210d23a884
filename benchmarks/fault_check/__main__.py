"""Run scenarios side by side, each with its own seed, and sum up what they have exercised.

The exit status is 1 if any run has failed. DIRECTORY keeps the history and the logs of each run,
and the peers' volumes of a failed one.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.fault_check.scenarios import SCENARIOS
from benchmarks.harness.processes import COMMAND_PREFIX

RECOVERIES = "recoveries"  # a module with its own checks
NAMES = (*SCENARIOS, RECOVERIES)


def run_scenario(name: str, seed: int, options: argparse.Namespace) -> dict:
    directory = options.directory / f"{seed}-{name}"
    module, arguments = "run", (name, directory, "--seed", seed, "--seconds", options.seconds)
    if name == RECOVERIES:
        module, arguments = name, (directory, "--seed", seed)
    command = *COMMAND_PREFIX, sys.executable, "-m", f"{__package__}.{module}", *map(str, arguments)
    with (log_path := directory.with_suffix(".log")).open("w") as log:
        subprocess.run(command, stdout=log, stderr=log, check=False)
    try:
        result = json.loads(log_path.read_text().splitlines()[-1])
    except (IndexError, ValueError):
        result = {"scenario": name, "seed": seed, "passed": False, "counts": {}}
    print(json.dumps(result), flush=True)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, metavar="DIRECTORY")
    add("--scenarios", nargs="+", choices=NAMES, default=NAMES, metavar="NAME",
        help=f"default: all of {', '.join(NAMES)}")  # fmt: skip
    add("--first-seed", type=int, default=1)
    add("--repeat", type=int, default=1, help="runs of each scenario")
    add("--seconds", type=float, default=240, help="of faults in each run")
    add("--jobs", type=int, default=4, help="runs at a time")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    runs = enumerate(options.scenarios * options.repeat, options.first_seed)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda run: run_scenario(run[1], run[0], options), runs))
    counts = sum((Counter(result["counts"]) for result in results), Counter())
    failed_seeds = [result["seed"] for result in results if not result["passed"]]
    print(json.dumps({"runs": len(results), "failed_seeds": failed_seeds, "counts": counts}))
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
