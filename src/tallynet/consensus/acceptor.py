"""The acceptor, as a pure function from a state and a request to a state and a reply."""

from msgspec import Struct

from tallynet.consensus.messages import NO_BALLOT, Accept, Ballot, Log, Prepare, Reply, Request
from tallynet.consensus.quorum import Responders


class AcceptorState(Struct, frozen=True, array_like=True):
    promised: Ballot = NO_BALLOT
    log: Log = Log()


def apply_request(
    state: AcceptorState, request: Request, responder: Responders
) -> tuple[AcceptorState, Reply]:
    """Return the next state and the reply. The state must be durable before the reply is sent."""
    ballot = request.ballot
    if ballot < state.promised:
        return state, Reply(ballot, higher_ballot=state.promised)
    if isinstance(request, Prepare):
        log, known = state.log, request.known_log
        reply = Reply(
            ballot,
            responder,
            log_ids=((log.log_id, responder.members),) if log.entries else (),
            newer_logs=(log,) if log.version >= known.version and log.log_id != known else (),
        )
        return AcceptorState(ballot, log), reply
    log = _extend_log(state.log, request)
    accepted = log if log.ballot == ballot else Log()
    reply = Reply(ballot, responder, len(accepted.entries), accepted.digest)
    return AcceptorState(ballot, log), reply


def _extend_log(log: Log, accept: Accept) -> Log:
    """Return `log` itself if `accept` adds nothing or would leave a gap."""
    # Entries of another ballot may differ from the leader's, so they are replaced as a whole.
    # Those of this ballot stay, also if its leader is resumed from a snapshot and sends others.
    prefix = log if log.ballot == accept.ballot else Log(accept.ballot)
    if 0 <= (known_count := len(prefix.entries) - accept.start) < len(accept.entries):
        return prefix.append_entries(accept.entries[known_count:])
    return log
