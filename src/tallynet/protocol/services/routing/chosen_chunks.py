"""Keeps the chunks of the last chosen proposal, for the peers whose transfer of it has stalled."""

from tallynet.consensus.messages import Ballot
from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.messages.relay import ChunkRequest, RelayChunk

MAX_REQUESTER_COUNT = 4  # any further one fetches the decision from a source that it selects


class ChosenChunks:
    def __init__(self, outbox: Outbox, height: int, ballot: Ballot, tail: list[bytes]) -> None:
        self._outbox = outbox
        self._height = height
        self._ballot = ballot
        self._tail = tail
        self._requesters: set[int] = set()

    def handle_request(self, sender: int, request: ChunkRequest) -> None:
        is_known = (request.height, request.ballot) == (self._height, self._ballot)
        if (
            is_known
            and sender not in self._requesters
            and len(self._requesters) < MAX_REQUESTER_COUNT
        ):
            self._requesters.add(sender)
            for index, data in enumerate(self._tail[request.start :], request.start):
                chunk = RelayChunk(self._height, request.node, self._ballot, index, data)
                self._outbox.send_message(sender, chunk)
        elif sender not in self._requesters:
            self._outbox.send_message(sender, request.build_refusal())
