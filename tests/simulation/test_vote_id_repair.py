"""The vote ids of expired rounds move to today's servers, so a repeated vote keeps its answer."""

import pytest

from tallynet.protocol.interface import Table, VoteState
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.maintenance import remove_peers, replace_disk
from tests.simulation.repeated_votes import FIRST, SECOND
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    join_peers,
    run_round,
    start_network,
    start_peers,
    wait_for_answer,
)

PHONE = 1


def expire_first_round(server_count, **settings):
    members = [build_member(i, accepts_inbound=i != PHONE) for i in range(server_count + 1)]
    simulation = start_network(members, FIXED_RATES, retained_round_count=1, **settings)
    simulation.clients[PHONE].set_vector(1, FIRST)
    for _ in range(3):
        run_round(simulation, list(simulation.registered))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    return simulation


def check_answers_of_wiped_phone(simulation):
    simulation.wipe_peer(PHONE)
    start_peers(simulation, [PHONE])
    assert wait_for_answer(simulation, PHONE, SECOND) is VoteState.ALREADY_VOTED
    assert wait_for_answer(simulation, PHONE, FIRST) is VoteState.ACKNOWLEDGED


@pytest.mark.parametrize(("server_count", "holders_per_cell"), [(4, 96), (20, 4)])
def test_repeated_vote_is_answered_after_its_servers_are_replaced(server_count, holders_per_cell):
    simulation = expire_first_round(server_count, holders_per_cell=holders_per_cell)
    old_servers = [peer for peer in simulation.registered if peer not in (0, PHONE)]
    join_peers(simulation, server_count)
    remove_peers(simulation, old_servers)
    replace_disk(simulation, 0)  # it stays as the contact of the phone

    check_answers_of_wiped_phone(simulation)


def test_repeated_vote_is_answered_after_every_disk_is_replaced_in_turn():
    simulation = expire_first_round(5)
    for server in (0, 2, 3, 4, 5):
        replace_disk(simulation, server)

    check_answers_of_wiped_phone(simulation)


def test_server_fetches_the_vote_ids_that_a_rollback_has_deleted_before_their_archival():
    """Release 0.3.0 truncates the closed sets of all expired rounds at once."""
    simulation = expire_first_round(5)
    for server in (0, 2, 3, 4, 5):
        (node := simulation.nodes[server]).stop_process()
        tables, height = (Table.CLOSED_SET, Table.VOTE_IDS), simulation.chain.finals[1].height
        keys = [k for k in node.storage.list_keys() if k.table in tables and k.number == height]
        assert keys
        node.storage.destroy_rows(keys)
        start_peers(simulation, [server])
        wait_for_shares(simulation, TIMEOUT_SECONDS)

    check_answers_of_wiped_phone(simulation)
