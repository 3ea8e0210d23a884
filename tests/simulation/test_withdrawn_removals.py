"""A batch of removals that was refused or cancelled never takes effect."""

from tallynet.consensus.messages import Accept
from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.membership import ChangeRequest, RemovalReply
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    join_peers,
    list_running_peers,
    run_round,
    start_network,
    start_peers,
)

SERVERS, SUBMITTER = list(range(7)), 0


def start_fleet():
    phones = [build_member(index, accepts_inbound=False) for index in range(7, 12)]
    return start_network([*map(build_member, SERVERS), *phones])


def call_submitter(simulation, name, *arguments):
    process = simulation.nodes[SUBMITTER].process
    result = process.call_peer(getattr(process.peer.requests, name), *arguments)
    process.request_flush()
    return result


def submit_removals(simulation, peers, **flags):
    removals = [simulation.sign_change(Removal(peer, **flags)) for peer in peers]
    call_submitter(simulation, "submit_removals", removals)


def wait_for_state(simulation, state):
    def has_state():
        return get_status(simulation, SUBMITTER).pending_removals.state == state

    simulation.wait_until(has_state, TIMEOUT_SECONDS, f"the state {state}")
    return get_status(simulation, SUBMITTER).pending_removals.reason


def assert_no_removal_follows(simulation):
    simulation.scheduler.advance_time(120)
    run_round(simulation, list_running_peers(simulation))
    assert not any(d.removals or d.accepted_removals for d in simulation.chain.decisions)


def test_refused_batch_is_not_applied_once_its_cause_is_gone():
    simulation = start_fleet()
    submit_removals(simulation, SERVERS, allows_single_server=True)
    assert "accepts connections" in wait_for_state(simulation, "refused")
    join_peers(simulation, 1)
    assert_no_removal_follows(simulation)


def test_batch_is_not_applied_while_its_refusal_is_in_transit():
    simulation = start_fleet()
    simulation.network.lost_types = {RemovalReply}
    submit_removals(simulation, SERVERS[1:])
    simulation.scheduler.advance_time(10)
    join_peers(simulation, 1)
    assert_no_removal_follows(simulation)


def test_batch_that_is_cancelled_before_its_verdict_has_no_effect():
    simulation = start_fleet()
    simulation.network.lost_types = {RemovalReply}
    submit_removals(simulation, [11])
    simulation.scheduler.advance_time(10)
    cancelled = call_submitter(simulation, "cancel_removals")
    assert (cancelled.peers, cancelled.is_final) == ([11], True)
    simulation.network.lost_types = set()
    assert_no_removal_follows(simulation)


def test_batch_that_is_cancelled_while_it_waits_for_a_decision_has_no_effect():
    simulation = start_fleet()
    admit_votes(simulation, [1])
    submit_removals(simulation, [11])
    simulation.scheduler.advance_time(10)
    cancelled = call_submitter(simulation, "cancel_removals")
    assert (cancelled.peers, cancelled.is_final) == ([11], False)
    wait_for_state(simulation, "withdrawn")
    assert_no_removal_follows(simulation)
    assert "cancelled" in wait_for_state(simulation, "refused")


def test_cancellation_is_not_called_final_while_a_proposal_has_the_batch():
    simulation = start_fleet()
    proposals = []

    def record_proposal(_, __, frame):
        if any(isinstance(getattr(message, "request", None), Accept) for message in frame):
            proposals.append(frame)
            simulation.network.lost_types = {ChangeRequest}

    simulation.hooks.on_send.append(record_proposal)
    submit_removals(simulation, [11])
    simulation.wait_until(lambda: proposals, TIMEOUT_SECONDS, "a proposal")
    assert not call_submitter(simulation, "cancel_removals").is_final
    simulation.wait_until(lambda: 11 not in simulation.registered, TIMEOUT_SECONDS, "the removal")


def test_removal_leaves_a_single_server_only_with_the_flag():
    simulation = start_fleet()
    submit_removals(simulation, SERVERS[1:])
    assert "--allow-single-server" in wait_for_state(simulation, "refused")
    submit_removals(simulation, SERVERS[1:], allows_single_server=True)
    simulation.wait_until(lambda: len(simulation.registered) == 6, TIMEOUT_SECONDS, "the removal")


def test_cancellation_after_a_restart_withdraws_the_batch_of_the_earlier_process():
    """core-23."""
    simulation = start_fleet()
    status = get_status(simulation, SUBMITTER)
    assert SUBMITTER not in (status.proposer, status.cell_leader)
    admit_votes(simulation, [1])
    submit_removals(simulation, [11])
    simulation.scheduler.advance_time(10)
    simulation.stop_peers([SUBMITTER])
    start_peers(simulation, [SUBMITTER])

    assert not call_submitter(simulation, "cancel_removals").is_final

    simulation.scheduler.advance_time(3)
    run_round(simulation, list_running_peers(simulation))
    assert_no_removal_follows(simulation)
