"""The public parameters of a demo run. Each process derives its data from them."""

import random

from msgspec import Struct

from tallynet.learning.next_word import Examples
from tallynet.report.results import FaultKind

FAULTY_PERCENT = 30
INTERMITTENT_PERCENT = 75  # of a sleeping fleet; the others are always on


class Scenario(Struct, frozen=True, kw_only=True):
    peer_count: int
    round_count: int
    seed: int
    rotation_percent: int
    votes_on_every_probe: bool = False
    kill_round: int | None = None
    partition_round: int | None = None
    is_sleeping: bool = False

    @property
    def faults(self) -> dict[int, FaultKind]:
        """The kind of fault in each round that has one."""
        rounds: dict[FaultKind, int | None] = {
            "kill": self.kill_round,
            "partition": self.partition_round,
        }
        return {number: kind for kind, number in rounds.items() if number is not None}

    @property
    def gated_rounds(self) -> set[int]:
        """The rounds that start only once every phone has completed the previous one."""
        return {*self.faults, *(number + 1 for number in self.faults if number < self.round_count)}

    def select_faulty_indices(self) -> list[int]:
        """Return the phones that each fault kills or cuts off."""
        return sorted(self._sample_indices(FAULTY_PERCENT))

    def select_intermittent_indices(self) -> list[int]:
        """Return the phones that sleep, in the order in which they first wake."""
        return self._sample_indices(INTERMITTENT_PERCENT) if self.is_sleeping else []

    def select_typed_examples(self, examples: Examples, round_number: int) -> Examples:
        """Return the part of a phone's text that it has typed before `round_number`."""
        typed_count = -(-len(examples.targets) * round_number // self.round_count)
        return examples.select_rows(slice(typed_count))

    def _sample_indices(self, percent: int) -> list[int]:
        count = self.peer_count * percent // 100
        return random.Random(self.seed).sample(range(self.peer_count), count)
