"""Decides whether this peer leads a cell or proposes, and when it may start a ballot.

A role begins with its first candidate. A later one that is asked to lead runs a pre-vote
(pre_vote.py), and is *elected* if no rival claims the role. Once a quorum has promised its ballot,
it is the *incumbent*: it precedes all other candidates, also one that returns. Under partial links,
a peer that is *required* (role_requests.py) leads beside the incumbent, without replacing it.

Elections affect speed only; the ballots keep the logs safe.
See journal/decisions/stable-leaders.md.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from typing import Protocol

from msgspec.structs import replace

from tallynet.consensus.messages import NO_BALLOT, Ballot
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.election import (
    LeaderNotice,
    LeaderTransfer,
    PreVoteReply,
    PreVoteRequest,
    Priority,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.replication.ballots import Ballots
from tallynet.protocol.replication.pre_vote import ELECTOR_COUNT, PreVote
from tallynet.protocol.replication.role_requests import RoleRequests


class Role(Protocol):
    def get_priority(self) -> Priority:
        """Return `POLLING` or `PROPOSING` during such a phase, and otherwise `NONE`."""

    def estimate_rival_delay(self) -> float:
        """Return how long the answer of a running rival can wait behind its own data."""

    def list_followers(self) -> Iterable[int]:
        """Return the peers that are told when this one has become the incumbent."""

    def handle_rival_exit(self) -> None:
        """Repeat the state that another leader, which has now stepped down, may have replaced."""


class Election:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell | None,
        is_fresh: bool,
        get_role: Callable[[], Role],
    ) -> None:
        """Without `cell`, of the proposer. `is_fresh`: this process is older than the height."""
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._detector = detector
        self._epoch = epoch
        self._height = epoch.height
        self._cell = cell
        self._cell_index = None if cell is None else cell.index
        self._get_role = get_role
        self._requests = RoleRequests(environment, detector)
        self._is_server = epoch.is_server(self._index)
        # A process that is younger may have missed an election. Its first pre-vote shows that.
        self._is_informed = is_fresh or not self._is_server
        self._has_grant = is_fresh and self._is_first  # for one ballot
        self._is_leading = self._is_required = self._is_elected = False
        # Whether it has had a request, or a pre-vote has found no other leader.
        self._is_needed = self._is_first or not self._is_server
        self._has_request = False  # since the last pre-vote began
        self._is_resigning = False
        self._successor: int | None = None  # it has been sent a `LeaderTransfer`
        self._pre_vote: PreVote | None = None
        self._pre_vote_time = -math.inf  # the earliest for the next one
        self._wait_time = math.inf  # since when this peer's pre-votes fail
        self._forwarded: dict[int, PreVote] = {}  # by candidate
        self._highest_ballot = NO_BALLOT
        self._had_ballot = False
        self._has_electors = True  # whether a majority of them has answered the last pre-vote
        self._blocked_time = math.inf  # since when this peer finds no quorum
        self._return_time = -math.inf  # when such a period last ended
        self._granted_peer: int | None = None
        self._suspected = NO_PEERS  # at this leader's last check
        self._redirected_peers: set[int] = set()
        self._refusal_time = math.inf  # when the present ballot first delayed a required rival

    @property
    def is_backup(self) -> bool:
        """Whether this peer reaches an earlier candidate, and so leads only while it is asked."""
        return not (self._is_elected or self._requests.is_first_reachable)

    @property
    def is_elected(self) -> bool:
        """Whether this peer has won the role, and has yet to complete phase 1."""
        return self._is_elected

    @property
    def needs_backoff(self) -> bool:
        """A leader that reaches its electors needs none: its pre-vote waits for a rival."""
        return not (self._is_first and self._has_electors)

    @property
    def _incumbent(self) -> Ballot:
        return self._incumbents.get_ballot(self._height, self._cell_index)

    @property
    def _is_first(self) -> bool:
        return next(self.iterate_candidates()) == self._index

    @cached_property
    def _electors(self) -> list[int]:
        servers = filter(self._epoch.is_server, self._iterate_planned_candidates())
        return list(dict.fromkeys(itertools.islice(servers, 2 * ELECTOR_COUNT)))[:ELECTOR_COUNT]

    def iterate_candidates(self) -> Iterator[int]:
        candidates = self._iterate_planned_candidates()
        return self._incumbents.order_candidates(self._height, self._cell_index, candidates)

    def redirect_peer(self, peer: int) -> bool:
        """Name the incumbent to `peer`, if that is another one. Return whether this is news."""
        if self._incumbent == NO_BALLOT or self._index in (self._incumbent.peer, peer):
            return False
        self._send_notice(peer)
        is_new = peer not in self._redirected_peers
        self._redirected_peers.add(peer)
        return is_new

    def add_request(self, sender: int) -> None:
        """Record a message that asks this peer to lead."""
        if self.redirect_peer(sender) and self._incumbent.peer not in self._detector.suspected:
            return
        self._requests.add_request(self.iterate_candidates())
        self._is_needed = True
        if not (self._is_leading or self._has_request):
            self._has_request = True
            self._clock.schedule_check(self._pre_vote_time)

    def record_own_request(self) -> None:
        """Lead while this peer misses all earlier candidates, even if electors reach one."""
        self._is_needed = True

    def challenge_leader(self) -> None:
        """This peer misses all earlier candidates. Unlike a request, that makes it no backup."""
        self._detector.ping_predecessors(self.iterate_candidates())
        self._has_request = True

    def should_lead(self) -> bool:
        """Call it on each check while the role has work."""
        if self._detector.heal_time > self._blocked_time:  # a rival may preempt it before a quorum
            self.handle_present_quorum()
        is_next = self._requests.should_lead(self.iterate_candidates())
        self._is_required = is_next and self._is_needed
        is_proposing = self._is_leading and self._get_role().get_priority() is Priority.PROPOSING
        self._is_leading = not self._is_resigning and (
            self._is_elected or is_proposing or (self._is_required and self._is_informed)
        )
        if self._is_leading:
            self._has_request = False
            self._notify_returned_followers()
        elif self._has_request or is_next:
            self._start_pre_vote(Priority.CANDIDATE)
        return self._is_leading

    def request_ballot(
        self, ballots: Ballots, promised: Ballot, has_result: bool = False
    ) -> Ballot | None:
        """Return a new ballot if one may start now. Otherwise a pre-vote asks for that."""
        if self._has_grant or not self._is_server:  # no acceptor answers an outbound-only peer
            self._has_grant, self._refusal_time, self._wait_time = False, math.inf, math.inf
            self._highest_ballot = ballots.create_ballot(max(promised, self._highest_ballot))
            self._had_ballot = True
            return self._highest_ballot
        priority = Priority.RESULT if has_result else Priority.REQUIRED
        # A backup's suspicion may be stale, so it overrides a leader only at the second try.
        may_override = self._is_required and (self._is_first or self._wait_time < math.inf)
        self._start_pre_vote(priority if may_override else Priority.CANDIDATE)
        return None

    def handle_quorum(self, ballot: Ballot) -> None:
        """A quorum has promised this peer's `ballot`."""
        self.handle_present_quorum()
        peers = self._electors  # a deposed one may have returned
        if self._is_elected and not self._is_first and ballot > self._incumbent:
            self._outbox.count_mark(Mark.LEADER_ELECTED)
            self._incumbents.add_ballot(self._height, self._cell_index, ballot)
            peers = [*peers, *self._get_role().list_followers()]
        self._is_elected = False
        if self._incumbent != NO_BALLOT and self._is_first:
            for peer in dict.fromkeys(peers):
                if peer != self._index:
                    self._send_notice(peer)

    def handle_missing_quorum(self) -> None:
        self._is_elected = False
        self._blocked_time = min(self._blocked_time, self._clock.now)

    def handle_present_quorum(self) -> None:
        """End the duel that follows a partition, during which every backup has been asked."""
        if self._clock.now >= self._blocked_time + self._timing.ping_interval_seconds:
            self._requests.restart_delay()
            self._return_time = self._clock.now
        self._blocked_time = math.inf

    def resign_role(self) -> bool:
        """Ask the next candidate to lead. Repeat the call while it returns True."""
        if not self._is_resigning and self._get_role().get_priority() is Priority.PROPOSING:
            return True  # a successor would send the labels again
        servers = filter(self._epoch.is_server, self.iterate_candidates())
        peers = (peer for peer in servers if peer not in self._detector.suspected)
        has_role = next(peers, None) == self._index
        successor = next((peer for peer in peers if peer != self._index), None)
        self._is_resigning, self._is_elected, self._has_grant = True, False, False
        if not has_role or successor is None:
            return False
        if successor != self._successor:
            self._successor = successor
            self._outbox.send_message(successor, LeaderTransfer(self._height, self._cell_index))
        return True

    def handle_transfer(self) -> None:
        self._pre_vote_time = -math.inf
        self._start_pre_vote(Priority.CANDIDATE)

    def handle_notice(self, ballot: Ballot) -> None:
        if ballot.peer == self._index and ballot == self._incumbent:
            self._get_role().handle_rival_exit()
        self._follow_incumbent(ballot)

    def handle_request(self, sender: int, request: PreVoteRequest) -> None:
        self._follow_incumbent(request.incumbent)
        priority = self._compute_priority(request)
        if request.is_forwarded:
            self._send_reply(sender, request, priority)
            return
        rivals = {next(self.iterate_candidates()), self._granted_peer} - {self._index, sender}
        peers = sorted(peer for peer in rivals if peer is not None)
        self._forwarded[sender] = PreVote(
            self._environment,
            self._detector,
            replace(request, candidate=sender, is_forwarded=True),
            peers if priority < request.priority else [],
            priority,
            self._get_role().estimate_rival_delay(),
        )
        self.check_timeouts()

    def handle_reply(self, sender: int, reply: PreVoteReply) -> None:
        self._follow_incumbent(reply.incumbent)
        self._highest_ballot = max(self._highest_ballot, reply.highest_ballot)
        pre_vote = self._forwarded.get(reply.candidate) if reply.is_forwarded else self._pre_vote
        if pre_vote is not None:
            pre_vote.handle_reply(sender, reply.priority)
            self.check_timeouts()

    def check_timeouts(self) -> None:
        """Call it before the role's own check."""
        for candidate, pre_vote in list(self._forwarded.items()):
            if (priority := pre_vote.check_outcome()) is not None:
                del self._forwarded[candidate]
                if priority < pre_vote.request.priority:
                    self._granted_peer = candidate
                request = replace(pre_vote.request, is_forwarded=False)
                self._send_reply(candidate, request, priority)
        own = self._pre_vote
        if own is not None and (priority := own.check_outcome()) is not None:
            self._has_electors = own.has_majority
            self._finish_pre_vote(own.request.priority, priority)

    def _iterate_planned_candidates(self) -> Iterator[int]:
        if self._cell is None:
            return self._epoch.layout.iterate_proposers(self._height)
        return self._cell.iterate_leaders(self._height)

    def _notify_returned_followers(self) -> None:
        """A peer that was cut off during the election still follows another candidate."""
        detector = self._detector
        returned, self._suspected = self._suspected - detector.suspected, detector.suspected
        if returned and self._incumbent != NO_BALLOT and self._is_first:
            followers = itertools.chain(self._electors, self._get_role().list_followers())
            for peer in returned & PeerSet.from_indices(followers):
                self._send_notice(peer)

    def _start_pre_vote(self, priority: Priority) -> None:
        if self._pre_vote is not None or self._is_resigning or not self._is_server:
            return
        if not self._clock.check_deadline(self._pre_vote_time):
            return
        self._has_request = False
        if not self._is_informed:
            priority = Priority.RESTARTED
        request = PreVoteRequest(
            self._height, self._cell_index, self._index, priority, self._incumbent
        )
        electors = list(dict.fromkeys([*self._electors, self._index]))
        # After a preemption, the electors may seem silent only until a heal has reconnected them.
        seconds = self._timing.ping_interval_seconds if self._had_ballot else 0.0
        seconds = max(seconds, self._get_role().estimate_rival_delay())
        self._pre_vote = PreVote(
            self._environment, self._detector, request, electors, min_silence_seconds=seconds
        )
        self._clock.schedule_check(self._clock.now)

    def _finish_pre_vote(self, own_priority: Priority, rival_priority: Priority) -> None:
        self._pre_vote, self._is_informed = None, True
        is_granted = rival_priority < own_priority
        self._has_grant = is_granted and (self._is_leading or rival_priority is Priority.NONE)
        # The outbound-only voters of a cell stay connected to its first candidates only.
        is_eligible = self._cell is None or self._index in self._cell.list_connected_leaders(
            self._height
        )
        self._is_elected = is_eligible and rival_priority is Priority.NONE
        self._is_needed |= rival_priority is Priority.NONE
        if not is_granted:
            self._outbox.count_mark(Mark.PRE_VOTE_REFUSED)
        is_retried = self._is_first and own_priority < Priority.LEADER  # with a higher priority
        is_retried &= self._is_leading or own_priority is Priority.RESTARTED
        if not (self._is_elected or is_retried or (self._has_grant and self._is_required)):
            self._delay_pre_vote()
        self._clock.schedule_check(self._clock.now)

    def _delay_pre_vote(self) -> None:
        now = self._clock.now
        self._wait_time = min(self._wait_time, now)
        self._pre_vote_time = now + self._timing.compute_ping_interval(now - self._wait_time) / 2

    def _compute_priority(self, request: PreVoteRequest) -> Priority:
        """Return this peer's claim against the candidate of `request`."""
        if request.candidate == self._index or self._is_resigning:
            return Priority.NONE
        if request.incumbent < self._incumbent and self._incumbent.peer != request.candidate:
            return Priority.PROPOSING  # the candidate first learns the incumbent from the reply
        priority = self._get_role().get_priority()
        is_recovering = self._clock.now < self._return_time + self._timing.max_retry_delay_seconds
        is_recovering &= self._blocked_time == math.inf and not self.is_backup
        if priority is Priority.NONE and self._is_leading and (self._has_grant or is_recovering):
            priority = Priority.POLLING
        if priority is Priority.POLLING and request.priority is Priority.REQUIRED:
            self._refusal_time = min(self._refusal_time, self._clock.now)
            if self._clock.now > self._refusal_time + self._timing.job_timeout_seconds:
                priority = Priority.NONE  # it may poll for ever, without the means to decide
        if self._is_elected or (self._is_informed and self._is_first):
            priority = max(priority, Priority.LEADER)
        if (own := self._pre_vote) is not None:
            if self._wins_tie(own.request, request):
                return max(priority, own.request.priority)
            if priority < request.priority:
                self._pre_vote = None
                self._delay_pre_vote()
        return priority

    def _wins_tie(self, own: PreVoteRequest, other: PreVoteRequest) -> bool:
        """Of two simultaneous candidates, the earlier one continues."""
        if own.priority != other.priority:
            return own.priority > other.priority
        peers = (p for p in self.iterate_candidates() if p in (own.candidate, other.candidate))
        return next(peers, own.candidate) == own.candidate

    def _follow_incumbent(self, ballot: Ballot) -> None:
        if ballot <= self._incumbent:
            return
        self._incumbents.add_ballot(self._height, self._cell_index, ballot)
        self._clock.schedule_check(self._clock.now)
        if ballot.peer == self._index:  # an earlier process of this peer was elected
            return
        if self._is_leading:
            self._send_notice(ballot.peer)
        self._requests = RoleRequests(self._environment, self._detector)
        self._redirected_peers.clear()
        self._pre_vote, self._is_informed = None, True
        self._has_grant = self._has_request = self._is_elected = self._is_required = False
        self._is_leading = self._is_needed = False

    def _send_notice(self, peer: int) -> None:
        notice = LeaderNotice(self._height, self._cell_index, self._incumbent)
        self._outbox.send_message(peer, notice)

    def _send_reply(self, peer: int, request: PreVoteRequest, priority: Priority) -> None:
        reply = PreVoteReply(
            self._height,
            self._cell_index,
            request.candidate,
            priority,
            self._incumbent,
            self._highest_ballot,
            request.is_forwarded,
        )
        self._outbox.send_message(peer, reply)
