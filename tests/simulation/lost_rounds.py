"""Asks simulated peers for the rounds that they have lost."""


def list_lost_rounds(simulation):
    return simulation.nodes[0].process.peer.requests.list_lost_rounds()


def poll_tally(simulation, peer, seconds):
    """Read round 1 for `seconds`. Return its tally, and whether `peer` has listed it as lost."""
    process, tally, is_lost = simulation.nodes[peer].process, None, False
    for _ in range(2 * seconds):
        tally = process.call_peer(process.peer.requests.read_tally, 1, 0, 1)
        process.request_flush()
        simulation.scheduler.advance_time(0.5)
        is_lost |= 1 in process.peer.requests.list_lost_rounds()[1]
    return tally, is_lost
