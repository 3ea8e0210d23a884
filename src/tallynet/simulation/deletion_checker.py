"""Checks that no peer deletes a listed vote or sum before a decision names its stored replacement.

A lost disk is a fault and no deletion, so the checks hold under any number of them. Nor is it one
to rewrite a row without its corrupt fragments.
"""

from collections import defaultdict

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import (
    BLOB_HASH_BYTES,
    WHOLE,
    WHOLE_INDEX,
    rebuild_blob,
    split_share,
)
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.records.manifest import Manifest, decode_part
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.chain import Chain
from tallynet.simulation.ledger_checker import LedgerChecker
from tallynet.simulation.node import Hooks, Process
from tallynet.simulation.promises import PromiseChecker
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError

_MAX_KEEPER_COUNT = 32


class DeletionChecker:
    def __init__(
        self,
        hooks: Hooks,
        chain: Chain,
        ledgers: LedgerChecker,
        promises: PromiseChecker,
    ) -> None:
        self._chain = chain
        self._ledgers = ledgers
        self._promises = promises
        # By (round, blob hash), then by (peer, share indices): fsynced, and not deleted since.
        self._blobs: defaultdict[tuple[int, bytes], dict[tuple[int, bytes], bytes]] = defaultdict(
            dict
        )
        self._blob_hashes: dict[Sum, set[bytes]] = {}  # of the recorded sums
        hooks.on_write.append(self._check_batch)
        hooks.on_sync.append(self._record_blobs)
        ledgers.on_sum.append(self._check_sum)

    def _record_blobs(self, process: Process, batch: WriteBatch) -> None:
        for (table, round_number, name), row in batch.rows.items():
            if table is Table.BLOB:
                blob_hash, indices = name[:BLOB_HASH_BYTES], name[BLOB_HASH_BYTES:]
                self._blobs[round_number, blob_hash][process.index, indices] = row

    def _check_sum(self, stored: Sum, votes: Admissions) -> None:
        """The decision that records `stored` lets every peer delete `votes`."""
        if stored.round_number <= self._chain.last_expired_round:
            return
        settings = self._chain.settings.by_round[stored.round_number]
        self._blob_hashes[stored] = set()
        manifest = decode_value(self._read_blob(stored, stored.manifest_hash), Manifest)
        tallies = []
        for part in manifest.parts:
            blobs = [self._read_blob(stored, blob_hash) for blob_hash in part.blob_hashes]
            tallies.append(decode_part(part, blobs, manifest.voter_count, settings))
        self._promises.check_sum(stored.round_number, votes, tallies)

    def _read_blob(self, stored: Sum, blob_hash: bytes) -> bytes:
        self._blob_hashes[stored].add(blob_hash)
        shares, epoch = self._blobs[stored.round_number, blob_hash], self._chain.epoch
        deciding = self._chain.get_epoch(epoch.height - 1)
        servers = deciding.registry.servers - deciding.layout.leaving
        keepers = {peer for peer, _ in shares if peer in epoch.registry.servers}
        fragments: dict[int, bytes] = {}
        for (_, indices), row in shares.items():
            fragments |= split_share(row, indices)
        if sum(indices == WHOLE for _, indices in shares) == 1 < len(keepers):
            fragments.pop(WHOLE_INDEX, None)  # the writer's own copy must not hide a lack
        blob = rebuild_blob(blob_hash, fragments)
        if blob is None or 2 * len(keepers) <= min(_MAX_KEEPER_COUNT, len(servers)):
            detail = f"{stored} is recorded while only {keepers} of {servers} have one of its blobs"
            raise ViolationError("ledger_deletion", detail)
        return blob

    def _check_batch(self, process: Process, batch: WriteBatch) -> None:
        self._chain.observe_process(process)
        storage = process.node.storage
        for key in _list_deleted_keys(storage, batch, Table.BLOB):
            self._check_blob_deletion(process.index, key)
        for key in _list_deleted_keys(storage, batch, Table.FRAGMENT):
            for voter, vote_id, _, _ in decode_value(storage.read_row(key) or b"", list[Fragment]):
                self._check_vote_deletion(process.index, key.number, voter, vote_id)

    def _check_blob_deletion(self, peer: int, key: Key) -> None:
        blob_hash, stored = key.name[:BLOB_HASH_BYTES], self._ledgers.rounds[key.number].stored
        self._blobs[key.number, blob_hash].pop((peer, key.name[BLOB_HASH_BYTES:]), None)
        is_retained = key.number > self._chain.last_expired_round
        if is_retained and stored is not None and blob_hash in self._blob_hashes[stored]:
            raise ViolationError("ledger_deletion", f"peer {peer} deletes a blob of {stored}")

    def _check_vote_deletion(self, peer: int, height: int, voter: int, vote_id: VoteId) -> None:
        epoch = self._chain.get_epoch(height)
        if epoch.round_number <= self._chain.last_expired_round:
            return
        listed, cell = self._ledgers.rounds[epoch.round_number], epoch.layout.get_cell(voter)
        is_released = cell is not None and (height, cell.index) in listed.released_cells
        if (
            height == self._chain.epoch.height
            or (is_released and voter not in listed.votes)
            or any(b.height == height and b.votes.get(voter) == vote_id for b in listed.unsummed)
        ):
            detail = f"peer {peer} deletes the vote of peer {voter} at height {height}"
            raise ViolationError("ledger_deletion", f"{detail}, which no recorded sum has")


def _list_deleted_keys(storage: Storage, batch: WriteBatch, table: Table) -> list[Key]:
    """Leave out `batch.discards`, which concern the rows of another chain."""
    keys = {key for key in batch.deletions if key.table is table}
    for number, rows in storage.tables[table].items() if table in batch.truncations else ():
        if number < batch.truncations[table]:
            keys.update(Key(table, number, name) for name in rows)
    return [key for key in sorted(keys) if storage.read_row(key) is not None]
