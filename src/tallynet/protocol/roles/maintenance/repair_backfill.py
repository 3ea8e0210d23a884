"""Fetches a value of each old round that this server lacks, the oldest first.

A round is *lost* once its absence is proven, and *blocked* while a source is silent. Neither delays
a later round.
"""

from abc import abstractmethod

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import Outcome, classify_failure
from tallynet.protocol.roles.maintenance.repair_budget import RepairBudget
from tallynet.protocol.roles.maintenance.repair_share import Share

MAX_SCANNED_ROUND_COUNT = 1_000  # in one event


class Backfill(Share):
    is_loss_retried = False

    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._budget = RepairBudget(environment)
        self._requested_round: int | None = None
        self._cursor = 1  # each earlier round is here, blocked or lost
        # Ordered sets, in the order of their next searches.
        self._blocked: dict[int, None] = {}
        self._lost: dict[int, None] = {}
        self._retry_time = self._clock.now

    def list_blocked_rounds(self) -> list[int]:
        return sorted(number for number in self._blocked if not self._has_round(number))

    def list_lost_rounds(self) -> list[int]:
        return sorted(filter(self.is_lost, self._lost))

    def is_lost(self, number: int) -> bool:
        return number in self._lost and not self._has_round(number)

    def find_missing_round(self) -> int | None:
        unsearched = self._find_unsearched_round()
        rounds = (unsearched, *self.list_blocked_rounds(), *self._list_unsynced_rounds())
        return min(filter(None, rounds), default=None)

    def restart_searches(self, includes_lost: bool) -> None:
        self._cursor, self._blocked = min([self._cursor, *self._blocked]), {}
        if includes_lost:
            self._cursor, self._lost = min([self._cursor, *self._lost]), {}

    def check_timeouts(self) -> None:
        if self._requested_round is not None:
            self._check_transfer(self._requested_round)
        if self._requested_round is None:
            number = self._find_unsearched_round() or self._find_round_to_retry()
            if number is None or not (self._budget.check_pause() and self._is_link_free()):
                return
            self._requested_round = number
        self._budget.continue_transfer()
        self._fetch_round(self._requested_round)

    @abstractmethod
    def _get_stop_round(self) -> int:
        """Return the round after the last one to fetch."""

    @abstractmethod
    def _has_round(self, number: int) -> bool: ...

    @abstractmethod
    def _fetch_round(self, number: int) -> None:
        """Start or continue the search."""

    @abstractmethod
    def _get_silent_sources(self, number: int) -> PeerSet | None:
        """Return who did not answer the search, if it has failed."""

    @abstractmethod
    def _discard_search(self, number: int) -> None:
        """Forget its answers: a source may get the value from one that then disappears."""

    @abstractmethod
    def _get_required_sources(self) -> PeerSet:
        """Return the peers whose silence blocks a round."""

    @abstractmethod
    def _list_unsynced_rounds(self) -> list[int]: ...

    def _is_link_free(self) -> bool:
        return True

    def _end_transfer(self, number: int) -> None:
        """Release what the transfer holds, whatever its result."""

    def _continue_round(self, number: int, link_seconds: float) -> None:
        """A part of the round has arrived, and has used the link for at most `link_seconds`."""
        self._requested_round = None
        self._budget.end_transfer(link_seconds)
        if number not in self._lost or self._has_round(number):
            self._restart_round(number)

    def _restart_round(self, number: int) -> None:
        self._blocked.pop(number, None)
        self._lost.pop(number, None)
        self._cursor = min(self._cursor, number)

    def _check_transfer(self, number: int) -> None:
        is_fetched = self._has_round(number)
        silent = None if is_fetched else self._get_silent_sources(number)
        if not (is_fetched or silent is not None or self._budget.is_transfer_overdue):
            return
        was_lost = number in self._lost
        self._blocked.pop(number, None)
        self._lost.pop(number, None)
        self._requested_round = None
        self._budget.end_transfer()
        self._end_transfer(number)
        if is_fetched:
            return
        self._retry_time = self._clock.now + self._timing.retry_delay_seconds
        if was_lost:  # a source that falls silent has answered before
            self._lost[number] = None
        elif classify_failure(silent, self._get_required_sources()) is Outcome.ABSENT:
            self._lost[number] = None
            self._outbox.count_mark(Mark.REPAIR_ABANDONED)
        else:
            self._blocked[number] = None
            if silent is not None:
                self._discard_search(number)

    def _find_unsearched_round(self) -> int | None:
        stop = self._get_stop_round()
        for _ in range(min(stop - self._cursor, MAX_SCANNED_ROUND_COUNT)):
            if not (self._has_failed(self._cursor) or self._has_round(self._cursor)):
                break
            self._cursor += 1
        return self._cursor if self._cursor < stop else None

    def _find_round_to_retry(self) -> int | None:
        rounds = self._blocked or (self._lost if self.is_loss_retried else {})
        is_due = rounds and self._clock.check_deadline(self._retry_time)
        return next(iter(rounds)) if is_due else None

    def _has_failed(self, number: int) -> bool:
        return number in self._blocked or number in self._lost
