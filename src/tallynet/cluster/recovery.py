"""The operator's side of a recovery: it signs one order for each height that has no quorum."""

import time
from collections.abc import Iterable
from pathlib import Path

from tallynet.client import ApiError, Client
from tallynet.cluster.decisions import RemovalReader
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.signer import sign_as_operator
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.runtime.api.bodies import RecoveryRequest
from tallynet.runtime.directory import read_genesis


def recover_network(
    directory: Path, client: Client, lost_peers: Iterable[int], timeout_seconds: float
) -> bool:
    """Return once the network has a quorum: False if it had one at the height that it was at.

    It takes further orders if the peers adopt an earlier proposal.
    """
    deadline, indices = time.monotonic() + timeout_seconds, tuple(sorted(set(lost_peers)))
    keyring, status = Keyring.from_genesis(read_genesis(directory)), client.get_status()
    if status.genesis_digest != keyring.genesis_digest.hex():
        raise OperatorError(f"the peer at {client.api_url} belongs to another network")
    removals = [sign_as_operator(directory, Removal(index)) for index in indices]
    key_orders = list(read_ledger(directory).build_keyring(keyring).orders)
    height = status.undecided_height
    while True:
        order = sign_as_operator(directory, RecoveryOrder(height, status.peer, indices))
        try:
            request = RecoveryRequest(order, removals, key_orders)
            height = client.submit_recovery(request, max(0, deadline - time.monotonic()))
        except ApiError as error:
            if error.code == "has_quorum":
                break
            raise OperatorError(f"the recovery has not finished: {error.message}") from error
    if has_advanced := height > status.undecided_height:
        _require_removals(client, set(indices))
    return has_advanced


def _require_removals(client: Client, lost_peers: set[int]) -> None:
    """A decision without the removals, such as an adopted proposal, can restore the quorum."""
    if not lost_peers:
        return
    reader = RemovalReader()
    reader.read_new_decisions(client)
    if registered := lost_peers - reader.removed_indices:
        raise OperatorError(
            f"the network has a quorum again, but has not removed {format_peers(registered)}; "
            "finish with `tallynet membership revoke --confirm-loss` and `membership submit`"
        )
