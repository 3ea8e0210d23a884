"""An operator who changes the settings and the task at random times, through any ready peer."""

import hashlib
from random import Random

from tallynet.protocol.records.settings_history import (
    ALLOWS_UNREACHABLE_OPTION,
    SettingChanges,
    build_settings_order,
)
from tallynet.simulation.node import Process
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.task_file_checker import TaskFileChecker

_SEQUENCE_STEP = 1_000  # `ListPublisher` takes the sequences in between
_MEAN_INTERVAL_SECONDS = 6.0
_CHECK_INTERVAL_SECONDS = 1.0
_RESTORE_INTERVAL_SECONDS = 30.0
_UPGRADED_FRACTION = 0.9  # of the processes
_VALUES: dict[str, list[float]] = {
    "minimum_label_votes": [1, 1, 2, 3, 0],  # 0 is out of range, so a `Final` refuses it
    "retained_round_count": [1, 2, 3, 100],
    "expire_after_rounds": [0, 1, 2, 10],
    "straggler_timeout_seconds": [3.0, 8.0, 30.0],
    "target_timeout_seconds": [0.0, 5.0],
    "quorum_percent": [60, 60, 67, 75, 100],
    "cohort_minimum_percent": [0, 30, 60],
}


def upload_task(
    process: Process, content: bytes, probe_count: int, class_count: int
) -> SettingChanges:
    """Give a server the file of a task, and return the changes that order it."""
    digest = hashlib.sha256(content)
    arguments = (digest.digest(), len(content), 0, content)
    process.add_event("upload", process.peer.requests.upload_task_part, *arguments)
    return {
        "probe_count": probe_count,
        "class_count": class_count,
        "averaged_probe_count": 0,
        "has_accuracy_probes": False,
        "task_digest": digest.hexdigest()[:8],
        "task_file_digest": digest.hexdigest(),
        "task_file_size": len(content),
    }


class SettingsOperator:
    """It skips the checks of the HTTP API, and loses an order whose peer stops."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._random = Random(f"orders {simulation.scenario.seed}")
        self._sequence = 0
        self._contents: dict[bytes, bytes] = {}  # of the uploaded files, by digest
        self._task_files = TaskFileChecker(simulation)
        self._next_restore_time = 0.0
        self._next_version = simulation.scenario.genesis.settings.cluster_version + 1
        self._values = _VALUES | {"cluster_version": [self._next_version]}

    def start_orders(self) -> None:
        if self._simulation.scenario.settings_order_count:
            self._simulation.hooks.on_start.append(self._select_release)
        delay = 0.0
        for _ in range(self._simulation.scenario.settings_order_count):
            delay += self._random.expovariate(1 / _MEAN_INTERVAL_SECONDS)
            self._simulation.scheduler.call_later(delay, self._submit_order)

    def _select_release(self, process: Process) -> None:
        """Only the report differs, so the others keep running after an upgrade."""
        if not process.phone:
            is_outdated = self._random.random() >= _UPGRADED_FRACTION
            process.peer.versions.newest_version = self._next_version - is_outdated

    def _restore_task_file(self) -> None:
        """Run `task restore` if lost disks had all copies of the announced file."""
        simulation = self._simulation
        simulation.scheduler.call_later(_CHECK_INTERVAL_SECONDS, self._restore_task_file)
        file = self._task_files.find_lost_file()
        if file is None or simulation.scheduler.now < self._next_restore_time:
            return
        processes = (
            p for p in simulation.list_processes() if simulation.chain.epoch.is_server(p.index)
        )
        if (process := next((p for p in processes if p.peer.is_ready), None)) is not None:
            self._next_restore_time = simulation.scheduler.now + _RESTORE_INTERVAL_SECONDS
            simulation.hooks.add_note(f"peer {process.index} gets the lost file {file}")
            content = self._contents[file.file_digest]
            upload_task(process, content, file.task.probe_count, file.task.class_count)

    def _submit_order(self) -> None:
        simulation, random = self._simulation, self._random
        processes = [p for p in simulation.list_processes() if not p.phone and p.peer.is_ready]
        if not processes:
            return
        names = random.sample(sorted(self._values), random.randint(1, 3))
        self._sequence += _SEQUENCE_STEP
        changes: SettingChanges = {name: random.choice(self._values[name]) for name in names}
        if "cluster_version" in changes and len(names) % 2:
            changes[ALLOWS_UNREACHABLE_OPTION] = True
        process = random.choice(processes)
        is_server = simulation.chain.epoch.is_server(process.index)
        if simulation.scenario.has_task_orders and is_server and random.random() < 0.7:
            content = random.randbytes(random.choice([1, 3_000, 70_000]))
            sizes = random.choice([1, 3, 12, 300]), random.choice([2, 5, 32_000])
            changes = upload_task(process, content, *sizes)
            if not self._contents:
                simulation.scheduler.call_later(_CHECK_INTERVAL_SECONDS, self._restore_task_file)
            self._contents[hashlib.sha256(content).digest()] = content
        order = simulation.sign_change(build_settings_order(changes, self._sequence))
        simulation.hooks.add_note(f"peer {process.index} gets order {order.sequence}: {changes}")
        process.add_event("order", process.peer.requests.submit_key_orders, [order])
