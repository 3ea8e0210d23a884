"""vote-300: the straggler timeout ends the wait for new votes, and cuts off no upload."""

from tallynet.protocol.messages.dispersal import Upload
from tallynet.simulation.scenario import build_member
from tests.simulation.support import FIXED_RATES, admit_votes, start_network, submit_votes

SERVERS, VOTER, LATER_VOTER = range(8), 8, 9
STRAGGLER_SECONDS = 12


def start_with_quorum(**settings):
    members = [build_member(i, accepts_inbound=i in SERVERS) for i in range(LATER_VOTER + 1)]
    simulation = start_network(
        members, FIXED_RATES, straggler_timeout_seconds=STRAGGLER_SECONDS, **settings
    )
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(STRAGGLER_SECONDS - 3)
    return simulation


def test_vote_whose_delegate_falls_silent_just_before_the_timeout_is_counted():
    simulation = start_with_quorum(probe_count=30_000, class_count=32_000)  # too large for a hedge

    def cut_off_delegate(process, destination, frame):
        if process.index == VOTER and any(type(message) is Upload for message in frame):
            simulation.hooks.on_send.remove(cut_off_delegate)
            simulation.cut_off_peers([destination])

    simulation.hooks.on_send.append(cut_off_delegate)
    submit_votes(simulation, [VOTER])

    assert VOTER in simulation.wait_for_round(1, 60).counted


def test_upload_that_never_arrives_delays_the_round_by_30_seconds():
    simulation = start_with_quorum()
    simulation.network.lost_types = {Upload}
    submit_votes(simulation, [VOTER])

    assert VOTER not in simulation.wait_for_round(1, 3 + 30 + 3).counted


def test_vote_that_is_announced_after_the_timeout_is_not_awaited():
    simulation = start_with_quorum()
    simulation.network.lost_types = {Upload}
    submit_votes(simulation, [VOTER])
    simulation.scheduler.advance_time(5)
    submit_votes(simulation, [LATER_VOTER])
    simulation.scheduler.advance_time(1)
    simulation.stop_peers([VOTER])

    assert simulation.last_final_round == 0
    assert sorted(simulation.wait_for_round(1, 3).counted) == list(SERVERS)
