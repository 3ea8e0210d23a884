"""Elects lost labels again from their round's stored tally, which needs no other labels."""

from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.services.tallying.stored_sums import StoredSums
from tallynet.tally.labels import Labels, concatenate_labels
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import run_steps
from tallynet.tally.vector import split_range

RANGE_COUNT = 64  # one check reads one range of the probes, which bounds its time and memory


class LabelElection:
    """The keepers do this. The other peers then fetch the labels from those."""

    def __init__(
        self, environment: Environment, history: History, labels: LabelStore, sums: StoredSums
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._history = history
        self._labels = labels
        self._sums = sums
        self._stored: Sum | None = None
        self._parts: list[Labels] = []  # of `_stored`, by range
        self._retry_times: dict[int, float] = {}  # by round whose sum could not be read

    def check_timeouts(self) -> None:
        if self._stored is not None and not self._is_needed(self._stored.round_number):
            self._stored = None
        if self._stored is None:
            self._stored, self._parts = self._select_sum(), []
        if self._stored is not None:
            self._elect_next_range(self._stored)

    def _is_needed(self, round_number: int) -> bool:
        is_retained = round_number in self._history.recorded_sums
        return is_retained and not self._labels.has_labels(round_number)

    def _select_sum(self) -> Sum | None:
        """The oldest labels come first, since later ones may be differences from them."""
        now = self._clock.now
        self._retry_times = {n: time for n, time in self._retry_times.items() if now < time}
        for number in self._labels.list_failed_rounds():
            if number not in self._retry_times and self._is_needed(number):
                stored = self._history.find_final_sum(number)
                if stored is not None and self._index in get_current_keepers(self._history).shares:
                    return stored
        return None

    def _elect_next_range(self, stored: Sum) -> None:
        settings = self._history.get_settings(stored.round_number)
        bounds = split_range(0, settings.probe_count, min(RANGE_COUNT, settings.probe_count))
        start, stop = bounds[len(self._parts) : len(self._parts) + 2]
        tally = self._sums.demand_rows(stored, start, stop)
        if isinstance(tally, PagedTally):
            rule = (settings.first_averaged_probe, settings.minimum_label_votes)
            self._parts.append(run_steps(tally.elect_labels(*rule)))
            self._clock.schedule_check(self._clock.now)
            if stop < settings.probe_count:
                return
            if self._labels.restore_labels(stored.round_number, concatenate_labels(self._parts)):
                self._outbox.count_mark(Mark.LABELS_ELECTED_AGAIN)
        elif tally.silent_sources is None:
            return
        self._retry_times[stored.round_number] = self._clock.now + self._timing.demand_lease_seconds
        self._stored = None
