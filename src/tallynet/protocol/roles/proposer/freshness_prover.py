"""Answers `FreshnessRequest`s from the proposer's polls, and counts the wiped peers in them."""

from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Incarnations
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.genesis import Member
from tallynet.protocol.replication.freshness_requests import FreshnessRequests

# A wiped peer counts for no majority until the next height. So an attempt is renewed once they are
# this share of the reachable peers beyond a majority: 20% of a large fleet that is all reachable.
RENEWAL_WIPED_PERCENT = 40


class FreshnessProver:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self.requests = FreshnessRequests(environment)
        self.confirmed = NO_PEERS  # at the bootstrap height: the peers that have a proof
        self.wiped = NO_PEERS  # a peer stays so for a height
        self.restarted = NO_PEERS  # the acceptors whose process may have started during the height
        self.is_renewing = False
        self._epoch = epoch
        self._incarnations: dict[int, int] = {}  # by acceptor: that of its last request
        self._tolerated = NO_PEERS  # the wiped peers, once a whole poll has found them few enough
        self._polled_number = 0  # of the last request that arrived before the current poll

    @property
    def has_work(self) -> bool:
        return bool(self.requests or self.confirmed or self.is_renewing)

    @property
    def has_untolerated_peers(self) -> bool:
        return self.wiped != self._tolerated

    def handle_poll_start(self) -> Incarnations:
        """Return those of the processes that the poll confirms, if the decision names them."""
        self._polled_number = self.requests.last_number
        incarnations = self.requests.collect_incarnations()
        self._incarnations.update(incarnations)
        # A poll can confirm a process that does not answer it.
        self.restarted |= PeerSet.from_indices(peer for peer, _ in incarnations)
        return self._epoch.select_named(incarnations)

    def list_incarnations(self, leader: Leader, is_recovery: bool) -> Incarnations:
        """Return those for the decision. A poll skips a process that has only just started."""
        epoch, polled = self._epoch, leader.incarnations
        known = {**epoch.incarnations, **leader.confirmed, **self._incarnations, **polled}
        named = dict(epoch.select_named(tuple(known.items()))) | (polled if is_recovery else {})
        return tuple(sorted(pair for pair in named.items() if pair[0] in epoch.registry.acceptors))

    def list_joining_incarnations(
        self, joins: tuple[Member, ...], nonces: tuple[int, ...]
    ) -> Incarnations:
        """A process that the decision registers takes its nonce as its incarnation."""
        epoch = self._epoch
        names_all = epoch.named_acceptors == epoch.registry.acceptors
        return tuple(
            (member.index, nonce)
            for member, nonce in zip(joins, nonces, strict=True)
            if not member.is_intermittent
            and (names_all or (epoch.names_servers and member.is_dialable))
        )

    def handle_poll_quorum(
        self, responders: Responders, is_complete: bool, has_confirmations: bool
    ) -> None:
        """`responders` have accepted nothing, which proves that the height is undecided."""
        self.wiped |= responders.wiped
        self.restarted |= responders.restarted | responders.wiped
        if is_complete and self.wiped:
            spare_count = self._epoch.layout.fleet_rule.count_spare(responders)
            self.is_renewing = 100 * len(self.wiped) >= RENEWAL_WIPED_PERCENT * spare_count
            self._tolerated = NO_PEERS if self.is_renewing else self.wiped
        height = self._epoch.height
        self.confirmed |= self.requests.send_replies(
            self._polled_number, height, height, self._tolerated, has_confirmations
        )
