"""Restores a holder's copy of a cell's log, which a restart may have replaced with an older one.

Without it, restoring the holders' disks in turn would erase a committed admission from all of
them. The holder reads the other holders' acceptor states, and applies the newest log and the
highest promise as an `Accept` and a `Prepare`. Their leaders have sent both, so to the consensus
protocol they are delayed requests.

The recovery ends once the answers must include a holder that remembers each commit. This holder is
not one of them, nor is another that has yet to recover from a lost disk.
"""

from tallynet.consensus.acceptor import AcceptorState
from tallynet.consensus.messages import NO_BALLOT, Accept, Prepare, Request
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import CellLogReply, CellLogRequest, CellRequest
from tallynet.protocol.messages.dispersal import AdmitRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions, CellState, check_entries
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state


def build_log_reply(
    disk: Disk, height: int, request: CellLogRequest, status: AcceptorStatus
) -> CellLogReply:
    state = read_acceptor_state(disk, request.subject_height, CELL_LOG)
    newer_log = state.log if state.log.version > request.known_version else None
    return CellLogReply(
        height, request.subject_height, request.nonce, state.promised, newer_log, status
    )


class LogRecovery:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        height: int,
        cell: Cell,
        status: AcceptorStatus,
    ) -> None:
        self._index = environment.identity.index
        self._outbox = environment.outbox
        self._nonce = environment.identity.nonce
        self._detector = detector
        self._disk = disk
        self._height = height
        self._cell = cell
        self._retries = detector.create_retries()
        self._responders = {self._index: status}
        self._newest_version = self._read_state().log.version
        self._highest_promise = NO_BALLOT
        self._admissions: Admissions | None = None

    def fetch_admissions(self) -> Admissions | None:
        """Return the admissions of the recovered log, or continue to recover it and return None."""
        if self._admissions is not None:
            return self._admissions
        log, holders = self._read_state().log, self._cell.holders
        pending = [h for h in holders if h not in self._responders and self._detector.watch_peer(h)]
        for holder in pending:
            if self._retries.should_transmit(holder, holder):
                request = CellLogRequest(self._height, self._height, self._nonce, log.version)
                self._outbox.send_message(holder, request)
        if self._covers_every_commit() and not pending and log.version >= self._newest_version:
            self._admissions = CellState(log.entries).admissions
            if self._highest_promise > self._read_state().promised:
                self._apply_request(Prepare(self._highest_promise, log.log_id))
        elif log.version < self._newest_version:
            # This holder has promised a later ballot, so only a leader can give it the log.
            leader = self._detector.select_peer(self._cell.iterate_leaders(self._height))
            if leader is not None and self._retries.should_transmit(None, leader):
                self._outbox.send_message(leader, AdmitRequest(self._height, vote_id=None))
        return self._admissions

    def handle_reply(self, sender: int, reply: CellLogReply) -> None:
        is_requested = (reply.subject_height, reply.nonce) == (self._height, self._nonce)
        if not is_requested or self._admissions is not None:
            return
        self._responders[sender] = reply.status
        self._highest_promise = max(self._highest_promise, reply.promised)
        if (log := reply.newer_log) is not None and log.version > self._newest_version:
            check_entries(log.entries, self._cell.voters)
            self._newest_version = log.version
            self._outbox.count_mark(Mark.CELL_LOG_RECOVERED)
            self._apply_request(Accept(log.ballot, 0, log.entries))

    def _covers_every_commit(self) -> bool:
        """Return whether all holders have answered, or one with its state from every majority."""
        statuses, rule = list(self._responders.values()), self._cell.rule
        restarted_count = statuses.count(AcceptorStatus.RESTARTED)
        intact_count = statuses.count(AcceptorStatus.FRESH)
        intact_count += max(0, restarted_count - rule.rollback_tolerance)
        return len(statuses) == len(rule.members) or 2 * intact_count >= len(rule.members)

    def _apply_request(self, request: Request) -> None:
        self._outbox.send_message(self._index, CellRequest(self._height, request))

    def _read_state(self) -> AcceptorState:
        return read_acceptor_state(self._disk, self._height, CELL_LOG)
