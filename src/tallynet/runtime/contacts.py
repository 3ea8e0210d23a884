"""Keeps the servers that have joined in `contacts.json`, which outlives a deleted `state/`."""

from functools import partial

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.records.registry import Registry
from tallynet.runtime.directory import CONTACTS_NAME, PeerDirectory, read_contacts
from tallynet.runtime.documents import write_document
from tallynet.runtime.logs import log_warning
from tallynet.runtime.writer_thread import WriterThread


class ContactWriter:
    def __init__(self, directory: PeerDirectory) -> None:
        self._path = directory.path
        self._thread: WriterThread | None = None  # most processes never write
        known_members = (*directory.contacts, directory.config.member)
        self._initial_peers = PeerSet.from_indices(
            [*range(len(directory.genesis.members)), *(member.index for member in known_members)]
        )
        self._saved_peers = self._initial_peers

    def save_servers(self, registry: Registry) -> None:
        """Start a write if `registry` has a new server, or if the last write has failed."""
        servers = registry.servers
        if servers - self._saved_peers:
            self._saved_peers |= servers
            self._thread = self._thread or WriterThread()
            self._thread.submit_job(partial(self._write_contacts, registry), self._handle_result)

    def close(self) -> None:
        if self._thread is not None:
            self._thread.close()

    def _write_contacts(self, registry: Registry) -> None:
        """The file's other contacts stay, since `registry` may be older than they are."""
        members = {m.index: m for m in (*read_contacts(self._path), *registry.table.joins)}
        contacts = [
            m for m in members.values() if m.is_dialable and m.index not in registry.removed
        ]
        write_document(self._path / CONTACTS_NAME, contacts)

    def _handle_result(self, error: Exception | None) -> None:
        if error is not None:
            self._saved_peers = self._initial_peers
            log_warning("contacts_not_saved", reason=str(error))
