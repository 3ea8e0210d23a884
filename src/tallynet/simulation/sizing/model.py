"""The inputs of a sizing run."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from tallynet.protocol.genesis import Settings
from tallynet.tally.vector import Vector

# Returns the vote for (round number, index in the vote pool).
VoteGenerator = Callable[[int, int], Vector]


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


@dataclass(frozen=True, kw_only=True)
class FleetModel:
    peer_count: int
    settings: Settings = field(default_factory=Settings)
    links: tuple[LinkClass, ...] = MOBILE_LINKS
    seed: int = 0
    round_count: int = 2  # without a loss
    vote_pool_size: int = 2_048  # peer i submits vote i modulo this size
    sync_seconds: float = 0.005
    # Multiplies every CPU time. With 0, the seed determines the whole run.
    cpu_scale: float = 1.0
    # The share of the peers that sleeps through each round. Every round draws other peers.
    churn_percent: float = 0.0
    # If positive, one more round follows, in which this share of the peers is lost.
    loss_percent: int = 0
    loss_acknowledged_percent: int = 50  # the share of acknowledged votes that triggers the loss
    is_loss_silent: bool = False  # whether the lost peers leave their connections open
