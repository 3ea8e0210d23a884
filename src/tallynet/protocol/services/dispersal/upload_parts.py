"""Receives the large vote of a thin voter in parts, since its upload takes seconds.

The delegate forwards the fragments of each part at once, so only the parity is left when the upload
ends. If that delegate is lost, the holders keep them. The voter then sends the next delegate other
fragments, and any `slice_count` of both kinds give the vote. It needs cluster version 8.

Until the delegate has verified the vote, at most half of its fragments are stored by one upload,
and those admit nothing. See journal/decisions/batched-large-votes.md.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from tallynet.protocol.chain.vote_slices import rebuild_slices
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import (
    Fragment,
    PartialVoteReply,
    PartialVoteRequest,
    UploadComplete,
    UploadPart,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.dispersal.fragment_sender import Dispersal
from tallynet.protocol.services.dispersal.vote_quota import VoteQuota
from tallynet.tally.codec import VectorCodec


@dataclass
class _PartialVote:
    dispersal: Dispersal  # the fragments that have not been uploaded are empty
    uploaded: dict[int, bytes] = field(default_factory=dict)  # by index
    fetched: dict[int, bytes] = field(default_factory=dict)  # the same
    delivered: dict[int, bytes] = field(default_factory=dict)  # queued for, or on, their holders
    is_requested: bool = False
    has_mismatch: bool = False  # a fetched fragment was corrupt, so only the uploaded ones count


class UploadAssembler:
    def __init__(
        self,
        environment: Environment,
        height: int,
        cell: Cell,
        codec: VectorCodec,
        quota: VoteQuota,
        disperser: Disperser,
        read_fragments: Callable[[tuple[int, VoteId]], dict[int, bytes]],
    ) -> None:
        self._outbox = environment.outbox
        self._height = height
        self._cell = cell
        self._read_fragments = read_fragments
        self._codec = codec
        self._quota = quota
        self._disperser = disperser
        self._votes: dict[tuple[int, VoteId], _PartialVote] = {}

    def handle_part(self, voter: int, part: UploadPart) -> None:
        cell, vote_id = self._cell, part.vote_id
        if part.slice_count != cell.slice_count or max(part.fragments) >= 2 * cell.slice_count:
            raise RemoteProtocolError(f"the part of an upload does not fit cell {cell.index}")
        if self._disperser.has_vote(voter, vote_id) or not all(
            self._quota.reserve_fragment(Fragment(voter, vote_id, *item))
            for item in part.fragments.items()
        ):
            return
        if (vote := self._votes.get((voter, vote_id))) is None:
            dispersal = Dispersal(voter, vote_id, [b""] * len(cell.holders))
            vote = self._votes[voter, vote_id] = _PartialVote(dispersal)
        if part.is_resumed and not vote.is_requested:
            vote.is_requested = True
            for holder in cell.rule.members - self._disperser.absent_holders:
                self._outbox.send_message(holder, PartialVoteRequest(self._height, voter, vote_id))
        added = {i: data for i, data in part.fragments.items() if i not in vote.uploaded}
        vote.uploaded |= added
        indices = [i for i in added if i < len(cell.holders) and i not in vote.delivered]
        for index in indices:
            vote.delivered[index] = vote.dispersal.fragments[index] = added[index]
        if indices:
            self._disperser.forward_fragments(vote.dispersal, indices)
        if added:
            self._complete_vote(vote)

    def handle_request(self, sender: int, request: PartialVoteRequest) -> None:
        key = (request.voter, request.vote_id)
        if fragments := self._read_fragments(key):
            self._outbox.send_message(sender, PartialVoteReply(self._height, *key, fragments))

    def handle_reply(self, sender: int, reply: PartialVoteReply) -> None:
        vote = self._votes.get((reply.voter, reply.vote_id))
        if vote is None or not vote.is_requested or vote.has_mismatch:
            return
        for index, data in reply.fragments.items():
            self._cell.check_fragment_index(index)
            if self._quota.reserve_fragment(Fragment(reply.voter, reply.vote_id, index, data)):
                vote.fetched[index] = data
                if self._cell.holders[index] == sender:
                    vote.delivered.setdefault(index, data)
        self._complete_vote(vote)

    def _complete_vote(self, vote: _PartialVote) -> None:
        dispersal, count = vote.dispersal, self._cell.slice_count
        is_uploaded = len(vote.uploaded) >= count
        fragments = vote.uploaded if is_uploaded else vote.fetched | vote.uploaded
        if len(fragments) < count:
            return
        if slices := rebuild_slices(self._codec, self._cell, fragments, dispersal.vote_id):
            if not is_uploaded:
                self._outbox.count_mark(Mark.UPLOAD_RESUMED)
                message = UploadComplete(self._height, dispersal.vote_id)
                self._outbox.send_message(dispersal.voter, message)
            del self._votes[dispersal.voter, dispersal.vote_id]
            self._disperser.complete_dispersal(dispersal, slices, vote.delivered)
        elif is_uploaded:
            self._outbox.count_mark(Mark.UPLOAD_REFUSED)
        else:
            vote.has_mismatch, vote.fetched = True, {}
