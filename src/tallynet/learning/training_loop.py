"""Vote, wait, distill and checkpoint, in strict round order.

The loop runs in the learner's process and reaches its peer only through the HTTP API. Slow
training or a failing learner therefore cannot affect the peer's work for the other peers.
"""

import contextlib
import logging
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning.bridge import Mergeable
from tallynet.learning.checkpoint import CheckpointHeader, restore_checkpoint, save_checkpoint
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import Array, Learner
from tallynet.learning.task import Task
from tallynet.protocol.interface import RoundRecord
from tallynet.tally.vector import ABSTAIN, VectorLengthError, check_class_range

DEFAULT_TIMEOUT_SECONDS = 3600.0
REQUEST_TIMEOUT_SECONDS = 30.0
RETRY_DELAY_SECONDS = 0.5

_TRANSIENT_ERRORS = (
    api.PeerUnreachableError,
    api.CatchingUpError,
    api.RoundNotOpenError,
    api.NotFinalError,
    api.UnavailableError,
)
_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class LearnerError(OperatorError):
    """The learner raised an exception, which is `__cause__`, or returned an invalid vote."""


class RoundOutcome(NamedTuple):
    record: RoundRecord
    labels: Array  # of the task's probes, without those of a bridge
    # From submitting the vote to holding the labels. None if the round was final before the vote.
    seconds_to_labels: float | None
    merged_row_count: int


class TrainingLoop:
    """Resumes from `checkpoint_path` if that file exists.

    `timeout_seconds` limits each wait for the peer. `report_acknowledgement` may be called more
    than once per round.
    """

    def __init__(
        self,
        learner: Learner,
        task: Task,
        client: api.Client,
        checkpoint_path: str | Path,
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        report_acknowledgement: Callable[[api.Acknowledgement], None] = lambda _: None,
    ) -> None:
        self._learner = learner
        self._task = task
        self._client = client
        self._checkpoint_path = Path(checkpoint_path)
        self._timeout_seconds = timeout_seconds
        self._report_acknowledgement = report_acknowledgement

        if isinstance(learner, FeatureLearner):
            learner.check_task(task)
        status = client.get_status()
        _check_task(task, status)
        self._mergeable = _select_mergeable(learner, task)
        task_digest, network_digest = status.task_digest, status.genesis_digest
        if self._checkpoint_path.exists():
            self._header = restore_checkpoint(self._checkpoint_path, learner, task_digest)
        else:
            self._header = CheckpointHeader(type(learner).__name__, task_digest, network_digest, 0)
            save_checkpoint(self._checkpoint_path, learner, self._header)
        if self._header.network_digest != network_digest:
            raise OperatorError(
                f"checkpoint {checkpoint_path} belongs to network {self._header.network_digest}; "
                f"the peer belongs to {network_digest}"
            )

    @property
    def completed_round(self) -> int:
        """The last round that the learner has distilled; 0 at first."""
        return self._header.round

    def run_until(self, last_round: int) -> None:
        while self.completed_round < last_round:
            self.run_round()

    def run_round(self) -> RoundOutcome:
        """Complete the next round. After an exception, calling it again is safe."""
        round_number = self.completed_round + 1
        probes = self._task.select_probes(round_number)
        status = self._retry_request(self._client.get_status)
        is_final = status.last_final_round >= round_number
        vote = None if is_final else self._predict_vote(round_number, probes)
        start_time = time.monotonic()
        all_labels = self._retry_request(lambda: self._exchange_vote(round_number, vote))
        labels, bridge_labels = np.split(all_labels, [len(probes)])
        seconds_to_labels = None if is_final else time.monotonic() - start_time
        record = self._retry_request(lambda: self._get_final_record(round_number))

        header = replace(self._header, round=round_number)
        try:
            # The merge comes first, or it would overwrite what this round's training changes.
            merged_row_count = self._merge_rows(round_number, bridge_labels)
            with _wrap_learner_errors(self._learner, "distill_labels", round_number):
                self._learner.distill_labels(probes, labels)
            save_checkpoint(self._checkpoint_path, self._learner, header)
        except BaseException:
            # Discard the partial update, or a second call would train on this round twice.
            header = restore_checkpoint(self._checkpoint_path, self._learner, header.task_digest)
            raise
        finally:
            self._header = header
        return RoundOutcome(record, labels, seconds_to_labels, merged_row_count)

    def _predict_vote(self, round_number: int, probes: Array) -> Array:
        with _wrap_learner_errors(self._learner, "predict_vote", round_number):
            vote = api.convert_vote(self._learner.predict_vote(probes))
            if len(vote) != len(probes):
                raise VectorLengthError(f"vote has {len(vote)} elements; expected {len(probes)}")
            check_class_range(vote, self._task.class_count)
        if (bridge := self._task.bridge) is None:
            return vote
        if self._mergeable is None:
            return np.pad(vote, (0, bridge.probe_count), constant_values=ABSTAIN)
        previous_labels = None
        if round_number > 1:
            labels = self._retry_request(lambda: self._exchange_vote(round_number - 1, vote=None))
            previous_labels = labels[len(probes) :]
        with _wrap_learner_errors(self._learner, "get_rows", round_number):
            bridge_vote = bridge.create_vote(self._mergeable, round_number, previous_labels)
        return np.concatenate([vote, bridge_vote])

    def _merge_rows(self, round_number: int, bridge_labels: Array) -> int:
        if self._task.bridge is None or self._mergeable is None:
            return 0
        with _wrap_learner_errors(self._learner, "set_rows", round_number):
            return self._task.bridge.apply_labels(self._mergeable, round_number, bridge_labels)

    def _exchange_vote(self, round_number: int, vote: Array | None) -> Array:
        """Submit `vote` before each wait: the peer may have restarted with an empty disk."""
        timeout = min(REQUEST_TIMEOUT_SECONDS, self._timeout_seconds)
        if vote is not None:
            # AlreadyVotedError: the vote from before a restart of the learner stands.
            with contextlib.suppress(
                api.AlreadyVotedError, api.RoundClosedError, api.VotePendingError
            ):
                self._report_acknowledgement(self._client.submit_vote(round_number, vote, timeout))
        return self._client.get_labels(round_number, timeout)

    def _get_final_record(self, round_number: int) -> RoundRecord:
        record = self._client.get_record(round_number)
        if record.state != "final":  # the peer restarted with an old disk after it sent the labels
            raise api.NotFinalError(404, "not_final", f"round {round_number} is {record.state}")
        return record

    def _retry_request(self, request: Callable[[], _Result]) -> _Result:
        round_number = self.completed_round + 1
        deadline = time.monotonic() + self._timeout_seconds
        logged_type: type | None = None
        while True:
            try:
                return request()
            except _TRANSIENT_ERRORS as error:
                if time.monotonic() >= deadline:
                    raise OperatorError(
                        f"round {round_number} has no labels after {self._timeout_seconds:g} s: "
                        f"{error}"
                    ) from error
                if type(error) is not logged_type:
                    logged_type = type(error)
                    _logger.info("round %d: waiting: %s", round_number, error)
                time.sleep(RETRY_DELAY_SECONDS)


def _check_task(task: Task, status: api.PeerStatus) -> None:
    settings = task.create_settings()
    names = ("probe_count", "class_count", "averaged_probe_count")
    has_equal_sizes = all(getattr(status, name) == getattr(settings, name) for name in names)
    if not (has_equal_sizes and task.has_digest(status.task_digest)):
        raise OperatorError(
            f"the peer's network has another task ({status.probe_count} probes, "
            f"{status.averaged_probe_count} of them averaged, {status.class_count} classes, "
            f"task digest {status.task_digest or 'unset'}); "
            f"this task needs a network created with {task.format_init_options()}"
        )


def _select_mergeable(learner: Learner, task: Task) -> Mergeable | None:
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


@contextlib.contextmanager
def _wrap_learner_errors(learner: Learner, method_name: str, round_number: int) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise LearnerError(
            f"{type(learner).__name__}.{method_name} failed in round {round_number}: "
            f"{type(error).__name__}: {error}"
        ) from error
