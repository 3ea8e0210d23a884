"""Applies the outages of a fleet's schedule, and tells which peers they have affected."""

from collections.abc import Collection
from functools import partial
from math import inf
from typing import get_args

from tallynet.simulation.simulation import Simulation
from tallynet.simulation.sizing.model import Action
from tallynet.simulation.sizing.schedule import Outage

STOP_ACTIONS = ("kill", "vanish")


class Outages:
    def __init__(self, simulation: Simulation) -> None:
        self.pending: list[Outage] = []
        self.end_times: list[float] = []  # of those that have ended
        self._simulation = simulation
        self._scheduler = simulation.scheduler
        self._periods: list[tuple[Action, Collection[int], float]] = []  # each with its end time

    def find_affected(
        self, since_time: float, actions: Collection[str] = get_args(Action)
    ) -> set[int]:
        """Return the peers that were stopped, or on a side with at most half of the peers."""
        return set().union(
            *(
                peers
                for action, peers, end_time in self._periods
                if action in actions and (end_time > since_time or end_time == inf)
            )
        )

    def trigger_outages(self, acknowledged_percent: float) -> None:
        for outage in list(self.pending):
            if outage.acknowledged_percent <= acknowledged_percent:
                self.pending.remove(outage)
                self._scheduler.call_later(outage.offset_seconds, self._start_outage, outage)

    def _start_outage(self, outage: Outage) -> None:
        simulation, scheduler, peers = self._simulation, self._scheduler, list(outage.peers)
        if outage.action in STOP_ACTIONS:
            for peer in peers:
                simulation.network.transports[peer].is_silent = outage.action == "vanish"
            simulation.stop_peers(peers)
            undo = partial(self._restart_peers, peers)
        else:
            undo = partial(simulation.network.remove_cut, simulation.cut_off_peers(peers))
            sides = (peers, simulation.nodes.keys() - peers)
            peers = [p for side in sides if 2 * len(side) <= len(simulation.nodes) for p in side]
        self._periods.append((outage.action, peers, scheduler.now + outage.duration_seconds))
        scheduler.call_later(outage.duration_seconds, undo)
        scheduler.call_later(outage.duration_seconds, lambda: self.end_times.append(scheduler.now))

    def _restart_peers(self, peers: list[int]) -> None:
        stopped_peers = self.find_affected(self._scheduler.now, STOP_ACTIONS)
        self._simulation.start_peers(peer for peer in peers if peer not in stopped_peers)
