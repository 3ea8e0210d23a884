"""What `cluster recover` does about a database that has lost decisions."""

import contextlib
from pathlib import Path

from tallynet.formatting import format_count
from tallynet.runtime.commit_counter import get_counter_path, read_commit_record
from tallynet.runtime.database import DATABASE_NAME
from tallynet.runtime.directory import (
    STATE_NAME,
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
