"""A cell's leader exchanges a vote's id only with the holders that need it."""

from tallynet.consensus.messages import Accept
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import AppendReference, CellRequest
from tallynet.protocol.messages.dispersal import AdmitRequest, Receipts, StoreFragments
from tests.simulation.support import FIXED_RATES, get_status, run_round, start_network, submit_votes

PEERS = range(24)


def record_messages(simulation, message_type):
    """Return a list that gets each (destination, message) from now on."""
    records = []
    simulation.hooks.on_send.append(
        lambda _, peer, frame: records.extend((peer, m) for m in frame if type(m) is message_type)
    )
    return records


def test_holder_that_lacks_one_vote_of_a_batch_gets_only_its_id():
    simulation = start_network(len(PEERS), FIXED_RATES)
    holder, voter = simulation.chain.epoch.layout.cells[0].holders[-1], 3

    def drop_fragment(_, destination, frame):
        for message in frame if destination == holder else ():
            if type(message) is StoreFragments:
                message.fragments[:] = [item for item in message.fragments if item.voter != voter]

    simulation.hooks.on_send.insert(0, drop_fragment)
    requests = record_messages(simulation, CellRequest)
    run_round(simulation, PEERS)

    assert not any(type(message.request) is Accept for _, message in requests)
    references = [m.request for peer, m in requests if peer == holder]
    assert any(type(item) is AppendReference and voter in item.unreported for item in references)
    assert not simulation.count_marks()[Mark.CELL_ENTRY_UNKNOWN]


def test_receipt_for_several_votes_waits_for_a_late_announcement():
    simulation = start_network(len(PEERS), FIXED_RATES)
    leader = get_status(simulation, 0).cell_leader
    voter = next(peer for peer in PEERS if peer != leader)
    handlers = simulation.nodes[leader].process.peer._attempt.handlers
    handle_request, delayed = handlers[AdmitRequest], []
    handlers[AdmitRequest] = lambda sender, request: (
        delayed.append(request) if sender == voter else handle_request(sender, request)
    )
    receipts = record_messages(simulation, Receipts)
    submit_votes(simulation, PEERS)
    simulation.scheduler.advance_time(2)
    groups = [item.voters for _, message in receipts for item in message.receipts]
    assert any(voter in voters and len(voters) > 1 for voters in groups)

    handle_request(voter, delayed[0])

    assert simulation.nodes[leader].process.peer._attempt.cell_leader._log.proposed.is_closed
    assert len(simulation.wait_for_round(1, 10).counted) == len(PEERS)
    assert not simulation.count_marks()[Mark.RECEIPTS_MISMATCHED]
