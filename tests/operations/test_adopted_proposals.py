"""`cluster recover` when its ballot adopts a proposal, which alone restores the quorum."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from tallynet.cluster.decisions import iterate_decisions
from tallynet.cluster.key_orders import append_order, submit_orders
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.recovery import has_recovery_decision, recover_network
from tallynet.cluster.signer import open_signer
from tallynet.consensus.acceptor import AcceptorState
from tallynet.consensus.messages import Ballot, Log
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.disk_record import DISK_RECORD_KEY, DiskRecord
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.records.decision import (
    Abort,
    AbortCause,
    Decision,
    Proposal,
    encode_proposal,
)
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.protocol.replication.acceptors import FLEET_LOG
from tallynet.runtime.database import Owner
from tallynet.runtime.directory import load_peer_directory
from tallynet.runtime.state_directory import open_storage
from tests.cluster.support import HANG_TIMEOUT_SECONDS, read_state, run_command, wait_until
from tests.runtime.databases import write_batch

SURVIVORS, INCARNATION = [0, 1], 12_345


async def accept_proposal(path, decision):
    """The peer gets an incarnation that only `decision` names, as after a reboot before it."""
    directory, ballot = load_peer_directory(path), Ballot(1_000, 2, 1)
    owner = Owner(directory.genesis_digest, directory.config.member.index)
    state = AcceptorState(ballot, Log(ballot, (encode_proposal(Proposal(decision)),)))
    rows = {Key(Table.ACCEPTOR, decision.height, FLEET_LOG): encode_value(state)}
    with contextlib.closing(open_storage(directory.state_path, owner)) as storage:
        storage.attach_rollback_markers(directory.private_key)
        record = decode_value(storage.read_row(DISK_RECORD_KEY), DiskRecord)
        rows[DISK_RECORD_KEY] = encode_value(replace(record, incarnation=INCARNATION))
        await write_batch(storage, WriteBatch(rows, {}))


@pytest.fixture
def network(start_network):
    """Two of three servers run. They have restarted, so they are no quorum at this height."""
    network = start_network(3, 1)
    *_, last = iterate_decisions(network.client, 0)
    stop_cluster(network.network.cluster)
    abort, reachable = Abort("test", AbortCause.TALLY_TIMEOUT), PeerSet.from_indices(SURVIVORS)
    incarnations = tuple((index, INCARNATION) for index in SURVIVORS)
    decision = Decision(*last.compute_next_position(), abort, reachable, incarnations=incarnations)
    for index in SURVIVORS:
        asyncio.run(accept_proposal(network.network.get_path(index), decision))
    start_cluster(network.network.cluster.select_peers(SURVIVORS), wait_until_ready=False)
    return network


def run_killed_recovery(network):
    heights = recover_network(network.directory, network.client, [2], HANG_TIMEOUT_SECONDS)
    wait_until(lambda: read_state(network.client) == "ready")
    assert heights and not has_recovery_decision(network.client, heights.start)


def repeat_recovery(network):
    """It fails at its end, since the adopted proposal has not removed the lost server."""
    arguments = (network.directory, network.peer_path, "--after-round=0", "--lost=2")
    return " ".join(run_command("cluster", "recover", *arguments, exit_code=1).split())


def test_list_follows_a_killed_recovery_after_a_restart(network):
    """recovery-44."""
    run_killed_recovery(network)
    stop_cluster(network.network.cluster.select_peers([0]))
    network.network.start_servers([0])

    assert "discard their results from round 1." in repeat_recovery(network)
    assert "server list" not in repeat_recovery(network)


@pytest.mark.parametrize("case", ["killed command", "order in memory", "no server list"])
def test_withdrawal_follows_an_adopted_proposal(network, monkeypatch, case):
    """recovery-45. A survivor's copy of the order can win the race, and the output says so."""
    with monkeypatch.context() as patch:
        patch.setattr("tallynet.cluster.signer._find_running_peer", lambda _: None)
        with open_signer(network.directory) as signer:
            orders = append_order(signer, build_settings_order({"retained_round_count": 1}))

    def record_surviving_order(*_):
        submit_orders(network.client, orders, HANG_TIMEOUT_SECONDS)

    if case == "killed command":
        run_killed_recovery(network)
    else:
        publish = record_surviving_order if case == "order in memory" else lambda *_: None
        monkeypatch.setattr("tallynet.cli.recover.publish_recovery", publish)

    output = repeat_recovery(network)

    is_recorded = case == "order in memory"
    assert network.client.get_status().key_sequence >= orders[-1].sequence
    assert bool(network.client.get_settings().orders) == is_recorded
    assert ("they are not withdrawn: retained_round_count = 1." in output) == is_recorded
    assert ("if you need them: retained_round_count = 1." in output) != is_recorded
