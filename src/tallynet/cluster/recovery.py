"""The operator's side of a recovery: it signs one order for each height that has no quorum."""

import time
from collections.abc import Iterable
from functools import reduce
from itertools import groupby, islice
from pathlib import Path

from tallynet.client import ApiError, Client
from tallynet.cluster.decisions import RemovalReader, iterate_decisions
from tallynet.cluster.key_orders import revoke_enrollment_key, select_next_orders, submit_orders
from tallynet.cluster.ledger import Ledger, read_ledger, write_ledger
from tallynet.cluster.removals import submit_batch
from tallynet.cluster.server_lists import read_network_keyring
from tallynet.cluster.signer import sign_as_operator
from tallynet.cluster.signing import sign_removals
from tallynet.cluster.withdrawal import QUORUM_SETTINGS, Withdrawal, plan_withdrawal
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.protocol.records.settings_history import SettingChanges, SettingsHistory
from tallynet.runtime.api.bodies import PeerStatus, RecoveryRequest
from tallynet.runtime.directory import read_genesis
from tallynet.runtime.files import lock_directory

_TASK_FILE_TIMEOUT_SECONDS = 2.0


def recover_network(
    directory: Path, client: Client, lost_peers: Iterable[int], timeout_seconds: float
) -> range:
    """Return once the network has a quorum, with the heights that have ended meanwhile.

    It takes further orders if the peers adopt an earlier proposal.
    """
    deadline, indices = time.monotonic() + timeout_seconds, tuple(sorted(set(lost_peers)))
    keyring, status = Keyring.from_genesis(read_genesis(directory)), client.get_status()
    if status.genesis_digest != keyring.genesis_digest.hex():
        raise OperatorError(f"the peer at {client.api_url} belongs to another network")
    removals = [sign_as_operator(directory, Removal(index)) for index in indices]
    key_orders, height = list_recovery_orders(directory, client, status), status.undecided_height
    while True:
        order = sign_as_operator(directory, RecoveryOrder(height, status.peer, indices))
        next_orders = select_next_orders(key_orders, client.get_status().key_sequence)
        later_orders = (
            o for o in key_orders if next_orders and o.sequence > next_orders[-1].sequence
        )
        rotations = [item for item in later_orders if item.action == "rotate"]
        try:
            request = RecoveryRequest(order, removals, next_orders, rotations)
            height = client.submit_recovery(request, max(0, deadline - time.monotonic()))
        except ApiError as error:
            if error.code == "has_quorum":
                return range(status.undecided_height, height)
            raise OperatorError(f"the recovery has not finished: {error.message}") from error


def list_recovery_orders(
    directory: Path, client: Client, status: PeerStatus
) -> tuple[KeyOrder, ...]:
    first_keyring = Keyring.from_genesis(read_genesis(directory))
    return _build_recovery_ledger(directory, client, status).build_keyring(first_keyring).orders


def withdraw_doubtful_orders(directory: Path, client: Client, status: PeerStatus) -> None:
    """After an adopted proposal, the server list or any later order would take them along."""
    with lock_directory(directory):
        write_ledger(directory, _build_recovery_ledger(directory, client, status))


def read_withdrawal(
    directory: Path, client: Client, status: PeerStatus
) -> tuple[Ledger, Withdrawal]:
    """Return the ledger without the orders that are doubtful for the chain of `status`."""
    ledger, first_keyring = read_ledger(directory), Keyring.from_genesis(read_genesis(directory))

    def read_history() -> SettingsHistory:
        """A peer without a quorum serves its decisions, but neither their end nor its settings."""
        decisions = islice(iterate_decisions(client, 0), status.undecided_height - 1)
        return reduce(SettingsHistory.apply_decision, decisions, first_keyring.settings)

    return ledger, plan_withdrawal(ledger, first_keyring, status.key_sequence, read_history)


def _build_recovery_ledger(directory: Path, client: Client, status: PeerStatus) -> Ledger:
    ledger, withdrawal = read_withdrawal(directory, client, status)
    if withdrawal.last_order is not None:
        ledger.pending_orders.append(sign_as_operator(directory, withdrawal.last_order))
    return ledger


def select_refusable_settings(client: Client, ledger: Ledger) -> SettingChanges:
    """Return the values that a lost round has applied, and that depend on a second quorum check."""
    changes: SettingChanges = {}
    for order in client.get_settings().orders:
        is_repeated = order.sequence in ledger.effective_sequences and order.state != "applied"
        if is_repeated and order.changes.keys() & QUORUM_SETTINGS:
            changes |= order.changes
        elif order.state != "refused":
            changes = {name: value for name, value in changes.items() if name not in order.changes}
    return changes


