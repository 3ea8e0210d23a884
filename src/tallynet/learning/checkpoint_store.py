"""Keeps a learner, its checkpoint and the peer's chain of decisions consistent."""

import logging
from pathlib import Path

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning.checkpoint import CheckpointHeader, encode_checkpoint, lock_checkpoint
from tallynet.learning.file_versions import compute_file_version
from tallynet.learning.learner import (
    State,
    Stateful,
)
from tallynet.learning.learner_calls import wrap_learner_errors
from tallynet.learning.round_client import RoundClient
from tallynet.learning.task_tracker import TaskTracker
from tallynet.runtime.files import is_existing_path, replace_file

_logger = logging.getLogger(__name__)


class ChainMismatchError(OperatorError):
    """The checkpoint has distilled a round that the peer's chain of decisions does not have."""


class CheckpointStore:
    """Saves `learner` to a new `path`, or loads it from an existing one."""

    def __init__(
        self, path: Path, learner: Stateful, rounds: RoundClient, tasks: TaskTracker
    ) -> None:
        self.path = path
        self._learner, self._rounds, self._tasks = learner, rounds, tasks
        # Of the checkpoint whose state the learner has. None during and after a partial update.
        self._version: bytes | None = None
        status = rounds.first_status
        is_current = tasks.task.has_digest(status.task_digest)
        digest = status.task_digest if is_current else tasks.task.compute_digest()
        self.header = CheckpointHeader(type(learner).__name__, digest, status.genesis_digest, 0)
        rounds.check_history = self._check_completed_round
        if not is_existing_path(self.path):
            with lock_checkpoint(self.path):
                if not is_existing_path(self.path):
                    tasks.reset_learner()
                    self.save_learner(self.header)
                    return
        self._resume_learner()

    def save_learner(self, header: CheckpointHeader) -> None:
        with wrap_learner_errors(self._learner, "get_state", header.round):
            content = encode_checkpoint(self._learner, header)
        replace_file(self.path, content)
        self.header = header
        self._version = compute_file_version(self.path)

    def synchronize_learner(self) -> None:
        """Load the checkpoint after a failed rollback, or after another program has changed it."""
        if self._version is not None and not is_existing_path(self.path):
            self.save_learner(self.header)
        elif compute_file_version(self.path) != self._version:
            version, header, state = self._read_checkpoint()
            self.wait_for_chain(header)
            self._load_learner(version, header, state)

    def wait_for_chain(self, header: CheckpointHeader) -> None:
        self._rounds.retry_round_request(header.round, lambda: self.check_chain(header))

    def check_chain(self, header: CheckpointHeader, timeout: float = 0) -> None:
        """Raise unless the peer's chain has the decision that `header` names."""
        if header.round > 0:
            record = self._rounds.request_final_record(header.round, timeout)
            if header.decision_hash not in (None, record.decision_hash):
                raise self._describe_mismatch(header, "has another decision on this peer")

    def roll_back_learner(self) -> None:
        try:
            self._load_learner(*self._read_checkpoint())
        except Exception as error:
            _logger.warning("the rollback failed, and the next call repeats it: %s", error)

    def mark_learner_modified(self) -> None:
        self._version = None

    def _read_checkpoint(self) -> tuple[bytes, CheckpointHeader, State]:
        version, status = compute_file_version(self.path), self._rounds.first_status
        return version, *self._tasks.read_checkpoint(status.genesis_digest, "peer")

    def _load_learner(self, version: bytes, header: CheckpointHeader, state: State) -> None:
        self._version = None
        self._tasks.load_learner(header, state)
        self.header, self._version = header, version

    def _resume_learner(self) -> None:
        """A refused checkpoint leaves the learner as it was."""
        version, header, state = self._read_checkpoint()

        def check_history() -> None:
            try:
                # After a restart of all peers, the last round may take a moment to be final again.
                self.check_chain(header, self._rounds.get_request_timeout())
            except (api.NotFinalError, api.RoundNotOpenError) as error:
                if not self._rounds.is_round_undecided(header.round):
                    raise  # it awaits confirmations, or the peer is catching up
                raise self._describe_mismatch(header, "is not final on this peer") from error

        self._rounds.retry_round_request(header.round, check_history)
        self._tasks.resume_learner(header, state)
        self.header, self._version = header, version

    def _check_completed_round(self) -> None:
        """A recovery can open that round again, which may then wait for this learner's vote."""
        header = self.header
        if header.round and self._rounds.is_round_undecided(header.round):
            try:
                self.check_chain(header, self._rounds.get_request_timeout())
            except (api.NotFinalError, api.RoundNotOpenError) as error:
                if self._rounds.is_round_undecided(header.round):
                    raise self._describe_mismatch(header, "is not final on this peer") from error

    def _describe_mismatch(self, header: CheckpointHeader, reason: str) -> ChainMismatchError:
        return ChainMismatchError(
            f"round {header.round} of checkpoint {self.path} {reason}; if the network "
            "was restored or started again, train a new learner with a new checkpoint"
        )
