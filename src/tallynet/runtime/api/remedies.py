"""What an operator can do about each cause that keeps a round from becoming final."""

from collections.abc import Mapping

from tallynet.protocol.interface import Cause, Status

HEALTHY_CAUSES: frozenset[Cause] = frozenset({"waiting_for_votes", "deciding"})

REMEDIES: Mapping[Cause, str] = {
    "storage_failing": "Free space on this peer's disk, or repair it; the peer then resumes.",
    "removed": "Stop this peer. To return, its device makes a new membership request.",
    "diverged": "To follow their chain, stop this peer and move its state directory away.",
    "duplicate_key": "Stop the other copy, and restart this one. Each device needs its own key.",
    "duplicate_index": "Stop this peer, and make a new membership request.",
    "not_registered": "Keep it running. A quorum must be online, and accept its signing key.",
    "isolated": "Restore this peer's connectivity, or start the peers that accept connections.",
    "no_quorum": "Start or reconnect the missing peers; removing them needs a quorum too.",
    "catching_up": "Wait. If this lasts, start more peers: one that has restarted counts for less.",
    "waiting_for_votes": "Run a learner, or submit a vote, on each peer that has not voted.",
    "deciding": "No action is needed.",
}


def explain_status(status: Status) -> str:
    """Return the reason and its remedy, as the end of a sentence."""
    return f"{status.progress.reason}. {REMEDIES.get(status.cause, '')}".rstrip()
