"""An outage is never measured as a slow link. Each call of the monitor's check is 0.5 s."""

import pytest

from tallynet.runtime.connection import TransferState
from tallynet.runtime.sockets import TcpState
from tallynet.runtime.transfer_monitor import TransferMonitor
from tests.runtime.support import run_async

OWN_INDEX = 0


class ScriptedConnection:
    """Each character of `script` is one check: `+` moves a byte, `.` none, and `!` has TCP stalled.

    The last `+` ends the transfer.
    """

    is_connected = True

    def __init__(self, peer, script, is_inbound=False):
        self.peer, self.script, self.is_inbound = peer, script, is_inbound
        self.check_count = 0

    def read_transfer_state(self):
        self.check_count += 1
        moved, total = self.script[: self.check_count].count("+"), self.script.count("+")
        if self.is_inbound:
            return TransferState(received_bytes=moved, is_receiving=moved < total)
        return TransferState(written_bytes=total, delivered_bytes=moved)

    def read_tcp_state(self):
        return TcpState(timeout_count=4 * (self.script[self.check_count - 1] == "!"))

    def check_progress(self):
        pass

    def extend_timeouts(self, is_extended):
        pass


def measure_delays(connections, is_large=True, timely_count=0, timely_period=1):
    """Return the longest sample for each peer. `timely_period` is a number of checks."""
    samples = []
    monitor = TransferMonitor(OWN_INDEX, samples.append)
    for connection in connections:
        monitor.watch_connection(connection, is_large, has_many_links=True)
    for index in range(max(len(connection.script) for connection in connections)):
        for _ in range(0 if index % timely_period else timely_count):
            monitor.watch_connection(ScriptedConnection(999, "+"), False, has_many_links=True)
        monitor._check_transfers()
    return {item.peer: item.seconds for item in sorted(samples, key=lambda item: item.seconds)}


@pytest.mark.parametrize("is_inbound", [False, True])
@run_async
async def test_outage_of_a_peer_adds_nothing_to_its_delay(is_inbound):
    undisturbed = measure_delays([ScriptedConnection(1, "++++++", is_inbound)])
    delays = measure_delays([ScriptedConnection(1, "++" + "." * 24 + "++++", is_inbound)])
    assert 0 < delays[1] <= undisturbed[1]


@run_async
async def test_short_outage_is_recognized_by_the_timeouts_of_tcp():
    assert measure_delays([ScriptedConnection(1, "++..!+++")]) == {1: 1.5}
    assert measure_delays([ScriptedConnection(1, "++...+++")]) == {1: 3.5}


@pytest.mark.parametrize("is_inbound", [False, True])
@run_async
async def test_gaps_of_a_slow_transfer_are_measured(is_inbound):
    script = "+" + "...+" * 3 + "........+" * 3 + "+"
    assert measure_delays([ScriptedConnection(1, script, is_inbound)]) == {1: (len(script) - 1) / 2}


@run_async
async def test_connection_that_waits_behind_others_gets_their_delay():
    connections = [ScriptedConnection(1, "+" * 21), ScriptedConnection(2, ".." + "!" * 18 + "+")]
    assert measure_delays(connections) == {1: 10.0, 2: 10.0}


@run_async
async def test_dead_peers_do_not_pass_for_congestion_beside_one_slow_transfer():
    dead = [ScriptedConnection(peer, "..." + "!" * 30 + "+") for peer in range(2, 12)]
    slow = ScriptedConnection(1, "." * 20 + "+++++")
    assert measure_delays([slow, *dead], timely_count=5).keys() == {1}


@pytest.mark.parametrize("timely_period", [1, 2])
@run_async
async def test_peers_that_die_during_a_slow_transfer_do_not_pass_for_congestion(timely_period):
    dead = [ScriptedConnection(peer, "...." + "!" * 10 + "+") for peer in range(2, 12)]
    slow = ScriptedConnection(1, "++++++")
    assert measure_delays([slow, *dead], timely_count=10, timely_period=timely_period).keys() == {1}


@pytest.mark.parametrize("timely_count", [0, 10], ids=["own_outage", "partition"])
@run_async
async def test_end_of_an_outage_is_no_overload(timely_count):
    scripts = ["..." + "!" * (20 + peer % 8) + "+" for peer in range(80)]
    connections = [ScriptedConnection(1 + peer, script) for peer, script in enumerate(scripts)]
    assert not measure_delays(connections, is_large=False, timely_count=timely_count)
