"""Timeouts and bounds of the transport."""

from dataclasses import dataclass

# The share of a limit on connections that is reserved for peers that can be dialled. A leader with
# more outbound-only voters than the limit would otherwise redial its holders for each batch.
DIALABLE_PERCENT = 40


@dataclass(frozen=True)
class TransportLimits:
    connect_timeout_seconds: float = 4.0
    # Also bounds a graceful close. A slow link queues each packet for up to 2 s, and an overloaded
    # machine adds more.
    handshake_timeout_seconds: float = 20.0
    # A dial without a response may be half-open. After this long, TCP probes it, which the remote
    # host then resets, and a dial of the remote peer no longer waits for it.
    response_delay_seconds: int = 2
    # TCP_USER_TIMEOUT. Without it, a healed partition waits for TCP's exponential backoff.
    unacknowledged_timeout_seconds: float = 15.0
    # Added to it while this peer's own uplink is congested, and so drops retransmissions.
    congestion_extension_seconds: float = 30.0
    # After this much silence, TCP probes a peer that cannot be dialled. Its connection is never
    # evicted, and would otherwise outlive a device that has vanished.
    keepalive_idle_seconds: int = 600
    # An incomplete frame must grow by `frame_progress_bytes` in each `frame_progress_seconds`.
    frame_progress_seconds: float = 60.0
    frame_progress_bytes: int = 4_096
    # How often an outbound-only peer looks for connections that a change of address has broken.
    path_check_seconds: float = 1.0
    # How long a removed peer dials no one after a refusal. It does not stop for good, because
    # peers that have missed the removal may need its answer to repeat that decision.
    # A process that shares its key with another one is silent for as long, and then starts again.
    excluded_dial_delay_seconds: float = 600.0
    queued_bytes_per_peer: int = 64 * 2**20
    # Above this sum of all send queues, the peers with the longest ones are disconnected.
    total_queued_bytes: int = 256 * 2**20
    # Above this sum of all incomplete inbound frames, the peers with the longest are disconnected.
    total_incomplete_frame_bytes: int = 256 * 2**20
    # Above this number of connected peers, the longest idle ones are disconnected.
    link_count: int = 400
    # Above this number, they are disconnected at once, however briefly they have been idle.
    peak_link_count: int = 480
    # `link_count` for an outbound-only peer, which the other side never disconnects.
    outbound_only_link_count: int = 32
    # At most this many connections that no frame needs yet are being opened at a time. After a
    # rebalance, every holder needs about 100, and handshakes that queue for a core time out.
    warm_up_dial_count: int = 8
    minimum_idle_seconds: float = 2.0
    # Above this number of unauthenticated inbound connections, the address that has the most loses
    # its oldest one.
    inbound_handshake_count: int = 1_024
    # An address whose inbound handshakes fail more often is refused before any cryptography.
    # Successful ones are not limited, since a whole fleet can be behind one address.
    failed_handshakes_per_second: float = 100.0
    failed_handshake_burst: int = 2_000


def count_evictable_links(limit: int, link_count: int, dialable_count: int) -> int:
    return max(0, min(link_count - limit, dialable_count - limit * DIALABLE_PERCENT // 100))
