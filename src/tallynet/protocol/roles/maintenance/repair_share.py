"""What `Repair` needs to know about each kind of confirmed data that servers store."""

import enum
from abc import ABC, abstractmethod

from tallynet.protocol.interface import Table


class DataKind(enum.Enum):
    """`Repair` has one `Share` for each, from which the status and the removal of servers follow.

    The value is the table of its rows. `peer backup` copies every table. Two kinds need no share:
    a peer is not ready without all decisions, and phones repeat the confirmations that are lost.
    """

    LABELS = Table.LABELS
    TALLIES = Table.BLOB
    VOTE_IDS = Table.VOTE_IDS
    TASK_FILES = Table.TASK_FILE
    VOTES = Table.FRAGMENT


class Share(ABC):
    """This server's part of one kind of data."""

    @abstractmethod
    def find_missing_round(self) -> int | None:
        """Return the first round that may be neither on the fsynced disk nor lost."""

    @abstractmethod
    def list_blocked_rounds(self) -> list[int]:
        """Return the rounds that only a silent peer may still have."""

    @abstractmethod
    def check_timeouts(self) -> None: ...

    def find_reported_round(self) -> int | None:
        """Return the missing round that the status names."""
        return self.find_missing_round()

    def needs_leaving_peers(self) -> bool:
        """Return whether one of them may have data that this server still lacks."""
        return self.find_missing_round() is not None

    def handle_decisions(self) -> None:  # noqa: B027
        """Follow the chain."""

    def restart_searches(self, includes_lost: bool) -> None:  # noqa: B027
        """Search the blocked rounds again at once, and count them as missing until then."""
