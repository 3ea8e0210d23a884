"""Phones are imported, enroll and vote, while one server at a time fails."""

from random import Random

import pytest

from tallynet.consensus.peer_set import CHUNK_BITS, PeerSet
from tallynet.protocol.interface import Table
from tallynet.protocol.placement import placement
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.simulation.server_lists import derive_simulated_key
from tallynet.voter_protocol.certificates import is_receipt_violated
from tests.gateway.simulated import Fleet


def fail_server(simulation, server, random):
    fault = random.choice(["kill", "cut", "wipe", "damage"])
    (simulation.cut_off_peers if fault == "cut" else simulation.stop_peers)([server])
    if fault == "wipe":
        simulation.wipe_peer(server)
    elif fault == "damage":
        storage = simulation.nodes[server].storage
        keys = [key for key in storage.list_keys() if key.table in (Table.PHONES, Table.DECISION)]
        storage.destroy_rows(random.sample(keys, len(keys) // 3))


def request_registration(fleet, indices, random):
    """The first half is imported. The last phone of that half also shows its ticket."""
    imported = indices[: len(indices) // 2]
    keys = b"".join(derive_simulated_key(index).public_key for index in imported)
    batch = fleet.simulation.sign_change(PhoneBatch(imported.start, keys))
    if (process := fleet.simulation.nodes[random.choice(fleet.servers)].process) is not None:
        process.add_event("phones", process.peer.requests.submit_phone_batch, batch)
    for index in indices[len(imported) - 1 :]:
        request = fleet.create_phone(index).build_signed_request(
            "enrollment", fleet.build_ticket(index)
        )
        fleet.start_request(random.choice(fleet.listed), request)


@pytest.mark.parametrize("seed", range(6))
def test_every_server_has_every_key_and_no_acknowledged_vote_is_lost(seed, monkeypatch):
    monkeypatch.setattr(placement, "LARGE_FLEET_PHONE_COUNT", 0)
    random = Random(seed)
    options = random.choice([{}, {"server_count": 14, "listed": range(7), "holders_per_cell": 7}])
    fleet = Fleet(phone_count=0, seed=seed, **options)
    simulation, receipts = fleet.simulation, []
    groups = [range(n * CHUNK_BITS - 8, n * CHUNK_BITS + 8) for n in (1, 5, 3, 600)]
    for indices in groups:
        request_registration(fleet, indices, random)
        fleet.advance_time(random.uniform(0, 1.5))
        fail_server(simulation, server := random.choice(fleet.servers), random)
        deadline = simulation.scheduler.now + 300
        while not PeerSet.from_indices(indices) <= simulation.registered:
            assert simulation.scheduler.now < deadline
            fleet.advance_time(random.uniform(0, 10))
            request_registration(fleet, indices, random)
        fleet.advance_time(2)
        fleet.phones += map(fleet.create_phone, indices)
        # A server that was cut off before the decision answers `not_registered`.
        gateways = [index for index in fleet.listed if index != server]
        receipts += fleet.submit_votes(fleet.phones[-16::3], 1, gateways)
        simulation.network.cuts.clear()
        simulation.start_peers([server])
        simulation.wait_for_catch_up(fleet.servers, 300)

    fleet.send_with_failover(fleet.phones, lambda phone: fleet.build_vote(phone, 1))
    fleet.wait_for_decision(1)
    outcomes = {item.voter: item for item in fleet.confirm_result(fleet.phones, 1)}
    result = fleet.phones[0].results[1]
    assert not any(is_receipt_violated(item, result, outcomes[item.voter]) for item in receipts)
    expected = {index: derive_simulated_key(index).public_key for g in groups for index in g}
    for server in fleet.servers:
        registry = fleet.get_peer(server).registry
        assert {i: registry.members[i].signing_key for i in registry.phones} == expected
