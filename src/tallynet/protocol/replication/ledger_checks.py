"""What an acceptor requires of a decision's effect on the ledger, whoever proposes it."""

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision, Final
from tallynet.protocol.records.ledger import apply_decision, build_own_batch
from tallynet.protocol.records.serialization import RemoteProtocolError


def check_ledger_changes(epoch: Epoch, decision: Decision) -> None:
    """Raise `RemoteProtocolError` if `decision` drops a voter without an abort, or doubles one."""
    ledger, outcome = epoch.ledger, decision.outcome
    if isinstance(outcome, Abort) and apply_decision(ledger, decision).batches:
        raise RemoteProtocolError("an abort does not release every batch")
    if isinstance(outcome, Checkpoint) and outcome.recovered:
        raise RemoteProtocolError("a checkpoint has a recovered batch")
    if isinstance(outcome, Final) and not ledger.voters <= outcome.participants:
        raise RemoteProtocolError("a listed voter is no participant")
    if (batch := build_own_batch(ledger, decision)) is None:
        return
    if batch.height != epoch.height or batch.is_recovered:
        raise RemoteProtocolError(f"the batch is not the closed sets of height {epoch.height}")
    if batch.closed_set_checksums.keys() != set(range(len(epoch.layout.cells))):
        raise RemoteProtocolError("the decision does not name the closed set of every cell")
    if not batch.voters <= epoch.registry.indices - ledger.voters:
        raise RemoteProtocolError("a voter of the batch is not registered, or is listed already")
