"""Every kind of confirmed data survives each procedure that the status and the removals guard."""

import hashlib
from random import Random

import pytest

from tallynet.phone.state import PhoneState
from tallynet.protocol.chain.vote_ids import read_vote_ids
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.blobs import BlobReply, StoreBlob
from tallynet.protocol.messages.history import LabelsReply
from tallynet.protocol.messages.tallying import ClosedSetReply, FragmentsReply
from tallynet.protocol.messages.task_files import TaskFilePart
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.protocol.roles.maintenance.repair_share import DataKind
from tallynet.simulation.invariants import InvariantChecker
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.settings_orders import upload_task
from tests.simulation.maintenance import remove_peers
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    join_peers,
    read_tally,
    record_order,
    run_round,
    start_fleet,
    start_network,
    start_peers,
)

CONTENT = Random(0).randbytes(200_000)
DIGEST = hashlib.sha256(CONTENT).digest()
DELAY_SECONDS, PROCEDURE_TIMEOUT_SECONDS = 100, 600
TRANSFER_TYPES = {
    DataKind.LABELS: (LabelsReply,),
    DataKind.TALLIES: (BlobReply,),
    DataKind.VOTE_IDS: (ClosedSetReply,),
    DataKind.TASK_FILES: (TaskFilePart,),
    DataKind.VOTES: (FragmentsReply, StoreBlob),
}


def delay_transfers(simulation, kind):
    """Lose them for a while, so that only the guard of `kind` keeps a procedure from going on."""
    end_time = simulation.scheduler.now + DELAY_SECONDS

    def lose_transfers(_, __, frame):
        if simulation.scheduler.now < end_time:
            frame[:] = [item for item in frame if type(item) not in TRANSFER_TYPES[kind]]

    simulation.hooks.on_send.insert(0, lose_transfers)


def publish_task(simulation):
    record_order(simulation, **upload_task(simulation.nodes[0].process, CONTENT, 12, 5))


def has_task_file(simulation, server):
    store = simulation.nodes[server].process.peer.task_files.store
    return store.read_part(DIGEST, 0, len(CONTENT)) == CONTENT


def read_first_vote_ids(simulation, server):
    height = simulation.chain.finals[1].height
    return read_vote_ids(simulation.nodes[server].process.peer._disk, height)


def start_with_expired_phone():
    """The last phone has voted only in round 1, which is no longer retained."""
    simulation, servers, phones = start_fleet(
        3, 9, expire_after_rounds=2, retained_round_count=2, straggler_timeout_seconds=2.0
    )
    run_round(simulation, servers + phones)
    simulation.stop_peers(phones[-1:])
    while phones[-1] in simulation.registered or simulation.chain.last_expired_round < 1:
        simulation.scheduler.advance_time(5)
        run_round(simulation, servers + phones[:-1])
    simulation.scheduler.advance_time(60)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    return simulation, servers, phones


def wait_for_redundancy(simulation, servers):
    def is_redundant():
        return all(get_status(simulation, peer).first_missing_round is None for peer in servers)

    simulation.wait_until(is_redundant, PROCEDURE_TIMEOUT_SECONDS, "full redundancy")


def wipe_servers_in_turn(simulation, servers):
    for server in servers:
        simulation.wipe_peer(server)
        simulation.start_peers([server])
        wait_for_redundancy(simulation, servers)
    return servers


def replace_all_servers(simulation, servers):
    new_servers = list(range(len(simulation.nodes), len(simulation.nodes) + len(servers)))
    join_peers(simulation, len(servers))
    simulation.request_removal(simulation.nodes[new_servers[0]].process, servers)
    simulation.wait_until(
        lambda: not set(servers).intersection(simulation.registered),
        PROCEDURE_TIMEOUT_SECONDS,
        "the removal",
    )
    simulation.scheduler.advance_time(1)
    simulation.stop_peers(servers)
    return new_servers


def restore_backups_in_turn(simulation, servers):
    for server in servers:
        backup = simulation.nodes[server].storage.copy_contents()
        backup.origin = DiskOrigin.RESTORED
        simulation.nodes[server].replace_storage(backup)
        simulation.start_peers([server])
        wait_for_redundancy(simulation, servers)
    return servers


@pytest.mark.parametrize("delayed_kind", DataKind)
@pytest.mark.parametrize(
    "run_procedure", [wipe_servers_in_turn, replace_all_servers, restore_backups_in_turn]
)
def test_procedure_keeps_every_kind(run_procedure, delayed_kind):
    """gateway-1, leads-7 and operator-2. test_backup.py checks that a backup has every table."""
    simulation, servers, phones = start_with_expired_phone()
    vote_ids, last_round = read_first_vote_ids(simulation, 0), simulation.last_final_round
    assert sorted(vote_ids) == servers + phones
    delay_transfers(simulation, delayed_kind)
    publish_task(simulation)
    admit_votes(simulation, phones[:2])
    simulation.stop_peers(phones[:2])
    wait_for_redundancy(simulation, servers if run_procedure is not replace_all_servers else [])

    servers = run_procedure(simulation, servers)

    wait_for_redundancy(simulation, servers)
    vote_ids = {voter: vote_ids[voter] for voter in servers + phones if voter in vote_ids}
    for server in servers:
        assert has_task_file(simulation, server)
        assert read_first_vote_ids(simulation, server) == vote_ids
        for round_number in range(1, last_round + 1):
            simulation.clients[server].read_labels(round_number)
        read_tally(simulation, server, last_round)
    assert set(phones[:2]) <= set(run_round(simulation, servers + phones[2:-1]).counted)


