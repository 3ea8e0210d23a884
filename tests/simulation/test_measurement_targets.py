"""The servers to which the peers send the padding that measures their uplinks."""

from collections import Counter

from tallynet.protocol.messages.links import Ping
from tallynet.simulation.scenario import build_member
from tests.simulation.support import start_network, start_peers

THIN_SERVER = 3


def test_only_server_that_leads_no_cell_gets_no_more_than_its_share_if_it_is_thin():
    rates = [1_000, 1_000, 1_000, 256]
    members = [build_member(i, rates[i % 4], accepts_inbound=i < 4) for i in range(24)]
    simulation, sample_counts = start_network(members), Counter()
    assert THIN_SERVER not in simulation.chain.epoch.layout.cells[0].list_connected_leaders(2)
    simulation.hooks.on_send.append(
        lambda _, destination, frame: sample_counts.update(
            destination for m in frame if type(m) is Ping and m.payload and m.payload.padding
        )
    )
    simulation.stop_peers(voters := range(4, 24))

    start_peers(simulation, voters)
    simulation.scheduler.advance_time(15)

    assert sample_counts.total() >= len(voters)
    assert sample_counts[THIN_SERVER] <= sample_counts.total() / 4
