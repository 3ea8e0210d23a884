"""Measure the CPU times of `simulation/machine.py` on real processes.

Runs `large_fleet` on this machine with timers around the functions of each peer, and then the same
fleet in the simulator. No round time enters the result.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

ROUND_COUNT, ROUND_INTERVAL_SECONDS, START_UP_SECONDS = 4, 26, 45
_OUTPUT_VARIABLE = "TALLYNET_COSTS_FILE"
_RECORD_DELAY_SECONDS = 3  # from the labels, so that a record includes the garbage collection


class Timers:
    """Sums the CPU time and the number of calls by name."""

    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()

    def wrap_methods(self, name: str, owner: type, *method_names: str) -> None:
        for method_name in method_names:
            setattr(owner, method_name, self._wrap_function(name, getattr(owner, method_name)))

    def _wrap_function(self, name: str, function: Callable) -> Callable:
        count_name = f"{name} count"

        def call_function(*arguments: object) -> object:
            start_time, result = time.thread_time(), function(*arguments)
            self.totals[name] += time.thread_time() - start_time
            self.totals[count_name] += 1
            return result

        return call_function


def run_timed_peer() -> None:
    """Act as the `tallynet` command. A peer appends its totals to a file after each round."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from tallynet.cli.main import main
    from tallynet.protocol.client_requests import ClientRequests
    from tallynet.protocol.peer import Peer
    from tallynet.runtime.driver import Driver

    Peer.has_effects = lambda *_: True  # so that each wake-up is counted as a step
    timers = Timers()
    timers.wrap_methods("protocol", Peer, "handle_message", "handle_timeout", "handle_write_done")
    timers.wrap_methods("protocol", ClientRequests, "submit_vote", "read_labels")
    timers.wrap_methods("step", Peer, "collect_effects")
    timers.wrap_methods("collection", Driver, "_collect_garbage")
    collect_garbage = Driver._collect_garbage

    def write_totals(driver: Driver) -> None:
        counters = driver.transport.counters
        record = dict(timers.totals) | {
            "peer": driver.directory.config.member.index,
            "round": driver.peer.last_final_round,
            "loop": time.thread_time(),
            "commit": time.process_time() - time.thread_time(),
            "commit count": driver.commit_count,
            "handshake count": counters.handshakes,
            "frame count": counters.sent_frames + counters.received_frames,
        }
        with Path(os.environ[_OUTPUT_VARIABLE]).open("a") as file:
            file.write(json.dumps(record) + "\n")

    def end_round(driver: Driver) -> None:
        collect_garbage(driver)
        driver._loop.call_later(_RECORD_DELAY_SECONDS, write_totals, driver)

    Driver._collect_garbage = end_round
    main()


def run_real_fleet(peer_count: int, harness_options: list[str]) -> list[Counter[str]]:
    """Return what each peer has used in each round."""
    with tempfile.TemporaryDirectory() as directory:
        executable, output = Path(directory, "tallynet"), Path(directory, "costs.jsonl")
        executable.write_text(f'#!/bin/sh\nexec "{sys.executable}" "{__file__}" "$@"\n')
        executable.chmod(0o755)
        options = (
            f"large_fleet --peers {peer_count} --hosts 127.0.0.1 --host-index 0 --secret costs"
            f" --start-time {time.time() + START_UP_SECONDS} --round-interval"
            f" {ROUND_INTERVAL_SECONDS} --set round_count={ROUND_COUNT} last_dropout_round=0"
        )
        command = [sys.executable, "-m", "benchmarks.harness.run", *options.split()]
        command += ["--tallynet", str(executable), "--directory", f"{directory}/peers"]
        environment = os.environ | {_OUTPUT_VARIABLE: str(output)}
        subprocess.run([*command, *harness_options], env=environment, check=True)
        totals = defaultdict(dict)
        for record in map(json.loads, output.read_text().splitlines()):
            totals[record["peer"]][record["round"]] = Counter(record)
    return [
        rounds[number] - rounds[number - 1] + Counter(is_steady=number > 1)
        for rounds in totals.values()
        for number in rounds
        if number - 1 in rounds
    ]


def measure_simulated_steps(peer_count: int) -> list[float]:
    """Return the CPU time of the protocol's code in each step of the rounds after the first."""
    from click.testing import CliRunner

    from tallynet.cli import simulate_fleet
    from tallynet.simulation import machine

    steps, compute_seconds = [], machine.compute_step_seconds

    def record_step(protocol_seconds: float, *counts: int) -> float:
        steps.append(protocol_seconds)
        return compute_seconds(protocol_seconds, *counts)

    def end_round(report, _) -> None:
        if report.round_number == 1:
            steps.clear()

    machine.compute_step_seconds, simulate_fleet.format_report = record_step, end_round
    options = f"--workload large_fleet --peers {peer_count} --rounds {ROUND_COUNT}"
    CliRunner().invoke(simulate_fleet.simulate_fleet_command, options, catch_exceptions=False)
    return steps


def main() -> None:
    import numpy as np

    parser = argparse.ArgumentParser(description=__doc__, epilog="The harness gets other options.")
    parser.add_argument("--peers", type=int, default=200)
    arguments, harness_options = parser.parse_known_args()
    rows = run_real_fleet(arguments.peers, harness_options)
    commit_seconds, commit_count = (sum(r[key] for r in rows) for key in ("commit", "commit count"))
    print(f"COMMIT_SECONDS = {commit_seconds / commit_count:.6f}")
    # No function spans the rest of the event loop's time, so least squares divides it.
    names = ("step", "frame", "handshake")
    rest = [row["loop"] - row["protocol"] - row["step"] - row["collection"] for row in rows]
    counts = [[row[f"{name} count"] for name in names] for row in rows]
    for name, seconds in zip(names, np.linalg.lstsq(counts, rest)[0], strict=True):
        print(f"{name.upper()}_SECONDS = {seconds:.6f}")
    real_seconds = sum(row["protocol"] + row["step"] for row in rows if row["is_steady"])
    steps = np.array(measure_simulated_steps(arguments.peers))
    refill_seconds = ((real_seconds - steps.sum()) / np.sqrt(steps).sum()) ** 2
    print(f"CACHE_REFILL_SECONDS = {refill_seconds:.6f}")
    print(f"The protocol's code took {real_seconds / steps.sum():.1f} times its simulated time.")


if __name__ == "__main__":
    run_timed_peer() if _OUTPUT_VARIABLE in os.environ else main()
