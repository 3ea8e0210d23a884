"""`tallynet cluster recover`."""

import contextlib
from collections.abc import Collection, Iterator
from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY, SECONDS
from tallynet.cli.signing import wait_for_status
from tallynet.client import ApiError, Client
from tallynet.cluster.damaged_peers import (
    describe_gap,
    read_last_stored_height,
)
from tallynet.cluster.key_orders import format_key_id, submit_orders
from tallynet.cluster.ledger import Ledger
from tallynet.cluster.recovery import (
    has_recovery_decision,
    list_missing_task_files,
    list_overtaken_orders,
    list_recovery_orders,
    read_withdrawal,
    record_applied_removals,
    recover_network,
    repeat_reverted_removals,
    repeat_revocation,
    require_key_orders,
    select_refusable_settings,
    select_unremoved_peers,
    withdraw_doubtful_orders,
)
from tallynet.cluster.server_lists import OptionalListError, publish_recovery, read_network_keyring
from tallynet.cluster.settings_orders import format_changes
from tallynet.consensus.peer_set import MAX_PEER_INDEX
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.interface import Status
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.settings_history import SettingChanges, decode_changes
from tallynet.runtime.directory import read_genesis


@click.command("recover")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option(
    "--lost",
    "lost_peers",
    type=click.IntRange(0, MAX_PEER_INDEX),
    multiple=True,
    help="Index of a peer that is gone for good; it is removed. Repeat it for several.",
)
@click.option(
    "--after-round",
    type=click.IntRange(min=0),
    help="Confirms the last final round to keep. Without it, the command only says what it risks.",
)
@click.option("--timeout", type=SECONDS, default=120.0, help="Longest wait for a quorum.")
def recover_without_quorum(
    directory: Path,
    peer_directory: Path,
    lost_peers: tuple[int, ...],
    after_round: int | None,
    timeout: float,
) -> None:
    """Continue a network that restored disks, lost disks or dead peers have stopped.

    DIRECTORY has the operator key, and PEER_DIRECTORY is that of a running server. Start every
    other peer that you can first: any of them may have later rounds.
    """
    stored_height = read_last_stored_height(peer_directory)  # first: the peer can decide more
    client = Client.from_peer_directory(peer_directory)
    client.prepare_recovery(timeout)
    first_status = client.get_status()
    last_round = first_status.last_final_round
    # Before a signature merges the chain into the ledger.
    ledger, (doubtful, kept, _) = read_withdrawal(directory, client, first_status)
    if after_round != last_round:
        open_round = last_round + (2 if first_status.unconfirmed_decision_count else 1)
        removal = " The lost peers are removed, and must never run again." if lost_peers else ""
        raise OperatorError(
            f"nothing was changed. The last final round of this peer is {last_round}."
            f"{_describe_unconfirmed_round(first_status)} If a stopped "
            "peer or a lost disk had later ones, a recovery decides them again, with other labels. "
            f"{describe_gap(first_status.undecided_height, stored_height)}"
            f"It aborts the open attempt of round {open_round}, and gives up the votes, labels "
            "and tallies that no remaining peer has. It applies the key orders of the ledger, and "
            "repeats the removals that the ledger has seen in a decision; other changes of keys "
            f"and members that no remaining peer has are reverted.{removal}"
            f"{_describe_doubtful_orders(doubtful, kept)} To accept that, add --after-round "
            f"{last_round}"
        )
    ended_heights = recover_network(directory, client, lost_peers, timeout)
    # Even a proposal that the survivors have adopted can differ from one that lost peers chose.
    ballot_heights = client.prepare_recovery(timeout).ballot_heights
    status = wait_for_status(client, lambda status: status.state == "ready", timeout)
    unremoved = select_unremoved_peers(client, set(lost_peers)) if lost_peers else set()
    if removed := set(lost_peers) - unremoved:
        _record_lost_peers(directory, removed)
    if not unremoved:
        click.echo(_describe_outcome(client, status, ended_heights))
    heights = ended_heights if ballot_heights is None else ballot_heights
    sequence = max((order.sequence for order in doubtful), default=0) if heights else 0
    withdrawal = _prepare_withdrawal(directory, client, sequence)
    errors: list[str] = []
    is_published = True
    with _collect_error(errors):
        is_published = _publish_list(directory, client, heights, timeout)
    with _collect_error(errors):
        _submit_withdrawal(client, withdrawal, sequence, timeout)
    with _collect_error(errors):
        if sequence:
            _report_withdrawal(directory, client, doubtful, kept)
        if heights:
            _report_repeated_settings(client, ledger)
    with _collect_error(errors):
        require_key_orders(directory, client)
        _restore_overtaken_orders(directory, client, ledger, timeout)
    if unremoved and not (ended_heights or is_published or errors):
        raise OperatorError(
            "nothing was changed, since the network has a quorum; remove peers with "
            "`tallynet membership revoke`"
        )
    if unremoved:  # an adopted proposal has no removals
        errors.append(
            f"the network has a quorum again, but has not removed {format_peers(unremoved)}; "
            "finish with `tallynet membership revoke --confirm-loss` and `membership submit`"
        )
    with _collect_error(errors):
        if missing := repeat_reverted_removals(directory, client, timeout):
            click.echo(
                f"Warning: the removal of {format_peers(missing)} is signed, but is in no "
                "decision. If the network had accepted it, repeat `tallynet membership revoke` "
                "and `submit`.",
                err=True,
            )
    if errors:
        raise OperatorError("\nAlso, ".join(errors))


