"""Checks that only lost disks lose the file of the announced task, and that the status warns first.

A server without that file on its fsynced disk must report a `first_missing_round`. So once no
server reports one, the file survives the loss of all servers but one.
"""

import hashlib

from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError
from tallynet.voter_protocol.statements import TaskFile


def has_task_file(storage: Storage, file_digest: bytes) -> bool:
    """Return whether the disk's index lists the file, and its rows have that digest."""
    row = storage.read_row(Key(Table.TASK_FILE, 0))
    entries = {} if row is None else decode_value(row, dict[bytes, tuple[int, bool, int, bool]])
    _, _, row_count, _ = entries.get(file_digest, (0, False, 0, False))
    keys = (Key(Table.TASK_FILE, 1 + index, file_digest) for index in range(row_count))
    content = b"".join(storage.read_row(key) or b"" for key in keys)
    return hashlib.sha256(content).digest() == file_digest


class TaskFileChecker:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._file: TaskFile | None = None
        self._loss_counts: dict[int, int] = {}  # by server that has had `_file`: of its disks then

    def find_lost_file(self) -> TaskFile | None:
        """Return the announced file if no server's disk has it. Call it periodically."""
        chain, nodes = self._simulation.chain, self._simulation.nodes
        file, servers = chain.keyring.settings.announced_task, chain.epoch.registry.servers
        if file != self._file:
            self._file, self._loss_counts = file, {}
        if file is None:
            return None
        holders = {peer for peer in servers if has_task_file(nodes[peer].storage, file.file_digest)}
        self._loss_counts |= {peer: nodes[peer].disk_loss_count for peer in holders}
        for peer in sorted(set(servers) - holders):
            self._check_status(peer, file)
        if holders:
            return None
        for peer, loss_count in self._loss_counts.items():
            if nodes[peer].disk_loss_count == loss_count:
                detail = f"no server has {file}, which peer {peer} had on a disk that is not lost"
                raise ViolationError("task_file_loss", detail)
        return file

    def _check_status(self, server: int, file: TaskFile) -> None:
        process = self._simulation.nodes[server].process
        if (
            process is not None
            and process.peer.is_ready
            and process.peer.keyring.settings.announced_task == file
            and process.peer.requests.get_status().first_missing_round is None
        ):
            detail = f"peer {server} lacks {file}, and reports no first_missing_round"
            raise ViolationError("task_file_status", detail)
