"""A holder erases fragments before their first fsync, since it learns that a sum replaces them."""

from tallynet.protocol.messages.dispersal import Fragment, ReceiptRequest, Receipts, StoreFragments
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    count_sent_messages,
    deliver_message,
    get_status,
    run_round,
    start_network,
)


def test_holder_sends_no_receipt_for_a_height_that_ends_before_the_fsync():
    simulation = start_network(5, FIXED_RATES)
    status = get_status(simulation, 0)
    holder = next(peer for peer in range(5) if peer not in (status.cell_leader, status.proposer))
    cut = simulation.cut_off_peers([holder])
    run_round(simulation, set(range(5)) - {holder})
    simulation.wait_until(lambda: simulation.ledgers.rounds[1].stored, TIMEOUT_SECONDS, "the sum")
    simulation.nodes[holder].disk_stall_end_time = simulation.scheduler.now + 7
    leader, message_counts = status.cell_leader, count_sent_messages(simulation)
    # The first fragment occupies the disk, so that the second shares a commit with the decisions.
    for voter in (leader, status.proposer):
        fragments = [Fragment(voter, bytes(20), 0, b"\x00")]
        deliver_message(simulation, leader, holder, StoreFragments(status.height, fragments))
        deliver_message(simulation, leader, holder, ReceiptRequest(status.height, [voter], True))
        simulation.scheduler.advance_time(0.1)

    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up([holder], 6)
    simulation.scheduler.advance_time(10)

    assert not message_counts[Receipts]