@contextlib.contextmanager
def _collect_error(errors: list[str]) -> Iterator[None]:
    """Each step repairs another effect of the restore, so a failed one must not skip the rest."""
    try:
        yield
    except OperatorError as error:
        errors.append(str(error))


def _restore_overtaken_orders(
    directory: Path, client: Client, ledger: Ledger, timeout_seconds: float
) -> None:
    """Only a revocation is signed again: any other order could undo a later one."""
    orders = list_overtaken_orders(directory, client, ledger)
    keyring = ledger.build_keyring(Keyring.from_genesis(read_genesis(directory)))
    if any(order.public_key == keyring.operator_public_key for order in orders):
        raise OperatorError(
            "the network has a quorum, but a recovery with an older ledger has reverted a rotation "
            "of the operator key; run `tallynet keys rotate` in the directory of that recovery, "
            "and give the later orders again"
        )
    if others := [_describe_order(order) for order in orders if order.action != "revoke"]:
        click.echo(
            "Warning: later orders have overtaken these, which the chain lacks, so give them again "
            f"if you need them: {'; '.join(others)}.",
            err=True,
        )
    for key_id in sorted({format_key_id(o.public_key) for o in orders if o.action == "revoke"}):
        repeat_revocation(directory, client, key_id, timeout_seconds)
        click.echo(f"Revoked enrollment key {key_id} again, since the chain lacked that order.")


def _report_repeated_settings(client: Client, ledger: Ledger) -> None:
    for file_digest in list_missing_task_files(client):
        click.echo(
            f"Warning: this server lacks the task file with SHA-256 {file_digest}. If no other "
            "server has it, upload it with `tallynet task restore`.",
            err=True,
        )
    if changes := select_refusable_settings(client, ledger):
        click.echo(
            "Warning: a round with too few votes can refuse these again: "
            f"{format_changes(changes)}. `tallynet settings show` gives their state.",
            err=True,
        )


def _describe_order(order: KeyOrder) -> str:
    if order.action == "configure":
        return format_changes(decode_changes(order))
    return f"{order.action} {format_key_id(order.public_key)}"


