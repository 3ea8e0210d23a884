"""A voter uses what its own disk has of its vote."""

from tallynet.protocol.interface import Table, VoteState
from tallynet.protocol.messages.dispersal import Admission
from tallynet.protocol.messages.tallying import RestoreRequest
from tallynet.simulation.redundancy import wait_for_shares
from tests.simulation.repeated_votes import FIRST, SECOND, start_with_voter
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    get_status,
    poll_vote,
    read_tally,
    run_round,
    start_fleet,
    start_peers,
    wait_for_answer,
)


def destroy_fragments(simulation, peers, tables=(Table.FRAGMENT,)):
    simulation.scheduler.advance_time(3)
    simulation.stop_peers(peers)
    for peer in peers:
        storage = simulation.nodes[peer].storage
        storage.destroy_rows([key for key in storage.list_keys() if key.table in tables])


def test_restarted_voter_repeats_its_acknowledgement_without_its_leader():
    simulation, voter = start_with_voter()
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    simulation.network.lost_types = {Admission}
    start_peers(simulation, [voter])

    assert get_status(simulation, voter).vote == "admitted"
    assert poll_vote(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED


def test_voter_supplies_its_vote_that_a_checkpoint_has_recovered():
    simulation, servers, _ = start_fleet(5, 0)
    status = get_status(simulation, 0)
    voter = max(set(servers) - {status.proposer, status.cell_leader})
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    abort_attempt(simulation, status.cell_leader)
    assert voter in run_round(simulation, set(servers) - {voter}).counted
    start_peers(simulation, [voter])
    destroy_fragments(simulation, servers)
    start_peers(simulation, servers)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    for peer in servers:
        assert simulation.nodes[peer].process.peer.requests.list_lost_rounds() == ([], [])
    read_tally(simulation, servers[0], 1)


def test_tally_is_not_lost_while_a_server_has_its_own_vote():
    simulation, servers, phones = start_fleet(5, 1)
    simulation.stop_peers(phones)
    run_round(simulation, servers)
    start_peers(simulation, phones)
    run_round(simulation, servers + phones)
    simulation.stop_peers(phones)  # so round 2 is lost
    destroy_fragments(simulation, servers, (Table.FRAGMENT, Table.BLOB))  # and its unrecorded sum
    simulation.network.lost_types = {RestoreRequest}
    start_peers(simulation, servers)
    lost_rounds = set()
    for step in range(240):
        if step == 60:
            simulation.network.lost_types = set()
        simulation.scheduler.advance_time(0.5)
        for process in simulation.list_processes():
            lost_rounds.update(process.peer.requests.list_lost_rounds()[1])

    assert lost_rounds == {2}
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    read_tally(simulation, servers[0], 1)


def test_round_that_has_lost_the_sum_of_some_votes_is_lost_and_not_missing():
    simulation, servers, _ = start_fleet(5, 0)
    status = get_status(simulation, 0)
    voter = max(set(servers) - {status.proposer, status.cell_leader})
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    abort_attempt(simulation, status.cell_leader)  # the recovered vote needs a sum
    run_round(simulation, set(servers) - {voter})
    destroy_fragments(simulation, servers, (Table.BLOB,))
    start_peers(simulation, servers)

    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert simulation.nodes[0].process.peer.requests.list_lost_rounds() == ([], [1])
