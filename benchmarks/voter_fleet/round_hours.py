"""Simulate the hours that a round waits for the visits of the fleet's phones. No server runs."""

import argparse
import itertools

import numpy as np

from benchmarks.voter_fleet.population import Population
from benchmarks.voter_fleet.schedule import Plan, Schedule

VOTE_SHARE, CONFIRMATION_SHARE = 0.6, 0.5
WARM_UP_ROUND_COUNT, MEASURED_ROUND_COUNT = 20, 20
MAX_STAGE_DAYS = 20


def simulate_rounds(plan: Plan, shares: list[float], expire_after_rounds: int) -> np.ndarray:
    """Return the mean hours until each of `shares` has visited; infinite if the rounds stop."""
    population, hours = Population(plan, 0, 1), []
    last_rounds = dict.fromkeys(population.initial_voters, 0)  # of the registered phones
    for number in range(1, WARM_UP_ROUND_COUNT + MEASURED_ROUND_COUNT + 1):
        for share in shares:
            start_day, visitors = population.day, set()
            while len(visitors) <= share * len(last_rounds):
                visitors.add(voter := population.select_scheduled_voter(lambda _: True))
                last_rounds[voter] = number
                if population.day > start_day + MAX_STAGE_DAYS:
                    return np.full(len(shares), np.inf)
            hours.append(24 * (population.day - start_day))
        last_rounds = {
            v: last for v, last in last_rounds.items() if number - last <= expire_after_rounds
        }
    return np.reshape(hours, (-1, len(shares)))[WARM_UP_ROUND_COUNT:].mean(axis=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=4_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    print(
        "visits a day, expiry: hours of voting and of confirming; of voting without confirmations"
    )
    for visit_count, expiry in itertools.product((1, 1.5, 2, 4, 8), (10, 3, 2)):
        schedule = Schedule(visits_per_phone_day=visit_count)
        plan = Plan(phone_count=arguments.phones, hosts=[], seed=arguments.seed, schedule=schedule)
        hours = (
            simulate_rounds(plan, shares, expiry).round(1)
            for shares in ([VOTE_SHARE, CONFIRMATION_SHARE], [VOTE_SHARE])
        )
        print(f"{visit_count}, {expiry}:", *hours)


if __name__ == "__main__":
    main()