def _describe_doubtful_orders(orders: list[KeyOrder], kept: SettingChanges) -> str:
    changes = "; ".join(map(_describe_order, _omit_kept_orders(orders, kept)))
    return (
        " The recovery withdraws the settings orders that the chain lacks and the ledger has not "
        f"seen applied, so give them again if you need them: {changes}."
    ) * bool(changes) + f" It keeps {format_changes(kept)}." * bool(kept)


def _omit_kept_orders(orders: list[KeyOrder], kept: SettingChanges) -> list[KeyOrder]:
    return [order for order in orders if not decode_changes(order).items() <= kept.items()]


def _prepare_withdrawal(directory: Path, client: Client, sequence: int) -> tuple[KeyOrder, ...]:
    """Return the orders that overtake `sequence`, unless the chain has passed it.

    An adopted proposal lacks them. They enter the ledger, so that the server list carries them.
    """
    if (status := client.get_status()).key_sequence >= sequence:
        return ()
    orders = list_recovery_orders(directory, client, status)
    try:
        withdraw_doubtful_orders(directory, client, status)
    except (OperatorError, OSError) as error:  # as in `_record_lost_peers`
        click.echo(f"Warning: the ledger keeps the withdrawn settings orders: {error}", err=True)
    return orders


def _submit_withdrawal(
    client: Client, orders: tuple[KeyOrder, ...], sequence: int, timeout_seconds: float
) -> None:
    try:
        if client.get_status().key_sequence < sequence:
            submit_orders(client, orders, timeout_seconds)
    except ApiError:
        if client.get_status().key_sequence < sequence:  # otherwise a peer's copy has preceded it
            raise


def _report_withdrawal(
    directory: Path, client: Client, orders: list[KeyOrder], kept: SettingChanges
) -> None:
    """A decision can have recorded a peer's copy of one of `orders` before the withdrawal."""
    keyring = read_network_keyring(read_genesis(directory), client)
    recorded = [order for order in orders if order in keyring.orders]
    if accepted := _omit_kept_orders(recorded, kept):
        click.echo(
            "Warning: the peers had already accepted these settings, so they are not withdrawn: "
            f"{'; '.join(map(_describe_order, accepted))}. `tallynet settings set` undoes them.",
            err=True,
        )
    if text := _describe_doubtful_orders([o for o in orders if o not in recorded], kept):
        click.echo(f"Warning:{text}", err=True)


def _describe_outcome(client: Client, status: Status, ended_heights: range) -> str:
    if not ended_heights:
        return "The network has a quorum, and needs no recovery."
    if status.state != "ready" or has_recovery_decision(client, ended_heights.start):
        return (
            f"The network continues after round {status.last_final_round}."
            f"{_describe_unconfirmed_round(status)}"
        )
    return (
        "The network has a quorum. The peers have decided a proposal of their own, and this "
        "command has aborted nothing."
    )


def _publish_list(
    directory: Path, client: Client, ballot_heights: Collection[int], timeout_seconds: float
) -> bool:
    """Return whether this or an interrupted recovery has needed a server list, and has it now."""
    try:
        published = publish_recovery(directory, client, ballot_heights, timeout_seconds)
    except OptionalListError as error:
        click.echo(f"Warning: no phone is known, and {error}", err=True)
        return False
    if published is not None:
        click.echo(
            "A new server list has phones discard their results from round "
            f"{published.content.first_replaced_round}. It has {format_peers(published.servers)}."
        )
    return published is not None


def _describe_unconfirmed_round(status: Status) -> str:
    if not status.unconfirmed_decision_count:
        return ""
    return f" Round {status.last_final_round + 1} keeps its result, which awaits confirmations."


def _record_lost_peers(directory: Path, lost_peers: set[int]) -> None:
    """A recovery also works from a read-only `directory`."""
    try:
        record_applied_removals(directory, lost_peers)
    except (OperatorError, OSError) as error:
        click.echo(
            f"Warning: the ledger lacks the removal of {format_peers(lost_peers)}: {error}. Give "
            "the next `tallynet membership sign` a running peer with --peer.",
            err=True,
        )
