"""The task that a learner has now, and the files of the tasks that the network has published.

Such a file is stored beside the checkpoint before the checkpoint names its task.
"""

import contextlib
import copy
import glob
import hashlib
import logging
from pathlib import Path

import msgspec

from tallynet.errors import OperatorError
from tallynet.learning.checkpoint import (
    CheckpointHeader,
    apply_state,
    read_matching_checkpoint,
    read_task_digest,
)
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import Learner, MigratingLearner, ScheduledLearner, State
from tallynet.learning.learner_calls import adapt_learner, wrap_learner_errors
from tallynet.learning.task import BaseTask, Task
from tallynet.learning.task_check import add_averaged_count, check_task
from tallynet.protocol.genesis import Settings
from tallynet.runtime.files import PUBLIC_FILE_MODE, is_existing_path, replace_file

_NAME_LENGTH = 16

_logger = logging.getLogger(__name__)


class UnusableTaskError(OperatorError):
    """The learner cannot vote on a published task."""


def locate_task_file(checkpoint_path: Path, task_digest: str) -> Path:
    """`task_digest` is any text, so the name has its hash."""
    name = hashlib.sha256(task_digest.encode()).hexdigest()[:_NAME_LENGTH]
    return checkpoint_path.with_name(f"{checkpoint_path.name}.{name}.task")


def select_task_path(task_path: Path, checkpoint_path: Path | None) -> Path:
    """Return the file of the checkpoint's task if the network has supplied it, else `task_path`."""
    if checkpoint_path is None or not _list_task_files(target_path := checkpoint_path.resolve()):
        return task_path
    digest = read_task_digest(target_path) if is_existing_path(target_path) else ""
    return path if is_existing_path(path := locate_task_file(target_path, digest)) else task_path