def test_archives_that_lack_a_phone_still_serve_and_keep_the_other_ids(monkeypatch):
    """Release 0.3.0 has left such archives (gateway-1)."""
    simulation, servers, phones = start_with_expired_phone()
    monkeypatch.setattr(InvariantChecker, "_check_stored_set", lambda *_: None)
    key = Key(Table.VOTE_IDS, simulation.chain.finals[1].height)
    vote_ids = decode_value(simulation.nodes[0].storage.read_row(key), Admissions)
    del vote_ids[phones[-1]]
    simulation.stop_peers(servers)
    for server in servers:
        storage = simulation.nodes[server].storage
        storage.apply_batch(WriteBatch({key: encode_value(vote_ids)}, {}))
    start_peers(simulation, [*servers, phones[-1]])
    admit_votes(simulation, phones[-1:])

    wipe_servers_in_turn(simulation, servers)

    for server in servers:
        assert read_first_vote_ids(simulation, server) == vote_ids
        index = simulation.nodes[server].process.peer.gateway.signer._view.vote_ids
        simulation.wait_until(
            lambda index=index: index.fetch_vote_id(1, phones[0]), TIMEOUT_SECONDS, "the id"
        )
        assert index.fetch_vote_id(1, phones[0]).startswith(vote_ids[phones[0]])


def test_task_file_that_has_lost_a_row_is_fetched_before_the_status_is_null():
    simulation = start_network(3)
    publish_task(simulation)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([1])
    simulation.nodes[1].storage.destroy_rows([Key(Table.TASK_FILE, 2, DIGEST)])
    start_peers(simulation, [1])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert has_task_file(simulation, 1)


def start_with_single_task_file():
    simulation = start_network(5)
    simulation.hooks.on_send.insert(0, hook := lambda _, __, frame: lose_task_parts(frame))
    publish_task(simulation)
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([0])
    simulation.hooks.on_send.remove(hook)
    return simulation


def lose_task_parts(frame):
    frame[:] = [item for item in frame if type(item) is not TaskFilePart]


def test_removal_names_the_task_file_that_only_a_silent_server_has():
    simulation = start_with_single_task_file()
    simulation.request_removal(simulation.nodes[1].process, [0])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert "the task's file of round 1" in get_status(simulation, 1).pending_removals.reason


def test_task_file_that_no_server_has_delays_no_removal():
    simulation = start_with_single_task_file()
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    remove_peers(simulation, [0])
    assert get_status(simulation, 1).first_missing_round == 1


@pytest.mark.parametrize("is_listed", [False, True])
def test_loss_of_many_blobs_is_missing_until_all_are_fetched(is_listed, monkeypatch):
    """leads-3. A file that is overwritten stays listed until it is read."""
    simulation = start_network(2)
    for _ in range(10):
        run_round(simulation, range(2))
    simulation.scheduler.advance_time(60)
    storage, process = simulation.nodes[0].storage, simulation.nodes[0].process
    keys = {key for key in storage.list_keys() if key.table is Table.BLOB}
    damaged_keys, read_row = set(keys), storage.read_row

    def read_damaged_row(key):
        if key in damaged_keys:
            damaged_keys.remove(key)
            storage.apply_batch(WriteBatch({}, {}, deletions={key}))
        return read_row(key)

    monkeypatch.setattr(storage, "read_row", read_damaged_row)
    if is_listed:
        simulation.wait_until(lambda: damaged_keys != keys, TIMEOUT_SECONDS, "the first read")
    else:
        assert not any(map(storage.read_row, keys))
        process.add_event("loss", process.peer.handle_lost_blobs)
        simulation.wait_until(lambda: get_status(simulation, 0).first_missing_round, 1, "the loss")

    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert all(map(storage.read_row, keys))


OLD_PHONES = pytest.mark.xfail(strict=True, reason="operator-3: 0.3.0 ignores renewal_height")


@pytest.mark.parametrize(
    ("server_count", "has_old_phones"),
    [(1, False), (2, False), pytest.param(2, True, marks=OLD_PHONES)],
)
def test_phones_repeat_the_confirmations_that_all_servers_have_lost(
    server_count, has_old_phones, monkeypatch
):
    """operator-3. The outbound-only peers keep the quorum, so no recovery tells the phones."""
    if has_old_phones:
        monkeypatch.setattr(PhoneState, "may_have_lost_confirmation", lambda *_: False)
    simulation, servers, phones = start_fleet(
        server_count, 11, 5 - server_count, straggler_timeout_seconds=2.0
    )
    simulation.stop_peers(phones[8:])
    admit_votes(simulation, phones[:8])
    simulation.stop_peers(phones[4:8])
    admit_votes(simulation, range(5))
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    simulation.scheduler.advance_time(30)
    assert all(simulation.nodes[p].process.peer.phone.state.is_confirmed for p in phones[:4])
    assert get_status(simulation, 0).cause == "waiting_for_confirmations"

    for server in servers:
        simulation.wipe_peer(server)
    simulation.start_peers([*servers, *phones[4:8]])

    simulation.wait_until(
        lambda: get_status(simulation, 0).last_final_round == 1, 300, "the confirmations"
    )


def test_server_that_cannot_read_its_blobs_blocks_no_read(monkeypatch):
    """core-22. It answers pings, but no request for a blob."""
    simulation = start_network(9)
    run_round(simulation, range(9))
    simulation.scheduler.advance_time(60)
    for server in range(9):
        store = simulation.nodes[server].process.peer._blobs.store
        with monkeypatch.context() as patch:
            patch.setattr(store, "read_fragments", lambda *_: None)
            for reader in (server, (server + 1) % 9):
                read_tally(simulation, reader, 1)
        simulation.scheduler.advance_time(30)
