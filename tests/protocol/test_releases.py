"""Which votes an abort gives up."""

from types import SimpleNamespace

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.released_votes import MAX_RECOVERY_COUNT
from tallynet.protocol.records.decision import Abort, AbortCause, Checkpoint, Decision
from tallynet.protocol.roles.proposer import releases
from tallynet.protocol.roles.proposer.loss_reports import Loss, LossKind
from tallynet.protocol.roles.proposer.releases import LossVerdict, plan_releases
from tests.protocol.ledgers import build_batch, build_history, build_recovered, build_set


def plan_abort(abort, history, losses, reachable, later_reachable=None):
    closed, verdict = build_batch(4), LossVerdict(reachable)
    ledger, reachable = history.epoch.ledger, later_reachable or reachable
    return plan_releases(abort, history, ledger, closed, losses, reachable, verdict)


def test_tally_timeout_abandons_only_a_recovered_vote_that_an_executor_cannot_fetch():
    history = build_history()
    losses = [
        Loss(LossKind.VOTES, build_set(4), height, 0, voter) for height, voter in ((2, 0), (3, 1))
    ]
    timeout = Abort("", AbortCause.TALLY_TIMEOUT)

    abort = plan_abort(timeout, history, losses, build_set(*range(5)))

    abandoned = {release.height: release.abandoned for release in abort.released}
    assert abandoned == {2: build_set(0), 3: NO_PEERS}


@pytest.mark.parametrize(
    ("height", "voter", "silent_sources", "is_abandoned", "is_corrupt"),
    [
        (3, 1, [], True, True),
        (3, 1, [1], False, True),
        (2, 0, [3], True, True),
        (2, 0, [4], False, True),
        (3, 1, [1], False, False),
        (2, 0, [3], True, False),
        (2, 0, [4], False, False),
    ],
)
def test_vote_is_not_abandoned_while_a_stopped_holder_may_have_it(
    height, voter, silent_sources, is_abandoned, is_corrupt
):
    """Every peer is a holder. The poll misses peers 1 and 4, and the vote of 0 is recovered."""
    history, abort = build_history(), Abort("", AbortCause.LOST_VOTES)
    losses = [
        Loss(LossKind.VOTES, build_set(*silent_sources), height, 0, voter, is_corrupt=is_corrupt)
    ]

    abort = plan_abort(abort, history, losses, build_set(0, 2, 3))

    assert any(voter in release.abandoned for release in abort.released) == is_abandoned


@pytest.mark.parametrize("recovery_count", range(MAX_RECOVERY_COUNT + 1))
def test_absent_vote_is_abandoned_only_after_its_last_recovery(recovery_count):
    """vote-19"""
    history, abort = build_history(), Abort("", AbortCause.LOST_VOTES)
    peers = history.epoch.registry.indices
    for _ in range(recovery_count):
        batch = build_batch(history.height + 1)
        for outcome in (Abort(""), Checkpoint(batch, (build_recovered(3, 1),))):
            history.append_decisions([Decision(*history.epoch.position, outcome, peers)])

    abort = plan_abort(abort, history, [Loss(LossKind.VOTES, NO_PEERS, 3, 0, 1)], peers)

    is_abandoned = any(1 in release.abandoned for release in abort.released)
    assert is_abandoned == (recovery_count == MAX_RECOVERY_COUNT)


def test_recovered_vote_is_not_abandoned_while_its_voter_is_a_stopped_holder():
    history, abort = build_history(), Abort("", AbortCause.LOST_VOTES)
    losses = [Loss(LossKind.VOTES, build_set(0), 2, 0, 0)]

    abort = plan_abort(abort, history, losses, build_set(1, 2, 3, 4))

    assert not any(release.abandoned for release in abort.released)


def test_vote_is_not_abandoned_because_its_holder_returns_before_the_abort():
    """leads-5"""
    history, abort = build_history(), Abort("", AbortCause.LOST_VOTES)
    losses = [Loss(LossKind.VOTES, build_set(4), 2, 0, 0)]

    abort = plan_abort(abort, history, losses, build_set(0, 1, 2, 3), build_set(*range(5)))

    assert not any(release.abandoned for release in abort.released)


@pytest.mark.parametrize(
    ("has_expired", "running_holders", "expected_voters"),
    [(False, [4], []), (False, [], []), (True, [4], [0]), (True, [], [0, 1, 2])],
)
def test_expired_recovery_keeps_the_votes_that_a_substitute_can_supply(
    monkeypatch, has_expired, running_holders, expected_voters
):
    """vote-763. Holder 4 can have both fragments that rebuild a vote."""
    history, holders, running = build_history(), build_set(*range(5)), build_set(*running_holders)
    cell = SimpleNamespace(voters=holders, rule=SimpleNamespace(members=holders))
    layout = SimpleNamespace(slice_count=2, get_cell=lambda _: cell)
    monkeypatch.setattr(history, "load_released_layout", lambda _: layout)
    monkeypatch.setattr(releases, "_has_recovery_expired", lambda *_: has_expired)
    ledger = SimpleNamespace(
        batches=history.epoch.ledger.batches, find_batch_voters=lambda _: build_set(0, 1, 2)
    )
    loss = Loss(LossKind.VOTES, holders - running, 2, 0, 0)

    voters = releases._find_futile_voters(history, ledger, loss, LossVerdict(running))

    assert list(voters) == expected_voters
