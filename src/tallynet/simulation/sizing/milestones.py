"""Finds the phases of a round in the messages that the peers send."""

from collections.abc import Iterable

from tallynet.consensus.messages import Accept
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.cell_log import CellClosed
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.peer import Peer


class Milestones:
    """Holds the first time of each event, by height."""

    def __init__(self) -> None:
        self._close_times: dict[tuple[int, int | None], float] = {}  # by height and cell
        self._proposal_times: dict[int, float] = {}
        self._final_times: dict[int, float] = {}  # by round
        self._closing_peers: set[tuple[int, int]] = set()

    def observe_step(
        self, index: int, peer: Peer, messages: Iterable[tuple[int, Message]], now: float
    ) -> None:
        for _, message in messages:
            if type(message) is CellClosed:
                if (message.height, index) not in self._closing_peers:
                    self._closing_peers.add((message.height, index))
                    self._close_times.setdefault((message.height, peer.get_status().cell), now)
            elif type(message) is RelayRequest and type(message.request) is Accept:
                self._proposal_times.setdefault(message.height, now)
        self._final_times.setdefault(peer.last_final_round, now)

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
