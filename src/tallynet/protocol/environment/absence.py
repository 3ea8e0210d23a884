"""The rule by which every search concludes that a value is absent. Silence proves nothing.

A peer that reaches few others sees the same silence as one whose sources are gone. So its own
suspicions never excuse a source. Only knowledge from elsewhere does: a decision, the proposer's
poll, or the registry. Any other failed search is *inconclusive*, and is repeated by another peer or
later.
"""

from tallynet.consensus.peer_set import PeerSet


def is_absence_proven(silent_sources: PeerSet | None, available: PeerSet) -> bool:
    """Return whether a failed search was answered by every source that is `available`.

    `silent_sources` is None while the search has not failed. `available` must not depend on the
    failure detector of the peer that has searched.
    """
    return silent_sources is not None and not silent_sources & available
