"""Timeouts and intervals. They affect speed only, never a result."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Timing:
    """All values are in seconds."""

    # How often a peer with unfinished work checks its timeouts.
    tick_interval_seconds: float = 0.5
    # A peer that something waits for is pinged after this much silence.
    ping_interval_seconds: float = 2.0
    # A thin link queues up to 2 s, so a shorter timeout would suspect healthy peers.
    ping_timeout_seconds: float = 4.0
    # An idle peer compares its height with one neighbor at this interval.
    gossip_interval_seconds: float = 10.0
    # The first retransmission of a request. The delay doubles up to `max_retry_delay_seconds`.
    retry_delay_seconds: float = 2.0
    max_retry_delay_seconds: float = 8.0
    # Work that was requested is dropped unless the request is repeated within this time.
    demand_lease_seconds: float = 20.0
    # How long a delegate waits for the other votes of its batch.
    dispersal_delay_seconds: float = 0.6
    # A holder collects fragments for one fsync, and a cell leader votes for one entry, until none
    # has arrived for this long, or the first has waited for the maximum.
    batch_delay_seconds: float = 0.4
    max_batch_delay_seconds: float = 1.2
    # After a decision, connections and phase 1 wait until its labels have been delivered.
    warm_up_delay_seconds: float = 1.0
    # How long data that is probably in transit is awaited before it is requested.
    pull_delay_seconds: float = 1.5
    # How long a cell waits for suspected voters after voting has begun, or after one has returned.
    close_delay_seconds: float = 2.0
    # The minimum time between two ballots that only poll the fleet.
    poll_interval_seconds: float = 1.0
    # How long a reason to abort must hold while a quorum is reachable. For a cell that cannot
    # commit, half of it suffices unless voters are returning.
    abort_timeout_seconds: float = 6.0
    # The bootstrap decision waits for absent peers until none has arrived for this long.
    bootstrap_timeout_seconds: float = 10.0
    # The limit for a tally that reports no lost vote and still does not finish.
    tally_timeout_seconds: float = 300.0
    # The limit for which a cell delays its Close to carry votes over from an aborted attempt.
    carry_timeout_seconds: float = 60.0
    # How long a round below its quorum delays a membership change.
    membership_delay_seconds: float = 60.0
    # How long a backup is addressed as the leader before it leads beside a reachable predecessor.
    takeover_delay_seconds: float = 15.0
    # A peer whose write takes longer falls silent, so that others route around it.
    write_timeout_seconds: float = 8.0
    # How often a peer checks its registered uplink rate. With 0 it never does.
    measurement_interval_seconds: float = 3_600.0
    # How long a holder must be absent before its fragments of retained rounds are recreated.
    repair_delay_seconds: float = 600.0
    # How long a round must be final before a holder fetches the fragments that it has missed.
    settling_delay_seconds: float = 60.0
    # Background repair examines one retained round at this interval.
    repair_interval_seconds: float = 30.0
