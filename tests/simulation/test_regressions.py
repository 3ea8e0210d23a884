"""One directed scenario for each bug that a seed found. journal/simulation.md describes them."""

import itertools

from msgspec import structs

from tallynet.consensus.messages import NO_BALLOT, Ballot, Prepare
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol import messages
from tallynet.protocol.admission.cell_log import get_vote_id
from tallynet.protocol.chain.decision import Abort, Decision, Proposal
from tallynet.protocol.closing.supervisor import Supervisor
from tallynet.protocol.interface import Table
from tallynet.protocol.marks import Mark
from tallynet.protocol.serialization import encode_value
from tallynet.protocol.timing import Timing
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    join_peers,
    list_abort_reasons,
    list_running_peers,
    run_round,
    start_network,
    start_peers,
)


def test_cell_leader_notices_a_higher_ballot_while_it_waits_for_receipts():
    simulation = start_network(3)
    leader = get_status(simulation, 0).cell_leader
    rival, holder = (peer for peer in range(3) if peer != leader)
    prepare = Prepare(Ballot(100, rival, 0), (NO_BALLOT, 0))
    simulation.nodes[holder].process.receive_frame(rival, [messages.CellRequest(2, prepare)])

    assert len(run_round(simulation, range(3)).counted) == 3


def test_vector_that_is_acknowledged_after_a_lost_disk_is_kept_over_an_abort():
    simulation = start_network(6, Timing(membership_delay_seconds=1))
    client, first_vector = simulation.clients[0], [1] * PROBE_COUNT
    client.set_vector(1, first_vector)
    admit_votes(simulation, [0])
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    client.submit_other_vote(1, timeout=0)
    simulation.scheduler.advance_time(5)
    client.set_vector(1, first_vector)
    admit_votes(simulation, [0])

    join_peers(simulation, 1)
    final_round = run_round(simulation, range(7))

    assert final_round.decision.attempt == 2
    assert final_round.counted[0] == get_vote_id(hash_integers(first_vector))


def test_outbound_only_peers_count_for_the_quorum_after_their_relays_are_lost():
    members = [build_member(index, accepts_inbound=index < 20) for index in range(30)]
    simulation = start_network(members, relay_fanout=2)
    inner_peers = simulation.chain.epoch.layout.ranked[2:14]  # the parents of all 10 among them
    simulation.stop_peers(inner_peers)

    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 18


def test_removal_that_leaves_most_peers_wiped_waits_until_they_count_again():
    simulation = start_network(7)
    for peer in range(3):
        simulation.wipe_peer(peer)
    simulation.network.lost_types = {messages.FreshnessReply}
    simulation.start_peers(range(3))
    simulation.request_removal(simulation.nodes[6].process, [3, 4])
    simulation.scheduler.advance_time(60)
    simulation.network.lost_types = set()
    simulation.wait_for_catch_up(range(3), TIMEOUT_SECONDS)

    run_round(simulation, list(simulation.registered))
    simulation.wait_until(lambda: len(simulation.registered) == 5, TIMEOUT_SECONDS, "the removal")


def test_holder_that_missed_the_close_keeps_the_closed_set():
    simulation = start_network(5)
    simulation.network.lost_types = {messages.CellClosed}
    run_round(simulation, range(5))
    simulation.scheduler.advance_time(1)

    assert all(node.storage.read_rows(Table.CLOSED_SET, 2) for node in simulation.nodes.values())


def test_attempt_is_aborted_if_no_reachable_peer_has_a_closed_set():
    simulation = start_network(5, holders_per_cell=1)
    lost_peer = (get_status(simulation, 0).proposer + 1) % 5
    cell_index = get_status(simulation, lost_peer).cell
    simulation.network.lost_types = {messages.TaskResult}
    admit_votes(simulation, [lost_peer])
    simulation.scheduler.advance_time(1)
    simulation.stop_peers([lost_peer])
    simulation.network.lost_types = set()

    run_round(simulation, list_running_peers(simulation))

    expected_reason = f"no reachable peer has the closed set of cell {cell_index}"
    assert list_abort_reasons(simulation) == [expected_reason]


def test_cell_leaders_that_suspect_all_voters_do_not_shrink_the_next_layout():
    simulation = start_network(12, holders_per_cell=3)
    cells = simulation.chain.epoch.layout.cells

    def report_all_unreachable(process, destination, frame):
        for position, message in enumerate(frame):
            if isinstance(message, messages.CellReport) and message.coverage is not None:
                voters = cells[message.cell_index].voters
                frame[position] = structs.replace(message, unreachable=voters)

    simulation.hooks.on_send.insert(0, report_all_unreachable)

    reachable = run_round(simulation, range(12)).decision.reachable
    assert len(reachable) >= simulation.chain.compute_quorum(height=2)


