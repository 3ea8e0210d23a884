"""Finds out whether any server has a vector that an earlier process of a phone has sent.

A recovery can count any vector that holders have, and a gateway can still get a pending one
admitted. So a phone refuses neither; roles/voter/sent_vectors.py has the same rule for a peer.
"""

from collections.abc import Callable
from dataclasses import dataclass

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.gateway import PhoneVectorReply, PhoneVectorRequest
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.chain_poll import ChainPolls
from tallynet.protocol.roles.gateway.vote_id_index import VoteIdIndex
from tallynet.protocol.services.dispersal.vote_quota import MAX_VECTORS_PER_VOTER
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.voter_protocol.statements import NO_VOTE_ID, matches_vote_digest

MAX_WAITING_COUNT = 256


def answer_vector_request(
    environment: Environment,
    history: History,
    states: HeightStates,
    is_pending: Callable[[int, VoteId], bool],
    sender: int,
    request: PhoneVectorRequest,
) -> None:
    """`is_pending` takes the voter and the vote id.

    This peer must remember each denial, so it denies at most `MAX_VECTORS_PER_VOTER` of a phone in
    one round. It has erased the votes that are in a sum; the sender looks those up in the ledger.
    """
    vote = (request.voter, request.vote_id)
    state = states.get_state(history.height)
    has_vector = (
        is_pending(*vote)
        or any(states.has_vote(height, vote) for height in _list_heights(history))
        or (state is not None and state.reconstruction.has_dispersed_vote(*vote))
        or request.height != history.height  # the sender ignores the reply
        or not states.denials.add_denial(*vote, MAX_VECTORS_PER_VOTER)
    )
    reply = PhoneVectorReply(history.height, *vote, has_vector)
    states.denials.call_after_sync(lambda: environment.outbox.send_message(sender, reply))


def _list_heights(history: History) -> list[int]:
    """Return those whose votes a recovery can still use."""
    return sorted(history.epoch.ledger.needed_heights | {history.height})


@dataclass(slots=True)
class _Search:
    round_number: int
    poll_number: int
    deadline: float
    callbacks: list[Callable[[bool], None]]
    request: PendingRequest
    height: int = 0  # of the requests
    unanswered: PeerSet | None = None


class VectorSearches:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        polls: ChainPolls,
        vote_ids: VoteIdIndex,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._polls = polls
        self._vote_ids = vote_ids
        self._searches: dict[tuple[int, VoteId], _Search] = {}

    def search_vector(
        self, round_number: int, voter: int, vote_id: VoteId, callback: Callable[[bool], None]
    ) -> None:
        """Call `callback` once: with False if every source denies it while the round is open."""
        if len(self._searches) >= MAX_WAITING_COUNT:
            raise RefusalError("overloaded", f"{MAX_WAITING_COUNT} inquiries are in progress")
        if round_number != self._history.epoch.round_number:
            callback(True)
            return
        deadline = self._clock.now + self._timing.ping_timeout_seconds
        search = _Search(
            round_number, self._polls.next_number, deadline, [], PendingRequest(self._detector)
        )
        self._searches.setdefault((voter, vote_id), search).callbacks.append(callback)
        self._advance_search((voter, vote_id))

    def handle_reply(self, sender: int, reply: PhoneVectorReply) -> None:
        search = self._searches.get(key := (reply.voter, reply.vote_id))
        if search is not None and search.unanswered and reply.height == search.height:
            search.unanswered -= PeerSet.from_indices([sender])
            if reply.has_vector or not search.unanswered:
                self._finish_search(key, reply.has_vector)

    def check_timeouts(self) -> None:
        for key in list(self._searches):
            self._advance_search(key)

    def _advance_search(self, key: tuple[int, VoteId]) -> None:
        history, search, (voter, vote_id) = self._history, self._searches[key], key
        self._clock.schedule_tick()
        if search.round_number != history.epoch.round_number or self._clock.now >= search.deadline:
            self._finish_search(key, may_exist=True)
            return
        if not self._polls.demand_proof(search.poll_number):
            return
        if voter in history.epoch.ledger.voters:
            if (listed_id := self._vote_ids.fetch_vote_id(search.round_number, voter)) is None:
                return
            if listed_id == NO_VOTE_ID or matches_vote_digest(listed_id, vote_id):
                self._finish_search(key, may_exist=True)
                return
        if search.height != history.height:
            search.height, search.unanswered = history.height, self._find_sources(voter)
        timeout = self._timing.initial_hedge_timeout_seconds
        for peer in search.unanswered or ():
            if search.request.is_due(peer, (peer, history.height), timeout):
                self._outbox.send_message(peer, PhoneVectorRequest(history.height, *key))

    def _find_sources(self, voter: int) -> PeerSet:
        history, sources = self._history, self._history.keyring.listed_servers
        for height in _list_heights(history):
            if (cell := history.load_released_layout(height).get_cell(voter)) is not None:
                sources |= cell.rule.members
        return sources & history.epoch.registry.acceptors

    def _finish_search(self, key: tuple[int, VoteId], may_exist: bool) -> None:
        for callback in self._searches.pop(key).callbacks:
            callback(may_exist)
