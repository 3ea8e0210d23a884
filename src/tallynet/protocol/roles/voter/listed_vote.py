"""Answers a repeated vote from the ledger: the disk may have lost the vector that counts."""

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.saved_vote import find_admitted_height, read_saved_vote
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table, VoteResult, VoteState
from tallynet.protocol.records.cell_log import get_vote_id, is_id_of_vote
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.voter.sent_vectors import SentVectors
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.versions import VERSION_8


class ListedVote:
    """This peer's vote in the ledger of any round."""

    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        states: HeightStates,
        freshness: Freshness,
    ) -> None:
        self._index = environment.identity.index
        self._outbox = environment.outbox
        self._disk = disk
        self._history = history
        self._states = states
        self._freshness = freshness
        self.sent_vectors = SentVectors(environment, history, freshness)

    def find_admitted_attempt(self, heights: range, digest: bytes) -> int:
        """Return the last attempt that admitted that vector at one of `heights`, or 0."""
        height = find_admitted_height(self._disk, heights, digest)
        return 0 if height is None else self._history.get_decision(height).attempt

    def check_final_vote(self, round_number: int, digest: bytes) -> VoteResult:
        decision, final = self._history.get_final(round_number)
        heights = self._history.list_aborted_heights(round_number, decision.height)
        earlier_attempt = self.find_admitted_attempt(heights, digest)
        if not all(self._disk.is_synced(Table.ADMISSION, height) for height in heights):
            self._disk.call_after_sync(self._outbox.notify_progress)
            return VoteResult(VoteState.PENDING)
        state = VoteState.ROUND_CLOSED
        if self._index in final.participants:
            state = self.compare_vote(round_number, digest)
            has_refused = self._disk.read_row(Key(Table.REFUSAL, round_number)) is not None
            is_new_refusal = state is VoteState.ALREADY_VOTED and not has_refused
            if is_new_refusal and self._may_have_lost_admission(heights):
                state = VoteState.UNKNOWN
        elif self.record_refusal(round_number) not in (None, digest):
            state = VoteState.ALREADY_VOTED  # as it was while the round was open
        elif any(self._disk.read_row(Key(Table.ADMISSION, height)) for height in heights):
            state = VoteState.ALREADY_VOTED
        elif self._may_have_lost_admission(heights):
            state = VoteState.UNKNOWN
        if state is VoteState.ACKNOWLEDGED:
            return VoteResult(state, decision.attempt)
        # An acknowledgement stays true after an abort: the record lists its attempt as aborted.
        if earlier_attempt and state is not VoteState.PENDING:
            state = VoteState.ACKNOWLEDGED
        return VoteResult(state, earlier_attempt)

    def _may_have_lost_admission(self, heights: range) -> bool:
        """No other peer keeps the admissions of an aborted attempt beyond its round."""
        get_status = self._freshness.get_acceptor_status
        height = next((h for h in reversed(heights) if get_status(h) is AcceptorStatus.WIPED), 0)
        return bool(height) and self._index in self._history.build_registry(height).members

    def record_refusal(self, round_number: int) -> bytes | None:
        """Return the digest of the saved vote, and keep it beyond the retention of that vote."""
        digest = self._disk.read_row(key := Key(Table.REFUSAL, round_number))
        if (saved := read_saved_vote(self._disk, round_number)) is None:
            return digest
        version = self._history.epoch.settings.cluster_version
        if digest != saved.digest and version >= VERSION_8:
            self._disk.write_row(key, saved.digest)
            self._disk.request_sync()
        return saved.digest

    def compare_vote(self, round_number: int, digest: bytes) -> VoteState:
        """The round must list this peer. Repeat the call while it returns `PENDING`."""
        disk, batch = self._disk, self._history.find_batch(round_number, self._index)
        assert batch is not None
        key = Key(Table.ADMISSION, batch.height)
        if (listed_id := batch.vote_ids.get(self._index) or disk.read_row(key)) is None:
            store = self._states.get_store(batch.height)
            cell = store.get_voter_cell(self._index)
            status = self._freshness.get_acceptor_status(store.epoch.round_height)
            if (closed_set := store.fetch_closed_set(cell)) is not None:
                listed_id = closed_set[self._index]
            elif not store.has_search_ended(cell):
                return VoteState.PENDING
            elif status is AcceptorStatus.FRESH and (saved := read_saved_vote(disk, round_number)):
                listed_id = get_vote_id(saved.digest)  # this peer has sent no other vector
            else:
                return VoteState.UNKNOWN
            disk.write_row(key, listed_id)
        if not disk.is_synced(Table.ADMISSION, batch.height):  # a crash would undo the answer
            disk.call_after_sync(self._outbox.notify_progress)
            return VoteState.PENDING
        is_listed = is_id_of_vote(listed_id, digest)
        return VoteState.ACKNOWLEDGED if is_listed else VoteState.ALREADY_VOTED
