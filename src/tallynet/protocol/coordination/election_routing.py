"""Passes each message of an election to that of its role."""

from tallynet.consensus.messages import NO_BALLOT, Ballot
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.messages.election import (
    LeaderNotice,
    LeaderTransfer,
    PreVoteReply,
    PreVoteRequest,
)
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.replication.acceptors import MAX_BALLOT_COUNTER
from tallynet.protocol.replication.election import Election


class ElectionRouting:
    def __init__(self, services: PeerServices, elections: dict[int | None, Election]) -> None:
        """`elections` has the proposer's under None, and that of this peer's cell."""
        self._clock = services.environment.clock
        self._incumbents = services.environment.incumbents
        self._epoch = services.history.epoch
        self._elections = elections

    def handle_request(self, sender: int, request: PreVoteRequest) -> None:
        self._check_incumbent(request.cell_index, request.incumbent)
        self._get_election(request.cell_index).handle_request(sender, request)

    def handle_reply(self, sender: int, reply: PreVoteReply) -> None:
        self._check_incumbent(reply.cell_index, reply.incumbent)
        if (counter := reply.highest_ballot.counter) >= MAX_BALLOT_COUNTER:
            raise RemoteProtocolError(f"the ballot counter is {counter}")
        self._get_election(reply.cell_index).handle_reply(sender, reply)

    def handle_notice(self, sender: int, notice: LeaderNotice) -> None:
        """The proposer, forwarders and gateways also address the leaders of other cells."""
        self._check_incumbent(notice.cell_index, notice.incumbent)
        if notice.cell_index in self._elections:
            self._elections[notice.cell_index].handle_notice(notice.incumbent)
        else:
            self._incumbents.add_ballot(notice.height, notice.cell_index, notice.incumbent)
            self._clock.schedule_check(self._clock.now)

    def handle_transfer(self, sender: int, transfer: LeaderTransfer) -> None:
        self._get_election(transfer.cell_index).handle_transfer()

    def resign_roles(self) -> bool:
        """Return whether some role still awaits its successor."""
        results = [election.resign_role() for election in self._elections.values()]
        return any(results)

    def check_timeouts(self) -> None:
        for election in self._elections.values():
            election.check_timeouts()

    def _get_election(self, cell_index: int | None) -> Election:
        if cell_index not in self._elections:
            raise RemoteProtocolError(f"cell_index is {cell_index}, which is not the receiver's")
        return self._elections[cell_index]

    def _check_incumbent(self, cell_index: int | None, ballot: Ballot) -> None:
        layout, height = self._epoch.layout, self._epoch.height
        if cell_index is not None and cell_index >= len(layout.cells):
            raise RemoteProtocolError(
                f"cell_index is {cell_index}; the layout has {len(layout.cells)} cells"
            )
        if ballot != NO_BALLOT and ballot.peer not in (
            layout.iterate_proposers(height)
            if cell_index is None
            else layout.cells[cell_index].list_connected_leaders(height)
        ):
            raise RemoteProtocolError(f"peer {ballot.peer} is no candidate of the elected role")
