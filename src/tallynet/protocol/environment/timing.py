"""Timeouts and intervals. They affect speed only, never a result.

Each is one kind of wait, which all components share. docs/protocol.md lists them, with their uses.
"""

import itertools
from dataclasses import dataclass

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.versions import VERSION_8

# Noticing a failure may take this share of the time that a wait has already lasted.
PING_BACKOFF_FRACTION = 1 / 30
# A set that changes with each visit is sent whole, so its rate is limited in bytes: each 8 s for
# 1,000,000 phones. The bitmaps of up to 32,000 indices are exempt.
SET_BYTES_PER_SECOND, UNLIMITED_SET_BYTES = 16_000, 4_096
# The shortest time for which a forwarder of a tree collects messages. It is no timeout.
MIN_BATCH_DELAY_SECONDS = 0.05

# Every ordering that progress depends on.
_ASCENDING_SEQUENCES = (
    # A watch is renewed on each tick, and a peer is pinged before it can be suspected.
    ("tick_interval", "ping_interval", "ping_timeout"),
    # A request is repeated before its receiver forgets it, and before a backup acts on it.
    ("retry_delay", "max_retry_delay", "max_request_gap", "takeover_delay", "demand_lease"),
    # Receipts are requested before they are missed.
    ("batch_interval", "ping_interval"),
    # A lasting loss is reported again before the last report expires.
    ("retry_delay", "abort_timeout"),
    # A sum is recorded before a backup stores it again.
    ("checkpoint_delay", "job_timeout"),
    # An abort follows several polls.
    ("poll_interval", "abort_timeout"),
    # A silent subtree counts as reachable until its peers have had time to change parents.
    ("heartbeat_interval", "failover_timeout"),
)


def compute_set_interval(peers: PeerSet) -> float:
    """Return the least time between two messages that repeat the changing set `peers`."""
    return max(0, peers.byte_count - UNLIMITED_SET_BYTES) / SET_BYTES_PER_SECOND


@dataclass(frozen=True)
class Timing:
    """All values are in seconds. Each has one meaning; the properties follow from the fields."""

    # How often a peer with unfinished work checks its timeouts.
    tick_interval_seconds: float = 0.5
    # The silence after which a peer that waits asks for its cause.
    ping_interval_seconds: float = 2.0
    # How long a running peer may take to deliver a message that is due. A low-bandwidth link
    # queues up to 2 s, so a shorter timeout would suspect healthy peers.
    ping_timeout_seconds: float = 4.0
    # Each peer reports to its parent in the relay tree at this interval.
    heartbeat_interval_seconds: float = 10.0
    # The first retransmission of a request. The delay doubles up to `max_retry_delay_seconds`,
    # within which every peer that waits is therefore heard.
    retry_delay_seconds: float = 2.0
    max_retry_delay_seconds: float = 8.0
    # The state of a request (work, adopted suspicions, verified signatures) is dropped unless the
    # request is repeated within this time.
    demand_lease_seconds: float = 20.0
    # Delegates batch the votes that arrive this soon after the first one of their cell.
    burst_window_seconds: float = 0.8
    # A cell leader collects receipts and admits votes at this interval, except for the last votes.
    batch_interval_seconds: float = 0.9
    # The interval of a check that expects no failure, such as an admitted voter's of its leader.
    reminder_interval_seconds: float = 30.0
    # After a decision, connections and phase 1 wait at least this long for its labels to spread.
    warm_up_delay_seconds: float = 1.0
    # How long data that is probably in transit is awaited before it is requested.
    pull_delay_seconds: float = 1.5
    # How long a cell waits for suspected voters after voting has begun, or after one has returned.
    close_delay_seconds: float = 2.0
    # The minimum time between two updates of the proposer's view of the fleet.
    poll_interval_seconds: float = 1.0
    # How long the cause of an abort or a checkpoint must hold while a quorum is reachable.
    abort_timeout_seconds: float = 6.0
    # The limit for a tally that reports no lost vote and still does not finish.
    tally_timeout_seconds: float = 300.0
    # How long a checkpoint that only does maintenance waits for another decision to do that.
    checkpoint_delay_seconds: float = 30.0
    # How long a round below its quorum delays a membership change.
    membership_delay_seconds: float = 60.0
    # How long a reachable peer may take for a dispersal or a fold before another one does it.
    job_timeout_seconds: float = 60.0
    # How long a peer keeps a role that it does not serve, although it answers pings.
    takeover_delay_seconds: float = 15.0
    # A peer whose write takes longer falls silent, so that others route around it.
    write_timeout_seconds: float = 8.0
    # How often a peer checks its registered uplink rate. With 0 it never does.
    measurement_interval_seconds: float = 3_600.0
    # How long a server must be absent before others store its share.
    repair_delay_seconds: float = 600.0
    # How long a peer keeps a submission that it has only in memory. docs/security.md relies on it.
    submission_lifetime_seconds: float = 540.0

    def __post_init__(self) -> None:
        for names in _ASCENDING_SEQUENCES:
            for lower, higher in itertools.pairwise(f"{name}_seconds" for name in names):
                if (value := getattr(self, lower)) > (limit := getattr(self, higher)):
                    raise ValueError(f"{lower} is {value}; expected at most {higher}, {limit}")

    def compute_ping_interval(self, wait_seconds: float) -> float:
        """The interval grows with a wait, so a round that is open for hours is quiet."""
        interval = min(PING_BACKOFF_FRACTION * wait_seconds, self.reminder_interval_seconds)
        return max(self.ping_interval_seconds, interval)

    def is_long_wait(self, wait_seconds: float) -> bool:
        """Return whether the pings have begun to back off: seconds then no longer matter."""
        return PING_BACKOFF_FRACTION * wait_seconds >= self.ping_interval_seconds

    def compute_renewal_interval(self, lease_age_seconds: float) -> float:
        """A voter renews its lease so often that its leader never has to ping it."""
        return self.compute_ping_interval(lease_age_seconds) / 2

    def compute_hold_duration(self, is_awaited: bool, cluster_version: int) -> float:
        """Return how long a gateway holds a phone's request. Its answer then acts as a ping.

        Within its lease, a phone for which a round waits must miss that answer, which takes a
        ping interval, and reach another gateway.
        """
        if not is_awaited:
            return self.demand_lease_seconds
        seconds = self.outage_timeout_seconds - self.ping_timeout_seconds
        return seconds - self.ping_interval_seconds if cluster_version >= VERSION_8 else seconds

    @property
    def initial_hedge_timeout_seconds(self) -> float:
        """How long a peer that has a standby may take to answer, without measured round trips."""
        return self.ping_timeout_seconds / 4

    @property
    def outage_timeout_seconds(self) -> float:
        """How long a silent peer is expected back: 1 s to its next renewal, an outage of 6 s, and
        3 s for a new dial."""
        detection_seconds = self.ping_interval_seconds + self.ping_timeout_seconds
        return self.compute_renewal_interval(0) + 1.5 * detection_seconds

    @property
    def max_request_gap_seconds(self) -> float:
        """A peer that has not repeated a request for this long has withdrawn it."""
        return 1.5 * self.max_retry_delay_seconds

    @property
    def failover_timeout_seconds(self) -> float:
        """How long a backup needs to take over a role and to report."""
        return 2 * self.takeover_delay_seconds


DEFAULT_TIMING = Timing()
