"""A recovered vote is given up only if it is corrupt, or has delayed its round for 300 s."""

import pytest

from tallynet.protocol.chain.released_votes import MAX_RECOVERY_COUNT
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.blobs import StoreBlob
from tallynet.protocol.messages.dispersal import Fragment, StoreFragments
from tallynet.protocol.messages.inventory import InventoryRequest, SealedMessage
from tallynet.protocol.messages.tallying import FragmentsReply, FragmentsRequest, TaskResult
from tallynet.protocol.records.serialization import decode_value, encode_value
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    admit_votes,
    list_abort_reasons,
    list_recovered_voters,
    recover_batch,
    request_checkpoint,
    run_round,
    start_fleet,
    start_peers,
    submit_votes,
    synchronize_unix_clocks,
)


def release_vote(simulation, servers, voter):
    """Stop the holders of an acknowledged vote. Return them, and the other servers."""
    holders = simulation.chain.epoch.layout.get_cell(voter).holders
    others = [peer for peer in servers if peer not in holders]
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, *holders])
    admit_votes(simulation, others[:1])
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")
    return holders, others


def fail_recovery(simulation, holder, voter):
    """`holder` answers the poll, and stops before it has supplied a fragment."""
    chain, count = simulation.chain, list_recovered_voters(simulation).count(voter)
    attempt = chain.epoch.attempt
    simulation.network.lost_types = {FragmentsReply, TaskResult, SealedMessage}
    simulation.start_peers([holder])
    simulation.wait_until(
        lambda: list_recovered_voters(simulation).count(voter) > count,
        TIMEOUT_SECONDS,
        "the recovery",
    )
    simulation.stop_peers([holder])
    simulation.network.lost_types = set()
    simulation.wait_until(lambda: chain.epoch.attempt > attempt, TIMEOUT_SECONDS, "the abort")


def is_abandoned(simulation, voter):
    return any(voter in voters for voters in simulation.chain.epoch.ledger.abandoned.values())


def test_vote_counts_after_its_holder_has_stopped_during_many_recoveries():
    """history-4, history-5"""
    simulation, servers, (voter,) = start_fleet(10, 1, holders_per_cell=3)
    holders, _ = release_vote(simulation, servers, voter)
    for _ in range(MAX_RECOVERY_COUNT + 3):
        fail_recovery(simulation, holders[0], voter)
        simulation.scheduler.advance_time(60)
    start_peers(simulation, holders)

    assert voter in run_round(simulation, servers).counted


def test_holder_that_stops_in_each_recovery_delays_a_complete_round_for_the_tally_timeout(
    monkeypatch,
):
    simulation, servers, (voter,) = start_fleet(15, 1, holders_per_cell=3)
    synchronize_unix_clocks(simulation, monkeypatch)
    holders, others = release_vote(simulation, servers, voter)
    admit_votes(simulation, others[:-1])  # each attempt waits for the last one
    start_time = simulation.scheduler.now
    while not is_abandoned(simulation, voter):
        fail_recovery(simulation, holders[0], voter)

    assert 1 <= (simulation.scheduler.now - start_time) / PROMPT_CHANGES.tally_timeout_seconds < 1.5
    simulation.start_peers(holders[:1])
    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() >= set(others[:-1])


def delete_fragments(simulation, servers, height):
    """Stop `servers`, and return the fragments of `height` that were on their disks."""
    simulation.stop_peers(servers)
    fragments = []
    for server in servers:
        storage = simulation.nodes[server].storage
        rows = storage.read_rows(Table.FRAGMENT, height)
        fragments += (item for row in rows.values() for item in decode_value(row, list[Fragment]))
        keys = {Key(Table.FRAGMENT, height, name) for name in rows}
        storage.apply_batch(WriteBatch({}, {}, deletions=keys))
    return fragments


@pytest.mark.parametrize("is_recovered", [False, True])
def test_vote_counts_if_a_holder_gets_its_absent_fragment_during_the_abort(is_recovered):
    """vote-19. All holders have answered that they lack it."""
    simulation, servers, (voter,) = start_fleet(3, 1)
    height = simulation.chain.epoch.height
    simulation.network.lost_types = {StoreBlob}  # no stored sum replaces the vote
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    (recover_batch if is_recovered else request_checkpoint)(simulation)
    fragments = delete_fragments(simulation, servers, height)
    simulation.network.lost_types = set()
    abort_count = simulation.count_marks()[Mark.ABORTED_FOR_LOST_VOTE]
    attempt = simulation.chain.epoch.attempt
    start_peers(simulation, servers)
    submit_votes(simulation, servers)
    simulation.wait_until(
        lambda: simulation.count_marks()[Mark.ABORTED_FOR_LOST_VOTE] > abort_count,
        TIMEOUT_SECONDS,
        "the confirmation of the abort",
    )

    assert simulation.chain.epoch.attempt == attempt
    simulation.nodes[0].process.peer._height_states.get_store(height).add_fragments(fragments)

    assert voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


