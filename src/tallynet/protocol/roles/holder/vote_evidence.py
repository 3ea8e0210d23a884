"""Tells a holder that carries a vote over what this peer stores of it from the aborted attempts."""

import math
from typing import NamedTuple

from tallynet.consensus.messages import Ballot
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import EvidenceReply, EvidenceRequest, VoteEvidence
from tallynet.protocol.records.cell_log import Admissions, CellState, VoteId
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.services.tallying.height_states import HeightStates


class _StoredAttempt(NamedTuple):
    status: AcceptorStatus
    log_version: tuple[Ballot, int]
    admissions: Admissions
    stored_ids: dict[int, list[VoteId]]  # by voter


class EvidenceReporter:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        epoch: Epoch,
        freshness: Freshness,
        height_states: HeightStates,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._disk = disk
        self._epoch = epoch
        self._freshness = freshness
        self._height_states = height_states
        # By height. Each voter of a cell causes a request, and only repair changes the answers.
        self._cache: dict[int, _StoredAttempt] = {}
        self._cache_expiry = -math.inf

    def handle_request(self, sender: int, request: EvidenceRequest) -> None:
        if self._clock.now >= self._cache_expiry:
            self._cache = {h: self._read_attempt(h) for h in self._epoch.aborted_heights}
            self._cache_expiry = self._clock.now + self._timing.max_retry_delay_seconds
        evidence = {
            height: VoteEvidence(
                stored.status,
                stored.log_version,
                stored.admissions.get(request.voter),
                stored.stored_ids.get(request.voter, []),
            )
            for height, stored in self._cache.items()
        }
        reply = EvidenceReply(self._epoch.height, request.voter, evidence)
        self._outbox.send_message(sender, reply)

    def _read_attempt(self, height: int) -> _StoredAttempt:
        log = read_acceptor_state(self._disk, height, CELL_LOG).log
        stored_ids = self._height_states.load_stored_ids(height)
        status = self._freshness.get_acceptor_status(height)
        return _StoredAttempt(status, log.version, CellState(log.entries).admissions, stored_ids)
