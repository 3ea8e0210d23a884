"""Vote, wait, distill and checkpoint, in strict round order.

The loop runs in the learner's process and reaches its peer only through the HTTP API. Slow
training or a failing learner therefore cannot affect the peer's work for the other peers.
"""

import collections
import logging
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning.announced_task import AnnouncedTask
from tallynet.learning.bridge import Mergeable, VoteLayout
from tallynet.learning.checkpoint import lock_checkpoint, read_task_digest
from tallynet.learning.checkpoint_store import ChainMismatchError, CheckpointStore
from tallynet.learning.learner import (
    Array,
    Learner,
    LostRound,
    RoundLabels,
    ScheduledLearner,
    Stateful,
)
from tallynet.learning.learner_calls import LearnerError, wrap_learner_errors
from tallynet.learning.round_client import PeerTimeoutError, RoundClient
from tallynet.learning.task import BaseTask
from tallynet.learning.task_check import check_task
from tallynet.learning.task_periods import TaskPeriod, TaskPeriods
from tallynet.learning.task_tracker import TaskTracker, UnusableTaskError
from tallynet.protocol.interface import RoundRecord
from tallynet.runtime.files import is_existing_path
from tallynet.tally.vector import ABSTAIN, VectorLengthError, check_class_range

# A download of the announced task delays the next vote by this time and one part, at most.
DOWNLOAD_SECONDS_BETWEEN_ROUNDS = 2.0

_logger = logging.getLogger(__name__)


class RoundOutcome(NamedTuple):
    record: RoundRecord
    labels: Array  # of the task's probes, without those of a bridge
    # From submitting the vote to holding the labels. None if the round was final before the vote.
    seconds_to_labels: float | None
    merged_row_count: int


class _Vote(NamedTuple):
    round: int
    vector: Array
    compute_seconds: float


