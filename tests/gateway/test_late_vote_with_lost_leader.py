"""A cell's leader falls silent as a voter votes, shortly before the straggler timeout."""

import pytest

from tallynet.voter_protocol.statements import NO_DIGEST, Presence
from tests.gateway.simulated import NETWORK_ID, Fleet
from tests.simulation.support import get_status, submit_votes

STRAGGLER_TIMEOUT_SECONDS = 30
PRESENCE_INTERVAL_SECONDS = 2
EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="retest12-2: only the lost leader has the request"
)


def create_fleet():
    fleet = Fleet(
        server_count=21,
        phone_count=9,
        listed=range(7),
        seed=0,
        holders_per_cell=7,
        straggler_timeout_seconds=STRAGGLER_TIMEOUT_SECONDS,
    )
    fleet.advance_time(20)  # a new gateway reports all phones as running
    return fleet


def select_peers(fleet, voters):
    """Return one of `voters`, its leader, and a gateway outside its cell. None is the proposer."""
    epoch, proposer = fleet.simulation.chain.epoch, get_status(fleet.simulation, 0).proposer
    for voter in voters:
        cell = epoch.layout.get_cell(voter)
        leader = cell.get_first_leader(epoch.height)
        if len({voter, leader, proposer}) == 3:
            return voter, leader, max(set(fleet.listed) - {proposer, *cell.holders})
    raise LookupError(f"each of {voters} is a leader, or has proposer {proposer} as its leader")


def submit_other_votes(fleet, voter):
    submit_votes(fleet.simulation, [server for server in fleet.servers if server != voter])
    fleet.submit_votes([phone for phone in fleet.phones if phone.index != voter], 1)


def send_presences(fleet, phone, gateway, end_time):
    request = phone.build_signed_request(
        "presence", Presence(NETWORK_ID, phone.index, 0, NO_DIGEST)
    )
    while (remaining_seconds := end_time - fleet.simulation.scheduler.now) > 0:
        fleet.start_request(gateway, request)
        fleet.advance_time(min(PRESENCE_INTERVAL_SECONDS, remaining_seconds))


@pytest.mark.parametrize(
    ("remaining_seconds", "is_leader_lost"),
    [pytest.param(1, True, marks=EXPECTED_FAILURE), (1, False), (6, True)],
)
def test_round_counts_the_timely_vote_of_a_phone(remaining_seconds, is_leader_lost):
    fleet = create_fleet()
    phones = {phone.index: phone for phone in fleet.phones}
    voter, leader, gateway = select_peers(fleet, list(phones))
    start_time = fleet.simulation.scheduler.now  # before the quorum, so the vote is timely
    deadline = start_time + STRAGGLER_TIMEOUT_SECONDS
    send_presences(fleet, phones[voter], gateway, start_time + 0.1)
    submit_other_votes(fleet, voter)
    send_presences(fleet, phones[voter], gateway, deadline - remaining_seconds)
    if is_leader_lost:
        fleet.simulation.cut_off_peers([leader])
    fleet.start_request(gateway, fleet.build_vote(phones[voter], 1))
    send_presences(fleet, phones[voter], gateway, deadline + 5)

    assert voter in fleet.wait_for_decision(1).counted


def test_round_counts_the_timely_vote_of_a_server_whose_leader_is_lost():
    fleet = create_fleet()
    simulation = fleet.simulation
    voter, leader, _ = select_peers(fleet, sorted(fleet.servers, reverse=True))
    vote_time = simulation.scheduler.now + STRAGGLER_TIMEOUT_SECONDS - 1
    submit_other_votes(fleet, voter)
    fleet.advance_time(vote_time - simulation.scheduler.now)
    simulation.cut_off_peers([leader])
    submit_votes(simulation, [voter])

    assert voter in fleet.wait_for_decision(1).counted
