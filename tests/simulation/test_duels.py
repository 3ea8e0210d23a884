"""Several proposers compete, as under partial links, and each phase of a ballot is slow."""

from collections import Counter

import pytest

from tallynet.consensus.messages import Accept
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.roles.proposer.supervisor import Phase
from tallynet.protocol.services.routing.relay import Relay
from tests.simulation.support import (
    FIXED_RATES,
    deliver_message,
    run_round,
    start_network,
    submit_votes,
)

PHASE_SECONDS = 15  # as when each level of the relay tree waits for a silent peer


def delay_acceptors(monkeypatch):
    deliver_request, check_timeouts = Relay._deliver_request, Relay.check_timeouts

    def deliver_old_requests(relay):
        for broadcast in list(relay._broadcasts.values()):
            if relay._clock.check_deadline(broadcast.start_time + PHASE_SECONDS):
                deliver_request(relay, broadcast)
        check_timeouts(relay)

    monkeypatch.setattr(Relay, "_deliver_request", lambda relay, broadcast: None)
    monkeypatch.setattr(Relay, "check_timeouts", deliver_old_requests)


def run_contested_round(monkeypatch, proposer_count, seed):
    simulation = start_network(2 * proposer_count + 1, FIXED_RATES, seed=seed)
    delay_acceptors(monkeypatch)
    for process in simulation.list_processes()[:proposer_count]:
        proposer = process.peer._attempt._proposer
        proposer.election._requests.should_lead = lambda candidates: True
        proposer.supervisor._enter_phase(Phase.VOTING)
    submit_votes(simulation, simulation.nodes)
    simulation.wait_for_round(1, 16 * PHASE_SECONDS)


@pytest.mark.parametrize("seed", range(12))
def test_one_of_several_proposers_finishes_both_phases(monkeypatch, seed):
    run_contested_round(monkeypatch, 3, seed)


def test_one_of_many_proposers_finishes_both_phases(monkeypatch):
    for seed in range(5):
        run_contested_round(monkeypatch, 12, seed)


def test_one_of_thirty_proposers_finishes_both_phases(monkeypatch):
    for seed in range(5):
        run_contested_round(monkeypatch, 30, seed)


def test_result_is_not_proposed_in_a_superseded_ballot():
    simulation = start_network(7, FIXED_RATES)
    epoch = simulation.chain.epoch
    _, competitor_index, *_ = epoch.layout.iterate_proposers(epoch.height)
    competitor = simulation.nodes[competitor_index].process
    competitor.peer._attempt._proposer._start_poll()
    competitor.request_flush()
    simulation.scheduler.advance_time(1)
    preemption_count = simulation.count_marks()[Mark.PROPOSER_PREEMPTED]

    run_round(simulation, simulation.nodes)

    assert simulation.count_marks()[Mark.PROPOSER_PREEMPTED] == preemption_count


def count_preemptions_after_a_heal(partition_seconds, seed):
    """Split the fleet at the proposal. The round must be final 10 s after the heal."""
    simulation = start_network(60, FIXED_RATES, seed, relay_fanout=3)
    submit_votes(simulation, range(60))
    cuts = []

    def split_fleet(process, recipient, frame):
        requests = [item.request for item in frame if type(item) is RelayRequest]
        if not cuts and any(type(request) is Accept for request in requests):
            cuts.append(simulation.cut_off_peers(range(0, 60, 2)))

    simulation.hooks.on_send.append(split_fleet)
    simulation.wait_until(lambda: bool(cuts), 60, "the proposal")
    simulation.scheduler.advance_time(partition_seconds)
    simulation.network.cuts.clear()
    simulation.wait_for_round(1, 10)
    return simulation.count_marks()[Mark.PROPOSER_PREEMPTED]


@pytest.mark.parametrize("partition_seconds", [20, 30])
def test_ballot_from_a_healed_partition_is_no_duel(partition_seconds):
    """If the higher ballot is the first to reach a quorum, no proposer is preempted."""
    assert sum(count_preemptions_after_a_heal(partition_seconds, seed) for seed in range(4))


def test_backup_does_not_preempt_a_small_proposal_whose_chunks_are_slow():
    simulation = start_network(2, FIXED_RATES, chunk_seconds=2.0, relay_chunk_bytes=40)
    epoch = simulation.chain.epoch
    proposer, backup = dict.fromkeys(epoch.layout.iterate_proposers(epoch.height))
    relay = simulation.nodes[backup].process.peer._attempt.relay
    submit_votes(simulation, simulation.nodes)
    simulation.wait_until(relay.has_proposal, PHASE_SECONDS, "the proposal")
    report = CellReport(epoch.height, level=1, cells=PeerSet.from_index(0), is_voting=True)
    counts, deadline = Counter(), simulation.scheduler.now + 2 * PHASE_SECONDS
    simulation.hooks.on_send.append(
        lambda process, _, frame: counts.update(
            process.index for message in frame if type(message) is RelayRequest
        )
    )
    while simulation.chain.epoch.height == epoch.height and simulation.scheduler.now < deadline:
        deliver_message(simulation, backup, backup, report)
        simulation.scheduler.advance_time(0.5)

    assert simulation.chain.epoch.round_number == 2
    assert counts.keys() <= {proposer}
