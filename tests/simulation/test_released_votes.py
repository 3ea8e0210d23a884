"""An abort releases few votes, recovers those that it can, and takes no silence for a loss."""

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.released_votes import MAX_RECOVERY_COUNT, ReleasedVotes
from tallynet.protocol.interface import Table, VoteState
from tallynet.protocol.messages.blobs import StoreBlob
from tallynet.protocol.messages.cell_log import CellClosed, CellRequest
from tallynet.protocol.messages.dispersal import AdmitRequest, Fragment, Receipts, StoreFragments
from tallynet.protocol.messages.gateway import PhoneAdmitRequest
from tallynet.protocol.messages.inventory import SealedMessage
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.messages.reports import InputLost
from tallynet.protocol.messages.tallying import FragmentsReply, TaskResult
from tallynet.protocol.placement.task_graph import Task
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.phases import ROUND_TIMEOUT_SECONDS
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tests.simulation.mixed_fleets import prefer_gateway
from tests.simulation.repeated_votes import FIRST, SECOND, THIRD
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    count_sent_messages,
    cut_links,
    deliver_message,
    get_status,
    list_abort_reasons,
    list_recovered_voters,
    poll_vote,
    remove_lost_servers,
    request_checkpoint,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    submit_votes,
    wait_for_answer,
)


def get_id(values):
    return get_vote_id(hash_integers(values))


@pytest.mark.parametrize("is_healed", [False, True])
def test_holder_with_partial_links_drops_no_vote(is_healed):
    simulation, servers, phones = start_fleet(12, 8)
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    status, cell = get_status(simulation, 0), simulation.chain.epoch.layout.cells[0]
    roles = {status.cell_leader, status.proposer}
    holder = next(h for h in (next(cell.iterate_holders(p)) for p in phones) if h not in roles)
    cut = cut_links(simulation, [holder], set(servers) - roles)
    abort_attempt(simulation, status.cell_leader)
    voters = [peer for peer in servers if peer != holder]
    if is_healed:
        simulation.scheduler.advance_time(20)
        simulation.network.remove_cut(cut)
        voters = voters[:4]  # the quorum needs every phone

    assert set(phones) <= run_round(simulation, voters).counted.keys()


@pytest.mark.parametrize("reaches_relay", [True, False])
def test_vote_is_recovered_when_one_holder_returns_long_after_the_abort(reaches_relay):
    simulation, servers, phones = start_fleet(12, 12, holders_per_cell=3)
    cell = simulation.chain.epoch.layout.get_cell(phones[0])
    voters = [phone for phone in phones if phone in cell.voters]
    admit_votes(simulation, voters)
    simulation.stop_peers([*phones, *cell.holders])
    others = [peer for peer in servers if peer not in cell.holders]
    admit_votes(simulation, others[:1])
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")
    simulation.scheduler.advance_time(100)
    layout = simulation.chain.epoch.layout
    relay = layout.ranked[layout.tree.get_parent_node(layout.get_node(cell.holders[0]))]
    cut_links(simulation, cell.holders[:1], [] if reaches_relay else [relay])  # hang-710
    start_peers(simulation, cell.holders[:1])
    simulation.scheduler.advance_time(20)

    assert get_status(simulation, others[0]).progress.vote_count == len(voters) + 1


def test_inventory_shows_a_fragment_that_a_count_has_fetched_after_the_first_poll():
    simulation, servers, phones = start_fleet(12, 12, holders_per_cell=3)
    cell, height = simulation.chain.epoch.layout.get_cell(phones[0]), simulation.chain.epoch.height
    admit_votes(simulation, phones[:1])
    rows = simulation.nodes[cell.holders[0]].storage.read_rows(Table.FRAGMENT, height).values()
    (fragment,) = (item for row in rows for item in decode_value(row, list[Fragment]))
    simulation.stop_peers([*cell.holders, phones[0]])
    others = [peer for peer in servers if peer not in cell.holders]
    submit_votes(simulation, others)
    simulation.wait_until(lambda: simulation.chain.epoch.ledger.released, TIMEOUT_SECONDS, "abort")
    simulation.scheduler.advance_time(20)
    assert phones[0] not in simulation.chain.epoch.ledger.voters

    states = simulation.nodes[others[0]].process.peer._height_states
    states.get_store(height).add_fragments([fragment])

    simulation.wait_until(
        lambda: phones[0] in simulation.chain.epoch.ledger.voters, TIMEOUT_SECONDS, "the recovery"
    )


