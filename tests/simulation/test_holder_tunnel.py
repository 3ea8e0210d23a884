"""Released votes count if the network reaches their holders only through another peer."""

import dataclasses

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.inventory import InventoryReply, SealedMessage
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.messages.reports import InputLost
from tallynet.protocol.messages.tallying import FragmentsReply, TaskRequest, TaskResult
from tallynet.protocol.roles.proposer.loss_reports import LossKind
from tallynet.runtime.keys import derive_tunnel_key, generate_peer_key
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    cut_links,
    get_status,
    list_abort_reasons,
    list_recovered_voters,
    record_messages,
    request_checkpoint,
    run_round,
    start_fleet,
    start_peers,
    submit_votes,
)


def cut_off_holders(server_count=12):
    """The holders of some offline voters keep their links only to outbound-only peers."""
    simulation, servers, phones = start_fleet(server_count, 4, 12, holders_per_cell=3)
    cell = simulation.chain.epoch.layout.get_cell(phones[0])
    voters = [phone for phone in phones if phone in cell.voters]
    admit_votes(simulation, voters)
    simulation.stop_peers(phones)
    cut_links(simulation, cell.holders, set(servers) - set(cell.holders))
    return simulation, voters, sorted(set(range(phones[0])) - set(cell.holders))


def test_votes_of_holders_that_only_outbound_only_peers_reach_are_counted():
    """history-6"""
    simulation, voters, others = cut_off_holders()
    submit_votes(simulation, others)

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() >= {*voters, *others}
    assert len(list_abort_reasons(simulation)) == 1
    assert simulation.count_marks()[Mark.REQUEST_TUNNELED]


def test_vote_from_the_tunnel_reaches_an_executor_that_was_refused_before(monkeypatch):
    """hang-9300074. At this latency, each rebuild expires before its executor asks again."""
    simulation, voters, others = cut_off_holders(18)
    scenario = dataclasses.replace(simulation.scenario, max_latency_seconds=0.3)
    monkeypatch.setattr(simulation.network, "_scenario", scenario)
    submit_votes(simulation, others)

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() >= {*voters, *others}


def test_holder_that_stops_just_after_its_start_costs_no_tally_timeout():
    """hang-9305. The proposer has heard it through the tunnel, and has not dialled it yet."""
    simulation, servers, (voter,) = start_fleet(9, 1, 9, holders_per_cell=3)
    holders = simulation.chain.epoch.layout.get_cell(voter).holders
    holder, others = holders[0], [peer for peer in servers if peer not in holders]
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, *holders])
    admit_votes(simulation, others[:1])
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")
    admit_votes(simulation, others[1:2])
    proposer = get_status(simulation, others[0]).proposer

    def lose_direct_messages(process, destination, frame):
        if {process.index, destination} == {proposer, holder}:
            frame[:] = [item for item in frame if type(item) is Ping and process.index == holder]

    cut_links(simulation, [holder], set(others) - {proposer})
    simulation.hooks.on_send.insert(0, lose_direct_messages)
    simulation.start_peers([holder])
    simulation.wait_until(
        lambda: list_recovered_voters(simulation), TIMEOUT_SECONDS, "the recovery"
    )
    simulation.nodes[holder].process.pause()

    simulation.wait_until(
        lambda: len(list_abort_reasons(simulation)) == 2, TIMEOUT_SECONDS, "the second abort"
    )


def test_intermediary_sees_no_fragment_and_no_inventory():
    simulation, voters, others = cut_off_holders()
    records = [record_messages(simulation, kind) for kind in (FragmentsReply, InventoryReply)]
    sealed = record_messages(simulation, SealedMessage)
    submit_votes(simulation, others)
    vote_id = simulation.wait_for_round(1, TIMEOUT_SECONDS).counted[voters[0]]

    is_server = simulation.chain.epoch.is_server
    assert all(is_server(destination) for items in records for _, destination, _ in items)
    assert sealed and not any(vote_id in message.ciphertext for _, _, message in sealed)


def test_altered_messages_are_dropped_and_the_round_ends_without_their_votes():
    simulation, voters, others = cut_off_holders()

    def flip_bit(process, _, frame):
        for position, message in enumerate(frame):
            if type(message) is SealedMessage and message.source != process.index:
                ciphertext = bytes([message.ciphertext[0] ^ 1]) + message.ciphertext[1:]
                frame[position] = replace(message, ciphertext=ciphertext)

    simulation.hooks.on_send.insert(0, flip_bit)
    submit_votes(simulation, others)

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys().isdisjoint(voters)
    assert simulation.count_marks()[Mark.MESSAGE_REFUSED]


def test_only_the_two_servers_derive_their_key():
    keys = [generate_peer_key() for _ in range(3)]
    members = [replace(build_member(0), public_key=key.public_key) for key in keys]

    first, second, third = (
        derive_tunnel_key(keys[own].private_key, members[other])
        for own, other in ((0, 1), (1, 0), (2, 0))
    )

    assert first == second != third


