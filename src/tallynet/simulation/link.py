"""One peer's access link: a FIFO queue in each direction, which counts IP bytes."""

from typing import NamedTuple

HEADER_BYTES = 52  # IPv4, and TCP with timestamps
MAX_PACKET_BYTES = 1_500


class LinkClass(NamedTuple):
    """An access link. A packet is delayed by the sender's and the receiver's `delay_ms`."""

    weight: float  # the share of the peers, relative to the other classes
    uplink_kbps: int
    downlink_kbps: int
    delay_ms: float


MOBILE_LINKS = (
    LinkClass(20, 256, 1_000, 75),
    LinkClass(50, 1_000, 5_000, 30),
    LinkClass(30, 5_000, 20_000, 10),
)

UNLIMITED_LINK = LinkClass(1, 10**9, 10**9, 0)


class Link:
    def __init__(self, link_class: LinkClass) -> None:
        self.delay = link_class.delay_ms / 1000
        self.uplink_seconds_per_byte = 8 / 1000 / link_class.uplink_kbps
        self._downlink_seconds_per_byte = 8 / 1000 / link_class.downlink_kbps
        self.uplink_idle_time = self.downlink_idle_time = 0.0
        self.reset_counters()

    def reset_counters(self) -> None:
        self.sent_bytes = self.received_bytes = self.sent_packets = 0

    def send_packets(self, time: float, byte_count: int, packet_count: int = 1) -> float:
        """Return when the last byte leaves the uplink."""
        self.sent_bytes += byte_count
        self.sent_packets += packet_count
        duration = byte_count * self.uplink_seconds_per_byte
        self.uplink_idle_time = max(self.uplink_idle_time, time) + duration
        return self.uplink_idle_time

    def receive_packets(self, time: float, byte_count: int, spread_seconds: float = 0.0) -> float:
        """Return when the last byte leaves the downlink.

        The packets have reached its queue in the `spread_seconds` before `time`.
        """
        self.received_bytes += byte_count
        seconds_per_byte = self._downlink_seconds_per_byte
        self.downlink_idle_time = max(
            max(self.downlink_idle_time, time - spread_seconds) + byte_count * seconds_per_byte,
            time + min(byte_count, MAX_PACKET_BYTES) * seconds_per_byte,
        )
        return self.downlink_idle_time
