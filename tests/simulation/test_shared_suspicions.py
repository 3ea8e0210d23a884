"""The proposer passes the cells' suspicions down the relay tree, unless a reply refutes them."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.simulation.network import Cut
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    record_messages,
    run_round,
    start_network,
    start_peers,
)


def test_peer_that_the_quorum_needs_is_not_skipped_again_after_it_has_answered():
    simulation = start_network(20, FIXED_RATES)
    epoch = simulation.chain.epoch
    leader = epoch.layout.cells[0].get_first_leader(epoch.height)
    proposer = next(epoch.layout.iterate_proposers(epoch.height))
    *others, restarted_peer, peer = (p for p in epoch.layout.ranked if p not in (leader, proposer))
    admit_votes(simulation, [leader])
    simulation.stop_peers(others[-8:])  # 12 remain, which is the quorum
    simulation.network.cuts.append(
        Cut(PeerSet.from_indices([leader]), PeerSet.from_indices([peer]))
    )
    simulation.scheduler.advance_time(20)
    suspicions = []
    simulation.hooks.on_send.append(
        lambda process, _, frame: suspicions.extend(
            m.unreachable for m in frame if type(m) is RelayRequest and process.index == proposer
        )
    )

    for _ in range(2):  # each restart causes a poll, and the first one needs `peer`
        suspicions.clear()
        simulation.stop_peers([restarted_peer])
        start_peers(simulation, [restarted_peer])
        simulation.scheduler.advance_time(30)

    assert any(others[-1] in peers for peers in suspicions)
    assert not any(peer in peers for peers in suspicions)


def test_answer_from_before_a_loss_does_not_refute_its_report():
    """The last reply to a poll repeats all earlier ones, and a silent peer delays it."""
    simulation = start_network(20, FIXED_RATES)
    epoch = simulation.chain.epoch
    leader = epoch.layout.cells[0].get_first_leader(epoch.height)
    proposer = next(epoch.layout.iterate_proposers(epoch.height))
    *_, lost_peer, restarted_peer, silent_peer = (
        peer for peer in epoch.layout.ranked if peer not in (leader, proposer)
    )
    admit_votes(simulation, [leader])
    simulation.cut_off_peers([silent_peer])
    simulation.stop_peers([restarted_peer])
    start_peers(simulation, [restarted_peer])  # it causes a poll
    simulation.scheduler.advance_time(0.5)
    simulation.stop_peers([lost_peer])
    simulation.scheduler.advance_time(10)
    requests = record_messages(simulation, RelayRequest)

    run_round(simulation, simulation.nodes.keys() - {lost_peer, silent_peer})

    assert any(lost_peer in item.unreachable for sender, _, item in requests if sender == proposer)