def test_slice_that_arrives_after_an_abort_has_ended_its_count_crashes_no_peer():
    simulation, servers, phones = start_fleet(12, 12, holders_per_cell=3)
    cell, height = simulation.chain.epoch.layout.get_cell(phones[0]), simulation.chain.epoch.height
    admit_votes(simulation, phones[:1])
    rows = simulation.nodes[cell.holders[0]].storage.read_rows(Table.FRAGMENT, height).values()
    (fragment,) = (item for row in rows for item in decode_value(row, list[Fragment]))
    request_checkpoint(simulation)
    (batch,) = simulation.chain.epoch.ledger.batches
    server = next(peer for peer in servers if peer not in cell.holders)
    states = simulation.nodes[server].process.peer._height_states
    simulation.network.lost_types.add(FragmentsReply)
    task = Task(0, cell.index, 0)
    states._get_runner(height, batch.checksum).demand_task(task, PeerSet(), True)
    simulation.scheduler.advance_time(3)
    (counter,) = states._get_runner(height, batch.checksum)._count_tasks.counters.values()
    assert counter.missing_votes

    states._close_batch_runners(height)  # as an abort that releases the batch does
    states.get_store(height).add_fragments([fragment])
    simulation.scheduler.advance_time(1)

    assert counter.tally.voter_count == 1


def release_votes_behind_a_relay():
    """One holder of a released cell returns, with a link only to its parent in the relay tree."""
    simulation, servers, phones = start_fleet(18, 30, holders_per_cell=3)
    cell = simulation.chain.epoch.layout.get_cell(phones[0])
    voters, holder = {phone for phone in phones if phone in cell.voters}, cell.holders[0]
    admit_votes(simulation, sorted(voters))
    simulation.stop_peers([*voters, *cell.holders])
    others = sorted(set(simulation.nodes) - voters - set(cell.holders))
    admit_votes(simulation, others[:1])
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")
    simulation.scheduler.advance_time(10)
    layout = simulation.chain.epoch.layout
    relay = layout.ranked[layout.tree.get_parent_node(layout.get_node(holder))]
    cut_links(simulation, [holder], {*servers, *phones} - {holder, relay})
    simulation.start_peers([holder])
    return simulation, cell, voters, others


def test_votes_of_a_holder_that_only_the_polls_reach_are_counted():
    """hang-702"""
    simulation, _, voters, others = release_votes_behind_a_relay()
    simulation.scheduler.advance_time(30)

    submit_votes(simulation, others)

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.keys() >= {*others, *voters}
    assert len(voters) > 3 and len(list_abort_reasons(simulation)) <= 2


def test_votes_of_a_holder_that_no_executor_reaches_are_abandoned_together():
    """hang-702. Each vote took an abort of its own, and each abort doubles the tally's timeout."""
    simulation, _, voters, others = release_votes_behind_a_relay()
    simulation.network.lost_types = {SealedMessage}
    simulation.scheduler.advance_time(30)

    submit_votes(simulation, others)

    assert simulation.wait_for_round(1, 600).counted.keys() >= set(others)
    assert len(voters) > 3 and voters <= set(list_recovered_voters(simulation))
    assert len(list_abort_reasons(simulation)) <= 1 + MAX_RECOVERY_COUNT
    outcomes = [decision.outcome for decision in simulation.chain.decisions]
    releases = (release for item in outcomes for release in getattr(item, "released", ()))
    assert [set(release.abandoned) for release in releases if release.abandoned] == [voters]


def test_round_does_not_wait_for_a_recovered_vote_that_only_the_polls_reach():
    simulation, cell, _, others = release_votes_behind_a_relay()
    for holder in cell.holders[1:]:
        simulation.wipe_peer(holder)
    simulation.start_peers(cell.holders[1:])
    simulation.scheduler.advance_time(30)

    submit_votes(simulation, others)
    simulation.scheduler.advance_time(ROUND_TIMEOUT_SECONDS)

    assert simulation.last_final_round == 1


