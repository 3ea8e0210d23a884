"""`membership submit` with a confirmed loss that a `Final` records (record-1)."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tallynet.cluster.removals import submit_batch
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.decision import Checkpoint, Decision, Final

REMOVAL = Removal(2, is_loss_confirmed=True)


def build_decision(outcome_type, reachable, accepted=(), removals=()):
    return SimpleNamespace(
        outcome=Mock(spec=outcome_type),
        reachable=PeerSet.from_indices(reachable),
        accepted_removals=accepted,
        removals=removals,
    )


class ScriptedClient:
    """Each submission appends the next of `decisions` to the chain."""

    def __init__(self, decisions):
        self.pending_decisions, self.chain = decisions, [build_decision(Final, range(3))]

    def submit_removals(self, _):
        self.chain.append(self.pending_decisions.pop(0))

    def get_decision(self, height, include_unconfirmed):
        return self.chain[height]

    def get_status(self):
        pending = SimpleNamespace(state="accepted")
        return SimpleNamespace(undecided_height=len(self.chain), cause="", pending_removals=pending)


RECORDING_FINAL = build_decision(Final, range(3), [REMOVAL])


@pytest.mark.parametrize(
    ("decisions", "expected_leaving"),
    [
        ([RECORDING_FINAL, build_decision(Checkpoint, range(2), removals=[REMOVAL])], set()),
        ([RECORDING_FINAL, RECORDING_FINAL], {2}),
        ([build_decision(Checkpoint, range(3), [REMOVAL])], {2}),
    ],
)
def test_confirmation_is_repeated_once_after_a_final(decisions, expected_leaving, monkeypatch):
    monkeypatch.setattr(Decision, "decode_record", lambda decision: decision)
    client, listing = ScriptedClient(decisions), SimpleNamespace(removed=[], leaving=[], height=1)

    assert submit_batch(client, [REMOVAL], listing, 60) == expected_leaving
    assert client.pending_decisions == []
