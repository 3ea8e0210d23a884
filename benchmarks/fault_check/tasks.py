"""The votes of each task. They depend on its digest, so a vote for another task breaks a tally."""

import zlib
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple, Self

import numpy as np

from benchmarks.harness.client import Vote
from benchmarks.harness.rounds import generate_vote
from benchmarks.harness.workload import ABSTAIN, Votes, Workload

GROUP_COUNT = 3  # the voters of a group mostly agree, so that many pluralities are close


class Task(NamedTuple):
    probe_count: int
    class_count: int
    task_digest: str

    @classmethod
    def from_settings(cls, settings: Mapping) -> Self:
        return cls(*(settings[name] for name in cls._fields))

    def build_workload(self) -> Workload:
        """Return only what `benchmarks.harness.variants` needs to generate votes."""
        sizes = {"probe_count": self.probe_count, "class_count": self.class_count}
        return Workload(links=(), round_count=0, generate_votes=self._generate_votes, **sizes)

    def generate_vote(self, round_number: int, voter: int, variant: int) -> Vote:
        return generate_vote(self.build_workload(), round_number, voter, variant)

    def _generate_votes(self, round_number: int, voters: Sequence[int], probes: slice) -> Votes:
        votes = np.empty((len(voters), self.probe_count), np.int32)
        for vote, voter in zip(votes, voters, strict=True):
            random = np.random.default_rng([_hash_task(self), round_number, voter])
            draws = random.random(self.probe_count)
            vote[:] = _generate_group_vote(self, voter % GROUP_COUNT)
            vote[draws < 0.3] = _draw_classes(random, self, np.count_nonzero(draws < 0.3))
            vote[draws < 0.1] = ABSTAIN
        return votes[:, probes]


def _hash_task(task: Task) -> int:
    return zlib.crc32(task.task_digest.encode())


def _draw_classes(random: np.random.Generator, task: Task, count: int) -> np.ndarray:
    """Low classes are far more frequent than high ones."""
    return (task.class_count ** random.random(count)).astype(np.int32) - 1


@lru_cache(maxsize=32)
def _generate_group_vote(task: Task, group: int) -> np.ndarray:
    return _draw_classes(np.random.default_rng([_hash_task(task), group]), task, task.probe_count)
