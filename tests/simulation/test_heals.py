"""After a mass dropout or a heal, the open round goes first and waits for no timer."""

from collections import Counter

from tallynet.protocol.messages.dispersal import DispersalRequest, StoreFragments
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.roles.maintenance.catch_up import EXPORT_QUOTA
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_checkpoints,
    record_messages,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def list_leaders(simulation):
    epoch = simulation.chain.epoch
    return list(epoch.layout.cells[0].iterate_leaders(epoch.height))


def test_returned_follower_learns_the_incumbent_without_a_request():
    simulation = start_network(12, FIXED_RATES)
    first, second, *others = list_leaders(simulation)
    simulation.stop_peers([first])
    cut = simulation.cut_off_peers([follower := others[-1]])
    admit_votes(simulation, others[:3])
    simulation.scheduler.advance_time(10)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(FIXED_RATES.max_retry_delay_seconds)

    incumbents = simulation.nodes[follower].process.peer._environment.incumbents
    assert incumbents.get_ballot(simulation.chain.epoch.height, 0).peer == second


def test_fragments_of_returned_holders_are_requested_before_any_redirection_is_due():
    simulation = start_network(24, FIXED_RATES)
    leaders = list_leaders(simulation)
    cut = simulation.cut_off_peers(absent := leaders[11:])
    submit_votes(simulation, leaders[:5])
    simulation.scheduler.advance_time(40)
    simulation.network.remove_cut(cut)
    requests = record_messages(simulation, DispersalRequest)
    detector = simulation.nodes[leaders[0]].process.peer._detector
    simulation.wait_until(
        lambda: sum(peer in detector.suspected for peer in absent) < 3, TIMEOUT_SECONDS, "the heal"
    )
    simulation.scheduler.advance_time(FIXED_RATES.ping_interval_seconds - 0.1)

    assert requests and not any(request.unreachable for _, _, request in requests)
    assert {get_status(simulation, voter).vote for voter in leaders[:5]} == {"admitted"}


def test_no_checkpoint_for_a_sum_interrupts_a_burst_of_votes():
    simulation = start_network(10, FIXED_RATES)
    run_round(simulation, range(10))
    simulation.scheduler.advance_time(FIXED_RATES.checkpoint_delay_seconds)
    simulation.network.lost_types.add(StoreFragments)  # the burst outlasts the checkpoint's delay
    submit_votes(simulation, range(10))
    simulation.scheduler.advance_time(3 * FIXED_RATES.abort_timeout_seconds)
    simulation.network.lost_types.clear()

    assert len(simulation.wait_for_round(2, TIMEOUT_SECONDS).counted) == 10
    assert not list_checkpoints(simulation)


def test_no_server_sends_the_labels_to_more_than_its_share_of_the_returned_peers():
    simulation = start_network(80, FIXED_RATES)
    simulation.stop_peers(returning := list_leaders(simulation)[-24:])
    run_round(simulation, sorted(set(range(80)) - set(returning)))
    counts = Counter()

    def count_pages(process, _, frame):
        counts[process.index] += sum(type(m) is HistoryPage and bool(m.labels) for m in frame)

    simulation.hooks.on_send.append(count_pages)
    start_peers(simulation, returning)

    assert counts.total() >= len(returning)
    assert max(counts.values()) <= EXPORT_QUOTA


def test_omitted_sum_is_recorded_without_a_second_wait_for_the_same_peers():
    simulation = start_network(10, FIXED_RATES)
    run_round(simulation, range(10))
    simulation.scheduler.advance_time(10)
    chain = simulation.chain
    proposer = next(chain.epoch.layout.iterate_proposers(chain.epoch.height))
    simulation.stop_peers(restarted := [peer for peer in range(10) if peer != proposer][:4])
    start_peers(simulation, restarted)
    simulation.wait_until(lambda: list_checkpoints(simulation), TIMEOUT_SECONDS, "the checkpoint")
    assert not chain.decisions[-1].stored
    simulation.scheduler.advance_time(FIXED_RATES.abort_timeout_seconds)

    assert [stored.round_number for stored in chain.decisions[-1].stored] == [1]