RECOVERY_LIMIT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="vote-19: abandoned at MAX_RECOVERY_COUNT"
)


@pytest.mark.parametrize(
    "recovery_count",
    [MAX_RECOVERY_COUNT - 1, pytest.param(MAX_RECOVERY_COUNT, marks=RECOVERY_LIMIT)],
)
def test_absent_fragment_that_returns_counts_after_several_recoveries(recovery_count):
    simulation, servers, (voter,) = start_fleet(3, 1)
    height = simulation.chain.epoch.height
    simulation.network.lost_types = {StoreBlob}  # no stored sum replaces the vote
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    request_checkpoint(simulation)
    for count in range(recovery_count):
        simulation.request_abort(0, batch_cell=(height, 0))
        simulation.wait_until(
            lambda count=count: len(list_recovered_voters(simulation)) > count,
            TIMEOUT_SECONDS,
            "the recovery",
        )
    fragments = delete_fragments(simulation, servers, height)
    simulation.network.lost_types = set()
    abort_count = simulation.count_marks()[Mark.ABORTED_FOR_LOST_VOTE]
    start_peers(simulation, servers)

    def restore_fragments(*_):
        """Run in the event that confirms the abort, which precedes its decision."""
        if fragments and simulation.count_marks()[Mark.ABORTED_FOR_LOST_VOTE] > abort_count:
            store = simulation.nodes[0].process.peer._height_states.get_store(height)
            store.add_fragments(fragments.copy())
            fragments.clear()

    simulation.hooks.on_send.append(restore_fragments)
    submit_votes(simulation, servers)

    assert voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


@pytest.mark.parametrize(("version", "recovery_count"), [(7, MAX_RECOVERY_COUNT), (8, 1)])
def test_corrupt_vote_is_given_up_if_all_holders_answer(version, recovery_count):
    simulation, servers, (voter,) = start_fleet(10, 1, holders_per_cell=3, cluster_version=version)
    height = simulation.chain.epoch.height
    holders, _ = release_vote(simulation, servers, voter)
    for storage in (simulation.nodes[holder].storage for holder in holders):
        for name, row in storage.read_rows(Table.FRAGMENT, height).items():
            fragments = [f._replace(data=b"\xff" * 20) for f in decode_value(row, list[Fragment])]
            rows = {Key(Table.FRAGMENT, height, name): encode_value(fragments)}
            storage.apply_batch(WriteBatch(rows, {}))
            corrupt_fragments = simulation.ledger.heights[height].corrupt_fragments
            corrupt_fragments.update((item[:2], item.fragment_index) for item in fragments)
    simulation.start_peers(holders)

    assert voter not in run_round(simulation, servers).counted
    assert list_recovered_voters(simulation) == [voter] * recovery_count


def test_corrupt_vote_is_given_up_although_another_holder_never_returns():
    simulation, servers, (voter,) = start_fleet(10, 1, holders_per_cell=3)
    holder = simulation.chain.epoch.layout.get_cell(voter).holders[-1]

    def corrupt_fragments(_, destination, frame):
        for message in frame if destination == holder else ():
            if type(message) is StoreFragments:
                message.fragments[:] = [
                    item._replace(data=b"\xff" * 20) if item.voter == voter else item
                    for item in message.fragments
                ]

    simulation.hooks.on_send.insert(0, corrupt_fragments)
    _, others = release_vote(simulation, servers, voter)
    simulation.start_peers([holder])
    simulation.scheduler.advance_time(200)

    assert list_recovered_voters(simulation) == [voter] * MAX_RECOVERY_COUNT
    assert is_abandoned(simulation, voter)
    assert voter not in run_round(simulation, [*others, holder]).counted


@pytest.mark.parametrize("holder_index", range(3))
def test_holder_that_polls_reach_through_a_relay_and_that_stops_costs_no_tally_timeout(
    holder_index,
):
    """It has answered the tunnel's probes too, and has never sent the proposer a message."""
    simulation, servers, (voter,) = start_fleet(30, 1, holders_per_cell=3, relay_fanout=2)
    holders, _ = release_vote(simulation, servers, voter)
    chain, holder = simulation.chain, holders[holder_index]
    simulation.network.lost_types = {FragmentsRequest, TaskResult, InventoryRequest}
    simulation.start_peers([holder])
    simulation.wait_until(
        lambda: list_recovered_voters(simulation), TIMEOUT_SECONDS, "the recovery"
    )
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([holder])
    simulation.network.lost_types = set()

    def has_progress():
        return chain.epoch.attempt > 2 or not chain.epoch.ledger.has_recovered_batch

    simulation.wait_until(has_progress, TIMEOUT_SECONDS, "the abort or the sum")
