"""Has the proposer store the tallies of final rounds and, on demand, the ledger of the open one.

A sum is valid only at the height at which its blobs were confirmed, since a decision can change
their keepers. The next decision records it. See journal/decisions/folds.md.
"""

import math
from collections import Counter
from collections.abc import Callable

from tallynet.consensus.messages import NO_BALLOT
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.current_keepers import are_receipts_reliable
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.transfer_gate import MAX_BACKLOG_COUNT, RoundPhase
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.decision import Checkpoint
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.tallying.stored_sums import BlobStore
from tallynet.protocol.services.tallying.sum_restorer import SumRestorer

# Of older final rounds. Each may need a recount, with the memory of a whole tally on one server.
MAX_RECOUNT_COUNT = 2


class FoldDriver:
    def __init__(
        self,
        environment: Environment,
        history: History,
        height_states: HeightStates,
        blobs: BlobStore,
        list_lost_rounds: Callable[[], list[int]],
    ) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._history = history
        self._height_states = height_states
        self._blobs = blobs
        self._list_lost_rounds = list_lost_rounds
        self.restorer = SumRestorer(environment, history, blobs)
        self._deadlines: dict[int, float] = {}  # by older final round that is being folded
        self._timeout_counts: Counter[int] = Counter()  # by final round
        self._is_started = False  # with the final rounds, at this height
        self._open_height: int | None = None  # the fold of the open round is that of this height
        self._open_expiry = -math.inf
        self._height_time = self._clock.now
        self._start_time: float | None = None  # None until it is needed at this height
        self._unstored_rounds: list[int] = []  # the final ones without a recorded sum
        self._sums: dict[int, Sum] = {}  # by round
        self._recording_time = math.inf
        self._omitted_round = 0  # a decision has omitted the sums up to it, because of restarts

    def handle_new_height(self) -> None:
        self._height_time, self._start_time, self._is_started = self._clock.now, None, False
        self._sums, self._recording_time = {}, math.inf
        self.restorer.handle_new_height()

    @property
    def has_work(self) -> bool:
        """Whether this peer should check if it is the proposer. Later candidates wait longer."""
        is_due = self._clock.check_deadline(self._find_start_time()) and self._check_start()
        return is_due or self.restorer.has_work

    @property
    def is_stalled(self) -> bool:
        """Whether no proposer has recorded a final round's sum for `repair_delay_seconds`."""
        deadline = self._height_time + self._timing.repair_delay_seconds
        return self._clock.now >= deadline and bool(
            set(self._unstored_rounds).difference(self._list_lost_rounds())
        )

    @property
    def is_recording_due(self) -> bool:
        """Whether the sum of a final round has waited long enough for a decision."""
        return self._clock.check_deadline(self._recording_time) or bool(self.restorer.voided_rounds)

    def select_lost_rounds(self, lost_heights: set[int]) -> tuple[int, ...]:
        """Return the final rounds of `lost_heights` that no unrecorded sum can replace."""
        history = self._history
        return tuple(
            number
            for number in (history.list_unstored_rounds() if lost_heights else ())
            if lost_heights.intersection(history.list_heights(number))
            and not self.restorer.demand_restoration(number)
        )

    def list_sums(self, restarted: PeerSet) -> tuple[Sum, ...]:
        """Return the stored sums that this height's decision may record.

        `restarted` has each server whose process may have started during this height.
        """
        if self._sums and not are_receipts_reliable(self._history, restarted):
            self._omitted_round = self._history.last_final_round
            return ()
        return tuple(stored for _, stored in sorted(self._sums.items()))

    def demand_open_sum(self) -> None:
        """Have the open round's batches stored. Repeat the call until a decision records them.

        A fold that spans a checkpoint goes on with the batches that it began with, unless that has
        recovered votes: no `Final` is valid until a sum has them.
        """
        height, states = self._open_height, self._height_states
        outcome = self._history.get_decision(self._history.height - 1).outcome
        if isinstance(outcome, Checkpoint) and outcome.recovered:
            height = None
        if height is None or self._clock.now > self._open_expiry or not states.needs_fold(height):
            height = self._history.height - 1 if self._history.epoch.ledger.batches else None
        self._open_height = height
        self._open_expiry = self._clock.now + self._timing.demand_lease_seconds

    def check_timeouts(self, may_rebuild: bool) -> None:
        """Call it only on the proposer. `may_rebuild`: the votes of a final round's lost slices."""
        history = self._history
        if self._open_height is not None and self._clock.now < self._open_expiry:
            if self._open_height < history.epoch.round_height:
                self._open_height = None
            elif history.epoch.round_number not in self._sums:
                self._run_fold(self._open_height, is_substitute_allowed=True)
        if (stored := self.restorer.restore_next_sum(set(self._sums))) is not None:
            self._sums[stored.round_number], self._recording_time = stored, self._clock.now
        if self._find_start_time() == math.inf:
            return
        for number in self._select_rounds() if self._check_start() else ():
            if self._run_fold(
                history.get_last_height(number), may_rebuild and self._is_overdue(number)
            ):
                delay = 0 if self._has_waited(number) else self._timing.checkpoint_delay_seconds
                self._recording_time = min(self._recording_time, self._clock.now + delay)

    def _has_waited(self, round_number: int) -> bool:
        """Return whether a decision was due to record the round's sum, and has omitted it.

        Of another proposer's checkpoints only the first counts, or empty ones could starve a round.
        Half of the delay suffices, since that proposer's clock may run faster than this one.
        """
        history, delay = self._history, self._timing.checkpoint_delay_seconds
        if round_number <= self._omitted_round:
            return True
        is_late = self._height_time >= self._blobs.gate.get_final_time(round_number) + delay / 2
        return is_late and history.height == history.epoch.round_height + 1

    def _check_start(self) -> bool:
        """Even the proposer's poll would compete with the labels of the last decision."""
        self._is_started = self._is_started or self._blobs.gate.check_gate(RoundPhase.CLOSING)
        return self._is_started

    def _find_start_time(self) -> float:
        """An elected proposer does not wait for the earlier candidates, which follow it."""
        if self._start_time is None:
            self._start_time = self._plan_height()
        ballot = self._incumbents.get_ballot(self._history.height, None)
        is_elected = ballot != NO_BALLOT and ballot.peer == self._index
        return self._height_time if is_elected and self._unstored_rounds else self._start_time

    def _plan_height(self) -> float:
        """Return when this peer begins with the final rounds, if no other has recorded them."""
        epoch, timing = self._history.epoch, self._timing
        self._unstored_rounds = []
        if not epoch.is_server(self._index):
            return math.inf
        candidates = epoch.layout.iterate_proposers(epoch.height)
        if self._index not in (ranked := list(dict.fromkeys(candidates))):
            return math.inf
        self._unstored_rounds = self._history.list_unstored_rounds()
        if not self._unstored_rounds:
            return math.inf
        return self._height_time + ranked.index(self._index) * timing.job_timeout_seconds

    def _select_rounds(self) -> list[int]:
        """Return the rounds to fold. Each writer sends the blobs of the oldest one first.

        So the oldest round always has the links. A recent one needs no recount. Another yields
        its turn if it takes too long, and its next turn is twice as long. So none blocks the rest.
        """
        now, counts = self._clock.now, self._timeout_counts
        rounds = [number for number in self._unstored_rounds if number not in self._sums]
        recent = list(filter(self._is_recent, rounds[-2 * MAX_BACKLOG_COUNT :]))
        lost = self._list_lost_rounds()  # a voter or a backup may yet return with what they lack
        for number in lost:
            self.restorer.demand_restoration(number)
        rounds.sort(key=lambda number: number in lost)
        older = [number for number in rounds[1:] if number not in recent]
        counts.update(number for number, time in self._deadlines.items() if now >= time)
        active = {number: time for number, time in self._deadlines.items() if now < time}
        older.sort(key=lambda number: (number in lost, counts[number], number not in active))
        self._timeout_counts = Counter({n: counts[n] for n in older if counts[n]})
        self._deadlines = {
            number: active.get(number, now + self._timing.job_timeout_seconds * 2 ** counts[number])
            for number in older[: MAX_RECOUNT_COUNT - 1]
        }
        return list(dict.fromkeys([*rounds[:1], *self._deadlines, *recent]))

    def _is_recent(self, round_number: int) -> bool:
        """Return whether its executors probably still have its tally or its blobs in memory.

        Of the rounds that this peer has learned together, as at its start, at most one is.
        """
        time, previous_time = map(self._blobs.gate.get_final_time, (round_number, round_number - 1))
        return (
            previous_time < time and self._clock.now < time + 2 * self._timing.job_timeout_seconds
        )

    def _is_overdue(self, round_number: int) -> bool:
        """Return whether the fold should no longer wait for executors that have dropped out.

        A substitute lacks their slices, and rebuilds every vote of the cell to get them.
        """
        epoch, timing = self._history.epoch, self._timing
        if epoch.layout.leaving or epoch.height > epoch.round_height:
            return True
        final_time = self._blobs.gate.get_final_time(round_number)
        return self._clock.now >= final_time + timing.job_timeout_seconds

    def _run_fold(self, height: int, is_substitute_allowed: bool) -> bool:
        """Return whether its sum is stored."""
        self._clock.schedule_tick()
        manifest = self._height_states.demand_fold(height, is_substitute_allowed)
        if manifest is None or not self._store_manifest(manifest):
            return False
        self._sums[manifest.round_number] = manifest.build_sum()
        self._clock.schedule_check(self._clock.now)
        return True

    def _store_manifest(self, manifest: Manifest) -> bool:
        return self._blobs.store_blob(
            manifest.round_number, encode_value(manifest), is_manifest=True
        )