def list_missing_task_files(client: Client) -> list[str]:
    """Return the digests of the open and the announced task, if the server lacks their files."""
    answer, digests = client.get_settings(), []
    for settings in filter(None, (answer.settings, answer.announced_task)):
        if settings.task_file_digest:
            try:
                client.read_task_file(settings.task_file_digest, _TASK_FILE_TIMEOUT_SECONDS)
            except ApiError:
                digests.append(settings.task_file_digest)
    return digests


def has_recovery_decision(client: Client, first_height: int) -> bool:
    return any(decision.is_recovery for decision in iterate_decisions(client, first_height - 1))


def select_unremoved_peers(client: Client, indices: set[int]) -> set[int]:
    reader = RemovalReader()
    reader.read_new_decisions(client)
    return indices - reader.removed_indices


def record_applied_removals(directory: Path, indices: set[int]) -> None:
    """Tell the ledger that a decision has removed `indices`, which frees their addresses."""
    with lock_directory(directory):
        ledger = read_ledger(directory)
        ledger.removed_indices |= indices
        ledger.applied_removal_indices |= indices
        ledger.confirmed_loss_indices |= indices
        ledger.single_server_indices |= indices
        write_ledger(directory, ledger)


def repeat_reverted_removals(directory: Path, client: Client, timeout_seconds: float) -> set[int]:
    """Submit each removal that the ledger has seen in a decision, and that the chain lacks.

    They take the usual path, since restored disks can lack what a server had handed over. Return
    the other peers whose signed removal the chain lacks: the network may have refused it.
    """

    def get_options(index: int) -> tuple[bool, bool]:
        return index in ledger.confirmed_loss_indices, index in ledger.single_server_indices

    ledger = read_ledger(directory)
    if not ledger.removed_indices:
        return set()
    listing = client.get_members()
    missing = ledger.removed_indices.difference(listing.removed, listing.leaving)
    if reverted := missing & ledger.decided_removal_indices:
        try:
            removals = []
            for (is_confirmed, allows_single), group in groupby(
                sorted(reverted, key=get_options), get_options
            ):
                removals += sign_removals(
                    directory,
                    list(group),
                    force=True,
                    is_loss_confirmed=is_confirmed,
                    allows_single_server=allows_single,
                )
            submit_batch(client, removals, listing, timeout_seconds)
        except (OperatorError, OSError) as error:
            raise OperatorError(
                f"the network has a quorum, but the recovery has reverted the removal of "
                f"{format_peers(reverted)}, and repeating it has failed: {error}"
            ) from error
    return missing - reverted


def require_key_orders(directory: Path, client: Client) -> None:
    """An adopted proposal, which lacks them, can restore the quorum, also in an earlier call."""
    first_keyring = Keyring.from_genesis(read_genesis(directory))
    ledger, recorded_sequence = read_ledger(directory), client.get_status().key_sequence
    ledger.withdraw_doubtful_orders(recorded_sequence)
    key_orders = ledger.build_keyring(first_keyring).orders
    if key_orders and recorded_sequence < key_orders[-1].sequence:
        raise OperatorError(
            "the network has a quorum, but lacks key orders of the ledger; finish with "
            "`tallynet keys list --output` and `keys submit`, then repeat this command"
        )


def list_overtaken_orders(directory: Path, client: Client, ledger: Ledger) -> list[KeyOrder]:
    """Return the orders on keys and settings whose effect the chain lacks, and can no longer get.

    A recovery with an older ledger has published a list with a higher sequence.
    """
    orders = [
        order
        for order in (*ledger.applied_orders, *ledger.pending_orders)
        if order.action in ("rotate", "enroll", "revoke")
        or order.sequence in ledger.effective_sequences
    ]
    if not orders:
        return []
    network = read_network_keyring(read_genesis(directory), client)
    recorded = {(order.action, order.public_key) for order in network.orders}
    enrolled = {order.public_key for order in network.enrollment_orders}
    return [
        order
        for order in orders
        if order.sequence <= network.sequence
        and (order.action, order.public_key) not in recorded
        and (order.action != "revoke" or order.public_key in enrolled)
    ]


def repeat_revocation(directory: Path, client: Client, key_id: str, timeout_seconds: float) -> None:
    try:
        submit_orders(client, revoke_enrollment_key(directory, key_id, client), timeout_seconds)
    except (OperatorError, OSError) as error:
        raise OperatorError(
            f"the network has a quorum, but a recovery has reverted the revocation of enrollment "
            f"key {key_id}, and repeating it has failed: {error}"
        ) from error
