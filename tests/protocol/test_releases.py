"""Which votes an abort for the tally's timeout gives up."""

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.records.decision import Abort, AbortCause
from tallynet.protocol.roles.proposer.loss_reports import Loss, LossKind
from tallynet.protocol.roles.proposer.releases import plan_releases
from tests.protocol.test_ledger_checks import build_batch, build_history, build_set


def test_tally_timeout_abandons_only_a_recovered_vote_that_an_executor_cannot_fetch():
    history = build_history()
    losses = [
        Loss(LossKind.VOTES, build_set(4), height, 0, voter) for height, voter in ((2, 0), (3, 1))
    ]
    timeout, ledger = Abort("", AbortCause.TALLY_TIMEOUT), history.epoch.ledger

    abort = plan_releases(timeout, history, ledger, build_batch(4), losses, build_set(*range(5)))

    abandoned = {release.height: release.abandoned for release in abort.released}
    assert abandoned == {2: build_set(0), 3: NO_PEERS}
