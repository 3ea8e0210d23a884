"""Timeouts and intervals. They affect speed only, never a result."""

import itertools
from dataclasses import dataclass

# Noticing a failure may take this share of the time that a wait has already lasted.
PING_BACKOFF_SHARE = 1 / 30

# Every ordering that progress depends on.
_ASCENDING_SEQUENCES = (
    # A watch is renewed on each tick, and a peer is pinged before it can be suspected.
    ("tick_interval", "watch_lease"),
    ("tick_interval", "ping_interval", "ping_timeout", "return_window"),
    # A request is repeated before its receiver forgets it, and before a backup acts on it.
    ("retry_delay", "max_retry_delay", "max_request_gap", "takeover_delay", "demand_lease"),
    # Receipts are requested before they are missed.
    ("batch_interval", "receipt_timeout", "transfer_timeout"),
    # A lasting loss is reported again before the last report expires.
    ("retry_delay", "loss_report_lifetime"),
    # A sum is recorded before a backup stores it again.
    ("recording_delay", "fold_timeout"),
    # An abort follows several polls.
    ("poll_interval", "cell_abort_timeout", "abort_timeout"),
)


@dataclass(frozen=True)
class Timing:
    """All values are in seconds. Each has one meaning; the properties follow from the fields."""

    # How often a peer with unfinished work checks its timeouts.
    tick_interval_seconds: float = 0.5
    # A peer that something waits for is pinged after this much silence.
    ping_interval_seconds: float = 2.0
    # A low-bandwidth link queues up to 2 s, so a shorter timeout would suspect healthy peers.
    ping_timeout_seconds: float = 4.0
    # Each peer reports to its parent in the relay tree at this interval.
    heartbeat_interval_seconds: float = 10.0
    # The first retransmission of a request. The delay doubles up to `max_retry_delay_seconds`.
    retry_delay_seconds: float = 2.0
    max_retry_delay_seconds: float = 8.0
    # The state of a request (work, adopted suspicions, verified signatures) is dropped unless the
    # request is repeated within this time.
    demand_lease_seconds: float = 20.0
    # Delegates batch the votes that arrive this soon after the first one of their cell.
    burst_window_seconds: float = 0.8
    # A cell leader collects receipts and admits votes at this interval, except for the last votes.
    batch_interval_seconds: float = 0.9
    # An admitted voter is silent for this long, and then checks that its cell still has a leader.
    reminder_interval_seconds: float = 30.0
    # After a decision, connections and phase 1 wait at least this long for its labels to spread.
    warm_up_delay_seconds: float = 1.0
    # How long data that is probably in transit is awaited before it is requested.
    pull_delay_seconds: float = 1.5
    # How long a cell waits for suspected voters after voting has begun, or after one has returned.
    close_delay_seconds: float = 2.0
    # The minimum time between two ballots that only poll the fleet.
    poll_interval_seconds: float = 1.0
    # How long the cause of an abort or a checkpoint must hold while a quorum is reachable.
    abort_timeout_seconds: float = 6.0
    # The bootstrap decision waits for absent peers until none has arrived for this long.
    bootstrap_timeout_seconds: float = 10.0
    # The limit for a tally that reports no lost vote and still does not finish.
    tally_timeout_seconds: float = 300.0
    # A height lasts at least this long before its number of votes causes a checkpoint.
    min_height_seconds: float = 30.0
    # How long a round below its quorum delays a membership change.
    membership_delay_seconds: float = 60.0
    # How long the stored sum of a final round waits for a decision before it causes a checkpoint.
    recording_delay_seconds: float = 30.0
    # After this long, a fold yields to those of other rounds, and the next proposer checks on it.
    fold_timeout_seconds: float = 60.0
    # How long a backup is addressed as the leader before it leads beside a reachable predecessor.
    takeover_delay_seconds: float = 15.0
    # A peer whose write takes longer falls silent, so that others route around it.
    write_timeout_seconds: float = 8.0
    # How often a peer checks its registered uplink rate. With 0 it never does.
    measurement_interval_seconds: float = 3_600.0
    # How long a holder must be absent before its fragments of retained rounds are recreated.
    repair_delay_seconds: float = 600.0
    # Repair repeats one of its failed searches at this interval.
    repair_interval_seconds: float = 2.0

    def __post_init__(self) -> None:
        for names in _ASCENDING_SEQUENCES:
            for lower, higher in itertools.pairwise(f"{name}_seconds" for name in names):
                if (value := getattr(self, lower)) > (limit := getattr(self, higher)):
                    raise ValueError(f"{lower} is {value}; expected at most {higher}, {limit}")

    def compute_ping_interval(self, wait_seconds: float) -> float:
        """The interval grows with a wait, so a round that is open for hours is quiet."""
        interval = min(PING_BACKOFF_SHARE * wait_seconds, self.reminder_interval_seconds)
        return max(self.ping_interval_seconds, interval)

    def compute_renewal_interval(self, lease_age_seconds: float) -> float:
        """A voter renews its lease so often that its leader never has to ping it."""
        return self.compute_ping_interval(lease_age_seconds) / 2

    @property
    def lease_grace_seconds(self) -> float:
        """A voter's lease outlasts a missed renewal by an outage of 6 s, and 3 s for a new dial."""
        return 1.5 * self.dial_timeout_seconds

    @property
    def lease_period_seconds(self) -> float:
        """Leases are requested for this long, and only in a round that is younger."""
        return self.ping_interval_seconds / PING_BACKOFF_SHARE

    @property
    def watch_lease_seconds(self) -> float:
        """A watch that is not renewed ends, which restarts all timeouts after a pause."""
        return 4 * self.tick_interval_seconds

    @property
    def heartbeat_timeout_seconds(self) -> float:
        """A silent subtree counts as reachable until its peers have had time to change parents."""
        return 2.5 * self.heartbeat_interval_seconds

    @property
    def predecessor_timeout_seconds(self) -> float:
        """The ping timeout for a candidate that another peer already suspects."""
        return self.ping_timeout_seconds / 4

    @property
    def lookahead_margin_seconds(self) -> float:
        """Further candidates are pinged this long before a silent one is suspected."""
        return 0.75 * self.ping_timeout_seconds

    @property
    def return_window_seconds(self) -> float:
        """A suspected peer is pinged rarely, so a heal takes this long to show in full."""
        return 2 * self.ping_timeout_seconds

    @property
    def lag_timeout_seconds(self) -> float:
        """How long after a decision the peers that lack it keep their roles."""
        return self.takeover_delay_seconds

    @property
    def path_check_interval_seconds(self) -> float:
        """The minimum time between two checks that a path carries full-sized packets."""
        return 2 * self.takeover_delay_seconds

    @property
    def max_request_gap_seconds(self) -> float:
        """A peer that has not repeated a request for this long has withdrawn it."""
        return 1.5 * self.max_retry_delay_seconds

    @property
    def admission_retry_delay_seconds(self) -> float:
        """The first retransmission of an `AdmitRequest`, whose answer follows a whole dispersal."""
        return 2 * self.retry_delay_seconds

    @property
    def proposal_retry_delay_seconds(self) -> float:
        """The first retransmission of a proposal, whose labels take seconds to reach a subtree."""
        return self.max_retry_delay_seconds

    @property
    def redirection_retry_delay_seconds(self) -> float:
        """The first retransmission of a request to move fragments to reachable holders."""
        return self.demand_lease_seconds

    @property
    def receipt_timeout_seconds(self) -> float:
        """A vote's further receipts follow each other closely."""
        return self.ping_timeout_seconds / 2

    @property
    def transfer_timeout_seconds(self) -> float:
        """How long an upload, fragments, a task output or a proposal's next chunk may take."""
        return self.ping_timeout_seconds

    @property
    def progress_delay_seconds(self) -> float:
        """The proposer explains a round to the cells once it has lasted this long."""
        return 2 * self.retry_delay_seconds

    @property
    def streaming_delay_seconds(self) -> float:
        """A cell streams its counts after admitting votes for this long. A burst is too short."""
        return 2 * self.pull_delay_seconds

    @property
    def progress_interval_seconds(self) -> float:
        """The minimum time between two such explanations."""
        return self.retry_delay_seconds

    @property
    def suspicion_sharing_interval_seconds(self) -> float:
        """The minimum time before new suspicions are passed on to the unfinished tasks."""
        return self.poll_interval_seconds

    @property
    def suspicion_withdrawal_interval_seconds(self) -> float:
        """The same, for suspicions that have been cleared."""
        return self.ping_timeout_seconds

    @property
    def minority_report_timeout_seconds(self) -> float:
        """How long reports that deny a quorum hold up a tally before a poll checks them."""
        return 2 * self.demand_lease_seconds

    @property
    def loss_report_lifetime_seconds(self) -> float:
        """How long a report of a lost vote or closed set is a cause to abort."""
        return self.abort_timeout_seconds

    @property
    def late_upload_timeout_seconds(self) -> float:
        """How long after the straggler timeout a vote that was announced before it may arrive."""
        return 2 * self.takeover_delay_seconds

    @property
    def drain_timeout_seconds(self) -> float:
        """How long a checkpoint waits for the uploads in progress. Later votes wait for it."""
        return self.ping_interval_seconds / 2

    @property
    def cell_abort_timeout_seconds(self) -> float:
        """The abort timeout for a cell that cannot commit, unless voters are returning."""
        return self.abort_timeout_seconds / 2

    @property
    def delegate_timeout_seconds(self) -> float:
        """A voter leaves a reachable delegate whose fragments have not arrived in this time."""
        return 4 * self.takeover_delay_seconds

    @property
    def renewal_backoff_seconds(self) -> float:
        """The first delay of a checkpoint for returned servers, if it may be a repetition."""
        return 2 * self.takeover_delay_seconds

    @property
    def leader_abort_timeout_seconds(self) -> float:
        """The abort timeout for a blocked cell whose holders a backup leader may reach."""
        return 2 * self.takeover_delay_seconds

    @property
    def measurement_timeout_seconds(self) -> float:
        """How long the uplink meter waits for the replies of a sample."""
        return self.demand_lease_seconds

    @property
    def dial_timeout_seconds(self) -> float:
        """An outbound-only voter dials a leader that has started or restarted within this time."""
        return self.ping_timeout_seconds + self.ping_interval_seconds

    @property
    def redial_timeout_seconds(self) -> float:
        """The same, if only the voter's next ping shows it that its connection is broken."""
        return self.heartbeat_interval_seconds + self.dial_timeout_seconds

    @property
    def initial_hedge_timeout_seconds(self) -> float:
        """The hedge timeout of a process that has measured no round trip yet."""
        return self.ping_timeout_seconds / 4

    @property
    def stall_timeout_seconds(self) -> float:
        """A cell without a new vote or receipt for this long looks for the cause."""
        return self.ping_interval_seconds
