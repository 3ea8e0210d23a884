"""Cells whose holders answer the proposer's polls, but do not all reach each other."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.dispersal import CellView
from tallynet.simulation.budgets import count_interruptions
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    cut_links,
    get_status,
    list_abort_reasons,
    run_round,
    start_fleet,
    start_network,
    submit_votes,
)


def start_two_cells(**settings):
    """Return a simulation, its proposer, and the leader candidates of its cell and the other."""
    simulation = start_network(10, FIXED_RATES, holders_per_cell=5, **settings)
    epoch, proposer = simulation.chain.epoch, get_status(simulation, 0).proposer
    cells = sorted(epoch.layout.cells, key=lambda cell: proposer not in cell.voters)
    return simulation, proposer, *(list(cell.iterate_leaders(epoch.height)) for cell in cells)


def test_voters_that_miss_the_majority_of_their_cell_complete_the_quorum():
    simulation, _, first_cell, second_cell = start_two_cells()
    cut_links(simulation, second_cell[:3], second_cell[3:])
    voters = {*first_cell, *second_cell[3:]}
    submit_votes(simulation, voters)

    assert simulation.wait_for_round(1, 160).counted.keys() == voters
    assert len(list_abort_reasons(simulation)) == 1


def test_blocked_voters_cause_no_abort_while_they_would_not_complete_the_quorum():
    simulation, _, first_cell, second_cell = start_two_cells()
    cut_links(simulation, second_cell[:4], second_cell[4:])
    submit_votes(simulation, [*first_cell[:4], *second_cell[4:]])
    simulation.scheduler.advance_time(160)

    assert count_interruptions(simulation) == 0


def test_proposer_that_misses_its_cell_causes_at_most_one_abort():
    simulation, proposer, first_cell, _ = start_two_cells(straggler_timeout_seconds=60)
    cut_links(simulation, [proposer], first_cell)
    abstainer = max(set(range(10)) - {proposer})
    submit_votes(simulation, set(range(10)) - {abstainer})

    simulation.wait_for_round(1, 200)
    assert len(list_abort_reasons(simulation)) <= 1
    assert proposer not in simulation.chain.decisions[1].reachable


def test_blocked_leaders_lose_their_roles_if_the_quorum_needs_the_servers_that_they_miss():
    simulation, servers, _ = start_fleet(
        14, 0, quorum_percent=78, holders_per_cell=5, straggler_timeout_seconds=3
    )
    assert set(simulation.chain.epoch.layout.get_cell(4).voters) == {0, 1, 4, 7, 12}
    cut_links(simulation, [4], [0, 1, 6, 7, 11, 12])
    cut_links(simulation, [7], [0, 1, 2, 12])
    cut_links(simulation, [1], [0, 3, 9, 12])
    submit_votes(simulation, set(servers) - {1})

    simulation.wait_for_round(1, 200)
    assert 1 <= len(list_abort_reasons(simulation)) <= 4


def test_proposer_whose_poll_reaches_a_bare_quorum_with_a_split_cell_loses_its_role():
    simulation, servers, _ = start_fleet(
        9, 0, holders_per_cell=3, relay_fanout=32, straggler_timeout_seconds=3
    )
    cut = simulation.cut_off_peers(missed := [0, 2, 7])
    run_round(simulation, sorted(set(servers) - set(missed)))
    simulation.network.remove_cut(cut)
    assert set(simulation.chain.epoch.layout.get_cell(3).holders) == {3, 4, 5}
    cut_links(simulation, [get_status(simulation, 1).proposer], missed)
    cut_links(simulation, [3], [2, 4, 5, 7])
    cut_links(simulation, [4], [2, 5, 7])
    submit_votes(simulation, servers)

    simulation.wait_for_round(2, 200)
    assert 1 <= len(list_abort_reasons(simulation)) <= 4


def test_leader_with_partial_links_does_not_make_the_proposer_deny_the_quorum():
    simulation = start_network(10, FIXED_RATES)
    status, counts = get_status(simulation, 0), []
    others = set(range(10)) - {status.cell_leader, status.proposer}
    cut_links(simulation, [status.cell_leader], others)
    submit_votes(simulation, [status.cell_leader, min(others)])
    simulation.scheduler.advance_time(40)

    def record_counts(_, __, messages):
        views = (message for message in messages if type(message) is CellView and message.status)
        counts.extend(view.status.progress.reachable_count for view in views)

    simulation.hooks.on_send.append(record_counts)
    simulation.scheduler.advance_time(90)
    assert min(counts) >= 9


def test_idle_peers_that_miss_the_first_proposer_report_a_quorum():
    simulation = start_network(6, FIXED_RATES)
    proposer = get_status(simulation, 0).proposer
    others = sorted(set(range(6)) - {proposer})
    cut_links(simulation, [proposer], others[:3])
    simulation.scheduler.advance_time(120)

    assert {get_status(simulation, peer).cause for peer in others} == {"waiting_for_votes"}


def test_servers_that_miss_the_only_holder_complete_the_quorum():
    simulation, (holder, *servers), _ = start_fleet(3, 0, outbound_only_count=7)
    cut = cut_links(simulation, servers, [holder, *range(3, 10)])
    run_round(simulation, [holder, *range(3, 10)])
    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up(servers, TIMEOUT_SECONDS)
    cut_links(simulation, servers, [holder])

    submit_votes(simulation, [*servers, 3, 4, 5, 6])
    simulation.wait_for_round(2, 300)


@pytest.mark.parametrize(("is_voting", "max_abort_count"), [(False, 1), (True, 5)])
def test_sides_that_only_phones_link_do_not_abort_each_attempt(is_voting, max_abort_count):
    """A long round: the servers 1 and 2 vote, and with `is_voting` the isolated server 0."""
    simulation, _, _ = start_fleet(3, 0, outbound_only_count=7)
    cut = cut_links(simulation, [1, 2], [0, *range(3, 10)])
    run_round(simulation, [0, *range(3, 10)])
    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up([1, 2], TIMEOUT_SECONDS)
    cut_links(simulation, [1, 2], [0])
    abort_count = len(list_abort_reasons(simulation))
    submit_votes(simulation, [*[0] * is_voting, 1, 2, 3])
    simulation.scheduler.advance_time(600)
    assert len(list_abort_reasons(simulation)) - abort_count <= max_abort_count

    submit_votes(simulation, range(4, 10))
    simulation.wait_for_round(2, TIMEOUT_SECONDS)


@pytest.mark.parametrize("missing_count", [1, 2])
def test_idle_servers_report_the_quorum_of_a_root_that_they_miss(missing_count):
    simulation = start_network(6, FIXED_RATES)
    proposer = get_status(simulation, 0).proposer
    others = sorted(set(range(6)) - {proposer})
    cut_links(simulation, [proposer], others[:missing_count])
    simulation.scheduler.advance_time(120)

    assert {get_status(simulation, peer).cause for peer in others} == {"waiting_for_votes"}


@pytest.mark.parametrize("server", range(3))
@pytest.mark.parametrize("side", [range(3), range(3, 8)])
def test_idle_phones_report_the_quorum_despite_a_partly_connected_server(server, side):
    simulation, _, phones = start_fleet(3, 5)
    cut_links(simulation, [server], side)
    simulation.scheduler.advance_time(120)

    assert "no_quorum" not in [get_status(simulation, peer).cause for peer in phones]


def test_backups_hide_no_lost_quorum():
    simulation = start_network(10, FIXED_RATES)
    simulation.cut_off_peers([9])
    simulation.scheduler.advance_time(60)
    simulation.cut_off_peers(range(5, 9))
    simulation.scheduler.advance_time(60)

    for _ in range(60):
        assert all(process.peer.lacks_quorum for process in simulation.list_processes())
        simulation.scheduler.advance_time(1)


def test_idle_peers_count_the_children_that_miss_a_running_parent():
    simulation = start_network(12, FIXED_RATES, relay_fanout=3)
    layout = simulation.chain.epoch.layout
    parent, child = layout.ranked[0], layout.ranked[layout.tree.get_child_nodes(0)[0]]
    cut_links(simulation, [parent], [child])
    simulation.scheduler.advance_time(120)

    assert get_status(simulation, parent).progress.reachable_count == 12


@pytest.mark.parametrize("is_healed", [False, True])
def test_vote_is_recovered_from_holders_that_the_abort_omits(is_healed):
    """Without the heal, only one holder of the voter's new cell reaches them."""
    simulation, servers, (voter, *_) = start_fleet(12, 3, holders_per_cell=3)
    old_holders = simulation.chain.epoch.layout.get_cell(voter).holders
    others = sorted(set(servers) - set(old_holders))
    admit_votes(simulation, [voter])
    simulation.stop_peers(range(12, 15))
    cut = cut_links(simulation, old_holders, others)
    submit_votes(simulation, others)
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")
    epoch = simulation.chain.epoch
    cell = epoch.layout.get_cell(voter)
    leader = cell.get_first_leader(epoch.height)
    *_, searcher = (holder for holder in cell.iterate_holders(voter) if holder != leader)
    cut.destinations -= PeerSet.from_indices(others if is_healed else [searcher])

    assert voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


