"""Moves the window of the polls' inventories over all voters; see records/inventory.py.

The window stays where it has a recoverable vote, which the next checkpoint lists. A *pass* is
complete once polls have covered every voter without finding one.
"""

import math

from tallynet.protocol.records.inventory import InventoryWindow


class InventoryScan:
    def __init__(self) -> None:
        self.is_complete = True  # whether the last complete poll has reached the last voter
        self.pass_time = -math.inf  # when the first poll of the last pass began
        self._start_voter = 0  # of the last poll
        self._next_voter = 0

    @property
    def is_partial(self) -> bool:
        """Whether the last complete poll has omitted some voters."""
        return self._start_voter > 0 or not self.is_complete

    def start_poll(self, now: float) -> int:
        """Return the first voter of its window."""
        self._start_voter = self._next_voter
        if not self._start_voter:
            self.pass_time = now
        return self._start_voter

    def repeat_window(self) -> None:
        """The last poll lacks the inventory of a holder that may yet answer."""
        self.is_complete, self._next_voter = False, self._start_voter

    def handle_complete_poll(self, window: InventoryWindow, has_recoverable_votes: bool) -> None:
        self.is_complete = window.stop_voter is None
        self._next_voter = self._start_voter if has_recoverable_votes else window.stop_voter or 0
