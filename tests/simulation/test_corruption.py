"""Corrupt slices are lost fragments, and never change a tally. The simulator checks each result."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.dispersal import Fragment, StoreFragments, Upload
from tallynet.protocol.messages.history import EncodedLabels
from tallynet.protocol.records.cell_log import Admissions, get_vote_id
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tallynet.tally.codec import VectorCodec
from tests.simulation.support import (
    PROBE_COUNT,
    admit_votes,
    deliver_message,
    list_abort_reasons,
    read_tally,
    run_round,
    start_network,
    start_peers,
)

PEERS = range(8)
VOTE = [3] * PROBE_COUNT


def rewrite_rows(simulation, peer, *arguments):
    """Alter the rows while `peer` is stopped, so that it has no copy of them in memory."""
    simulation.stop_peers([peer])
    alter_rows(simulation.nodes[peer].storage, *arguments)
    start_peers(simulation, [peer])


def alter_rows(storage, table, height, row_type, alter):
    """Change rows as if their checksums had been computed afterwards."""
    rows = {
        Key(table, height, name): encode_value(alter(decode_value(row, row_type)))
        for name, row in storage.read_rows(table, height).items()
    }
    assert rows
    storage.apply_batch(WriteBatch(rows, {}))


@pytest.mark.parametrize("is_voter_running", [True, False])
@pytest.mark.parametrize("corrupt_indices", [[0], [0, 4]])  # fragment 4 is the first parity
def test_undecodable_slice_is_restored(corrupt_indices, is_voter_running):
    simulation = start_network(len(PEERS))
    holders = simulation.chain.epoch.layout.cells[0].holders
    voter = holders[-1]
    simulation.clients[voter].set_vector(1, VOTE)
    for index in corrupt_indices:  # a stored fragment is never replaced
        fragment = Fragment(voter, get_vote_id(hash_integers(VOTE)), index, b"\xff" * 20)
        deliver_message(simulation, voter, holders[index], StoreFragments(2, [fragment]))
    admit_votes(simulation, [voter])
    simulation.stop_peers([] if is_voter_running else [voter])

    final_round = run_round(simulation, holders[:-1])

    assert len(final_round.counted) == len(PEERS)
    assert simulation.count_marks()[Mark.SLICE_UNDECODABLE] == 1
    assert count_interruptions(simulation) == 0
    read_tally(simulation, holders[1], 1)


def test_flipped_bit_in_the_parity_of_a_lost_slice_changes_no_tally():
    simulation = start_network(len(PEERS))
    cell = simulation.chain.epoch.layout.cells[0]
    voter, parity_holder = cell.holders[-1], cell.holders[cell.slice_count]

    def flip_bit(_, destination, frame):
        for message in frame:
            if destination == parity_holder and isinstance(message, StoreFragments):
                ((*key, data),) = message.fragments
                message.fragments[0] = Fragment(*key, bytes([data[0], data[1] ^ 1]) + data[2:])

    simulation.hooks.on_send.insert(0, flip_bit)
    admit_votes(simulation, [voter])
    simulation.hooks.on_send.remove(flip_bit)
    simulation.stop_peers([voter, cell.holders[0]])

    assert voter in run_round(simulation, cell.holders[1:-1]).counted
    assert simulation.count_marks()[Mark.VOTE_REBUILT]
    assert count_interruptions(simulation) == 0


@pytest.mark.parametrize("payload", [b"\xff" * 20, b"\0\0\0"])  # the latter decodes to abstentions
def test_delegate_refuses_an_upload_that_is_not_the_vote(payload):
    members = [build_member(index, accepts_inbound=index > 0) for index in PEERS]
    simulation = start_network(members, straggler_timeout_seconds=5)

    def corrupt_uploads(process, destination, frame):
        for index, message in enumerate(frame):
            if process.index == 0 and isinstance(message, Upload):
                frame[index] = replace(message, slices=[payload] * len(message.slices))

    simulation.hooks.on_send.insert(0, corrupt_uploads)
    for _ in range(2):
        assert sorted(run_round(simulation, PEERS).counted) == list(PEERS[1:])
    assert simulation.count_marks()[Mark.UPLOAD_REFUSED] >= 2
    assert count_interruptions(simulation) == 0

    simulation.hooks.on_send.remove(corrupt_uploads)
    assert len(run_round(simulation, PEERS).counted) == len(PEERS)


def test_vote_that_its_voter_encodes_wrongly_costs_one_attempt(monkeypatch):
    simulation = start_network(len(PEERS), straggler_timeout_seconds=5)
    voter = simulation.chain.epoch.layout.cells[0].holders[-1]
    with monkeypatch.context() as patch:
        patch.setattr(VectorCodec, "encode_slices", lambda _, __, count: [b"\xff"] * count)
        patch.setattr("tallynet.protocol.roles.voter.uploader.is_worth_batching", lambda _: False)
        admit_votes(simulation, [voter])
    others = [peer for peer in PEERS if peer != voter]

    assert sorted(run_round(simulation, others).counted) == others
    assert len(list_abort_reasons(simulation)) == 1


@pytest.mark.parametrize("settings", [{}, {"holders_per_cell": 4, "gather_radix": 2}])
@pytest.mark.parametrize("probes", [range(PROBE_COUNT), range(1, 2), range(PROBE_COUNT - 1, 12)])
@pytest.mark.usefixtures("unrecorded_sums")
def test_rows_are_served_only_if_the_tally_has_its_digest(probes, settings):
    simulation = start_network(len(PEERS), **settings)
    cell = simulation.chain.epoch.layout.cells[0]
    run_round(simulation, PEERS)
    client = simulation.clients[cell.holders[1]]
    client.read_tally(1, probes)
    simulation.wait_for_answers(10)
    simulation.scheduler.advance_time(60 + Timing.job_timeout_seconds)  # peers forget its outputs

    def clear_slices(fragments):  # a packed slice of zeros is valid, and abstains on each probe
        return [item._replace(data=bytes(len(item.data))) for item in fragments]

    # After a restart the holder would be suspected, and a substitute would serve the right rows.
    storage = simulation.nodes[cell.holders[0]].storage
    alter_rows(storage, Table.FRAGMENT, 2, list[Fragment], clear_slices)
    client.read_tally(1, probes)
    simulation.scheduler.advance_time(30)

    assert client.is_waiting
    assert simulation.count_marks()[Mark.TALLY_DIGEST_MISMATCH]


def test_closed_set_that_contradicts_the_decision_is_fetched_again():
    simulation = start_network(len(PEERS))
    holder = simulation.chain.epoch.layout.cells[0].holders[0]
    run_round(simulation, PEERS)
    simulation.scheduler.advance_time(3)
    rewrite_rows(
        simulation,
        holder,
        Table.CLOSED_SET,
        2,
        Admissions,
        lambda votes: dict([*votes.items()][1:]),
    )

    read_tally(simulation, holder, 1)

    assert simulation.count_marks()[Mark.CLOSED_SET_FETCHED]


@pytest.mark.parametrize("corrupt_round", [1, 3])
def test_stored_labels_that_contradict_the_decision_are_fetched_again(corrupt_round):
    simulation = start_network(len(PEERS))
    for _ in range(3):
        run_round(simulation, PEERS)
    simulation.scheduler.advance_time(3)

    def clear_labels(encoded):  # they are valid, and abstain on each probe
        return replace(encoded, payload=bytes(len(encoded.payload)))

    rewrite_rows(simulation, 0, Table.LABELS, corrupt_round, EncodedLabels, clear_labels)
    for round_number in (3, 2, 1):
        simulation.clients[0].read_round(round_number)
    simulation.wait_for_answers(10)

    assert simulation.count_marks()[Mark.LABELS_FETCHED]
    assert len(run_round(simulation, PEERS).counted) == len(PEERS)
