"""A round of many phones lasts for hours, so the checkpoints for its size also renew its layout."""

import pytest

from tallynet.protocol.roles.proposer import checkpoint_policy
from tests.gateway.simulated import Fleet
from tests.simulation.support import abort_attempt, start_peers


def fill_height(fleet, phones, servers):
    """Return the holders of the next height."""
    height = fleet.simulation.chain.epoch.height
    fleet.submit_votes([next(phones) for _ in range(3)], 1, servers)
    fleet.wait_until(lambda: fleet.simulation.chain.epoch.height > height)
    fleet.advance_time(2)
    return sorted(fleet.simulation.chain.epoch.layout.cells[0].holders)


@pytest.mark.parametrize("absent_count", [1, 3])
@pytest.mark.parametrize("fault", ["stop", "cut", "abort"])
def test_returned_servers_become_holders_again(fault, absent_count, monkeypatch):
    monkeypatch.setattr(checkpoint_policy, "MAX_CELL_VOTE_COUNT", 3)
    fleet = Fleet(server_count=9, phone_count=30, absent_count=2_000)
    simulation, phones = fleet.simulation, iter(fleet.phones)
    absent, present = fleet.servers[:absent_count], fleet.servers[absent_count:]
    assert fill_height(fleet, phones, fleet.servers) == fleet.servers
    (simulation.stop_peers if fault == "stop" else simulation.cut_off_peers)(absent)
    fleet.advance_time(15)
    if fault == "abort":
        abort_attempt(simulation, present[0])
    fill_height(fleet, phones, present)
    fleet.import_phones(1, server=present[0])  # a new placement
    assert fill_height(fleet, phones, present) == present

    simulation.network.cuts.clear()
    start_peers(simulation, absent)
    layouts = [fill_height(fleet, phones, fleet.servers) for _ in range(3)]
    assert layouts[-1] == fleet.servers and (fault == "abort" or layouts[0] == fleet.servers)
    assert simulation.chain.epoch.attempt == 1 + (fault == "abort")
