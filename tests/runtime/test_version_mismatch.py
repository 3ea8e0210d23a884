"""A peer that was upgraded before the others, from a release that allows no rolling upgrade."""

from tests.cluster.support import wait_until
from tests.runtime.processes import run_round

ANNOUNCE_VERSION_6 = """
import tallynet.runtime.handshake as handshake
layout = handshake._PREAMBLE
class OldPreamble:
    unpack = layout.unpack
    def pack(magic, older_count, newest, *network):
        return layout.pack(magic, 0, 6, *network)
handshake._PREAMBLE = OldPreamble
"""


def test_status_names_both_versions_until_the_others_are_upgraded(prepare_network):
    _, peers = prepare_network(3)
    upgraded, *others = peers
    upgraded.start()
    for peer in others:
        peer.start(ANNOUNCE_VERSION_6)
    upgraded.wait_for_state("catching_up")

    wait_until(lambda: upgraded.get_status()["cause"] == "version_mismatch")

    status = upgraded.get_status()
    assert "version 6" in status["progress"]["reason"]
    assert "version 7" in status["progress"]["reason"]
    assert status["remedy"].startswith("Install the same release")
    for peer in others:
        peer.kill()
        peer.start()
    for peer in peers:
        peer.wait_for_state()
    run_round(peers, 1)
    assert upgraded.get_status()["cause"] == "waiting_for_votes"
