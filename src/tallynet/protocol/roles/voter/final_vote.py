"""Answers a client that submits a vote for a round that is already final."""

from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table, VoteResult, VoteState
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.protocol.services.tallying.height_states import HeightStates


def check_final_vote(
    voter: int, vote: Vote, decision: Decision, final: Final, disk: Disk, states: HeightStates
) -> VoteResult:
    """Compare `vote` with the closed set: the disk may have lost the vector that counted."""
    if voter not in final.participants:
        return VoteResult(VoteState.ROUND_CLOSED)
    if (counted_id := disk.read_row(key := Key(Table.ADMISSION, decision.height))) is None:
        store = states.get_store(decision.height)
        if (closed_set := store.fetch_closed_set(store.get_voter_cell(voter))) is None:
            return VoteResult(VoteState.PENDING)
        disk.write_row(key, counted_id := closed_set[voter])
        disk.request_sync()
    if counted_id == get_vote_id(vote.digest):
        return VoteResult(VoteState.ACKNOWLEDGED, decision.attempt)
    return VoteResult(VoteState.ALREADY_VOTED)
