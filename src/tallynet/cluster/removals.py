"""Learn from the decisions of a running network which peers it has removed."""

import contextlib

from tallynet.client import Client, ClientError
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Decision


class RemovalReader:
    def __init__(self) -> None:
        self._next_height = BOOTSTRAP_HEIGHT
        self.removed_indices: set[int] = set()

    def read_new_decisions(self, client: Client) -> None:
        """Continue until `client` has no further decision or fails. Any peer can continue."""
        with contextlib.suppress(ClientError):
            while True:
                decision = Decision.decode_record(client.get_decision(self._next_height))
                self.removed_indices.update(removal.index for removal in decision.removals)
                self._next_height += 1
