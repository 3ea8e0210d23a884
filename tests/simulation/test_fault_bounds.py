"""The simulator injects no fault, and expects no progress, beyond the documented bounds."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.phases import Phases
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    run_round,
    start_fleet,
    start_network,
)


def test_join_that_no_peer_has_learned_does_not_allow_a_third_wipe_of_five():
    """hang-906: the height of the join must be decided again, by its own five acceptors."""
    simulation = start_network(5, PROMPT_CHANGES)
    bounds, wiped_peers = FaultBounds(simulation), []
    simulation.wipe_peer(1)

    def wipe_peers():
        simulation.stop_peers(range(5))
        for peer in (0, 2):
            if bounds.claim_loss(peer, 1, is_rollback=False):
                simulation.wipe_peer(peer)
                wiped_peers.append(peer)

    simulation.chain.on_decision.append(
        lambda decision: decision.joins and simulation.scheduler.call_later(0, wipe_peers)
    )
    simulation.add_node(build_member(5)).start_process()
    simulation.wait_until(lambda: wiped_peers, TIMEOUT_SECONDS, "the wipes")

    assert wiped_peers == [0]
    simulation.start_peers(range(5))
    assert len(run_round(simulation, range(6)).counted) == 6


def test_phone_does_not_bring_a_decision_into_the_core():
    """hang-906: four of five acceptors, one of them wiped, cannot decide the height of the join."""
    simulation, servers, phones = start_fleet(5, 2)
    phases, height = Phases(simulation), simulation.chain.epoch.height
    simulation.chain.on_decision.append(
        lambda decision: (
            decision.joins and simulation.scheduler.call_later(0, simulation.stop_peers, servers)
        )
    )
    simulation.add_node(build_member(joiner := len(simulation.nodes))).start_process()
    simulation.wait_until(
        lambda: simulation.chain.epoch.height > height, TIMEOUT_SECONDS, "the join"
    )
    simulation.wipe_peer(4)
    simulation.start_peers(servers[1:])

    phases._core = PeerSet.from_indices([*servers[1:], *phones, joiner])

    assert phases._find_undecidable_height() == height
