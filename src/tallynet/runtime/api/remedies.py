"""What an operator can do about each cause that keeps a round from becoming final."""

from collections.abc import Mapping

from tallynet.formatting import format_duration
from tallynet.protocol.interface import Cause, Status
from tallynet.runtime.api.bodies import PeerStatus

WAITING_CAUSES = frozenset[Cause]({"waiting_for_votes", "waiting_for_intermittent_peers"})
HEALTHY_CAUSES = WAITING_CAUSES | frozenset[Cause]({"deciding", "waiting_for_confirmations"})

REMEDIES: Mapping[Cause, str] = {
    "storage_failing": "Free space on this peer's disk, or repair it; the peer then resumes.",
    "removed": "Stop this peer. To return, its device makes a new membership request.",
    "diverged": "To follow their chain, stop this peer and move its state directory away.",
    "duplicate_key": "Stop the other copy, and restart this one. Each device needs its own key.",
    "duplicate_index": "Stop this peer, and make a new membership request. Do not revoke its "
    "index, which belongs to the other device.",
    "void_certificate": "Stop this peer. If its enrollment key is revoked, make a new request in "
    "another directory, and sign it with a current key. If the operator key has signed it, repeat "
    "`tallynet membership sign` and `install`, move its state directory away, and start it again.",
    "not_registered": "Keep it running; a quorum must be online. If this lasts, run `tallynet keys "
    "submit` for its signing key or, if the ledger lacks that key, make a new membership request.",
    "isolated": "Restore this peer's connectivity, or start the peers that accept connections.",
    "no_quorum": "Start or reconnect the missing peers. If their data is gone for good, see "
    "`tallynet cluster recover`.",
    "catching_up": "Wait. If this lasts, start more peers: one that has restarted counts for less. "
    "If there are no more, see `tallynet cluster recover`.",
    "waiting_for_votes": "Run a learner, or submit a vote, on each peer that has not voted.",
    "waiting_for_intermittent_peers": "Intermittent peers vote when they run. If the votes have "
    "stopped because too many are gone for good, find them with `tallynet membership list "
    "--not-voted`, and remove them with `tallynet membership revoke --confirm-loss`.",
    "deciding": "No action is needed.",
    "waiting_for_confirmations": "Intermittent peers confirm when they run. If most are gone for "
    "good, remove them with `tallynet membership revoke --confirm-loss`.",
}


def explain_status(status: Status) -> str:
    """Return the reason and its remedy, as the end of a sentence."""
    return f"{status.progress.reason}. {REMEDIES.get(status.cause, '')}".rstrip()


def append_fault(message: str, status: Status) -> str:
    """Return the error `message`, followed by the cause and its remedy unless that is healthy."""
    if status.cause in HEALTHY_CAUSES:
        return message
    return f"{message}. Peer {status.peer} reports {status.cause}: {explain_status(status)}"


def describe_wait(status: PeerStatus, unix_time: float) -> str:
    """Return a sentence on how long an open round still waits for votes, or "" if it is unknown."""
    progress = status.progress
    if status.cause not in WAITING_CAUSES or (
        progress.needs_always_on_votes and progress.vote_count < progress.quorum
    ):
        return ""
    if progress.estimated_quorum_time is not None:
        if (seconds := progress.estimated_quorum_time - unix_time) >= 0:
            return f"At the recent rate, the quorum is reached in about {format_duration(seconds)}."
        return f"Votes have slowed down: the quorum was expected {format_duration(-seconds)} ago."
    if status.cause == "waiting_for_intermittent_peers" and (
        max(progress.vote_count, status.always_on_count) < progress.quorum
    ):
        return "Too few votes have arrived recently to estimate when the quorum is reached."
    if progress.quorum_time is not None and (
        progress.quorum <= progress.vote_count < status.target_vote_count
    ):
        seconds = progress.quorum_time + status.target_timeout_seconds - unix_time
        if seconds > 0:
            return f"The wait for the target ends in at most {format_duration(seconds)}."
    return ""