def leave_unadmitted_vector(simulation, voter, holders):
    """Have `holders` alone store `SECOND`, and `voter` then forget it. They stay cut off."""
    backup = simulation.nodes[voter].storage.copy_contents()
    others = set(simulation.nodes) - {voter, *holders}
    cut = cut_links(simulation, [voter, *holders], others)
    poll_vote(simulation, voter, SECOND)
    simulation.scheduler.advance_time(30)
    assert simulation.ledger.heights[simulation.chain.epoch.height].vote_ids[voter]
    simulation.nodes[voter].replace_storage(backup)
    simulation.network.remove_cut(cut)
    cut = simulation.cut_off_peers(holders)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    check_not_refused(simulation, voter, SECOND)
    return cut


def check_not_refused(simulation, voter, values):
    for _ in range(10):
        assert poll_vote(simulation, voter, values) is not VoteState.ALREADY_VOTED
        simulation.scheduler.advance_time(0.5)
    assert poll_vote(simulation, voter, values) is VoteState.PENDING


def test_displaced_vector_is_not_recovered_by_its_only_holder():
    simulation, servers, _ = start_fleet(
        6, 0, outbound_only_count=11, straggler_timeout_seconds=2.0
    )
    cell, status = simulation.chain.epoch.layout.cells[0], get_status(simulation, 0)
    phones, roles = cell.other_voters, {status.cell_leader, status.proposer}
    voter = next(phone for phone in phones if next(cell.iterate_holders(phone)) not in roles)
    holder = next(cell.iterate_holders(voter))
    cut = leave_unadmitted_vector(simulation, voter, [holder])
    simulation.stop_peers([voter])
    simulation.scheduler.advance_time(20)  # the queued fragments of `FIRST` are dropped

    def hide_log(_process, destination, frame):
        for index, message in enumerate(frame):
            if (destination, message.height, type(message)) == (
                holder,
                status.height,
                CellRequest,
            ):
                frame[index] = Pong(message.height, chain_tag=message.chain_tag)

    simulation.hooks.on_send.insert(0, hide_log)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(10)
    abort_attempt(simulation, status.cell_leader)
    simulation.scheduler.advance_time(20)

    voters = [*servers, *(phone for phone in phones if phone != voter)]
    assert run_round(simulation, voters).counted[voter] == get_id(FIRST)


def test_logged_vector_is_recovered_although_a_cut_off_minority_has_another():
    simulation, servers, _ = start_fleet(7, 0, outbound_only_count=11)
    status, voter = get_status(simulation, 0), 17
    minority = [peer for peer in servers if peer not in (status.cell_leader, status.proposer)][:2]
    assert len(minority) >= simulation.chain.epoch.layout.slice_count
    cut = leave_unadmitted_vector(simulation, voter, minority)
    simulation.stop_peers([voter])
    simulation.network.remove_cut(cut)
    abort_attempt(simulation, status.cell_leader)

    assert run_round(simulation, range(voter)).counted[voter] == get_id(FIRST)


@pytest.mark.parametrize(("first", "second"), [(FIRST, SECOND), (SECOND, FIRST)])
def test_second_vector_does_not_block_the_recovery_by_holders_without_the_log(first, second):
    """vote-3. Two of the holders can rebuild a vote, and the other five can commit it."""
    simulation, servers, (voter,) = start_fleet(7, 1, outbound_only_count=10)
    leader = get_status(simulation, 0).cell_leader
    survivors = [peer for peer in servers if peer != leader][:2]
    cut = cut_links(simulation, [leader], survivors)
    assert wait_for_answer(simulation, voter, first) is VoteState.ACKNOWLEDGED
    assert not list_abort_reasons(simulation)
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    poll_vote(simulation, voter, second)
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([voter, *(set(servers) - set(survivors))])
    simulation.network.remove_cut(cut)
    submit_votes(simulation, [*survivors, *range(len(servers), voter)])
    remove_lost_servers(simulation, survivors[0], set(servers) - set(survivors))

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.get(voter) == get_id(first)


