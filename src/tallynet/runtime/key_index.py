"""An in-memory record of the stored keys, which distinguishes a lost row from an unwritten one."""

from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable


class IntervalSet:
    """A set of integers that takes 16 bytes for each run of consecutive ones."""

    def __init__(self) -> None:
        self._bounds = array("q")  # the start and the exclusive stop of each run, ascending

    def __contains__(self, number: int) -> bool:
        return bisect_right(self._bounds, number) % 2 == 1

    @property
    def last_number(self) -> int:
        """It is 0 if the set is empty."""
        return self._bounds[-1] - 1 if self._bounds else 0

    def add_number(self, number: int) -> None:
        """Add a number that is not in the set."""
        self._toggle_number(number)

    def remove_number(self, number: int) -> None:
        """Remove a number that is in the set."""
        self._toggle_number(number)

    def _toggle_number(self, number: int) -> None:
        for bound in (number, number + 1):
            index = bisect_left(self._bounds, bound)
            if index < len(self._bounds) and self._bounds[index] == bound:
                del self._bounds[index]  # merges `number` with the adjacent run
            else:
                self._bounds.insert(index, bound)

    def remove_below(self, limit: int) -> int:
        """Remove the numbers below `limit`, and return their count."""
        index = bisect_right(self._bounds, limit)
        split_bound = array("q", [limit] if limit in self else [])
        removed_bounds = self._bounds[:index] + split_bound
        self._bounds[:index] = split_bound
        return sum(removed_bounds[1::2]) - sum(removed_bounds[::2])

    def remove_from(self, start: int) -> int:
        """Remove the numbers from `start` on, and return their count."""
        index = bisect_left(self._bounds, start)
        split_bound = array("q", [start] if index % 2 else [])
        removed_bounds = split_bound + self._bounds[index:]
        self._bounds[index:] = split_bound
        return sum(removed_bounds[1::2]) - sum(removed_bounds[::2])


class KeyIndex:
    """A set of (table, number, name).

    The tables that are never truncated have empty names and mostly consecutive numbers, so their
    keys take no memory per round. Of any other name, the index stores the 64-bit hash.
    """

    def __init__(self) -> None:
        self.key_count = 0
        self._unnamed: defaultdict[int, IntervalSet] = defaultdict(IntervalSet)
        self._name_hashes: defaultdict[int, dict[int, set[int]]] = defaultdict(dict)

    def has_key(self, table: int, number: int, name: bytes) -> bool:
        if not name:
            return number in self._unnamed[table]
        return hash(name) in self._name_hashes[table].get(number, ())

    def count_names(self, table: int, number: int) -> int:
        return len(self._name_hashes[table].get(number, ())) + (number in self._unnamed[table])

    def find_last_number(self, table: int) -> int:
        """Return the highest number of a key of `table` with an empty name, or 0."""
        return self._unnamed[table].last_number

    def find_first_named_number(self, table: int, default: int) -> int:
        """Return the lowest number of a key of `table` that has a name."""
        return min(self._name_hashes[table], default=default)

    def add_key(self, table: int, number: int, name: bytes) -> None:
        """Add a key that is not in the index."""
        if name:
            self._name_hashes[table].setdefault(number, set()).add(hash(name))
        else:
            self._unnamed[table].add_number(number)
        self.key_count += 1

    def remove_key(self, table: int, number: int, name: bytes) -> None:
        """Remove a key that is in the index."""
        if not name:
            self._unnamed[table].remove_number(number)
        elif len(hashes := self._name_hashes[table][number]) > 1:
            hashes.remove(hash(name))
        else:
            del self._name_hashes[table][number]
        self.key_count -= 1

    def truncate_table(self, table: int, limit: int) -> None:
        """Remove the keys of `table` whose number is below `limit`."""
        self.key_count -= self._unnamed[table].remove_below(limit)
        self._remove_names(table, lambda number: number < limit)

    def discard_keys(self, table: int, start: int) -> None:
        """Remove the keys of `table` whose number is at least `start`."""
        self.key_count -= self._unnamed[table].remove_from(start)
        self._remove_names(table, lambda number: number >= start)

    def _remove_names(self, table: int, is_removed: Callable[[int], bool]) -> None:
        hashes_by_number = self._name_hashes[table]
        for number in list(filter(is_removed, hashes_by_number)):
            self.key_count -= len(hashes_by_number.pop(number))
