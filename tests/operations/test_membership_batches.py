"""Batches of joins and removals, while rounds run."""

import contextlib
import subprocess

import msgspec

from tallynet.client import Client
from tallynet.cluster.enrollment import JoinRequest, create_request, install_certificate
from tallynet.cluster.processes import build_peer_command, stop_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.cluster.signing import sign_removals, sign_requests
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.services.membership import pending_changes
from tallynet.runtime.keys import generate_peer_key
from tallynet.simulation.scenario import build_member
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    create_clients,
    read_state,
    run_command,
    run_rounds_until,
    submit_votes,
    wait_until,
)
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    join_peers,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
)


def start_devices(stack, cluster, path, entries):
    """Enroll a device for each of `entries`. Return their clients by index, once all are ready."""
    directories = [path / str(entry.api_port) for entry in entries]
    requests = list(map(create_request, directories, entries))
    certificates = sign_requests(cluster.directory, requests)
    devices = {}
    for directory in directories:
        member = install_certificate(directory, certificates)
        process = stack.enter_context(subprocess.Popen(build_peer_command(directory)))
        stack.callback(process.kill)
        devices[member.index] = Client.from_peer_directory(directory)
    wait_until(lambda: all(read_state(device) == "ready" for device in devices.values()))
    return devices


def test_device_joins_after_every_genesis_peer_is_gone(
    create_running_cluster, free_ports, tmp_path
):
    cluster = create_running_cluster(1)
    entries = [
        RosterEntry(LOOPBACK_HOST, free_ports[i], free_ports[-i], outbound_only=i == 4)
        for i in range(1, 5)
    ]
    with contextlib.ExitStack() as stack:
        devices = start_devices(stack, cluster, tmp_path, entries[:3])
        devices[1].submit_removals(sign_removals(cluster.directory, [0]))
        wait_until(lambda: all(d.get_status().registered_count == 3 for d in devices.values()))
        stop_cluster(cluster)

        devices |= start_devices(stack, cluster, tmp_path, entries[3:])

        submit_votes(devices, 1)
        assert devices[4].get_record(1, HANG_TIMEOUT_SECONDS).participants == [1, 2, 3, 4]


def test_batch_joins_and_leaves_a_running_cluster(create_running_cluster, free_ports, tmp_path):
    cluster = create_running_cluster(3)
    clients = create_clients(cluster)
    entries = [
        RosterEntry(LOOPBACK_HOST, free_ports[i], free_ports[-i], outbound_only=i % 2 == 0)
        for i in range(3, 7)
    ]
    with contextlib.ExitStack() as stack:
        devices = start_devices(stack, cluster, tmp_path, entries)
        assert run_rounds_until(clients | devices, lambda _: True).participants == list(range(7))

        clients[0].submit_removals(sign_removals(cluster.directory, [4, 5, 6]))
        wait_until(lambda: clients[0].get_status().registered_count == 4)
        record = run_rounds_until(clients | {3: devices[3]}, lambda _: True)

        assert (record.participants, record.registered_count) == ([0, 1, 2, 3], 4)
        device_directory = tmp_path / str(entries[0].api_port)
        run_command("audit", cluster.directory, device_directory, "--round", record.round)


def test_thousands_of_certificates_are_signed_and_revoked(create_running_cluster, tmp_path):
    cluster = create_running_cluster(3)
    clients = create_clients(cluster)
    entry = RosterEntry(LOOPBACK_HOST, 1, 2, outbound_only=True)
    paths = [tmp_path / f"{number}.json" for number in range(2_000)]
    for path in paths:
        path.write_bytes(msgspec.json.encode(JoinRequest(generate_peer_key().public_key, entry)))
    indices = [member.index for member in sign_requests(cluster.directory, paths).members]
    assert indices == list(range(3, 2_003))

    clients[0].submit_removals(sign_removals(cluster.directory, indices))

    def list_removed_indices(status):
        decisions = map(clients[0].get_decision, range(1, status.height))
        return [r.index for data in decisions for r in Decision.decode_record(data).removals]

    record = run_rounds_until(clients, lambda status: list_removed_indices(status) == indices)
    run_command("audit", cluster.directory, "--round", record.round)


def test_joins_above_the_limit_follow_in_later_decisions(monkeypatch):
    monkeypatch.setattr(pending_changes, "MAX_JOINS_PER_DECISION", 3)
    simulation = start_network(5)

    join_peers(simulation, 8)

    assert [len(d.joins) for d in simulation.chain.decisions if d.joins] == [3, 3, 2]
    assert len(run_round(simulation, range(13)).counted) == 13


def test_batches_take_effect_during_a_round_whose_proposer_is_lost():
    simulation = start_network(20, holders_per_cell=10)
    run_round(simulation, range(20))
    admit_votes(simulation, range(5))
    joiners, leavers = range(20, 120), range(20, 70)
    for peer in joiners:
        simulation.add_node(build_member(peer, accepts_inbound=peer % 4 == 0)).start_process()
    simulation.scheduler.advance_time(1)
    simulation.stop_peers([get_status(simulation, 0).proposer])
    simulation.wait_for_catch_up(joiners, 2 * TIMEOUT_SECONDS)
    assert len(voters := list_running_peers(simulation)) == 119
    assert set(voters) <= run_round(simulation, voters).counted.keys()

    operator_process = simulation.nodes[119].process
    admit_votes(simulation, range(70, 80))
    simulation.request_removal(operator_process, leavers)
    simulation.stop_peers([get_status(simulation, 119).proposer])
    simulation.wait_until(lambda: len(simulation.registered) == 70, 2 * TIMEOUT_SECONDS, "removal")

    voters = set(list_running_peers(simulation)).difference(leavers)
    assert set(run_round(simulation, voters).counted) >= voters
    read_tally(simulation, 119, 1)
