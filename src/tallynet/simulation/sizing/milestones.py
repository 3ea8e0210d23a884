"""Finds the phases of a round in the messages that the peers send."""

from tallynet.consensus.messages import Accept
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.cell_log import CellClosed
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.simulation.node import Hooks, Process
from tallynet.simulation.scheduler import Scheduler


class Milestones:
    """Holds the first time of each event, by height."""

    def __init__(self, scheduler: Scheduler, hooks: Hooks) -> None:
        self._scheduler = scheduler
        self._close_times: dict[tuple[int, int | None], float] = {}  # by height and cell
        self._proposal_times: dict[int, float] = {}
        self._final_times: dict[int, float] = {}  # by round
        self._closing_peers: set[tuple[int, int]] = set()
        hooks.on_send.append(self._observe_messages)
        hooks.on_progress.append(
            lambda process: self._final_times.setdefault(
                process.peer.last_final_round, scheduler.now
            )
        )

    def _observe_messages(self, process: Process, _: int, messages: list[Message]) -> None:
        for message in messages:
            if type(message) is CellClosed:
                if (message.height, process.index) not in self._closing_peers:
                    self._closing_peers.add((message.height, process.index))
                    key = message.height, process.peer.requests.get_status().cell
                    self._close_times.setdefault(key, self._scheduler.now)
            elif type(message) is RelayRequest and type(message.request) is Accept:
                self._proposal_times.setdefault(message.height, self._scheduler.now)

    def get_times(self, round_number: int, height: int | None) -> dict[str, float]:
        """Return the events of the attempt at `height`. A fleet of one peer sends no message."""
        close_times = [time for key, time in self._close_times.items() if key[0] == height]
        times = {
            "first cell closed": min(close_times, default=None),
            "last cell closed": max(close_times, default=None),
            "proposed": self._proposal_times.get(height or 0),
            "chosen": self._final_times[round_number],
        }
        return {name: time for name, time in times.items() if time is not None}
