"""The rule by which every search concludes that a value is absent. Silence proves nothing.

A peer that reaches few others sees the same silence as one whose sources are gone. So its own
suspicions never excuse a source. Only knowledge from elsewhere does: a decision, the proposer's
poll, or the registry. Any other failed search is *inconclusive*, and is repeated by another peer or
later.
"""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment


def is_absence_proven(silent_sources: PeerSet | None, available: PeerSet) -> bool:
    """Return whether a failed search was answered by every source that is `available`.

    `silent_sources` is None while the search has not failed. `available` must not depend on the
    failure detector of the peer that has searched.
    """
    return silent_sources is not None and not silent_sources & available


def is_source_silent(
    environment: Environment,
    detector: FailureDetector,
    peer: int,
    start_time: float,
    timeout: float,
) -> bool:
    """Watch `peer`, and return whether a search that began at `start_time` may stop waiting for it.

    A suspicion can be stale, so `peer` has `timeout` seconds to answer the ping of the watch.
    """
    return not detector.watch_peer(peer) and (
        detector.has_failed_since(peer, start_time)
        or environment.clock.check_deadline(start_time + timeout)
    )
