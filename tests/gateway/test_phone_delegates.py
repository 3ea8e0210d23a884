"""The choice of a phone's delegate by a gateway that is no holder of the phone's cell."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.gateway import PhoneAdmitRequest, PhoneUpload
from tallynet.simulation.network import Cut
from tallynet.voter_protocol.statements import NO_DIGEST, Presence
from tests.gateway.simulated import NETWORK_ID, Fleet
from tests.simulation.support import count_sent_messages, get_status, record_messages, submit_votes

STRAGGLER_TIMEOUT_SECONDS = 10


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("holder_count", "stopped_count"), [(4, 0), (7, 0), (7, 1)])
def test_round_counts_a_phone_whose_delegate_misses_holders(holder_count, stopped_count, seed):
    """retest9-1: the cell is already closing when the gateway names another delegate."""
    fleet = Fleet(
        server_count=21,
        phone_count=9,
        listed=range(7),
        seed=seed,
        holders_per_cell=holder_count,
        straggler_timeout_seconds=STRAGGLER_TIMEOUT_SECONDS,
    )
    simulation = fleet.simulation
    fleet.advance_time(20)  # a new gateway reports all phones as running
    epoch, proposer = simulation.chain.epoch, get_status(simulation, 0).proposer
    for phone in fleet.phones:
        cell = epoch.layout.get_cell(phone.index)
        leader = cell.get_first_leader(epoch.height)
        if (delegate := next(cell.iterate_holders(phone.index))) not in (leader, proposer):
            break
    gateway = max(set(fleet.listed) - {proposer, *cell.holders})
    missed = cell.rule.members - PeerSet.from_indices([delegate, leader, proposer])
    presence = Presence(NETWORK_ID, phone.index, 0, NO_DIGEST)
    request = phone.build_signed_request("presence", presence)
    fleet.send_request(phone, gateway, request)
    submit_votes(simulation, fleet.servers)
    fleet.submit_votes([other for other in fleet.phones if other is not phone], 1)
    simulation.network.cuts.append(Cut(PeerSet.from_index(delegate), missed))
    simulation.stop_peers(sorted(missed - PeerSet.from_indices(fleet.listed))[:stopped_count])
    fleet.send_request(phone, gateway, request)
    fleet.advance_time(STRAGGLER_TIMEOUT_SECONDS - 4)
    fleet.submit_votes([phone], 1, [gateway])

    assert phone.index in fleet.wait_for_decision(1).counted


def test_each_vote_is_uploaded_once_without_a_fault():
    fleet = Fleet(server_count=12, listed=range(5), holders_per_cell=4)
    message_counts = count_sent_messages(fleet.simulation)
    fleet.run_round(1)

    assert 0 < message_counts[PhoneUpload] <= len(fleet.phones)


@pytest.mark.parametrize("seed", range(2))
def test_gateway_names_no_second_delegate_that_is_silent(seed):
    """retest12-1: the leader dropped the vote of a delegate that it suspected."""
    fleet = Fleet(server_count=21, phone_count=9, listed=range(7), seed=seed, holders_per_cell=4)
    simulation, phone = fleet.simulation, fleet.phones[0]
    epoch = simulation.chain.epoch
    cell = epoch.layout.get_cell(phone.index)
    leader, first = cell.get_first_leader(epoch.height), next(cell.iterate_holders(phone.index))
    gateway = max(set(fleet.listed) - set(cell.holders))
    others = cell.rule.members - PeerSet.from_indices([first, leader])
    simulation.network.lost_types = {PhoneUpload}  # the vote becomes overdue
    simulation.network.cuts.append(Cut(PeerSet.from_index(gateway), others))
    requests = record_messages(simulation, PhoneAdmitRequest)
    fleet.start_request(gateway, fleet.build_vote(phone, 1))
    fleet.advance_time(20)

    delegates = {request.delegate for _, _, request in requests}
    assert first in delegates and delegates <= {first, leader}
