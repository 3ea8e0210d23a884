"""Checks the design's invariants against every message and write, as they happen."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from tallynet.consensus.messages import NO_BALLOT, Reply
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Table, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.cell_log import CellReply
from tallynet.protocol.messages.dispersal import Admission, Receipts
from tallynet.protocol.messages.gateway import PhoneAdmissions
from tallynet.protocol.messages.relay import RelayReply
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.messages.tallying import ClosedSetReply
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.cell_log import (
    Admissions,
    VoteId,
    combine_vote_ids,
    compute_closed_set_checksum,
)
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision, Final
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.replication.acceptors import CELL_LOG, FLEET_LOG
from tallynet.simulation.chain import Chain
from tallynet.simulation.ledger import Ledger
from tallynet.simulation.node import Hooks, Process
from tallynet.simulation.violation import ViolationError


@dataclass
class _Start:
    """What was true when a peer's latest process started."""

    chain_height: int
    earlier_height: int  # the highest that the peer had reached before its disk was last in doubt
    ready_height: int | None = None  # the height at which the process became ready


class InvariantChecker:
    def __init__(self, hooks: Hooks, chain: Chain, ledger: Ledger) -> None:
        self._chain = chain
        self._ledger = ledger
        self._starts: dict[int, _Start] = {}
        self._earlier_heights: dict[int, int] = {}
        self._admissions: dict[int, Admissions] = {}  # by height: those announced as committed
        self._checksums: dict[tuple[int, int], int] = {}  # by (height, cell): of the closed set
        self._checks: dict[type, Callable[[Process, Any], None]] = {
            CellReply: self._check_cell_reply,
            CellReport: self._check_cell_report,
            ClosedSetReply: self._check_closed_set_reply,
            PhoneAdmissions: self._check_phone_admissions,
            Receipts: self._check_receipts,
            RelayReply: self._check_relay_reply,
        }
        hooks.on_start.append(self._record_start)
        hooks.on_stop.append(self._record_stop)
        hooks.on_progress.append(self._check_readiness)
        hooks.on_send.append(self._check_messages)
        hooks.on_write.append(self._check_batch)
        chain.on_decision.append(self._check_decision)

    def is_known_fresh(self, process: Process, height: int) -> bool:
        ready_height = self._starts[process.index].ready_height
        return ready_height is not None and ready_height < height

    def get_admitted_id(self, height: int, voter: int) -> VoteId | None:
        return self._admissions.get(height, {}).get(voter)

    def check_admission(self, height: int, voter: int, vote_id: VoteId) -> None:
        """Check a vote that a leader or the voter itself calls admitted."""
        admissions = self._admissions.setdefault(height, {})
        if admissions.get(voter) == vote_id:
            return
        subject = f"the vote of peer {voter} at height {height}"
        if admissions.setdefault(voter, vote_id) != vote_id:
            raise ViolationError("one_admission", f"{subject} is admitted with two vectors")
        cell, ledger = self._chain.get_epoch(height).layout.get_cell(voter), self._ledger.heights
        assert cell is not None
        holder_count = len(cell.holders)
        acceptors = ledger[height].admission_acceptors[voter, vote_id]
        if 2 * len(acceptors) <= holder_count:
            raise ViolationError("durability", f"{subject} is in the logs of {acceptors} only")
        fragment_indices = {
            fragment_index for _, fragment_index in ledger[height].fragments[voter, vote_id]
        }
        if len(fragment_indices) < holder_count - holder_count // 12:
            raise ViolationError(
                "durability", f"{subject} has the fragments {fragment_indices} only"
            )
        if (height, cell.index) in self._checksums:
            self._check_closed_set(height, cell.index)

    def _check_phone_admissions(self, _: Process, message: PhoneAdmissions) -> None:
        for voter, vote_id in message.admissions.items():
            self.check_admission(message.height, voter, vote_id)

    def _record_start(self, process: Process) -> None:
        earlier_height = self._earlier_heights.get(process.index, 0)
        if process.origin is DiskOrigin.CURRENT and process.index in self._starts:
            earlier_height = self._starts[process.index].earlier_height
        self._starts[process.index] = _Start(self._chain.epoch.height, earlier_height)

    def _record_stop(self, process: Process) -> None:
        self._earlier_heights[process.index] = self._chain.reached_heights[process.index]

    def _check_readiness(self, process: Process) -> None:
        start = self._starts[process.index]
        if start.ready_height is None and process.peer.is_ready:
            start.ready_height = self._chain.observe_process(process)
            if start.ready_height < start.chain_height:
                raise ViolationError(
                    "catch_up",
                    f"peer {process.index} is ready at height {start.ready_height};"
                    f" the network was at height {start.chain_height} when it started",
                )

    def _check_messages(self, process: Process, destination: int, frame: list[Message]) -> None:
        for message in frame:
            if (check := self._checks.get(type(message))) is not None:
                check(process, message)
            elif isinstance(message, Admission) and message.vote_id is not None:
                self.check_admission(message.height, destination, message.vote_id)

    def _check_batch(self, process: Process, batch: WriteBatch) -> None:
        for (table, height, name), row in batch.rows.items():
            if table is Table.CLOSED_SET:
                self._check_stored_set(height, int.from_bytes(name), decode_value(row, Admissions))
            elif table is Table.ADMISSION:  # a leader's `Admission` for itself is in no frame
                self.check_admission(height, process.index, row)

    def _check_cell_reply(self, process: Process, message: CellReply) -> None:
        self._check_reply_is_durable(message.height, CELL_LOG, message.reply)
        self._check_acceptor_status(process, message.height, message.reply)

    def _check_relay_reply(self, process: Process, message: RelayReply) -> None:
        layout = self._chain.get_epoch(message.height).layout
        message = message.convert_sets(Subset.from_subtree(layout, message.node).unpack_set)
        self._check_reply_is_durable(message.height, FLEET_LOG, message.reply)
        if layout.get_node(process.index) == message.node:
            self._check_acceptor_status(process, message.height, message.reply)

    def _check_reply_is_durable(self, height: int, log_name: bytes, reply: Reply) -> None:
        ledger = self._ledger.heights[height]
        for peer in reply.responders.members:
            if ledger.promises.get((log_name, peer), NO_BALLOT) < reply.ballot or (
                reply.length and ledger.versions[log_name, peer] < (reply.ballot, reply.length)
            ):
                detail = f"peer {peer} has not fsynced its part of {reply} at height {height}"
                raise ViolationError("durability", detail)

    def _check_acceptor_status(self, process: Process, height: int, reply: Reply) -> None:
        peer, responders = process.index, reply.responders
        if peer not in responders.members or peer in responders.wiped:
            return
        if height <= process.node.storage.lost_height:
            raise ViolationError("acceptor_status", f"peer {peer} is not wiped for height {height}")
        if peer not in responders.restarted and height <= self._starts[peer].earlier_height:
            detail = f"peer {peer} is fresh for height {height}, which an earlier process reached"
            raise ViolationError("acceptor_status", detail)

    def _check_receipts(self, process: Process, message: Receipts) -> None:
        ledger = self._ledger.heights[message.height]
        for index, voters, checksum in message.receipts:
            key = (process.index, index)
            synced_ids = [
                [item for item in ledger.vote_ids[voter] if key in ledger.fragments[voter, item]]
                + [
                    vote[1]
                    for vote, corrupt_key in ledger.sent_corrupt_fragments
                    if (vote[0], corrupt_key) == (voter, key)
                ]
                for voter in voters
            ]
            if checksum not in map(combine_vote_ids, itertools.product(*synced_ids)):
                detail = f"peer {process.index} has not fsynced fragment {index} of peers {voters}"
                raise ViolationError("durability", detail)

    def _check_cell_report(self, process: Process, report: CellReport) -> None:
        for cell_index, checksum in report.closed_set_checksums.items():
            self._check_checksum(report.height, cell_index, checksum)

    def _check_closed_set_reply(self, process: Process, reply: ClosedSetReply) -> None:
        if reply.closed_set is not None:
            self._check_stored_set(reply.subject_height, reply.cell_index, reply.closed_set)

    def _check_stored_set(self, height: int, cell_index: int, closed_set: Admissions) -> None:
        """The closed set of an expired round may lack the voters that have been removed."""
        if self._chain.get_epoch(height).round_number <= self._chain.last_expired_round:
            removed = self._chain.epoch.registry.removed
            _, committed = self._ledger.heights[height].closed_sets[cell_index]
            closed_set = {v: item for v, item in committed.items() if v in removed} | closed_set
        self._check_checksum(height, cell_index, compute_closed_set_checksum(closed_set))

    def _check_checksum(self, height: int, cell_index: int, checksum: int) -> None:
        """Check a closed set that a peer calls committed."""
        if self._checksums.get((height, cell_index)) == checksum:
            return
        subject = f"cell {cell_index} at height {height}"
        if self._checksums.setdefault((height, cell_index), checksum) != checksum:
            raise ViolationError("one_closed_set", f"{subject} has two closed sets")
        acceptors = self._ledger.heights[height].close_acceptors[cell_index, checksum]
        if 2 * len(acceptors) <= len(
            self._chain.get_epoch(height).layout.cells[cell_index].holders
        ):
            raise ViolationError(
                "durability", f"{subject} is closed in the logs of {acceptors} only"
            )
        self._check_closed_set(height, cell_index)

    def _check_closed_set(self, height: int, cell_index: int) -> None:
        _, closed_set = self._ledger.heights[height].closed_sets[cell_index]
        subject = f"cell {cell_index} at height {height}"
        checksum = compute_closed_set_checksum(closed_set)
        if self._checksums.setdefault((height, cell_index), checksum) != checksum:
            raise ViolationError("one_closed_set", f"a later ballot of {subject} has another set")
        voters = self._chain.get_epoch(height).layout.cells[cell_index].voters
        for voter, vote_id in self._admissions.get(height, {}).items():
            if voter in voters and closed_set.get(voter) != vote_id:
                detail = f"the closed set of {subject} lacks the admitted vote of peer {voter}"
                raise ViolationError("closed_set", detail)

    def _check_decision(self, decision: Decision) -> None:
        ledger = self._ledger.heights[decision.height]
        acceptors = ledger.decision_acceptors[decision.compute_hash()]
        if not self._chain.is_decision_quorum(PeerSet.from_indices(acceptors), decision.height):
            raise ViolationError("quorum", f"only the peers {acceptors} have fsynced {decision}")
        checksums: dict[int, int] = {}
        if isinstance(outcome := decision.outcome, Final):
            checksums = dict(enumerate(outcome.closed_set_checksums))
        elif isinstance(outcome, Abort | Checkpoint) and outcome.batch is not None:
            checksums = outcome.batch.closed_set_checksums
        for cell_index, checksum in checksums.items():
            self._check_checksum(decision.height, cell_index, checksum)
