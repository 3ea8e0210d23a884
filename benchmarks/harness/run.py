"""Run a workload on real peer processes, record the clients' history and check it.

By default all peers run on this machine, over emulated links; that needs root. With --hosts, this
command runs the peers of one machine, and `benchmarks.harness.check` checks the merged histories.
"""

import argparse
import asyncio
import contextlib
import os
import resource
import shutil
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from benchmarks.harness.check import print_results
from benchmarks.harness.client import open_client
from benchmarks.harness.cluster import Addresses, create_cluster, load_peers
from benchmarks.harness.driver import Driver, Schedule
from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace
from benchmarks.harness.figures import parse_parameter
from benchmarks.harness.history import Run, load_history
from benchmarks.harness.processes import Processes
from benchmarks.harness.recorder import Host, Recorder, save_host
from benchmarks.harness.sleeping.driver import FleetDriver
from benchmarks.harness.workload import PARTITION_ACTIONS, Workload
from benchmarks.workloads import WORKLOADS

DEFAULT_EXECUTABLE = str(Path(sys.executable).with_name("tallynet"))
# At -10, the clients' thread gets a quarter of a core that 30 runnable peers share with it.
CLIENT_NICENESS = -20

DriverFactory = Callable[..., Driver]


def build_parser() -> argparse.ArgumentParser:
    summaries = (f"  {name}: {f.__doc__.splitlines()[0]}" for name, f in WORKLOADS.items())
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="workloads:\n" + "\n".join(summaries).replace("%", "%%"),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("workload", choices=WORKLOADS, metavar="WORKLOAD")
    add("--peers", type=int, required=True, help="of all hosts")
    add("--seed", type=int, default=0)
    add("--rounds", type=int, help="default: the workload's")
    add("--set", type=parse_parameter, nargs="+", default=[], metavar="NAME=VALUE",
        help="parameters of the workload's function in benchmarks/workloads")  # fmt: skip
    add("--tallynet", default=DEFAULT_EXECUTABLE, help="the executable under test")
    add("--directory", type=Path, help="for the peers and their logs; default: a temporary one")
    add("--history-directory", type=Path, help="default: DIRECTORY/history")
    add("--time-limit", type=float, default=600, help="seconds for each round; default 600")
    add = parser.add_argument_group("separate machines").add_argument
    add("--hosts", nargs="+", default=[], help="peer i runs on host i modulo their number")
    add("--host-index", type=int, default=0, help="this machine's position in --hosts, from 0")
    add("--secret", help="derive the keys from this text, which must be the same on all hosts")
    add("--prepare", action="store_true",
        help="only create DIRECTORY; without --secret, copy it to every host")  # fmt: skip
    add("--start-time", type=float, default=0, help="the Unix time of round 1")
    add("--round-interval", type=float, default=0, help="seconds between the starts of rounds")
    add("--linger", type=float, default=60, help="seconds that the peers run on for other hosts")
    add("--durable", action="store_true", help="fsync each line of the history")
    add("--first-port", type=int, default=Addresses.first_port)
    add("--first-api-port", type=int, default=Addresses.first_api_port)
    return parser


def parse_arguments(arguments: Sequence[str] | None) -> tuple[argparse.Namespace, Host, Workload]:
    parser = build_parser()
    options = parser.parse_args(arguments)
    host_count = len(options.hosts) or 1
    if (executable := shutil.which(options.tallynet)) is None:
        parser.error(f"--tallynet {options.tallynet} is not an executable")
    options.tallynet = os.path.abspath(executable)
    if not 0 <= options.host_index < host_count <= options.peers:
        parser.error(f"expected 0 <= --host-index < {host_count} hosts <= --peers")
    if host_count > 1 and options.directory is None:
        parser.error("--hosts needs --directory")
    parameters = dict(options.set) | ({"round_count": options.rounds} if options.rounds else {})
    run = Run(options.workload, options.peers, options.seed, parameters, host_count)
    if not (options.hosts or options.prepare):
        enter_network_namespace()
    try:
        workload = run.load_workload()
    except ValueError as error:
        parser.error(str(error))
    if options.hosts and (workload.list_peers(*PARTITION_ACTIONS) or workload.fleet):
        parser.error(
            f"workload {run.workload} has partitions, which need the emulator, not --hosts"
        )
    return options, Host(run, options.host_index), workload


def prepare_cluster(options: argparse.Namespace, host: Host, workload: Workload) -> None:
    directory = options.directory / "cluster"
    hosts = [socket.gethostbyname(name) for name in options.hosts] if options.secret else None
    addresses = Addresses(hosts or options.hosts, options.first_port, options.first_api_port)
    if options.secret:
        from benchmarks.harness.derived_cluster import derive_cluster  # it imports tallynet

        derive_cluster(options.secret, directory, workload, addresses, host.list_peers())
    elif host.run.host_count > 1 and not options.prepare:
        sys.exit(f"{directory} does not exist; pass --secret, or copy the result of --prepare")
    else:
        create_cluster(options.tallynet, directory, workload, addresses)


def record_history(
    options: argparse.Namespace, host: Host, workload: Workload, create_driver: DriverFactory
) -> None:
    recorder = Recorder(options.history_directory, "driver", options.durable)
    save_host(options.history_directory, host)
    recorder.add_event("run", run=host.run)
    entries = load_peers(options.directory / "cluster", host.list_peers())
    schedule = Schedule(host, options.time_limit, options.start_time, options.round_interval)
    processes = Processes(
        options.tallynet, options.directory, entries, workload.learner_peers, recorder
    )

    async def run_driver(network: EmulatedNetwork | None) -> None:
        async with open_client(recorder, entries) as client:
            await create_driver(workload, schedule, processes, client, network).run_workload()

    with contextlib.ExitStack() as stack:
        network = None if options.hosts else stack.enter_context(EmulatedNetwork(workload.links))
        stack.callback(processes.kill_all)
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, 0, CLIENT_NICENESS)
        try:
            asyncio.run(run_driver(network))
        finally:
            recorder.compress_file()
        if host.run.host_count > 1:
            print("the history is complete", file=sys.stderr, flush=True)
            time.sleep(options.linger)


def main(arguments: Sequence[str] | None = None, create_driver: DriverFactory = Driver) -> int:
    """A benchmark with further measurements or faults passes its subclass of `Driver`."""
    options, host, workload = parse_arguments(arguments)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    is_temporary = options.directory is None
    options.directory = Path(options.directory or tempfile.mkdtemp(prefix="harness-")).resolve()
    options.directory.mkdir(parents=True, exist_ok=True)
    options.history_directory = Path(options.history_directory or options.directory / "history")
    if host.run.host_count == 1 and any(options.history_directory.glob("*.jsonl*")):
        sys.exit(f"{options.history_directory} has the history of an earlier run")
    print(f"directory: {options.directory}", file=sys.stderr)
    if not (options.directory / "cluster").exists():
        prepare_cluster(options, host, workload)
    if options.prepare:
        return 0
    record_history(options, host, workload, FleetDriver if workload.fleet else create_driver)
    if host.run.host_count > 1:
        return 0
    has_passed = print_results(load_history(options.history_directory))
    if has_passed and is_temporary:
        shutil.rmtree(options.directory)
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
