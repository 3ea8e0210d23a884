"""Runs one server: measures it, injects the faults that fall on it, and reads its final rounds."""

import contextlib
import hashlib
import http.client
import io
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from benchmarks.harness.processes import COMMAND_PREFIX
from benchmarks.harness.workload import ABSTAIN
from benchmarks.voter_fleet.network import GATEWAY_PORT, PEER_PORT, Network
from benchmarks.voter_fleet.records import ServedRound, ServerRecord, write_record
from benchmarks.voter_fleet.schedule import (
    FIRST_STAGE,
    STOP_NAME,
    Fault,
    Plan,
    StageClock,
    compute_stage,
)
from benchmarks.voter_fleet.usage import measure_usage
from benchmarks.voter_fleet.votes import RowHasher
from tallynet.runtime.directory import load_peer_config

POLL_SECONDS, SAMPLE_SECONDS = 0.25, 0.5
SLOW_SAMPLE_STRIDE = 10  # PSS and the disk are sampled less often
# The victim is chosen this early, so that its successor is not killed too.
SELECTION_SECONDS = 3.0
RUNNING_SECONDS, STOPPED_SECONDS = 0.01, 0.03  # in turn, of a slow server
PAGE_ROW_COUNT = 500
READ_TIMEOUT_SECONDS = 300.0
_MARK = re.compile(r'^tallynet_marks_total{mark="(\w+)"} (\S+)', re.MULTILINE)


def get_server_path(directory: Path, index: int) -> Path:
    return directory / f"server-{index}"


def compute_row_labels(
    row_starts: np.ndarray, classes: np.ndarray, counts: np.ndarray, minimum: int
) -> np.ndarray:
    labels = np.full(len(row_starts) - 1, ABSTAIN, np.int32)
    for row in np.flatnonzero(np.diff(row_starts)):
        entries = slice(*row_starts[row : row + 2])
        if (count := counts[entries].max()) >= minimum:
            labels[row] = classes[entries][counts[entries] == count].min()
    return labels


