"""hang-110: a backup leads for the voters that miss its predecessor, despite brief suspicions."""

from tests.simulation.support import TIMEOUT_SECONDS, cut_links, start_fleet, submit_votes


def test_brief_suspicions_of_the_leader_do_not_restart_the_takeover_delay():
    simulation, servers, phones = start_fleet(4, 12)
    epoch = simulation.chain.epoch
    leader, backup, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    cut_links(simulation, [leader], phones)
    submit_votes(simulation, [*servers, *phones])

    for _ in range(2 * TIMEOUT_SECONDS // 5):
        simulation.scheduler.advance_time(5)
        process = simulation.nodes[backup].process
        process.call_peer(process.peer.handle_connection_failure, leader)
        process.call_peer(process.peer.handle_timeout)
        process.call_peer(process.peer.handle_activity, leader)
        process.request_flush()

    assert simulation.wait_for_round(1, 1).counted.keys() >= set(phones)
