"""What every component of a peer is given."""

from dataclasses import dataclass, field

from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.incumbents import Incumbents
from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Member


@dataclass(frozen=True, slots=True)
class Identity:
    index: int
    nonce: int  # names this process
    certificate: Member  # as enrolled; the registry has the last measured uplink
    timing: Timing


@dataclass(frozen=True, slots=True)
class Environment:
    identity: Identity
    clock: Clock
    outbox: Outbox
    incumbents: Incumbents = field(default_factory=Incumbents)