def test_voter_reports_the_quorum_that_a_partly_connected_proposer_denies():
    simulation, _, _ = start_fleet(3, 0, outbound_only_count=3)
    cut_links(simulation, [2], [0, 1, 5])
    cut_links(simulation, [5], [0, 1])
    simulation.scheduler.advance_time(120)
    submit_votes(simulation, [3])
    simulation.scheduler.advance_time(120)

    for _ in range(30):
        assert get_status(simulation, 3).cause == "waiting_for_votes"
        simulation.scheduler.advance_time(1)


def test_children_of_a_root_that_loses_its_quorum_never_deny_that_of_a_backup():
    simulation = start_network(6, FIXED_RATES)
    proposer = get_status(simulation, 0).proposer
    others = sorted(set(range(6)) - {proposer})
    cut_links(simulation, [proposer], others[:3])

    for _ in range(900):
        assert {get_status(simulation, peer).cause for peer in others} == {"waiting_for_votes"}
        simulation.scheduler.advance_time(0.1)


def test_root_asks_a_server_for_copies_although_its_substitute_reports():
    simulation, _, _ = start_fleet(6, 0, outbound_only_count=3, relay_fanout=3)
    cut_links(simulation, [1, 3, 6, 7, 8], [0]).is_one_way = True
    cut_links(simulation, [1], [0, 2, 3, 4, 5, 6, 8])
    cut_links(simulation, [7], [0, 1, 2, 3, 5, 6, 8])
    simulation.scheduler.advance_time(120)

    causes = {get_status(simulation, peer).cause for peer in (2, 3, 4, 5, 6, 8)}
    assert causes == {"waiting_for_votes"}


def test_peer_that_becomes_a_root_never_denies_the_quorum():
    simulation = start_network(7, FIXED_RATES, holders_per_cell=5, relay_fanout=32)
    cut_links(simulation, [1], [2, 5])
    cut_links(simulation, [5], [0]).is_one_way = True

    for _ in range(900):
        assert get_status(simulation, 2).cause == "waiting_for_votes"
        simulation.scheduler.advance_time(0.1)
