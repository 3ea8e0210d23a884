"""What the peers have ever fsynced, whether or not it is still on their disks."""

from collections import defaultdict
from typing import Any

from tallynet.consensus.acceptor import AcceptorState
from tallynet.consensus.messages import NO_BALLOT, Ballot, Log
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Table, WriteBatch
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.records.cell_log import (
    Admissions,
    CellEntry,
    VoteId,
    compute_closed_set_checksum,
)
from tallynet.protocol.records.decision import decode_proposal
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.replication.acceptors import CELL_LOG, FLEET_LOG, read_acceptor_state
from tallynet.protocol.services.membership.removal_policy import collect_indices
from tallynet.simulation.chain import Chain
from tallynet.simulation.node import Hooks, Process

CORRUPT_FRAGMENT = b"\xff" * 3  # no slice has this mode

_VoteKey = tuple[int, VoteId]  # voter, vote id


class HeightLedger:
    def __init__(self) -> None:
        # By (log name, peer): the highest promised ballot and the highest log version.
        self.promises: dict[tuple[bytes, int], Ballot] = {}
        self.versions: dict[tuple[bytes, int], tuple[Ballot, int]] = {}
        # Who has accepted each decision (by hash), admission, and closed set (by cell, checksum).
        self.decision_acceptors: dict[bytes, set[int]] = defaultdict(set)
        self.removed_peers: dict[bytes, PeerSet] = {}  # by the hash of a decision
        self.admission_acceptors: dict[_VoteKey, set[int]] = defaultdict(set)
        self.close_acceptors: dict[tuple[int, int], set[int]] = defaultdict(set)
        # By cell: the closed log with the highest ballot. It equals the committed one, if any.
        self.closed_sets: dict[int, tuple[Ballot, Admissions]] = {}
        # The (peer, fragment index) of each vote's fragments, and these votes' ids by voter.
        self.fragments: dict[_VoteKey, set[tuple[int, int]]] = defaultdict(set)
        self.vote_ids: dict[int, set[VoteId]] = defaultdict(set)
        self.corrupt_fragments: set[tuple[_VoteKey, int]] = set()
        # Those that were sent, with their (destination, fragment index). The destination may
        # discard one between its receipt and the fsync.
        self.sent_corrupt_fragments: set[tuple[_VoteKey, tuple[int, int]]] = set()


class Ledger:
    def __init__(self, hooks: Hooks, chain: Chain) -> None:
        self.heights: defaultdict[int, HeightLedger] = defaultdict(HeightLedger)
        self._chain = chain
        hooks.on_sync.append(self._record_batch)

    def _record_batch(self, process: Process, batch: WriteBatch) -> None:
        for (table, height, name), row in batch.rows.items():
            if table is Table.ACCEPTOR and name in (CELL_LOG, FLEET_LOG):
                state = decode_value(row, AcceptorState)
                if any(decode_value(row, list[Any])[2:]):  # the row has only the end of the log
                    state = read_acceptor_state(Disk(process.node.storage), height, name)
                self._record_acceptor(process.index, height, name, state)
            elif table is Table.FRAGMENT:
                ledger = self.heights[height]
                for voter, vote_id, fragment_index, data in decode_value(row, list[Fragment]):
                    ledger.fragments[voter, vote_id].add((process.index, fragment_index))
                    ledger.vote_ids[voter].add(vote_id)
                    if data == CORRUPT_FRAGMENT:
                        ledger.corrupt_fragments.add(((voter, vote_id), fragment_index))

    def _record_acceptor(self, peer: int, height: int, name: bytes, state: AcceptorState) -> None:
        ledger, key = self.heights[height], (name, peer)
        ledger.promises[key] = max(state.promised, ledger.promises.get(key, NO_BALLOT))
        ledger.versions[key] = max(state.log.version, ledger.versions.get(key, (NO_BALLOT, 0)))
        if name == CELL_LOG:
            self._record_cell_log(peer, height, state.log)
        elif state.log.entries:
            decision = decode_proposal(state.log.entries[0]).decision
            ledger.decision_acceptors[decision_hash := decision.compute_hash()].add(peer)
            ledger.removed_peers[decision_hash] = collect_indices(decision.removals)

    def _record_cell_log(self, peer: int, height: int, log: Log) -> None:
        """Interpret the log as the design specifies, without the protocol's `CellState`."""
        ledger = self.heights[height]
        admissions: Admissions = {}
        for encoded_entry in log.entries:
            entry = decode_value(encoded_entry, CellEntry)
            admissions = entry.admissions | admissions
            if entry.is_close:
                cell = self._chain.get_epoch(height).layout.get_cell(peer)
                assert cell is not None
                checksum = compute_closed_set_checksum(admissions)
                ledger.close_acceptors[cell.index, checksum].add(peer)
                if log.ballot > ledger.closed_sets.get(cell.index, (NO_BALLOT,))[0]:
                    ledger.closed_sets[cell.index] = (log.ballot, admissions)
                break
        for vote in admissions.items():
            ledger.admission_acceptors[vote].add(peer)
