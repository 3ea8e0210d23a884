"""The public parameters of a demo run. Each process derives its data from them."""

import random

from msgspec import Struct

from tallynet.learning.next_word import Examples

KILLED_PERCENT = 30


class Scenario(Struct, frozen=True, kw_only=True):
    peer_count: int
    round_count: int
    seed: int
    rotation_percent: int
    votes_on_every_probe: bool = False
    fault_round: int | None = None  # the round in which 30% of the phones are killed

    def select_killed_indices(self) -> list[int]:
        killed_count = self.peer_count * KILLED_PERCENT // 100 if self.fault_round else 0
        return sorted(random.Random(self.seed).sample(range(self.peer_count), killed_count))

    def select_typed_examples(self, examples: Examples, round_number: int) -> Examples:
        """Return the part of a phone's text that it has typed before `round_number`."""
        typed_count = -(-len(examples.targets) * round_number // self.round_count)
        return examples.select_rows(slice(typed_count))
