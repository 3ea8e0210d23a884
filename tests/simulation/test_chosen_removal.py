"""hang-400: a chosen removal waits for a quorum of the remaining servers, and says so."""

from tallynet.consensus.messages import Accept
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.records.decision import decode_proposal
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    get_status,
    start_network,
    start_peers,
)


def test_status_names_the_stopped_servers_that_a_chosen_removal_needs():
    simulation = start_network(10, PROMPT_CHANGES)
    proposer = get_status(simulation, 0).proposer
    others = [peer for peer in range(10) if peer != proposer]
    removed, stopped = others[:3], others[3:6]
    cuts = []

    def cut_servers(process, destination, frame):
        requests = [item.request for item in frame if type(item) is RelayRequest]
        entries = [item.entries[0] for item in requests if type(item) is Accept]
        if not cuts and any(decode_proposal(entry).decision.removals for entry in entries):
            cuts.append(simulation.cut_off_peers(stopped))

    simulation.hooks.on_send.append(cut_servers)
    simulation.request_removal(simulation.nodes[proposer].process, removed)
    simulation.wait_until(lambda: bool(cuts), TIMEOUT_SECONDS, "the proposal of the removal")
    simulation.stop_peers(stopped)
    simulation.network.cuts.clear()
    simulation.scheduler.advance_time(60)

    reason = get_status(simulation, others[-1]).progress.reason
    assert "once 5 of the 7 remaining" in reason
    assert all(str(peer) in reason.split("Start")[1] for peer in stopped)

    start_peers(simulation, stopped)
    simulation.wait_until(
        lambda: get_status(simulation, proposer).registered_count == 7,
        TIMEOUT_SECONDS,
        "the removal",
    )
