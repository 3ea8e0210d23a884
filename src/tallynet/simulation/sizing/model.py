"""The inputs of a sizing run."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from tallynet.protocol.genesis import Settings
from tallynet.simulation.link import MOBILE_LINKS, LinkClass
from tallynet.simulation.machine import MachineClass
from tallynet.tally.vector import Vector

# Returns the vote for (round number, index in the vote pool).
VoteGenerator = Callable[[int, int], Vector]
# `kill` ends the process and resets its connections; `vanish` does so without a reset. Both restart
# it afterwards. `partition` drops every packet between the affected peers and all others.
Action = Literal["kill", "vanish", "partition"]
# The registered uplink rates: the real ones, those of other peers, of `MOBILE_LINKS`, or none.
Hints = Literal["exact", "wrong", "mobile", "none"]


class MassFault(NamedTuple):
    round_number: int
    action: Action
    peer_percent: float
    acknowledged_percent: int  # the share of acknowledged votes that triggers it; 0: the start
    duration_seconds: float  # infinite if it is never undone


@dataclass(frozen=True, kw_only=True)
class FleetModel:
    peer_count: int
    settings: Settings = field(default_factory=Settings)
    links: tuple[LinkClass, ...] = MOBILE_LINKS
    seed: int = 0
    round_count: int = 2
    vote_pool_size: int = 2_048  # peer i submits vote i modulo this size
    sync_seconds: float = 0.005
    # Multiplies every CPU time. With 0, the seed determines the whole run.
    cpu_scale: float = 1.0
    machines: tuple[MachineClass, ...] = ()  # see `Scenario`
    outbound_only_percent: float = 0.0
    packet_loss_percent: float = 0.0  # on each link, in each direction
    hints: Hints = "exact"
    # The time from a round's start to its last submit. With 0, all peers submit at once.
    voting_seconds: float = 0.0
    submit_distribution: Literal["lognormal", "uniform"] = "lognormal"
    # Before each round. That traffic prepares the round, and counts for the previous one.
    idle_seconds: float = 5.0
    round_delays: tuple[tuple[int, float], ...] = ()  # (round number, seconds before its start)
    # Shares of the peers that fail in every round. Each round draws other peers; see `schedule`.
    restart_percent: float = 0.0
    early_dropout_percent: float = 0.0
    late_dropout_percent: float = 0.0
    churn_percent: float = 0.0  # asleep for the whole round
    is_churn_silent: bool = False  # whether sleeping peers leave their connections open
    mass_faults: tuple[MassFault, ...] = ()
