"""What a cell's leader sends each holder during a long voting."""

from tallynet.protocol.messages.dispersal import ReceiptRequest, Receipts
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    count_sent_messages,
    get_status,
    start_network,
    submit_votes,
)

PEER_COUNT = 40


def run_long_voting(simulation):
    """Return the requests for receipts that one holder gets."""
    requests, holder = [], (get_status(simulation, 0).cell_leader + 1) % PEER_COUNT

    def record_requests(_, destination, frame):
        if destination == holder:
            requests.extend(message for message in frame if type(message) is ReceiptRequest)

    simulation.hooks.on_send.append(record_requests)
    for peer in range(PEER_COUNT):
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(0.5)
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == PEER_COUNT
    return requests


def test_request_lists_a_vote_only_if_the_previous_one_has_not_brought_its_receipts():
    requests = run_long_voting(start_network(PEER_COUNT, FIXED_RATES))
    assert sum(len(request.voters) for request in requests) < PEER_COUNT / 2


def test_lost_receipts_are_requested_again():
    simulation = start_network(PEER_COUNT, FIXED_RATES)
    submit_votes(simulation, [0])
    simulation.scheduler.advance_time(3)
    simulation.network.lost_types.add(Receipts)
    counts = count_sent_messages(simulation)
    submit_votes(simulation, [1])
    simulation.wait_until(lambda: counts[Receipts] >= PEER_COUNT - 1, 5, "the receipts")
    simulation.scheduler.advance_time(0.2)
    simulation.network.lost_types.clear()

    simulation.scheduler.advance_time(2 * FIXED_RATES.batch_interval_seconds + 0.5)

    assert get_status(simulation, 1).vote == "admitted"
