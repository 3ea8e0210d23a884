"""The simulator's model of links and TCP connections."""

from random import Random
from types import SimpleNamespace

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.simulation.frames import Frame
from tallynet.simulation.link import LinkClass
from tallynet.simulation.network import Network
from tallynet.simulation.node import Environment, Hooks, Node
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.scheduler import Scheduler
from tallynet.simulation.transport import LIMITS

MEGABYTE_LINK = LinkClass(1, 8_000, 8_000, 10)  # 1 byte per microsecond


class Recorder:
    """Stands for a `Process`."""

    def __init__(self, scheduler, outbound_only):
        self.frames, self.failure_times, self.reconnections = [], [], []
        self.peer = SimpleNamespace(
            registry=SimpleNamespace(removed=()), handle_reconnection=self.reconnections.append
        )
        self._scheduler, self._outbound_only = scheduler, outbound_only

    def receive_frame(self, sender, messages, frame):
        self.frames.append((self._scheduler.now, messages[0].height))

    def report_failure(self, remote, is_refused):
        self.failure_times.append(self._scheduler.now)

    def add_event(self, name, handler, remote):
        handler(remote)

    def can_dial(self, peer):
        return peer not in self._outbound_only

    def report_handshake(self):
        pass


def build_frame(height, byte_count, time):
    return Frame([Pong(height)], bytes(byte_count), time)


def build_network(links, outbound_only=()):
    """Connect peer 0 to every other peer. The time is then 1 s."""
    members = [build_member(i, accepts_inbound=i not in outbound_only) for i in range(len(links))]
    genesis, scheduler = build_genesis(Settings(), members), Scheduler()
    scenario = Scenario(seed=0, genesis=genesis, links=tuple(links), max_latency_seconds=0)
    environment = Environment(scenario, scheduler, Random(0), Hooks())
    network, recorders = Network(environment), [Recorder(scheduler, outbound_only) for _ in links]
    for member, recorder in zip(members, recorders, strict=True):
        network.add_node(Node(environment, member, None))
        network.transports[member.index].start(recorder)
    transports = list(network.transports.values())
    for peer in range(1, len(links)):
        transports[0].connect_peer(peer)
    scheduler.advance_time(1)
    for transport in transports:
        transport.reset_counters()
    return scheduler, transports, recorders


def test_frame_pays_for_headers_both_links_and_both_delays():
    scheduler, (sender, receiver), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.send_frame(1, build_frame(0, 930, 1.0))
    scheduler.advance_time(1)
    assert (sender.link.sent_bytes, receiver.link.sent_bytes) == (930 + 18 + 52, 52)
    assert recorders[1].frames == [(pytest.approx(1 + 0.001 + 0.02 + 0.001), 0)]


def test_first_frame_waits_for_the_handshake():
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 3)
    transports[1].send_frame(2, build_frame(0, 10, 1.0))
    scheduler.advance_time(1)
    assert recorders[2].frames == [(pytest.approx(1 + 2.5 * 0.04, abs=0.001), 0)]


def test_reset_follows_the_frames_in_transit():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.send_frame(1, build_frame(0, 930, 1.0))
    sender.stop()
    scheduler.advance_time(1)
    ((frame_time, _),), (failure_time,) = recorders[1].frames, recorders[1].failure_times
    assert frame_time < failure_time == pytest.approx(1.022, abs=0.001)


def test_senders_share_the_downlink():
    links = [LinkClass(1, 8_000, 80, 10), MEGABYTE_LINK, MEGABYTE_LINK]
    scheduler, transports, recorders = build_network(links)
    for sender in transports[1:]:
        sender.send_frame(0, build_frame(0, 930, 1.0))
    scheduler.advance_time(1)
    assert [time for time, _ in recorders[0].frames] == pytest.approx([1.121, 1.221])


def test_slow_start_delays_a_large_frame_and_keeps_the_order():
    scheduler, transports, recorders = build_network([LinkClass(1, 10**6, 10**6, 50)] * 2)
    for height, frame_bytes in enumerate([50_000, 10, 10]):
        transports[0].send_frame(1, build_frame(height, frame_bytes, 1.0))
    scheduler.advance_time(1)
    expected_time = pytest.approx(1 + 2 * 0.2 + 0.1, abs=0.001)  # 10, 20 and 5 segments
    assert recorders[1].frames == [(expected_time, height) for height in range(3)]


