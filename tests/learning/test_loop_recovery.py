"""Each final round is distilled once, after failures, absences and changes of the checkpoint."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning import Task, TrainingLoop, round_client
from tallynet.learning.bridge import Architecture, Bridge
from tallynet.learning.training_loop import LearnerError
from tallynet.tally.codec import VectorCodec
from tests.learning.in_memory_peer import TASK, InMemoryPeer, RecordingLearner
from tests.learning.matrix_model import Matrix

NOT_FINAL = api.NotFinalError(404, "not_final", "")


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(round_client, "RETRY_DELAY_SECONDS", 0)
    return tmp_path / "model.npz"


def store_rounds(path, last_round):
    TrainingLoop(RecordingLearner(), TASK, InMemoryPeer(), path).run_until(last_round)


def rewrite_header(path, **changes):
    arrays = dict(np.load(path))
    header = json.loads(arrays["header"].item()) | changes
    fields = {name: value for name, value in header.items() if value is not None}
    np.savez(path, **arrays | {"header": np.array(json.dumps(fields).encode())})


def test_round_is_distilled_once_after_a_failed_rollback(path, monkeypatch):
    learner = RecordingLearner(failing_round=2)
    loop = TrainingLoop(learner, TASK, InMemoryPeer(), path)
    with monkeypatch.context() as patch:
        patch.setattr(learner, "set_state", None)
        with pytest.raises(OperatorError) as raised:
            loop.run_until(2)
        assert loop.completed_round == 1
        assert isinstance(raised.value, LearnerError)
        with pytest.raises(OperatorError, match="does not fit"):
            loop.run_until(2)
    loop.run_until(3)
    assert learner.distilled_rounds == [1, 2, 3]


def test_state_of_a_scheduled_learner_is_saved_before_its_vote_is_submitted(path):
    class VoteRecorder:
        voted_round = 0
        learn_rounds = set_state = Mock()

        def create_vote(self, previous):
            self.voted_round = 1
            return np.zeros(TASK.probe_count, np.int32)

        def get_state(self):
            return {"voted_round": np.array(self.voted_round)}

    peer = InMemoryPeer()
    peer.errors["submit_vote"] = [KeyboardInterrupt()]
    with pytest.raises(KeyboardInterrupt):
        TrainingLoop(VoteRecorder(), TASK, peer, path).run_round()
    assert np.load(path)["state.voted_round"] == 1


@pytest.mark.parametrize("round_count", [201, 450])
def test_learner_that_missed_hundreds_of_rounds_distills_them_in_one_call(path, round_count):
    task = Task(np.arange(600), class_count=500, probe_count=2, rotation_count=2)
    learner, calls = RecordingLearner(), []
    learner.distill_labels = lambda probes, labels: calls.append(dict(np.c_[probes, labels]))
    peer = InMemoryPeer(round_count, task=task)
    TrainingLoop(learner, task, peer, path).run_until(round_count)
    assert calls == [{row % 600: row // 2 + 1 for row in range(2 * round_count)}]


def test_timeout_between_missed_rounds_is_no_learner_error_and_loses_none(path):
    learner, peer = RecordingLearner(), InMemoryPeer(3)
    get_labels, errors = peer.get_labels, [api.UnavailableError(503, "unavailable", "")]

    def fail_in_round_2(number, timeout):
        if number == 2 and errors:
            raise errors.pop()
        return get_labels(number, timeout)

    peer.get_labels = fail_in_round_2
    loop = TrainingLoop(learner, TASK, peer, path, timeout_seconds=0)
    with pytest.raises(OperatorError, match=r"^round 2 has no labels"):
        loop.run_until(3)
    loop.run_until(3)
    assert (learner.distilled_rounds, len(learner.last_labels)) == ([3], 6)


def test_checkpoint_of_another_network_does_not_change_the_learner(path):
    store_rounds(path, 2)
    with pytest.raises(OperatorError, match="belongs to network"):
        TrainingLoop(learner := RecordingLearner(), TASK, InMemoryPeer(genesis_digest="b"), path)
    assert learner.distilled_rounds == []


def test_state_that_fits_only_in_part_does_not_change_the_learner(path):
    def set_state(state):
        learner.distilled_rounds = state["rounds"].tolist()
        assert len(learner.distilled_rounds) < 2

    store_rounds(path, 2)
    (learner := RecordingLearner()).set_state = set_state
    with pytest.raises(OperatorError, match="does not fit"):
        TrainingLoop(learner, TASK, InMemoryPeer(), path)
    assert learner.distilled_rounds == []


def test_checkpoint_of_rounds_that_were_decided_again_is_refused(path):
    store_rounds(path, 2)
    learner, peer = RecordingLearner(), InMemoryPeer(3)
    peer.chain_name = "second"
    with pytest.raises(OperatorError, match=r"round 2 of checkpoint .* has another decision"):
        TrainingLoop(learner, TASK, peer, path)
    assert learner.distilled_rounds == []


def test_checkpoint_that_is_ahead_of_the_network_is_refused(path):
    store_rounds(path, 2)
    (peer := InMemoryPeer()).get_record = lambda *_: SimpleNamespace(state="open")
    with pytest.raises(OperatorError, match=r"round 2 of checkpoint .* is not final"):
        TrainingLoop(RecordingLearner(), TASK, peer, path)


@pytest.mark.parametrize("last_final_round", [2, 3])
def test_running_loop_neither_votes_nor_distills_on_another_chain(path, last_final_round):
    loop = TrainingLoop(learner := RecordingLearner(), TASK, peer := InMemoryPeer(), path)
    loop.run_until(2)
    peer.chain_name, peer.status.last_final_round = "second", last_final_round
    with pytest.raises(OperatorError, match=r"^round 2 of checkpoint .* has another decision"):
        loop.run_until(3)
    assert learner.distilled_rounds == peer.submitted_rounds == [1, 2]


@pytest.mark.parametrize("has_previous_labels", [False, True])
def test_running_loop_stops_if_a_recovery_has_opened_its_last_round(path, has_previous_labels):
    """recovery-33."""
    peer = InMemoryPeer()
    loop = TrainingLoop(RecordingLearner(), TASK, peer, path, timeout_seconds=0)
    loop.run_until(2)
    peer.status.last_final_round, peer.get_record = 1, Mock(side_effect=NOT_FINAL)
    peer.errors["get_labels"] = [] if has_previous_labels else [NOT_FINAL]

    with pytest.raises(OperatorError, match=r"^round 2 of checkpoint .* is not final"):
        loop.run_until(3)


@pytest.mark.parametrize("changes", [{"unconfirmed_decision_count": 1}, {"state": "catching_up"}])
def test_running_loop_waits_for_a_last_round_that_may_become_final_again(path, changes):
    def get_record(round_number, timeout):
        if next(call_counter) < 5:
            vars(peer.status).update(changes)
            raise NOT_FINAL
        return InMemoryPeer.get_record(peer, round_number)

    loop = TrainingLoop(learner := RecordingLearner(), TASK, peer := InMemoryPeer(), path)
    loop.run_until(2)
    peer.status.last_final_round, peer.get_record, call_counter = 1, get_record, itertools.count()

    loop.run_until(3)

    assert learner.distilled_rounds == [1, 2, 3]


def test_new_loop_waits_for_a_last_round_that_awaits_confirmations_again(path):
    """clients4-3."""
    store_rounds(path, 2)
    peer = InMemoryPeer(last_final_round=1, unconfirmed_decision_count=1)
    peer.get_record = Mock(side_effect=[NOT_FINAL, NOT_FINAL, peer.get_record(2)])

    assert TrainingLoop(RecordingLearner(), TASK, peer, path).completed_round == 2


def test_checkpoint_of_format_1_resumes_and_a_later_format_is_refused(path):
    store_rounds(path, 1)
    rewrite_header(path, format_version=1, decision_hash=None)
    store_rounds(path, 2)
    header = json.loads(np.load(path)["header"].item())
    assert (header["format_version"], header["decision_hash"]) == (4, "first 2")
    rewrite_header(path, format_version=5)
    with pytest.raises(OperatorError, match="format version 5; this release reads up to 4"):
        store_rounds(path, 3)


def test_learner_waits_for_a_ready_status_before_it_votes(path):
    learner, peer = RecordingLearner(), InMemoryPeer(last_final_round=5)
    statuses = [InMemoryPeer(state="catching_up").status] * 9
    peer.get_status = lambda: statuses.pop() if statuses else peer.status
    TrainingLoop(learner, TASK, peer, path).run_round(6)
    assert (peer.submitted_rounds, learner.distilled_rounds) == ([6], [5])


def test_rounds_that_a_paused_peer_receives_during_the_vote_are_distilled_at_once(path):
    learner, peer = RecordingLearner(), InMemoryPeer()

    def receive_decisions(_):
        peer.status.last_final_round = 5

    TrainingLoop(learner, TASK, peer, path, report_acknowledgement=receive_decisions).run_round(6)
    assert (peer.submitted_rounds, learner.distilled_rounds) == ([1, 6], [5])


def test_default_timeout_follows_phones_that_join_during_a_wait(path, monkeypatch):
    peer, times = InMemoryPeer(), itertools.count(step=3_600)
    clock = SimpleNamespace(monotonic=lambda: next(times), sleep=lambda _: None)
    monkeypatch.setattr(round_client, "time", clock)
    peer.errors["get_labels"] = [NOT_FINAL] * 5

    def enroll_phones(_):
        peer.status.always_on_count = 2

    loop = TrainingLoop(RecordingLearner(), TASK, peer, path, report_acknowledgement=enroll_phones)
    assert loop.run_round().record.round == 1


@pytest.mark.parametrize("name", ["model.npz", "link.npz"])
def test_second_loop_on_a_checkpoint_is_refused_while_a_round_runs(path, name):
    path.with_name("link.npz").symlink_to(path)
    errors = []

    def start_second_loop(_):
        with ThreadPoolExecutor(1) as executor:
            errors.append(executor.submit(store_rounds, path.with_name(name), 1).exception())

    arguments = (RecordingLearner(), TASK, InMemoryPeer(), path)
    TrainingLoop(*arguments, report_acknowledgement=start_second_loop).run_round()
    assert ["uses the checkpoint" in str(error) for error in errors] == [True]


def test_checkpoint_that_changed_between_two_calls_is_not_overwritten(path):
    loop = TrainingLoop(learner := RecordingLearner(), TASK, InMemoryPeer(), path)
    loop.run_until(2)
    np.savez(path, **dict(np.load(path)) | {"state.rounds": np.array([1])})
    loop.run_round()
    assert learner.distilled_rounds == [1, 3]


def test_exception_of_get_state_is_a_learner_error(path, monkeypatch):
    loop = TrainingLoop(learner := RecordingLearner(), TASK, InMemoryPeer(), path)
    with monkeypatch.context() as patch, pytest.raises(LearnerError, match="get_state failed"):
        patch.setattr(learner, "get_state", lambda: {"rounds": np.array([None])})
        loop.run_round()
    loop.run_round()
    assert learner.distilled_rounds == [1]


@pytest.mark.parametrize("slice_count", [1, 64])
def test_bridge_values_fit_their_budget_as_the_peer_encodes_them(path, slice_count):
    class MatrixLearner(Matrix, RecordingLearner):
        distilled_rounds = ()

        def predict_vote(self, probes):
            return random.integers(32_000, size=len(probes))

        def distill_labels(self, probes, labels):
            pass

    random = np.random.default_rng(0)
    learner = MatrixLearner(random.normal(size=(1000, 16)), changes=np.ones(1000))
    bridge = Bridge(Architecture("matrix", 1000, 16, ""), 1, 1, 4000, value_bits=4)
    task = Task(np.arange(5000), 32_000, bridge=bridge)
    TrainingLoop(
        learner, task, peer := InMemoryPeer(task=task, slice_count=slice_count), path
    ).run_round()
    vote, codec = np.array(peer.last_vote, np.int32), VectorCodec(21_000, 32_000, None)
    byte_count = sum(map(len, codec.encode_slices(vote, slice_count)))
    vote[5000:] = -1
    byte_count -= sum(map(len, codec.encode_slices(vote, slice_count)))
    assert 3600 < byte_count <= 4000


def test_late_learner_distills_the_rounds_around_one_whose_labels_are_lost(path, caplog):
    def get_labels(number, timeout):
        if number == 2:
            raise api.ApiError(410, "lost", "no server has them")
        return np.full(2, number, np.int32)

    (peer := InMemoryPeer(3)).get_labels = get_labels
    TrainingLoop(learner := RecordingLearner(), TASK, peer, path).run_until(3)
    assert learner.last_labels == {0: 1, 1: 1, 2: -1, 3: -1, 4: 3, 5: 3}
    assert "round 2 counts as a round without labels" in caplog.text
