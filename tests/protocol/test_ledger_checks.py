"""Acceptors refuse a decision that doubles a voter, or drops one without a release."""

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.batch import Batch, Release, Sum
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision, Final
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.replication.ledger_checks import check_ledger_changes
from tests.protocol.ledgers import build_batch, build_history, build_recovered, build_set

CELL = PeerSet.from_indices([0])


def build_final(*voters):
    return Final(build_set(*voters), b"", b"", (0,))


def check_outcome(outcome, **fields):
    history = build_history()
    decision = Decision(*history.epoch.position, outcome, history.epoch.registry.indices, **fields)
    check_ledger_changes(history.epoch, decision, history.load_released_layout)


def test_valid_decisions_are_accepted():
    check_outcome(Checkpoint(build_batch(4, 2), (build_recovered(2, 3),)))
    check_outcome(Abort("", batch=build_batch(4, 2), released=(Release(3, CELL, build_set(1)),)))
    check_outcome(build_final(0, 1, 2), stored=(Sum(1, 2, 2, b""),))


@pytest.mark.parametrize(
    ("outcome", "message"),
    [
        (Checkpoint(build_batch(4, 1)), "listed already"),
        (Checkpoint(build_batch(4, 9)), "not registered"),
        (Checkpoint(build_batch(4, 2), (build_recovered(2, 2),)), "listed already"),
        (Checkpoint(build_batch(4), (build_recovered(3, 2),)), "not released"),
        (Checkpoint(Batch(4, NO_PEERS, {})), "every cell"),
        (Abort("", batch=Batch(4, NO_PEERS, {})), "every cell"),
        (Abort("", released=(Release(3, CELL, NO_PEERS),)), "listed voters of its cells"),
        (Abort("", released=(Release(1, CELL, NO_PEERS),)), "not of the round"),
        (build_final(0, 2, 3), "no participant"),
        (build_final(0, 1, 2), "no stored sum"),
    ],
)
def test_invalid_decision_is_refused(outcome, message):
    with pytest.raises(RemoteProtocolError, match=message):
        check_outcome(outcome)
