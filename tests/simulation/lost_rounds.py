"""Asks simulated peers for the rounds that they have lost."""

from tallynet.protocol.interface import Table


def list_lost_rounds(simulation):
    return simulation.nodes[0].process.peer.requests.list_lost_rounds()


def poll_tally(simulation, peer, seconds, round_number=1):
    """Read a round for `seconds`. Return its tally, and whether `peer` has listed it as lost."""
    process, tally, is_lost = simulation.nodes[peer].process, None, False
    for _ in range(2 * seconds):
        tally = process.call_peer(process.peer.requests.read_tally, round_number, 0, 1)
        process.request_flush()
        simulation.scheduler.advance_time(0.5)
        is_lost |= round_number in process.peer.requests.list_lost_rounds()[1]
    return tally, is_lost


def destroy_votes(simulation, round_number):
    """Otherwise the round's labels can be elected again. It stops no process."""
    height = simulation.chain.finals[round_number].height
    rows = {(Table.VOTE, round_number), (Table.FRAGMENT, height), (Table.FRAGMENT_INDEX, height)}
    for node in simulation.nodes.values():
        node.storage.destroy_rows([key for key in node.storage.list_keys() if key[:2] in rows])
