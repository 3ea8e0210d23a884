"""Submits removals to simulated peers, and waits for their result."""

from tallynet.protocol.genesis import Removal
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    get_status,
)


def submit_removals(simulation, submitter, peers, is_loss_confirmed=False):
    flags = {"is_loss_confirmed": is_loss_confirmed, "allows_single_server": True}
    removals = [Removal(peer, **flags) for peer in peers]
    process = simulation.nodes[submitter].process
    signed = list(map(simulation.sign_change, removals))
    process.call_peer(process.peer.requests.submit_removals, signed)
    process.request_flush()


def wait_for_removal(simulation, peers):
    def is_removed():
        return not set(peers).intersection(simulation.registered)

    simulation.wait_until(is_removed, TIMEOUT_SECONDS, f"the removal of {peers}")


def wait_for_state(simulation, submitter, state):
    def has_state():
        return get_status(simulation, submitter).pending_removals.state == state

    simulation.wait_until(has_state, TIMEOUT_SECONDS, f"the state {state}")
    return get_status(simulation, submitter).pending_removals.reason
