"""A round that waits for hours sends few messages, and still awaits a running phone."""

from tallynet.protocol.messages.gateway import RunningPhonesRequest
from tests.simulation.late_voters import assert_vote_counts, start_with_late_voter
from tests.simulation.support import FIXED_RATES, admit_votes, record_messages

SERVER_COUNT, INTERVAL_COUNT = 5, 4


def test_requests_for_running_phones_back_off_in_a_long_wait():
    """limits-907"""
    simulation, voter = start_with_late_voter("phone", SERVER_COUNT)
    admit_votes(simulation, [0])
    simulation.scheduler.advance_time(900)
    requests = record_messages(simulation, RunningPhonesRequest)

    simulation.scheduler.advance_time(INTERVAL_COUNT * FIXED_RATES.reminder_interval_seconds)

    assert 0 < len(requests) <= INTERVAL_COUNT * SERVER_COUNT
    admit_votes(simulation, range(1, SERVER_COUNT))
    assert_vote_counts(simulation, voter, 20)
