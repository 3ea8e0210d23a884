"""Keeps background work from delaying the open round. See journal/decisions/background-work.md."""

import enum
import math
from collections.abc import Callable
from typing import Protocol

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment

# A round whose votes arrive together ends within this time, and is latency-bound throughout.
BURST_SECONDS = 5.0
# The last peers get a decision's labels up to this many warm-up delays after the first ones.
DELIVERY_FACTOR = 2
# Of final rounds without a sum. Their executors keep the tallies in memory.
MAX_BACKLOG_COUNT = 12


class RoundPhase(enum.IntEnum):
    """What the open round does on this peer's link."""

    IDLE = 0
    VOTING = 1  # this peer sends votes, or a burst of them may be under way
    CLOSING = 2  # from the last votes of its cell until the labels have reached every peer


class RoundActivity(Protocol):
    @property
    def is_voting(self) -> bool: ...

    @property
    def is_link_busy(self) -> bool: ...

    @property
    def is_closing(self) -> bool: ...


class TransferGate:
    """Work yields to each phase for `Timing.checkpoint_delay_seconds` in a row at most.

    So between rounds without a pause, it runs during the voting. If a round still lacks its sum
    `Timing.job_timeout_seconds` after the next one has ended, or if too many rounds do, nothing
    yields any more.
    """

    def __init__(
        self,
        environment: Environment,
        history: History,
        get_attempt: Callable[[], RoundActivity | None],
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._get_attempt = get_attempt
        self._delivery_time = -math.inf  # when every peer has the last decision's labels
        self._voting_time = math.inf  # when a call first found votes at this height
        # By retained round that was the last final one: since when this process has known it.
        self._final_times = {history.last_final_round: self._clock.now}
        self._backlog_time: float | None = None  # None until it is needed at this height
        self._call_time = -math.inf
        # Since when each call has found that phase or a later one.
        self._start_times = dict.fromkeys(RoundPhase, math.inf)

    def handle_decision(self) -> None:
        history, now = self._history, self._clock.now
        self._delivery_time = now + DELIVERY_FACTOR * self._timing.warm_up_delay_seconds
        self._voting_time, self._backlog_time = math.inf, None
        self._final_times.setdefault(history.last_final_round, now)
        while (number := next(iter(self._final_times))) < history.first_retained_round - 1:
            del self._final_times[number]
        self._record_phase(RoundPhase.CLOSING)

    def get_final_time(self, round_number: int) -> float:
        """Return since when this process has known that the round is final, or else infinity."""
        times = (time for number, time in self._final_times.items() if number >= round_number)
        return next(times, math.inf)

    def check_gate(self, first_blocking_phase: RoundPhase = RoundPhase.VOTING) -> bool:
        """Return whether background work may go on. If not, schedule a check."""
        self._record_phase(phase := self._find_phase())
        if phase < first_blocking_phase or self._clock.now >= min(
            self._start_times[phase] + self._timing.checkpoint_delay_seconds,
            self._find_backlog_time() + self._timing.job_timeout_seconds,
        ):
            return True
        self._clock.schedule_tick()
        self._clock.check_deadline(self._delivery_time)
        return False

    def _find_phase(self) -> RoundPhase:
        """The votes of the next round end the wait for the labels, or it would cover them all."""
        now, attempt = self._clock.now, self._get_attempt()
        if attempt is not None and attempt.is_closing:
            return RoundPhase.CLOSING
        if attempt is not None and attempt.is_voting:
            self._voting_time = min(self._voting_time, now)
        if self._voting_time <= now < self._voting_time + BURST_SECONDS:
            return RoundPhase.VOTING
        if now < self._delivery_time:
            return RoundPhase.CLOSING
        return (
            RoundPhase.VOTING if attempt is not None and attempt.is_link_busy else RoundPhase.IDLE
        )

    def _record_phase(self, phase: RoundPhase) -> None:
        """Work that waits calls on every tick, so a longer gap may have been idle."""
        now, gap = self._clock.now, DELIVERY_FACTOR * self._timing.warm_up_delay_seconds
        has_gap, self._call_time = now > self._call_time + gap, now
        self._start_times = {
            item: math.inf if phase < item else now if has_gap else min(time, now)
            for item, time in self._start_times.items()
        }

    def _find_backlog_time(self) -> float:
        if self._backlog_time is None:
            history = self._history
            rounds = [n for n in history.list_unstored_rounds() if n not in history.lost_rounds]
            self._backlog_time = self.get_final_time(rounds[0] + 1) if rounds else math.inf
            if len(rounds) >= MAX_BACKLOG_COUNT:
                self._backlog_time = -math.inf
        return self._backlog_time


class RepairGate:
    """Bounds the total wait of a repair, since each idle moment restarts `TransferGate`'s bound.

    The balance is the time for which that gate was closed to the repair, minus the time for which
    it was open. From `Timing.checkpoint_delay_seconds` on, the repair yields only to `CLOSING`, and
    from `Timing.job_timeout_seconds` on to no phase.
    """

    def __init__(self, environment: Environment, gate: TransferGate) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._gate = gate
        self._balance_seconds = 0.0
        self._update_time = self._clock.now
        self._was_closed = False  # at `_update_time`

    def update_balance(self, has_work: bool) -> None:
        """Call this in every check, also during the repair's own pauses."""
        elapsed, self._update_time = self._clock.now - self._update_time, self._clock.now
        balance = self._balance_seconds + (elapsed if self._was_closed else -elapsed)
        max_balance = 2 * self._timing.job_timeout_seconds if has_work else 0.0
        self._balance_seconds = max(0.0, min(balance, max_balance))
        self._was_closed = has_work and not self._gate.check_gate()

    def check_gate(self) -> bool:
        """Return whether the repair may go on. If not, schedule a check."""
        is_late = self._balance_seconds >= self._timing.checkpoint_delay_seconds
        return self._balance_seconds >= self._timing.job_timeout_seconds or self._gate.check_gate(
            RoundPhase.CLOSING if is_late else RoundPhase.VOTING
        )