class TaskTracker:
    def __init__(
        self, learner: Learner | ScheduledLearner, task: BaseTask, checkpoint_path: Path
    ) -> None:
        """`learner` is not changed before `reset_learner` or `load_learner`."""
        self.task = task
        self.steps = adapt_learner(learner, task, is_existing_path(checkpoint_path))
        self.can_migrate = isinstance(learner, MigratingLearner)
        self._learner = learner
        self._checkpoint_path = checkpoint_path
        # A task that has a stored file may have been read from it. Only that file can then supply
        # it to the next process, so it counts as missing once the file is deleted.
        is_stored = self.can_migrate and is_existing_path(self._locate_file(task.compute_digest()))
        self._given_tasks = [] if is_stored else [task]
        self._is_file_valid: dict[str, bool] = {}  # by task digest, for the files that it has read
        self._judged_settings: tuple[Settings, bool] | None = None  # by `can_vote_under`

    def has_task(self, task_digest: str) -> bool:
        """A damaged file counts as missing, so that `add_file` replaces it."""
        if self._find_loaded_task(task_digest) is not None:
            return True
        if not self._has_file(task_digest):
            return False
        if task_digest not in self._is_file_valid:
            try:
                self._read_task(task_digest)
            except OperatorError as error:
                _logger.warning("%s", error)
        return self._is_file_valid[task_digest]

    def can_vote_under(self, settings: Settings, has_averaged_count: bool = True) -> bool:
        """Return whether it has the task of `settings`, and a switch to them would not stop it."""
        if not self.has_task(digest := settings.task_digest):
            return False
        if self._judged_settings is None or self._judged_settings[0] != settings:
            try:
                task = self._find_loaded_task(digest) or self._read_task(digest)
                actual = settings if has_averaged_count else add_averaged_count(settings, task)
                check_task(task, actual, last_final_round=1)
                self._judged_settings = settings, True
            except OperatorError as error:
                _logger.warning("the learner is not ready, since after the switch: %s", error)
                self._judged_settings = (settings, False) if self.has_task(digest) else None
        return self._judged_settings is not None and self._judged_settings[1]

    def add_file(self, task_digest: str, content: bytes) -> None:
        """Store the file of a published task, or raise `UnusableTaskError`."""
        task = self._decode_task(task_digest, content)
        if isinstance(self._learner, FeatureLearner) and isinstance(task, Task):
            self._check_migration(self._learner, task)
        replace_file(self._locate_file(task_digest), content, PUBLIC_FILE_MODE)
        self._is_file_valid[task_digest] = True

    def change_task(self, task_digest: str, first_round: int | None) -> None:
        """`has_task` must be true for it. See `MigratingLearner` for `first_round`."""
        task = self._find_loaded_task(task_digest) or self._read_task(task_digest)
        self._set_task(task, first_round)

    def reset_learner(self) -> None:
        """Give the learner this tracker's task, since an earlier tracker may have changed it."""
        self._set_task(self.task, None)

    def read_checkpoint(
        self, network_digest: str, voter_name: str, first_task_digest: str = ""
    ) -> tuple[CheckpointHeader, State]:
        """Refuse a checkpoint of an unknown task or another network. The learner is not changed.

        With `first_task_digest`, the caller fetches any other task, since it has been published.
        """
        digest = read_task_digest(path := self._checkpoint_path)
        is_published = self.can_migrate and first_task_digest not in ("", digest)
        if not (self.has_task(digest) or self._has_file(digest) or is_published):
            digest = self.task.compute_digest()
        header, state = read_matching_checkpoint(path, self._learner, digest)
        if header.network_digest != network_digest:
            raise OperatorError(
                f"checkpoint {path} belongs to network {header.network_digest}; "
                f"the {voter_name} belongs to {network_digest}"
            )
        return header, state

    def load_learner(self, header: CheckpointHeader, state: State) -> None:
        """Give the learner the task and the state of a result of `read_checkpoint`."""
        if not self.task.has_digest(header.task_digest):
            self.change_task(header.task_digest, None)
        apply_state(self._checkpoint_path, self._learner, state)

    def resume_learner(self, header: CheckpointHeader, state: State) -> None:
        """Like `load_learner`, but a learner that refuses `state` keeps its task and its state."""
        self.reset_learner()
        with wrap_learner_errors(self._learner, "get_state", 0):
            initial_task, initial_state = self.task, copy.deepcopy(dict(self._learner.get_state()))
        try:
            self.load_learner(header, state)
        except OperatorError:
            self._set_task(initial_task, None)
            self._learner.set_state(initial_state)
            raise

    def _find_loaded_task(self, task_digest: str) -> BaseTask | None:
        tasks = (self.task, *self._given_tasks)
        return next((task for task in tasks if task.has_digest(task_digest)), None)

    def _set_task(self, task: BaseTask, first_round: int | None) -> None:
        if isinstance(self._learner, MigratingLearner):
            with wrap_learner_errors(self._learner, "change_task", first_round or 0):
                self.task = task  # first, so that a rollback after a failure changes it back
                self._learner.change_task(task, first_round)
                self.steps = adapt_learner(self._learner, task, has_checkpoint=True)

    def _check_migration(self, learner: FeatureLearner, task: Task) -> None:
        """If its classes or columns do not fit `task`, only `change_task` can make them fit."""
        assert isinstance(learner, MigratingLearner)
        with contextlib.suppress(ValueError):
            return copy.copy(learner).check_task(task, has_checkpoint=True)
        try:
            (trial := copy.deepcopy(learner)).change_task(task, None)
            trial.check_task(task, has_checkpoint=True)
        except Exception as error:
            raise UnusableTaskError(
                f"{type(learner).__name__} cannot use the task {task.compute_digest()}: after "
                f"`change_task` on a copy, {type(error).__name__}: {error}"
            ) from error

    def delete_older_files(self, task_digest: str) -> None:
        """Call it once the checkpoint has that task, and no round to learn needs a stored file.

        A later file may be that of the announced task.
        """
        if is_existing_path(current := self._locate_file(task_digest)):
            for path in _list_task_files(self._checkpoint_path):
                if path.stat().st_mtime_ns < current.stat().st_mtime_ns:
                    path.unlink()

    def _has_file(self, task_digest: str) -> bool:
        return self.can_migrate and is_existing_path(self._locate_file(task_digest))

    def _locate_file(self, task_digest: str) -> Path:
        return locate_task_file(self._checkpoint_path, task_digest)

    def _read_task(self, task_digest: str) -> BaseTask:
        path = self._locate_file(task_digest)
        try:
            task = self._decode_task(task_digest, path.read_bytes())
        except UnusableTaskError as error:
            self._is_file_valid[task_digest] = False
            raise OperatorError(
                f"{path}: {error}. The learner downloads it again; `tallynet task fetch` can also "
                "replace it"
            ) from error
        self._is_file_valid[task_digest] = True
        return task

    def _decode_task(self, task_digest: str, content: bytes) -> BaseTask:
        prefix = f"{type(self._learner).__name__} cannot use the task {task_digest}"
        if not isinstance(self._learner, MigratingLearner):
            raise UnusableTaskError(f"{prefix}: it has no method `decode_task`")
        try:
            task = self._learner.decode_task(content)
        except (ValueError, msgspec.DecodeError, OperatorError) as error:
            raise UnusableTaskError(f"{prefix}: {error}") from error
        if not task.has_digest(task_digest):
            raise UnusableTaskError(f"{prefix}: its file has the digest {task.compute_digest()}")
        return task


def _list_task_files(checkpoint_path: Path) -> list[Path]:
    pattern = f"{glob.escape(checkpoint_path.name)}.{'?' * _NAME_LENGTH}.task"
    return list(checkpoint_path.parent.glob(pattern))
