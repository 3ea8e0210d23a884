"""The work for one log entry, one restart or one poll does not grow with the votes so far."""

import pytest

from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.relay import RelayReply
from tallynet.protocol.records import inventory
from tallynet.protocol.replication import acceptor_rows
from tallynet.protocol.services.tallying import fragment_store
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    abort_attempt,
    admit_votes,
    get_status,
    list_abort_reasons,
    list_recovered_voters,
    run_round,
    start_network,
    start_peers,
)

SERVERS, VOTERS = range(7), range(7, 40)


def start_with_votes(voters=VOTERS[:12]):
    """Each vote has its own log entry. Too few peers have voted for a quorum."""
    members = [build_member(i, accepts_inbound=i in SERVERS) for i in range(VOTERS.stop)]
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=1)
    for voter in voters:
        admit_votes(simulation, [voter])
    return simulation


@pytest.fixture
def short_segments(monkeypatch):
    monkeypatch.setattr(acceptor_rows, "MIN_SEGMENT_BYTES", 100)


@pytest.mark.usefixtures("short_segments")
def test_holder_writes_only_the_end_of_a_long_log():
    simulation, sizes = start_with_votes(), []
    simulation.hooks.on_sync.append(
        lambda _, batch: sizes.append(
            sum(len(row) for key, row in batch.rows.items() if key.name.startswith(b"cell"))
        )
    )
    for voter in VOTERS[12:16]:
        admit_votes(simulation, [voter])

    assert 0 < max(sizes) < 200  # the whole log has over 400 bytes


@pytest.mark.usefixtures("short_segments")
@pytest.mark.parametrize("has_lost_segment", [False, True])
def test_segmented_log_survives_restarts_and_a_new_leader(has_lost_segment):
    simulation = start_with_votes()
    leader, height = get_status(simulation, 0).cell_leader, simulation.chain.epoch.height
    simulation.stop_peers(simulation.nodes)
    others = [server for server in SERVERS if server != leader]
    if has_lost_segment:
        storage = simulation.nodes[others[0]].storage
        storage.destroy_rows([Key(Table.ACCEPTOR, height, b"cell" + bytes(4))])
    voters = [*others, *VOTERS[12:]]
    start_peers(simulation, [*voters, *VOTERS[:6]])

    assert set(VOTERS[:12]) <= run_round(simulation, voters).counted.keys()
    assert not list_abort_reasons(simulation)


def test_restart_reads_no_fragment_to_index_the_open_height(monkeypatch):
    monkeypatch.setattr(fragment_store, "MIN_INDEXED_ROW_BYTES", 1)
    simulation = start_with_votes()
    holder = simulation.chain.epoch.layout.cells[0].holders[-1]  # it counts no slice
    votes = set(simulation.nodes[holder].process.peer._sequence.attempt.store.fragments)
    simulation.stop_peers([holder])
    storage, tables = simulation.nodes[holder].storage, set()
    read_row = storage.read_row
    monkeypatch.setattr(storage, "read_row", lambda key: tables.add(key.table) or read_row(key))
    start_peers(simulation, [holder])

    assert len(votes) == 12 and Table.ACCEPTOR in tables and Table.FRAGMENT not in tables
    assert set(simulation.nodes[holder].process.peer._sequence.attempt.store.fragments) == votes


@pytest.mark.parametrize("lost_count", [0, 7])
def test_each_poll_lists_one_window_of_the_released_votes(lost_count, monkeypatch):
    """The first `lost_count` votes have only their log entries, and must not hide the others."""
    monkeypatch.setattr(inventory, "MAX_WINDOW_VOTER_COUNT", 3)
    simulation, offline, counts = start_with_votes(voters=[]), VOTERS[:12], []
    for voter in offline:
        admit_votes(simulation, [voter])
        if voter == offline[lost_count - 1] and lost_count:
            simulation.stop_peers(SERVERS)
            for server in SERVERS:
                simulation.nodes[server].storage.tables[Table.FRAGMENT] = {}
            simulation.stop_peers(offline[:lost_count])
            start_peers(simulation, SERVERS)
    simulation.stop_peers(offline)
    simulation.hooks.on_send.append(
        lambda _, __, frame: counts.extend(
            len(item.evidence.inventory) for item in frame if type(item) is RelayReply
        )
    )
    abort_attempt(simulation)
    final_round = run_round(simulation, [*SERVERS, *VOTERS[12:]])

    assert sorted(list_recovered_voters(simulation)) == list(offline[lost_count:])
    assert set(offline[lost_count:]) <= final_round.counted.keys()
    assert max(counts) == 3
