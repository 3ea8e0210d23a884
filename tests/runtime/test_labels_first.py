"""The HTTP API around a postponed step to the next height."""

from concurrent.futures import ThreadPoolExecutor

from tests.cluster.support import wait_until
from tests.runtime.processes import generate_vote

# The step is postponed for an hour, so only a request can complete it.
LONG_POSTPONEMENT = """
import sys
from tallynet.protocol.attempt_sequence import AttemptSequence as Sequence

def read_chosen_labels(self, round_number, original=Sequence.read_chosen_labels):
    if self.postponed is not None:
        self.postponed = self.postponed._replace(deadline=self.postponed.deadline + 3600)
    print("waiting" if self.postponed is None else "postponed", file=sys.stderr)
    return original(self, round_number)

Sequence.read_chosen_labels = read_chosen_labels
"""


def test_request_after_early_labels_sees_the_final_round(prepare_network):
    _, (peer,) = prepare_network(1)
    peer.start(LONG_POSTPONEMENT)
    peer.wait_for_state()
    with ThreadPoolExecutor() as executor:
        labels = executor.submit(peer.get_resource, "/v1/rounds/1/labels?timeout=60")
        wait_until(lambda: peer.has_logged("waiting"))
        assert peer.put_vote(1, generate_vote(1)).status == 200
        assert labels.result().body == generate_vote(1)
    wait_until(lambda: peer.has_logged("postponed"))
    assert peer.get_resource("/v1/rounds/1").parse_json()["state"] == "final"
    assert peer.put_vote(2, generate_vote(2)).status == 200
