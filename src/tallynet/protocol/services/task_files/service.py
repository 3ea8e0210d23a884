"""Brings the files of published tasks to every always-on peer.

The operator uploads a file to one server. From there it spreads along the relay tree, so no peer's
fan-in grows with the fleet: a server that has it offers it to its parent, and each other peer asks
its own parent. One random server in each pass covers what the tree does not reach.
See journal/decisions/task-changes.md.
"""

from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.transfer_gate import TransferGate
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.task_files import (
    TaskFileOffer,
    TaskFilePart,
    TaskFileRequest,
)
from tallynet.protocol.records.settings_history import SettingsHistory
from tallynet.protocol.services.task_files.download import Download
from tallynet.protocol.services.task_files.readiness import TaskReadiness
from tallynet.protocol.services.task_files.store import TaskFileStore
from tallynet.voter_protocol.statements import TaskFile

MAX_DENIED_COUNT = 256  # of the requests that get an offer once their file is here


class TaskFiles:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        history: History,
        gate: TransferGate,
        list_parents: Callable[[], list[int]],
        get_window_bytes: Callable[[], int],
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._random = random
        self._history = history
        self._gate = gate
        self._list_parents = list_parents
        self._get_window_bytes = get_window_bytes
        self.store = TaskFileStore(environment.clock, disk)
        self.readiness = TaskReadiness(environment, disk, history, self.store)
        self._downloads: dict[bytes, Download] = {}  # by file digest
        self._requested_files: set[TaskFile] = set()  # of earlier tasks, by this peer's client
        self._denied: deque[tuple[int, bytes]] = deque(maxlen=MAX_DENIED_COUNT)
        self._last_offer: tuple[int, int, bytes] | None = None  # the parent, its session, the file
        self._cleaned_settings: SettingsHistory | None = None
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            TaskFileRequest: self._handle_request,
            TaskFilePart: self._handle_part,
            TaskFileOffer: self._handle_offer,
        }

    def add_uploaded_part(self, file_digest: bytes, size: int, offset: int, data: bytes) -> None:
        self.store.add_part(file_digest, size, offset, data, is_uploaded=True)
        if not offset:
            self._cleaned_settings = None
            self._clock.schedule_check(self._clock.now)

    def request_file(self, file_digest: bytes) -> bool:
        """Fetch it for this peer's client. Return False if no past or announced task has it."""
        files = self._history.keyring.settings.list_task_files(includes_past=True)
        file = next((item for item in files if item.file_digest == file_digest), None)
        if file is not None and file not in self.list_needed_files():
            self._requested_files.add(file)
            self._clock.schedule_check(self._clock.now)
        return file is not None

    def list_needed_files(self) -> list[TaskFile]:
        """Only a server keeps those of earlier tasks."""
        settings, is_server = (
            self._history.keyring.settings,
            self._history.epoch.is_server(self._index),
        )
        files = settings.list_task_files(includes_past=is_server)
        return files + sorted(self._requested_files - set(files), key=lambda f: f.file_digest)

    def list_leaving_sources(self, file: TaskFile) -> list[int]:
        """Return the leaving servers that have not answered that they lack `file`."""
        download, epoch = self._downloads.get(file.file_digest), self._history.epoch
        deniers = NO_PEERS if download is None else download.deniers
        leaving = epoch.layout.leaving if epoch.is_server(self._index) else NO_PEERS
        return [peer for peer in leaving - deniers if peer != self._index]

    def restart_downloads(self) -> None:
        """Forget their pauses and denials. Each continues at its offset."""
        self._downloads = {}

    def check_timeouts(self, is_ready: bool) -> None:
        settings = self._history.keyring.settings
        if self.store.verify_files():
            self._outbox.notify_progress()
            self._handle_verification()
        if not (is_ready and (settings.task_orders or self._cleaned_settings is None)):
            return  # an old chain would delete the newer files
        if settings is not self._cleaned_settings:
            self._cleaned_settings = settings
            self._requested_files &= {download.file for download in self._downloads.values()}
            digests = [file.file_digest for file in self.list_needed_files()]
            self.store.delete_other_files(digests, self._timing.submission_lifetime_seconds)
        self._update_downloads(settings)
        self.readiness.check_timeouts()
        if (file := settings.announced_task) is not None:
            self._offer_to_parent(file.file_digest)

    def _update_downloads(self, settings: SettingsHistory) -> None:
        self._downloads = {
            file.file_digest: self._downloads.get(file.file_digest)
            or Download(self._environment, self._detector, file, self._select_sources)
            for file in self.list_needed_files()
            if self.store.get_size(file.file_digest) is None
        }
        urgent_files = [*settings.list_task_files(includes_past=False), *self._requested_files]
        timing = self._timing
        for file_digest, download in self._downloads.items():
            offset = self.store.get_offset(file_digest, download.file.file_size)
            is_urgent = download.file in urgent_files or self.list_leaving_sources(download.file)
            limit = timing.reminder_interval_seconds if is_urgent else timing.repair_delay_seconds
            is_due = offset < download.file.file_size and download.check_request(limit)
            if is_due and self._gate.check_gate():
                download.send_request(self._history.height, offset, self._get_window_bytes())

    def _select_sources(self, file: TaskFile) -> list[int]:
        """The removal of a server waits until the others have its files, or its denial."""
        servers = [peer for peer in self._history.epoch.registry.servers if peer != self._index]
        reachable = [peer for peer in servers if peer in self._history.epoch.layout.reachable]
        sample = self._random.sample(reachable or servers, min(1, len(servers)))
        leaving = self.list_leaving_sources(file)
        return list(dict.fromkeys([*self._list_parents()[:1], *sample, *leaving]))

    def _offer_to_parent(self, file_digest: bytes) -> None:
        is_source = self._history.epoch.is_server(self._index) and self.store.get_size(file_digest)
        for parent in self._list_parents()[:1] if is_source else ():
            offer = (parent, self._detector.get_session(parent), file_digest)
            if offer != self._last_offer:
                self._last_offer = offer
                self._outbox.send_message(parent, TaskFileOffer(self._history.height, file_digest))

    def _handle_verification(self) -> None:
        for file_digest, download in self._downloads.items():
            if not self.store.is_begun(file_digest):
                download.discard_sources()
        for peer, file_digest in list(self._denied):
            if self.store.get_size(file_digest) is not None:
                self._denied.remove((peer, file_digest))
                self._outbox.send_message(peer, TaskFileOffer(self._history.height, file_digest))

    def _handle_request(self, sender: int, request: TaskFileRequest) -> None:
        file_digest, max_bytes = request.file_digest, self._get_window_bytes()
        data = self.store.read_part(file_digest, request.offset, min(max_bytes, request.max_bytes))
        if data is None and (sender, file_digest) not in self._denied:
            self._denied.append((sender, file_digest))
        part = TaskFilePart(self._history.height, file_digest, request.offset, data or b"")
        self._outbox.send_message(sender, part)

    def _handle_part(self, sender: int, part: TaskFilePart) -> None:
        if (download := self._downloads.get(part.file_digest)) and download.is_awaited(sender):
            self.store.add_part(part.file_digest, download.file.file_size, part.offset, part.data)
            download.handle_reply(has_part=bool(part.data))
            self._disk.call_after_sync(lambda: self._clock.schedule_check(self._clock.now))

    def _handle_offer(self, sender: int, offer: TaskFileOffer) -> None:
        if (download := self._downloads.get(offer.file_digest)) is not None:
            download.add_source(sender)
            self._clock.schedule_check(self._clock.now)
