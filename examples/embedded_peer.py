"""An application that runs its peer in its own process, and votes in one round."""

import contextlib
import sys

import numpy as np

from tallynet.client import RoundClosedError
from tallynet.embedding import EmbeddedPeer

peer_directory, class_index = sys.argv[1], int(sys.argv[2])

with EmbeddedPeer(peer_directory) as peer:
    status = peer.wait_until_ready(timeout=600)
    round_number = status.last_final_round + 1
    vote = np.full(status.probe_count, class_index)  # a real application predicts here
    with contextlib.suppress(RoundClosedError):  # the round may only wait for confirmations
        peer.client.submit_vote(round_number, vote, timeout=600)
    labels = peer.client.get_labels(round_number, timeout=600)
    print(f"round {round_number}: the first label is {labels[0]}")