def test_vector_that_a_recovery_counts_was_never_refused():
    """vote-280: only the holders of the unadmitted vector survive."""
    simulation, servers, _ = start_fleet(7, 0, outbound_only_count=11)
    status, voter = get_status(simulation, 0), 17
    survivors = [peer for peer in servers if peer not in (status.cell_leader, status.proposer)][:2]
    lost_servers = set(servers) - set(survivors)
    cut = leave_unadmitted_vector(simulation, voter, survivors)
    simulation.stop_peers([voter, *lost_servers])
    simulation.network.remove_cut(cut)
    submit_votes(simulation, [*survivors, *range(len(servers), voter)])
    remove_lost_servers(simulation, survivors[0], lost_servers)

    assert simulation.wait_for_round(1, TIMEOUT_SECONDS).counted.get(voter) == get_id(SECOND)


@pytest.mark.parametrize("is_reachable", [False, True])
def test_wiped_phone_does_not_refuse_a_vector_that_a_gateway_still_has(is_reachable):
    """vote-280"""
    simulation, servers, (voter,) = start_fleet(7, 1)
    status = get_status(simulation, 0)
    gateway = min(set(servers) - {status.cell_leader, status.proposer})
    prefer_gateway(simulation, [voter], gateway)
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])

    def lose_requests(process, _, frame):
        if process.index == gateway:
            frame[:] = [message for message in frame if type(message) is not PhoneAdmitRequest]

    simulation.hooks.on_send.insert(0, lose_requests)
    poll_vote(simulation, voter, SECOND)
    simulation.scheduler.advance_time(0.5)
    if not is_reachable:
        simulation.nodes[gateway].process.pause()
    simulation.wipe_peer(voter)
    simulation.network.cuts.clear()
    prefer_gateway(simulation, [voter], status.cell_leader)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED

    check_not_refused(simulation, voter, SECOND)
    if is_reachable:
        assert wait_for_answer(simulation, voter, [3] * len(FIRST)) is VoteState.ALREADY_VOTED


def test_wiped_phone_does_not_refuse_a_vector_that_holders_have():
    """vote-280"""
    simulation, _, (voter,) = start_fleet(7, 1)

    def lose_fragments(_, holder, frame):
        def is_lost(item):
            return type(item) is StoreFragments and item.fragments[0].vote_id == get_id(SECOND)

        frame[:] = [item for item in frame if holder < 2 or not is_lost(item)]

    simulation.hooks.on_send.insert(0, lose_fragments)
    poll_vote(simulation, voter, SECOND)
    simulation.scheduler.advance_time(3)
    assert simulation.ledger.heights[simulation.chain.epoch.height].vote_ids[voter]
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    simulation.scheduler.advance_time(10)  # no gateway has `SECOND` any more

    check_not_refused(simulation, voter, SECOND)


def test_voter_that_lost_its_disk_cannot_replace_its_vector_after_an_abort():
    simulation, servers, (voter,) = start_fleet(5, 1)
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    simulation.wipe_peer(voter)
    simulation.network.lost_types = {StoreFragments}  # the recovery is late
    abort_attempt(simulation, 0)
    start_peers(simulation, [voter])
    poll_vote(simulation, voter, SECOND)
    simulation.scheduler.advance_time(2)
    simulation.network.lost_types = set()

    assert run_round(simulation, servers).counted[voter] == get_id(FIRST)


def start_with_outbound_only_voter():
    members = [build_member(index, accepts_inbound=index < 7) for index in range(8)]
    return start_network(members, PROMPT_CHANGES, straggler_timeout_seconds=2.0), range(7), 7