@pytest.mark.parametrize(
    ("is_silent", "expected_delay"), [(False, 0), (True, LIMITS.unacknowledged_timeout_seconds)]
)
def test_lost_peer_is_reported_after_a_reset_or_a_timeout(is_silent, expected_delay):
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 2)
    transports[1].is_silent = is_silent
    transports[1].stop()
    transports[0].send_frame(1, build_frame(0, 10, 1.0))
    scheduler.advance_time(60)
    assert recorders[0].failure_times == [pytest.approx(1.02 + expected_delay, abs=0.001)]
    assert recorders[1].frames == []


def test_outbound_only_peer_is_reached_only_over_its_own_connection():
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 3, outbound_only=[0, 2])
    for peer in (0, 2):
        transports[1].send_frame(peer, build_frame(0, 10, 1.0))
    scheduler.advance_time(1)
    assert [len(recorder.frames) for recorder in recorders] == [1, 0, 0]
    assert recorders[1].failure_times == [1.0]


def test_frames_arrive_in_order_at_the_first_retransmission_after_a_heal():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.is_silent = True
    for height in range(2):
        sender.send_frame(1, build_frame(height, 10, scheduler.now))
        scheduler.advance_time(0.5)
    sender.is_silent = False
    scheduler.advance_time(20)
    expected_time = pytest.approx(1.02 + 0.24 * (1 + 2 + 4) + 0.02, abs=0.001)
    assert recorders[1].frames == [(expected_time, 0), (expected_time, 1)]
    assert recorders[0].failure_times == []


def test_half_open_connection_is_replaced_by_a_new_dial():
    scheduler, (first, second), recorders = build_network([MEGABYTE_LINK] * 2)
    first.is_silent = True
    first.stop()
    first.start(recorders[0])
    first.connect_peer(1)
    scheduler.advance_time(1)
    assert (recorders[1].failure_times, recorders[1].reconnections) == ([], [0])
    second.send_frame(0, build_frame(7, 10, 2.0))
    scheduler.advance_time(1)
    assert [height for _, height in recorders[0].frames] == [7]


def test_large_frame_is_not_sent_while_its_copy_is_in_transit():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    for delay in (0, 1, 1):
        sender.send_frame(1, build_frame(0, 5_000, scheduler.now))
        scheduler.advance_time(delay)
    assert len(recorders[1].frames) == 2


def test_frame_is_divided_among_its_message_types():
    shares = Frame([Pong(0), Ping(0, padding=b"x"), Pong(0)], b"", 0).compute_type_shares()
    assert shares == pytest.approx({"Pong": 20 / 30, "Ping": 10 / 30})


def test_idle_connections_above_the_limit_are_closed():
    scheduler, transports, _ = build_network([MEGABYTE_LINK] * (LIMITS.link_count + 11))
    assert transports[0].peak_connection_count == LIMITS.link_count + 10
    scheduler.advance_time(10)
    transports[0].reset_counters()
    assert transports[0].peak_connection_count == LIMITS.link_count


def test_frame_for_a_stalled_connection_replaces_it():
    scheduler, (sender, _), recorders = build_network([MEGABYTE_LINK] * 2)
    sender.is_silent = True
    sender.send_frame(1, build_frame(0, 10, scheduler.now))
    scheduler.advance_time(8)  # the next retransmission would be after the timeout
    sender.is_silent = False
    sender.send_frame(1, build_frame(1, 10, scheduler.now))
    scheduler.advance_time(1)
    assert [height for _, height in recorders[1].frames] == [1]
    assert (recorders[0].failure_times, recorders[0].reconnections) == ([], [1])


@pytest.mark.parametrize(
    ("has_trailer", "round_trip_count", "timeout"), [(False, 1, 0.2), (True, 1.5, 0)]
)
def test_trailer_replaces_the_timeout_for_a_lost_last_packet(
    has_trailer, round_trip_count, timeout
):
    scheduler, transports, recorders = build_network([MEGABYTE_LINK] * 2)
    transports[0]._network.delivery_rate = 0  # the retransmission succeeds
    transports[0].send_frame(1, build_frame(7, 100, 1)._replace(has_trailer=has_trailer))
    scheduler.advance_time(1)
    arrival_time = 1 + 0.02 + round_trip_count * 0.04 + timeout
    assert recorders[1].frames == [(pytest.approx(arrival_time, abs=0.001), 7)]
