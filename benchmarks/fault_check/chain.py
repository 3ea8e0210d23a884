"""The registry and the settings of each round, derived from the bytes of the decisions alone."""

import enum
import itertools
from dataclasses import dataclass, field

import msgspec
import numpy as np

# The positions of fields in the MessagePack arrays of a decision, a member and a key order.
DECISION_FIELDS = {
    "round_number": 2,
    "outcome": 4,
    "joins": 6,
    "removals": 7,
    "proposed_unix_ms": 10,
    "key_orders": 14,
    "stored": 20,
    "order_verdicts": 22,
    "lost_rounds": 23,
    "phones": 24,
}
_IS_INTERMITTENT, _ORDER_CHANGES = 9, 7
_PUBLIC_KEY_BYTES = 65


class Outcome(enum.IntEnum):
    BOOTSTRAP = 0
    FINAL = 1
    ABORT = 2
    CHECKPOINT = 3


@dataclass
class Decision:
    round_number: int
    outcome: Outcome
    proposed_time: float
    participants: set[int]
    registered: frozenset[int]  # before this decision, as are the acceptors
    acceptors: frozenset[int]
    joined: set[int]
    removed: set[int]
    expired: set[int]
    stored_sum_count: int
    lost_rounds: list[int]
    rotation_count: int


@dataclass
class Order:
    sequence: int
    changes: dict
    recorded_round: int
    state: str = "pending"
    first_round: int | None = None
    judged_round: int | None = None


@dataclass
class Chain:
    first_settings: dict
    registered: frozenset[int]
    acceptors: frozenset[int]
    decisions: list[Decision] = field(default_factory=list)
    finals: dict[int, Decision] = field(default_factory=dict)  # by round
    orders: dict[int, Order] = field(default_factory=dict)  # by sequence

    @classmethod
    def from_genesis(cls, content: bytes) -> "Chain":
        genesis = msgspec.msgpack.decode(content)
        members = genesis["members"]
        return cls(
            genesis["settings"], frozenset(m[0] for m in members), _select_acceptors(members)
        )

    def add_decision(self, content: bytes) -> None:
        values = msgspec.msgpack.decode(content)
        fields = {name: values[index] for name, index in DECISION_FIELDS.items()}
        outcome, number = Outcome(fields["outcome"][0]), fields["round_number"]
        registrations, expired, batch = fields["phones"] or ({}, b"", None)
        joined = {member[0] for member in fields["joins"]} | registrations.keys()
        if batch:
            joined |= set(range(batch[0], batch[0] + len(batch[1]) // _PUBLIC_KEY_BYTES))
        decision = Decision(
            number,
            outcome,
            fields["proposed_unix_ms"] / 1000,
            _decode_peers(fields["outcome"][1]) if outcome is Outcome.FINAL else set(),
            self.registered,
            self.acceptors,
            joined,
            {removal[0] for removal in fields["removals"]},
            _decode_peers(expired),
            len(fields["stored"]),
            fields["lost_rounds"],
            sum(order[1] == "rotate" for order in fields["key_orders"]),
        )
        self.decisions.append(decision)
        if outcome is Outcome.FINAL:
            self.finals[number] = decision
        self.registered = (self.registered | joined) - decision.removed - decision.expired
        self.acceptors = (self.acceptors | _select_acceptors(fields["joins"])) - decision.removed
        for order in (order for order in fields["key_orders"] if order[1] == "configure"):
            changes = msgspec.msgpack.decode(order[_ORDER_CHANGES])
            self.orders[order[0]] = Order(order[0], changes, number)
        if fields["order_verdicts"]:
            applied, refused, *_ = msgspec.msgpack.decode(fields["order_verdicts"])
            for order in map(self.orders.__getitem__, (*applied, *refused)):
                order.state, order.judged_round = "refused", number
                if order.sequence in applied:
                    order.state, order.first_round = "applied", number + 1

    def get_settings(self, round_number: int) -> dict:
        applied = [order for order in self.orders.values() if order.first_round]
        settings = dict(self.first_settings)
        for order in sorted(applied, key=lambda order: (order.first_round, order.sequence)):
            if order.first_round <= round_number:
                settings |= order.changes
        return settings

    def compute_first_retained_round(self, last_round: int) -> int:
        """An order applies with the `Final` of a round. It restores no tally that is deleted."""
        return max(
            number - self.get_settings(number + 1)["retained_round_count"] + 1
            for number in range(last_round + 1)
        )


def _select_acceptors(members: list[list]) -> frozenset[int]:
    return frozenset(m[0] for m in members if not any(m[_IS_INTERMITTENT : _IS_INTERMITTENT + 1]))


def _decode_peers(value: bytes | list[int]) -> set[int]:
    """`value` is a bitmap, or the lengths of alternating gaps and runs."""
    if isinstance(value, bytes):
        bits = np.unpackbits(np.frombuffer(value, np.uint8), bitorder="little")
        return set(np.flatnonzero(bits).tolist())
    bounds = list(itertools.accumulate(value))
    return set(itertools.chain.from_iterable(map(range, bounds[::2], bounds[1::2])))
