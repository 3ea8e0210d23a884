"""A real server hands its roles over on SIGTERM."""

from tests.runtime.processes import run_round, start_peers


def test_idle_proposer_is_replaced_before_it_exits(prepare_network):
    _, peers = prepare_network(4)
    start_peers(peers)
    proposer = peers[peers[0].get_status()["proposer"]]
    others = [peer for peer in peers if peer is not proposer]

    proposer.process.terminate()
    assert proposer.wait_for_exit() == 0
    start_peers([proposer])

    successors = {peer.get_status()["proposer"] for peer in peers}
    assert len(successors) == 1 and peers[successors.pop()] in others
    run_round(peers, 1)
