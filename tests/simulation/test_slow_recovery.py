"""A recovery that is slow, or that one holder cannot finish, drops no vote."""

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.dispersal import StoreFragments, Upload
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.simulation.link import LinkClass
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    PROMPT_CHANGES,
    abort_attempt,
    admit_votes,
    cut_links,
    get_status,
    list_abort_reasons,
    request_checkpoint,
    run_round,
    start_fleet,
    start_peers,
    submit_votes,
)

UPLINK_KBPS = 512
VOTE_BYTES = 94_000


@pytest.mark.parametrize("are_voters_offline", [True, False])
def test_round_waits_for_a_recovery_that_takes_minutes(are_voters_offline):
    members = [build_member(i, UPLINK_KBPS, is_intermittent=i >= 5) for i in range(45)]
    genesis = build_genesis(
        Settings(probe_count=50_000, class_count=32_000, straggler_timeout_seconds=1.0), members
    )
    links = (LinkClass(1, UPLINK_KBPS, 20_000, 10),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=PROMPT_CHANGES, links=links))
    servers, early_phones, late_phones = range(5), range(5, 23), range(23, 45)
    start_peers(simulation, range(45))
    for phone in early_phones:
        admit_votes(simulation, [phone])
    if are_voters_offline:
        simulation.stop_peers(early_phones)
    fetched = []

    def record_fetches(_process, _sender, frame):
        for message in frame:
            if type(message) is FragmentsReply and message.subject_height < message.height:
                fetched.extend(message.fragments)

    simulation.hooks.on_receive.append(record_fetches)
    abort_attempt(simulation, 0)
    for peer in (*servers, *late_phones):  # a quorum of small votes
        simulation.clients[peer].set_vector(1, [-1] * 50_000)
    submit_votes(simulation, [*servers, *late_phones])

    assert set(early_phones) <= simulation.wait_for_round(1, 600).counted.keys()
    if are_voters_offline:
        assert sum(len(fragment.data) for fragment in fetched) <= len(early_phones) * VOTE_BYTES


def test_another_holder_carries_the_vote_of_one_that_loses_its_large_messages():
    simulation, servers, phones = start_fleet(12, 4, straggler_timeout_seconds=1.0)
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    status, cell = get_status(simulation, 0), simulation.chain.epoch.layout.cells[0]
    roles = {status.cell_leader, status.proposer}
    carrier = next(h for h in (next(cell.iterate_holders(p)) for p in phones) if h not in roles)

    def drop_fragments(process, _destination, frame):
        for index, message in enumerate(frame):
            if process.index == carrier and type(message) in (StoreFragments, FragmentsReply):
                frame[index] = Pong(message.height, chain_tag=message.chain_tag)

    simulation.hooks.on_send.insert(0, drop_fragments)
    abort_attempt(simulation, status.cell_leader)

    assert set(phones) <= run_round(simulation, set(servers) - {carrier}).counted.keys()


def test_vote_is_recovered_for_a_running_voter_whose_uploads_are_lost():
    simulation, servers, (voter,) = start_fleet(12, 1, straggler_timeout_seconds=1.0)
    admit_votes(simulation, [voter])

    def drop_upload(process, _destination, frame):
        for index, message in enumerate(frame):
            if process.index == voter and type(message) in (StoreFragments, Upload):
                frame[index] = Pong(message.height, chain_tag=message.chain_tag)

    simulation.hooks.on_send.insert(0, drop_upload)
    abort_attempt(simulation, 0)

    assert voter in run_round(simulation, servers).counted


@pytest.mark.parametrize("change", ["join", "removal"])
def test_repeated_membership_changes_do_not_restart_a_recovery(change):
    """hang-130: the recovery of a quorum takes longer than the delay of a change."""
    members = [build_member(i, 64, is_intermittent=i >= 3) for i in range(23)]
    genesis = build_genesis(Settings(probe_count=10_000, class_count=32_000), members)
    links = (LinkClass(1, 64, 20_000, 10),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=PROMPT_CHANGES, links=links))
    early_phones, late_phones = range(3, 16), range(16, 23)
    start_peers(simulation, range(23))
    for phone in early_phones:
        admit_votes(simulation, [phone])
    simulation.stop_peers(early_phones)
    abort_attempt(simulation, 0)
    submit_votes(simulation, late_phones)

    for index in range(23, 53):
        if change == "join":
            simulation.add_node(build_member(index, accepts_inbound=False, is_intermittent=True))
            simulation.start_peers([index])
        else:
            simulation.request_removal(simulation.nodes[0].process, [index])
        simulation.scheduler.advance_time(20)
        if simulation.last_final_round:
            break

    assert set(early_phones) <= simulation.wait_for_round(1, 1).counted.keys()


@pytest.mark.parametrize("rank", range(4))
def test_leader_that_cannot_commit_delays_no_membership_change(rank):
    simulation, servers, phones = start_fleet(5, 20)
    admit_votes(simulation, [*servers, *phones[:5]])
    abort_attempt(simulation, 0)
    proposer = next(simulation.chain.epoch.layout.iterate_proposers(simulation.chain.epoch.height))
    others = [server for server in servers if server != proposer]
    cut_links(simulation, [others.pop(rank)], others)
    simulation.scheduler.advance_time(40)

    request_checkpoint(simulation, proposer)

    assert simulation.chain.decisions[-1].removals and len(list_abort_reasons(simulation)) == 1
