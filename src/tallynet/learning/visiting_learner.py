"""Trains and votes during the visits of a phone, from the labels that the phone has archived."""

import itertools
import logging
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from tallynet.errors import OperatorError
from tallynet.learning.checkpoint import CheckpointHeader, save_checkpoint
from tallynet.learning.checkpoint_store import ChainMismatchError
from tallynet.learning.learner import (
    Array,
    Learner,
    LostRound,
    RoundLabels,
    ScheduledLearner,
    State,
)
from tallynet.learning.learner_calls import wrap_learner_errors
from tallynet.learning.task import BaseTask
from tallynet.learning.task_check import add_averaged_count, check_task
from tallynet.learning.task_tracker import TaskTracker, UnusableTaskError
from tallynet.phone.directory import load_genesis_summary
from tallynet.phone.label_archive import LabelArchive
from tallynet.protocol.genesis import Settings
from tallynet.runtime.files import is_existing_path
from tallynet.tally.vector import ABSTAIN
from tallynet.voter_protocol.statements import Task

_logger = logging.getLogger(__name__)


class VisitingLearner(LabelArchive):
    """The caller holds the lock of `checkpoint_path`. It abstains on the probes of a bridge.

    A round whose task it does not have counts as one without labels.
    """

    has_task_of_phone = False  # it may have begun with a later task

    def __init__(
        self,
        learner: Learner | ScheduledLearner,
        task: BaseTask,
        phone_directory: Path,
        checkpoint_path: Path,
        prepare_vote: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__(phone_directory)
        genesis = load_genesis_summary(phone_directory)
        self._learner, self._checkpoint_path = learner, checkpoint_path
        self._prepare_vote = prepare_vote
        self._lost_round_hashes: dict[int, str] = {}
        self._tasks = TaskTracker(learner, task, checkpoint_path)
        self.accepts_task_files = self._tasks.can_migrate
        self._first_task_digest = genesis.settings.task_digest
        self._open_task, self._minimum_label_votes = genesis.settings.task, 1
        digest = genesis.digest.hex()
        header = CheckpointHeader(type(learner).__name__, task.compute_digest(), digest, 0)
        self._deferred_state: State | None = None  # until a visit has replaced its task's file
        if is_existing_path(checkpoint_path):
            header, state = self._tasks.read_checkpoint(digest, "phone", self._first_task_digest)
            if self._tasks.has_task(header.task_digest):
                self._tasks.resume_learner(header, state)
            else:
                self._deferred_state = state
        else:
            self._tasks.reset_learner()
        self._header = header
        # A later task is known only after a visit.
        if task.has_digest(self._first_task_digest) and not is_existing_path(checkpoint_path):
            # An order may have changed the minimum, so `compute_vote` checks that.
            check_task(
                task, replace(genesis.settings, minimum_label_votes=task.minimum_label_votes)
            )
            save_checkpoint(checkpoint_path, learner, header)

    @property
    def completed_round(self) -> int:
        return self._header.round

    def get_last_learned_round(self) -> int:
        return self.completed_round

    def has_learned_task(self) -> bool:
        return self._tasks.has_task(self._header.task_digest)

    def accept_lost_round(self, round_number: int, decision_hash: str) -> None:
        self._lost_round_hashes[round_number] = decision_hash

    def has_task(self, task: Task) -> bool:
        return self._tasks.has_task(task.task_digest)

    def is_ready_for_task(self, task: Task, minimum_label_votes: int) -> bool:
        settings = _build_settings(task, minimum_label_votes)
        return self._tasks.can_vote_under(settings, has_averaged_count=False)

    def accept_task_file(self, task: Task, content: bytes) -> None:
        try:
            self._tasks.add_file(task.task_digest, content)
        except UnusableTaskError as error:
            _logger.warning("the network has published a task, but %s", error)

    def select_task(self, task: Task, minimum_label_votes: int) -> bool:
        self._open_task, self._minimum_label_votes = task, minimum_label_votes
        if not self.has_task(task):
            # A recovery may be the cause. The visit has fetched that round if it is final.
            if self.completed_round and not self._check_completed_round():
                raise self._describe_mismatch("is not final on this phone")
            self._check_open_task()
        return True

    def compute_vote(self, round_number: int) -> Array:
        if self.completed_round >= round_number:
            raise self._describe_mismatch("is not final on this phone")
        self.learn_new_rounds()
        self._enter_round(round_number, self._open_task.task_digest)
        if not self._check_open_task(round_number - 1):
            return np.full(self._open_task.probe_count, ABSTAIN)
        previous = self._read_round(round_number - 1) if round_number > 1 else None
        with wrap_learner_errors(self._learner, "predict_vote", round_number):
            self._prepare_vote()
            vote = self._tasks.steps.create_vote(previous)
        self._save_checkpoint()  # a `ScheduledLearner` may record what it has voted
        self._tasks.delete_older_files(self._header.task_digest)
        return np.concatenate([vote, np.full(self._open_task.probe_count - len(vote), ABSTAIN)])

    def learn_new_rounds(self) -> None:
        """Distill the archived rounds after the checkpoint's, those of one task at once."""
        if self._deferred_state is not None:
            self._tasks.resume_learner(self._header, self._deferred_state)
            self._deferred_state = None
        self._check_completed_round()
        digests = {
            number: digest
            for number in range(self.completed_round + 1, self.find_last_round() + 1)
            if (digest := self._read_task_digest(number)) is not None
        }
        for digest, group in itertools.groupby(digests, digests.__getitem__):
            if self._tasks.has_task(digest):
                numbers = list(group)
                self._enter_round(numbers[0], digest)
                self._learn_rounds(range(self.completed_round + 1, numbers[-1] + 1))

    def _check_completed_round(self) -> bool:
        """Return whether the phone has the checkpoint's round. Raise if its decision differs."""
        completed = self.read_labels(number := self.completed_round)
        actual_hash = completed.decision_hash if completed else self._lost_round_hashes.get(number)
        if actual_hash and self._header.decision_hash not in (None, actual_hash):
            raise self._describe_mismatch("has another decision on this phone")
        return actual_hash is not None

    def _enter_round(self, round_number: int, task_digest: str) -> None:
        """Give the learner the task of that round. It may be the first one of that task."""
        is_first = self._read_task_digest(round_number - 1) not in (None, task_digest)
        if is_first or not self._tasks.task.has_digest(task_digest):
            self._tasks.change_task(task_digest, round_number if is_first else None)
        if is_first and (previous := self.read_labels(round_number - 1)):
            position = {"round": previous.round_number, "decision_hash": previous.decision_hash}
            self._header = replace(self._header, **position)
        self._header = replace(self._header, task_digest=task_digest)

    def _learn_rounds(self, numbers: Sequence[int]) -> None:
        previous = self._read_round(numbers[0] - 1) if numbers[0] > 1 else None
        with wrap_learner_errors(self._learner, "distill_labels", numbers[-1], (OperatorError,)):
            self._tasks.steps.learn_rounds(previous, map(self._read_round, numbers))
        last = self.read_labels(numbers[-1])
        assert last is not None
        self._header = replace(self._header, round=numbers[-1], decision_hash=last.decision_hash)
        self._save_checkpoint()

    def _save_checkpoint(self) -> None:
        save_checkpoint(self._checkpoint_path, self._learner, self._header)

    def _check_open_task(self, last_final_round: int = 0) -> bool:
        settings = _build_settings(self._open_task, self._minimum_label_votes)
        task = self._tasks.task
        return check_task(task, add_averaged_count(settings, task), last_final_round)

    def _read_task_digest(self, round_number: int) -> str | None:
        if (result := self.read_labels(round_number)) is None:
            return None
        return self._first_task_digest if result.task_digest is None else result.task_digest

    def _read_round(self, round_number: int) -> RoundLabels:
        task, result = self._tasks.task, self.read_labels(round_number)
        count = task.probe_count
        if result is None or not task.has_digest(self._read_task_digest(round_number) or ""):
            return LostRound.create_empty(round_number, count)
        if (exponents := result.count_exponents) is None:
            exponents = result.labels.clip(max=0).astype(np.int8)
        return RoundLabels(round_number, result.labels[:count], exponents[:count])

    def _describe_mismatch(self, reason: str) -> ChainMismatchError:
        return ChainMismatchError(
            f"round {self.completed_round} of checkpoint {self._checkpoint_path} {reason}; if the "
            "network was recovered, train a new learner with a new checkpoint"
        )


def _build_settings(task: Task, minimum_label_votes: int) -> Settings:
    return Settings(
        probe_count=task.probe_count,
        class_count=task.class_count,
        task_digest=task.task_digest,
        minimum_label_votes=minimum_label_votes,
    )
