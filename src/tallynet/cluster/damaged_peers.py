"""What `cluster recover` does about a database that has lost decisions or its last labels."""

import asyncio
import contextlib
from pathlib import Path

from tallynet.cluster.signer import sign_as_operator
from tallynet.errors import OperatorError
from tallynet.formatting import format_count
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.runtime.commit_counter import get_counter_path, read_commit_record
from tallynet.runtime.database import DATABASE_NAME, DatabaseDamagedError
from tallynet.runtime.directory import (
    STATE_NAME,
    load_peer_directory,
    lock_peer_directory,
    read_genesis,
)
from tallynet.runtime.rewind import rewind_database

_DISCARDED_JOIN_WARNING = (
    "This also discards the peer's own join. The recovery then needs a server that was registered "
    "before it; start a lost one at its address, from its peer.key, peer.json and genesis.msgpack. "
)


def read_last_stored_height(peer_path: Path) -> int:
    """Return the height of the last decision in the database, also after a gap; 0 if unknown."""
    path = get_counter_path(peer_path / STATE_NAME / DATABASE_NAME)
    with contextlib.suppress(OSError), path.open("rb") as file:
        return read_commit_record(file.fileno()).decided_height
    return 0


def describe_gap(undecided_height: int, stored_height: int) -> str:
    if stored_height < undecided_height:
        return ""
    rounds = format_count(stored_height - undecided_height + 1, "later round")
    return (
        f"This peer had decided up to {rounds}, and cannot use them, since its database lacks the "
        f"decision of height {undecided_height}, as after damage or a backup of a running peer. "
        "This command deletes them; to keep them, start a peer or restore a backup with them. "
    )


def rewind_stopped_peer(directory: Path, peer_path: Path, after_round: int | None) -> bool:
    """Discard the rounds after `after_round`. Return False if the peer runs or has its last labels.

    Raise `OperatorError` unless `after_round` is the last round whose labels the peer has.
    """
    if not (peer_path / STATE_NAME / DATABASE_NAME).exists():
        return False
    with contextlib.ExitStack() as resources:
        try:
            resources.enter_context(lock_peer_directory(peer_path))
        except OperatorError:
            return False
        peer = load_peer_directory(peer_path)
        if peer.genesis_digest != read_genesis(directory).compute_digest():
            raise OperatorError(f"the peer in {peer_path} belongs to another network")
        # This raises unless `directory` has the key that the subsequent recovery needs.
        sign_as_operator(directory, RecoveryOrder(0, peer.config.member.index, ()))
        try:
            plan = asyncio.run(rewind_database(peer, after_round))
        except DatabaseDamagedError as error:
            raise OperatorError(
                f"the database is damaged: {error}. Start the peer, which repairs it"
            ) from error
    if plan is not None and (kept_round := plan.last_kept_round) != after_round:
        gap = describe_gap(plan.undecided_height, read_last_stored_height(peer_path))
        join = "" if peer.config.member.index in plan.registered else _DISCARDED_JOIN_WARNING
        raise OperatorError(
            f"nothing was changed. This stopped peer has decided round {plan.last_decided_round}, "
            f"but can decode no labels after round {kept_round}. While it runs, it fetches them "
            "from any peer that has them. If none has, it can discard the later rounds, with "
            "their records, votes, tallies and changes of keys and members, and then counts as "
            f"wiped. A recovery decides those rounds again, with other labels. {gap}{join}"
            f"To discard them, use --after-round {kept_round}"
        )
    return plan is not None
