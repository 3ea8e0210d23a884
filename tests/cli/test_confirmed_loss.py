"""`membership submit` with a confirmed loss that a `Final` voids."""

from types import SimpleNamespace
from unittest.mock import Mock

from tallynet.cluster.removals import submit_batch
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.decision import Decision, Final

REMOVAL = Removal(2, is_loss_confirmed=True)


def build_final(accepted_removals):
    reachable, outcome = PeerSet.from_range(0, 3), Mock(spec=Final)
    return SimpleNamespace(
        outcome=outcome, reachable=reachable, accepted_removals=accepted_removals, removals=()
    )


class RecordingClient:
    """A `Final` that lists every peer as reachable records each submission."""

    def __init__(self):
        self.chain = [build_final([])]

    def submit_removals(self, removals):
        self.chain.append(build_final(removals))

    def get_decision(self, height, include_unconfirmed):
        return self.chain[height]

    def get_status(self):
        pending = SimpleNamespace(state="accepted")
        return SimpleNamespace(undecided_height=len(self.chain), cause="", pending_removals=pending)


def test_confirmation_for_a_reachable_server_is_submitted_once(monkeypatch):
    """retest-22: a second one would remove the server in its next outage, without a handover."""
    monkeypatch.setattr(Decision, "decode_record", lambda decision: decision)
    client, listing = RecordingClient(), SimpleNamespace(removed=[], leaving=[], height=1)

    assert submit_batch(client, [REMOVAL], listing, 60) == {2}
    assert len(client.chain) == 2
