"""Trains and votes during the visits of a phone, from the labels that the phone has archived."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from tallynet.errors import OperatorError
from tallynet.learning.checkpoint import CheckpointHeader, restore_checkpoint, save_checkpoint
from tallynet.learning.checkpoint_store import ChainMismatchError
from tallynet.learning.learner import Array, Learner, LostRound, RoundLabels, ScheduledLearner
from tallynet.learning.learner_calls import adapt_learner, wrap_learner_errors
from tallynet.learning.task import BaseTask
from tallynet.learning.task_check import check_task
from tallynet.phone.label_archive import LabelArchive
from tallynet.runtime.directory import read_genesis
from tallynet.tally.vector import ABSTAIN


class VisitingLearner(LabelArchive):
    """The caller holds the lock of `checkpoint_path`. It abstains on the probes of a bridge."""

    def __init__(
        self,
        learner: Learner | ScheduledLearner,
        task: BaseTask,
        phone_directory: Path,
        checkpoint_path: Path,
        prepare_vote: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__(phone_directory)
        genesis = read_genesis(phone_directory)
        check_task(task, settings := genesis.settings)
        self._learner, self._task, self._checkpoint_path = learner, task, checkpoint_path
        self._prepare_vote = prepare_vote
        self._bridge_probe_count = settings.probe_count - task.probe_count
        self._steps = adapt_learner(learner, task, checkpoint_path.exists())
        digest = genesis.compute_digest().hex()
        if not checkpoint_path.exists():
            header = CheckpointHeader(type(learner).__name__, settings.task_digest, digest, 0)
            save_checkpoint(checkpoint_path, learner, header)
        else:
            header = restore_checkpoint(checkpoint_path, learner, settings.task_digest)
        if header.network_digest != digest:
            raise OperatorError(
                f"checkpoint {checkpoint_path} belongs to network {header.network_digest}; "
                f"the phone belongs to {digest}"
            )
        self._header = header

    @property
    def completed_round(self) -> int:
        return self._header.round

    def compute_vote(self, round_number: int) -> Array:
        if self.completed_round >= round_number:
            raise self._describe_mismatch("is not final on this phone")
        self.learn_new_rounds()
        previous = self._read_round(round_number - 1) if round_number > 1 else None
        with wrap_learner_errors(self._learner, "predict_vote", round_number):
            self._prepare_vote()
            vote = self._steps.create_vote(previous)
        # A `ScheduledLearner` may record what it has voted.
        save_checkpoint(self._checkpoint_path, self._learner, self._header)
        return np.concatenate([vote, np.full(self._bridge_probe_count, ABSTAIN)])

    def learn_new_rounds(self) -> None:
        """Distill the archived rounds after the checkpoint's, all at once."""
        completed = self.read_labels(self.completed_round)
        if completed and self._header.decision_hash not in (None, completed.decision_hash):
            raise self._describe_mismatch("has another decision on this phone")
        last = self.read_labels(self.find_last_round())
        if last is None or last.round_number <= self.completed_round:
            return
        previous = self._read_round(self.completed_round) if self.completed_round else None
        numbers = range(self.completed_round + 1, last.round_number + 1)
        with wrap_learner_errors(self._learner, "distill_labels", numbers[-1], (OperatorError,)):
            self._steps.learn_rounds(previous, map(self._read_round, numbers))
        header = replace(self._header, round=numbers[-1], decision_hash=last.decision_hash)
        save_checkpoint(self._checkpoint_path, self._learner, header)
        self._header = header

    def _read_round(self, round_number: int) -> RoundLabels:
        count = self._task.probe_count
        if (result := self.read_labels(round_number)) is None:
            labels = np.full(count, ABSTAIN, np.int32)
            return LostRound(round_number, labels, labels.astype(np.int8))
        if (exponents := result.count_exponents) is None:
            exponents = result.labels.clip(max=0).astype(np.int8)
        return RoundLabels(round_number, result.labels[:count], exponents[:count])

    def _describe_mismatch(self, reason: str) -> ChainMismatchError:
        return ChainMismatchError(
            f"round {self.completed_round} of checkpoint {self._checkpoint_path} {reason}; if the "
            "network was recovered, train a new learner with a new checkpoint"
        )
