"""Replaces disks and removes peers, as an operator would."""

from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    get_status,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
)


def start_servers_and_phones(server_count, phone_count, seed=0):
    indices = range(server_count + phone_count)
    members = [build_member(index, accepts_inbound=index < server_count) for index in indices]
    return start_network(members, FIXED_RATES, seed)


def wait_for_repair(simulation, peer):
    def is_repaired():
        return get_status(simulation, peer).first_missing_round is None

    simulation.wait_until(is_repaired, TIMEOUT_SECONDS, f"the repair of peer {peer}")


def replace_disk(simulation, peer, backup=None):
    """Restore `backup` or wipe the disk, and wait until the status allows the next step."""
    if backup is None:
        simulation.wipe_peer(peer)
    else:
        simulation.nodes[peer].replace_storage(backup)
    simulation.start_peers([peer])
    wait_for_repair(simulation, peer)


def remove_peers(simulation, peers, timeout=TIMEOUT_SECONDS):
    simulation.request_removal(simulation.nodes[max(simulation.registered)].process, peers)
    simulation.wait_until(
        lambda: not set(peers).intersection(simulation.registered), timeout, "the removal"
    )
    simulation.stop_peers(peers)
    simulation.wait_for_catch_up(list_running_peers(simulation), TIMEOUT_SECONDS)


def read_all_tallies(simulation):
    for round_number in range(1, simulation.last_final_round + 1):
        read_tally(simulation, max(simulation.registered), round_number)


def wipe_without_repair(simulation, peers):
    """Wipe `peers` in turn, while none can copy the last final round."""
    height = simulation.chain.epoch.height - 1

    def lose_requests(_, __, frame):
        frame[:] = [m for m in frame if getattr(m, "subject_height", None) != height]

    simulation.hooks.on_send.insert(0, lose_requests)
    for peer in peers:
        simulation.wipe_peer(peer)
        start_peers(simulation, [peer])
        run_round(simulation, list_running_peers(simulation))  # it counts in quorums again
    simulation.hooks.on_send.remove(lose_requests)
