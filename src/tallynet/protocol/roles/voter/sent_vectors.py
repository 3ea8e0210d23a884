"""Which vectors this peer may have sent in the open round. None of them may be refused.

A recovery can count any vector that holders have, even after another was admitted. A process that
started during the round cannot know from its disk what earlier ones have sent: the disk may be
lost, and an upload does not wait for the fsync. So it asks the holders before it refuses a vector.
"""

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.tallying import VoteIdsReply, VoteIdsRequest
from tallynet.protocol.records.cell_log import VoteId, is_id_of_vote
from tallynet.protocol.replication.freshness import Freshness


class SentVectors:
    def __init__(self, environment: Environment, history: History, freshness: Freshness) -> None:
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._history = history
        self._freshness = freshness
        self._round_number = 0  # of the next three fields
        self._digests: set[bytes] = set()  # sent, or not provably unsent
        self._stored_ids: dict[tuple[int, int], list[VoteId]] = {}  # by (height, holder)
        self._deadlines: dict[tuple[bytes, int], float] = {}  # by (digest, height of the requests)

    def record_upload(self, digest: bytes) -> None:
        self._advance_round()
        self._digests.add(digest)

    def check_sent(self, digest: bytes) -> bool | None:
        """Return None while holders are being asked. A silent holder may have the vector."""
        self._advance_round()
        stored_ids = (vote_id for ids in self._stored_ids.values() for vote_id in ids)
        if digest in self._digests or any(is_id_of_vote(item, digest) for item in stored_ids):
            return True
        if not (unanswered := self._list_sources() - self._stored_ids.keys()):
            return False
        if (key := (digest, self._history.height)) not in self._deadlines:
            self._deadlines[key] = self._clock.now + self._timing.ping_timeout_seconds
            for height, holder in sorted(unanswered):
                self._outbox.send_message(holder, VoteIdsRequest(self._history.height, height))
        if self._clock.now < self._deadlines[key]:
            return None
        self._digests.add(digest)
        return True

    def handle_reply(self, holder: int, reply: VoteIdsReply) -> None:
        self._advance_round()
        if (source := (reply.subject_height, holder)) in self._list_sources():
            self._stored_ids.setdefault(source, reply.vote_ids)
            self._outbox.notify_progress()

    def _list_sources(self) -> set[tuple[int, int]]:
        """Return each (height, holder) whose fragments of an earlier process can be recovered."""
        epoch, sources = self._history.epoch, set[tuple[int, int]]()
        for height in epoch.ledger.needed_heights | {epoch.height}:
            if self._freshness.get_acceptor_status(height) is not AcceptorStatus.FRESH:
                cell = self._history.load_released_layout(height).get_cell(self._index)
                holders = () if cell is None else cell.rule.members & epoch.registry.indices
                sources.update((height, holder) for holder in holders)
        return sources

    def _advance_round(self) -> None:
        if self._round_number != self._history.epoch.round_number:
            self._round_number = self._history.epoch.round_number
            self._digests, self._stored_ids, self._deadlines = set(), {}, {}