@pytest.mark.parametrize("is_restarted", [False, True])
def test_saved_vector_is_not_refused_while_an_abort_can_release_the_listed_one(
    is_restarted, monkeypatch
):
    """vote-280, second order."""
    simulation, servers, voter = start_with_outbound_only_voter()
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    height = simulation.chain.epoch.height
    simulation.wipe_peer(voter)
    with monkeypatch.context() as patch:  # the recovery is late
        patch.setattr(ReleasedVotes, "find_recoverable_voters", lambda *_: PeerSet())
        abort_attempt(simulation, 0)
        start_peers(simulation, [voter])
        simulation.network.lost_types = {AdmitRequest, StoreBlob}
        assert poll_vote(simulation, voter, SECOND) is VoteState.PENDING
        simulation.scheduler.advance_time(1)
    request_checkpoint(simulation)
    assert list_recovered_voters(simulation) == [voter]
    if is_restarted:
        simulation.stop_peers([voter])
    start_peers(simulation, [voter])
    for _ in range(10):
        simulation.scheduler.advance_time(0.5)
        assert poll_vote(simulation, voter, SECOND) is VoteState.PENDING

    monkeypatch.setattr(ReleasedVotes, "find_recoverable_voters", lambda *_: PeerSet())
    simulation.network.lost_types = {StoreBlob}
    simulation.request_abort(0, batch_cell=(height, 0))
    simulation.wait_until(lambda: simulation.chain.epoch.attempt == 3, TIMEOUT_SECONDS, "the abort")
    simulation.network.lost_types = set()
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ACKNOWLEDGED
    assert run_round(simulation, servers).counted[voter] == get_id(SECOND)


@pytest.mark.parametrize("fault", [None, "restart", "wipe", "checkpoint_and_wipe"])
def test_uploaded_vector_is_not_refused_before_its_round_is_final(fault):
    """vote-280: holders have it, so a recovery could count it although another is admitted."""
    simulation, servers, voter = start_with_outbound_only_voter()
    status = get_status(simulation, 0)
    simulation.network.lost_types = {Receipts}
    poll_vote(simulation, voter, FIRST)
    simulation.scheduler.advance_time(1)
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    poll_vote(simulation, voter, SECOND)
    simulation.scheduler.advance_time(1)
    assert len(simulation.ledger.heights[status.height].vote_ids[voter]) == 2
    simulation.network.lost_types = {AdmitRequest}
    delayed_request = AdmitRequest(status.height, get_id(FIRST))
    deliver_message(simulation, voter, status.cell_leader, delayed_request)
    simulation.wait_until(
        lambda: get_status(simulation, voter).vote == "admitted", TIMEOUT_SECONDS, "the admission"
    )
    simulation.network.lost_types = set()
    simulation.scheduler.advance_time(1)
    if fault == "checkpoint_and_wipe":
        simulation.network.lost_types = {StoreBlob}  # a stored sum would erase the fragments
        request_checkpoint(simulation)
    if fault == "restart":
        simulation.stop_peers([voter])
    elif fault is not None:
        simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    check_not_refused(simulation, voter, SECOND)
    assert wait_for_answer(simulation, voter, THIRD) is VoteState.ALREADY_VOTED

    simulation.network.lost_types = set()
    assert run_round(simulation, servers).counted[voter] == get_id(FIRST)
    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED


def test_counting_holder_that_reaches_only_the_proposer_causes_no_abort():
    simulation = start_network(
        16, PROMPT_CHANGES, holders_per_cell=6, straggler_timeout_seconds=5.0
    )
    proposer = get_status(simulation, 0).proposer
    cell = next(cell for cell in simulation.chain.epoch.layout.cells if proposer not in cell.voters)
    others = [peer for peer in range(16) if peer != cell.holders[0]]
    admit_votes(simulation, others[:10])
    cut_links(simulation, cell.holders[:1], set(others) - {proposer})

    simulation.wait_for_round(1, 60)
    assert count_interruptions(simulation) == 0


@pytest.mark.parametrize("is_source_stopped", [False, True])
def test_reported_loss_causes_an_abort_only_if_the_poll_misses_its_sources(is_source_stopped):
    simulation, servers, phones = start_fleet(7, 7)
    admit_votes(simulation, phones[:1])
    status = get_status(simulation, 0)
    reporter, source = [p for p in servers if p not in (status.proposer, status.cell_leader)][:2]
    simulation.stop_peers([source] if is_source_stopped else [])
    report = InputLost(status.height, 1, 0, phones[0], PeerSet.from_indices([source]))
    for _ in range(15):
        deliver_message(simulation, reporter, status.proposer, report)
        simulation.scheduler.advance_time(PROMPT_CHANGES.retry_delay_seconds)

    assert len(list_abort_reasons(simulation)) == is_source_stopped


