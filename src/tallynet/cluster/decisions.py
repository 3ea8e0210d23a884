"""Read the decisions of a running network, and the removals in them."""

import contextlib
import itertools
from collections.abc import Iterator

from tallynet.client import ApiError, Client, ClientError
from tallynet.protocol.records.decision import Decision


def iterate_decisions(client: Client, known_height: int) -> Iterator[Decision]:
    """Yield the decisions above `known_height`, up to the newest. Only a ready peer knows that.

    Raises `ClientError` if `client` fails, or is catching up, before the end.
    """
    try:
        for height in itertools.count(known_height + 1):
            yield Decision.decode_record(client.get_decision(height, include_unconfirmed=True))
    except ApiError as error:
        if error.code != "not_decided":
            raise


class RemovalReader:
    def __init__(self) -> None:
        self._known_height = 0
        self.removed_indices: set[int] = set()

    def read_new_decisions(self, client: Client) -> None:
        """Any peer can continue where another has failed."""
        with contextlib.suppress(ClientError):
            for decision in iterate_decisions(client, self._known_height):
                self.removed_indices.update(removal.index for removal in decision.removals)
                self._known_height = decision.height
