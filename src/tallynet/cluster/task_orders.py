"""The operator's change of a running network's task."""

import hashlib
from pathlib import Path

import msgspec

from tallynet.client import Client
from tallynet.cluster.server_lists import read_network_keyring, sign_server_list, submit_server_list
from tallynet.cluster.settings_orders import order_settings
from tallynet.cluster.signer import open_signer
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.settings_history import (
    TASK_MINIMUM_SETTING,
    TASK_SETTINGS,
    OrderRefusedError,
    RecordedOrder,
    apply_changes,
    decode_changes,
)
from tallynet.protocol.versions import VERSION_8
from tallynet.runtime.directory import read_genesis


def publish_task(
    directory: Path, client: Client, task: Settings, content: bytes, timeout_seconds: float
) -> RecordedOrder:
    """Upload the file `content`, and order the task that the fields of `task` describe.

    If that task is announced already, and no later one is signed, only the upload is repeated.
    """
    values = msgspec.to_builtins(task) | {
        "has_accuracy_probes": bool(task.has_accuracy_probes),
        "task_file_digest": hashlib.sha256(content).hexdigest(),
        "task_file_size": len(content),
    }
    changes, network = {name: values[name] for name in TASK_SETTINGS}, client.get_settings()
    if task.task_minimum_label_votes and network.settings.cluster_version >= VERSION_8:
        changes[TASK_MINIMUM_SETTING] = task.task_minimum_label_votes
    try:
        apply_changes(network.settings, changes)
    except OrderRefusedError as error:
        raise OperatorError(f"the task is invalid: {error}") from error
    if (minimum := network.settings.minimum_label_votes) < task.minimum_label_votes:
        raise OperatorError(
            f"the task needs {task.minimum_label_votes} votes for a label, and the network has "
            f"{minimum}; first run `tallynet settings set` with --minimum-label-votes"
        )
    keyring = read_network_keyring(read_genesis(directory), client)
    with open_signer(directory, client) as signer:  # it also has the orders of failed commands
        unrecorded = [o for o in signer.keyring.orders if o not in keyring.orders]
    # Below cluster version 8 the order lacks the task's minimum, so no server can check this.
    planned = keyring.settings.iterate_planned_settings(unrecorded)
    if (minimum := min(item.minimum_label_votes for item in planned)) < task.minimum_label_votes:
        raise OperatorError(
            f"the task needs {task.minimum_label_votes} votes for a label, and a pending order "
            f"lowers the network's minimum to {minimum}; raise it with `tallynet settings set "
            "--minimum-label-votes`, and wait until that applies"
        )
    lists = keyring.server_lists
    if lists and lists[-1].content.minimum_label_votes < task.minimum_label_votes:
        # Phones check the list's minimum, which an order for a higher one has left behind.
        submit_server_list(directory, client, sign_server_list(directory, client), timeout_seconds)
    client.upload_task_file(content)
    with open_signer(directory, client) as signer:  # it also has the orders of failed commands
        sequences = [
            o.sequence for o in signer.keyring.orders if "task_digest" in decode_changes(o)
        ]
    for order in network.orders:
        if (
            order.state == "pending"
            and order.changes == changes
            and order.sequence == sequences[-1]
        ):
            return order
    return order_settings(directory, client, changes, timeout_seconds)
