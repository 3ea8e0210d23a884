"""After a partition or an outage, no peer becomes the target of its whole cell."""

from collections import defaultdict

import pytest

from tallynet.protocol.messages.dispersal import StoreFragments, Upload
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.roles.voter.uploader import Uploader
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tests.simulation.mixed_fleets import cut_links, start_mixed_fleet
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    get_status,
    run_round,
    start_network,
    submit_votes,
)


def record_messages(simulation, message_type):
    """Return a list that receives each (sender, recipient, message) from now on."""
    records = []
    simulation.hooks.on_send.append(
        lambda process, recipient, frame: records.extend(
            (process.index, recipient, item) for item in frame if type(item) is message_type
        )
    )
    return records


@pytest.mark.parametrize("partition_seconds", [30, 90])
def test_voters_do_not_upload_to_their_leader_when_a_partition_heals(partition_seconds):
    simulation = start_network(40, FIXED_RATES)
    uploads = record_messages(simulation, Upload)
    cut = simulation.cut_off_peers(range(0, 40, 2))
    submit_votes(simulation, range(40))
    simulation.scheduler.advance_time(partition_seconds)
    simulation.network.cuts.remove(cut)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    assert [(sender, recipient) for sender, recipient, _ in uploads] == []


def test_no_server_polls_others_for_a_round_from_an_outage(unrecorded_sums):
    simulation = start_network(80, FIXED_RATES)
    simulation.stop_peers(range(56, 80))
    run_round(simulation, range(56))
    recipients = defaultdict(set)
    simulation.scheduler.advance_time(5)  # the warm-up
    simulation.hooks.on_send.append(
        lambda process, peer, _: recipients[process.index].update({peer} - set(range(56, 80)))
    )
    simulation.scheduler.advance_time(10)
    assert max(map(len, recipients.values())) <= 12
    check_redundancy(simulation)
    unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)


def test_voter_falls_back_although_the_requests_of_its_leader_are_rare(monkeypatch):
    handle_request, next_times = Uploader.handle_dispersal_request, {}

    def drop_frequent_requests(uploader, leader, request):
        if uploader._clock.now >= next_times.get(uploader, uploader._clock.now):
            next_times[uploader] = uploader._clock.now + 30
            handle_request(uploader, leader, request)

    monkeypatch.setattr(Uploader, "handle_dispersal_request", drop_frequent_requests)
    simulation = start_network(10, FIXED_RATES)
    status = get_status(simulation, 0)
    voter, *others = set(range(10)) - {status.cell_leader, status.proposer}
    cut_links(simulation, [voter], others)
    submit_votes(simulation, [voter])
    simulation.wait_for_answers(2 * TIMEOUT_SECONDS)
    assert get_status(simulation, voter).vote == "admitted"


def test_voters_of_a_large_cell_do_not_upload_to_their_leader_when_all_delegates_are_slow():
    simulation = start_mixed_fleet(30, 50)
    leader, start_time = get_status(simulation, 0).cell_leader, simulation.scheduler.now
    uploads = record_messages(simulation, Upload)

    def drop_fragments(_process, _recipient, frame):
        for index, message in enumerate(frame):
            if type(message) is StoreFragments and simulation.scheduler.now < start_time + 100:
                frame[index] = Pong(message.height, chain_tag=message.chain_tag)

    simulation.hooks.on_send.insert(0, drop_fragments)
    submit_votes(simulation, range(50))
    simulation.wait_for_round(1, 100 + TIMEOUT_SECONDS)
    assert len({sender for sender, recipient, _ in uploads if recipient == leader}) <= 2
