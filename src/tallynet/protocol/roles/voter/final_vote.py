"""Answers a client that submits a vote for a round that is already final."""

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.saved_vote import find_admitted_attempt, read_saved_vote
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.interface import Key, Table, VoteResult, VoteState
from tallynet.protocol.records.cell_log import get_vote_id, is_id_of_vote
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.protocol.services.tallying.height_states import HeightStates


def check_final_vote(
    voter: int,
    vote: Vote,
    decision: Decision,
    final: Final,
    disk: Disk,
    outbox: Outbox,
    states: HeightStates,
    freshness: Freshness,
) -> VoteResult:
    """Compare `vote` with the closed set: the disk may have lost the vector that counted."""
    aborted_heights = range(decision.height - decision.attempt + 1, decision.height)
    earlier_attempt = find_admitted_attempt(disk, aborted_heights, vote.digest)
    if not all(disk.is_synced(Table.ADMISSION, height) for height in aborted_heights):
        disk.call_after_sync(outbox.notify_progress)
        return VoteResult(VoteState.PENDING)
    # An acknowledgement stays true after an abort: the record lists its attempt as aborted.
    earlier = VoteResult(VoteState.ACKNOWLEDGED, earlier_attempt) if earlier_attempt else None
    if voter not in final.participants:
        return earlier or VoteResult(VoteState.ROUND_CLOSED)
    if (counted_id := disk.read_row(key := Key(Table.ADMISSION, decision.height))) is None:
        store = states.get_store(decision.height)
        cell = store.get_voter_cell(voter)
        is_fresh = freshness.get_acceptor_status(aborted_heights.start) is AcceptorStatus.FRESH
        if (closed_set := store.fetch_closed_set(cell)) is not None:
            counted_id = closed_set[voter]
        elif not store.has_search_ended(cell):
            return VoteResult(VoteState.PENDING, earlier_attempt)
        elif is_fresh and (saved := read_saved_vote(disk, decision.round_number)) is not None:
            counted_id = get_vote_id(saved.digest)  # this peer has sent no other vector
        else:
            return earlier or VoteResult(VoteState.UNKNOWN)
        disk.write_row(key, counted_id)
    if not disk.is_synced(Table.ADMISSION, decision.height):  # a crash would undo the answer
        disk.call_after_sync(outbox.notify_progress)
        return VoteResult(VoteState.PENDING, earlier_attempt)
    if is_id_of_vote(counted_id, vote.digest):
        return VoteResult(VoteState.ACKNOWLEDGED, decision.attempt)
    return earlier or VoteResult(VoteState.ALREADY_VOTED)
