"""A role moves only if several peers miss its leader, and stays with the successor."""

import pytest

from tallynet.consensus.messages import Accept, Ballot, Log, Prepare
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.election import (
    LeaderNotice,
    LeaderTransfer,
    PreVoteReply,
    PreVoteRequest,
)
from tallynet.protocol.messages.relay import RelayReply, RelayRequest
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    cut_links,
    get_status,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

PEER_COUNT = 24
ROLES = ["cell_leader", "proposer"]
PREEMPTIONS = (Mark.CELL_LEADER_PREEMPTED, Mark.PROPOSER_PREEMPTED)


def start_second_round():
    simulation = start_network(PEER_COUNT, FIXED_RATES)
    run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(2 * FIXED_RATES.heartbeat_interval_seconds)  # for round trips
    return simulation


def list_candidates(simulation, role):
    epoch = simulation.chain.epoch
    if role == "proposer":
        return list(dict.fromkeys(epoch.layout.iterate_proposers(epoch.height)))
    return list(epoch.layout.cells[0].iterate_leaders(epoch.height))


def collect_leaders(simulation, role, peers):
    return {getattr(get_status(simulation, peer), role) for peer in peers}


def count_marks(simulation, marks):
    return sum(simulation.count_marks()[mark] for mark in marks)


def test_undisturbed_round_has_no_election_message():
    simulation = start_second_round()
    counts = count_sent_messages(simulation)
    run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(3)

    assert counts
    assert not counts.keys() & {PreVoteRequest, PreVoteReply, LeaderNotice, LeaderTransfer}


@pytest.mark.parametrize("role", ROLES)
def test_silent_leader_is_replaced_before_it_is_suspected(role):
    simulation = start_second_round()
    leader, successor, *_, last_voter = list_candidates(simulation, role)
    admit_votes(simulation, set(range(PEER_COUNT)) - {last_voter})
    simulation.cut_off_peers([leader])
    submit_votes(simulation, [last_voter])
    process = simulation.nodes[successor].process

    simulation.wait_until(
        lambda: process.peer.marks[Mark.LEADER_ELECTED], TIMEOUT_SECONDS, "the election"
    )
    assert leader not in process.peer._detector.suspected
    assert len(simulation.wait_for_round(2, TIMEOUT_SECONDS).counted) == PEER_COUNT


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("role", ROLES)
def test_returning_leader_follows_its_successor(role, is_restarted):
    simulation = start_second_round()
    leader, successor, *others = list_candidates(simulation, role)
    admit_votes(simulation, others[:3])
    if is_restarted:
        simulation.stop_peers([leader])
    else:
        simulation.cut_off_peers([leader])
    admit_votes(simulation, others[3:6])
    simulation.scheduler.advance_time(15)
    simulation.network.cuts.clear()
    if is_restarted:
        start_peers(simulation, [leader])
    marks = simulation.nodes[successor].process.peer.marks
    preemption_count = sum(marks[mark] for mark in PREEMPTIONS)

    admit_votes(simulation, [leader, *others[6:9]])
    simulation.scheduler.advance_time(2 * FIXED_RATES.takeover_delay_seconds)

    assert collect_leaders(simulation, role, range(PEER_COUNT)) == {successor}
    assert len(run_round(simulation, range(PEER_COUNT)).counted) == PEER_COUNT
    assert sum(marks[mark] for mark in PREEMPTIONS) == preemption_count


def test_standby_that_alone_misses_the_leader_starts_no_ballot():
    simulation = start_second_round()
    leader, standby, *others = list_candidates(simulation, "cell_leader")
    preemption_count = count_marks(simulation, PREEMPTIONS)
    cut = cut_links(simulation, [leader], [standby])
    admit_votes(simulation, others[:5])
    marks = simulation.nodes[standby].process.peer.marks
    simulation.wait_until(lambda: marks[Mark.PRE_VOTE_REFUSED], TIMEOUT_SECONDS, "the refusal")
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(FIXED_RATES.max_retry_delay_seconds)

    assert len(run_round(simulation, range(PEER_COUNT)).counted) == PEER_COUNT
    assert count_marks(simulation, PREEMPTIONS) == preemption_count
    assert not marks[Mark.LEADER_ELECTED]


