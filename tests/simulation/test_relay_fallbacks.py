"""The further servers of a relay node are tried only until the poll has a quorum."""

from random import Random

import pytest

from tallynet.consensus.messages import Accept
from tallynet.protocol.messages.relay import RelayRequest
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    record_messages,
    start_network,
    submit_votes,
)

PEER_COUNT, QUORUM = 130, 78


@pytest.mark.parametrize("relay_fanout", [2, 3])
def test_bare_quorum_finishes_the_round_after_a_poll_without_a_quorum(relay_fanout):
    simulation = start_network(
        PEER_COUNT,
        FIXED_RATES,
        relay_fanout=relay_fanout,
        holders_per_cell=8,
        straggler_timeout_seconds=2,
    )
    proposer, peers = get_status(simulation, 0).proposer, set(range(PEER_COUNT))
    late_peer, *lost = Random(2).sample(sorted(peers - {proposer}), PEER_COUNT - QUORUM + 1)
    fallback_counts = set()

    def record_fallback_counts(process, _destination, frame):
        if process.index == proposer:
            fallback_counts.update(m.fallback_count for m in frame if isinstance(m, RelayRequest))

    simulation.hooks.on_send.append(record_fallback_counts)
    simulation.cut_off_peers(lost)
    cut = simulation.cut_off_peers([late_peer])
    submit_votes(simulation, peers - set(lost))
    simulation.wait_until(lambda: any(fallback_counts), TIMEOUT_SECONDS, "a poll with fallbacks")
    simulation.network.remove_cut(cut)

    simulation.wait_for_round(1, TIMEOUT_SECONDS)


def test_proposal_after_a_heal_has_no_fallbacks():
    simulation = start_network(40, FIXED_RATES)
    proposer, requests = (
        get_status(simulation, 0).proposer,
        record_messages(simulation, RelayRequest),
    )
    admit_votes(simulation, set(range(40)) - {proposer})
    cut = simulation.cut_off_peers([peer for peer in range(40) if (peer - proposer) % 2])
    submit_votes(simulation, [proposer])
    simulation.wait_until(
        lambda: any(sender == proposer and item.fallback_count for sender, _, item in requests),
        TIMEOUT_SECONDS,
        "a poll with fallbacks",
    )
    simulation.network.remove_cut(cut)

    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    accepts = [item for _, _, item in requests if isinstance(item.request, Accept)]
    assert {item.fallback_count for item in accepts} == {0}
