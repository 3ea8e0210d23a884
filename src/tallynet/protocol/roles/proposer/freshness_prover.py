"""Answers `FreshnessRequest`s from the proposer's polls, and counts the wiped peers in them."""

from collections.abc import Mapping

from tallynet.consensus.messages import Incarnations
from tallynet.consensus.peer_set import NO_PEERS
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.replication.freshness_requests import FreshnessRequests

# A wiped peer counts for no majority until the next height. So an attempt is renewed once they are
# this share of the reachable peers beyond a majority: 20% of a large fleet that is all reachable.
RENEWAL_WIPED_PERCENT = 40


class FreshnessProver:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self.requests = FreshnessRequests(environment)
        self.confirmed = NO_PEERS  # at the bootstrap height: the peers that have a proof
        self.wiped = NO_PEERS  # a peer that is wiped for a height stays so
        self.is_renewing = False
        self._epoch = epoch
        self._incarnations = dict(epoch.incarnations)  # by acceptor: the newest that is known
        self._tolerated = NO_PEERS  # the wiped peers, once a whole poll has found them few enough
        self._polled_number = 0  # of the last request that arrived before the current poll

    @property
    def has_work(self) -> bool:
        return bool(self.requests or self.confirmed or self.is_renewing)

    @property
    def has_untolerated_peers(self) -> bool:
        return self.wiped != self._tolerated

    def handle_poll_start(self) -> None:
        self._polled_number = self.requests.last_number

    def list_incarnations(self, polled: Mapping[int, int], is_recovery: bool) -> Incarnations:
        """Return those for the decision. A poll skips a process that has only just started."""
        if self._epoch.names_incarnations:
            polled = {**self._incarnations, **polled}
        elif not is_recovery:
            return ()
        acceptors = self._epoch.registry.acceptors
        return tuple(sorted(pair for pair in polled.items() if pair[0] in acceptors))

    def handle_poll_quorum(self, responders: Responders, is_complete: bool) -> None:
        """`responders` have accepted nothing, which proves that the height is undecided."""
        self.wiped |= responders.wiped
        if is_complete and self.wiped:
            spare_count = self._epoch.layout.fleet_rule.count_spare(responders)
            self.is_renewing = 100 * len(self.wiped) >= RENEWAL_WIPED_PERCENT * spare_count
            self._tolerated = NO_PEERS if self.is_renewing else self.wiped
        self._incarnations.update(self.requests.collect_incarnations())
        height = self._epoch.height
        confirms_copies = self._epoch.layout.fleet_rule.confirms_copies(responders)
        self.confirmed |= self.requests.send_replies(
            self._polled_number, height, height, self._tolerated, confirms_copies
        )
