"""A network in which one running voter votes after the quorum."""

from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    run_round,
    start_network,
)

KINDS = {"outbound_only": {"accepts_inbound": False}, "phone": {"is_intermittent": True}}


def start_with_late_voter(kind, server_count=9, **settings):
    """Return a simulation and its last peer."""
    members = [*map(build_member, range(server_count)), build_member(server_count, **KINDS[kind])]
    simulation = start_network(members, FIXED_RATES, **settings)
    simulation.scheduler.advance_time(20)  # a new gateway reports all phones as running
    return simulation, server_count


def assert_vote_counts(simulation, voter, delay_seconds):
    last_final_round = simulation.last_final_round
    simulation.scheduler.advance_time(delay_seconds)
    assert simulation.last_final_round == last_final_round
    assert voter in run_round(simulation, [voter]).counted
