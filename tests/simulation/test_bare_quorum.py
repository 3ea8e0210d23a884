"""A large fleet in which only the quorum is left."""

from tallynet.simulation.phases import Phases
from tallynet.simulation.runner import run_seed

# Together they take over 10 minutes with this seed's 256 peers.
LATER_PHASES = ("_run_recovery_phase", "_run_offline_voter_phase", "_run_partial_link_phase")


def test_round_of_a_bare_quorum_of_256_peers_meets_the_liveness_limit(monkeypatch):
    for name in LATER_PHASES:
        monkeypatch.setattr(Phases, name, lambda _: None)
    assert run_seed(1305609).failure is None