def test_removal_waits_until_the_remaining_peers_have_all_labels():
    simulation = start_network(3)
    for _ in range(3):
        run_round(simulation, range(3))
    simulation.network.lost_types = {messages.LabelsReply}
    join_peers(simulation, 2)
    simulation.request_removal(simulation.nodes[3].process, range(3))
    simulation.scheduler.advance_time(60)
    assert len(simulation.registered) == 5

    simulation.network.lost_types = set()
    simulation.wait_until(lambda: len(simulation.registered) == 2, TIMEOUT_SECONDS, "the removal")
    simulation.clients[4].read_round(1)
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def test_refused_removal_takes_effect_once_a_partition_has_healed():
    simulation = start_network(10)
    cut = simulation.cut_off_peers([0, 1, 2, 3])
    simulation.request_removal(simulation.nodes[9].process, [8])
    simulation.scheduler.advance_time(60)
    assert 8 in simulation.registered

    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(60)
    assert 8 not in simulation.registered


def test_holder_that_missed_the_close_fetches_the_closed_set():
    simulation = start_network(5)
    simulation.stop_peers([0])
    height = run_round(simulation, range(1, 5)).decision.height
    start_peers(simulation, [0])
    simulation.scheduler.advance_time(30)
    assert simulation.nodes[0].storage.read_rows(Table.CLOSED_SET, height)


def test_peer_never_suspects_itself():
    simulation = start_network(10, quorum_percent=100, holders_per_cell=4, relay_fanout=2)
    for process in simulation.list_processes():
        process.report_failure(process.index)

    assert len(run_round(simulation, range(10)).counted) == 10
    assert not any(p.peer.marks[Mark.PEER_SUSPECTED] for p in simulation.list_processes())


def test_refused_removal_does_not_hold_up_that_of_an_unregistered_peer():
    simulation = start_network(3)
    simulation.request_removal(simulation.nodes[0].process, [0, 1, 2, 3])
    simulation.scheduler.advance_time(30)

    registry = simulation.chain.epoch.registry
    assert (registry.removed, list(registry.members)) == ({3}, [0, 1, 2])


def test_reports_of_a_lost_vote_leave_no_gap_in_which_the_abort_would_lapse():
    simulation = start_network(5)
    process, report_times = simulation.nodes[0].process, []
    simulation.hooks.on_send.append(
        lambda _, __, frame: report_times.extend(
            simulation.scheduler.now for item in frame if isinstance(item, messages.VoteLost)
        )
    )
    restorer = process.peer._talliers.get_tallier(simulation.chain.epoch.height).restorer
    for _ in range(40):
        restorer.rebuild_vote(1, bytes(8))  # no holder has such a vote
        process.request_flush()
        simulation.scheduler.advance_time(1)

    assert len(report_times) > 5
    assert (
        max(b - a for a, b in itertools.pairwise(report_times)) < Timing().abort_timeout_seconds / 2
    )


def test_status_names_the_first_round_whose_labels_are_missing():
    simulation = start_network(5)
    for _ in range(12):
        run_round(simulation, range(5))
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    assert 1 <= get_status(simulation, 0).first_missing_round < 12

    simulation.scheduler.advance_time(20)
    assert get_status(simulation, 0).first_missing_round is None


def test_proposals_that_differ_only_in_the_order_of_uplinks_are_told_apart():
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    acceptor = simulation.nodes[0].process.peer._attempt.fleet_acceptor
    for uplinks in ({1: 500, 2: 600}, {2: 600, 1: 500}):
        decision = Decision(*epoch.position, Abort(""), epoch.registry.indices, uplinks=uplinks)
        assert acceptor.verify_entry(encode_value(Proposal(decision)))
        assert acceptor.find_proposal(decision.compute_hash()) is not None


def test_tally_is_recomputed_if_a_poll_refutes_the_reports_of_a_minority(monkeypatch):
    simulation = start_network(10)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    proposer = next(layout.iterate_proposers(height))
    victim = next(peer for peer in layout.cells[0].holders if peer != proposer)  # counts a slice
    simulation.network.lost_types.add(messages.TaskResult)
    admit_votes(simulation, range(10))
    simulation.stop_peers([victim])
    suspected = PeerSet.from_indices(layout.ranked[-5:])
    monkeypatch.setattr(Supervisor, "unreachable", suspected | PeerSet.from_indices([victim]))
    simulation.scheduler.advance_time(30)
    simulation.network.lost_types.clear()

    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 10
    assert list_abort_reasons(simulation) == []
