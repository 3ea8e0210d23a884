"""Which task each round has, according to the training loop's peer."""

import math
from typing import NamedTuple

from tallynet import client as api
from tallynet.learning.round_client import RoundClient
from tallynet.protocol.genesis import Settings


class TaskPeriod(NamedTuple):
    first_round: int
    task_digest: str
    file_digest: str = ""  # the network's first task has no file


class TaskPeriods:
    def __init__(self, client: api.Client, rounds: RoundClient) -> None:
        self.periods = [TaskPeriod(1, rounds.first_status.task_digest)]  # each has another task
        self.announced: Settings | None = None
        self._client = client
        self._rounds = rounds
        self._first_digest: str | None = None

    def refresh_periods(self, status: api.PeerStatus) -> None:
        """`status` is that of a ready peer. The periods then cover its open round."""
        if not status.key_sequence:  # the network has no order of any kind
            self.periods, self.announced = [TaskPeriod(1, status.task_digest)], None
            return
        if self._first_digest is None:
            self._first_digest = self._fetch_settings(1).settings.task_digest
        answer = self._fetch_settings(status.last_final_round + 1)
        self.periods, self.announced = [TaskPeriod(1, self._first_digest)], answer.announced_task
        for order in answer.orders:
            digest, file_digest = map(order.changes.get, ("task_digest", "task_file_digest"))
            if order.first_round and digest not in (None, self.periods[-1].task_digest):
                self.periods.append(TaskPeriod(order.first_round, str(digest), str(file_digest)))

    def find_period(self, round_number: int) -> TaskPeriod:
        return next(item for item in reversed(self.periods) if item.first_round <= round_number)

    def limit_round(self, first_round: int, last_round: int) -> int:
        """Return the last round up to `last_round` that has the task of `first_round`."""
        stops = (item.first_round for item in self.periods if item.first_round > first_round)
        return int(min(last_round, next(stops, math.inf) - 1))

    def _fetch_settings(self, round_number: int) -> api.RoundSettings:
        return self._rounds.retry_round_request(
            round_number, lambda: self._client.get_settings(round_number)
        )
