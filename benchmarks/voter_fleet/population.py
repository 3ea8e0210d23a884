"""Which phone of one shard visits next: uneven activity, time zones, installs and uninstalls."""

import math
from collections.abc import Callable
from random import Random

from benchmarks.voter_fleet.schedule import Plan

UTC_OFFSET_HOURS = (-6, 1, 9, 5.5, -3, 3)  # by language
UTC_OFFSET_DEVIATION_HOURS = 1.5
BUSIEST_HOUR, DAILY_AMPLITUDE = 22, 0.8  # phones visit while they charge
ACTIVITY_SIGMA, MAX_ACTIVITY = 0.6, 4.0  # a log-normal factor of a phone's rate, with mean 1
_MAX_WEIGHT = MAX_ACTIVITY * (1 + DAILY_AMPLITUDE)
_MAX_PEAK_DRAW_COUNT = 20


class Population:
    def __init__(self, plan: Plan, shard: int, shard_count: int) -> None:
        self._schedule, self._random = plan.schedule, Random(f"{plan.seed} population {shard}")
        self._plan, self.initial_voters = plan, plan.initial_voters[shard::shard_count]
        self.day = 0.0  # the virtual clock
        self.install_count = self.uninstall_count = 0
        self._installed = [self._draw_phone(voter) for voter in self.initial_voters]

    def select_scheduled_voter(self, has_work: Callable[[int], bool]) -> int:
        """Advance the virtual clock to the next visit: a Poisson process, sampled by thinning."""
        schedule, random, installed = self._schedule, self._random, self._installed
        while True:
            self.day += 1 / (len(installed) * schedule.visits_per_phone_day * _MAX_WEIGHT)
            phone_days = self.day * len(self.initial_voters)
            if self.install_count + 1 <= phone_days * schedule.daily_install_share:
                voters = self.initial_voters
                voter = voters.start + (len(voters) + self.install_count) * voters.step
                self.install_count += 1
                installed.append(self._draw_phone(voter))
                return voter
            position = int(random.random() * len(installed))
            is_due = self.uninstall_count + 1 <= phone_days * schedule.daily_uninstall_share
            if is_due and len(installed) > 1:
                self.uninstall_count += 1
                installed[position] = installed[-1]
                installed.pop()
                continue
            voter, activity, phase = installed[position]
            weight = activity * (1 + DAILY_AMPLITUDE * math.cos(math.tau * (self.day + phase)))
            if random.random() * _MAX_WEIGHT < weight and (
                has_work(voter) or random.random() < schedule.idle_visit_share
            ):
                return voter

    def select_woken_voter(self, has_work: Callable[[int], bool]) -> int:
        """Prefer a phone that has something to send, whatever its local time."""
        for _ in range(_MAX_PEAK_DRAW_COUNT):
            if has_work(voter := self._random.choice(self._installed)[0]):
                break
        return voter

    def _draw_phone(self, voter: int) -> tuple[int, float, float]:
        activity = self._random.lognormvariate(-(ACTIVITY_SIGMA**2) / 2, ACTIVITY_SIGMA)
        hours = self._random.gauss(
            UTC_OFFSET_HOURS[self._plan.get_language(voter)], UTC_OFFSET_DEVIATION_HOURS
        )
        return voter, min(activity, MAX_ACTIVITY), (hours - BUSIEST_HOUR) / 24
