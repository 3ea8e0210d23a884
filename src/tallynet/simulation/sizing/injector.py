"""Applies and undoes the faults of a fleet, and tracks the peers that they affect."""

import itertools
from collections import Counter
from collections.abc import Sequence
from math import inf

from tallynet.simulation.network import Network
from tallynet.simulation.node import Node
from tallynet.simulation.sizing.schedule import Fault


class Injector:
    def __init__(self, network: Network, nodes: Sequence[Node]) -> None:
        self.affected: set[int] = set()  # stopped, or on a side with at most half of the peers
        self.lost: set[int] = set()  # stopped for good
        # Of this round: the peers that were affected at any time, and those that were cut off.
        self.disturbed: set[int] = set()
        self.isolated: set[int] = set()
        self.last_recovery_time = -inf
        self._scheduler = network.scheduler
        self._transports = network.transports
        self._nodes = nodes
        self._pending: list[Fault] = []
        self._stop_counts: Counter[int] = Counter()
        self._partition_bits = (1 << number for number in itertools.count())

    def start_round(self, faults: list[Fault]) -> None:
        self._pending, self.disturbed, self.isolated = faults, set(), set()
        self._update_affected()
        self.trigger_faults(0)

    def trigger_faults(self, acknowledged_percent: float) -> None:
        faults, self._pending = self._pending, []
        for fault in faults:
            if fault.acknowledged_percent <= acknowledged_percent:
                self._scheduler.call_later(fault.offset_seconds, self._apply_fault, fault)
            else:
                self._pending.append(fault)

    def _apply_fault(self, fault: Fault) -> None:
        bit = next(self._partition_bits)
        for peer in fault.peers:
            if fault.action == "partition":
                self._transports[peer].partitions |= bit
            else:
                self._stop_counts[peer] += 1
                self._transports[peer].is_silent = fault.action == "vanish"
                self._nodes[peer].stop_process()
        if fault.duration_seconds < inf:
            self._scheduler.call_later(fault.duration_seconds, self._undo_fault, fault, bit)
        else:
            self.lost.update(fault.peers)
        self._update_affected()

    def _undo_fault(self, fault: Fault, bit: int) -> None:
        self.last_recovery_time = self._scheduler.now
        for peer in fault.peers:
            if fault.action == "partition":
                self._transports[peer].partitions &= ~bit
            else:
                self._stop_counts[peer] -= 1
                if not self._stop_counts[peer]:
                    self._nodes[peer].start_process()
        self._update_affected()

    def _update_affected(self) -> None:
        sides = [transport.partitions for transport in self._transports.values()]
        sizes = Counter(sides)
        isolated = {peer for peer, side in enumerate(sides) if 2 * sizes[side] <= len(sides)}
        self.affected = isolated | set(+self._stop_counts)
        self.disturbed |= self.affected
        self.isolated |= isolated
