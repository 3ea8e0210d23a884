"""Which votes an abort gives up."""

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.records.decision import Abort, AbortCause
from tallynet.protocol.roles.proposer.loss_reports import Loss, LossKind
from tallynet.protocol.roles.proposer.releases import plan_releases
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
