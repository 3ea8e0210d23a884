"""Measure real servers under a fleet of sleeping phones, and check every answer.

Without a command, it runs everything on this machine, in a private network namespace. On separate
machines, give the same plan options to `prepare` and `serve` on each server, and to `drive` on each
load machine; then `merge` their output directories.
"""

import argparse
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from multiprocessing.connection import wait
from pathlib import Path

from benchmarks.harness.processes import COMMAND_PREFIX
from benchmarks.voter_fleet.checks import Run
from benchmarks.voter_fleet.load import start_shards
from benchmarks.voter_fleet.network import Network
from benchmarks.voter_fleet.schedule import SCHEDULE_DIRECTORY, Plan, load_schedule
from benchmarks.voter_fleet.server import Supervisor, get_server_path
from benchmarks.voter_fleet.summary import format_timeline, summarize_run
from benchmarks.voter_fleet.usage import format_usage
from benchmarks.voter_fleet.votes import FleetVotes

NAMESPACE_VARIABLE = "VOTER_FLEET_NAMESPACE"
RECORD_TIMEOUT_SECONDS = 600.0


def build_parser() -> argparse.ArgumentParser:
    names = ", ".join(sorted(path.stem for path in SCHEDULE_DIRECTORY.glob("*.toml")))
    parser = argparse.ArgumentParser(prog="python -m benchmarks.voter_fleet", description=__doc__)
    add_option = parser.add_argument
    add_option("command", nargs="?", choices=["prepare", "serve", "drive", "merge"])
    add_option("--phones", type=int, default=40_000)
    add_option("--servers", type=int, default=7, help="on this machine")
    add_option("--hosts", type=lambda text: text.split(","), help="the servers' addresses: A,B,C")
    add_option("--seed", type=int, default=1)
    add_option("--schedule", default="peak", help=f"a TOML file, or one of: {names}")
    add_option("--set", action="append", default=[], metavar="NAME=VALUE", help="a line of TOML")
    add_option("--cores", type=int, help="of each server; default: 2, and all for `serve`")
    add_option("--processes", type=int, default=4, help="that drive phones, on each load machine")
    add_option("--index", type=int, default=0, help="of this server, or of this load machine")
    add_option("--load-machines", type=int, default=1)
    add_option("--directory", type=Path, help="for the servers' data; default: a temporary one")
    add_option("--output-directory", type=Path, help="for logs and records; default: --directory")
    return parser


def serve_server(plan: Plan, index: int, directory: Path, output: Path, cores: Sequence[int]):
    Supervisor(plan, index, directory, output, cores).run_server()


def drive_phones(
    network: Network, votes: FleetVotes, arguments: argparse.Namespace, supervisors: Sequence = ()
) -> bool:
    """Return whether every shard has written its record. Give up if a supervisor exits."""
    first, count = arguments.index * arguments.processes, arguments.processes
    processes = start_shards(
        network,
        votes,
        range(first, first + count),
        arguments.load_machines * count,
        arguments.output_directory,
    )
    for process in processes:
        wait([item.sentinel for item in (process, *supervisors)])
        process.join(1.0)
    return all(process.exitcode == 0 for process in processes)


def print_summary(run: Run, output: Path) -> bool:
    (output / "timeline.tsv").write_text(format_timeline(run))
    usage = format_usage((item.index, item.stage_times, item.usage) for item in run.servers)
    (output / "usage.tsv").write_text(usage)
    details, summary = summarize_run(run)
    for item in (*details, summary):
        print(json.dumps(item), flush=True)
    return summary["passed"]