class Supervisor:
    def __init__(
        self, plan: Plan, index: int, directory: Path, output: Path, cores: Sequence[int]
    ) -> None:
        self._plan, self._index, self._output, self._cores = plan, index, output, cores
        self._path = get_server_path(directory, index)
        self._config = load_peer_config(self._path)
        self._record = ServerRecord(plan=plan, index=index, core_count=len(cores))
        self._clock, self._status = StageClock(), {}
        self._process: subprocess.Popen | None = None
        self._cpu_seconds: dict[int, float] = {}  # by pid, also of ended processes
        self._event_loop_seconds: dict[int, float] = {}  # the same for their main threads
        self._stopped = threading.Event()

    def run_server(self) -> None:
        """Write the record once the load has ended, and serve the others until SIGTERM."""
        for number in (signal.SIGTERM, signal.SIGINT):
            # The interrupted thread may hold the event's lock.
            signal.signal(number, lambda *_: threading.Thread(target=self._stopped.set).start())
        targets = [(self._sample_usage, ()), (self._poll_status, ())]
        if self._index == 0 and self._plan.schedule.initial_registration == "import":
            network = Network(self._plan)
            targets.append((self._import_phones, (network, network.derive_initial_keys())))
        self._start_process()
        targets += [(self._inject_fault, item) for item in enumerate(self._plan.schedule.faults)]
        threading.excepthook = self._handle_exception
        threads = [threading.Thread(target=target, args=args) for target, args in targets]
        for thread in threads:
            thread.start()
        try:
            while not (self._has_load_ended() or self._stopped.wait(POLL_SECONDS)):
                pass
            time.sleep(2 * SAMPLE_SECONDS)
            self._record.peak_memory_bytes = self._record.peak_read_memory_bytes
            self._record.stage_times = dict(self._clock.start_times)
            self._read_rounds()
            write_record(self._output / f"server-{self._index}.record", self._record)
            print(f"server {self._index} has written its record", flush=True)
            # A signal that reaches another thread interrupts no wait of this one.
            while not self._stopped.wait(POLL_SECONDS):
                pass
        finally:
            self._stopped.set()
            for thread in threads:
                thread.join()
            self._kill_process()

    def _handle_exception(self, arguments: threading.ExceptHookArgs) -> None:
        traceback.print_exception(arguments.exc_value)
        self._record.errors.append(f"its supervisor has failed: {arguments.exc_value!r}")
        self._stopped.set()

    def _has_load_ended(self) -> bool:
        schedule, start_time = self._plan.schedule, self._clock.start_times.get(FIRST_STAGE, np.inf)
        is_late = (
            time.time() > start_time + schedule.timeout_seconds + schedule.visit_timeout_seconds
        )
        is_late |= (self._output / STOP_NAME).exists()
        return is_late or self._clock.stage >= compute_stage(schedule.round_count, False)

    def _start_process(self) -> None:
        command = [sys.executable, "-m", "tallynet", "peer", "run", self._path]
        with (self._output / f"server-{self._index}.log").open("ab") as log:
            self._process = subprocess.Popen(
                [*COMMAND_PREFIX, "taskset", "-c", ",".join(map(str, self._cores)), *command],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self._output / f"server-{self._index}.pid").write_text(f"{self._process.pid}\n")

    def _kill_process(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def _send_request(self, path: str, timeout_seconds: float) -> bytes:
        connection = http.client.HTTPConnection("127.0.0.1", self._config.api_port, timeout_seconds)
        with contextlib.closing(connection):
            headers = {"Authorization": f"Bearer {self._config.api_token}"}
            connection.request("GET", path, headers=headers)
            content = (response := connection.getresponse()).read()
        if response.status != http.HTTPStatus.OK:
            raise http.client.HTTPException(f"GET {path}: {response.status} {content[:200]!r}")
        return content

    def _poll_status(self) -> None:
        start_time = time.time()
        while not self._stopped.wait(POLL_SECONDS):
            if (process := self._process) and process.poll() is not None and self._process:
                self._record.errors.append(f"it has exited with status {process.returncode}")
                self._kill_process()
                if self._record.ready_seconds is None:
                    self._stopped.set()
                else:
                    self._start_process()
            with contextlib.suppress(OSError, http.client.HTTPException):
                self._status = status = json.loads(self._send_request("/v1/status", 5.0))
                if status["state"] == "ready":
                    now, is_decided = time.time(), status["unconfirmed_decision_count"] > 0
                    self._record.ready_seconds = self._record.ready_seconds or now - start_time
                    stage = compute_stage(status["last_final_round"], is_decided)
                    if self._clock.start_times or stage > FIRST_STAGE or self._has_seen_vote():
                        self._clock.observe_stage(stage, now)

    def _import_phones(self, network: Network, public_keys: list[bytes]) -> None:
        while self._record.ready_seconds is None:
            if self._stopped.wait(POLL_SECONDS):
                return
        start_time = time.time()
        network.import_phones(self._path, public_keys)
        self._record.import_seconds = seconds = time.time() - start_time
        print(f"server 0 has imported {len(public_keys)} phones in {seconds:.0f} s", flush=True)

    def _has_seen_vote(self) -> bool:
        """Round 1 is open from the start, so its voting stage begins with the load."""
        return b'/v1/vote",status="200"' in self._send_request("/metrics", 5.0)

    def _sample_usage(self) -> None:
        record = self._record
        while not self._stopped.wait(SAMPLE_SECONDS):
            is_slow_sample, sizes = len(record.samples) % SLOW_SAMPLE_STRIDE == 0, [0]
            with contextlib.suppress(psutil.Error, FileNotFoundError, ProcessLookupError):
                if (process := self._process) is not None:
                    root = psutil.Process(process.pid)
                    processes = [root, *root.children(recursive=True)]
                    self._cpu_seconds |= {p.pid: sum(p.cpu_times()[:2]) for p in processes}
                    threads = (t for t in root.threads() if t.id == root.pid)
                    self._event_loop_seconds |= {t.id: t.user_time + t.system_time for t in threads}
                    sizes.append(_read_peak_rss(root.pid))
                    if is_slow_sample:
                        children_pss = sum(p.memory_full_info().pss for p in processes[1:])
                        sizes.append(sizes[-1] + children_pss)
                        record.peak_disk_bytes = max(record.peak_disk_bytes, self._measure_disk())
            record.peak_read_memory_bytes = max(record.peak_read_memory_bytes, *sizes)
            record.samples.append((time.time(), sum(self._cpu_seconds.values()), max(sizes)))
            record.usage.append(measure_usage(sum(self._event_loop_seconds.values())))

    def _measure_disk(self) -> int:
        output = subprocess.run(["du", "-sB1", self._path], capture_output=True, check=False).stdout
        return int(output.split()[0])

    def _wait_for_event(self, fault: Fault, lead_seconds: float) -> bool:
        get_start_time = self._clock.get_start_time
        while time.time() < get_start_time(fault) - lead_seconds or self._lacks_votes(fault):
            if self._stopped.wait(0.02):
                return False
        return True

    def _lacks_votes(self, fault: Fault) -> bool:
        progress = self._status["progress"]
        is_below = progress["vote_count"] < fault.quorum_share * progress["quorum"]
        return is_below and self._clock.stage == fault.first_stage

    def _inject_fault(self, number: int, fault: Fault) -> None:
        if not self._wait_for_event(fault, SELECTION_SECONDS):
            return
        status, index, get_zone = self._status, self._index, self._plan.get_zone
        is_victim = {
            "kill_leader": (status["cell"], status["cell_leader"]) == (0, index),
            "kill_proposer": status["proposer"] == index,
            "external": index == 0,
            "cut_zone": fault.index == get_zone(index),
            "cut_leader_zone": get_zone(status["cell_leader"] or 0) == get_zone(index),
        }.get(fault.action, fault.index == index)
        if not (is_victim and self._wait_for_event(fault, 0)):
            return
        self._record.faults.append((number, time.time()))
        print(f"server {index}: {fault.action} for {fault.seconds} s", flush=True)
        if fault.action.startswith("cut_"):
            with self._cut_zone(f"voter_fleet_{index}_{number}"):
                self._stopped.wait(fault.seconds)
        elif fault.action == "slow_server":
            self._throttle_process(time.time() + fault.seconds)
        elif fault.action == "read_tally":
            self._read_tally(fault.round - 1, time.time() + fault.seconds)
        elif fault.action != "external":
            self._kill_process()
            if fault.action == "wipe_server":
                shutil.rmtree(self._path / "state")
            if not self._stopped.wait(fault.seconds):
                self._start_process()
                self._stopped.wait()  # the kernel kills the process when this thread ends

    def _throttle_process(self, end_time: float) -> None:
        while time.time() < end_time and not self._stopped.wait(RUNNING_SECONDS):
            if (process := self._process) is not None:
                os.killpg(process.pid, signal.SIGSTOP)
                time.sleep(STOPPED_SECONDS)
                os.killpg(process.pid, signal.SIGCONT)

    def _read_tally(self, round_number: int, end_time: float) -> None:
        probe_count, row_count = self._plan.task.probe_count, 0
        while time.time() < end_time and not self._stopped.is_set():
            start = row_count % probe_count
            stop = min(start + PAGE_ROW_COUNT, probe_count)
            self._read_resource(round_number, "/tally", f"&start={start}&stop={stop}")
            row_count += stop - start
        print(f"server {self._index} has read {row_count} rows", flush=True)

    @contextlib.contextmanager
    def _cut_zone(self, table: str):
        """Drop the packets of the fleet's ports between this server and all but its zone."""
        plan, addresses = self._plan, list(map(socket.gethostbyname, self._plan.hosts))
        zone = [
            a for i, a in enumerate(addresses) if plan.get_zone(i) == plan.get_zone(self._index)
        ]
        rules = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; "
            + "".join(
                f"ip {own} {addresses[self._index]} ip {other} != {{ {', '.join(zone)} }} "
                f"tcp {port} {{ {PEER_PORT}, {GATEWAY_PORT} }} drop; "
                for port in ("sport", "dport")
            )
            + "}; "
            for hook, own, other in (("input", "daddr", "saddr"), ("output", "saddr", "daddr"))
        )
        subprocess.run(["nft", f"table ip {table} {{ {rules} }}"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", "ip", table], check=True)

    def _read_rounds(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            matches = _MARK.findall(self._send_request("/metrics", READ_TIMEOUT_SECONDS).decode())
            self._record.marks = {name: int(float(count)) for name, count in matches}
        for number in range(1, self._clock.stage // 2):
            try:
                self._record.rounds[number] = self._read_round(number)
            except (OSError, http.client.HTTPException) as error:
                self._record.errors.append(f"round {number} is unreadable: {error}")

    def _read_resource(self, round_number: int, suffix: str, query: str = "") -> bytes:
        path = f"/v1/rounds/{round_number}{suffix}?timeout={READ_TIMEOUT_SECONDS}{query}"
        return self._send_request(path, 2 * READ_TIMEOUT_SECONDS)

    def _read_round(self, number: int) -> ServedRound:
        read_resource = partial(self._read_resource, number)
        plan, hasher, hashes, labels, entry_count = self._plan, RowHasher(self._plan), [], [], 0
        minimum = plan.schedule.build_settings().minimum_label_votes
        first, stop = (
            plan.task.probe_count * (self._index + i) // plan.server_count for i in (0, 1)
        )
        for start in range(first, stop, PAGE_ROW_COUNT):
            query = f"&start={start}&stop={min(start + PAGE_ROW_COUNT, stop)}"
            page = np.load(io.BytesIO(read_resource("/tally", query)))
            rows = page["indptr"], page["indices"], page["data"]
            hashes.append(hasher.hash_rows(*rows))
            labels.append(compute_row_labels(*rows, minimum))
            entry_count += len(rows[1])
        record = json.loads(read_resource(""))
        if len(set(record["participants"])) != len(record["participants"]):
            self._record.errors.append(f"round {number} lists a participant twice")
        return ServedRound(
            attempt=record["attempt"],
            aborted_attempts=record["aborted_attempts"],
            registered_count=record["registered_count"],
            decision_hash=record["decision_hash"],
            labels_digest=hashlib.sha256(read_resource("/labels")).hexdigest(),
            participant_bitmap=np.packbits(np.bincount(record["participants"])),
            row_hashes=np.concatenate(hashes),
            row_labels=np.concatenate(labels),
            entry_count=entry_count,
        )


def _read_peak_rss(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(1024 * int(line.split()[1]) for line in lines if line.startswith("VmHWM:"))
