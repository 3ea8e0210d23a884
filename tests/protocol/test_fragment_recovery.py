"""Which fragments are sent again after a heal."""

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.messages.dispersal import DispersalRequest, Receipt, Receipts
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.leader.paced_sender import PacedSender
from tests.protocol.support import PeerParts, build_disperser

VOTE_ID = bytes(20)
VOTER = 1


def request_fragments(parts, disperser, indices):
    """Return the indices of the fragments that are sent."""
    holders = parts.history.epoch.layout.cells[0].holders
    placements = {index: holders[index] for index in indices}
    disperser.handle_request(VOTER, DispersalRequest(1, VOTER, VOTE_ID, placements, NO_PEERS))
    return [item.fragment_index for _, sent in parts.take_messages() for item in sent.fragments]


def test_repeated_fragment_delays_no_other_fragment_of_its_vote():
    parts = PeerParts(5_000)
    cell, disperser = parts.history.epoch.layout.cells[0], build_disperser(parts)
    first, second = [index for index, holder in enumerate(cell.holders) if holder][:2]
    disperser.disperse_vote(VOTER, VOTE_ID, [bytes(100)] * cell.slice_count)
    for now in (1, 10):
        parts.begin_check(now)
        disperser.check_timeouts()
        parts.take_messages()

    assert request_fragments(parts, disperser, [first]) == [first]
    assert request_fragments(parts, disperser, [first, second]) == [second]


def test_fragments_are_requested_while_further_holders_return():
    parts = PeerParts()
    cell = parts.history.epoch.layout.cells[0]
    sender = PacedSender(parts.environment, parts.environment.identity.certificate)
    tracker = DispersalTracker(parts.environment, parts.detector, sender, 1, cell)
    indices = [index for index, holder in enumerate(cell.holders) if holder > VOTER]
    present, returned, last = indices[:40], indices[40:70], indices[70]
    for index in indices[40:]:
        parts.detector.handle_connection_failure(cell.holders[index])
    tracker.add_announcement(VOTER, VOTE_ID, announcer=VOTER)
    for index in (*returned, last):
        parts.detector.record_message(cell.holders[index])
    tracker.record_receipt_request([VOTER])
    for index in present:
        tracker.handle_receipts(
            cell.holders[index], Receipts(1, [Receipt(index, [VOTER], VOTE_ID)])
        )
    for index in returned:
        tracker.handle_receipts(cell.holders[index], Receipts(1, []))
    parts.begin_check(parts.detector.hedge_timeout_seconds)
    tracker.handle_receipts(cell.holders[last], Receipts(1, []))
    tracker.request_returned_fragments({}, is_batch_due=False)

    ((recipient, request),) = parts.take_messages()
    assert (recipient, list(request.placements)) == (VOTER, [*returned, last])