def test_delegate_that_hears_five_of_seven_holders_aborts_no_attempt(monkeypatch):
    for module in ("services.tallying.vote_store", "services.dispersal.disperser"):
        monkeypatch.setattr(f"tallynet.protocol.{module}.is_replicated", lambda *_: False)
    simulation, servers, (voter, *phones) = start_fleet(7, 6, straggler_timeout_seconds=5.0)
    cut = cut_links(simulation, [3, 4], [0, 1, 2, 5, 6, voter])  # 3 is the delegate of `voter`
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    simulation.scheduler.advance_time(20)
    simulation.network.remove_cut(cut)
    cut_links(simulation, [3], [1, 2])
    message_counts = count_sent_messages(simulation)
    submit_votes(simulation, servers[:1])
    simulation.scheduler.advance_time(30)
    submit_votes(simulation, [*servers, *phones[:2]])

    assert voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted
    assert message_counts[CellClosed] and count_interruptions(simulation) == 0


def test_recovered_votes_count_after_their_count_has_failed_for_25_minutes():
    simulation, servers, phones = start_fleet(5, 5)
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    simulation.network.lost_types = {TaskResult, FragmentsReply}
    abort_attempt(simulation, servers[0])
    admit_votes(simulation, servers[:1])
    simulation.scheduler.advance_time(1_500)
    simulation.network.lost_types = set()

    assert set(phones) <= simulation.wait_for_round(1, 150).counted.keys()


def test_server_that_keeps_leaving_and_returning_does_not_extend_a_recovery_for_ever():
    simulation, servers, phones = start_fleet(7, 2, straggler_timeout_seconds=2.0)
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    simulation.network.lost_types = {FragmentsReply}
    abort_attempt(simulation, servers[0])
    simulation.wait_for_catch_up(servers, TIMEOUT_SECONDS)
    status = get_status(simulation, 0)
    unstable_peer = max(set(servers) - {status.cell_leader, status.proposer})
    submit_votes(simulation, servers)
    period_seconds = 30
    for _ in range(6):
        simulation.scheduler.advance_time(period_seconds / 2)
        cut = simulation.cut_off_peers([unstable_peer])
        simulation.scheduler.advance_time(period_seconds / 2)
        simulation.network.remove_cut(cut)

    assert simulation.last_final_round == 1


def test_lost_cell_of_an_earlier_batch_costs_only_its_own_votes():
    simulation, servers, phones = start_fleet(12, 12, holders_per_cell=3)
    cell = simulation.chain.epoch.layout.get_cell(phones[0])
    admit_votes(simulation, phones)
    simulation.network.lost_types = {TaskResult}  # no sum has the batch
    request_checkpoint(simulation, min(set(servers) - set(cell.holders)))
    simulation.stop_peers([*phones, *cell.holders])
    simulation.network.lost_types = set()
    submit_votes(simulation, set(servers) - set(cell.holders))
    simulation.wait_until(
        lambda: simulation.chain.epoch.ledger.released.get(2), TIMEOUT_SECONDS, "the release"
    )

    ledger = simulation.chain.epoch.ledger
    assert list(ledger.released[2]) == [cell.index]
    assert set(phones) - set(ledger.voters) == set(phones) & set(cell.voters)


def recover_without_most_servers(silent_voter_count=0):
    simulation, servers, (voter,) = start_fleet(5, 1, outbound_only_count=7)
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, *servers[2:]])
    submit_votes(simulation, [*servers[:2], *range(5, voter - silent_voter_count)])
    return simulation, servers, voter


def test_round_gives_up_a_recovered_vote_that_no_majority_of_the_servers_stores_in_time():
    """known D6"""
    simulation, _, voter = recover_without_most_servers()

    final_round = simulation.wait_for_round(1, PROMPT_CHANGES.tally_timeout_seconds + 60)

    assert voter not in final_round.counted and len(list_abort_reasons(simulation)) == 2


@pytest.mark.parametrize(("silent_voter_count", "seconds"), [(0, 290), (2, 600)])
def test_recovered_votes_are_in_no_final_until_most_servers_have_stored_them(
    silent_voter_count, seconds
):
    """With two silent voters, the quorum needs the recovered vote."""
    simulation, servers, voter = recover_without_most_servers(silent_voter_count)
    simulation.scheduler.advance_time(seconds)
    assert (simulation.last_final_round, len(list_abort_reasons(simulation))) == (0, 1)
    assert "majority of the servers" in get_status(simulation, 0).progress.reason
    assert get_status(simulation, 0).cause == "no_storage_quorum"

    simulation.start_peers(servers[2:3])
    final_round = simulation.wait_for_round(1, TIMEOUT_SECONDS)
    assert voter in final_round.counted