def test_holder_that_has_answered_both_ways_and_stops_costs_no_tally_timeout():
    simulation, voters, others = cut_off_holders()
    holders = simulation.chain.epoch.layout.get_cell(voters[0]).holders
    admit_votes(simulation, others[:1])
    simulation.wait_until(
        lambda: list_recovered_voters(simulation), TIMEOUT_SECONDS, "the recovery"
    )
    simulation.network.lost_types = {FragmentsReply, TaskResult, SealedMessage}
    simulation.network.cuts.clear()
    simulation.scheduler.advance_time(10)
    simulation.stop_peers(holders)
    simulation.network.lost_types = set()

    simulation.wait_until(
        lambda: len(list_abort_reasons(simulation)) == 2, TIMEOUT_SECONDS, "the second abort"
    )
    start_peers(simulation, holders)
    assert set(voters) <= run_round(simulation, others).counted.keys()


def split_three_servers(is_listed):
    """Server 2 reaches only the outbound-only peers. The others hold two offline voters' votes."""
    simulation, servers, _ = start_fleet(3, 0, 10)
    voters, others = [11, 12], list(range(2, 11))
    simulation.stop_peers([2])
    run_round(simulation, [0, 1, *range(3, 13)])
    admit_votes(simulation, voters)
    simulation.stop_peers(voters)
    cut_links(simulation, [2], servers[:2])
    if is_listed:
        simulation.wait_until(
            lambda: simulation.chain.epoch.ledger.batches, TIMEOUT_SECONDS, "the checkpoint"
        )
    simulation.network.lost_types = {SealedMessage}  # or its vote would need no abort
    start_peers(simulation, [2])
    submit_votes(simulation, [2])
    simulation.wait_until(lambda: list_abort_reasons(simulation), 300, "the abort")
    simulation.network.lost_types = set()
    return simulation, voters, others


def test_votes_that_a_checkpoint_has_listed_are_fetched_through_the_tunnel():
    """durability-31: the recovered batch has the checksum of the released one."""
    simulation, voters, others = split_three_servers(is_listed=True)
    submit_votes(simulation, others)

    assert simulation.wait_for_round(2, TIMEOUT_SECONDS).counted.keys() >= set(voters)


def test_stopped_holder_does_not_keep_the_tunnel_from_asking_another():
    """durability-32"""
    simulation, voters, others = split_three_servers(is_listed=False)

    def stop_holder(decision):
        if getattr(decision.outcome, "recovered", ()):
            simulation.scheduler.call_later(0, simulation.stop_peers, [0])

    simulation.chain.on_decision.append(stop_holder)
    simulation.wait_until(
        lambda: list_recovered_voters(simulation), TIMEOUT_SECONDS, "the recovery"
    )
    submit_votes(simulation, others)

    assert simulation.wait_for_round(2, TIMEOUT_SECONDS).counted.keys() >= set(voters)
    assert simulation.nodes[0].process is None


def test_lost_tunnel_request_delays_the_round_by_under_a_minute():
    """durability-32"""
    simulation, _, others = split_three_servers(is_listed=False)

    def interrupt_tunnel(decision):
        if getattr(decision.outcome, "recovered", ()):
            simulation.network.lost_types = lost_types = {SealedMessage}
            simulation.scheduler.call_later(10, lost_types.clear)

    simulation.chain.on_decision.append(interrupt_tunnel)
    simulation.wait_until(
        lambda: list_recovered_voters(simulation), TIMEOUT_SECONDS, "the recovery"
    )
    start_time = simulation.scheduler.now
    submit_votes(simulation, others)
    simulation.wait_for_round(2, 600)

    assert simulation.scheduler.now - start_time < 60


@pytest.mark.parametrize("relay", [1, 9])
def test_listed_votes_whose_holders_only_a_relay_reaches_cost_no_tally_timeout(relay):
    """hang-943"""
    simulation, _, phones = start_fleet(12, 4, 12, holders_per_cell=3)
    cell = simulation.chain.epoch.layout.get_cell(phones[0])
    voters = {phone for phone in phones if phone in cell.voters}
    others = set(range(phones[0])) - set(cell.holders)
    admit_votes(simulation, voters)
    simulation.stop_peers(phones)
    simulation.network.lost_types = {TaskRequest}  # so that no sum replaces the listed votes
    request_checkpoint(simulation)
    simulation.scheduler.advance_time(1)
    cut = cut_links(simulation, cell.holders, others)
    submit_votes(simulation, others)
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")

    cut.destinations -= PeerSet.from_index(relay)
    simulation.scheduler.advance_time(15)
    simulation.network.lost_types = set()

    assert simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted.keys() >= voters | others


def test_keepers_behind_the_tunnel_prove_no_loss_of_the_sum():
    simulation, servers, _ = start_fleet(5, 0, 8)
    epoch, keepers = simulation.chain.epoch, PeerSet.from_indices(servers[1:])
    losses = simulation.nodes[0].process.peer._sequence.attempt._proposer.supervisor.losses
    losses.add_report(InputLost(epoch.height, 0, 0, None, keepers, is_sum=True))

    losses.record_complete_poll(epoch.registry.acceptors - keepers, tunneled=keepers)
    assert not losses.list_proven_losses(LossKind.SUM)

    losses.record_complete_poll(epoch.registry.acceptors - keepers)
    assert losses.list_proven_losses(LossKind.SUM)
