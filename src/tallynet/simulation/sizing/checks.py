"""Checks what the clients of a round have observed, without the production tally."""

from collections.abc import Mapping, Sequence

import numpy as np

from tallynet.simulation.sizing.client import ClientRound
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vector import ABSTAIN, Vector

_CHUNK_PROBE_COUNT = 1_000


def compute_plurality(votes: Sequence[Vector]) -> Vector:
    """Return the most frequent class per probe: the lowest on a tie, ABSTAIN if there is none."""
    distinct_votes = {id(vote): vote for vote in votes}
    _, weights = np.unique([id(vote) for vote in votes], return_counts=True)
    vectors = [distinct_votes[key] for key in sorted(distinct_votes)]
    labels = []
    for start in range(0, len(votes[0]), _CHUNK_PROBE_COUNT):
        chunk = np.array([vector[start : start + _CHUNK_PROBE_COUNT] for vector in vectors])
        for classes in chunk.T:
            counts = np.bincount(classes - ABSTAIN, weights)
            counts[0] = 0  # abstentions win only in a row without any other count
            labels.append(counts.argmax() + ABSTAIN)
    return np.array(labels, np.int32)


def check_round(
    clients: Mapping[int, ClientRound], participants: Sequence[int], attempt: int
) -> None:
    """Raise `ViolationError` for wrong labels, or a vote of `attempt` that is not counted."""
    expected_labels = compute_plurality([clients[peer].vote.vector for peer in participants])
    counted = set(participants)
    verified_ids = set()
    for peer, client in clients.items():
        if client.acknowledged_attempt == attempt and peer not in counted:
            raise ViolationError("acknowledgement", f"the vote of peer {peer} is not counted")
        if client.labels is not None and id(client.labels) not in verified_ids:
            if not np.array_equal(client.labels, expected_labels):
                raise ViolationError("exact_tally", f"peer {peer} has wrong labels")
            verified_ids.add(id(client.labels))