def run_locally(plan: Plan, arguments: argparse.Namespace) -> bool:
    """The servers get the first of this process's cores, and the phones the rest, or share all."""
    directory, output, network = arguments.directory, arguments.output_directory, Network(plan)
    votes, cores, size = FleetVotes(plan), sorted(os.sched_getaffinity(0)), arguments.cores or 2
    if (server_core_count := plan.server_count * size) >= len(cores):
        print(f"the servers and the phones share {len(cores)} cores", flush=True)
    supervisors = []
    for index in range(plan.server_count):
        network.create_server_directory(index, get_server_path(directory, index))
        own_cores = sorted({cores[(index * size + i) % len(cores)] for i in range(size)})
        supervisors.append(
            multiprocessing.get_context("fork").Process(
                target=serve_server, args=(plan, index, directory, output, own_cores)
            )
        )
    os.sched_setaffinity(0, cores[server_core_count:] or cores)
    try:
        for supervisor in supervisors:
            supervisor.start()
        if drive_phones(network, votes, arguments, supervisors):
            deadline = time.monotonic() + RECORD_TIMEOUT_SECONDS
            while time.monotonic() < deadline and any(
                supervisor.is_alive() and not (output / f"server-{index}.record").exists()
                for index, supervisor in enumerate(supervisors)
            ):
                time.sleep(0.2)
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.join()
    os.sched_setaffinity(0, cores)
    return print_summary(Run.read_records(output, votes), output)


def run_in_namespace(arguments: argparse.Namespace) -> bool:
    """Keep the temporary directory of a failed run."""
    directory = arguments.directory or Path(tempfile.mkdtemp(prefix="voter-fleet-"))
    command = [sys.executable, "-m", __package__, *sys.argv[1:], "--directory", directory]
    isolation = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
    environment = os.environ | {NAMESPACE_VARIABLE: "1"}
    print(f"the servers' data and logs are in {directory}", flush=True)
    process = subprocess.run([*COMMAND_PREFIX, *isolation, *command], env=environment, check=False)
    if process.returncode == 0 and arguments.directory is None:
        shutil.rmtree(directory)
    return process.returncode == 0


def run_command(plan: Plan, arguments: argparse.Namespace) -> bool:
    index, directory, output = arguments.index, arguments.directory, arguments.output_directory
    if arguments.command == "prepare":
        Network(plan).create_server_directory(index, get_server_path(directory, index))
    elif arguments.command == "serve":
        cores = sorted(os.sched_getaffinity(0))[: arguments.cores]
        serve_server(plan, index, directory, output, cores)
    elif arguments.command == "drive":
        return drive_phones(Network(plan), FleetVotes(plan), arguments)
    elif arguments.command == "merge":
        return print_summary(Run.read_records(output), output)
    else:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return run_locally(plan, arguments)
    return True


def main() -> int:
    arguments = (parser := build_parser()).parse_args()
    arguments.output_directory = arguments.output_directory or arguments.directory
    if (arguments.command in ("prepare", "serve", "drive")) != bool(arguments.hosts):
        parser.error("--hosts is required by prepare, serve and drive, and valid only with them")
    if arguments.command in ("prepare", "serve") and arguments.directory is None:
        parser.error(f"{arguments.command} needs --directory")
    if arguments.command and arguments.output_directory is None:
        parser.error(f"{arguments.command} needs --output-directory")
    hosts = arguments.hosts or [f"127.0.1.{index + 1}" for index in range(arguments.servers)]
    try:
        schedule = load_schedule(arguments.schedule, arguments.set)
    except (OSError, ValueError) as error:
        parser.error(f"schedule {arguments.schedule}: {error}")
    if arguments.phones < (minimum := arguments.processes * arguments.load_machines):
        parser.error(f"--phones is {arguments.phones}; expected at least {minimum}")
    plan = Plan(phone_count=arguments.phones, hosts=hosts, seed=arguments.seed, schedule=schedule)
    if arguments.command is None and NAMESPACE_VARIABLE not in os.environ:
        return int(not run_in_namespace(arguments))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for path in filter(None, (arguments.directory, arguments.output_directory)):
        path.mkdir(parents=True, exist_ok=True)
    return int(not run_command(plan, arguments))


if __name__ == "__main__":
    sys.exit(main())
