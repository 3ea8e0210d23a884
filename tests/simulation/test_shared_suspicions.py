"""The proposer passes the cells' suspicions down the relay tree, unless a reply refutes them."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.simulation.network import Cut
from tests.simulation.support import FIXED_RATES, admit_votes, start_network, start_peers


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
