"""Which votes an abort gives up."""

from types import SimpleNamespace

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.records.decision import Abort, AbortCause
from tallynet.protocol.roles.proposer import releases
from tallynet.protocol.roles.proposer.loss_reports import Loss, LossKind
from tallynet.protocol.roles.proposer.releases import MAX_RECOVERY_COUNT, plan_releases
from tests.protocol.ledgers import build_batch, build_history, build_set


def test_tally_timeout_abandons_only_a_recovered_vote_that_an_executor_cannot_fetch():
    history = build_history()
    losses = [
        Loss(LossKind.VOTES, build_set(4), height, 0, voter) for height, voter in ((2, 0), (3, 1))
    ]
    timeout, ledger = Abort("", AbortCause.TALLY_TIMEOUT), history.epoch.ledger

    abort = plan_releases(timeout, history, ledger, build_batch(4), losses, build_set(*range(5)))

    abandoned = {release.height: release.abandoned for release in abort.released}
    assert abandoned == {2: build_set(0), 3: NO_PEERS}


@pytest.mark.parametrize(
    ("height", "voter", "silent_sources", "is_abandoned"),
    [(3, 1, [], True), (3, 1, [1], False), (2, 0, [3], True), (2, 0, [4], False)],
)
def test_vote_is_not_abandoned_while_a_stopped_holder_may_have_it(
    height, voter, silent_sources, is_abandoned
):
    """Every peer is a holder. The poll misses peers 1 and 4, and the vote of 0 is recovered."""
    history, abort = build_history(), Abort("", AbortCause.LOST_VOTES)
    losses = [Loss(LossKind.VOTES, build_set(*silent_sources), height, 0, voter)]

    abort = plan_releases(
        abort, history, history.epoch.ledger, build_batch(4), losses, build_set(0, 2, 3)
    )

    assert any(voter in release.abandoned for release in abort.released) == is_abandoned


def test_recovered_vote_is_not_abandoned_while_its_voter_is_a_stopped_holder():
    history, abort = build_history(), Abort("", AbortCause.LOST_VOTES)
    losses = [Loss(LossKind.VOTES, build_set(0), 2, 0, 0)]

    abort = plan_releases(
        abort, history, history.epoch.ledger, build_batch(4), losses, build_set(1, 2, 3, 4)
    )

    assert not any(release.abandoned for release in abort.released)


@pytest.mark.parametrize(
    ("recovery_count", "expected_voters"),
    [(MAX_RECOVERY_COUNT - 1, []), (MAX_RECOVERY_COUNT, [0]), (MAX_RECOVERY_COUNT + 1, [0, 1, 2])],
)
def test_corrupt_vote_is_abandoned_before_the_others_that_a_substitute_can_supply(
    monkeypatch, recovery_count, expected_voters
):
    """vote-763. Only holder 4 runs, and it can have both fragments that rebuild a vote."""
    history, holders = build_history(), build_set(*range(5))
    cell = SimpleNamespace(voters=holders, rule=SimpleNamespace(members=holders))
    layout = SimpleNamespace(slice_count=2, get_cell=lambda _: cell)
    monkeypatch.setattr(history, "load_released_layout", lambda _: layout)
    monkeypatch.setattr(releases, "_count_recoveries", lambda *_: recovery_count)
    ledger = SimpleNamespace(
        batches=history.epoch.ledger.batches, find_batch_voters=lambda _: build_set(0, 1, 2)
    )
    loss = Loss(LossKind.VOTES, build_set(0, 1, 2, 3), 2, 0, 0)

    voters = releases._find_futile_voters(history, ledger, loss, reachable=build_set(4))

    assert list(voters) == expected_voters
