"""Restores servers and operator directories of any age, kills commands, and checks the phones.

A recovery decides rounds again, so the other checks, which follow one chain, cannot judge it. The
exit status is 1 if a rule is violated. It needs Linux, root and iproute2.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from benchmarks.fault_check.fleet import TALLYNET
from benchmarks.fault_check.volumes import enter_mount_namespace
from benchmarks.harness.emulator import enter_network_namespace

# The servers alone are a quorum, also after the import of one more phone, so any phone can sleep.
SERVERS, PHONES = range(5), range(5, 7)
PROBE_COUNT, CLASS_COUNT = 4, 1_000
COMMAND_TIMEOUT_SECONDS, MAX_KILL_DELAY_SECONDS = 400, 8
STEP_WEIGHTS = {
    "run_round": 4,
    "visit_gateways": 4,
    "back_up_servers": 2,
    "back_up_operator": 1,
    "publish_list": 1,
    "import_phone": 1,
    "recover_network": 3,
}
# What a visit may report instead of the servers' labels; see docs/disaster-recovery.md.
STOP_PATTERN = re.compile(r"contradicting results|the operator must")


class ViolationError(Exception):
    pass


class RecoveryRun:
    def __init__(self, directory: Path, seed: int) -> None:
        self.counts = Counter[str]()
        self._directory, self._random = directory, Random(seed)
        self._cluster = directory / "cluster"
        self._operator = directory / "operator"
        self._server_backups: list[Path] = []
        self._operator_backups: list[Path] = []

    def run_steps(self, step_count: int) -> None:
        self._create_network()
        try:
            self._require_command("cluster", "start", self._cluster, *self._select_servers())
            self.back_up_servers()
            self.back_up_operator()
            names, weights = list(STEP_WEIGHTS), list(STEP_WEIGHTS.values())
            for name in self._random.choices(names, weights, k=step_count):
                self.counts[name] += 1
                getattr(self, name)()
            self.run_round()
            for phone in PHONES:
                self._check_phone(phone)
        finally:
            self._run_command("cluster", "stop", self._cluster)

    def run_round(self) -> None:
        """Each run of a round has other labels."""
        round_number, path = self._read_status()["last_final_round"] + 1, self._directory / "v.npy"
        np.save(path, [self._random.randrange(CLASS_COUNT) for _ in range(PROBE_COUNT)])
        for server in SERVERS:
            self._require_command("round", "vote", self._get_path(server), round_number, path)
        for server in SERVERS:
            self._read_labels(round_number, server)

    def visit_gateways(self) -> None:
        self._check_phone(self._random.choice(PHONES), *self._random.choice([(), ("--backlog", 1)]))

    def back_up_servers(self) -> None:
        path = self._directory / f"servers-{len(self._server_backups)}"
        self._server_backups.append(path)
        for server in SERVERS:
            self._require_command("peer", "backup", self._get_path(server), path / str(server))

    def back_up_operator(self) -> None:
        path = self._directory / f"operator-{len(self._operator_backups)}"
        self._operator_backups.append(shutil.copytree(self._operator, path))

    def publish_list(self, *options: object) -> None:
        self._repeat_command("gateway", "publish", self._operator, self._get_path(0), *options)

    def import_phone(self) -> None:
        """It is always the same key, which must never get a second index."""
        keys = self._directory / "keys.txt"
        self._repeat_command("gateway", "import", self._operator, self._get_path(0), keys)
        if (count := self._read_status()["registered_count"]) != PHONES.stop + 1:
            raise ViolationError(f"registered_count is {count}; expected {PHONES.stop + 1}")

    def recover_network(self) -> None:
        """Up to two disks are empty. The operator's directory may be old, and lack its phones."""
        random, backup = self._random, self._random.choice(self._server_backups)
        self._require_command("cluster", "stop", self._cluster)
        empty_servers = random.sample(SERVERS[1:], random.randint(0, 2))
        for server in SERVERS:
            shutil.rmtree(state_path := self._get_path(server) / "state")
            if server not in empty_servers:
                shutil.copytree(backup / str(server) / "state", state_path)
        if random.random() < 0.5:
            self.counts["old_operator_directories"] += 1
            shutil.rmtree(self._operator)
            shutil.copytree(random.choice(self._operator_backups), self._operator)
            if random.random() < 0.5:
                (self._operator / "phones.sqlite").unlink(missing_ok=True)
        start = ("cluster", "start", self._cluster, "--no-wait", *self._select_servers())
        self._require_command(*start)
        arguments = ("cluster", "recover", self._operator, self._get_path(0))
        kill_delay = self._draw_kill_delay()
        for _ in range(10):  # the last final round can advance between two commands
            output = self._run_command(*arguments)[1]
            if match := re.search(r"add --after-round (\d+)", output):
                status, output = self._run_command(
                    *arguments, "--after-round", match[1], kill_delay=kill_delay
                )
                if status == 0:
                    return
                if status is not None and "add --after-round" not in output:
                    break
                kill_delay = None
        raise ViolationError(f"the recovery has failed: {output}")

    def _check_phone(self, phone: int, *options: object) -> None:
        """A visit ends with the servers' labels, or names a cause that the manual's remedy ends."""
        arguments = ("visit", self._get_path(phone), "--deadline", 60, *options)
        status, output = self._run_command(*arguments)
        if status and STOP_PATTERN.search(output):
            self.counts["stopped_visits"] += 1
            self.publish_list("--first-replaced-round", 1)
            status, output = self._run_command(*arguments)
        if status:
            raise ViolationError(f"the visit of phone {phone} has failed: {output}")
        paths = {int(p.stem): p for p in self._get_path(phone).glob("state/labels/*.npz")}
        if max(paths, default=0) != (expected := self._read_status()["last_final_round"]):
            raise ViolationError(f"phone {phone} has rounds {sorted(paths)}; expected {expected}")
        for round_number, path in paths.items():
            self.counts["compared_labels"] += 1
            with np.load(path) as archive:
                if not np.array_equal(archive["labels"], self._read_labels(round_number)):
                    raise ViolationError(f"phone {phone} has other labels of round {round_number}")

    def _create_network(self) -> None:
        rows = [f"127.0.0.1,{7000 + i},{7100 + i},{int(i in PHONES)}" for i in (*SERVERS, *PHONES)]
        roster = self._directory / "roster.csv"
        roster.write_text("\n".join(["host,port,api_port,intermittent", *rows]))
        self._require_command(
            *("cluster", "init", self._cluster, "--roster", roster, "--straggler-timeout", 0.5),
            *("--probes", PROBE_COUNT, "--classes", CLASS_COUNT),
        )
        shutil.copytree(self._cluster, self._operator, ignore=shutil.ignore_patterns("peers"))
        key = ec.generate_private_key(ec.SECP256R1()).public_key()
        encoding = serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        (self._directory / "keys.txt").write_text(key.public_bytes(*encoding).hex())

    def _select_servers(self) -> list[str]:
        return [f"--peer={server}" for server in SERVERS]

    def _get_path(self, peer: int) -> Path:
        return self._cluster / "peers" / f"{peer:04}"

    def _read_status(self) -> dict:
        output = self._require_command("cluster", "status", self._cluster, "--peer=0", "--json")
        return json.loads(output)["peers"][0]["status"]

    def _read_labels(self, round_number: int, server: int = 0) -> np.ndarray:
        path = self._directory / "labels.npy"
        self._require_command("round", "labels", self._get_path(server), round_number, path)
        return np.load(path)

    def _draw_kill_delay(self) -> float | None:
        delay = self._random.uniform(0.3, MAX_KILL_DELAY_SECONDS)
        return delay if self._random.random() < 0.6 else None

    def _repeat_command(self, *arguments: object) -> None:
        """The first run may be killed."""
        status, output = self._run_command(*arguments, kill_delay=self._draw_kill_delay())
        if status is None:
            self._require_command(*arguments)
        elif status:
            raise ViolationError(f"`{arguments[0]} {arguments[1]}` has failed: {output}")

    def _require_command(self, *arguments: object) -> str:
        status, output = self._run_command(*arguments)
        if status != 0:
            raise ViolationError(f"`{arguments[0]} {arguments[1]}` has failed: {output}")
        return output

    def _run_command(
        self, *arguments: object, kill_delay: float | None = None
    ) -> tuple[int | None, str]:
        """Record the command. Its status is None if it was killed."""
        command, timeout = list(map(str, arguments)), kill_delay or COMMAND_TIMEOUT_SECONDS
        try:
            result = subprocess.run(
                [*TALLYNET, *command], capture_output=True, text=True, timeout=timeout, check=False
            )
            status, output = result.returncode, " ".join((result.stdout + result.stderr).split())
        except subprocess.TimeoutExpired as error:
            if kill_delay is None:
                raise ViolationError(str(error)) from error
            self.counts["killed_commands"] += 1
            status, output = None, ""
        with (self._directory / "commands.jsonl").open("a") as file:
            print(json.dumps({"command": command, "status": status, "output": output}), file=file)
        return status, output


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve(), help="a new one")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=30)
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    enter_network_namespace()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    enter_mount_namespace()
    run, violation = RecoveryRun(options.directory, options.seed), None
    try:
        run.run_steps(options.steps)
    except ViolationError as error:
        violation = str(error)
    summary = {"seed": options.seed, "passed": violation is None, "violation": violation}
    print(json.dumps(summary | {"counts": dict(sorted(run.counts.items()))}))
    return int(violation is not None)


if __name__ == "__main__":
    sys.exit(main())