@pytest.mark.parametrize("has_running_quorum", [True, False])
def test_unreachable_sum_is_dropped_only_if_the_acceptors_alone_are_a_quorum(has_running_quorum):
    simulation, servers, phones = start_fleet(3, 2 if has_running_quorum else 14, 9)
    simulation.stop_peers(servers[2:])
    admit_votes(simulation, phones[:-1])
    simulation.stop_peers(phones)
    request_checkpoint(simulation)
    simulation.scheduler.advance_time(60)
    request_checkpoint(simulation)
    assert simulation.chain.epoch.ledger.sum is not None
    simulation.stop_peers(servers[:2])
    simulation.start_peers(servers[2:])
    submit_votes(simulation, [servers[2], *range(3, 12)])
    simulation.scheduler.advance_time(200)
    assert simulation.last_final_round == has_running_quorum

    simulation.start_peers([*servers[:2], *phones])
    counted = simulation.wait_for_round(1, TIMEOUT_SECONDS).counted
    assert (phones[0] in counted) != has_running_quorum


@pytest.mark.parametrize("delay_seconds", [5.0, 6.0, 6.5, 7.0, 7.5, 8.0, 9.0])
def test_vote_in_flight_during_an_abort_is_answered(delay_seconds):
    simulation, servers, phones = start_fleet(7, 20)
    admit_votes(simulation, phones[:5])
    simulation.stop_peers(phones[:5])
    simulation.request_abort(servers[0])
    simulation.scheduler.advance_time(delay_seconds)
    submit_votes(simulation, phones[5:6])

    simulation.wait_for_answers(timeout=5)
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")
    assert set(phones[:6]) <= run_round(simulation, [*servers, *phones[6:]]).counted.keys()
    assert len(list_abort_reasons(simulation)) == 1


@pytest.mark.parametrize("reaches_leader", [False, True])
@pytest.mark.parametrize(("first", "second"), [(FIRST, SECOND), (SECOND, FIRST)])
def test_refused_vector_is_not_recovered_from_holders_without_the_log(
    first, second, reaches_leader
):
    """A gateway that does not reach the leader announces `second` to a candidate without a log."""
    simulation, servers, (voter,) = start_fleet(7, 1, outbound_only_count=7)
    leader = get_status(simulation, 0).cell_leader
    survivors = [peer for peer in servers if peer != leader][:2]
    cut = cut_links(simulation, [leader], survivors)
    holders = simulation.chain.epoch.layout.cells[0].holders

    def lose_standby_slices(_, holder, frame):
        """A survivor keeps only its own fragment of `first`."""
        for position, message in enumerate(frame):
            if type(message) is StoreFragments and holder in survivors:
                own = (get_id(first), holders.index(holder))
                kept = [f for f in message.fragments if f.vote_id != own[0] or f[1:3] == own]
                frame[position] = replace(message, fragments=kept)

    simulation.hooks.on_send.insert(0, lose_standby_slices)
    assert wait_for_answer(simulation, voter, first) is VoteState.ACKNOWLEDGED
    assert not list_abort_reasons(simulation)
    prefer_gateway(simulation, [voter], leader if reaches_leader else survivors[0])
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    assert poll_vote(simulation, voter, second) is VoteState.PENDING
    stored_vote = simulation.nodes[voter].process.phone.phone.state.vote
    simulation.wait_until(  # the cell refuses `second`, with the receipt of `first`
        lambda: stored_vote.receipt is not None, TIMEOUT_SECONDS, "the receipt"
    )
    assert poll_vote(simulation, voter, second) is VoteState.PENDING  # vote-571
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([voter, *(set(servers) - set(survivors))])
    simulation.network.remove_cut(cut)
    submit_votes(simulation, [*survivors, *range(7, voter)])

    # The survivors have too few fragments of `first`, and a recovery of `second` would wait.
    assert voter not in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted
