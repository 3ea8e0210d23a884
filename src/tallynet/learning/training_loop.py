"""Vote, wait, distill and checkpoint, in strict round order.

The loop runs in the learner's process and reaches its peer only through the HTTP API. Slow
training or a failing learner therefore cannot affect the peer's work for the other peers.
"""

import collections
import contextlib
import copy
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning.bridge import Mergeable, VoteLayout
from tallynet.learning.checkpoint import (
    CheckpointHeader,
    apply_state,
    encode_checkpoint,
    lock_checkpoint,
    read_matching_checkpoint,
)
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.file_versions import compute_file_version
from tallynet.learning.learner import (
    Array,
    Learner,
    LostRound,
    RoundLabels,
    ScheduledLearner,
    State,
    Stateful,
    batch_rounds,
)
from tallynet.learning.task import BaseTask, Task
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import RoundRecord
from tallynet.runtime.files import replace_file
from tallynet.tally.vector import ABSTAIN, VectorLengthError, check_class_range

DEFAULT_TIMEOUT_SECONDS = 3600.0
LONG_ROUND_TIMEOUT_SECONDS = 7 * 86_400.0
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


class ChainMismatchError(OperatorError):
    """The checkpoint has distilled a round that the peer's chain of decisions does not have."""


class PeerTimeoutError(OperatorError):
    """A wait for the peer exceeded the loop's timeout."""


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
        self._steps = adapt_learner(learner, task, Path(checkpoint_path).exists())
        self._task = task
        self._client = client
        self._checkpoint_path = Path(checkpoint_path).resolve()
        self._has_default_timeout = timeout_seconds is None
        is_long = isinstance(client, api.Client) and client.is_peer_intermittent
        default_seconds = LONG_ROUND_TIMEOUT_SECONDS if is_long else DEFAULT_TIMEOUT_SECONDS
        self._timeout_seconds = default_seconds if timeout_seconds is None else timeout_seconds
        self._report_acknowledgement = report_acknowledgement
        self._prepare_vote = prepare_vote
        self._vote: _Vote | None = None
        # Of the checkpoint whose state the learner has. None during and after a partial update.
        self._checkpoint_version: bytes | None = None

        # Only its constant fields are used, which a peer that is catching up also knows.
        status = self._status = self._retry_request("the peer has no status", self._request_status)
        check_task(task, status)
        with wrap_learner_errors(learner, "describe_architecture", 0):
            self._mergeable = _select_mergeable(learner, task)
        self._header = CheckpointHeader(
            type(learner).__name__, status.task_digest, status.genesis_digest, 0
        )
        if not self._checkpoint_path.exists():
            with lock_checkpoint(self._checkpoint_path):
                if not self._checkpoint_path.exists():
                    self._save_learner(self._header)
                    return
        self._resume_learner()

    @property
    def completed_round(self) -> int:
        """The last round that the learner has distilled; 0 at first."""
        return self._header.round

    def run_until(self, last_round: int) -> None:
        if self.completed_round < last_round:
            with lock_checkpoint(self._checkpoint_path):
                self._synchronize_learner()
                while self.completed_round < last_round:
                    self.run_round(last_round)

    def run_round(self, last_round: int | None = None) -> RoundOutcome:
        """Complete the next round. After an exception, calling it again is safe.

        With `last_round`, a learner that is behind first votes in the open round, and then distills
        all final rounds at once. Neither goes beyond `last_round`.
        """
        with lock_checkpoint(self._checkpoint_path):
            self._synchronize_learner()
            first_round = self.completed_round + 1
            return self._complete_rounds(first_round, max(first_round, last_round or 0))

    def _complete_rounds(self, first_round: int, last_round: int) -> RoundOutcome:
        final_round = self._get_last_final_round()
        seconds_to_labels = None
        if final_round < first_round:
            vote = self._create_vote(first_round)
            start_time = time.monotonic()
            self._fetch_labels(first_round, vote)
            seconds_to_labels = time.monotonic() - start_time
            # A peer that was paused or cut off may since have received several decisions.
            final_round = self._get_last_final_round() if first_round < last_round else 0
            is_behind = final_round > first_round
        else:
            is_behind = True
        if is_behind and final_round < last_round:
            vote = self._create_vote(final_round + 1)
            self._retry_round_request(vote.round, lambda: self._submit_vote(vote, timeout=0))

        numbers = range(first_round, max(first_round, min(final_round, last_round)) + 1)
        record = self._get_final_record(numbers[-1])
        self._check_participation(numbers, record)
        labels, merged_row_count = self._learn_rounds(numbers, record)
        return RoundOutcome(
            record, labels, None if is_behind else seconds_to_labels, merged_row_count
        )

    def _learn_rounds(self, numbers: range, last_record: RoundRecord) -> tuple[Array, int]:
        """Return the labels of the last round, and the number of merged rows."""
        header = replace(self._header, round=numbers[-1], decision_hash=last_record.decision_hash)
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
            self._wait_for_chain(self._header)
            self._wait_for_chain(header)

        source_errors = (LearnerError, PeerTimeoutError, ChainMismatchError, api.ClientError)
        self._checkpoint_version = None
        try:
            with wrap_learner_errors(self._learner, "distill_labels", header.round, source_errors):
                self._steps.learn_rounds(previous, results := iterate_results())
            collections.deque(results, maxlen=0)  # the learner may not have reached their end
            self._save_learner(header)
        except BaseException:
            # Discard the partial update, or a second call would train on these rounds twice.
            try:
                self._load_learner(*self._read_checkpoint())
            except Exception as error:
                _logger.warning("the rollback failed, and the next call repeats it: %s", error)
            raise
        return labels, merged_row_count

    def _save_learner(self, header: CheckpointHeader) -> None:
        with wrap_learner_errors(self._learner, "get_state", header.round):
            content = encode_checkpoint(self._learner, header)
        replace_file(self._checkpoint_path, content)
        self._header = header
        self._checkpoint_version = compute_file_version(self._checkpoint_path)

    def _read_checkpoint(self) -> tuple[bytes, CheckpointHeader, State]:
        path, status = self._checkpoint_path, self._status
        version = compute_file_version(path)
        header, state = read_matching_checkpoint(path, self._learner, status.task_digest)
        if header.network_digest != status.genesis_digest:
            raise OperatorError(
                f"checkpoint {path} belongs to network {header.network_digest}; "
                f"the peer belongs to {status.genesis_digest}"
            )
        return version, header, state

    def _load_learner(self, version: bytes, header: CheckpointHeader, state: State) -> None:
        self._checkpoint_version = None
        apply_state(self._checkpoint_path, self._learner, state)
        self._header, self._checkpoint_version = header, version

    def _resume_learner(self) -> None:
        """A refused checkpoint leaves the learner as it was."""
        version, header, state = self._read_checkpoint()

        def check_history() -> None:
            try:
                # After a restart of all peers, the last round may take a moment to be final again.
                self._check_chain(header, self._get_request_timeout())
            except (api.NotFinalError, api.RoundNotOpenError) as error:
                raise self._describe_mismatch(header, "is not final on this peer") from error

        self._retry_round_request(header.round, check_history)
        with wrap_learner_errors(self._learner, "get_state", 0):
            initial_state = copy.deepcopy(dict(self._learner.get_state()))
        try:
            self._load_learner(version, header, state)
        except OperatorError:
            self._learner.set_state(initial_state)
            raise

    def _synchronize_learner(self) -> None:
        """Load the checkpoint after a failed rollback, or after another program has changed it."""
        if self._checkpoint_version is not None and not self._checkpoint_path.exists():
            self._save_learner(self._header)
        elif compute_file_version(self._checkpoint_path) != self._checkpoint_version:
            version, header, state = self._read_checkpoint()
            self._wait_for_chain(header)
            self._load_learner(version, header, state)

    def _wait_for_chain(self, header: CheckpointHeader) -> None:
        self._retry_round_request(header.round, lambda: self._check_chain(header))

    def _check_chain(self, header: CheckpointHeader, timeout: float = 0) -> None:
        """Raise unless the peer's chain has the decision that `header` names."""
        if header.round > 0:
            record = self._request_final_record(header.round, timeout)
            if header.decision_hash not in (None, record.decision_hash):
                raise self._describe_mismatch(header, "has another decision on this peer")

    def _describe_mismatch(self, header: CheckpointHeader, reason: str) -> ChainMismatchError:
        return ChainMismatchError(
            f"round {header.round} of checkpoint {self._checkpoint_path} {reason}; if the network "
            "was restored or started again, train a new learner with a new checkpoint"
        )

    def _get_last_final_round(self) -> int:
        return self._get_ready_status().last_final_round

    def _get_ready_status(self) -> api.PeerStatus:
        def request_status() -> api.PeerStatus:
            status = self._request_status()
            if status.state != "ready":
                raise api.CatchingUpError(
                    503, "catching_up", f"the peer is not ready: {status.cause}"
                )
            return status

        return self._retry_round_request(self.completed_round + 1, request_status)

    def _create_vote(self, round_number: int) -> _Vote:
        if self._vote is None or self._vote.round != round_number:
            previous = self._fetch_previous_labels(round_number)
            start_time = time.monotonic()
            with wrap_learner_errors(self._learner, "predict_vote", round_number):
                self._prepare_vote()
                vector = api.convert_vote(self._steps.create_vote(previous))
                if len(vector) != (probe_count := self._task.probe_count):
                    raise VectorLengthError(
                        f"vote has {len(vector)} elements; expected {probe_count}"
                    )
                check_class_range(vector, self._task.class_count)
            vector = np.concatenate([vector, self._create_bridge_vote(round_number, vector)])
            vote = _Vote(round_number, vector, time.monotonic() - start_time)
            if self._steps is self._learner:  # a `ScheduledLearner` may record what it has voted
                self._save_learner(self._header)
            self._vote = vote
        return self._vote

    def _create_bridge_vote(self, round_number: int, task_vote: Array) -> Array:
        bridge = self._task.bridge
        if bridge is None or self._mergeable is None:
            return np.full(bridge.probe_count if bridge else 0, ABSTAIN, np.int32)
        previous_labels = self._fetch_labels(round_number - 1).labels if round_number > 1 else None
        status = self._get_ready_status()
        layout = VoteLayout(task_vote, status.class_count, status.slice_count)
        with wrap_learner_errors(self._learner, "get_rows", round_number):
            return bridge.create_vote(self._mergeable, round_number, previous_labels, layout)

    def _merge_rows(self, result: RoundLabels) -> int:
        if self._task.bridge is None or self._mergeable is None:
            return 0
        with wrap_learner_errors(self._learner, "set_rows", result.round):
            labels = result.labels[self._task.probe_count :]
            return self._task.bridge.apply_labels(self._mergeable, result.round, labels)

    def _remove_bridge_probes(self, result: RoundLabels) -> RoundLabels:
        count = self._task.probe_count
        return type(result)(result.round, result.labels[:count], result.count_exponents[:count])

    def _fetch_previous_labels(self, round_number: int) -> RoundLabels | None:
        if round_number == 1:
            return None
        return self._remove_bridge_probes(self._fetch_labels(round_number - 1))

    def _fetch_labels(self, round_number: int, vote: _Vote | None = None) -> RoundLabels:
        """Submit `vote` before each wait: the peer may have restarted with an empty disk."""
        timeout = self._get_request_timeout()

        def request_labels() -> RoundLabels:
            if vote is not None:
                self._submit_vote(vote, timeout)
            labels = self._client.get_labels(round_number, timeout)
            exponents = labels.clip(max=0).astype(np.int8)
            if self._status.minimum_label_votes > 1:
                exponents = self._client.get_count_exponents(round_number, timeout)
            return RoundLabels(round_number, labels, exponents)

        try:
            return self._retry_round_request(round_number, request_labels)
        except api.ApiError as error:
            if error.code != "lost":
                raise
            _logger.warning("round %d counts as a round without labels: %s", round_number, error)
            labels = np.full(self._status.probe_count, ABSTAIN, np.int32)
            return LostRound(round_number, labels, labels.astype(np.int8))

    def _get_request_timeout(self) -> float:
        return min(REQUEST_TIMEOUT_SECONDS, self._timeout_seconds)

    def _submit_vote(self, vote: _Vote, timeout: float) -> None:
        self._check_chain(self._header)
        task_digest = self._status.task_digest
        try:
            acknowledgement = self._client.submit_vote(
                vote.round, vote.vector, timeout, task_digest
            )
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

    def _get_final_record(self, round_number: int) -> RoundRecord:
        return self._retry_round_request(
            round_number, lambda: self._request_final_record(round_number)
        )

    def _request_final_record(self, round_number: int, timeout: float = 0) -> RoundRecord:
        record = self._client.get_record(round_number, timeout)
        if record.state != "final":  # the peer restarted with an old disk since the labels
            raise api.NotFinalError(404, "not_final", f"round {round_number} is {record.state}")
        return record

    def _retry_round_request(self, round_number: int, request: Callable[[], _Result]) -> _Result:
        return self._retry_request(f"round {round_number} has no labels", request)

    def _retry_request(self, condition: str, request: Callable[[], _Result]) -> _Result:
        start_time = time.monotonic()
        logged_message = ""
        while True:
            try:
                return request()
            except _TRANSIENT_ERRORS as error:
                if self._has_default_timeout:  # intermittent peers may join during a wait
                    with contextlib.suppress(*_TRANSIENT_ERRORS):
                        self._request_status()
                if time.monotonic() - start_time >= self._timeout_seconds:
                    raise PeerTimeoutError(
                        f"{condition} after {self._timeout_seconds:g} s: {error}"
                    ) from error
                if str(error) != logged_message:  # the peer's message has the cause and its remedy
                    logged_message = str(error)
                    _logger.info("waiting, because %s: %s", condition, error)
                time.sleep(RETRY_DELAY_SECONDS)

    def _request_status(self) -> api.PeerStatus:
        status = self._client.get_status()
        if self._has_default_timeout:
            self._set_default_timeout(status)
        return status

    def _set_default_timeout(self, status: api.PeerStatus) -> None:
        """A peer that is catching up may have an old registry, so it shortens no timeout."""
        is_ready = status.state == "ready"
        if _has_long_rounds(status) or (status.intermittent and not is_ready):
            self._timeout_seconds = LONG_ROUND_TIMEOUT_SECONDS
        elif is_ready:
            self._timeout_seconds = DEFAULT_TIMEOUT_SECONDS


class _FixedProbeSteps:
    """Drives a `Learner` with the probes of a `Task`."""

    def __init__(self, learner: Learner, task: Task) -> None:
        self._learner = learner
        self._task = task

    def create_vote(self, previous: RoundLabels | None) -> Array:
        round_number = previous.round + 1 if previous else 1
        return self._learner.predict_vote(self._task.select_probes(round_number))

    def learn_rounds(self, previous: RoundLabels | None, rounds: Iterable[RoundLabels]) -> None:
        """Distill once, from the newest label that each probe received."""
        rows, labels = np.zeros(0, np.int64), np.zeros(0, np.int32)
        for batch in batch_rounds(rounds):
            results = batch[::-1]
            rows = np.concatenate([*(self._task.select_pool_rows(r.round) for r in results), rows])
            labels = np.concatenate([*(result.labels for result in results), labels])
            order = np.argsort(labels == ABSTAIN, kind="stable")
            indices = np.sort(order[np.unique(rows[order], return_index=True)[1]])
            rows, labels = rows[indices], labels[indices]
        probes = self._task.probe_pool[rows]
        if previous is None and isinstance(self._learner, FeatureLearner):
            self._learner.check_labels(probes, labels)  # it has fitted only its private rows
        self._learner.distill_labels(probes, labels)


def adapt_learner(
    learner: Learner | ScheduledLearner, task: BaseTask, has_checkpoint: bool
) -> ScheduledLearner | _FixedProbeSteps:
    if isinstance(learner, ScheduledLearner):
        return learner
    if not isinstance(task, Task):
        raise TypeError(f"{type(learner).__name__} needs a Task; got {type(task).__name__}")
    if isinstance(learner, FeatureLearner):
        learner.check_task(task, has_checkpoint)
    return _FixedProbeSteps(learner, task)


def _has_long_rounds(status: api.PeerStatus) -> bool:
    has_intermittent_peers = status.always_on_count < status.registered_count
    return has_intermittent_peers or status.progress.quorum < status.target_vote_count


def check_task(task: BaseTask, status: api.PeerStatus | Settings) -> None:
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
    if status.minimum_label_votes < task.minimum_label_votes:
        if task.requires_minimum_label_votes:
            raise OperatorError(
                f"the network's minimum label votes is {status.minimum_label_votes}, and the "
                f"task's is {task.minimum_label_votes}, so its votes would spell private words; "
                f"this task needs a network created with {task.format_init_options()}"
            )
        _logger.warning(
            "the network's minimum label votes is %d, and the task's is %d: "
            "a label can publish what fewer peers voted",
            status.minimum_label_votes,
            task.minimum_label_votes,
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


@contextlib.contextmanager
def wrap_learner_errors(
    learner: Stateful,
    method_name: str,
    round_number: int,
    unwrapped_types: tuple[type[Exception], ...] = (),
) -> Iterator[None]:
    try:
        yield
    except unwrapped_types:
        raise
    except Exception as error:
        raise LearnerError(
            f"{type(learner).__name__}.{method_name} failed in round {round_number}: "
            f"{type(error).__name__}: {error}"
        ) from error
