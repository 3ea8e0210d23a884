"""Selects the log that a new leader continues, from the promises of a quorum.

The logs of one ballot are normally prefixes of one another, and the longest is adopted. They
conflict only if the machine of that ballot's leader was resumed from a snapshot, and has proposed
again. At most one side of a conflict can be committed, since an acceptor replaces no entry within a
ballot. A log is adopted once the acceptors that may have another are too few to commit it.
See journal/decisions/resumed-leader.md.
"""

from tallynet.consensus.messages import Log, LogId, Reply, compute_digest
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import QuorumRule


def select_log(known_log: Log, promises: Reply, rule: QuorumRule) -> Log | None:
    """Return a log that has every committed entry, or None until more acceptors have answered."""
    newest_version = max([known_log.version, *(log_id.version for log_id, _ in promises.log_ids)])
    ballot, _ = newest_version
    logs = [log for log in (known_log, *promises.newer_logs) if log.ballot == ballot]
    if all(log.version < newest_version for log in logs):
        return None  # a relay has repeated the answers to a Prepare with another known log
    log_ids = [(log_id, peers) for log_id, peers in promises.log_ids if log_id.ballot == ballot]
    conflicts = [(log, _find_conflicting_peers(log, log_ids)) for log in logs]
    for log, peers in sorted(conflicts, key=lambda pair: (len(pair[1]), -len(pair[0].entries))):
        if not peers or rule.excludes_commit(peers, promises.responders, resumed_peer=ballot.peer):
            return log
    return None


def _find_conflicting_peers(log: Log, log_ids: list[tuple[LogId, PeerSet]]) -> PeerSet:
    """Return the acceptors whose log is no prefix of `log`."""
    digests = [b""]
    for entry in log.entries:
        digests.append(compute_digest([entry], digests[-1]))
    peers = NO_PEERS
    for log_id, acceptors in log_ids:
        if digests[log_id.length : log_id.length + 1] != [log_id.digest]:
            peers |= acceptors
    return peers
