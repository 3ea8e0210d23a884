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
from tallynet.protocol.roles.gateway.chain_poll import ChainPolls
from tallynet.protocol.services.dispersal.vote_quota import MAX_VECTORS_PER_VOTER
from tallynet.protocol.services.tallying.height_states import HeightStates


def answer_vector_request(
    environment: Environment,
    history: History,
    states: HeightStates,
    is_pending: Callable[[int, VoteId], bool],
    sender: int,
    request: PhoneVectorRequest,
) -> None:
    """`is_pending` takes the voter and the vote id.

    A gateway's upload can still be in transit, so a denial binds this peer as a delegate.
    It must remember each, so it denies at most `MAX_VECTORS_PER_VOTER` of a phone at one height.
    """
    voter, vote_id = request.voter, request.vote_id
    stores = (states.get_store(height).fragment_store for height in _list_heights(history))
    state = states.get_state(history.height)
    has_vector = (
        is_pending(voter, vote_id)
        or any(vote_id in store.list_vote_ids(voter) for store in stores)
        or (state is not None and state.reconstruction.has_dispersed_vote(voter, vote_id))
    )
    current = states.get_store(history.height)
    if not (has_vector or (voter, vote_id) in current.denied_votes):
        has_vector = current.denial_counts[voter] >= MAX_VECTORS_PER_VOTER
        if not has_vector:
            current.denied_votes.add((voter, vote_id))
            current.denial_counts[voter] += 1
    reply = PhoneVectorReply(history.height, voter, vote_id, has_vector)
    environment.outbox.send_message(sender, reply)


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
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._polls = polls
        self._searches: dict[tuple[int, VoteId], _Search] = {}

    def search_vector(
        self, round_number: int, voter: int, vote_id: VoteId, callback: Callable[[bool], None]
    ) -> None:
        """Call `callback` once: with False if every source denies it while the round is open."""
        deadline = self._clock.now + self._timing.ping_timeout_seconds
        search = _Search(
            round_number, self._polls.next_number, deadline, [], PendingRequest(self._detector)
        )
        self._searches.setdefault((voter, vote_id), search).callbacks.append(callback)
        self.check_timeouts()

    def handle_reply(self, sender: int, reply: PhoneVectorReply) -> None:
        search = self._searches.get(key := (reply.voter, reply.vote_id))
        if search is not None and search.unanswered and reply.height == search.height:
            search.unanswered -= PeerSet.from_indices([sender])
            if reply.has_vector or not search.unanswered:
                self._finish_search(key, reply.has_vector)

    def check_timeouts(self) -> None:
        history = self._history
        for key, search in list(self._searches.items()):
            self._clock.schedule_tick()
            is_open = search.round_number == history.epoch.round_number
            if not is_open or self._clock.now >= search.deadline:
                self._finish_search(key, may_exist=True)
            elif self._polls.demand_proof(search.poll_number):
                if search.height != history.height:
                    search.height, search.unanswered = history.height, self._find_sources(key[0])
                for peer in search.unanswered or ():
                    if search.request.is_due(
                        peer, (peer, history.height), self._timing.initial_hedge_timeout_seconds
                    ):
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
