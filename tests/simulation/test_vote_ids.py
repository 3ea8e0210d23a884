"""trust-2: no voter can give two vectors one id. The short ids of formats 1 to 6 stay valid."""

import msgspec
import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.interface import VoteState
from tallynet.protocol.messages.dispersal import AdmitRequest, Upload
from tallynet.protocol.messages.frames import decode_messages, encode_messages
from tallynet.protocol.records.cell_log import compute_closed_set_checksum, get_vote_id
from tallynet.protocol.services.tallying.vote_id_collector import VoteIdCollector
from tallynet.simulation.client import build_vote
from tests.simulation.support import run_round, start_network

# A search of about 2**32 hashes found these. Their digests have the same first 8 bytes.
COUNTED_VOTE = build_vote([143, 70, 57, 248, 104, 164, 64, 30])
COLLIDING_VOTE = build_vote([161, 213, 116, 45, 168, 20, 214, 228])


def test_vector_whose_digest_starts_like_the_counted_one_is_not_acknowledged():
    assert COUNTED_VOTE.digest[:8] == COLLIDING_VOTE.digest[:8]
    simulation, voter = start_network(8, probe_count=8, class_count=256), 7
    simulation.clients[voter].set_vector(1, COUNTED_VOTE.vector)
    run_round(simulation, range(8))
    process = simulation.nodes[voter].process

    def submit_vote(vote):
        return process.peer.requests.submit_vote(1, vote, process.clock.read_time()).state

    assert submit_vote(COUNTED_VOTE) is VoteState.ACKNOWLEDGED
    assert submit_vote(COLLIDING_VOTE) is VoteState.ALREADY_VOTED


@pytest.mark.parametrize(
    "build_message",
    [lambda vote_id: AdmitRequest(2, vote_id), lambda vote_id: Upload(2, vote_id, [])],
    ids=["AdmitRequest", "Upload"],
)
def test_voter_cannot_name_a_new_vote_by_a_short_id(build_message):
    message = build_message(get_vote_id(COUNTED_VOTE.digest))
    assert decode_messages(encode_messages([message])) == [message]
    with pytest.raises(msgspec.DecodeError, match="length >= 20"):
        decode_messages(encode_messages([build_message(COUNTED_VOTE.digest[:8])]))


def test_closed_set_of_format_6_is_rebuilt_from_short_and_long_ids():
    """A voter has the short id in its admission row, or else derives a long one from its vote."""
    digests = {voter: build_vote([voter]).digest for voter in range(3)}
    closed_set = {voter: digest[:8] for voter, digest in digests.items()}
    peer = start_network(3).nodes[0].process.peer
    collector = VoteIdCollector(
        peer._environment,
        peer._detector,
        peer._history,
        peer._height_states.connections,
        height=1,
        cell_index=0,
        voters=PeerSet.from_indices(digests),
        checksum=compute_closed_set_checksum(closed_set),
        vote_ids=closed_set | {0: get_vote_id(digests[0])},
    )
    assert collector.collect_ids() == closed_set
