"""What no server has is reported as lost, and leaves the guard of the other rounds intact."""

import pytest

from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import LabelsReply
from tallynet.simulation.redundancy import wait_for_shares
from tests.simulation.lost_rounds import destroy_votes, list_lost_rounds, poll_tally
from tests.simulation.maintenance import (
    replace_disk,
    start_servers_and_phones,
    wipe_without_repair,
)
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

ROUND_COUNT = 18  # round 16 is stored whole, and the others as deltas


def destroy_first_labels(simulation, peers):
    """Rounds 2 to 15 cannot be decoded without round 1."""
    for peer in peers:
        simulation.stop_peers([peer])
        simulation.nodes[peer].storage.destroy_rows([Key(Table.LABELS, 1)])


def wait_for_lost_labels(simulation, start_folds):
    """Without a sum or votes, from which they would be elected again."""
    destroy_votes(simulation, 1)
    start_folds()
    simulation.wait_until(
        lambda: 15 in list_lost_rounds(simulation)[0], TIMEOUT_SECONDS, "the proof of the loss"
    )


def start_with_rounds(simulation):
    for _ in range(ROUND_COUNT):
        run_round(simulation, list_running_peers(simulation))
    simulation.scheduler.advance_time(3)
    return simulation


def test_lost_labels_are_reported_and_other_rounds_are_still_guarded():
    simulation = start_with_rounds(start_network(3, FIXED_RATES, retained_round_count=1))
    destroy_first_labels(simulation, range(3))
    start_peers(simulation, range(3))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert list_lost_rounds(simulation)[0] == list(range(1, 16))

    def lose_round_16(_, __, frame):
        frame[:] = [m for m in frame if not (type(m) is LabelsReply and m.round_number == 16)]

    simulation.hooks.on_send.insert(0, lose_round_16)
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, 0).first_missing_round == 16

    simulation.hooks.on_send.remove(lose_round_16)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert list_lost_rounds(simulation)[0] == list(range(1, 16))


def test_labels_are_not_lost_while_a_server_is_silent():
    simulation = start_with_rounds(start_network(5, FIXED_RATES, retained_round_count=1))
    simulation.stop_peers([4])
    destroy_first_labels(simulation, range(4))
    start_peers(simulation, range(4))
    simulation.scheduler.advance_time(120)
    assert get_status(simulation, 0).first_missing_round == 1
    assert list_lost_rounds(simulation) == ([], [])

    start_peers(simulation, [4])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert list_lost_rounds(simulation)[0] == []


def test_lost_labels_return_with_a_phone(unrecorded_sums):
    simulation = start_with_rounds(start_servers_and_phones(1, 4))
    simulation.stop_peers([4])
    destroy_first_labels(simulation, range(4))
    start_peers(simulation, range(4))
    wait_for_lost_labels(simulation, unrecorded_sums)
    assert list_lost_rounds(simulation) == (list(range(1, 16)), list(range(1, 17)))

    start_peers(simulation, [4])

    def is_restored():
        return list_lost_rounds(simulation) == ([], [1])

    simulation.wait_until(is_restored, TIMEOUT_SECONDS, "the return of the labels")


def test_lost_tally_is_reported():
    simulation = start_servers_and_phones(5, 2)
    run_round(simulation, range(7))
    wipe_without_repair(simulation, range(4))
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    assert list_lost_rounds(simulation) == ([], [1])


def test_lost_tally_is_repaired_once_a_backup_brings_it_back():
    simulation = start_servers_and_phones(5, 2)
    run_round(simulation, range(7))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    backups = {peer: simulation.nodes[peer].storage.copy_contents() for peer in (1, 2, 3)}
    wipe_without_repair(simulation, range(4))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert list_lost_rounds(simulation) == ([], [1])

    for peer, backup in backups.items():
        replace_disk(simulation, peer, backup)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    assert list_lost_rounds(simulation) == ([], [])


def test_phone_learns_that_labels_are_lost(unrecorded_sums):
    simulation = start_with_rounds(start_servers_and_phones(1, 4))
    destroy_first_labels(simulation, range(5))
    start_peers(simulation, range(5))
    wait_for_lost_labels(simulation, unrecorded_sums)
    requests = simulation.nodes[1].process.peer.requests
    for _ in range(40):
        requests.read_labels(1, requests._clock.now)
        simulation.scheduler.advance_time(0.5)
    assert 1 in requests.list_lost_rounds()[0]


def poll_labels(simulation, peer, round_number, seconds):
    """Read for `seconds`, and return the lost rounds that `peer` lists at any time."""
    requests, lost_rounds = simulation.nodes[peer].process.peer.requests, set()
    for _ in range(2 * seconds):
        requests.read_labels(round_number, requests._clock.now)
        simulation.scheduler.advance_time(0.5)
        lost_rounds.update(requests.list_lost_rounds()[0])
    return lost_rounds


def test_phone_reports_no_loss_of_labels_while_a_server_is_silent():
    simulation = start_with_rounds(start_servers_and_phones(5, 1))
    simulation.stop_peers([4])
    destroy_first_labels(simulation, [0, 1, 2, 3, 5])
    start_peers(simulation, [0, 1, 2, 3, 5])
    assert poll_labels(simulation, 5, 1, 120) == set()

    start_peers(simulation, [4])
    assert poll_labels(simulation, 5, 1, 30) == set()
    assert simulation.nodes[5].storage.read_row(Key(Table.LABELS, 1)) is not None


def test_phone_learns_that_labels_are_lost_with_their_base(unrecorded_sums):
    simulation = start_with_rounds(start_servers_and_phones(1, 4))
    destroy_first_labels(simulation, range(5))
    start_peers(simulation, range(5))
    wait_for_lost_labels(simulation, unrecorded_sums)
    assert 7 in poll_labels(simulation, 1, 7, 10)


@pytest.mark.parametrize("reader", [4, 5], ids=["intact_server", "phone"])
def test_reader_learns_that_a_tally_is_lost(reader):
    simulation = start_servers_and_phones(5, 2)
    run_round(simulation, range(7))
    wipe_without_repair(simulation, range(4))
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    assert poll_tally(simulation, reader, 9) == (None, True)


def test_reader_reports_no_loss_of_a_tally_while_a_server_is_silent():
    simulation = start_servers_and_phones(5, 2)
    run_round(simulation, range(7))
    wipe_without_repair(simulation, range(4))
    simulation.stop_peers([4])

    assert poll_tally(simulation, 5, 120) == (None, False)


@pytest.mark.parametrize("damaged_round", [1, 15, 16])
def test_nothing_is_lost_while_labels_wait_for_their_rounds_sum(damaged_round, unrecorded_sums):
    """leads-6."""
    simulation = start_with_rounds(start_network(3, FIXED_RATES))
    simulation.stop_peers(range(3))
    for node in simulation.nodes.values():
        node.storage.destroy_rows([Key(Table.LABELS, damaged_round)])
    start_peers(simulation, range(3))

    assert not poll_labels(simulation, 0, damaged_round, 30)
    assert list_lost_rounds(simulation) == ([], [])
    assert get_status(simulation, 0).first_missing_round is not None

    unrecorded_sums()
    assert not poll_labels(simulation, 0, damaged_round, 60)
    simulation.clients[0].read_labels(damaged_round)
    read_tally(simulation, 0, damaged_round + 1)