class TrainingLoop:
    """Resumes from `checkpoint_path` if that file exists.

    `timeout_seconds` limits each wait for the peer, also for its start. The default is one hour;
    in a network with intermittent peers or a participation target, a round may take 7 days.
    `report_acknowledgement` may be called more than once per round. `prepare_vote` is called before
    each vote is computed.

    A `MigratingLearner` follows the network from `task` to each later one, whose file is stored
    beside the checkpoint. A new learner skips the rounds before the first one of `task`. Any
    learner skips the rounds of a task that it cannot use, if it can use a later one.

    The checkpoint is locked while a round runs. One that changes between two calls is loaded again.
    """

    def __init__(
        self,
        learner: Learner | ScheduledLearner,
        task: BaseTask,
        client: api.Client,
        checkpoint_path: str | Path,
        *,
        timeout_seconds: float | None = None,
        report_acknowledgement: Callable[[api.Acknowledgement], None] = lambda _: None,
        prepare_vote: Callable[[], None] = lambda: None,
    ) -> None:
        self._learner = learner
        self._tasks = TaskTracker(learner, task, path := Path(checkpoint_path).resolve())
        self._client = client
        self._report_acknowledgement = report_acknowledgement
        self._prepare_vote = prepare_vote
        self._vote: _Vote | None = None
        self._rounds = RoundClient(client, timeout_seconds)
        self._status = self._rounds.first_status
        self._periods = TaskPeriods(client, self._rounds)
        self._announced_task = AnnouncedTask(client, self._tasks, path)
        self._checked: tuple[BaseTask, int] | None = None  # a task, and the minimum of label votes
        self._may_vote = False  # under `_checked`; otherwise it abstains
        self._fetch_checkpoint_task(path)
        self._check_first_task(path)
        self._checkpoint = CheckpointStore(path, learner, self._rounds, self._tasks)
        self._select_mergeable()

    @property
    def task(self) -> BaseTask:
        """The task that the learner has now."""
        return self._tasks.task

    @property
    def completed_round(self) -> int:
        """The last round that the learner has distilled; 0 at first."""
        return self._checkpoint.header.round

    def run_until(self, last_round: int) -> None:
        if self.completed_round < last_round:
            with lock_checkpoint(self._checkpoint.path):
                self._synchronize_learner()
                while self.completed_round < last_round:
                    self.run_round(last_round)

    def run_round(self, last_round: int | None = None) -> RoundOutcome:
        """Complete the next round. After an exception, calling it again is safe.

        With `last_round`, a learner that is behind first votes in the open round, and then distills
        all final rounds at once. Neither goes beyond `last_round`.
        """
        with lock_checkpoint(self._checkpoint.path):
            self._synchronize_learner()
            final_round = self._get_last_final_round()
            previous_round = self.completed_round
            self._follow_task()
            if last_round is not None and previous_round < last_round <= self.completed_round:
                labels = np.full(self.task.probe_count, ABSTAIN, np.int32)  # it has skipped them
                return RoundOutcome(self._rounds.get_final_record(last_round), labels, None, 0)
            first_round = self.completed_round + 1
            return self._complete_rounds(
                first_round, max(first_round, last_round or 0), final_round
            )

    def _synchronize_learner(self) -> None:
        self._checkpoint.synchronize_learner()
        if self.task is not self._mergeable_task:  # the checkpoint has had another task
            self._select_mergeable()

    def _fetch_checkpoint_task(self, checkpoint_path: Path) -> None:
        if not (self._tasks.can_migrate and is_existing_path(checkpoint_path)):
            return
        if not self._tasks.has_task(digest := read_task_digest(checkpoint_path)):
            round_number = self._get_last_final_round() + 1
            for period in self._periods.periods:
                if period.task_digest == digest and period.file_digest:
                    self._fetch_task(period, round_number)

    def _check_first_task(self, checkpoint_path: Path) -> None:
        """The given task, or that of the checkpoint, must be one that the network has or had."""
        try:
            self._check_task()
        except OperatorError as error:
            self._get_last_final_round()  # a peer that is catching up may lack orders
            digests = [period.task_digest for period in self._periods.periods]
            saved = read_task_digest(checkpoint_path) if is_existing_path(checkpoint_path) else None
            if saved in digests and self._tasks.has_task(saved) and not self.task.has_digest(saved):
                return
            is_known = any(map(self.task.has_digest, digests))
            if saved is not None and self.task.has_digest(saved) and not is_known:
                raise ChainMismatchError(
                    f"{error}. The network has never had the task of checkpoint {checkpoint_path}; "
                    "if it was recovered, train a new learner with a new checkpoint"
                ) from error
            if not any(map(self.task.has_digest, digests[:-1])):
                self._check_task()

    def _check_task(self) -> None:
        """Compare the learner's task with the open round's. It logs a warning only once."""
        if (checked := (self.task, self._status.minimum_label_votes)) != self._checked:
            self._may_vote = check_task(self.task, self._status, self._status.last_final_round)
            self._checked = checked

    def _follow_task(self) -> None:
        """Give the learner the task of its next round. A new one begins with its own task."""
        periods, header = self._periods, self._checkpoint.header
        period = periods.find_period(header.round + 1)
        if self.task.has_digest(period.task_digest):
            return
        if header.round == 0:
            period = next(p for p in periods.periods if self.task.has_digest(p.task_digest))
        else:
            period = self._fetch_usable_period(period)
        if (skipped_round := period.first_round - 1) > header.round:
            decision_hash = self._rounds.get_final_record(skipped_round).decision_hash
            self._checkpoint.wait_for_chain(header)  # its hash is about to be replaced
            header = replace(header, round=skipped_round, decision_hash=decision_hash)
        self._checkpoint.mark_learner_modified()
        try:
            self._tasks.change_task(period.task_digest, period.first_round)
            self._checkpoint.save_learner(replace(header, task_digest=period.task_digest))
        except BaseException:
            self._checkpoint.roll_back_learner()
            raise
        finally:
            self._select_mergeable()
        self._tasks.delete_older_files(period.task_digest)
        _logger.info("round %d has the task %s", period.first_round, period.task_digest)

    def _fetch_usable_period(self, first: TaskPeriod) -> TaskPeriod:
        """Return the first period from `first` on whose task the learner can use."""
        *earlier, last = (p for p in self._periods.periods if p.first_round >= first.first_round)
        for period in earlier:
            try:
                self._fetch_task(period, self.completed_round + 1)
            except UnusableTaskError:
                _logger.warning(
                    "%s cannot use the task %s, which begins in round %d",
                    type(self._learner).__name__,
                    period.task_digest,
                    period.first_round,
                )
            else:
                return period
        self._fetch_task(last, self.completed_round + 1)
        return last

    def _fetch_task(self, period: TaskPeriod, waiting_round: int) -> None:
        if self._tasks.has_task(period.task_digest):
            return
        if not (self._tasks.can_migrate and period.file_digest):
            raise UnusableTaskError(
                f"the network has changed its task to {period.task_digest}, which "
                f"{type(self._learner).__name__} cannot follow; start a learner for that task, "
                "with a new checkpoint"
            )
        content = self._rounds.retry_round_request(
            waiting_round,
            lambda: self._client.read_task_file(
                period.file_digest, self._rounds.get_request_timeout()
            ),
        )
        self._tasks.add_file(period.task_digest, content)

    def _select_mergeable(self) -> None:
        with wrap_learner_errors(self._learner, "describe_architecture", self.completed_round):
            self._mergeable = _select_mergeable(self._learner, self.task)
        self._mergeable_task = self.task

    def _complete_rounds(self, first_round: int, last_round: int, final_round: int) -> RoundOutcome:
        seconds_to_labels = None
        if final_round < first_round:
            vote = self._create_vote(first_round)
            start_time = time.monotonic()
            self._fetch_labels(first_round, partial(self._submit_vote, vote))
            seconds_to_labels = time.monotonic() - start_time
            # A peer that was paused or cut off may since have received several decisions.
            final_round = self._get_last_final_round() if first_round < last_round else 0
            is_behind = final_round > first_round
        else:
            is_behind = True
        last_round = self._periods.limit_round(first_round, last_round)
        if is_behind and final_round < last_round:
            vote = self._create_vote(final_round + 1)
            self._rounds.retry_round_request(vote.round, lambda: self._submit_vote(vote, timeout=0))

        numbers = range(first_round, max(first_round, min(final_round, last_round)) + 1)
        record = self._rounds.get_final_record(numbers[-1])
        self._check_participation(numbers, record)
        labels, merged_row_count = self._learn_rounds(numbers, record)
        deadline = time.monotonic() + DOWNLOAD_SECONDS_BETWEEN_ROUNDS
        self._announced_task.continue_download(
            self._periods.announced, lambda: time.monotonic() < deadline
        )
        return RoundOutcome(
            record, labels, None if is_behind else seconds_to_labels, merged_row_count
        )

    def _learn_rounds(self, numbers: range, last_record: RoundRecord) -> tuple[Array, int]:
        """Return the labels of the last round, and the number of merged rows."""
        header = replace(
            self._checkpoint.header, round=numbers[-1], decision_hash=last_record.decision_hash
        )
        previous = self._fetch_previous_labels(numbers[0])
        labels, merged_row_count = np.zeros(0, np.int32), 0

        def iterate_results() -> Iterator[RoundLabels]:
            nonlocal labels, merged_row_count
            for result in map(self._fetch_labels, numbers):
                # The merges come first, or they would overwrite what the training changes.
                merged_row_count += self._merge_rows(result)
                task_result = self._remove_bridge_probes(result)
                labels = task_result.labels.copy()
                yield task_result
            # All labels are of one chain only if both of its ends are unchanged.
            self._checkpoint.wait_for_chain(self._checkpoint.header)
            self._checkpoint.wait_for_chain(header)

        source_errors = (LearnerError, PeerTimeoutError, ChainMismatchError, api.ClientError)
        self._checkpoint.mark_learner_modified()
        try:
            with wrap_learner_errors(self._learner, "distill_labels", header.round, source_errors):
                self._tasks.steps.learn_rounds(previous, results := iterate_results())
            collections.deque(results, maxlen=0)  # the learner may not have reached their end
            self._checkpoint.save_learner(header)
        except BaseException:
            # Discard the partial update, or a second call would train on these rounds twice.
            self._checkpoint.roll_back_learner()
            raise
        return labels, merged_row_count

    def _get_last_final_round(self) -> int:
        self._status = self._rounds.get_ready_status(self._status.last_final_round + 1)
        self._periods.refresh_periods(self._status)
        return self._status.last_final_round

    def _fetch_labels(
        self, round_number: int, submit_vote: Callable[[float], None] | None = None
    ) -> RoundLabels:
        """A round before the first of the learner's task counts as one without labels."""
        probe_count = self.task.create_settings().probe_count
        if round_number < self._periods.find_period(self.completed_round + 1).first_round:
            return LostRound.create_empty(round_number, probe_count)
        return self._rounds.fetch_labels(round_number, probe_count, submit_vote)

    def _create_vote(self, round_number: int) -> _Vote:
        if self._vote is None or self._vote.round != round_number:
            self._check_task()  # an order can lower the minimum of label votes
            if not self._may_vote:
                vector = np.full(self.task.create_settings().probe_count, ABSTAIN, np.int32)
                self._vote = _Vote(round_number, vector, 0.0)
                return self._vote
            previous = self._fetch_previous_labels(round_number)
            start_time = time.monotonic()
            with wrap_learner_errors(self._learner, "predict_vote", round_number):
                self._prepare_vote()
                vector = api.convert_vote(self._tasks.steps.create_vote(previous))
                if len(vector) != (probe_count := self.task.probe_count):
                    raise VectorLengthError(
                        f"vote has {len(vector)} elements; expected {probe_count}"
                    )
                check_class_range(vector, self.task.class_count)
            vector = np.concatenate([vector, self._create_bridge_vote(round_number, vector)])
            vote = _Vote(round_number, vector, time.monotonic() - start_time)
            if (
                self._tasks.steps is self._learner
            ):  # a `ScheduledLearner` may record what it has voted
                self._checkpoint.save_learner(self._checkpoint.header)
            self._vote = vote
        return self._vote

    def _create_bridge_vote(self, round_number: int, task_vote: Array) -> Array:
        bridge = self.task.bridge
        if bridge is None or self._mergeable is None:
            return np.full(bridge.probe_count if bridge else 0, ABSTAIN, np.int32)
        previous_labels = self._fetch_labels(round_number - 1).labels if round_number > 1 else None
        status = self._rounds.get_ready_status(self.completed_round + 1)
        class_count = self.task.create_settings().class_count  # the status may have the next task's
        layout = VoteLayout(task_vote, class_count, status.slice_count)
        with wrap_learner_errors(self._learner, "get_rows", round_number):
            return bridge.create_vote(self._mergeable, round_number, previous_labels, layout)

    def _merge_rows(self, result: RoundLabels) -> int:
        if self.task.bridge is None or self._mergeable is None:
            return 0
        with wrap_learner_errors(self._learner, "set_rows", result.round):
            labels = result.labels[self.task.probe_count :]
            return self.task.bridge.apply_labels(self._mergeable, result.round, labels)

    def _remove_bridge_probes(self, result: RoundLabels) -> RoundLabels:
        count = self.task.probe_count
        return type(result)(result.round, result.labels[:count], result.count_exponents[:count])

    def _fetch_previous_labels(self, round_number: int) -> RoundLabels | None:
        if round_number == 1:
            return None
        return self._remove_bridge_probes(self._fetch_labels(round_number - 1))

    def _submit_vote(self, vote: _Vote, timeout: float) -> None:
        self._checkpoint.check_chain(self._checkpoint.header)
        task_digest = self._periods.find_period(vote.round).task_digest
        ready_file = self._announced_task.find_ready_file(self._periods.announced)
        readiness = {"ready_task_file": ready_file} if ready_file else {}
        try:
            acknowledgement = self._client.submit_vote(
                vote.round, vote.vector, timeout, task_digest, **readiness
            )
        except api.VoteUnknownError as error:
            _logger.warning("%s", error)
        except api.AlreadyVotedError:
            _logger.warning(
                "round %d: this vote is not counted, because the peer already has another: "
                "from before a restart of this learner, or from a second learner",
                vote.round,
            )
        except (api.RoundClosedError, api.VotePendingError):
            pass  # `_check_participation` reports a vote that the final record lacks
        else:
            self._report_acknowledgement(acknowledgement)
            if timeout:  # otherwise the loop has earlier rounds to distill
                is_open = partial(self._rounds.is_round_undecided, vote.round)
                self._announced_task.continue_download(self._periods.announced, is_open)

    def _check_participation(self, round_numbers: range, last_record: RoundRecord) -> None:
        if self._status.peer in last_record.participants:
            return
        # A round does not wait for an intermittent peer that is offline.
        level = logging.INFO if self._status.intermittent else logging.WARNING
        if self._vote is not None and self._vote.round == last_record.round:
            _logger.log(
                level,
                "round %d became final without this peer's vote, which took %.1f s to compute; "
                "a round waits only for the network's straggler timeout",
                last_record.round,
                self._vote.compute_seconds,
            )
        else:
            _logger.log(
                level,
                "round %d was final before this learner could vote in it; rounds to distill: %d",
                last_record.round,
                len(round_numbers),
            )


def _select_mergeable(learner: Stateful, task: BaseTask) -> Mergeable | None:
    """Return `learner` if it has the architecture of the task's bridge."""
    if task.bridge is None:
        return None
    mergeable = learner if isinstance(learner, Mergeable) else None
    actual = mergeable.describe_architecture() if mergeable else "no mergeable rows"
    if actual == task.bridge.architecture:
        return mergeable
    _logger.warning(
        "%s exchanges labels only: it has %s; the bridge merges %s",
        type(learner).__name__,
        actual,
        task.bridge.architecture,
    )
    return None
