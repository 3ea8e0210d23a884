"""The ledgers of recent heights. A round with many phones has hundreds of checkpoints to replay."""

from collections import ChainMap
from collections.abc import Callable, Mapping
from functools import reduce

from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.ledger import Ledger, apply_decision, compute_ledger

HEIGHTS_PER_SNAPSHOT = 16  # as many of the newest heights all have one
ROUND_COUNT = 4  # the open one, and those whose phones still confirm and ask for their vote ids


def _find_start(ledgers: Mapping[int, Ledger], first_height: int, height: int) -> int:
    return next((h for h in range(height, first_height, -1) if h in ledgers), first_height)


class LedgerSnapshots:
    def __init__(self, get_decision: Callable[[int], Decision]) -> None:
        self._get_decision = get_decision
        self._ledgers: dict[int, Ledger] = {}  # by height, ascending: that before its decision
        self._last_result: dict[int, Ledger] = {}  # a fold or a repair visits heights in order
        self._replayed: dict[int, Ledger] = {}  # likewise: one for each of the last old rounds

    def add_ledger(self, height: int, ledger: Ledger) -> None:
        """`ledger` follows an abort or a checkpoint."""
        ledgers = self._ledgers
        ledgers[height] = ledger
        if height % HEIGHTS_PER_SNAPSHOT:
            ledgers.pop(height - HEIGHTS_PER_SNAPSHOT, None)

    def discard_rounds(self, open_round: int) -> None:
        items = self._ledgers.items()
        self._ledgers = {
            h: item for h, item in items if item.round_number > open_round - ROUND_COUNT
        }

    def is_near(self, first_height: int, height: int) -> bool:
        """Return whether `compute_ledger` reads at most `HEIGHTS_PER_SNAPSHOT` decisions."""
        start = _find_start(ChainMap(self._ledgers, self._replayed), first_height, height)
        return height - start <= HEIGHTS_PER_SNAPSHOT

    def replay_step(self, round_number: int, first_height: int, height: int) -> None:
        """Repeat it until `is_near`, before that of another round."""
        start = _find_start(self._replayed, first_height, height)
        stop = min(start + HEIGHTS_PER_SNAPSHOT, height)
        ledger = self.compute_ledger(round_number, first_height, stop)
        self._replayed.pop(start, None)
        self._replayed = dict([*self._replayed.items(), (stop, ledger)][-ROUND_COUNT:])

    def compute_ledger(self, round_number: int, first_height: int, height: int) -> Ledger:
        """Return that before the decision of `height`. The round began at `first_height`."""
        ledgers = ChainMap(self._last_result, self._ledgers, self._replayed)
        start = _find_start(ledgers, first_height, height)
        decisions = map(self._get_decision, range(start, height))
        if start == first_height:
            ledger = compute_ledger(round_number, decisions)
        else:
            ledger = reduce(apply_decision, decisions, ledgers[start])
        self._last_result = {height: ledger}
        return ledger
