"""Whether a settings order may take effect after a `Final`. It depends only on the chain.

A peer checks an order against the last `Final` when it is submitted, the proposer against the
`Final` that is to apply it, and each acceptor checks the proposer's verdicts.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.formatting import format_peers
from tallynet.protocol.chain.history import History
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.settings_history import (
    ALLOWS_UNREACHABLE_OPTION,
    OrderRefusedError,
    SettingChanges,
    Verdicts,
    apply_changes,
    decode_changes,
)
from tallynet.protocol.versions import NEWEST_VERSION, VERSION_8


def check_submitted_orders(history: History, orders: Iterable[KeyOrder]) -> None:
    """Raise `OrderRefusedError` if the last of the new, signed `orders` would be refused."""
    *earlier, order = orders
    keyring = history.keyring.apply_orders(earlier)
    planned = list(keyring.settings.iterate_planned_settings(earlier))
    settings, changes = planned[-1], decode_changes(order)
    if changes.get(ALLOWS_UNREACHABLE_OPTION):  # it overtakes an upgrade that waits for a peer
        settings = replace(settings, cluster_version=planned[0].cluster_version)
    # Phones obey a lower minimum once their list has it, and so before any pending task applies.
    _check_task_minimum(keyring, settings, apply_changes(settings, changes), planned)
    changed = _apply_to_phones(settings, changes, keyring)
    if changed.cluster_version > NEWEST_VERSION:
        raise OrderRefusedError(
            f"cluster_version is {changed.cluster_version}; the release of this peer supports up "
            f"to version {NEWEST_VERSION}"
        )
    if history.last_final_round:
        decision, _ = history.get_final(history.last_final_round)
        _check_quorums(settings, changed, history.build_registry(decision.height), decision)


def judge_orders(
    keyring: Keyring,
    registry: Registry,
    decision: Decision,
    outdated_peers: PeerSet,
    unpolled_peers: PeerSet,
    task_delay: str = "",
) -> Verdicts:
    """Return the verdicts for the `Final` `decision`. The other arguments are of its height.

    `outdated_peers` run, and do not speak the next cluster version. `unpolled_peers` may be in the
    middle of a rollback. A `task_delay` is why the announced task stays pending.
    """
    settings, applied, refused = keyring.settings.newest_settings, [], {}
    task_sequences, deferred = [order.sequence for order, _ in keyring.settings.task_orders], {}
    upgrade_delay, delayed_names = "", set[str]()
    for order in keyring.settings.pending_orders:
        if delayed_names & order.changes.keys():  # an older order must not override this one
            deferred[order.sequence] = f"it follows the pending upgrade, and {upgrade_delay}"
            delayed_names |= order.changes.keys()
            continue
        if task_delay and order.sequence in task_sequences[-1:]:
            deferred[order.sequence] = task_delay
            continue
        try:
            if order.sequence in task_sequences[:-1]:
                raise OrderRefusedError(f"order {task_sequences[-1]} has replaced its task")
            version = order.changes.get("cluster_version")
            if outdated_peers and version == settings.cluster_version + 1:
                raise OrderRefusedError(describe_outdated_peers(outdated_peers, version))
            changed = _apply_order(settings, order.changes, keyring, registry, decision)
            _check_task_minimum(keyring, settings, changed, [settings])
            is_upgrade = changed.cluster_version > settings.cluster_version
            if is_upgrade and unpolled_peers and not order.changes.get(ALLOWS_UNREACHABLE_OPTION):
                deferred[order.sequence] = describe_unpolled_peers(unpolled_peers)
                if settings.cluster_version < VERSION_8:
                    upgrade_delay = deferred[order.sequence]
                    delayed_names.add("requires_signed_reads")
                continue
            settings = changed
            applied.append(order.sequence)
        except OrderRefusedError as error:
            refused[order.sequence] = str(error)
    return Verdicts(tuple(applied), refused, deferred)


def describe_outdated_peers(peers: Iterable[int], version: object) -> str:
    return f"the release on {format_peers(peers)} does not speak cluster version {version}"


def describe_unpolled_peers(peers: Iterable[int]) -> str:
    return (
        f"the release on {format_peers(peers)} is unknown. Start or remove each such peer, or run "
        "`tallynet cluster upgrade --allow-unreachable`"
    )


def check_verdicts(keyring: Keyring, registry: Registry, decision: Decision) -> None:
    """Raise `RemoteProtocolError` if `decision` applies an order that it must not apply."""
    if not decision.order_verdicts:
        return
    verdicts, settings = Verdicts.from_decision(decision), keyring.settings.newest_settings
    pending = {order.sequence: order.changes for order in keyring.settings.pending_orders}
    if not isinstance(decision.outcome, Final):
        raise RemoteProtocolError("the decision has verdicts on orders, and is no `Final`")
    if not {*verdicts.applied, *verdicts.refused} <= pending.keys():
        raise RemoteProtocolError("the decision has a verdict on an order that is not pending")
    for sequence in filter(verdicts.applied.__contains__, pending):
        settings = _apply_order(settings, pending[sequence], keyring, registry, decision)


def _apply_order(
    settings: Settings,
    changes: SettingChanges,
    keyring: Keyring,
    registry: Registry,
    decision: Decision,
) -> Settings:
    changed = _apply_to_phones(settings, changes, keyring.apply_orders(decision.key_orders))
    _check_quorums(settings, changed, registry, decision)
    return changed


def _apply_to_phones(settings: Settings, changes: SettingChanges, keyring: Keyring) -> Settings:
    """A phone spells private words in its votes only because its server list has that minimum."""
    changed = apply_changes(settings, changes)
    if keyring.server_lists and changed.minimum_label_votes < settings.minimum_label_votes:
        listed = keyring.server_lists[-1].content.minimum_label_votes
        if changed.minimum_label_votes < listed:
            raise OrderRefusedError(
                f"minimum_label_votes is {changed.minimum_label_votes}, and the newest server "
                f"list promises {listed} to the phones"
            )
    return changed


def _check_task_minimum(
    keyring: Keyring, old: Settings, new: Settings, planned: Iterable[Settings]
) -> None:
    """Only a `Final` could undo a minimum under which the learners refuse to vote.

    A lower one must suit the task of each of `planned`. No acceptor checks that, since a proposer
    of release 0.3.0 does not.
    """
    if new.minimum_label_votes < old.minimum_label_votes:
        required = max(map(keyring.settings.get_task_minimum, planned))
    else:
        required = (new.task != old.task and new.task_minimum_label_votes) or 1
    if new.minimum_label_votes < required:
        raise OrderRefusedError(
            f"minimum_label_votes would be {new.minimum_label_votes}, and the task's learners need "
            f"{required}. For a lower minimum, first publish a task that was built for it"
        )


def _check_quorums(old: Settings, new: Settings, registry: Registry, decision: Decision) -> None:
    """Only another `Final` could undo a quorum that the fleet cannot reach."""
    assert isinstance(decision.outcome, Final)
    subject = f"round {decision.round_number} would not be final under the new settings"
    is_raised = new.quorum_percent > old.quorum_percent
    if (is_raised or new.cohort_minimum_percent > old.cohort_minimum_percent) and (
        shortfall := registry.find_shortfall(decision.outcome.participants, new)
    ):
        raise OrderRefusedError(f"{subject}: {shortfall}")
    joined = PeerSet.from_indices(m.index for m in decision.joins if not m.is_intermittent)
    removed = PeerSet.from_indices(removal.index for removal in decision.removals)
    acceptors = (registry.acceptors | joined) - removed
    quorum = count_decision_quorum(len(acceptors), new.quorum_percent)
    if is_raised and (count := len(decision.reachable & acceptors)) < quorum:
        raise OrderRefusedError(
            f"{subject}: {count:,} of {len(acceptors):,} always-on peers were reachable; "
            f"a decision would need {quorum:,}"
        )
