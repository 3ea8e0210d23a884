"""A peer and a learner that keep their state in memory."""

from types import SimpleNamespace

import numpy as np
from msgspec import structs

from tallynet import client as api
from tallynet.learning import Task
from tallynet.protocol.interface import RoundRecord
from tallynet.protocol.records.progress import Progress

TASK = Task(np.arange(20), class_count=20, probe_count=2, rotation_count=2)


class InMemoryPeer:
    """A round's labels equal its number. `errors[name]` is raised first, one per call."""

    def __init__(self, last_final_round=0, genesis_digest="a", task=TASK, **status_changes):
        counts = {"always_on_count": 10, "target_vote_count": 6, "progress": Progress(0, 6, 10, "")}
        settings = structs.asdict(task.create_settings()) | counts | {"intermittent": False}
        settings |= {
            "state": "ready",
            "cause": "none",
            "slice_count": 1,
            "key_sequence": 0,
            "unconfirmed_decision_count": 0,
            "registered_count": 10,
        }
        settings |= status_changes
        self.status = SimpleNamespace(
            peer=0, last_final_round=last_final_round, genesis_digest=genesis_digest, **settings
        )
        self.last_vote = None
        self.submitted_rounds = []
        self.errors = {"submit_vote": [], "get_labels": []}
        self.participants = [0]
        self.chain_name = "first"

    def get_status(self):
        return self.status

    def submit_vote(self, round_number, vote, timeout, task_digest):
        assert task_digest == self.status.task_digest
        self.submitted_rounds.append(round_number)
        self.last_vote = vote.tolist()
        if self.errors["submit_vote"]:
            raise self.errors["submit_vote"].pop(0)
        return api.Acknowledgement(round_number, 1, 0, "")

    def get_count_exponents(self, round_number, timeout):
        raise api.NoCountsError(404, "no_counts", "minimum_label_votes is 1")

    def get_labels(self, round_number, timeout):
        if self.errors["get_labels"]:
            raise self.errors["get_labels"].pop(0)
        return np.full(self.status.probe_count, round_number, np.int32)

    def get_record(self, round_number, timeout=0):
        return RoundRecord(
            round=round_number,
            state="final",
            attempt=1,
            aborted_attempts=[],
            registered_count=1,
            participants=self.participants,
            decision_hash=f"{self.chain_name} {round_number}",
        )


class RecordingLearner:
    def __init__(self, failing_round=None, vote=(0, 1)):
        self.distilled_rounds = []
        self.failing_round = failing_round
        self.vote = vote

    def predict_vote(self, probes):
        return np.array(self.vote)

    def distill_labels(self, probes, labels):
        np.testing.assert_array_equal(probes[:2], TASK.select_probes(labels[0]))
        self.distilled_rounds.append(int(labels[0]))
        self.last_labels = dict(zip(probes.tolist(), labels.tolist(), strict=True))
        if labels[0] == self.failing_round:
            self.failing_round = None
            raise MemoryError("injected")

    def get_state(self):
        return {"rounds": np.array(self.distilled_rounds, int)}

    def set_state(self, state):
        self.distilled_rounds = state["rounds"].tolist()
