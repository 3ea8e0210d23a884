"""The voters that have told this peer that they are ready for the announced task.

Those are its own application and, on a gateway, phones. Each poll collects them. A report that is
lost only delays the switch, since a voter repeats it with each vote and confirmation.
"""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.handover import TaskEvidence
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.protocol.services.task_files.store import TaskFileStore

_KEY = Key(Table.TASK_FILE, 0, b"ready")


class TaskReadiness:
    def __init__(
        self, environment: Environment, disk: Disk, history: History, store: TaskFileStore
    ) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._disk = disk
        self._history = history
        self._store = store
        row = disk.read_row(_KEY)
        self._file_digest, self._voters = (
            (b"", NO_PEERS) if row is None else decode_value(row, tuple[bytes, PeerSet])
        )
        self._added: set[int] = set()  # not in `_voters` yet, whose size grows with the fleet
        self._write_time = math.inf

    def add_voter(self, voter: int, file_digest: bytes | None) -> None:
        """Ignore a report of any other file than the announced one."""
        file = self._history.keyring.settings.announced_task
        if file is None or file_digest != file.file_digest:
            return
        if self._file_digest != file.file_digest:
            self._file_digest, self._voters, self._added = file.file_digest, NO_PEERS, set()
        if voter not in self._voters:
            self._added.add(voter)
            delay = self._timing.max_retry_delay_seconds
            self._write_time = min(self._write_time, self._clock.now + delay)
            self._clock.schedule_check(self._write_time)

    def build_evidence(self) -> TaskEvidence | None:
        """Return None unless a task is announced."""
        if (file := self._history.keyring.settings.announced_task) is None:
            return None
        holders = [] if self._store.get_size(file.file_digest) is None else [self._index]
        voters = self._merge_voters() if self._file_digest == file.file_digest else NO_PEERS
        return TaskEvidence(voters, PeerSet.from_indices(holders))

    def check_timeouts(self) -> None:
        if self._clock.check_deadline(self._write_time):
            self._write_time = math.inf
            self._disk.write_row(_KEY, encode_value((self._file_digest, self._merge_voters())))
            self._disk.request_sync()

    def _merge_voters(self) -> PeerSet:
        self._voters, self._added = self._voters | PeerSet.from_indices(self._added), set()
        return self._voters