@pytest.mark.parametrize("voter_count", [0, 10])
@pytest.mark.parametrize("role", ROLES)
def test_resigning_leader_hands_its_role_over_while_it_runs(role, voter_count):
    simulation = start_second_round()
    leader, successor, *others = list_candidates(simulation, role)
    admit_votes(simulation, others[:voter_count])
    process = simulation.nodes[leader].process

    def has_resigned():
        process.request_flush()
        return not process.call_peer(process.peer.resign_roles)

    simulation.wait_until(has_resigned, TIMEOUT_SECONDS, "the handover")
    simulation.scheduler.advance_time(0.2)

    assert collect_leaders(simulation, role, range(PEER_COUNT)) == {successor}
    simulation.stop_peers([leader])
    assert len(run_round(simulation, [successor, *others]).counted) == PEER_COUNT - 1


@pytest.mark.parametrize("role", ROLES)
def test_successor_keeps_its_role_in_later_rounds(role):
    simulation = start_second_round()
    leader, successor, *_ = list_candidates(simulation, role)
    admit_votes(simulation, [successor])
    simulation.stop_peers([leader])
    simulation.scheduler.advance_time(1)
    start_peers(simulation, [leader])
    for _ in range(2):
        run_round(simulation, range(PEER_COUNT))
        assert collect_leaders(simulation, role, range(PEER_COUNT)) == {successor}


@pytest.mark.parametrize("seed", range(3))
def test_backup_of_a_partition_stops_leading_at_the_heal(seed):
    simulation = start_network(PEER_COUNT, FIXED_RATES, seed)
    simulation.cut_off_peers(list_candidates(simulation, "cell_leader")[PEER_COUNT // 2 :])
    submit_votes(simulation, range(1, PEER_COUNT))  # the round stays open for peer 0
    simulation.scheduler.advance_time(3 * FIXED_RATES.takeover_delay_seconds)
    assert count_marks(simulation, [Mark.BACKUP_LEADS])

    simulation.network.cuts.clear()
    simulation.scheduler.advance_time(FIXED_RATES.max_retry_delay_seconds)

    attempts = (process.peer._attempt for process in simulation.list_processes())
    assert sum(attempt.cell_leader.is_leading for attempt in attempts) == 1


def test_proposer_without_a_quorum_receives_an_accepted_proposal_once():
    simulation = start_network(7, FIXED_RATES)
    proposer, successor, *others = list_candidates(simulation, "proposer")
    holder = next(peer for peer in others if peer != successor)
    logs = []

    def filter_frame(process, destination, frame):
        for message in list(frame):
            if type(message) is RelayRequest and process.index == proposer:
                if type(message.request) is Accept and destination != holder:
                    frame.remove(message)
            elif type(message) is RelayReply and destination == successor:
                logs.extend(message.reply.newer_logs)

    simulation.hooks.on_send.insert(0, filter_frame)
    submit_votes(simulation, range(7))
    acceptor = simulation.nodes[holder].process.peer._attempt.fleet_acceptor
    simulation.wait_until(lambda: acceptor.state.log.entries, TIMEOUT_SECONDS, "the proposal")
    simulation.stop_peers(set(range(7)) - {successor, holder})
    simulation.scheduler.advance_time(60)

    assert len(logs) == 1


def test_only_fast_server_proposes_again_in_the_next_round():
    role = "proposer"
    members = [build_member(index, 256 if index else 5_000) for index in range(7)]
    simulation = start_network(members, FIXED_RATES)
    assert list_candidates(simulation, role)[0] == 0
    admit_votes(simulation, [1])
    simulation.stop_peers([0])
    simulation.scheduler.advance_time(1)
    start_peers(simulation, [0])
    assert collect_leaders(simulation, role, range(7)) != {0}

    run_round(simulation, range(7))
    assert collect_leaders(simulation, role, range(7)) == {0}


def test_proposer_that_reaches_its_electors_has_no_backoff():
    simulation = start_second_round()
    leader, rival, *others = list_candidates(simulation, "proposer")
    admit_votes(simulation, others[:3])
    process, other = (simulation.nodes[peer].process for peer in (leader, others[-1]))
    for count in range(1, 9):
        prepare = Prepare(Ballot(1_000 * count, rival, 0), Log().log_id)
        other.peer._attempt.fleet_acceptor.handle_request(prepare, lambda _: None)
        other.request_flush()
        process.peer._attempt._proposer._start_poll()
        process.request_flush()
        simulation.scheduler.advance_time(FIXED_RATES.retry_delay_seconds)

    assert process.peer.marks[Mark.PROPOSER_PREEMPTED] == 8
    submit_votes(simulation, range(PEER_COUNT))
    simulation.wait_for_round(2, FIXED_RATES.ping_timeout_seconds)
