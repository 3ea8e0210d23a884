"""The fault schedule of a run: each random choice that selects a fault, its time or its target.

All parts of a run draw from one generator, so one more message changes every later draw. A
schedule keeps the choices of each fault in a separate log, with peers and message types by value.
A run that follows it has the same faults after a change of the protocol. On the commit that
recorded it, that run is identical, since each replayed choice still advances the generator.
"""

import enum
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import TypeVar

_Item = TypeVar("_Item")

Label = int | float | str | None
Choice = Label | list[Label]


@dataclass
class Schedule:
    logs: dict[str, list[Choice]] = field(default_factory=dict)  # by the name of a fault or phase
    safety_seconds: int | None = None  # how long the safety phase has lasted


class ChoiceLog:
    """Has methods of `Random`. They return the entries of `choices`, and then append new ones.

    An entry that does not apply, such as a peer that is no candidate, yields a new draw.
    """

    def __init__(self, source: Random, choices: list[Choice]) -> None:
        self._source = source
        self._choices = choices
        self._index = 0

    def random(self) -> float:
        return self.uniform(0, 1)

    def uniform(self, minimum: float, maximum: float) -> float:
        drawn = self._source.uniform(minimum, maximum)
        return self._replay_float(drawn, lambda value: minimum <= value <= maximum)

    def expovariate(self, rate: float) -> float:
        return self._replay_float(self._source.expovariate(rate), lambda value: value >= 0)

    def randint(self, minimum: int, maximum: int) -> int:
        return self.choice(range(minimum, maximum + 1))

    def choice(self, items: Sequence[_Item]) -> _Item:
        labels, drawn = _list_labels(items), self._source.randrange(len(items))
        stored = self._replay_choice(labels[drawn])
        return items[labels.index(stored) if stored in labels else drawn]

    def choices(self, items: Sequence[_Item], weights: Sequence[float], k: int = 1) -> list[_Item]:
        return self._replay_items(items, self._source.choices(range(len(items)), weights, k=k))

    def sample(self, items: Sequence[_Item], k: int) -> list[_Item]:
        return self._replay_items(items, self._source.sample(range(len(items)), k))

    def shuffle(self, items: list[_Item]) -> None:
        indices = list(range(len(items)))
        self._source.shuffle(indices)
        items[:] = self._replay_items(items, indices)

    def _replay_choice(self, drawn: Choice) -> Choice:
        if self._index == len(self._choices):
            self._choices.append(drawn)
        self._index += 1
        return self._choices[self._index - 1]

    def _replay_float(self, drawn: float, is_valid: Callable[[float], bool]) -> float:
        stored = self._replay_choice(drawn)
        return stored if isinstance(stored, float) and is_valid(stored) else drawn

    def _replay_items(self, items: Sequence[_Item], drawn: list[int]) -> list[_Item]:
        labels = _list_labels(items)
        stored = self._replay_choice([labels[index] for index in drawn])
        kept = [labels.index(x) for x in stored if x in labels] if isinstance(stored, list) else []
        indices = kept + [index for index in drawn if index not in kept]
        return [items[index] for index in indices[: len(drawn)]]


def _list_labels(items: Sequence[object]) -> list[Label]:
    """Identify each item by its value, by its name or, without one, by its index."""
    labels: list[Label] = []
    for index, item in enumerate(items):
        if isinstance(item, enum.Enum):
            labels.append(item.name)
        elif item is None or isinstance(item, int | float | str):
            labels.append(item)
        else:
            labels.append(getattr(item, "__name__", f"#{index}"))
    return labels
